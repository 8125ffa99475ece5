package job

import (
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// The load is published every loadInterval while the drone has work, and otherwise every idleLoadInterval.
	loadInterval     = 20 * time.Millisecond
	idleLoadInterval = 200 * time.Millisecond
	// statusAge is the mean age of a neighbor's status, and statusLag is how long after a placement the
	// neighbor's status may still omit it.
	statusAge = 50 * time.Millisecond
	statusLag = 2*statusAge + 20*time.Millisecond
	// utilizationWindow is the time constant of the average of busy time.
	utilizationWindow = 4 * time.Second
	// standardInputBytes is the input by which drones compare their radios.
	standardInputBytes = 400_000
	// payloadShare is the part of a radio's rate that is left for input data after acknowledgements and other traffic.
	payloadShare = 0.9
	// contentionFactor is how much longer transfers take while several share a radio.
	contentionFactor = 1.25
	// airtimeWeight turns a radio's recent utilization into the delay that a transfer causes to later ones.
	airtimeWeight = 0.3
)

// load is what a drone advertises in its beacons. Its times have a resolution of 5%.
type load struct {
	schedule                  // of the foreground jobs
	urgentWork  time.Duration // what a new urgent job would wait for
	timedWork   time.Duration // including background jobs with a deadline
	allWork     time.Duration // including deferred jobs
	slack       time.Duration // the work that may overtake every job
	laterSlack  time.Duration // the work that may overtake the background jobs
	speed       time.Duration // execution time of ReferenceWork
	syncDelay   time.Duration
	lag         time.Duration // sustained, of the event loop
	uploadCount int           // inputs that are arriving
	// uploadPressure is the recent peak of the jobs that upload to this drone or its neighbors, less one.
	uploadPressure float64
	stretch        float64 // see stretchMeter
	shedShare      float64 // of offers that requesters should not send
	utilization    float64
	mesh, access   radioLoad
	freeBytes      int    // free space in custody
	kinds          uint64 // Bloom filter
}

// radioLoad is the bulk traffic of one of a drone's radios.
type radioLoad struct {
	backlog     time.Duration // airtime of the transfers in progress
	airtime     time.Duration // of standardInputBytes, or zero if the rate is unknown
	utilization float64
	channel     byte // see getChannelCode
}

// getChannelCode shortens the ID of a channel, and keeps zero for a radio that does not share one.
func getChannelCode(id uint16) byte { return byte(min(id, 1) + id%251) }

// predictTransfer returns when an input would have passed the radio, and the delay that its airtime
// would cause to later jobs. efficiency is the share of the radio's best rate that the link achieves.
func (r *radioLoad) predictTransfer(sizeBytes int, efficiency float64) (finish, cost time.Duration) {
	airtime := scaleDuration(r.airtime, float64(sizeBytes)/standardInputBytes/min(1, max(efficiency, 0.01)))
	return r.backlog + airtime, scaleDuration(airtime, airtimeWeight*r.utilization/(1.15-r.utilization))
}

func (l *load) getDurations() [14]*time.Duration {
	return [...]*time.Duration{
		&l.freeIn, &l.work, &l.urgentWork, &l.timedWork, &l.allWork, &l.slack, &l.laterSlack, &l.speed, &l.syncDelay, &l.lag,
		&l.mesh.backlog, &l.mesh.airtime, &l.access.backlog, &l.access.airtime,
	}
}

// durationStep is the ratio of successive durationCodes.
const durationStep = 1.05

// durationCodes holds the duration that each byte stands for: 0, then 1 ms to 4 minutes, then anything longer.
var durationCodes = func() (codes [256]time.Duration) {
	for code := 1; code < math.MaxUint8; code++ {
		codes[code] = scaleDuration(time.Millisecond, math.Pow(durationStep, float64(code-1)))
	}
	codes[math.MaxUint8] = MaxDeadline
	return codes
}()

func encodeDuration(duration time.Duration) byte {
	if duration < time.Millisecond {
		return 0
	}
	return byte(min(math.MaxUint8, 1+math.Round(math.Log(duration.Seconds()*1000)/math.Log(durationStep))))
}

func (l *load) encode() []byte {
	buffer := make(wire.Buffer, 0, mesh.MaxStatusBytes)
	for _, duration := range l.getDurations() {
		buffer = buffer.Byte(encodeDuration(*duration))
	}
	for _, share := range []float64{l.shedShare, l.utilization, l.mesh.utilization, l.access.utilization} {
		buffer = buffer.Byte(byte(share * 100))
	}
	buffer = buffer.Byte(byte(min(l.uploadCount, math.MaxUint8))).Byte(byte(100 * l.uploadPressure)).Byte(l.mesh.channel).Byte(l.access.channel)
	return buffer.Byte(encodeDuration(scaleDuration(time.Millisecond, l.stretch))).Size((min(l.freeBytes, MaxInputBytes+1<<20) + 1<<18 - 1) >> 18).Fixed64(l.kinds)
}

func decodeLoad(status []byte) (l load, isValid bool) {
	reader := wire.NewReader(status)
	for _, duration := range l.getDurations() {
		*duration = durationCodes[reader.Byte()]
	}
	for _, share := range []*float64{&l.shedShare, &l.utilization, &l.mesh.utilization, &l.access.utilization} {
		*share = min(1, float64(reader.Byte())/100)
	}
	l.uploadCount, l.uploadPressure, l.mesh.channel, l.access.channel = int(reader.Byte()), float64(reader.Byte())/100, reader.Byte(), reader.Byte()
	l.stretch = max(1, float64(durationCodes[reader.Byte()])/float64(time.Millisecond))
	l.freeBytes, l.kinds = reader.Size()<<18, reader.Fixed64()
	return l, reader.Err() == nil
}

// getStall returns the time that the disk and the event loop add to a job.
func (l *load) getStall() time.Duration { return l.syncDelay + 2*l.lag }

// getLagDelay returns delays.lag for a job that also needs a node with otherLag. Lag counts in full from two
// concurrent uploads on. With one it counts for nothing, because no refusal could reduce it.
func (l *load) getLagDelay(otherLag time.Duration) time.Duration {
	return scaleDuration(max(l.lag, otherLag), min(1, l.uploadPressure))
}

// isIdle reports that a new upload would meet no queue, and is unlikely to meet one by the time it ends.
func (l *load) isIdle() bool {
	const maxUtilization = 0.35
	return l.access.backlog == 0 && l.freeIn <= l.speed && l.freeBytes > 0 && max(l.mesh.utilization, l.access.utilization) < maxUtilization
}

func getKindBits(kind string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(kind)) // a hash.Hash never fails
	sum := hash.Sum64()
	return 1<<(sum&63) | 1<<(sum>>16&63) | 1<<(sum>>32&63) | 1<<(sum>>48&63)
}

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
	if m.demand += 1 / (1 - m.getShedShare()); hasBid {
		m.bidCount++
	}
}

func (m *offerMeter) decay(elapsed time.Duration) {
	const window = 500 * time.Millisecond
	factor := max(0, 1-float64(elapsed)/float64(window))
	m.demand, m.bidCount = m.demand*factor, m.bidCount*factor
}

// getShedShare leaves a few offers for each bid, which keeps the queues full.
func (m *offerMeter) getShedShare() float64 {
	const offersPerBid, minOfferCount, maxShedShare = 3, 4, 0.9
	return min(maxShedShare, max(0, 1-(offersPerBid*m.bidCount+minOfferCount)/(m.demand+1)))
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
	m.offers.decay(now - m.sampledAt)
	m.excessDelay *= 1 - (1-decay)/4 // without uploads, an old estimate would refuse them forever
	if m.publishAt, m.sampledAt = now+loadInterval, now; len(m.queue) == 0 {
		m.publishAt = now + idleLoadInterval
	}
	own := m.measureLoad(now)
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
		slack:      m.getUrgentSlack(now, func(t *task) bool { return !t.hasUrgentRank() }),
		laterSlack: m.getSlack(now, func(t *task) bool { return t.dueAt-now >= backgroundSlack }),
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
	m.visitSchedule(now, func(t *task, release, work time.Duration) {
		isFirst := t.hasUrgentRank() || t.execution != nil && t.isUninterruptible()
		if l.allWork += work; isFirst {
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

// getNeighborLoad returns a neighbor's advertised load, aged and increased by the jobs that this drone
// has placed there too recently to be included.
func (m *loadMeter) getNeighborLoad(link *mesh.Link, now time.Duration) (load, bool) {
	l, isValid := decodeLoad(link.Status)
	l.freeIn, l.work = max(0, l.freeIn-statusAge), max(0, l.work-statusAge)
	for _, t := range m.queue {
		if t.token.drone != link.Peer.ID || now-t.roleSince > statusLag+link.RoundTrip {
			continue
		}
		if work := t.whole.Total; l.allWork < work-statusLag || now-t.roleSince < statusAge {
			l.allWork, l.timedWork, l.slack, l.laterSlack = l.allWork+work, l.timedWork+work, l.slack-work, l.laterSlack-work
			if t.dueAt-now < backgroundSlack {
				l.addJob(t.getRelease(t.whole, now), work)
			}
		}
	}
	return l, isValid
}
