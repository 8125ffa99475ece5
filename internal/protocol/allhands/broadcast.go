package allhands

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// On a shared channel the root broadcasts an urgent entry, which nearly all nodes receive. The flood still follows, so that none
// depends on that, but it carries only offers. A drone that has missed the broadcast requests the entry, and expedites it.
// A handheld that has missed it is offered it, like any entry without a receipt. The receipts go along the routes to the root.
// See journal/mayday-broadcast.md.

// A drone offers a broadcast entry after minOfferDelay to maxOfferDelay. The broadcasts around it have then ended, and about half
// of its neighbors have offered it first.
const minOfferDelay, maxOfferDelay = 60 * time.Millisecond, 160 * time.Millisecond

// In a burst, the broadcasts take up to burstOfferFactor times as long.
const burstOfferFactor = 8

// Broadcaster is the part of a drone's routing layer that serves a shared channel.
type Broadcaster interface {
	// Broadcast sends payload to nearly all drones and handhelds. It returns false unless GetWaveDelay is 0.
	Broadcast(protocol mesh.Protocol, payload []byte) bool
	// GetWaveDelay returns the least time until the swarm's rate allows a Broadcast. It returns mesh.Never if the channel is not
	// shared, or payloadBytes do not fit.
	GetWaveDelay(payloadBytes int) time.Duration
	// BroadcastToCell is Broadcast for only this drone's handhelds, and less reliable.
	BroadcastToCell(protocol mesh.Protocol, payload []byte) bool
	// IsInCell reports whether the client id can hear this drone's broadcasts.
	IsInCell(id mesh.NodeID) bool
	// IsAtCellEdge reports whether the client id is so weak that it may lose all broadcasts of a wave.
	IsAtCellEdge(id mesh.NodeID) bool
	// GetFloodBytesPerSecond returns the rate of the budget, or 0 if the channel is not shared.
	GetFloodBytesPerSecond() float64
	// IsFloodLink reports whether the link to the drone id belongs to a sparse set that connects all drones.
	IsFloodLink(id mesh.NodeID) bool
	// GetNextDrone returns the first hop of the route to the drone id, or 0.
	GetNextDrone(id mesh.NodeID) mesh.NodeID
}

func (l *Log) buildEntryRecord(e *entry, flags recordFlags) *record {
	flags |= selectFlag(e.isDurable, flagDurable) | selectFlag(e.isCollecting(), flagCollecting) | selectFlag(l.isWaveDeferred(e), flagUrgent)
	return &record{kind: kindEntry, flags: flags, Entry: e.Entry, age: l.getAge(e), pending: e.pending, root: e.broadcastRoot}
}

// broadcastEntry broadcasts e with pending as its recipients, if the channel allows that now. Otherwise it returns Broadcaster.GetWaveDelay.
func (l *Log) broadcastEntry(e *entry, pending Recipients) (delay time.Duration) {
	sent := l.buildEntryRecord(e, 0)
	sent.flags, sent.root, sent.pending = sent.flags&^flagUrgent, l.environment.Self.ID, pending
	payload := appendRecord(nil, sent)
	if !l.broadcaster.Broadcast(mesh.ProtocolAllHands, payload) {
		return l.broadcaster.GetWaveDelay(len(payload))
	}
	l.environment.Counters["all_hands_broadcasts"]++
	e.broadcastRoot = sent.root
	return 0
}

// broadcastToClients broadcasts the new entry e to this drone's clients, if it is urgent but not expedited and several lack it.
func (l *Log) broadcastToClients(e *entry) bool {
	const minClientCount = 5 // whose unicasts take the airtime of two broadcasts
	clientCount := 0
	for id := range l.clients.All() {
		if e.pending.Has(id) {
			clientCount++
		}
	}
	if l.broadcaster == nil || !e.isUrgent() || l.isExpeditedEntry(e) || clientCount < minClientCount {
		return false
	}
	sent := l.buildEntryRecord(e, 0)
	sent.root = l.environment.Self.ID
	return l.broadcaster.BroadcastToCell(mesh.ProtocolAllHands, appendRecord(nil, sent))
}

// forwardEntry floods the new entry e, or its offers if it was broadcast. It does nothing while e waits for its wave.
func (l *Log) forwardEntry(e *entry, covered []mesh.NodeID) {
	if l.isWaveDeferred(e) {
		return
	}
	if e.broadcastRoot == 0 {
		l.floodEntry(e, covered, 0)
		return
	}
	e.addCovered(covered)
	l.chargeWave(e)
	delay := minOfferDelay + time.Duration(l.environment.Random.Int64N(int64(maxOfferDelay-minOfferDelay)))
	if !l.isCalm() {
		delay *= burstOfferFactor
	}
	l.timers.ScheduleAfter(&timer.Timer{Fire: func() { l.floodEntry(e, nil, 0) }}, delay)
}

// handleOffer takes a drone's offer of a broadcast entry. Except in a burst, the offers of all neighbors are answered, in case one fails.
func (l *Log) handleOffer(drone mesh.NodeID, id ID) {
	if e := l.entries.Get(id); e != nil {
		e.addCovered([]mesh.NodeID{drone})
	} else if !l.isCalm() {
		l.requestIfMissing(drone, id, false)
	} else if !l.tombstones.Has(id) && !l.evicted.Has(id) {
		l.environment.Counters["all_hands_broadcast_requests"]++
		l.sendRecord(drone, mesh.ClassUrgent, &record{kind: kindRequest, flags: flagUrgent, Entry: Entry{ID: id}})
	}
}

// findParent returns the node to which this drone reports the receipts of e during its collection.
func (l *Log) findParent(e *entry) mesh.NodeID {
	if e.broadcastRoot != 0 && l.broadcaster != nil && !e.parent.IsHandheld() {
		if next := l.broadcaster.GetNextDrone(e.broadcastRoot); next != 0 {
			return next
		}
	}
	return e.parent
}

// The receipts of a broadcast are spread over maxBroadcastReceiptDelay, or the handhelds of all cells would transmit at once.
const maxBroadcastReceiptDelay = 350 * time.Millisecond

// handleBroadcastEntry takes the broadcast of root. It requests a delivery instead if only that can tell whether the predecessor must be awaited.
func (e *Endpoint) handleBroadcastEntry(root mesh.NodeID, r *record) {
	if p := e.publications.Get(r.ID); p != nil && !r.flags.has(flagUrgent) {
		p.isBroadcast = true
	}
	drone := root
	if len(e.config.Network.GetDroneLinks()) > 0 {
		drone = e.config.Outbox.ChooseDrone(0, 0)
	}
	switch {
	case !r.pending.Has(e.config.Environment.Self.ID) || e.config.Inbox.Contains(r.ID):
	case r.Predecessor != (ID{}) && !e.config.Inbox.Contains(r.Predecessor):
		e.sendRecord(drone, mesh.ClassUrgent, &record{kind: kindRequest, flags: flagUrgent, Entry: Entry{ID: r.ID}}, 0)
	default:
		e.broadcastID = r.ID
		e.urgentIntake.handleDelivery(drone, Delivery{Data: r.Data, Age: r.age})
	}
}

// getReceiptDelay returns the time for which the receipt of the entry id waits.
func (e *Endpoint) getReceiptDelay(id ID) time.Duration {
	if id != e.broadcastID {
		return receiptDelay
	}
	return time.Duration(e.config.Environment.Random.Int64N(int64(maxBroadcastReceiptDelay)))
}
