package link

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// One stream of 802.11ac in 20 MHz has its slowest rate at weakSignalDBm and its fastest at strongSignalDBm. Twice the
	// width needs 3 dB more. frameEfficiency is what remains of a rate in the largest frames, with typical retries.
	weakSignalDBm, strongSignalDBm, slowestMbit, fastestMbit = -89, -69, 6.5, 65
	baseWidthMHz, frameEfficiency                            = 20, 0.75
	// minBurstSampleBytes is the least burst whose duration shows the rate rather than one wait for the channel.
	minBurstSampleBytes = 16 << 10
	// The expected rate counts as much as burstPriorTime of measured bursts, which are forgotten within burstMemory.
	burstPriorTime, burstMemory = 40 * time.Millisecond, 3 * time.Second
	// bulkWindowTime is the airtime that the bulk in flight may take on a slow link.
	bulkWindowTime = 100 * time.Millisecond
	// busyQueueDelay is the wait beyond the hold from which a link on a shared channel is busy.
	busyQueueDelay = 150 * time.Millisecond
)

// burstMeter estimates the rate of a link on one radio from its signal level, and corrects that by timing the bursts.
type burstMeter struct {
	signalDBm  float64
	signalRate float64 // 0 if the radio reports no signal level or no width

	// The span of bulk that has been in flight without a gap.
	startTime, progressTime time.Duration
	ackedBytes              int
	// The sums of the earlier spans' durations, as of sampleTime: at the expected rate, and measured on a free channel.
	expectedSeconds, measuredSeconds float64
	sampleTime                       time.Duration
}

func (m *burstMeter) recordSignal(signalDBm float64, widthMHz int) {
	const signalWeight = 0.125
	m.signalDBm = cmp.Or(m.signalDBm, signalDBm)
	m.signalDBm += (signalDBm - m.signalDBm) * signalWeight
	doublingCount := bits.Len(uint(widthMHz/baseWidthMHz)) - 1
	level := (m.signalDBm - 3*float64(doublingCount) - weakSignalDBm) / (strongSignalDBm - weakSignalDBm)
	mbit := max((slowestMbit+(fastestMbit-slowestMbit)*min(level, 1))*float64(widthMHz)/baseWidthMHz, slowestMbit)
	m.signalRate = mbit * frameEfficiency * 1e6 / 8
}

func (m *burstMeter) startSpan(startTime time.Duration) {
	m.startTime, m.progressTime, m.ackedBytes = startTime, startTime, 0
}

func (m *burstMeter) getDecay(now time.Duration) float64 {
	return math.Exp(float64(m.sampleTime-now) / float64(burstMemory))
}

// getRate returns the bytes of airtime per second on an otherwise idle channel. hint stands in for an unknown signalRate.
// overdueSeconds is the free time for which the present span has delivered nothing.
func (m *burstMeter) getRate(now time.Duration, hint, overdueSeconds float64) float64 {
	rate := cmp.Or(m.signalRate, hint)
	if m.expectedSeconds == 0 && overdueSeconds == 0 {
		return rate
	}
	decay, prior := m.getDecay(now), burstPriorTime.Seconds()
	rate *= (m.expectedSeconds*decay + prior) / (m.measuredSeconds*decay + overdueSeconds + prior)
	if m.signalRate > 0 {
		return min(rate, m.signalRate/frameEfficiency)
	}
	return rate
}

// measureBurst takes airBytes of a bulk lane whose acknowledgement would have arrived at endTime without its delay.
func (b *burstTransport) measureBurst(bulk lane, airBytes int, endTime time.Duration) {
	m, now := b.getMeter(bulk), b.local.now
	m.progressTime = now
	if m.ackedBytes += airBytes; m.ackedBytes < minBurstSampleBytes || endTime <= m.startTime {
		return
	}
	decay := m.getDecay(now)
	m.expectedSeconds = m.expectedSeconds*decay + float64(m.ackedBytes)/cmp.Or(m.signalRate, b.radio.linkHint)
	m.measuredSeconds = m.measuredSeconds*decay + (endTime-m.startTime).Seconds()*b.getContention(bulk).getFreeShare()
	m.sampleTime = now
	m.startTime, m.ackedBytes = endTime, 0
}

func (b *burstTransport) getRate(bulk lane) float64 {
	m, overdueSeconds := b.getMeter(bulk), 0.0
	if b.session != nil && b.session.sender.lanes[bulk].segmentCount > 0 {
		overdueSeconds = max(0, b.local.now-m.progressTime-promptAckDelay).Seconds() * b.getContention(bulk).getFreeShare()
	}
	return m.getRate(b.local.now, b.radio.linkHint, overdueSeconds)
}

func (b *burstTransport) getBulkWindowBytes(bulk lane) int {
	return min(max(int(b.getRate(bulk)*bulkWindowTime.Seconds()), 2*minBurstSampleBytes), bulkWindowBytes)
}

func (b *burstTransport) recordArrival(packet *radio.Packet, _ uint16) {
	isThirdPacket := b.isThirdPacket(packet)
	b.third.recordArrival(packet, isThirdPacket)
	b.readSurveys()
	if widthMHz := b.local.widthsMHz[packet.Role]; packet.HasSignal && widthMHz >= baseWidthMHz && b.third.isAnswerDue == isThirdPacket {
		b.getMeter(b.third.getAnswerLane()).recordSignal(packet.SignalDBm, widthMHz)
	}
	if b.silentProbeCount > 0 { // the datagrams that awaited an answer may leave
		b.serveBy(b.local.now)
	}
}

// recordPacketNumber infers no loss, because the lanes overtake each other.
func (*burstTransport) recordPacketNumber(int32, int) {}

func (b *burstTransport) getBytesPerSecond() float64 {
	return b.getRate(b.selectBulkLane()) * payloadShare
}

func (b *burstTransport) getMeanDelay(selected lane) time.Duration {
	return cmp.Or(b.delays[selected].mean, b.radio.delays[selected].mean, initialRoundTripTime)
}

func (b *burstTransport) describeLink(_ time.Duration, description *mesh.Link) {
	rate, hold := b.getBytesPerSecond(), b.getHold()
	freeRate := rate * b.getContention(b.selectBulkLane()).getFreeShare()
	wait := b.getMeanDelay(b.selectRadio()+laneBatch)/2 + getAirtime(float64(b.GetBacklog(mesh.ClassUrgent)+b.getMessageBacklog()), freeRate)
	description.Loss, description.BytesPerSecond, description.GrantedBytesPerSecond = b.segmentLoss, rate, freeRate
	if !b.selectRadio().isThird() { // bulk, which yields to messages, can fill the third channel
		description.BusyShare = b.getMessageBusyShare()
	}
	description.HasBulkRadio = b.selectBulkLane().isThird()
	description.HasThirdRadio = b.local.thirdContentions[radio.RoleThird].survey.ID != 0
	description.RadioBytesPerSecond = rate // a channel carries one link at a time
	if b.radio.isNarrowMesh() {
		description.NarrowBusyShare = b.radio.contention.busyShare
		if !description.HasBulkRadio {
			description.GrantedBytesPerSecond = rate * max(1-narrowBulkFactor*b.radio.contention.otherShare, minFreeShare)
		}
	}
	description.RoundTrip, description.QueueDelay, description.Hold = b.getMeanDelay(laneVoice), hold+wait, hold
	description.Timeout = timeoutAttemptCount*b.getLaneTimeout(laneVoice) + b.getUrgentAckDelay(laneVoice) + hold + 2*b.getSpike()
	description.IsBusy = wait > busyQueueDelay || b.lag > busyDelay || b.stall > maxSpike
	// Broadcasts collide, so missed beacons are no evidence.
	description.IsSuspect = b.isStalled()
}
