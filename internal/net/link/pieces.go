package link

import (
	"crypto/subtle"
	"math/bits"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A faulty radio, or pulsed interference, can lose nearly all large packets while beacons and acknowledgements pass. A sender learns that
// from the fate of its segments, and then sends each large packet in pieces. The invariant is that a link whose small packets
// arrive carries every datagram. See journal/large-packet-loss.md.
const (
	// maxPieceBytes, with the headers of IPv4 and UDP, is the 576 bytes that every IPv4 host must accept.
	maxPieceBytes = 548
	// A piece has its type, the low byte of the packet's number, and in two bits each its index, the number of pieces and the
	// padding of the last. A further piece, whose index is that number, is the exclusive or of the others.
	pieceHeaderBytes = 3
	maxPieceCount    = (radio.MTU + maxPieceBytes - pieceHeaderBytes - 1) / (maxPieceBytes - pieceHeaderBytes)
	// From minParityLoss on, that piece follows. Three pieces would triple the loss, which the rate control takes for a full queue.
	minParityLoss = 0.05
	// maxPartialCount bounds the packets that a node reassembles at once, which is one for each source.
	maxPartialCount = 128

	// fateWeight is that of one transmission in the loss of its form.
	fateWeight = 1.0 / 8
	// A link splits once whole packets lose splitLoss, and split ones arrive splitGain times as often, unless the neighbor's
	// packets lose wholeLoss too. It stops below wholeLoss, or without any gain.
	splitLoss, wholeLoss, splitGain = 0.76, 0.45, 3
	// splitLossDecay, for each whole packet, lets a link on which pieces have failed too try them again.
	splitLossDecay = 1 - 1.0/512
	// While it splits, one packet in trialPeriod still leaves whole, which shows the end of the fault. Until confirmationCount of
	// those are lost, it is one in earlyTrialPeriod.
	trialPeriod, earlyTrialPeriod, confirmationCount = 24, 3, 4
)

// packetForm is how the latest transmission of a segment left.
type packetForm uint8

const (
	formSmall packetForm = iota // or not yet sent
	formWhole
	formSplit
)

// splitter chooses the form of one link's large packets.
type splitter struct {
	losses      [formSplit + 1]float64
	isSplitting bool
	splitTime   time.Duration // since when
	sentCount   int           // since then
	// lostTrialCount counts the whole packets that were sent and lost since then, less those that arrived.
	lostTrialCount int
}

// recordFate takes the fate of the latest transmission of sent.
func (n *Neighbor) recordFate(sent *segment, isLost bool) {
	s, sample := &n.splitter, 0.0
	if sent.form == formSmall {
		return
	}
	if isLost {
		sample = 1
	}
	s.losses[sent.form] += fateWeight * (sample - s.losses[sent.form])
	if !s.isSplitting {
		s.losses[formSplit] *= splitLossDecay
	}
	switch wholeShare, splitShare := 1-s.losses[formWhole], 1-s.losses[formSplit]; {
	case !s.isSplitting && n.loss < wholeLoss && splitShare >= splitGain*wholeShare && s.losses[formWhole] >= splitLoss:
		s.isSplitting, s.splitTime, s.sentCount, s.lostTrialCount = true, n.local.now, 0, 0
	case s.isSplitting && (splitShare < wholeShare || s.losses[formWhole] < wholeLoss):
		s.isSplitting = false
	case s.isSplitting && sent.form == formWhole && sent.formTime >= s.splitTime && s.lostTrialCount < confirmationCount:
		if s.lostTrialCount += 2*int(sample) - 1; s.lostTrialCount == confirmationCount && s.losses[formSplit] < wholeLoss {
			n.confirmSplitting()
		}
	}
}

// confirmSplitting forgets the rate of the link, which has fallen because the losses looked like the drops of a full queue.
func (n *Neighbor) confirmSplitting() {
	n.local.countEvent("link_large_packet_faults")
	w := &n.window
	w.rateEstimator, w.outgoingLoss, w.hasSpan = newRateEstimator(n.local.now, w.hint), outgoingLossMeter{}, false
}

// transmitPacket sends the sealed packet that has content, which may be nil. It returns the length of one packet with the same airtime.
func (n *Neighbor) transmitPacket(packet []byte, content *segment, address radio.Address, marking radio.Marking) int {
	l, s, form := n.local, &n.splitter, formSmall
	if content != nil && content.formTime != l.now { // otherwise this is a redundant copy
		n.recordFate(content, true)
	}
	if len(packet) > maxPieceBytes {
		period := trialPeriod
		if s.lostTrialCount < confirmationCount {
			period = earlyTrialPeriod
		}
		// A segment that has been lost is no trial, because something waits for it.
		if form, s.sentCount = formWhole, s.sentCount+1; s.isSplitting && (s.sentCount < period || content == nil || content.form != formSmall && period == trialPeriod) {
			form = formSplit
		} else {
			s.sentCount = 0
		}
	}
	if content != nil {
		content.form, content.formTime = form, l.now
	}
	if form != formSplit {
		l.radio.Send(address, packet, marking)
		return len(packet)
	}
	return n.sendPieces(packet, address, marking)
}

// sendPieces returns the length of one packet with the same airtime.
func (n *Neighbor) sendPieces(packet []byte, address radio.Address, marking radio.Marking) (length int) {
	n.local.countEvent("link_split_packets")
	count := (len(packet) + maxPieceBytes - pieceHeaderBytes - 1) / (maxPieceBytes - pieceHeaderBytes)
	size, sentCount := (len(packet)+count-1)/count, count
	if n.loss >= minParityLoss {
		sentCount++
	}
	marking.ControlBytes /= sentCount
	var piece, parity [maxPieceBytes]byte
	for index := range sentCount {
		if piece = parity; index < count {
			clear(piece[:])
			copy(piece[pieceHeaderBytes:pieceHeaderBytes+size], packet[index*size:])
			subtle.XORBytes(parity[:], parity[:], piece[:])
		}
		piece[0], piece[1], piece[2] = packetPiece, byte(n.session.packetNumber), byte(index<<4|count<<2|(count*size-len(packet)))
		n.local.radio.Send(address, piece[:pieceHeaderBytes+size], marking)
	}
	return sentCount*(pieceHeaderBytes+size+radio.PacketOverheadBytes) - radio.PacketOverheadBytes
}

// partialPacket holds the pieces of a source's latest packet. They leave together, so those of an earlier one are lost.
type partialPacket struct {
	header       [2]byte // without the index
	size         int
	receivedMask uint8 // by index
	data         [(maxPieceCount + 1) * (maxPieceBytes - pieceHeaderBytes)]byte
}

type partialPackets = ordered.Map[radio.Address, *partialPacket]

func (p *partialPacket) getPiece(index int) []byte { return p.data[index*p.size : (index+1)*p.size] }

// receivePiece takes an unauthenticated piece. The whole packet is then authenticated as any other.
func (l *localNode) receivePiece(packet *radio.Packet) bool {
	data := packet.Data
	if len(data) <= pieceHeaderBytes+dataHeaderBytes || len(data) > maxPieceBytes {
		return false
	}
	header, size, index, count, padding := [2]byte{data[1], data[2] & 0xf}, len(data)-pieceHeaderBytes, int(data[2]>>4), int(data[2]>>2&3), int(data[2]&3)
	if index > count || count == 0 || count*size-padding > radio.MTU {
		return false
	}
	p := l.partials.Get(packet.Source)
	if p == nil {
		p = &partialPacket{}
		l.partials.Set(packet.Source, p)
		l.partials.Trim(maxPartialCount, nil)
	}
	if p.header != header || p.size != size {
		p.header, p.size, p.receivedMask = header, size, 0
	}
	if p.receivedMask>>index&1 != 0 || bits.OnesCount8(p.receivedMask) == count {
		return true
	}
	copy(p.getPiece(index), data[pieceHeaderBytes:])
	if p.receivedMask |= 1 << index; bits.OnesCount8(p.receivedMask) < count {
		return true
	}
	if missing := bits.TrailingZeros8(^p.receivedMask); missing < count {
		clear(p.getPiece(missing))
		for other := range count + 1 {
			if other != missing {
				subtle.XORBytes(p.getPiece(missing), p.getPiece(missing), p.getPiece(other))
			}
		}
	}
	whole := *packet
	whole.Data = p.data[:count*size-padding]
	return (whole.Data[0] == packetData || whole.Data[0] == packetOverhearable) && l.handshaker.receiveData(&whole)
}
