package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/access"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/predict"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// accessControl joins package access to the links and the beacons. Without an access radio to configure, it has
// neither a server nor a roamer, and a handheld has a link to every drone that it hears.
type accessControl struct {
	router    *Router
	neighbors *neighborTable
	server    *access.Server // of a drone
	roamer    *access.Roamer // of a handheld

	advertisement  access.Advertisement // scratch
	departed       []mesh.NodeID        // the handhelds whose links the next Tick closes
	arrivals       []arrival            // that the next Tick reports
	nextReviewTime time.Duration

	// A handheld's present or latest drone, and the one before, until a beacon has named that.
	drone, previousDrone mesh.NodeID
}

type arrival struct{ handheld, previousDrone mesh.NodeID }

func newAccessControl(config Config, router *Router) (a *accessControl, err error) {
	a = &accessControl{router: router, neighbors: router.neighborTable, nextReviewTime: config.Environment.Clock.Now()}
	switch {
	case config.AccessRadio == nil:
	case config.Environment.Self.ID.IsDrone():
		a.server, err = access.NewServer(config.Environment, *config.AccessRadio, a, countDrones(config.Keyring))
		config.Link.SetCallerObserver(a.server.ObserveCaller)
		router.parking.isAwaited = router.drone.isAwaitingNews
	default:
		a.roamer, err = access.NewRoamer(config.Environment, *config.AccessRadio, a, a.GetMotion)
		config.Link.SetSelector(a.roamer)
		a.roamer.SetFleetSize(newFleetCounter(config.Keyring))
		if config.Direct != nil {
			a.roamer.SetCompanions(config.Direct)
		}
		router.parking.isAwaited = func(mesh.NodeID) bool { return a.roamer.IsHandingOver() }
	}
	return a, err
}

func (a *accessControl) runTimers() {
	now := a.neighbors.environment.Clock.Now()
	if a.server != nil {
		a.server.Tick()
		a.reviewClients(now)
	} else if a.roamer != nil {
		a.roamer.Tick()
	}
	a.router.releaseParked(now)
}

func (a *accessControl) reviewClients(now time.Duration) {
	if now >= a.nextReviewTime {
		a.nextReviewTime, a.departed = now+reviewInterval, a.router.drone.listMovedHandhelds(a.departed)
	}
	for _, id := range a.departed {
		a.CloseLink(id)
	}
	for _, arrived := range a.arrivals {
		a.router.drone.reportArrival(arrived.handheld, arrived.previousDrone)
	}
	a.departed, a.arrivals = a.departed[:0], a.arrivals[:0]
}

// accessMarker starts a beacon that has an access part after its motion. A motion starts with 0 or 1.
const accessMarker = 2

// appendBeacon appends the node's motion, and then a drone's advertisement or a handheld's previous drone and power.
func (a *accessControl) appendBeacon(buffer wire.Buffer, radioInterface link.Interface, now time.Duration) wire.Buffer {
	if a.roamer != nil {
		previous := a.previousDrone
		a.previousDrone = 0
		return appendMotion(buffer.Byte(accessMarker), a.GetMotion()).Node(previous).Byte(a.roamer.GetPowerDBm())
	}
	if a.server == nil {
		return appendMotion(buffer, a.GetMotion())
	}
	if radioInterface == link.InterfaceAccess {
		a.server.PrepareAccessBeacon()
	}
	advertisement := a.server.GetAdvertisement(radioInterface == link.InterfaceAccess)
	return advertisement.AppendTo(appendMotion(buffer.Byte(accessMarker), &advertisement.Motion), now)
}

// readBeacon reads what appendBeacon wrote, and returns the motion.
func (a *accessControl) readBeacon(reader *wire.Reader, n *neighbor, now time.Duration) predict.Motion {
	afterMarker := *reader
	hasAccessPart := afterMarker.Byte() == accessMarker
	if hasAccessPart {
		*reader = afterMarker
	}
	motion := readMotion(reader, now)
	if !hasAccessPart {
		return motion
	}
	if n.id.IsHandheld() {
		previous := reader.Node()
		// A handheld that has restarted names no previous drone, which would keep sending over the link to its earlier process.
		if a.server != nil && previous == 0 && !n.hasBeacon {
			previous = a.router.directory.getLocation(n.id).getAnchor()
		}
		if a.server != nil && previous.IsDrone() {
			a.arrivals = append(a.arrivals, arrival{n.id, previous})
		}
		n.powerDBm = reader.Byte()
		return motion
	}
	switch a.advertisement.Decode(reader, n.id, motion); {
	case reader.Err() != nil:
	case a.server != nil:
		a.server.HandleAdvertisement(&a.advertisement)
		n.link.SetAccessPath(a.server.HasPathTo(&a.advertisement.Cell))
	case a.roamer != nil:
		a.roamer.HandleAdvertisement(&a.advertisement, n.reachableCount)
		a.neighbors.layer.SetCellBusyShare(float64(a.advertisement.BusyPercent) / 100)
	}
	return motion
}

func (a *accessControl) handleLinkUp(id mesh.NodeID) {
	if a.roamer != nil {
		if id != a.drone {
			a.drone, a.previousDrone = id, a.drone
		}
		a.neighbors.layer.RefreshBeacon(link.InterfaceAccess) // it names the new anchor
	}
}

func (a *accessControl) handleLeave(handheld mesh.NodeID) {
	if handheld.IsHandheld() && a.server != nil {
		a.departed = append(a.departed, handheld)
	}
}

// GetMotion implements access.Neighborhood.
func (a *accessControl) GetMotion() *predict.Motion {
	return a.neighbors.locator.getMotion(a.neighbors.environment.Clock.Now())
}

// CountClients implements access.Neighborhood.
func (a *accessControl) CountClients() int { return len(a.neighbors.getHandhelds()) }

// ListClients implements access.Neighborhood.
func (a *accessControl) ListClients(visit func(access.Client)) {
	for _, up := range a.neighbors.getHandhelds() {
		client := up.Context.(*neighbor)
		visit(access.Client{SignalDBm: up.GetMeanSignal(), HeardTime: up.GetHeardTime(), PowerDBm: client.powerDBm, Motion: &client.motion})
	}
}

// IsReachable implements access.Neighborhood.
func (a *accessControl) IsReachable(drone mesh.NodeID) bool { return a.router.IsReachable(drone) }

// GetHeardTime implements access.Links.
func (a *accessControl) GetHeardTime(drone mesh.NodeID) (heardTime time.Duration, isUp bool) {
	if up := a.neighbors.layer.GetNeighbor(drone); up != nil {
		return up.GetHeardTime(), true
	}
	return 0, false
}

// SolicitLink implements access.Links.
func (a *accessControl) SolicitLink(drone mesh.NodeID, address radio.Address) {
	a.neighbors.layer.SolicitLink(drone, address)
}

// ProbeLink implements access.Links.
func (a *accessControl) ProbeLink(drone mesh.NodeID) {
	a.neighbors.MonitorNeighbor(mesh.Peer{ID: drone}, 0)
}

// IsLinkBusy implements access.Links.
func (a *accessControl) IsLinkBusy(drone mesh.NodeID) bool {
	up := a.neighbors.layer.GetNeighbor(drone)
	return up != nil && (up.HasUnacknowledged(mesh.ClassUrgent, mesh.Never) || up.HasUnacknowledged(mesh.ClassBulk, mesh.Never))
}

// IsLinkProbing implements access.Links.
func (a *accessControl) IsLinkProbing(drone mesh.NodeID) bool {
	up := a.neighbors.layer.GetNeighbor(drone)
	return up != nil && up.HasUnansweredProbe()
}

// AnnounceLeave implements access.Links.
func (a *accessControl) AnnounceLeave(drone mesh.NodeID) {
	if up := a.neighbors.layer.GetNeighbor(drone); up != nil {
		a.neighbors.layer.Send(up, mesh.ClassUrgent, []byte{kindLeave}, nil)
	}
}

// CloseLink implements access.Links.
func (a *accessControl) CloseLink(id mesh.NodeID) { a.neighbors.layer.CloseLink(id) }

// SetRefusing says whether this drone refuses all new work, so that the handhelds that have a link to only it move to others.
func (r *Router) SetRefusing(isRefusing bool) {
	if r.access.server != nil {
		r.access.server.SetRefusing(isRefusing)
	}
}

// PostponeHandover implements mesh.Network.
func (r *Router) PostponeHandover(duration time.Duration) {
	if r.access.roamer != nil {
		r.access.roamer.PostponeHandover(duration)
	}
}

// IsHandingOver implements mesh.Network.
func (r *Router) IsHandingOver() bool {
	return r.access.roamer != nil && r.access.roamer.IsHandingOver()
}

// IsSearching reports whether a handheld has no link only because it is scanning the channels after its start, or handing over.
func (r *Router) IsSearching() bool {
	return r.access.roamer != nil && len(r.drones) == 0 && !r.access.roamer.IsSettled() || r.IsHandingOver()
}

// countDrones returns the number of consecutive IDs that were issued to drones.
func countDrones(keyring *identity.Keyring) (count int) {
	for id := mesh.DroneID(0); id.IsDrone() && (keyring.IsMember(id) || keyring.IsRevoked(id)); id++ {
		count++
	}
	return count
}

// newFleetCounter returns a function that counts the drones that are members. It counts again only after a bulletin.
func newFleetCounter(keyring *identity.Keyring) func() int {
	droneCount, bulletinCount := 0, -1
	return func() int {
		if current := len(keyring.GetBulletins()); current != bulletinCount {
			droneCount, bulletinCount = 0, current
			for certificate := range keyring.All() {
				if certificate.ID.IsDrone() {
					droneCount++
				}
			}
		}
		return droneCount
	}
}

// SetUnanswered registers the source of a handheld's unanswered urgent messages, for which it searches other partitions. See access.Unanswered.
func (r *Router) SetUnanswered(findUnanswered func() (age time.Duration, hasMayday bool)) {
	if r.access.roamer != nil {
		r.access.roamer.SetUnanswered(func() (unanswered access.Unanswered) {
			unanswered.Age, unanswered.HasMayday = findUnanswered()
			return unanswered
		})
	}
}

// HasSingleDrone reports whether a handheld has a link, and no other drone in range.
func (r *Router) HasSingleDrone() bool {
	return len(r.drones) == 1 && (r.access.roamer == nil || !r.access.roamer.HasSpareDrone())
}
