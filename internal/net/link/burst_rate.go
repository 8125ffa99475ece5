package link

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// minBurstSampleBytes is the least burst whose duration shows the rate rather than one wait for the channel.
	minBurstSampleBytes = 16 << 10
	// minFreeShare bounds the correction of a measured rate for other nodes' use of the channel.
	minFreeShare = 0.1
	// bulkWindowTime is the airtime that the bulk in flight may take on a slow link.
	bulkWindowTime = 100 * time.Millisecond
	// busyQueueDelay is the wait beyond the hold from which a link on a shared channel is busy.
	busyQueueDelay = 150 * time.Millisecond
)

// burstMeter times the bulk that is in flight without a gap.
type burstMeter struct {
	startTime  time.Duration
	ackedBytes int
}

func (m *burstMeter) startSpan(now time.Duration) { *m = burstMeter{startTime: now} }

// measureBurst takes airBytes of laneBulk whose acknowledgement would have arrived at endTime without its delay.
func (b *burstTransport) measureBurst(airBytes int, endTime time.Duration) {
	m, w, now := &b.meter, &b.window, b.local.now
	if m.ackedBytes += airBytes; m.ackedBytes < minBurstSampleBytes || endTime <= m.startTime {
		return
	}
	freeTime := (endTime - m.startTime).Seconds() * max(1-b.radio.contention.otherShare, minFreeShare)
	capacity, memory := w.getCapacity(now), capacityMemory.Seconds()
	w.setCapacity(now, min((float64(m.ackedBytes)+capacity*memory)/(freeTime+memory), max(capacity, w.hint)))
	m.startSpan(endTime)
}

func (b *burstTransport) getBulkWindowBytes() int {
	return min(max(int(b.window.getCapacity(b.local.now)*bulkWindowTime.Seconds()), 2*minBurstSampleBytes), bulkWindowBytes)
}

func (b *burstTransport) recordArrival(*radio.Packet, uint16) {
	b.radio.contention.readSurvey(&b.path)
	if b.silentProbeCount > 0 { // the datagrams that awaited an answer may leave
		b.serveBy(b.local.now)
	}
}

// recordPacketNumber infers no loss, because the lanes overtake each other.
func (*burstTransport) recordPacketNumber(int32, int) {}

func (b *burstTransport) getBytesPerSecond() float64 {
	return b.window.getCapacity(b.local.now) * payloadShare
}

func (b *burstTransport) getMeanDelay(selected lane) time.Duration {
	return cmp.Or(b.delays[selected].mean, b.radio.contention.delays[selected].mean, initialRoundTripTime)
}

func (b *burstTransport) describeLink(now time.Duration, description *mesh.Link) {
	rate, hold := b.getBytesPerSecond(), b.radio.getHold()
	freeRate := rate * max(1-b.radio.contention.otherShare, minFreeShare)
	wait := b.getMeanDelay(laneBatch)/2 + getAirtime(float64(b.GetBacklog(mesh.ClassUrgent)+b.getMessageBacklog()), freeRate)
	description.Loss, description.BytesPerSecond, description.GrantedBytesPerSecond = b.segmentLoss, rate, freeRate
	description.RadioBytesPerSecond = b.radio.getCapacity() * payloadShare
	description.RoundTrip, description.QueueDelay, description.Hold = b.getMeanDelay(laneVoice), hold+wait, hold
	description.Timeout = timeoutAttemptCount*b.getLaneTimeout(laneVoice) + urgentAckDelay + hold + 2*b.getSpike()
	description.IsBusy = wait > busyQueueDelay || b.lag > busyDelay || b.stall > maxSpike
	// Broadcasts collide, so missed beacons are no evidence.
	description.IsSuspect = b.isStalled()
}
