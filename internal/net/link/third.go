package link

import (
	"cmp"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Interference destroys the frames of weak links first, and the third radio has less power and more senders at once. Strong links
// therefore take the third radio, and leave the mesh channel to the weak ones. The session is the same on both radios, so a segment
// that one loses can be repeated on the other. See journal/two-channels.md.
const (
	// thirdCallInterval is the least time between two attempts to reach a neighbor's third radio.
	thirdCallInterval = time.Second
	// A link takes the third radio from a mesh signal of evenSignalDBm if both channels are equally busy. That level moves by
	// decibelsPerBusyShare with the difference of their busy shares, so the links move one by one.
	evenSignalDBm, decibelsPerBusyShare = -66, 15
	// hysteresisDB exceeds the error of a mean signal level. Bulk takes the third radio from bulkMarginDB less.
	hysteresisDB, bulkMarginDB = 0.5, 3
)

// thirdPath is the state of a link's third radio.
type thirdPath struct {
	address  radio.Address
	isUsable bool
	// isAnswerDue is set if the neighbor's latest packet came over the third radio, which then carries a prompt acknowledgement.
	isAnswerDue bool
	isCalled    bool // by a probe on the third radio that awaits its answer there
	isProbed    bool // and not heard since
	// marginDB is by how much the link is stronger than the third radio requires.
	marginDB float64
	callTime time.Duration
	meter    burstMeter

	hasAccessPath bool // see SetAccessPath
}

// recordArrival takes a packet of the neighbor. The two ends may briefly disagree on the role, and then answer on the mesh radio.
func (t *thirdPath) recordArrival(packet *radio.Packet, isThirdPacket bool) {
	if t.isAnswerDue = isThirdPacket && packet.Role == t.getRole(); t.isAnswerDue {
		t.address, t.isUsable, t.isProbed = packet.Source, true, false
	}
}

func (t *thirdPath) getAnswerLane() lane {
	if t.isAnswerDue && t.isUsable {
		return laneThirdVoice
	}
	return laneVoice
}

// hasThirdRadio is false after a radar has turned it off.
func (b *burstTransport) hasThirdRadio() bool {
	return b.radio.kind == InterfaceMesh && b.getContention(laneThird).survey.ID != 0
}

func (b *burstTransport) readSurveys() {
	b.radio.contention.readSurvey(b.local, b.address)
	if b.local.widthsMHz[b.third.getRole()] != 0 {
		b.getContention(laneThird).readSurvey(b.local, b.third.getBroadcastAddress())
	}
	if b.third.isUsable && !b.hasThirdRadio() {
		b.abandonThird()
	}
	b.updateThirdMargin()
}

// discoverThird calls the neighbor on the third radio, whose answer shows its address and that it is in range.
func (b *burstTransport) discoverThird() {
	if now := b.local.now; !b.third.isUsable && b.hasThirdRadio() && now >= b.third.callTime {
		b.third.callTime = now + thirdCallInterval
		b.sendBarePacketTo(b.third.getBroadcastAddress(), flagAckNow, laneThirdVoice)
	}
}

func (b *burstTransport) updateThirdMargin() {
	busyExcess := b.getContention(laneThird).busyShare - b.radio.contention.busyShare
	marginDB := cmp.Or(b.meter.signalDBm, evenSignalDBm) - evenSignalDBm - decibelsPerBusyShare*busyExcess + b.getAccessPathBonusDB(busyExcess)
	b.third.marginDB = marginDB + math.Copysign(hysteresisDB, b.third.marginDB)
}

// selectRadio returns the first lane of the radio that carries all but bulk.
func (b *burstTransport) selectRadio() lane {
	if b.third.isUsable && b.third.marginDB > 0 && !b.isThirdBulkOnly() {
		return laneThird
	}
	return 0
}

func (b *burstTransport) selectBulkLane() lane {
	if b.third.isUsable && b.third.marginDB+bulkMarginDB > 0 {
		return laneThirdBulk
	}
	return laneBulk
}

// checkThird acts on a timeout of a third lane while the link answers. The first causes a probe. The second ends the use
// of the radio, if nothing has been heard on it since.
func (b *burstTransport) checkThird() {
	if b.third.isProbed {
		b.abandonThird()
		return
	}
	b.third.isProbed = true
	b.sendBarePacket(flagAckNow, laneThirdVoice)
}

// abandonThird moves the segments that are in flight on the third radio to the mesh radio.
func (b *burstTransport) abandonThird() {
	b.local.countEvent("link_third_fallbacks")
	b.third.isUsable, b.third.isProbed, b.third.callTime = false, false, b.local.now+thirdCallInterval
	b.markThirdSegmentsLost()
}

func (b *burstTransport) markThirdSegmentsLost() {
	if b.session != nil {
		var arrivedNumbers [laneCount]uint32
		for index := laneThird; index < laneCount; index++ {
			arrivedNumbers[index] = b.session.packetNumber + 1
		}
		b.updateLanes(&arrivedNumbers)
	}
}

// getResendLane returns the lane for a segment that was lost in previous.
func (b *burstTransport) getResendLane(previous lane) lane {
	if previous.isBulk() {
		return b.selectBulkLane()
	}
	return previous % laneThird
}

func (b *burstTransport) getAddress(selected lane) radio.Address {
	if selected.isThird() {
		return b.third.address
	}
	return b.address
}

func (b *burstTransport) getContention(selected lane) *contentionMeter {
	if selected.isThird() {
		return &b.local.thirdContentions[b.third.getRole()]
	}
	return &b.radio.contention
}

func (b *burstTransport) getMeter(selected lane) *burstMeter {
	if selected.isThird() {
		return &b.third.meter
	}
	return &b.meter
}
