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
	// A mayday waits while maxMaydayBacklogBytes of urgent data are queued toward its destination, and another parcel while maxBacklogBytes are.
	// Parcels are further copies, so they must not congest the link that the originals and the joins of relayed handhelds need.
	maxBacklogBytes, maxMaydayBacklogBytes = 4 << 10, 16 << 10
)

// Network is the part of the routing layer that an Endpoint uses.
type Network interface {
	mesh.Network
	// ListDirectPeers returns the handhelds that are reached without a drone, in ascending order.
	ListDirectPeers() []mesh.NodeID
	// HasUplink reports whether handhelds give a path to a drone, even if that drone does not answer.
	HasUplink() bool
}

// Messages is the owner of a handheld's outbox and inbox.
type Messages interface {
	// ListUnstored returns the messages that are not stored on two drones and that BuildParcel accepts: first at most urgentLimit
	// maydays and urgent ones, and then at most predecessorLimit ordinary ones for which those wait.
	ListUnstored(urgentLimit, predecessorLimit int) []ID
	// BuildParcel returns the message id with its age. Its Data may exceed MaxDataBytes, and it is then not carried.
	BuildParcel(id ID) (Parcel, time.Duration)
	// OpenParcel puts an authentic parcel for this handheld into the inbox. It is called again until isPending is false.
	OpenParcel(p *Parcel, age time.Duration) (isPending bool)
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
	own, carried         ordered.Map[ID, *parcelState]
	passTime, reopenTime time.Duration
	// drone is the one to which the carried parcels go, or 0.
	drone mesh.NodeID
	// peers holds the time since which each direct peer has been in reach, while there are parcels. See rankPeers for rankedPeers.
	peers       map[mesh.NodeID]time.Duration
	rankedPeers []mesh.NodeID
	// posts is the result of listPosts until postsExpiryTime.
	posts           []mesh.NodeID
	postsExpiryTime time.Duration
}

// parcelState is a parcel that this handheld passes on.
type parcelState struct {
	Parcel
	signed    []byte
	createdAt time.Duration
	// These describe a carried one. source is the handheld that has sent it, or 0 after a restart.
	isSynced, isInboxPending bool
	source                   mesh.NodeID
	submissionCount          int
	// confirmed lists the handhelds that have synced it, and attempts those, or the drone, that have yet to answer.
	confirmed []mesh.NodeID
	attempts  map[mesh.NodeID]*attempt
	// carrierTime is from when the parcel goes to a further handheld, once it has promptCarrierCount.
	carrierTime time.Duration
}

func (p *parcelState) recordConfirmation(id mesh.NodeID) {
	if !slices.Contains(p.confirmed, id) {
		p.confirmed = append(p.confirmed, id)
		delete(p.attempts, id)
	}
}

type attempt struct {
	count int
	dueAt time.Duration
}

// NewEndpoint recovers the carried parcels from config.Store and registers with config.Network.
func NewEndpoint(config Config) *Endpoint {
	now := config.Environment.Clock.Now()
	e := &Endpoint{Config: config, passTime: now, reopenTime: now, postsExpiryTime: now}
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
	peers := e.Network.ListDirectPeers()
	carriers := peers
	if len(e.Network.ListLinkedDrones()) > 0 {
		carriers = nil
	}
	var unstored []ID
	if len(carriers) > 0 || e.own.Len() > 0 {
		unstored = e.updateOwnParcels()
	}
	if len(unstored) == 0 && e.carried.Len() == 0 {
		e.peers = nil
		return
	}
	e.rankedPeers = e.rankPeers(peers, now)
	e.selectDrone(e.Network.GetDroneLinks())
	e.reopenParcels(now)
	e.passOnCarriedParcels(true, peers, now)
	if len(carriers) > 0 {
		e.offerOwnParcels(unstored, now)
	}
	e.passOnCarriedParcels(false, peers, now)
}

// sendIfDue sends p to destination, unless that has it, has had too little time to answer, or is behind a congested link.
func (e *Endpoint) sendIfDue(p *parcelState, destination mesh.NodeID, now time.Duration) (isSent bool) {
	current, backlogLimit := p.attempts[destination], maxBacklogBytes
	if p.IsMayday {
		backlogLimit = maxMaydayBacklogBytes
	}
	if current != nil && now < current.dueAt || destination == p.ID.Sender.ID || destination == e.Environment.Self.ID ||
		slices.Contains(p.confirmed, destination) || e.Network.GetBacklog(destination, mesh.ClassUrgent) >= backlogLimit {
		return false
	}
	if current == nil {
		current = &attempt{}
		p.attempts[destination] = current
	}
	current.count, current.dueAt = current.count+1, now+e.Environment.ComputeBackoff(minRetryInterval, current.count, maxRetryInterval)
	e.Environment.Counters["courier_parcels_sent"]++
	sendParcel(e.Network, destination, p.signed, now-p.createdAt)
	return true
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
			if p != nil {
				p.recordConfirmation(origin.ID)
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
