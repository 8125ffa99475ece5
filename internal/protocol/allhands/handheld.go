package allhands

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// receiptDelay lets the receipts of one batch, which may take two syncs, share a datagram.
const receiptDelay = 30 * time.Millisecond

// Delivery is an entry as a recipient gets it.
type Delivery struct {
	// Data is valid only during the call.
	Data []byte
	Age  Age
	// IsPredecessorDelivered is the drone's word that a disk of this handheld has had Entry.Predecessor.
	IsPredecessorDelivered bool
}

// Inbox is the owner of a handheld's received messages.
type Inbox interface {
	// HandleDelivery takes an entry. The inbox authenticates it, and
	// calls Endpoint.Acknowledge once it is synced.
	HandleDelivery(drone mesh.NodeID, delivery Delivery)
	// HandleOffer reports whether the inbox needs the data of the entry id. If it has the entry, it calls Endpoint.Acknowledge.
	HandleOffer(drone mesh.NodeID, id ID, isUrgent bool) (isNeeded bool)
	// Contains reports whether the inbox has the entry id.
	Contains(id ID) bool
}

// Outbox is the owner of a handheld's sent messages.
type Outbox interface {
	// BuildEntry returns the published entry id, and the recipients whose receipt is not known.
	BuildEntry(id ID) (Entry, Age, Recipients)
	// HandleState takes a drone's pending recipients of the published entry id, and reports whether they show a new
	// receipt. If drones is not zero, both have synced the entry.
	HandleState(id ID, pending Recipients, drones [2]mesh.NodeID) (isChanged bool)
	// IsPending reports whether the published entry id is addressed to recipient, whose receipt is not known.
	IsPending(id ID, recipient mesh.NodeID) bool
	// HandleReceipt takes the receipt of a pending recipient itself.
	HandleReceipt(id ID, recipient mesh.NodeID)
	// HandleThirdCopy announces that a distant drone has synced the entry id too.
	HandleThirdCopy(id ID)
	// ChooseDrone returns the best linked drone. After failures it avoids previous.
	ChooseDrone(previous mesh.NodeID, failureCount int) mesh.NodeID
}

// EndpointConfig holds the dependencies of an Endpoint.
type EndpointConfig struct {
	Environment *mesh.Environment
	Network     Network
	Inbox       Inbox
	Outbox      Outbox
}

// Endpoint is a handheld's side of the log. It stores nothing. All its methods run on the event loop.
type Endpoint struct {
	config     EndpointConfig
	timers     mesh.Timers
	batcher    batcher
	flushTimer timer.Timer
	publisher
	broadcastID ID // of the latest entry that came in a broadcast
	directSender
	urgentIntake, ordinaryIntake *intake
}

// NewEndpoint returns an Endpoint. Its owner passes the datagrams of mesh.ProtocolAllHands to HandleDatagram.
func NewEndpoint(config EndpointConfig) *Endpoint {
	e := &Endpoint{config: config, timers: mesh.NewTimers(config.Environment), batcher: batcher{environment: config.Environment, network: config.Network}}
	e.flushTimer.Fire, e.publishTimer.Fire, e.partitionTimer.Fire = e.batcher.flushBatches, e.sendDue, e.checkPartitions
	e.directTimer.Fire = e.deliverDirectly
	now := config.Environment.Clock.Now()
	for priority := range priorityCount {
		e.duePolls[priority].nextPageAt, e.paidUntil[priority] = now, now
	}
	e.urgentIntake, e.ordinaryIntake = newIntake(e, true), newIntake(e, false)
	return e
}

// Tick sends what is due.
func (e *Endpoint) Tick() { e.timers.Tick() }

func (e *Endpoint) sendRecord(drone mesh.NodeID, class mesh.Class, r *record, maxDelay time.Duration) (sizeBytes int) {
	e.timers.ScheduleWithin(&e.flushTimer, maxDelay)
	return e.batcher.addRecord(drone, class, r)
}

// Acknowledge sends drone the receipt of the entry id, which must be synced in the inbox. In a burst, no receipt crosses the mesh to
// a drone: this handheld's next anchor asks for them all at once.
func (e *Endpoint) Acknowledge(drone mesh.NodeID, id ID) {
	if _, isLinked := e.config.Network.GetLink(drone); !isLinked && drone.IsDrone() && e.config.Network.IsInBroadcastBurst() {
		return
	}
	e.sendRecord(drone, mesh.ClassDeferred, &record{kind: kindReceipt, Entry: Entry{ID: id}}, e.getReceiptDelay(id))
}

func (e *Endpoint) selectIntake(r *record) *intake {
	if r.flags.has(flagUrgent) {
		return e.urgentIntake
	}
	return e.ordinaryIntake
}

// HandleDatagram is a mesh.Handler.
func (e *Endpoint) HandleDatagram(origin mesh.Peer, payload []byte) {
	drone := origin.ID
	e.batcher.readRecords(payload, func(r *record) bool {
		switch {
		case drone.IsHandheld() && r.kind == kindDelivery:
			e.selectIntake(r).handleDelivery(drone, Delivery{Data: r.Data, Age: r.age})
		case drone.IsHandheld() && r.kind == kindReceipt:
			e.handleDirectReceipt(drone, r.ID)
		case !drone.IsDrone():
			return false
		case r.kind == kindDelivery:
			e.selectIntake(r).handleDelivery(drone, Delivery{r.Data, r.age, r.flags.has(flagPredecessorDelivered)})
		case r.kind == kindEntry && r.root == drone:
			e.handleBroadcastEntry(drone, r)
		case r.kind == kindOffer:
			e.selectIntake(r).handleOffer(drone, r.ID)
		case r.kind == kindState:
			e.handleState(drone, r)
		case r.kind == kindThirdCopy:
			e.config.Outbox.HandleThirdCopy(r.ID)
			e.sendRecord(drone, mesh.ClassDeferred, r, receiptDelay)
		default:
			return false
		}
		return true
	})
}
