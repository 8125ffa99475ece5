package link

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The first byte of a packet holds the protocol version in its high four bits and the packet type.
// All integers are little-endian.
const (
	packetData            = 0x70 + iota // receiver index (3), packet number (4), sealed body
	packetMeshBeacon                    // sender (4), key ID (4), counter (4), sealed timestamp (2), status (5) and payload
	packetAccessBeacon                  // as packetMeshBeacon
	packetInitiation                    // sender (4), Noise message
	packetResponse                      // sender (4), Noise message
	packetSolicitation                  // sender (4), and in a broadcast the solicited drone (4)
	packetBulletin                      // a signed enrollment or revocation
	packetCall                          // destination (4), a packetData; it is broadcast
	packetOverhearable                  // as packetData, with the length of the body without its frames (1) and those frames before the sealed part
	packetMeshBroadcast                 // the data of Layer.Broadcast
	packetAccessBroadcast               // the same
	packetPiece                         // a part of a packetData or packetOverhearable; see pieces.go
)

// countUnknownPacket counts a packet by its first byte. It is unauthenticated, so it causes nothing else.
func (l *localNode) countUnknownPacket(first byte) {
	if first&^DirectFlag>>4 == packetData>>4 {
		l.environment.CountUnreadable("link_unknown_packets")
	} else {
		l.environment.CountUnreadable("link_other_version_packets")
	}
}

const (
	tagBytes          = 16
	nonceBytes        = 12
	dataHeaderBytes   = 8
	senderHeaderBytes = 5
	beaconHeaderBytes = senderHeaderBytes + 8
	maxSessionIndex   = 1<<24 - 1
)

// The body of a data packet is flags (1) and a timestamp (2), followed by the parts that the flags
// announce, in this order.
const (
	flagFloor         = 1 << iota // lowest sequence number that the sender has not abandoned (2)
	flagAck                       // next expected sequence number (2), echo (2), hold time (1 or 3), grant (2), radio delay (1), run count (2), runs
	flagRate                      // the sender's bulk rate (2) and its estimate of the link's capacity (2)
	flagSegment                   // acknowledgement delay (1), sequence number (2), frames up to the end
	flagGrantLimited              // no part; the sender would use a larger grant
	flagEnding                    // no part; the sender's bulk flow will end within a round trip
	flagAckNow                    // no part; a probe, which requests an acknowledgement without delay
	flagBeaconRequest             // no part; the receiver's broadcasts have stopped arriving, so it must send its latest beacon in a segment

	ackHeaderBytes, rateBytes, segmentHeaderBytes = 10, 4, 3
)

// A frame starts with two bytes: the length of its content (11 bits), its class (3 bits) and two flags.
const (
	frameLengthMask = 1<<11 - 1
	frameClassShift = 11
	frameFragment   = 1 << 14 // the content starts with datagram ID (4), fragment index (1) and fragment count (1)
	frameBeacon     = 1 << 15 // the content is a beacon's counter (4), status (5) and payload

	frameHeaderBytes    = 2
	fragmentHeaderBytes = 6
	fragmentBytes       = PacketDatagramBytes - fragmentHeaderBytes
	maxFragmentCount    = (MaxDatagramBytes + fragmentBytes - 1) / fragmentBytes
	maxSegmentBytes     = PacketDatagramBytes + frameHeaderBytes

	// segmentOverheadBytes is the length of a data packet without its frames and acknowledgement.
	segmentOverheadBytes = dataHeaderBytes + 3 + segmentHeaderBytes + tagBytes
	fullPacketAirBytes   = segmentOverheadBytes + rateBytes + maxSegmentBytes + radio.PacketOverheadBytes
)

// timestampUnit is the resolution of timestamps and hold times. A timestamp wraps after 8.6 s.
const timestampUnit = 1 << 17 * time.Nanosecond

// maxTimestampDifference is half the period of the timestamps. A longer delay appears negative.
const maxTimestampDifference = math.MaxInt16 * timestampUnit

// maxHoldTime is the hold time from which the byte of an acknowledgement is followed by the time in two more bytes.
const maxHoldTime = math.MaxUint8 * timestampUnit

func appendHoldTime(packet []byte, holdTime time.Duration) []byte {
	if holdTime < maxHoldTime {
		return append(packet, byte(holdTime/timestampUnit))
	}
	return binary.LittleEndian.AppendUint16(append(packet, math.MaxUint8), encodeTimestamp(min(holdTime, maxTimestampDifference)))
}

func readHoldTime(reader *wire.Reader) time.Duration {
	if holdTime := time.Duration(reader.Byte()) * timestampUnit; holdTime < maxHoldTime {
		return holdTime
	}
	return time.Duration(readUint16(reader)) * timestampUnit
}

// The byte of an acknowledgement delay counts milliseconds up to fineAckDelayMS, and steps of coarseAckDelayMS beyond.
const fineAckDelayMS, coarseAckDelayMS = 128, 8

func encodeAckDelay(delay time.Duration) byte {
	milliseconds := delay.Milliseconds()
	return byte(min(milliseconds, fineAckDelayMS+max(0, milliseconds-fineAckDelayMS)/coarseAckDelayMS, math.MaxUint8))
}

func decodeAckDelay(code byte) time.Duration {
	return time.Duration(int(code)+max(0, int(code)-fineAckDelayMS)*(coarseAckDelayMS-1)) * time.Millisecond
}

// rateUnit is the resolution of rates, in bytes per second.
const rateUnit = 2048

func appendRate(packet []byte, rate float64) []byte {
	return binary.LittleEndian.AppendUint16(packet, uint16(min(math.Ceil(rate/rateUnit), math.MaxUint16)))
}

func readRate(reader *wire.Reader) float64 { return float64(max(readUint16(reader), 1)) * rateUnit }

func encodeTimestamp(now time.Duration) uint16 { return uint16(now / timestampUnit) }

// acknowledgement is the receiver's complete state, so any later one replaces a lost one.
type acknowledgement struct {
	next       uint16        // all earlier sequence numbers have arrived
	echo       uint16        // timestamp of the newest packet received
	holdTime   time.Duration // since that packet was received
	grant      float64       // bulk rate allowed
	radioDelay time.Duration // standing queue of the receiver's whole radio, in whole milliseconds
	// runs holds the lengths of the alternately missing and received ranges of sequence numbers from next.
	runs      []byte
	isMissing bool // the range that ends at next, once contains has advanced it
}

// getEchoTime returns when this node sent the packet whose timestamp a echoes.
func (a *acknowledgement) getEchoTime(now time.Duration) time.Duration {
	return (now/timestampUnit - time.Duration(encodeTimestamp(now)-a.echo)) * timestampUnit
}

// contains reports whether sequence has arrived. It consumes the runs, so its calls must be in ascending order.
func (a *acknowledgement) contains(sequence uint16) bool {
	for len(a.runs) > 0 && int16(sequence-a.next) >= 0 {
		a.next, a.runs, a.isMissing = a.next+uint16(a.runs[0]), a.runs[1:], !a.isMissing
	}
	return int16(sequence-a.next) < 0 && !a.isMissing
}

// body is the decrypted content of a data packet. Its slices alias the packet.
type body struct {
	flags                      byte
	rate, capacity             float64
	timestamp, floor, sequence uint16
	ack                        acknowledgement
	ackDelay                   time.Duration
	frames                     []byte
}

func readUint16(reader *wire.Reader) uint16 {
	value := reader.Raw(2)
	if len(value) == 2 {
		return binary.LittleEndian.Uint16(value)
	}
	return 0
}

func (b *body) decode(data []byte) bool {
	reader := wire.NewReader(data)
	b.flags, b.timestamp = reader.Byte(), readUint16(reader)
	if b.flags&flagFloor != 0 {
		b.floor = readUint16(reader)
	}
	if b.flags&flagAck != 0 {
		b.ack = acknowledgement{
			readUint16(reader), readUint16(reader), readHoldTime(reader), readRate(reader),
			time.Duration(reader.Byte()) * time.Millisecond, reader.Raw(int(readUint16(reader))), false,
		}
	}
	if b.flags&flagRate != 0 {
		b.rate, b.capacity = readRate(reader), readRate(reader)
	}
	if b.flags&flagSegment != 0 {
		b.ackDelay, b.sequence, b.frames = decodeAckDelay(reader.Byte()), readUint16(reader), reader.Rest()
	}
	return reader.Err() == nil
}

// getClass returns the class of the first frame, or ClassControl if there is none.
func (b *body) getClass() mesh.Class {
	if len(b.frames) < frameHeaderBytes {
		return mesh.ClassControl
	}
	return getQueueClass(getFrameClass(binary.LittleEndian.Uint16(b.frames)))
}

func getFrameClass(header uint16) mesh.Class { return mesh.Class(header >> frameClassShift & 7) }

func appendSenderHeader(buffer []byte, packetType byte, sender mesh.NodeID) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, packetType), uint32(sender))
}

// readSender returns the unauthenticated sender of a packet, or zero if the packet is too short.
func readSender(packet []byte) mesh.NodeID {
	if len(packet) < senderHeaderBytes {
		return 0
	}
	return mesh.NodeID(binary.LittleEndian.Uint32(packet[1:]))
}

// makeNonce returns the nonce of a packet number or a beacon counter. It is valid until the next call.
func (l *localNode) makeNonce(number uint32) []byte {
	binary.BigEndian.PutUint32(l.nonce[nonceBytes-4:], number)
	return l.nonce[:]
}

func getAirBytes(packet []byte) int { return len(packet) + radio.PacketOverheadBytes }
