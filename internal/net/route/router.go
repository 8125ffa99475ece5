// Package route delivers datagrams between any two nodes of a mission, over the link layer.
//
// Drones keep a distance vector to every drone (table.go), and look up the drone at which a handheld is
// anchored (directory.go). Neither needs a position. Router holds what drones and handhelds share;
// the rest is in droneRole and handheldRole. docs/routing.md describes the protocol.
package route

import (
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/access"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/predict"
)

// isolationTimeout is the time after which a node without any link is ready.
const isolationTimeout = 5 * time.Second

// Tuning selects the router's behavior. The zero value is the default.
type Tuning struct {
	// ScopeHops has no effect. It is accepted so that configurations that set it still load.
	ScopeHops int `yaml:"scope_hops"`
	// VicinityDrones replaces defaultVicinityCount, unless it is 0. It is only for comparison: with 1, drones get
	// no news, which saves its traffic and sends more datagrams by the rendezvous drones (journal/directory-lookup.md).
	VicinityDrones uint16         `yaml:"vicinity_drones"`
	Predict        predict.Tuning `yaml:"predict"`
}

// Config holds the dependencies of a Router.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Link        *link.Layer
	Navigator   geo.Navigator
	Formats     *formats.Table
	Tuning      Tuning
	// AccessRadio is nil unless the node chooses its access channel itself.
	AccessRadio *access.Radio
	// MeshRadio is nil unless the node configures that radio itself.
	MeshRadio MeshRadio
	// Direct holds a handheld's links to other handhelds. It may be nil.
	Direct *direct.Network
}

// role is the behavior in which drones and handhelds differ.
type role interface {
	appendBeacon(buffer wire.Buffer, radioInterface link.Interface, now time.Duration) wire.Buffer
	readBeacon(reader *wire.Reader, from *neighbor, now time.Duration)
	// findRelay returns the best hop to a drone other than the destination, if it costs less than maxCost.
	findRelay(q *query, maxCost float64, now time.Duration) hop
	// listFurtherRelays returns the hops that must also get a datagram that this node originates through first.
	listFurtherRelays(q *query, first *neighbor, now time.Duration) []hop
}

// Router is the network layer of one drone or handheld.
type Router struct {
	*neighborTable
	*forwarder
	*flooder
	*broadcaster
	environment *mesh.Environment
	role        role
	drone       *droneRole // nil on a handheld
	access      *accessControl
	startTime   time.Duration
	// beaconReader is reused, because a reader that is passed to an interface would be allocated for each beacon.
	beaconReader wire.Reader
}

var _ mesh.Network = (*Router)(nil)

// New returns a Router and registers it as the handler of config.Link.
func New(config Config) (*Router, error) {
	neighbors, err := newNeighborTable(config)
	if err != nil {
		return nil, err
	}
	r := &Router{neighborTable: neighbors, environment: config.Environment, startTime: config.Environment.Clock.Now()}
	r.forwarder = &forwarder{environment: config.Environment, formats: config.Formats, neighbors: neighbors, sealer: sealer{self: config.Environment.Self, keyring: config.Keyring}}
	if config.Environment.Self.ID.IsDrone() {
		r.drone = newDroneRole(config, neighbors, r.forwarder)
		r.role, r.directory, r.relayServer = r.drone, &r.drone.directory, newRelayServer(r)
	} else {
		handheld := &handheldRole{neighbors: neighbors, epochs: epochCounter{value: uint16(config.Environment.Self.Incarnation)}}
		r.role, r.relayClient = handheld, newRelayClient(r, handheld, config.Direct)
	}
	if r.access, err = newAccessControl(config, r); err != nil {
		return nil, fmt.Errorf("configure the access radio: %w", err)
	}
	r.forwarder.role = r.role
	r.flooder = newFlooder(r.forwarder)
	r.broadcaster = newBroadcaster(r.forwarder, r.drone, r.access.server)
	config.Link.SetHandler((*linkHandler)(r))
	return r, nil
}

// Tick runs the router's timers. Call it between the link layer's Receive and Transmit.
func (r *Router) Tick() {
	r.deliverLoopback()
	r.access.runTimers()
	if r.relayClient != nil {
		r.relayClient.runTimers(r.environment.Clock.Now())
	}
	if r.drone != nil {
		r.drone.runTimers(r.environment.Clock.Now())
		r.relayWaves()
		r.hedgeOverdue(r.environment.Clock.Now())
	}
}

// SetStatus implements mesh.Network. It panics if status exceeds mesh.MaxStatusBytes.
func (r *Router) SetStatus(status []byte) {
	if len(status) > mesh.MaxStatusBytes {
		panic("route: status exceeds mesh.MaxStatusBytes")
	}
	if r.drone != nil {
		r.drone.status = append(r.drone.status[:0], status...)
	}
}

// IsReady reports whether the node has finished joining: it has a link and, if it is a drone, its
// routes are complete. A node that hears no drone is ready after five seconds.
func (r *Router) IsReady() bool {
	now := r.environment.Clock.Now()
	if r.access.roamer != nil && !r.access.roamer.IsSettled() {
		return false
	}
	if len(r.drones) == 0 {
		return now-r.startTime >= isolationTimeout || len(r.ListLinkedDrones()) > 0
	}
	// On a shared channel the first link takes longer than settlingTime, so a table that has never grown is not complete.
	return r.drone == nil || r.drone.hasAllRoutes(now) && (!r.isShared || r.drone.routeGrowth.count > 1)
}

// IsReachable reports whether a drone knows a path to id now. For a handheld it is false only on evidence, and any answer
// without a usable record starts a lookup. A handheld knows only whether it has a link.
func (r *Router) IsReachable(id mesh.NodeID) bool {
	if r.drone == nil {
		return len(r.ListLinkedDrones()) > 0
	}
	if r.getNeighbor(id) != nil || r.drone.routes.isReachable(id) {
		return true
	}
	_, mayBeReachable := r.directory.locate(id)
	return mayBeReachable
}

// IsCutOff reports whether a drone's latest anchor of handheld is a drone to which it knows no path.
func (r *Router) IsCutOff(handheld mesh.NodeID) bool {
	if r.drone == nil {
		return false
	}
	known, _ := r.directory.locate(handheld)
	return known.getAnchor() != 0 && !r.IsReachable(known.getAnchor())
}

// ObserveReachable registers a function that a drone's Tick calls when a handheld is reachable again,
// after its absence or a partition.
func (r *Router) ObserveReachable(observer func(mesh.NodeID)) {
	if r.drone != nil {
		r.drone.reachableObservers = append(r.drone.reachableObservers, observer)
	}
}

// GetLastPosition returns a drone's latest position of handheld, which may be absent or cut off. For a
// handheld without a fix, it is that of a drone that heard it.
func (r *Router) GetLastPosition(handheld mesh.NodeID) (geo.Point, bool) {
	if r.drone == nil {
		return geo.Point{}, false
	}
	known, _ := r.directory.locate(handheld)
	// On a shared channel, news has no position, so the record may have none or that of an earlier anchor.
	const maxAnchorDistanceM = 1500
	anchorPosition, isListed := r.GetListedPosition(known.getAnchor())
	if isListed && (!known.hasPosition || !known.isAbsent && anchorPosition.Distance(known.cell.getPoint()) > maxAnchorDistanceM) {
		return anchorPosition, true
	}
	return known.cell.getPoint(), known.hasPosition
}

// GetDirectorySize returns how many drones a drone can reach, itself included, and how many handhelds it has located.
func (r *Router) GetDirectorySize() (droneCount, handheldCount int) {
	if r.drone == nil {
		return 0, 0
	}
	return r.drone.routes.reachableCount, r.drone.directory.count
}

// linkHandler is the Router as the link layer sees it.
type linkHandler Router

func (h *linkHandler) AppendBeacon(buffer []byte, radioInterface link.Interface) []byte {
	now := h.environment.Clock.Now()
	return h.role.appendBeacon(h.access.appendBeacon(buffer, radioInterface, now), radioInterface, now)
}

func (h *linkHandler) HandleBeacon(from *link.Neighbor, payload []byte) {
	n, now := from.Context.(*neighbor), h.environment.Clock.Now()
	reader := &h.beaconReader
	*reader = *wire.NewReader(payload)
	motion := h.access.readBeacon(reader, n, now)
	if reader.Err() == nil {
		h.recordBeacon(n, motion, now)
		h.role.readBeacon(reader, n, now)
	}
	if reader.Err() != nil {
		h.environment.CountUnreadable("route_malformed")
	}
}

func (h *linkHandler) HandleDatagram(from *link.Neighbor, class mesh.Class, data []byte) {
	switch {
	case len(data) == 0:
		h.environment.CountUnreadable("route_malformed")
	case data[0] == kindRelayed:
		if !h.relayClient.relayDown(class, data) {
			h.handleEnvelope(from.Peer.ID, class, data[1:])
		}
	case data[0] == kindFlood:
		h.handleFlood(from, class, data)
	case data[0] == kindProbe:
	case data[0] == kindLeave:
		h.access.handleLeave(from.Peer.ID)
	case data[0] == kindUpdate && h.drone != nil:
		h.drone.updater.handleUpdate(from.Context.(*neighbor), data[1:], h.environment.Clock.Now())
	default:
		h.deliverPayload(from.Peer, mesh.Protocol(data[0]), data[1:])
	}
}

func (h *linkHandler) HandleLinkUp(up *link.Neighbor) {
	if n := h.addNeighbor(up); h.drone != nil {
		h.drone.handleLinkUp(n)
	}
	h.access.handleLinkUp(up.Peer.ID)
}

func (h *linkHandler) HandleLinkDown(down *link.Neighbor) {
	n := down.Context.(*neighbor)
	h.removeNeighbor(n)
	if h.drone != nil {
		h.drone.handleLinkDown(n)
	}
}

func (h *linkHandler) HandleUndelivered(down *link.Neighbor, class mesh.Class, data []byte, _ time.Duration) {
	if !h.parkUndelivered(down.Peer.ID, class, data) {
		h.rerouteDatagram(down, class, data)
	}
}
