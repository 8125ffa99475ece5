// Package duplicate detects that one device's key runs on several devices at once, and reports that as a
// fault on each of them.
//
// The evidence is a trace: incarnations of one ID in the causal order in which they were seen running. A node
// that receives a trace in which another incarnation follows its own was running before and after that one.
// No restart can produce such a trace, whatever the clocks and the delays. See journal/duplicate-keys.md.
//
// A drone that hears both devices builds the trace from its handshakes. For devices that are far apart, each
// drone reports its neighbors to the witness, the reachable drone with the lowest ID. When an incarnation
// changes, the witness starts a probe that alternates between the two reporters' neighbors of that ID.
package duplicate

import (
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// FaultName is the key of the fault in mesh.Environment.Faults.
const FaultName = "duplicate_key"

// AllowsReceipts reports whether a handheld may send a receipt that releases a copy. While another device runs its key, the
// holders must keep everything for the device that stays on.
func AllowsReceipts(environment *mesh.Environment) bool { return environment.Faults[FaultName] == "" }

const (
	kindReport byte = iota + 1 // the ID and the incarnation tag of each neighbor
	kindProbe                  // see probe

	// linkPollInterval is the link layer's minimum time between two handshakes with one ID.
	linkPollInterval = 100 * time.Millisecond
	// The report interval grows by reportIntervalPerDrone, so that the witness receives five reports a second.
	reportIntervalPerDrone               = 200 * time.Millisecond
	minReportInterval, maxReportInterval = 10 * time.Second, time.Minute
	// faultIntervalCount is the number of report intervals for which the fault outlasts its latest evidence.
	faultIntervalCount = 3
	// maxTraceLength lets a probe visit each of two devices twice.
	maxTraceLength = 4
	// tagMask selects the bits of an incarnation that a report carries, in three bytes.
	tagMask = 1<<21 - 1
)

// Network is the part of the routing layer that a Detector uses.
type Network interface {
	mesh.Network
	IsReachable(id mesh.NodeID) bool
	IsAnchorOf(handheld mesh.NodeID) bool
	// ListRelayed returns the handhelds whose anchor this drone is through other handhelds.
	ListRelayed() []mesh.Peer
	GetDirectorySize() (droneCount, handheldCount int)
}

// Config holds the dependencies of a Detector.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Network     Network
	Links       *link.Layer
}

// Detector runs on every node. A handheld only answers probes. Each map has at most one entry per member.
type Detector struct {
	config    Config
	traces    map[mesh.NodeID]linkTrace // of this drone's links
	sightings map[mesh.NodeID]sighting  // the latest that this drone received as a witness

	nextPollTime, nextReportTime, faultEndTime time.Duration
}

type linkTrace struct {
	incarnations []mesh.Incarnation
	heardTime    time.Duration // of the last one
}

type sighting struct {
	tag      uint64
	reporter mesh.NodeID
}

// probe travels from relay to its neighbor subject, and from there to nextRelay, if that is not zero.
type probe struct {
	subject, relay, nextRelay mesh.NodeID
	faultDuration             time.Duration
	trace                     []mesh.Incarnation
}

// NewDetector registers a Detector with config.Network.
func NewDetector(config Config) *Detector {
	d := &Detector{config: config, traces: map[mesh.NodeID]linkTrace{}, sightings: map[mesh.NodeID]sighting{}}
	phase := time.Duration(config.Environment.Self.Incarnation % mesh.Incarnation(minReportInterval))
	d.nextReportTime = config.Environment.Clock.Now() + minReportInterval + phase
	config.Network.Handle(mesh.ProtocolDuplicate, d.handleDatagram)
	return d
}

// Tick ends an outdated fault and, on a drone, inspects and reports the links when that is due.
func (d *Detector) Tick() {
	now := d.config.Environment.Clock.Now()
	if d.faultEndTime != 0 && now >= d.faultEndTime {
		d.faultEndTime = 0
		d.config.Environment.SetFault(FaultName, "")
	}
	if now < d.nextPollTime || !d.config.Environment.Self.ID.IsDrone() {
		return
	}
	d.nextPollTime = now + linkPollInterval
	for _, neighbor := range d.config.Links.GetNeighbors() {
		d.recordIncarnation(neighbor.Peer, neighbor.GetHeardTime(), now)
	}
	for _, peer := range d.config.Network.ListRelayed() {
		d.recordIncarnation(peer, now, now)
	}
	if now >= d.nextReportTime {
		d.nextReportTime = now + d.getReportInterval()
		d.sendReports()
	}
}

func (d *Detector) getReportInterval() time.Duration {
	droneCount, _ := d.config.Network.GetDirectorySize()
	return min(max(time.Duration(droneCount)*reportIntervalPerDrone, minReportInterval), maxReportInterval)
}

// recordIncarnation extends the trace of a link, and sends it to an incarnation that has returned.
func (d *Detector) recordIncarnation(peer mesh.Peer, heardTime, now time.Duration) {
	previous := d.traces[peer.ID]
	trace := previous.incarnations
	if len(trace) == 0 || trace[len(trace)-1] != peer.Incarnation {
		faultDuration := previous.heardTime + faultIntervalCount*minReportInterval - now
		if faultDuration > 0 && slices.Contains(trace, peer.Incarnation) {
			d.sendProbe(peer.ID, probe{subject: peer.ID, faultDuration: faultDuration, trace: trace})
		}
		trace = append(trace[max(0, len(trace)+1-maxTraceLength):], peer.Incarnation)
	}
	d.traces[peer.ID] = linkTrace{trace, heardTime}
}

// findWitness returns the reachable drone with the lowest ID other than excluded, which is not this drone.
func (d *Detector) findWitness(excluded mesh.NodeID) mesh.NodeID {
	id := mesh.DroneID(0)
	for id != d.config.Environment.Self.ID && (id == excluded || !d.config.Network.IsReachable(id)) {
		id++
	}
	return id
}

func (d *Detector) sendReports() {
	witness, report := d.findWitness(0), wire.Buffer{kindReport}
	for _, neighbor := range d.config.Links.GetNeighbors() {
		id, tag := neighbor.Peer.ID, uint64(neighbor.Peer.Incarnation&tagMask)
		switch {
		case id == witness: // each copy of a duplicated witness would receive only its own neighbors' reports
			d.sendDatagram(d.findWitness(witness), wire.Buffer{kindReport}.Node(id).Uint(tag))
		case id.IsDrone() || !id.IsCamera() && d.config.Network.IsAnchorOf(id):
			report = report.Node(id).Uint(tag)
		}
	}
	for _, peer := range d.config.Network.ListRelayed() {
		report = report.Node(peer.ID).Uint(uint64(peer.Incarnation & tagMask))
	}
	if len(report) > 1 {
		d.sendDatagram(witness, report)
	}
}

func (d *Detector) sendDatagram(destination mesh.NodeID, payload wire.Buffer) {
	d.config.Environment.Counters["duplicate_detection_bytes"] += uint64(len(payload))
	d.config.Network.Send(destination, mesh.ProtocolDuplicate, mesh.ClassControl, payload)
}

func (d *Detector) sendProbe(destination mesh.NodeID, p probe) {
	payload := wire.Buffer{kindProbe}.Node(p.subject).Node(p.relay).Node(p.nextRelay).Duration(p.faultDuration).Size(len(p.trace))
	for _, incarnation := range p.trace {
		payload = payload.Fixed64(uint64(incarnation))
	}
	d.sendDatagram(destination, payload)
}

func (d *Detector) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch reader.Byte() {
	case kindReport:
		for origin.ID.IsDrone() && reader.More() {
			subject, tag := reader.Node(), reader.Uint()
			if reader.Err() == nil && d.config.Keyring.IsMember(subject) {
				d.recordSighting(subject, sighting{tag, origin.ID})
			}
		}
	case kindProbe:
		p := probe{subject: reader.Node(), relay: reader.Node(), nextRelay: reader.Node(), faultDuration: min(reader.Duration(), faultIntervalCount*maxReportInterval)}
		for range reader.Count(maxTraceLength) {
			p.trace = append(p.trace, mesh.Incarnation(reader.Fixed64()))
		}
		if reader.Err() == nil {
			d.handleProbe(p)
		}
	}
}

func (d *Detector) recordSighting(subject mesh.NodeID, current sighting) {
	previous, isKnown := d.sightings[subject]
	d.sightings[subject] = current
	if isKnown && previous.tag != current.tag {
		d.sendProbe(previous.reporter, probe{subject, previous.reporter, current.reporter, faultIntervalCount * d.getReportInterval(), nil})
	}
}

func (d *Detector) handleProbe(p probe) {
	environment := d.config.Environment
	if p.subject != environment.Self.ID {
		if _, isLinked := d.config.Network.GetLink(p.subject); isLinked {
			d.sendProbe(p.subject, p)
		}
		return
	}
	index := slices.Index(p.trace, environment.Self.Incarnation)
	if index >= 0 && index == len(p.trace)-1 {
		return // both relays reach this device, as after a restart
	}
	if index >= 0 {
		d.faultEndTime = max(d.faultEndTime, environment.Clock.Now()+p.faultDuration)
		environment.SetFault(FaultName, fmt.Sprintf("two devices run the key of %s and each misses messages: switch one off and enroll it anew", p.subject))
	}
	if p.nextRelay != 0 && len(p.trace)+1 < maxTraceLength {
		p.relay, p.nextRelay, p.trace = p.nextRelay, p.relay, append(p.trace, environment.Self.Incarnation)
		d.sendProbe(p.relay, p)
	}
}
