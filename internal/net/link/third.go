package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// A link between two drones that both have a third radio uses it for bulk, unless its channel is much busier than the
// mesh channel. The session is the same on both radios, so a segment that one loses can be repeated on the other.
const (
	// thirdCallInterval is the least time between two attempts to reach a neighbor's third radio.
	thirdCallInterval = time.Second
	// bulkBusyMargin is the busy share by which the third channel must exceed the mesh channel before bulk returns there.
	bulkBusyMargin = 0.25
	// Above crowdedBusyShare, other senders leave a link whose mesh signal is below minCrowdedSignalDBm only the narrow rates, which disturb them
	// most. The mesh radio has more power and fewer senders at once. See journal/copy-slots.md.
	crowdedBusyShare, minCrowdedSignalDBm = 0.45, -67
	// Batches take the third radio while the mesh channel is busier than minSpillShare and than the third, and the third is
	// less busy than maxSpillShare, which leaves room for bulk. Each link adds a random margin, so they move one by one.
	minSpillShare, maxSpillShare, maxBatchMargin = 0.2, 0.45, 0.2
)

// thirdPath is the state of a link's third radio.
type thirdPath struct {
	address  radio.Address
	isUsable bool
	// isAnswerDue is set if the neighbor's latest packet came over the third radio, which then carries a prompt acknowledgement.
	isAnswerDue bool
	isCalled    bool // by a probe on the third radio that awaits its answer there
	isProbed    bool // and not heard since
	batchMargin float64
	callTime    time.Duration
	meter       burstMeter
}

func (t *thirdPath) recordArrival(packet *radio.Packet) {
	if t.isAnswerDue = packet.Role == radio.RoleThird; t.isAnswerDue {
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
	return b.radio.kind == InterfaceMesh && b.local.thirdContention.survey.ID != 0
}

func (b *burstTransport) readSurveys() {
	b.radio.contention.readSurvey(b.local, b.address)
	if b.local.widthsMHz[radio.RoleThird] != 0 {
		b.local.thirdContention.readSurvey(b.local, radio.BroadcastThird)
	}
	if b.third.isUsable && !b.hasThirdRadio() {
		b.abandonThird()
	}
}

// discoverThird calls the neighbor on the third radio, whose answer shows its address and that it is in range.
func (b *burstTransport) discoverThird() {
	if now := b.local.now; !b.third.isUsable && b.hasThirdRadio() && now >= b.third.callTime {
		b.third.callTime = now + thirdCallInterval
		b.sendBarePacketTo(radio.BroadcastThird, flagAckNow, laneThirdVoice)
	}
}

// prefersThird reports whether the third radio works, and its channel is busier than the mesh channel by less than margin.
func (b *burstTransport) prefersThird(margin float64) bool {
	return b.third.isUsable && b.local.thirdContention.busyShare < b.radio.contention.busyShare+margin
}

func (b *burstTransport) hasRoomOnThird() bool {
	meshShare, thirdShare := b.radio.contention.busyShare, b.local.thirdContention.busyShare+b.third.batchMargin
	return meshShare > minSpillShare+b.third.batchMargin && thirdShare < min(meshShare+maxBatchMargin/2, maxSpillShare)
}

// selectBatchRadio returns the first lane of the radio that carries batches.
func (b *burstTransport) selectBatchRadio() lane {
	if b.third.isUsable && b.hasRoomOnThird() {
		return laneThird
	}
	return 0
}

func (b *burstTransport) selectBulkLane() lane {
	signalDBm := b.meter.signalDBm
	isTooWeak := signalDBm != 0 && signalDBm < minCrowdedSignalDBm && b.local.thirdContention.busyShare > crowdedBusyShare
	if b.prefersThird(bulkBusyMargin) && !isTooWeak {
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
		return &b.local.thirdContention
	}
	return &b.radio.contention
}

func (b *burstTransport) getMeter(selected lane) *burstMeter {
	if selected.isThird() {
		return &b.third.meter
	}
	return &b.meter
}
