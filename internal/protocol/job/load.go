package job

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// The load is published every loadInterval while the drone has work, and otherwise every idleLoadInterval.
	loadInterval     = 20 * time.Millisecond
	idleLoadInterval = 200 * time.Millisecond
	// statusAge is the mean age of a neighbor's status.
	statusAge = 50 * time.Millisecond
	// utilizationWindow is the time constant of the average of busy time.
	utilizationWindow = 4 * time.Second
	// standardInputBytes is the input by which drones compare their radios.
	standardInputBytes = 400_000
	// payloadShare is the part of a radio's rate that is left for input data after acknowledgements and other traffic.
	payloadShare = 0.9
	// airtimeWeight turns a radio's recent utilization into the delay that a transfer causes to later ones.
	airtimeWeight = 0.3
)

// load is what a drone advertises in its beacons. Its times have a resolution of 5%. Its queues are those of the core for
// which a new job would wait longest.
type load struct {
	schedule                  // of the foreground jobs
	urgentWork  time.Duration // what a new urgent job would wait for
	timedWork   time.Duration // including background jobs with a deadline
	allWork     time.Duration // including deferred jobs
	slack       time.Duration // the work that may overtake every job
	laterSlack  time.Duration // the work that may overtake the background jobs
	speed       time.Duration // execution time of ReferenceWork on one core
	coreCount   int           // among which a new job may be divided
	syncDelay   time.Duration
	lag         time.Duration // sustained, of the event loop
	uploadCount int           // inputs that are arriving
	// uploadPressure is the recent peak of the jobs that upload to this drone or its neighbors, less one.
	uploadPressure float64
	stretch        float64 // see stretchMeter
	shedShare      float64 // of offers that requesters should not send
	throttle       float64 // see throttle.level
	utilization    float64
	mesh, access   radioLoad
	freeBytes      int    // free space in custody
	kindsDigest    uint64 // see addKindList
	flags          byte   // only encoded; mesh.Link.HasStatusFlag reads them
}

// radioLoad is the bulk traffic of one of a drone's radios.
type radioLoad struct {
	backlog     time.Duration // airtime of the transfers in progress
	airtime     time.Duration // of standardInputBytes, or zero if the rate is unknown
	utilization float64
}

// predictTransfer returns when an input would have passed the radio, and the delay that its airtime
// would cause to later jobs.
func (r *radioLoad) predictTransfer(sizeBytes int) (finish, cost time.Duration) {
	airtime := scaleDuration(r.airtime, float64(sizeBytes)/standardInputBytes)
	return r.backlog + airtime, scaleDuration(airtime, airtimeWeight*r.utilization/(1.15-r.utilization))
}

// subtractBacklog returns a copy of r without the airtime of sizeBytes in its backlog.
func (r *radioLoad) subtractBacklog(sizeBytes int) radioLoad {
	reduced := *r
	reduced.backlog = max(0, r.backlog-scaleDuration(r.airtime, float64(sizeBytes)/standardInputBytes))
	return reduced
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
	buffer := make(wire.Buffer, 0, mesh.MaxStatusBytes).Byte(l.flags | byte(min(l.uploadCount, math.MaxUint8>>mesh.StatusFlagCount))<<mesh.StatusFlagCount)
	for _, duration := range l.getDurations() {
		buffer = buffer.Byte(encodeDuration(*duration))
	}
	for _, share := range []float64{l.shedShare, l.utilization, l.mesh.utilization, l.access.utilization} {
		buffer = buffer.Byte(byte(share * 100))
	}
	buffer = buffer.Byte(byte(10 * l.uploadPressure)).Byte(byte(math.Round(l.throttle / maxThrottle * math.MaxUint8)))
	return buffer.Byte(byte(l.coreCount)).Byte(encodeDuration(scaleDuration(time.Millisecond, l.stretch))).Size((min(l.freeBytes, MaxInputBytes+1<<20) + 1<<18 - 1) >> 18).Fixed64(l.kindsDigest)
}

func decodeLoad(status []byte) (l load, isValid bool) {
	reader := wire.NewReader(status)
	l.uploadCount = int(reader.Byte() >> mesh.StatusFlagCount)
	for _, duration := range l.getDurations() {
		*duration = durationCodes[reader.Byte()]
	}
	for _, share := range []*float64{&l.shedShare, &l.utilization, &l.mesh.utilization, &l.access.utilization} {
		*share = min(1, float64(reader.Byte())/100)
	}
	l.uploadPressure = float64(reader.Byte()) / 10
	l.throttle = float64(reader.Byte()) / math.MaxUint8 * maxThrottle
	l.coreCount = int(reader.Byte())
	l.stretch = max(1, float64(durationCodes[reader.Byte()])/float64(time.Millisecond))
	l.freeBytes, l.kindsDigest = reader.Size()<<18, reader.Fixed64()
	return l, reader.Err() == nil
}

// getLoad returns what drone advertises, or zero if it is no neighbor.
func (p *port) getLoad(drone mesh.NodeID) load {
	link, _ := p.network.GetLink(drone)
	advertised, _ := decodeLoad(link.Status)
	return advertised
}

// getStall returns the time that the disk and the event loop add to a job.
func (l *load) getStall() time.Duration { return l.syncDelay + 2*l.lag }

// getLagDelay returns delays.lag for a job that also needs a node with otherLag. Lag counts only with
// many uploads or a processor that scans over half of the time, because no refusal reduces any other.
func (l *load) getLagDelay(otherLag time.Duration) time.Duration {
	return scaleDuration(max(l.lag, otherLag), min(1, max(l.uploadPressure, 5*l.access.utilization, 4*l.utilization-2)))
}

// isLightlyLoaded reports that the drone's queues are short and usually empty. It then offers about as good a
// pair as any other drone, so bids would not be worth their round trip.
func (l *load) isLightlyLoaded() bool {
	const maxProcessorUtilization, maxRadioUtilization = 0.6, 0.4
	hasShortQueues := l.access.backlog <= l.access.airtime && l.mesh.backlog <= 2*l.access.airtime && l.work*time.Duration(l.coreCount) <= l.speed
	return hasShortQueues && l.freeBytes > 0 && l.shedShare == 0 && l.utilization < maxProcessorUtilization &&
		max(l.mesh.utilization, l.access.utilization) < maxRadioUtilization
}
