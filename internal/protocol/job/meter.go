package job

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// radioMeter averages the share of a radio's rate that chunks use.
type radioMeter struct {
	bytesPerSecond float64     // the latest measurement of any link of the radio, or zero
	peer           mesh.NodeID // of that link
	channelMeter
	totalBytes  int64
	utilization float64
}

func (m *radioMeter) getAirtime(sizeBytes int) time.Duration {
	if m.bytesPerSecond == 0 {
		return 0
	}
	return getTransferTime(sizeBytes, m.bytesPerSecond*payloadShare)
}

func (m *radioMeter) addSample(totalBytes int64, survey mesh.Channel, decay float64) {
	busyTime := max(m.getAirtime(int(totalBytes-m.totalBytes)), m.addSurvey(survey))
	m.utilization, m.totalBytes = min(1, m.utilization*decay+float64(busyTime)/float64(utilizationWindow)), totalBytes
}

func (m *radioMeter) getLoad(pendingBytes int) radioLoad {
	return radioLoad{scaleDuration(m.getAirtime(pendingBytes), contentionFactor), m.getAirtime(standardInputBytes), m.utilization, getChannelCode(m.survey.ID)}
}

// stretchMeter tracks how much longer than their estimates executions take, as on a processor that other
// programs share. It follows a rise at once, and a fall only after seconds of faster work.
type stretchMeter struct {
	busyTime, doneWork time.Duration // decaying sums over the time in which an execution had all its input
	peak               float64
}

// initialStretch keeps the queue of a drone short until its estimates have proven right.
const initialStretch = 1.2

func (m *stretchMeter) addSample(busyTime, doneWork time.Duration) {
	const sampleWindow, peakWindow, maxStretch = 400 * time.Millisecond, 10 * time.Second, 20
	busyTime = min(busyTime, sampleWindow)
	decay := 1 - float64(busyTime)/float64(sampleWindow)
	m.busyTime, m.doneWork = scaleDuration(m.busyTime, decay)+busyTime, scaleDuration(m.doneWork, decay)+doneWork
	m.peak = 1 + (m.peak-1)*(1-float64(busyTime)/float64(peakWindow))
	if m.busyTime > sampleWindow/2 {
		m.peak = max(m.peak, min(maxStretch, float64(m.busyTime)/float64(m.doneWork+1)))
	}
}

// offerMeter counts recent offers, so that requesters can be asked not to send those that would only
// take airtime and processor time for a refusal.
type offerMeter struct {
	demand   float64 // the offers that would have come without shedding
	bidCount float64
}

func (m *offerMeter) addOffer(hasBid bool) {
	m.demand += 1 / (1 - m.getShedShare())
	if hasBid {
		m.bidCount++
	}
}

func (m *offerMeter) decayCounts(elapsed time.Duration) {
	const window = 500 * time.Millisecond
	factor := max(0, 1-float64(elapsed)/float64(window))
	m.demand, m.bidCount = m.demand*factor, m.bidCount*factor
}

// getShedShare leaves a few offers for each bid, which keeps the queues full.
func (m *offerMeter) getShedShare() float64 {
	const offersPerBid, minOfferCount, maxShedShare = 3, 4, 0.9
	return min(maxShedShare, max(0, 1-(offersPerBid*m.bidCount+minOfferCount)/(m.demand+1)))
}

// submissionMeter is a leaky bucket that tells a camera or a batch from a person who submits single jobs.
type submissionMeter struct{ emptyAt time.Duration }

// A requester is frequent once it is more than frequentBurstCount jobs ahead of one per frequentInterval.
const frequentBurstCount, frequentInterval = 3, time.Second

func (m *submissionMeter) addSubmission(now time.Duration) {
	m.emptyAt = min(max(m.emptyAt, now)+frequentInterval, now+2*frequentBurstCount*frequentInterval)
}

func (m *submissionMeter) isFrequent(now time.Duration) bool {
	return m.emptyAt-now > frequentBurstCount*frequentInterval
}

// loadMeter measures and advertises a drone's load.
type loadMeter struct {
	*taskTable
	publishAt, sampledAt time.Duration
	mesh, access         radioMeter
	stretch              stretchMeter
	offers               offerMeter
	wasBusy              bool // at sampledAt
	uploadPressure       float64
	// excessDelay is a high expectile of how much longer than planned inputs took to reach two drones,
	// as a share of the planned time.
	excessDelay float64
}

// learnSlowdown compares t's upload with its plan. Errors in short uploads matter little to admission
// and count for less.
func (m *loadMeter) learnSlowdown(t *task) {
	if t.predictedStorage == 0 {
		return
	}
	excess := float64(m.getNow()-t.createdAt)/float64(t.predictedStorage) - 1
	gain := 0.02
	if excess > m.excessDelay {
		gain = 0.4 * min(1, t.predictedStorage.Seconds())
	}
	m.excessDelay = max(0, m.excessDelay+gain*(min(excess, 2)-m.excessDelay))
	t.predictedStorage = 0
}

// publishLoad updates the averages with the processor time doneWork, and replaces the drone's status.
func (m *loadMeter) publishLoad(now, doneWork time.Duration) {
	decay := max(0, 1-float64(now-m.sampledAt)/float64(utilizationWindow))
	if m.wasBusy {
		m.stretch.addSample(now-m.sampledAt, doneWork)
		doneWork = now - m.sampledAt // the processor was busy, however little it achieved
	}
	m.wasBusy = slices.ContainsFunc(m.queue, func(t *task) bool { return t.execution != nil && t.copy.IsComplete() })
	uploadCount := m.countUploads()
	for _, link := range m.network.GetDroneLinks() {
		neighbor, _ := decodeLoad(link.Status)
		m.mesh.peer, m.mesh.bytesPerSecond, uploadCount = link.Peer.ID, link.RadioBytesPerSecond, uploadCount+neighbor.uploadCount
	}
	m.utilization = min(1, m.utilization*decay+float64(doneWork)/float64(utilizationWindow))
	m.mesh.addSample(m.config.Transfers.DroneBytes, m.network.GetChannel(m.mesh.peer), decay)
	m.access.addSample(m.config.Transfers.HandheldBytes, m.network.GetChannel(m.access.peer), decay)
	m.uploadPressure = min(max(m.uploadPressure*decay, float64(uploadCount)/2-1), math.MaxUint8/100.0) // both drones of a job count it
	m.offers.decayCounts(now - m.sampledAt)
	m.excessDelay *= 1 - (1-decay)/4 // without uploads, an old estimate would refuse them forever
	m.publishAt, m.sampledAt = now+loadInterval, now
	if len(m.queue) == 0 {
		m.publishAt = now + idleLoadInterval
	}
	own := m.measureLoad(now)
	m.environment.JobShedShare = own.shedShare
	m.network.SetStatus(own.encode())
}

func (m *loadMeter) countUploads() (count int) {
	for _, t := range m.queue {
		if !t.copy.IsComplete() {
			count++
		}
	}
	return count
}

func (m *loadMeter) measureLoad(now time.Duration) load {
	l := load{
		shedShare: m.offers.getShedShare(), stretch: m.stretch.peak, utilization: m.utilization, freeBytes: int(m.config.Custody.GetFreeBytes()), syncDelay: m.config.Store.GetSyncDelay(), lag: m.environment.GetSustainedLag(),
		mesh:       m.mesh.getLoad(m.config.Transfers.GetPendingBytes(mesh.NodeID.IsDrone)),
		access:     m.access.getLoad(m.config.Transfers.GetPendingBytes(mesh.NodeID.IsHandheld)),
		slack:      m.getSlack(now, urgentKeptShare, func(t *task) bool { return !t.hasUrgentRank() }),
		laterSlack: m.getSlack(now, 0, func(t *task) bool { return t.dueAt-now >= backgroundSlack }),
	}
	for index, kind := range m.config.Runner.GetKinds() {
		if m.offersKind(kind) {
			l.kinds |= getKindBits(kind)
		}
		if index == 0 {
			l.speed = m.config.Runner.Estimate(kind, ReferenceWork, Part{}).Total
		}
	}
	l.uploadCount, l.uploadPressure = m.countUploads(), m.uploadPressure
	m.visitSchedule(now, func(t *task, release releaseTimes, work time.Duration) {
		isFirst := t.hasUrgentRank() || t.execution != nil && t.isUninterruptible()
		l.allWork += max(work, time.Millisecond) // an execution that overruns its estimate seems to have none left
		if isFirst {
			l.urgentWork += work
		}
		if isFirst || !t.isDeferred() {
			l.timedWork += work
		}
		if isFirst || !t.isDeferred() && t.dueAt-now < backgroundSlack {
			l.addJob(release, work)
		}
	})
	return l
}
