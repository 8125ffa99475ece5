package job

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// radioMeter averages the share of a radio's rate that chunks use.
type radioMeter struct {
	bytesPerSecond float64      // the latest measurement of any link of the radio, or zero
	survey         mesh.Channel // the latest
	totalBytes     int64
	utilization    float64
}

func (m *radioMeter) getAirtime(sizeBytes int) time.Duration {
	if m.bytesPerSecond == 0 {
		return 0
	}
	return getTransferTime(sizeBytes, m.bytesPerSecond*payloadShare)
}

func (m *radioMeter) addSample(totalBytes int64, survey mesh.Channel, decay float64) {
	busyTime := m.getAirtime(int(totalBytes - m.totalBytes))
	if survey.ID == m.survey.ID {
		busyTime = max(busyTime, min(survey.BusyTime-m.survey.BusyTime, survey.SampledAt-m.survey.SampledAt))
	}
	m.survey = survey
	m.utilization, m.totalBytes = min(1, m.utilization*decay+float64(busyTime)/float64(utilizationWindow)), totalBytes
}

func (m *radioMeter) getLoad(pendingBytes int) radioLoad {
	return radioLoad{m.getAirtime(pendingBytes), m.getAirtime(standardInputBytes), m.utilization}
}

// A stretch of minFaultyStretch is more than the spread of jobs explains. It halves in each idle slowdownHalfLife.
const minFaultyStretch, slowdownHalfLife = 3, 20 * time.Second

// stretchMeter tracks how much longer than their estimates executions may take, as on a processor that other
// programs share.
type stretchMeter struct {
	busyTime, doneWork time.Duration // decaying sums over the time in which an execution had all its input
	speed, bestSpeed   time.Duration // the latest and the least load.speed
}

func (m *stretchMeter) addSample(busyTime, doneWork time.Duration) {
	const window = 400 * time.Millisecond
	decay := max(0, 1-float64(busyTime)/float64(window))
	m.busyTime, m.doneWork = scaleDuration(m.busyTime, decay)+busyTime, scaleDuration(m.doneWork, decay)+doneWork
}

// forgetFault lets a drone that has had no work for elapsed, because it was slow, get the job that measures it again.
func (m *stretchMeter) forgetFault(elapsed time.Duration) {
	if getSlowdown(m.getStretch()) > 1 {
		m.doneWork = scaleDuration(m.doneWork+loadInterval, math.Exp2(float64(elapsed)/float64(slowdownHalfLife))) - loadInterval
	}
}

// getSlowdown returns the factor on a drone's work when it is compared with other drones. Admission does not apply it, so
// that slow drones are used, and measured, where there is no other.
func getSlowdown(stretch float64) float64 {
	if stretch < minFaultyStretch {
		return 1
	}
	return stretch
}

// getStretch returns the measured ratio, and up to half as much again if the estimates already include a wait
// for the processor, because that wait varies.
func (m *stretchMeter) getStretch() float64 {
	ratio := max(1, float64(m.busyTime+loadInterval)/float64(m.doneWork+loadInterval))
	waitShare := 1 - float64(m.bestSpeed+1)/float64(m.speed+1)
	return ratio * (1 + waitShare/2)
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
	offers               offerMeter
	uploadRate           uploadRateMeter
	busyCoreCount        int // at sampledAt, of executions with a complete input
	uploadPressure       float64
	throttle             throttle
	narrow               narrowLimit
	hasWaitingStart      bool // for longer than minReportedStartWait
}

// publishLoad updates the averages with the processor time doneWork, and replaces the drone's status.
func (m *loadMeter) publishLoad(now, doneWork time.Duration) {
	decay := max(0, 1-float64(now-m.sampledAt)/float64(utilizationWindow))
	if m.busyCoreCount > 0 {
		busyTime := (now - m.sampledAt) * time.Duration(m.busyCoreCount) / time.Duration(m.coreCount)
		if now-m.sampledAt <= 2*idleLoadInterval { // a pause of the whole drone says nothing about its next scan
			m.stretch.addSample(busyTime, doneWork)
		}
		doneWork = min(max(doneWork, busyTime), now-m.sampledAt) // the cores were busy, however little they achieved
	} else {
		m.stretch.forgetFault(now - m.sampledAt)
	}
	m.busyCoreCount = min(m.coreCount, m.countCores(func(t *task) bool { return t.copy.IsComplete() }))
	uploadCount, meshPeer := m.countUploads(), mesh.NodeID(0)
	throttleSum := m.throttle.level
	for _, link := range m.network.GetDroneLinks() {
		neighbor, _ := decodeLoad(link.Status)
		throttleSum += neighbor.throttle
		meshPeer, m.mesh.bytesPerSecond, uploadCount = link.Peer.ID, link.RadioBytesPerSecond, uploadCount+neighbor.uploadCount
	}
	for _, t := range m.queue {
		t.sampleInflow(now)
		t.isContended = uploadCount > 2
	}
	m.utilization = min(1, m.utilization*decay+float64(doneWork)/float64(utilizationWindow))
	m.mesh.addSample(m.config.Transfers.DroneBytes, m.network.GetChannel(meshPeer), decay)
	m.access.addSample(m.config.Transfers.HandheldBytes, m.network.GetChannel(mesh.HandheldID(0)), decay)
	m.uploadPressure = min(max(m.uploadPressure*decay, float64(uploadCount)/2-1), math.MaxUint8/10.0) // both drones of a job count it
	m.uploadRate.addReading(now, m.config.Transfers.HandheldBytes, m.listSenders())
	m.throttle.advance(now-m.sampledAt, throttleSum/float64(1+len(m.network.GetDroneLinks())), max(m.mesh.utilization, m.access.utilization))
	m.narrow.updateInterval(m.environment, m.network.GetDroneLinks())
	m.offers.decayCounts(now - m.sampledAt)
	m.publishAt, m.sampledAt = now+loadInterval, now
	if len(m.queue) == 0 {
		m.publishAt = now + idleLoadInterval
	}
	own := m.measureLoad(now)
	m.stretch.speed, m.stretch.bestSpeed = own.speed, min(own.speed, cmp.Or(m.stretch.bestSpeed, own.speed))
	if m.environment.Deferral > 0 {
		own.flags |= mesh.StatusIsCongested
	}
	if m.hasWaitingStart {
		own.flags |= mesh.StatusHasWaitingJobs
	}
	m.network.SetStatus(own.encode())
	m.environment.JobShedShare = own.shedShare
	m.requestKindLists(now)
}

// listSenders returns the handhelds with an open stream to this drone.
func (m *loadMeter) listSenders() []mesh.NodeID {
	var senders []mesh.NodeID
	for _, t := range m.queue {
		sender := t.id.Requester.ID
		if !t.copy.IsComplete() && !slices.Contains(senders, sender) && m.config.Transfers.GetPendingBytes(func(peer mesh.NodeID) bool { return peer == sender }) > 0 {
			senders = append(senders, sender)
		}
	}
	return senders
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
	slowdown := 1.0
	if m.access.survey.ID != 0 {
		m.access.bytesPerSecond = m.transfers.GetUploadRate() / payloadShare
	} else {
		slowdown = m.uploadRate.getSlowdown(m.access.bytesPerSecond * payloadShare)
	}
	l := load{
		shedShare: m.offers.getShedShare(), stretch: m.stretch.getStretch(), utilization: m.utilization, freeBytes: int(m.config.Custody.GetFreeBytes()), syncDelay: m.config.Store.GetSyncDelay(), lag: m.environment.GetSustainedLag(),
		mesh:       m.mesh.getLoad(m.config.Transfers.GetPendingBytes(mesh.NodeID.IsDrone)),
		access:     m.access.getLoad(m.config.Transfers.GetPendingBytes(mesh.NodeID.IsHandheld)),
		slack:      m.getSlack(now, urgentKeptShare, func(t *task) bool { return !t.hasUrgentRank() }),
		laterSlack: m.getSlack(now, 0, func(t *task) bool { return t.dueAt-now >= backgroundSlack }),
	}
	l.access.backlog = scaleDuration(l.access.backlog, slowdown)
	l.kindsDigest = m.addKindList(m.appendKindList(nil))
	if kinds := m.config.Runner.GetKinds(); len(kinds) > 0 {
		l.speed = m.config.Runner.Estimate(kinds[0], ReferenceWork, Part{}).Total
	}
	l.uploadCount, l.uploadPressure, l.throttle = m.countUploads(), m.uploadPressure, m.throttle.level
	all, urgent, timed, foreground := m.newSchedules(), m.newSchedules(), m.newSchedules(), m.newSchedules()
	m.visitSchedule(now, func(t *task, release releaseTimes, work demand) {
		isFirst := t.hasUrgentRank() || t.runsFirst()
		all.addJob(releaseTimes{}, demand{Estimate{Total: max(work.Total, time.Millisecond)}, work.coreCount}) // an execution that overruns its estimate seems to have none left
		if isFirst {
			urgent.addJob(releaseTimes{}, work)
		}
		if isFirst || !t.isDeferred() {
			timed.addJob(releaseTimes{}, work)
		}
		if isFirst || !t.isDeferred() && t.dueAt-now < backgroundSlack {
			foreground.addJob(release, work)
		}
	})
	l.coreCount = min(m.countCoresPerJob(), maxSubpartCount)
	l.schedule, l.allWork = foreground.getAwaited(l.coreCount), all.getAwaited(l.coreCount).work
	l.urgentWork, l.timedWork = urgent.getAwaited(l.coreCount).work, timed.getAwaited(l.coreCount).work
	return l
}
