package telemetry

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

const (
	defaultBudgetBytesPerSecond = 64_000
	// datagramOverheadBytes approximates the headers of the routing, link and radio layers.
	datagramOverheadBytes = 130
	// A drone that has not reported yet is assumed to need reportBaseBytes, and each handheld handheldBytes.
	reportBaseBytes, handheldBytes = 80, 6
	renewalInterval                = 5 * time.Second
	// watchLease is how long the subscription outlasts the last call of Watch.
	watchLease = time.Minute
	// SamplePeriod is the resolution of Picture.Samples, unless the report interval is longer.
	SamplePeriod = 2 * time.Second
	maxSamples   = 300
	// rateReportCount is the number of a drone's latest intervals that its job rates cover.
	rateReportCount = 3
	// missedReportLimit is the number of intervals without a report after which a drone counts as silent.
	missedReportLimit = 3
	// unknownTime precedes every subscription.
	unknownTime = time.Duration(math.MinInt64)
)

// Tuning adjusts a Collector. The zero value is the default.
type Tuning struct {
	// BudgetBytesPerSecond limits the reports that reach one command post, headers included (default 64,000).
	BudgetBytesPerSecond uint `yaml:"budget_bytes_per_second"`
	// AlwaysOn subscribes even while no console is open, so that charts have history when one opens. It
	// is off because unread reports waste airtime; turn it on at a staffed command post, or to measure
	// the cost of the console. See journal/telemetry.md.
	AlwaysOn bool `yaml:"always_on"`
}

// CollectorConfig holds the dependencies of a Collector.
type CollectorConfig struct {
	Environment *mesh.Environment
	Network     Network
	Keyring     *identity.Keyring
	Navigator   geo.Navigator
	Tuning      Tuning
}

// Picture is what a command post knows. It shares no mutable memory with the Collector.
type Picture struct {
	Fix       geo.Fix // of the command post
	LinkCount int     // the drones that the command post hears
	Faults    []Fault // of the command post
	// Unheard lists the members of the mission that no report has named.
	Unheard              []mesh.NodeID
	Interval             time.Duration // between one drone's reports
	SilenceLimit         time.Duration // the Age from which a fact is stale
	SubscribedFor        time.Duration // since the subscription, a pause of the process or the last moment without a link
	BudgetBytesPerSecond float64
	Drones               []DroneState    // ascending by ID
	Handhelds            []HandheldState // in the order of their first report
	Samples              []Sample        // oldest first
}

// DroneState is the latest report of a drone.
type DroneState struct {
	ID mesh.NodeID
	*Report
	Age time.Duration // since the report arrived
	// JobsPerSecond and OverloadedPerSecond are the recent rates of all outcomes, and of refusals for
	// lack of capacity, among the handhelds that report to this drone.
	JobsPerSecond, OverloadedPerSecond float64
}

// HandheldState is the latest report of a handheld, with its last known position.
type HandheldState struct {
	Handheld
	Drone            mesh.NodeID // the drone that reported it
	Age, PositionAge time.Duration
}

// Sample sums what the reports of one period added.
type Sample struct {
	EndTime           time.Time
	Duration          time.Duration
	Jobs              JobTotals
	AcknowledgedCount uint64 // messages
	// HeldJobCount and HeldMessageCount are the backlog on the drones that are not silent.
	HeldJobCount, HeldMessageCount int
	ReceivedBytes                  int // of reports, headers included
	// ReportCount is the number of reports behind Jobs and AcknowledgedCount. With none, both are unknown.
	ReportCount int
}

// Collector subscribes to the drones' reports and keeps the latest of each.
type Collector struct {
	config    CollectorConfig
	drones    ordered.Map[mesh.NodeID, *droneRecord]
	handhelds ordered.Map[mesh.NodeID, *handheldRecord]
	samples   []Sample
	current   Sample

	members                 []mesh.NodeID
	interval                time.Duration
	isSubscribed            bool
	subscribedAt, watchedAt time.Duration
	renewAt, sampledAt      time.Duration
	// checkedAt is the time of the latest detectInterruption, and interruptedAt the last at which no report could arrive.
	checkedAt, interruptedAt time.Duration
}

type droneRecord struct {
	DroneState
	incarnation mesh.Incarnation
	// formerIncarnation is that before the latest restart. Its delayed report must not count as another restart.
	formerIncarnation mesh.Incarnation
	sequence          uint64
	receivedAt        time.Duration
	sizeBytes         int
	history           []countRecord // of the latest reports, oldest first
}

type countRecord struct {
	receivedAt                time.Duration
	jobCount, overloadedCount uint64
}

type handheldRecord struct {
	HandheldState
	receivedAt, locatedAt, faultsReceivedAt time.Duration
}

// NewCollector registers a Collector with config.Network.
func NewCollector(config CollectorConfig) *Collector {
	c := &Collector{config: config, interval: minInterval}
	config.Network.Handle(mesh.ProtocolTelemetry, c.handleDatagram)
	if config.Tuning.AlwaysOn {
		c.Watch()
	}
	return c
}

func (c *Collector) getTime() time.Duration { return c.config.Environment.Clock.Now() }

func (c *Collector) getBudget() float64 {
	return float64(cmp.Or(c.config.Tuning.BudgetBytesPerSecond, defaultBudgetBytesPerSecond))
}

func (c *Collector) getSilenceLimit() time.Duration {
	return missedReportLimit*c.interval + time.Second
}

// Watch starts the subscription, or extends it by a minute.
func (c *Collector) Watch() {
	c.watchedAt = c.getTime()
	if !c.isSubscribed {
		c.isSubscribed, c.subscribedAt, c.renewAt, c.sampledAt, c.current = true, c.watchedAt, c.watchedAt, c.watchedAt, Sample{}
		c.updateInterval()
	}
}

// Tick renews the subscription and closes samples.
func (c *Collector) Tick() {
	if !c.isSubscribed {
		return
	}
	now := c.getTime()
	c.detectInterruption(now)
	if now >= c.renewAt {
		c.isSubscribed = c.config.Tuning.AlwaysOn || now-c.watchedAt < watchLease
		if !c.isSubscribed {
			return
		}
		c.updateInterval()
		c.renewAt = now + renewalInterval
		if !c.config.Network.FloodDrones(mesh.ProtocolTelemetry, mesh.ClassMessage, wire.Buffer{kindSubscription}.Duration(c.interval)) {
			c.renewAt = now + time.Second
		}
	}
	if now-c.sampledAt >= max(SamplePeriod, c.interval) {
		c.closeSample(now)
	}
}

// detectInterruption records a cause of silence that lies in the command post itself.
func (c *Collector) detectInterruption(now time.Duration) {
	if now-c.checkedAt > c.interval || len(c.config.Network.GetDroneLinks()) == 0 {
		c.interruptedAt = now
	}
	c.checkedAt = now
}

// updateInterval sets the interval at which one report from every drone of the mission fits the budget.
func (c *Collector) updateInterval() {
	c.members = c.members[:0]
	totalBytes := 0
	for certificate := range c.config.Keyring.All() {
		c.members = append(c.members, certificate.ID)
		switch drone := c.drones.Get(certificate.ID); {
		case drone != nil:
			totalBytes += drone.sizeBytes
		case certificate.ID.IsDrone():
			totalBytes += datagramOverheadBytes + reportBaseBytes
		case !c.handhelds.Has(certificate.ID):
			totalBytes += handheldBytes
		}
	}
	const headroom = 1.1 // reports vary in size
	c.interval = min(max(minInterval, time.Duration(headroom*float64(totalBytes)/c.getBudget()*float64(time.Second))), maxInterval)
}

func (c *Collector) closeSample(now time.Duration) {
	c.current.EndTime, c.current.Duration = c.config.Environment.Clock.WallTime(), now-c.sampledAt
	for _, drone := range c.drones.All() {
		if now-drone.receivedAt < c.getSilenceLimit() {
			c.current.HeldJobCount += drone.Load.HeldJobCount
			c.current.HeldMessageCount += drone.Load.HeldMessageCount
		}
	}
	c.current.HeldMessageCount = (c.current.HeldMessageCount + 1) / 2
	if c.sampledAt > c.subscribedAt { // the first period has no earlier reports to subtract
		// Appending never changes the elements that an earlier Picture shares.
		c.samples = append(c.samples[max(0, len(c.samples)-maxSamples+1):], c.current)
	}
	c.current, c.sampledAt = Sample{}, now
}

func (c *Collector) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	kind, sequence, report := reader.Byte(), reader.Uint(), readReport(reader)
	firstOutcomeAt := unknownTime
	if reader.More() {
		firstOutcomeAt = c.getTime() - time.Duration(reader.Size())*time.Second
	}
	if reader.Err() != nil || kind != kindReport || !origin.ID.IsDrone() {
		c.config.Environment.CountUnreadable("telemetry_malformed")
		return
	}
	now, previous := c.getTime(), c.drones.Get(origin.ID)
	record := &droneRecord{DroneState{ID: origin.ID, Report: report}, origin.Incarnation, 0, sequence, now, len(payload) + datagramOverheadBytes, nil}
	c.current.ReceivedBytes += record.sizeBytes
	switch {
	case previous == nil:
		c.addDelayedOutcomes(record, JobTotals{}, firstOutcomeAt)
	case previous.incarnation == origin.Incarnation && sequence <= previous.sequence, previous.formerIncarnation == origin.Incarnation:
		return
	case previous.incarnation == origin.Incarnation:
		report.Health.Version, record.formerIncarnation = cmp.Or(report.Health.Version, previous.Health.Version), previous.formerIncarnation
		if now-previous.receivedAt < c.getSilenceLimit() {
			c.addDifference(record, previous)
		} else {
			c.addDelayedOutcomes(record, previous.Jobs, max(previous.receivedAt, firstOutcomeAt))
		}
	default:
		record.formerIncarnation = previous.incarnation
		c.addDelayedOutcomes(record, JobTotals{}, max(previous.receivedAt, firstOutcomeAt))
	}
	record.updateRates()
	c.drones.Set(origin.ID, record)
	for _, handheld := range report.Handhelds {
		if handheld.ID.IsHandheld() && (c.handhelds.Has(handheld.ID) || c.config.Keyring.IsMember(handheld.ID)) {
			c.updateHandheld(handheld, origin.ID, now)
		}
	}
}

// updateHandheld keeps the last known position, and the faults that another drone's report carried.
func (c *Collector) updateHandheld(reported Handheld, drone mesh.NodeID, now time.Duration) {
	record := c.handhelds.Get(reported.ID)
	if record == nil {
		record = &handheldRecord{}
		c.handhelds.Set(reported.ID, record)
	}
	record.ID, record.Drone, record.HasSingleLink, record.receivedAt = reported.ID, drone, reported.HasSingleLink, now
	if reported.Position != (geo.Point{}) {
		record.Position, record.locatedAt = reported.Position, now
	}
	if len(reported.Faults) > 0 || now-record.faultsReceivedAt >= c.getSilenceLimit() {
		record.Faults, record.faultsReceivedAt = reported.Faults, now
	}
}

func (c *Collector) addDifference(record, previous *droneRecord) {
	c.current.Jobs.addDifference(&record.Jobs, &previous.Jobs)
	c.current.AcknowledgedCount += subtractCounts(record.Load.AcknowledgedCount, previous.Load.AcknowledgedCount)
	c.current.ReportCount++
	record.history = previous.history[max(0, len(previous.history)-rateReportCount):]
}

// addDelayedOutcomes counts the outcomes of a drone's silence, restart or first report, which hold the refusals of an outage.
// None of them precedes countedAt. It omits them if one may precede the subscription.
func (c *Collector) addDelayedOutcomes(record *droneRecord, counted JobTotals, countedAt time.Duration) {
	if countedAt >= c.subscribedAt && record.Jobs.GetCount() > counted.GetCount() {
		c.current.Jobs.addDifference(&record.Jobs, &counted)
		c.current.ReportCount++
	}
}

func (r *droneRecord) updateRates() {
	r.history = append(r.history, countRecord{r.receivedAt, r.Jobs.GetCount(), r.Jobs.OverloadedCount})
	if oldest := r.history[0]; r.receivedAt > oldest.receivedAt {
		seconds := max(r.receivedAt-oldest.receivedAt, minInterval).Seconds() // delayed reports may arrive together
		r.JobsPerSecond = float64(subtractCounts(r.Jobs.GetCount(), oldest.jobCount)) / seconds
		r.OverloadedPerSecond = float64(subtractCounts(r.Jobs.OverloadedCount, oldest.overloadedCount)) / seconds
	}
}

// deleteRevoked forgets the devices that have left the mission, which would otherwise count as out of contact.
func (c *Collector) deleteRevoked() {
	c.members = slices.DeleteFunc(c.members, c.config.Keyring.IsRevoked)
	for id := range c.drones.All() {
		if c.config.Keyring.IsRevoked(id) {
			c.drones.Delete(id)
		}
	}
	for id := range c.handhelds.All() {
		if c.config.Keyring.IsRevoked(id) {
			c.handhelds.Delete(id)
		}
	}
}

// GetPicture returns everything that has been reported about the members, with its age.
func (c *Collector) GetPicture() Picture {
	c.deleteRevoked()
	now := c.getTime()
	picture := Picture{
		Fix: c.config.Navigator.GetFix(), LinkCount: len(c.config.Network.GetDroneLinks()),
		Faults:   listFaults(c.config.Environment.Faults),
		Interval: c.interval, SilenceLimit: c.getSilenceLimit(), BudgetBytesPerSecond: c.getBudget(),
		Drones: make([]DroneState, 0, c.drones.Len()), Handhelds: make([]HandheldState, 0, c.handhelds.Len()), Samples: slices.Clip(c.samples),
	}
	if c.isSubscribed {
		c.detectInterruption(now)
		picture.SubscribedFor = now - max(c.subscribedAt, c.interruptedAt)
	}
	for _, drone := range c.drones.All() {
		drone.Age = now - drone.receivedAt
		picture.Drones = append(picture.Drones, drone.DroneState)
	}
	slices.SortFunc(picture.Drones, func(a, b DroneState) int { return cmp.Compare(a.ID, b.ID) })
	for _, handheld := range c.handhelds.All() {
		handheld.Age, handheld.PositionAge = now-handheld.receivedAt, now-handheld.locatedAt
		picture.Handhelds = append(picture.Handhelds, handheld.HandheldState)
	}
	for _, id := range c.members {
		if !c.drones.Has(id) && !c.handhelds.Has(id) {
			picture.Unheard = append(picture.Unheard, id)
		}
	}
	return picture
}
