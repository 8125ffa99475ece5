package allhands

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
	"github.com/vuhara/swarmnet/internal/store"
)

// maintenanceInterval is the period of the work that follows changes of links, anchors, membership and the disk.
const maintenanceInterval = 100 * time.Millisecond

// Network is the part of the routing layer that this package uses.
type Network interface {
	mesh.Network
	// AppendAnchored appends the neighboring handhelds whose anchor is this drone. Each covered handheld has one in every
	// partition that it hears.
	AppendAnchored(handhelds []mesh.Peer) []mesh.Peer
	// IsReachable reports whether this drone knows a path to id.
	IsReachable(id mesh.NodeID) bool
	// GetPartition returns a name of the partition of a handheld's neighboring drone, or 0 if that is unknown.
	GetPartition(drone mesh.NodeID) mesh.NodeID
	// ListDirectPeers returns the handhelds that a handheld reaches without a drone, in ascending order.
	ListDirectPeers() []mesh.NodeID
}

// Config holds the dependencies of a Log.
type Config struct {
	Environment *mesh.Environment
	Network     Network
	Keyring     *identity.Keyring
	Store       store.Store
	// CapacityBytes bounds the entries, in memory and on disk. Zero selects DefaultCapacityBytes.
	CapacityBytes int
	// Broadcaster may be nil. All entries are then flooded.
	Broadcaster Broadcaster
	// FindDistantDrone is custody.Manager.FindDistantDrone. If it is nil, no sender learns of a third copy.
	FindDistantDrone func(partner mesh.NodeID) mesh.NodeID
}

// Log is a drone's replica. All its methods run on the event loop.
type Log struct {
	table
	network     Network
	broadcaster Broadcaster
	batcher     batcher
	feeds       ordered.Map[mesh.NodeID, *feed]
	clients     ordered.Map[mesh.NodeID, *client]
	collector
	expediter
	waveQueue
	budget
	repair
	findDistantDrone func(partner mesh.NodeID) mesh.NodeID
	thirdCopyQueries ordered.Map[ID, *thirdCopyQuery]

	anchored          []mesh.Peer // reused by updateClients
	revocationCount   int
	isDraining        bool
	acknowledgedCount uint64
	maintenanceTimer  timer.Timer
}

// NewLog recovers the entries from config.Store and registers with config.Network.
func NewLog(config Config) *Log {
	environment := config.Environment
	l := &Log{network: config.Network, broadcaster: config.Broadcaster, batcher: batcher{environment: environment, network: config.Network}, revocationCount: -1, findDistantDrone: config.FindDistantDrone}
	l.table = table{
		environment: environment, timers: mesh.NewTimers(environment), store: config.Store, keyring: config.Keyring, onSynced: l.sendConfirmations,
		capacityBytes: cmp.Or(config.CapacityBytes, DefaultCapacityBytes), items: setsync.NewMemorySet(), senderBytes: map[mesh.NodeID]int{},
	}
	l.maintenanceTimer.Fire, l.reportTimer.Fire, l.syncer = l.runMaintenance, l.sendReports, l.newSyncer()
	l.arrivalTimer.Fire, l.paidUntil = l.checkArrivals, environment.Clock.Now()
	l.waveTimer.Fire = l.sendDeferredWave
	l.loadEntries()
	l.timers.ScheduleAfter(&l.maintenanceTimer, 0)
	config.Network.Handle(mesh.ProtocolAllHands, l.handleDatagram)
	return l
}

// Tick runs the timers, and sends the records that they and the handlers have queued.
func (l *Log) Tick() {
	l.timers.Tick()
	l.syncer.Tick()
	l.batcher.flushBatches()
}

// runMaintenance repeats from the first entry on. A log that has become empty must still tell the neighbors that it was equal to.
func (l *Log) runMaintenance() {
	if count := l.keyring.GetRevocationCount(); count != l.revocationCount {
		l.revocationCount = count
		for _, e := range l.entries.All() {
			l.deleteIfComplete(e)
		}
	}
	if l.entries.Len() > 0 {
		l.updateClients()
	}
	l.endDueCollections()
	l.sendThirdCopyQueries()
	l.admitTransients()
	l.saveOutdated()
	l.checkFaults()
	if l.entries.Len() > 0 || l.itemsVersion > 0 {
		l.startDueSync()
		l.timers.ScheduleAfter(&l.maintenanceTimer, maintenanceInterval)
	}
}

// GetEntryCount returns the number of entries that a recipient still lacks, as far as this drone knows.
func (l *Log) GetEntryCount() int { return l.entries.Len() }

// GetAcknowledgedCount returns the number of confirmations that this incarnation has sent to senders.
func (l *Log) GetAcknowledgedCount() uint64 { return l.acknowledgedCount }

// IsDelivered reports whether this drone knows that recipient has sent a receipt for the entry id. It also holds for a handheld
// that the entry does not address, so it may end the wait for a predecessor, but must never serve as a receipt.
func (l *Log) IsDelivered(id ID, recipient mesh.NodeID) bool {
	pending, isKnown := l.findPending(id)
	return isKnown && !pending.Has(recipient)
}

// Drain stops this drone from counting as one of the two that store a new entry, and compares its log with each neighbor.
func (l *Log) Drain() {
	if !l.isDraining {
		l.isDraining, l.drainedAt = true, l.environment.Clock.Now()
	}
}

// sendRecord queues r for the end of this tick, or for the next one.
func (l *Log) sendRecord(peer mesh.NodeID, class mesh.Class, r *record) (sizeBytes int) {
	l.environment.WakeBy(l.environment.Clock.Now())
	sizeBytes = l.batcher.addRecord(peer, class, r)
	l.chargeBudget(peer, r.kind, sizeBytes)
	return sizeBytes
}

func (l *Log) handleDatagram(peer mesh.Peer, payload []byte) {
	origin := peer.ID
	covered := []mesh.NodeID{origin}
	l.batcher.readRecords(payload, func(r *record) bool {
		isSender := r.ID.Sender.ID == origin
		switch {
		case r.kind == kindEntry && isSender:
			l.handleSubmission(r)
		case r.kind == kindQuery && isSender:
			l.handleQuery(r)
		case r.kind == kindRequest:
			l.handleRequest(origin, r)
		case r.kind == kindReceipt && origin.IsHandheld():
			l.handleReceipt(origin, r.ID)
		case r.kind == kindThirdCopy:
			l.handleThirdCopy(origin, r)
		case !origin.IsDrone():
			return false
		case r.kind == kindCovered:
			covered = append(r.covered, origin)
		case r.kind == kindEntry:
			l.handleEntry(origin, r, covered)
		case r.kind == kindState:
			l.handleState(origin, r, covered)
		case r.kind == kindOffer:
			l.handleOffer(origin, r.ID)
		case r.kind == kindSync:
			l.handleSync(peer, r)
		default:
			return false
		}
		return true
	})
}

// addEntry inserts the entry of r, which is unknown here, and starts to deliver it.
func (l *Log) addEntry(origin mesh.NodeID, r *record, isDurable bool) *entry {
	l.environment.Counters["all_hands_entries"]++
	e := l.newEntry(r.Entry, r.age, r.pending)
	e.Data = bytes.Clone(e.Data)
	if l.entries.Len() == 0 {
		l.updateClients()
	}
	if r.flags.has(flagCollecting) {
		l.startCollection(e, origin, r.root)
	}
	l.insertEntry(e)
	if isDurable {
		l.makeDurable(e)
	}
	l.evictTransients(e.Priority)
	if origin.IsHandheld() {
		l.startWave(e)
	}
	if !r.flags.has(flagRequested) && !r.flags.has(flagUrgent) && !l.isWaveDeferred(e) {
		l.expediteEntry(e)
	}
	l.pushToClients(e, e.broadcastRoot != 0 && (origin == e.broadcastRoot && !r.flags.has(flagRequested) || origin.IsHandheld()) || l.broadcastToClients(e))
	l.timers.ScheduleWithin(&l.maintenanceTimer, maintenanceInterval)
	return e
}

// handleSubmission takes an entry from its sender. One that exceeds the capacity is flooded as a transient entry, if that
// can reach anybody.
func (l *Log) handleSubmission(r *record) {
	if _, isKnown := l.findPending(r.ID); !isKnown && !l.isComplete(r.pending) {
		isDurable := l.canAdmit(&r.Entry, getChargeBytes(&r.Entry, r.pending))
		if !isDurable {
			l.environment.Counters["all_hands_not_admitted"]++
			if !l.hasReachable(r.pending) {
				l.sendRecord(r.ID.Sender.ID, mesh.ClassMessage, &record{kind: kindState, Entry: r.Entry, pending: r.pending})
				return
			}
		}
		r.flags, r.root = r.flags&^flagUrgent|flagCollecting, 0
		l.forwardEntry(l.addEntry(r.ID.Sender.ID, r, isDurable), nil)
	} else {
		l.mergePending(r.ID, r.pending)
	}
	l.handleQuery(r)
}

func (l *Log) hasReachable(pending Recipients) bool {
	for index := range pending.iterateIndexes() {
		if l.network.IsReachable(mesh.HandheldID(index)) {
			return true
		}
	}
	return false
}

// handleQuery answers the sender of an entry. A confirmation is not kept, because its drone may lose its disk, so each
// query for one asks the neighbors again.
func (l *Log) handleQuery(r *record) {
	sender, e := r.ID.Sender.ID, l.entries.Get(r.ID)
	if e == nil || !e.isDurable || !r.flags.has(flagConfirmation) || l.isDraining {
		l.sendState(sender, mesh.ClassMessage, r.ID, 0)
		return
	}
	e.partner = 0
	l.awaitConfirmation(e, sender)
	for _, neighbor := range l.selectPartners() {
		l.queueEntry(neighbor, e, flagConfirmation)
	}
}

func (l *Log) awaitConfirmation(e *entry, waiting mesh.NodeID) {
	if !slices.Contains(e.confirmTo, waiting) {
		e.confirmTo = append(e.confirmTo, waiting)
	}
	l.sendConfirmations(e)
}

// sendConfirmations answers the drones that wait for this one's sync, and the sender once a partner has answered too.
func (l *Log) sendConfirmations(e *entry) {
	e.confirmTo = slices.DeleteFunc(e.confirmTo, func(waiting mesh.NodeID) bool {
		if !e.isSynced || waiting.IsHandheld() && e.partner == 0 {
			return false
		}
		if waiting.IsHandheld() {
			l.acknowledgedCount++
			l.startThirdCopyQuery(e)
		}
		l.sendRecord(waiting, selectClass(&e.Entry), &record{kind: kindState, flags: flagDurable | flagConfirmation, Entry: e.Entry, partner: e.partner, pending: e.pending})
		return true
	})
}

// handleEntry takes an entry from a drone. A flooded one is forwarded, and a requested one only announced, because the
// neighbors of a drone that catches up mostly have it.
func (l *Log) handleEntry(origin mesh.NodeID, r *record, covered []mesh.NodeID) {
	if r.flags.has(flagRequested) {
		l.extendSupplier(origin)
	}
	isDurable := r.flags.has(flagDurable) && l.canReplicate()
	_, isKnown := l.findPending(r.ID)
	switch e := l.entries.Get(r.ID); {
	case e != nil:
		if isDurable && !e.isDurable {
			l.makeDurable(e)
		}
		if e.addCovered(covered); r.root != 0 {
			l.deferredWaves[e.Priority].Delete(e.ID) // the sender has submitted it to another root too
		}
		l.mergePending(r.ID, r.pending)
	case isKnown || l.isComplete(r.pending):
		l.mergePending(r.ID, r.pending)
		l.sendState(origin, mesh.ClassMessage, r.ID, 0)
	case r.flags.has(flagUrgent):
		l.addEntry(origin, r, isDurable)
	case r.flags.has(flagRequested) && r.root == 0:
		l.floodState(l.addEntry(origin, r, isDurable).ID, []mesh.NodeID{origin}, 0)
	default:
		l.forwardEntry(l.addEntry(origin, r, isDurable), covered)
	}
	if e := l.entries.Get(r.ID); e != nil && e.isDurable && r.flags.has(flagConfirmation) && !l.isDraining {
		l.awaitConfirmation(e, origin)
	}
}

func (l *Log) handleRequest(origin mesh.NodeID, r *record) {
	switch e := l.entries.Get(r.ID); {
	case e == nil:
	case origin.IsDrone() && r.flags.has(flagUrgent) && e.broadcastRoot != 0:
		l.sendRecord(origin, mesh.ClassUrgent, l.buildEntryRecord(e, 0))
	case r.flags.has(flagUrgent) && l.isExpeditedEntry(e) && e.pending.Has(origin):
		l.queueEntry(origin, e, 0)
	case origin.IsDrone() || e.pending.Has(origin):
		l.queueEntry(origin, e, flagRequested)
	}
}

// buildState returns what this drone knows of the entry id.
func (l *Log) buildState(id ID, flags recordFlags) *record {
	pending, isKnown := l.findPending(id)
	e := l.entries.Get(id)
	flags |= selectFlag(!isKnown, flagUnknown) | selectFlag(e != nil && e.isDurable, flagDurable)
	return &record{kind: kindState, flags: flags, Entry: Entry{ID: id}, pending: pending}
}

func (l *Log) sendState(peer mesh.NodeID, class mesh.Class, id ID, flags recordFlags) {
	l.sendRecord(peer, class, l.buildState(id, flags))
}
