package courier

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// passInterval is the period at which a handheld looks for carriers, recipients and drones.
	passInterval = 100 * time.Millisecond
	// An unanswered parcel is sent again after minRetryInterval, which doubles up to maxRetryInterval.
	minRetryInterval, maxRetryInterval = 250 * time.Millisecond, 8 * time.Second
)

// Network is the part of the routing layer that an Endpoint uses.
type Network interface {
	mesh.Network
	// ListDirectPeers returns the handhelds that are reached without a drone, in ascending order.
	ListDirectPeers() []mesh.NodeID
}

// Messages is the owner of a handheld's outbox and inbox.
type Messages interface {
	// ListUnstored returns at most limit urgent messages that are not stored on two drones, and that BuildParcel accepts.
	ListUnstored(limit int) []ID
	// BuildParcel returns the message id with its age. Its Data may exceed MaxDataBytes, and it is then not carried.
	BuildParcel(id ID) (Parcel, time.Duration)
	// OpenParcel puts an authentic parcel for this handheld into the inbox.
	OpenParcel(p *Parcel, age time.Duration)
}

// Config holds the dependencies of an Endpoint.
type Config struct {
	Environment *mesh.Environment
	Network     Network
	Keyring     *identity.Keyring
	Store       store.Store
	Messages    Messages
}

// Endpoint is a handheld's side: the sender of its own parcels, and a carrier of others'. All its methods run on the event loop.
type Endpoint struct {
	Config
	own, carried ordered.Map[ID, *parcelState]
	passTime     time.Duration
	// drone is the one to which the carried parcels go, or 0.
	drone mesh.NodeID
	// peers holds the time since which each direct peer has been in reach, while there are own parcels.
	peers map[mesh.NodeID]time.Duration
}

// parcelState is a parcel that this handheld passes on.
type parcelState struct {
	Parcel
	signed    []byte
	createdAt time.Duration
	isSynced  bool // of a carried one
	// confirmed lists the handhelds that have synced it, and attempts those, or the drone, that have yet to answer.
	confirmed []mesh.NodeID
	attempts  map[mesh.NodeID]*attempt
	// carrierTime is from when an own parcel goes to a further carrier, once it has promptCarrierCount.
	carrierTime time.Duration
}

type attempt struct {
	count int
	dueAt time.Duration
}

// NewEndpoint recovers the carried parcels from config.Store and registers with config.Network.
func NewEndpoint(config Config) *Endpoint {
	e := &Endpoint{Config: config, passTime: config.Environment.Clock.Now()}
	e.loadParcels()
	config.Network.Handle(mesh.ProtocolCourier, e.handleDatagram)
	return e
}

// Tick passes parcels on.
func (e *Endpoint) Tick() {
	now := e.Environment.Clock.Now()
	if now < e.passTime {
		return
	}
	e.passTime = now + passInterval
	links, peers := e.Network.GetDroneLinks(), e.Network.ListDirectPeers()
	if len(links) > 0 {
		peers = nil
	}
	if len(peers) > 0 || e.own.Len() > 0 {
		e.offerOwnParcels(peers, now)
	}
	if e.carried.Len() > 0 {
		e.passOnCarriedParcels(links, peers, now)
	}
}

// sendIfDue sends p to destination, unless that has confirmed it or has had too little time to answer.
func (e *Endpoint) sendIfDue(p *parcelState, destination mesh.NodeID, now time.Duration) {
	current := p.attempts[destination]
	if current != nil && now < current.dueAt || slices.Contains(p.confirmed, destination) {
		return
	}
	if current == nil {
		current = &attempt{}
		p.attempts[destination] = current
	}
	current.count, current.dueAt = current.count+1, now+e.Environment.ComputeBackoff(minRetryInterval, current.count, maxRetryInterval)
	e.Environment.Counters["courier_parcels_sent"]++
	sendParcel(e.Network, destination, p.signed, now-p.createdAt)
}

func (e *Endpoint) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch kind := reader.Byte(); {
	case e.Keyring.IsRevoked(e.Environment.Self.ID):
	case kind == kindParcel && origin.ID.IsHandheld():
		if p, signed, age := readParcel(reader); reader.Err() == nil {
			e.takeParcel(origin.ID, &p, signed, age)
		}
	case kind == kindCarried && origin.ID.IsHandheld():
		id := readID(reader)
		for _, p := range [...]*parcelState{e.own.Get(id), e.carried.Get(id)} {
			if p != nil && !slices.Contains(p.confirmed, origin.ID) {
				p.confirmed = append(p.confirmed, origin.ID)
				delete(p.attempts, origin.ID)
			}
		}
	case kind == kindReleased && origin.ID.IsDrone():
		e.releaseParcel(readID(reader))
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		e.Environment.CountUnreadable("courier_malformed")
	}
}
