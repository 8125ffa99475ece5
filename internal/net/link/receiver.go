package link

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// windowSegments is the largest span of sequence numbers in flight: 1.9 s at 50 Mbit/s.
	windowSegments = 8192
	maxRunCount    = radio.MTU - segmentOverheadBytes - ackHeaderBytes - 2
	// gapReportInterval is the least time between two acknowledgements that new gaps cause.
	gapReportInterval = 4 * time.Millisecond

	// The bounds on one neighbor's incomplete datagrams. The oldest one is dropped to admit a new one.
	maxReassemblyBytes = 4 << 20
	reassemblyTimeout  = 10 * time.Second
)

// receiver is the receiving half of selective repeat. Frames are delivered on arrival, so it buffers
// only the fragments of incomplete datagrams.
type receiver struct {
	next, end              uint16 // the lowest missing sequence number, and one past the highest received
	received               [windowSegments / 64]uint64
	isAckPending           bool
	isAckPrompt            bool // the neighbor expects it within promptAckDelay
	hasReordered           bool // a packet has arrived after a later one
	ackTime, gapReportTime time.Duration
	echo                   uint16
	echoTime               time.Duration

	partials     []*partialDatagram
	partialBytes int
}

type partialDatagram struct {
	id        uint32
	missing   uint64 // bit i: fragment i
	data      []byte // sized for full fragments
	length    int
	heardTime time.Duration // of the latest fragment
}

func (r *receiver) isReceived(sequence uint16) bool {
	return r.received[sequence%windowSegments/64]>>(sequence%64)&1 != 0
}

// acceptSequence records sequence and reports whether it is new and within the window.
func (r *receiver) acceptSequence(sequence uint16) bool {
	if sequence-r.next >= windowSegments || r.isReceived(sequence) {
		return false
	}
	r.received[sequence%windowSegments/64] |= 1 << (sequence % 64)
	if int16(sequence-r.end) >= 0 {
		r.end = sequence + 1
	}
	r.skipTo(r.next)
	return true
}

// skipTo advances next to floor, and then past all received sequence numbers.
func (r *receiver) skipTo(floor uint16) {
	for remaining := int16(floor - r.next); remaining > 0 || r.isReceived(r.next); remaining = max(remaining-1, 0) {
		r.received[r.next%windowSegments/64] &^= 1 << (r.next % 64)
		if r.next == r.end {
			r.end++
		}
		r.next++
	}
}

func (n *Neighbor) scheduleAck(deadline time.Duration) {
	r := &n.session.receiver
	r.isAckPrompt = r.isAckPrompt || deadline <= n.local.now+promptAckDelay
	if !r.isAckPending || deadline < r.ackTime {
		r.isAckPending, r.ackTime = true, deadline
		n.serveBy(deadline)
	}
}

// appendAck appends the acknowledgement. It omits the runs beyond maxRunCount, which only causes duplicates.
func (r *receiver) appendAck(packet []byte, now time.Duration, grant float64, radioDelay time.Duration) []byte {
	packet = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(packet, r.next), r.echo)
	packet = appendRate(appendHoldTime(packet, now-r.echoTime), grant)
	packet = append(packet, byte(min(radioDelay.Milliseconds(), math.MaxUint8)), 0, 0)
	start := len(packet)
	for sequence, isReceived := r.next, false; sequence != r.end && len(packet)-start < maxRunCount; isReceived = !isReceived {
		var length byte
		for ; sequence != r.end && length < math.MaxUint8 && r.isReceived(sequence) == isReceived; sequence++ {
			length++
		}
		packet = append(packet, length)
	}
	binary.LittleEndian.PutUint16(packet[start-2:], uint16(len(packet)-start))
	return packet
}

func (n *Neighbor) receiveSegment(sequence uint16, frames []byte) bool {
	r, now := &n.session.receiver, n.local.now
	if int16(sequence-r.end) > 0 {
		if r.gapReportTime < now {
			r.gapReportTime = max(now, r.gapReportTime+gapReportInterval)
		}
		n.scheduleAck(r.gapReportTime)
	}
	if !r.acceptSequence(sequence) {
		n.scheduleAck(now)
		n.local.countEvent("link_duplicate_segments")
		return true
	}
	for len(frames) >= frameHeaderBytes {
		header := binary.LittleEndian.Uint16(frames)
		end := frameHeaderBytes + int(header&frameLengthMask)
		class := getFrameClass(header)
		if end > len(frames) || class >= mesh.ClassCount {
			return false
		}
		n.local.recordData(class)
		n.radio.recordClass(class)
		if !n.receiveFrame(header, frames[frameHeaderBytes:end:end]) {
			return false
		}
		frames = frames[end:]
	}
	return len(frames) == 0
}

func (n *Neighbor) receiveFrame(header uint16, content []byte) bool {
	switch {
	case header&frameBeacon != 0:
		if len(content) < beaconCounterBytes {
			return false
		}
		n.deliverBeacon(binary.LittleEndian.Uint32(content), content[beaconCounterBytes:])
	case header&frameFragment != 0:
		complete, isValid := n.session.receiver.addFragment(n.local.now, content)
		if complete != nil {
			n.local.handler.HandleDatagram(n, getFrameClass(header), complete)
		}
		return isValid
	default:
		n.local.handler.HandleDatagram(n, getFrameClass(header), content)
	}
	return true
}

// addFragment returns the datagram that content completes, if any.
func (r *receiver) addFragment(now time.Duration, content []byte) (complete []byte, isValid bool) {
	if len(content) <= fragmentHeaderBytes {
		return nil, false
	}
	id, index, count, data := binary.LittleEndian.Uint32(content), int(content[4]), int(content[5]), content[fragmentHeaderBytes:]
	if index >= count || count > maxFragmentCount || len(data) > fragmentBytes || index < count-1 && len(data) < fragmentBytes {
		return nil, false
	}
	partialIndex := slices.IndexFunc(r.partials, func(p *partialDatagram) bool { return p.id == id })
	if partialIndex < 0 {
		for r.partialBytes+count*fragmentBytes > maxReassemblyBytes {
			r.removePartial(0)
		}
		partialIndex = len(r.partials)
		r.partials = append(r.partials, &partialDatagram{id: id, missing: 1<<count - 1, data: make([]byte, count*fragmentBytes)})
		r.partialBytes += count * fragmentBytes
	}
	partial := r.partials[partialIndex]
	if len(partial.data) != count*fragmentBytes {
		return nil, false
	}
	partial.length = max(partial.length, index*fragmentBytes+copy(partial.data[index*fragmentBytes:], data))
	partial.heardTime = now
	partial.missing &^= 1 << index
	if partial.missing != 0 {
		return nil, true
	}
	r.removePartial(partialIndex)
	return partial.data[:partial.length], true
}

func (r *receiver) removePartial(index int) {
	r.partialBytes -= len(r.partials[index].data)
	r.partials = slices.Delete(r.partials, index, index+1)
}

// expirePartials drops the datagrams whose sender abandoned them at a break. While a segment is missing, it may complete one.
func (r *receiver) expirePartials(now time.Duration) {
	for r.next == r.end && len(r.partials) > 0 && now-r.partials[0].heardTime > reassemblyTimeout {
		r.removePartial(0)
	}
}
