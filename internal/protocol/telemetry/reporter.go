package telemetry

import (
	"slices"
	"sort"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

const (
	// minInterval is the shortest report interval that a drone accepts.
	minInterval = 2 * time.Second
	maxInterval = 5 * time.Minute
	// subscriptionLease is how long a drone reports after the last subscription that it heard.
	subscriptionLease = 35 * time.Second
	maxSubscribers    = 4
	// conditionLifetime lets a handheld's condition outlast one lost repetition.
	conditionLifetime = 2*conditionInterval + 2*time.Second
)

// Network is the part of the routing layer that this package uses.
type Network interface {
	mesh.Network
	FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool
	GetHandheldLinks() []mesh.Link
	HasSingleDrone() bool
	IsAnchorOf(handheld mesh.NodeID) bool
	IsUnheardBy(handheld mesh.NodeID) bool
}

// ReporterConfig holds the dependencies of a Reporter.
type ReporterConfig struct {
	Environment *mesh.Environment
	Network     Network
	Keyring     *identity.Keyring
	Navigator   geo.Navigator
	GetLoad     func() Load
	GetHealth   func() Health
}

// Reporter sends a drone's reports to the command posts that have subscribed.
type Reporter struct {
	config         ReporterConfig
	subscribers    ordered.Map[mesh.NodeID, *subscriber]
	conditions     ordered.Map[mesh.NodeID, conditionRecord] // of at most maxReportedHandhelds
	jobs           JobTotals
	firstOutcomeAt time.Duration // valid if jobs has an outcome
	sequence       uint64
	wakeAt         time.Duration
}

type subscriber struct {
	interval, sendAt, expiresAt time.Duration
	reportCount                 int
}

type conditionRecord struct {
	Condition
	expiresAt time.Duration
}

// NewReporter registers a Reporter with config.Network.
func NewReporter(config ReporterConfig) *Reporter {
	r := &Reporter{config: config, wakeAt: mesh.Never}
	config.Network.Handle(mesh.ProtocolTelemetry, r.handleDatagram)
	return r
}

func (r *Reporter) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch reader.Byte() {
	case kindOutcomes:
		totals := readJobTotals(reader)
		if reader.Err() == nil {
			if r.jobs.GetCount() == 0 {
				r.firstOutcomeAt = r.config.Environment.Clock.Now()
			}
			r.jobs.addDifference(&totals, &JobTotals{})
		}
	case kindCondition:
		condition := (Condition{reader.Bool(), readFaults(reader)})
		if reader.Err() == nil {
			r.conditions.Delete(origin.ID)
			r.conditions.Set(origin.ID, conditionRecord{condition, r.config.Environment.Clock.Now() + conditionLifetime})
			r.conditions.Trim(maxReportedHandhelds, func(mesh.NodeID, conditionRecord) {})
		}
	case kindSubscription:
		interval := reader.Duration()
		if reader.Err() == nil {
			r.addSubscriber(origin.ID, min(max(interval, minInterval), maxInterval))
		}
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		r.config.Environment.CountUnreadable("telemetry_malformed")
	}
}

// addSubscriber accepts only a command post, because reports reveal the position of every rescuer.
func (r *Reporter) addSubscriber(id mesh.NodeID, interval time.Duration) {
	environment, s := r.config.Environment, r.subscribers.Get(id)
	certificate, _ := r.config.Keyring.GetCertificate(id)
	if certificate.Role != identity.RoleCommandPost || s == nil && r.subscribers.Len() >= maxSubscribers {
		environment.Counters["telemetry_subscriptions_refused"]++
		return
	}
	now := environment.Clock.Now()
	if s == nil {
		// The random phase spreads the fleet's reports over the interval.
		s = &subscriber{sendAt: now + time.Duration(environment.Random.Int64N(int64(interval)))}
		r.subscribers.Set(id, s)
	}
	s.interval, s.expiresAt = interval, now+subscriptionLease
	r.wakeAt = min(r.wakeAt, s.sendAt)
}

// Tick sends the reports that are due.
func (r *Reporter) Tick() {
	if r.wakeAt == mesh.Never {
		return
	}
	now := r.config.Environment.Clock.Now()
	if now < r.wakeAt {
		return
	}
	r.wakeAt = mesh.Never
	for id, s := range r.subscribers.All() {
		if now >= s.expiresAt {
			r.subscribers.Delete(id)
			continue
		}
		if now >= s.sendAt {
			r.sequence++
			report := r.buildReport()
			s.reportCount++
			if s.reportCount%versionPeriod != 1 {
				report.Health.Version = ""
			}
			datagram := report.appendTo(wire.Buffer{kindReport}.Uint(r.sequence))
			if r.jobs.GetCount() > 0 {
				datagram = datagram.Size(int((now-r.firstOutcomeAt)/time.Second) + 1)
			}
			r.config.Network.Send(id, mesh.ProtocolTelemetry, mesh.ClassMessage, datagram)
			r.config.Environment.Counters["telemetry_report_bytes"] += uint64(len(datagram))
			s.sendAt = now + s.interval
		}
		r.wakeAt = min(r.wakeAt, s.sendAt)
	}
}

func (r *Reporter) buildReport() *Report {
	network := r.config.Network
	report := &Report{
		Fix: r.config.Navigator.GetFix(), Load: r.config.GetLoad(), Jobs: r.jobs,
		Health: r.config.GetHealth(), Faults: listFaults(r.config.Environment.Faults),
	}
	neighbors := network.GetDroneLinks()
	for _, neighbor := range neighbors[:min(len(neighbors), maxReportedLinks)] {
		link := Link{Neighbor: neighbor.Peer.ID}
		outlastedCount := sort.Search(len(LifetimeHorizons), func(index int) bool {
			return network.PredictSurvival(link.Neighbor, LifetimeHorizons[index]) < 0.5
		})
		if outlastedCount > 0 {
			link.Lifetime = LifetimeHorizons[outlastedCount-1]
		}
		report.Links = append(report.Links, link)
	}
	r.addHandhelds(report, neighbors)
	return report
}

// addHandhelds leaves a handheld to a nearer neighbor, unless only this drone knows its condition. Its anchor
// reports it too, because the nearer neighbor may not hear it.
func (r *Reporter) addHandhelds(report *Report, neighbors []mesh.Link) {
	now, faultyCount := r.config.Environment.Clock.Now(), 0
	for _, heard := range r.config.Network.GetHandheldLinks() {
		if r.config.Network.IsUnheardBy(heard.Peer.ID) {
			continue
		}
		handheld, isNearest := Handheld{ID: heard.Peer.ID, Position: heard.Position}, true
		if record := r.conditions.Get(handheld.ID); now < record.expiresAt {
			handheld.Condition = record.Condition
		}
		if report.Fix.Valid && heard.HasPosition() {
			distance := heard.Position.Distance(report.Fix.Position)
			report.ReachM = max(report.ReachM, distance)
			isNearest = !slices.ContainsFunc(neighbors, func(neighbor mesh.Link) bool {
				return neighbor.HasPosition() && heard.Position.Distance(neighbor.Position) < distance
			})
		}
		faultyCount += min(1, len(handheld.Faults))
		if faultyCount > maxFaultyHandhelds {
			handheld.Faults = nil
		}
		isResponsible := isNearest || r.config.Network.IsAnchorOf(handheld.ID)
		if len(report.Handhelds) < maxReportedHandhelds && (isResponsible || handheld.HasSingleLink || len(handheld.Faults) > 0) {
			report.Handhelds = append(report.Handhelds, handheld)
		}
	}
}
