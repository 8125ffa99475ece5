package link

import (
	"encoding/binary"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A drone that monitors its channel has no key of another drone's sessions. A packetOverhearable therefore carries its frames
// as the associated data of the session's cipher, and their sender has encrypted them for both receivers. The rest of the body
// is sealed as in any packet, so the monitoring drone can neither read it nor forge a packet of the session.

// maxBodyPrefixBytes bounds the part of a body that precedes the frames of a segment without an acknowledgement.
const maxBodyPrefixBytes = 16

// SendOverhearable is Send in ClassBulk for a datagram that needs no encryption, and that fits in one packet.
func (l *Layer) SendOverhearable(to *Neighbor, header, payload []byte) bool {
	isQueued := l.Send(to, mesh.ClassBulk, header, payload)
	if isQueued {
		queued := to.queues[mesh.ClassBulk].tail
		queued.isOverhearable = !queued.isFragmented()
	}
	return isQueued
}

// SetOverheardHandler registers the receiver of the unauthenticated overhearable datagrams for other nodes. Receive calls it.
func (l *Layer) SetOverheardHandler(handler func(data []byte)) { l.overheardHandler = handler }

func (s *segment) isOverhearable() bool {
	return s != nil && len(s.frames) > 0 && !slices.ContainsFunc(s.frames, func(f frame) bool { return !f.datagram.isOverhearable })
}

// sealPacket encrypts the body of a data packet whose frames begin at framesOffset.
func (s *session) sealPacket(packet []byte, framesOffset int, isOverhearable bool) []byte {
	l, prefixBytes := s.neighbor.local, framesOffset-dataHeaderBytes
	if !isOverhearable || prefixBytes > maxBodyPrefixBytes || len(packet)+1+tagBytes > radio.MTU {
		return s.sealer.Seal(packet[:dataHeaderBytes], l.makeNonce(s.packetNumber), packet[dataHeaderBytes:], packet[:dataHeaderBytes])
	}
	prefix := append(l.bodyPrefix[:0], packet[dataHeaderBytes:framesOffset]...)
	packet[0], packet[dataHeaderBytes] = packetOverhearable, byte(prefixBytes)
	packet = append(packet[:dataHeaderBytes+1], packet[framesOffset:]...)
	return s.sealer.Seal(packet, l.makeNonce(s.packetNumber), prefix, packet)
}

// splitOverhearable returns the frames and the sealed part of a packetOverhearable.
func splitOverhearable(packet []byte) (frames, sealed []byte, isValid bool) {
	if len(packet) <= dataHeaderBytes {
		return nil, nil, false
	}
	sealedOffset := len(packet) - tagBytes - int(packet[dataHeaderBytes])
	if sealedOffset <= dataHeaderBytes {
		return nil, nil, false
	}
	return packet[dataHeaderBytes+1 : sealedOffset], packet[sealedOffset:], true
}

// openPacket authenticates and decrypts a data packet in place, and decodes its body into content.
func (s *session) openPacket(packet []byte, number uint32, content *body) bool {
	frames, sealed, isValid := []byte(nil), packet[dataHeaderBytes:], true
	if packet[0] == packetOverhearable {
		frames, sealed, isValid = splitOverhearable(packet)
	}
	if !isValid {
		return false
	}
	plaintext, err := s.opener.Open(sealed[:0], s.neighbor.local.makeNonce(number), sealed, packet[:len(packet)-len(sealed)])
	if err != nil || !content.decode(plaintext) {
		return false
	}
	if frames != nil {
		content.frames = frames
	}
	return true
}

// receiveOverheard passes on the datagrams of a packetOverhearable for another node, and ignores any other packet.
func (l *localNode) receiveOverheard(packet []byte) {
	frames, _, isValid := splitOverhearable(packet)
	if !isValid || packet[0] != packetOverhearable || l.overheardHandler == nil {
		return
	}
	for len(frames) >= frameHeaderBytes {
		end := frameHeaderBytes + int(binary.LittleEndian.Uint16(frames)&frameLengthMask)
		if end > len(frames) {
			return
		}
		l.overheardHandler(frames[frameHeaderBytes:end:end])
		frames = frames[end:]
	}
}
