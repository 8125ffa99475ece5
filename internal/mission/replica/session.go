package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
)

// The kinds of packets.
const (
	kindCompare  byte = iota + 1 // a packet of setsync
	kindExchange                 // a nonce, whether the sender is full, the items that the sender lacks, and events that the recipient lacks
	kindEvents                   // the nonce, whether the sender is full, the number of those items that were handled, and their events
)

const (
	// directoryName is the setsync scope of a directory. That of any other set is its setID.
	directoryName = ""
	// directoryLifetime is how long a directory answers a peer's packets. A comparison needs several round trips.
	directoryLifetime = writeDelay
	// maxComparedCount bounds the sets that one session compares at a time.
	maxComparedCount = 8
	// maxExchangeBytes ends the events of one packet. It is a second of the slowest links.
	maxExchangeBytes = 16 << 10
	// maxEventBytes leaves room for the requests of an exchange in a datagram.
	maxEventBytes = mesh.MaxPayloadBytes - 4<<10
	// exchangeTimeout doubles with each of maxExchangeCount transmissions.
	exchangeTimeout, maxExchangeCount = 2 * time.Second, 3
	// maxQueuedCount is the backlog from which the replica takes no events from peers.
	maxQueuedCount = 16 * maxBatchCount
	// A rescuer's repairs take repairShare of the radio of the handheld that serves them, after a burst of maxBurstBytes.
	repairShare, maxBurstBytes = 0.02, 1 << 20
)

type directory struct {
	set       *setsync.Set
	expiresAt time.Duration
}

// setItem is an event in one set.
type setItem struct {
	id   setID
	item setsync.Item
}

// session is a comparison that this handheld has started: of the two directories, and then of each set that differs.
// The peer keeps no state. Whatever is lost shows up in the next session.
type session struct {
	peer             mesh.NodeID
	differingIDs     []setID // that wait for their comparison
	comparisonCount  int     // that run
	missing, surplus []setItem
	hasFailed        bool
	peerIncarnation  mesh.Incarnation
	offers           map[setID]offerState // of the sets that this handheld has left, and in which no surplus has been found
	isPeerFull       bool
	// writtenCursor is retention.writtenCursor at the start. mayHaveSurplus is set unless the peer has all events up to it.
	writtenCursor  uint64
	mayHaveSurplus bool

	// One exchange is in flight at a time. It has the first pushedCount of surplus.
	nonce        uint64
	attemptCount int
	pushedCount  int
	isReading    bool
	nextSendAt   time.Duration
}

// airtimeBudget is a token bucket.
type airtimeBudget struct {
	spentBytes float64
	updatedAt  time.Duration
}

func (r *Replica) sendPacket(peer mesh.NodeID, packet []byte) {
	class := mesh.ClassDeferred
	if len(packet) > mesh.PacketPayloadBytes {
		class = mesh.ClassBackground
	}
	r.config.Environment.Counters["mission_repair_bytes"] += uint64(len(packet))
	r.config.Network.Send(peer, mesh.ProtocolMissionLog, class, packet)
	r.config.Environment.WakeBy(0)
}

// findSharedSet returns nil unless recipient may get the events of the set from sender. It is the one check before any event is served.
func (r *Replica) findSharedSet(sender, recipient mesh.NodeID, id setID) *eventSet {
	if found := r.sets.byID[id]; found != nil && r.mayTransfer(sender, recipient, found.audience) {
		return found
	}
	return nil
}

// getSharedSet implements setsync.Config.GetSet. A set that is not shared looks empty.
func (r *Replica) getSharedSet(peer mesh.NodeID, name string) *setsync.Set {
	if name != directoryName {
		id := readSetID(wire.NewReader([]byte(name)))
		if found := cmp.Or(r.findSharedSet(r.self, peer, id), r.findSharedSet(peer, r.self, id)); found != nil {
			return found.Set
		}
		return newFixedSet(nil)
	}
	directories := &r.repair.directories
	if cached := directories.Get(peer); cached.set == nil || r.getNow() >= cached.expiresAt {
		directories.Delete(peer)
		directories.Set(peer, directory{r.sets.newDirectory(r.getMembership(r.self), r.getMembership(peer)), r.getNow() + directoryLifetime})
		directories.Trim(maxSessionCount, nil)
	}
	return directories.Get(peer).set
}

func (r *Replica) startSession(peer mesh.NodeID) {
	if len(r.getMembership(peer).Present) > 0 && len(r.getMembership(r.self).Present) > 0 {
		r.repair.directories.Delete(peer) // it may precede writtenCursor
		r.repair.sessions.Set(peer, &session{peer: peer, writtenCursor: r.retention.writtenCursor, comparisonCount: 1, nonce: r.config.Environment.Random.Uint64() >> 32})
		r.repair.syncer.Start(peer, directoryName)
	}
}

func (r *Replica) handleDifference(peer mesh.NodeID, name string, missing, surplus []setsync.Item) {
	current := r.repair.sessions.Get(peer)
	if current.hasFailed {
		return
	}
	if name != directoryName {
		id := readSetID(wire.NewReader([]byte(name)))
		if r.findSharedSet(r.self, peer, id) != nil && r.findSharedSet(peer, r.self, id) == nil { // an offer
			missing = nil
		}
		if len(surplus) > 0 {
			delete(current.offers, id)
		}
		if found := r.sets.byID[id]; found != nil && found.audience.isBulk && !found.audience.isStatus && r.isFull() {
			missing = nil
		}
		for _, item := range missing {
			current.missing = append(current.missing, setItem{id, item})
		}
		for _, item := range surplus {
			current.surplus = append(current.surplus, setItem{id, item})
		}
		return
	}
	for _, item := range slices.SortedFunc(slices.Values(slices.Concat(missing, surplus)), setsync.Item.Compare) {
		// While its disk refuses writes, the replica takes only what is urgent, since that stays in memory.
		id, isBulk := readSetID(wire.NewReader([]byte(item.ID))), item.Time >= audience{isStatus: true, isBulk: true}.getPriority()
		// A full replica takes no bulk roots, and compares them only to learn which of its own a command post has.
		isDeferred := item.Time == audience{isBulk: true}.getPriority() && r.isFull() && !r.retention.needsConfirmation
		if isDeferred || isBulk && r.writeErr != nil {
			current.mayHaveSurplus = true
		} else if recent := current.differingIDs[max(0, len(current.differingIDs)-1):]; !slices.Contains(recent, id) {
			current.differingIDs = append(current.differingIDs, id)
		}
	}
}

func (r *Replica) handleComparison(peer mesh.NodeID, name string, err error) {
	current := r.repair.sessions.Get(peer)
	current.comparisonCount--
	switch {
	case err != nil:
		current.fail()
	case current.hasFailed:
	case name == directoryName:
		r.addOffers(current)
	default:
		r.completeOffer(current, readSetID(wire.NewReader([]byte(name))))
	}
}

func (s *session) fail() { s.hasFailed, s.differingIDs, s.missing, s.surplus = true, nil, nil, nil }

func (r *Replica) advanceSession(current *session) {
	for ; len(current.differingIDs) > 0 && current.comparisonCount < maxComparedCount; current.differingIDs = current.differingIDs[1:] {
		if name := string(current.differingIDs[0][:]); !r.repair.syncer.IsRunning(current.peer, name) {
			current.comparisonCount++
			r.repair.syncer.Start(current.peer, name)
		}
	}
	switch {
	case current.isReading:
	case len(current.missing)+len(current.surplus) == 0:
		if current.comparisonCount == 0 {
			r.confirmEvents(current)
			r.endSession(current)
		}
	case r.getNow() < current.nextSendAt || r.queue.countBacklog() > maxQueuedCount:
	case current.attemptCount == maxExchangeCount:
		current.fail()
	default:
		r.sendExchange(current)
	}
}

func (r *Replica) sendExchange(current *session) {
	current.isReading = true
	r.readEvents(current.peer, current.isPeerFull, current.surplus, func(events []byte, handledCount int) {
		requested := current.missing[:min(len(current.missing), maxBatchCount)]
		current.isReading, current.pushedCount, current.nextSendAt = false, handledCount, r.getNow()+(exchangeTimeout+r.getPathDelay())<<current.attemptCount
		current.nonce++
		if len(requested)+handledCount == 0 { // the budget is spent
			return
		}
		current.attemptCount++
		packet := wire.Buffer{kindExchange}.Uint(current.nonce).Bool(r.isFull()).Size(len(requested))
		for _, entry := range requested {
			packet = append(packet, entry.id[:]...).Text(entry.item.GetKey())
		}
		r.sendPacket(current.peer, append(packet, events...))
	})
}

// getAllowedBytes returns how many bytes of events peer may be sent now. The last half of the budget is for the urgent sets.
func (r *Replica) getAllowedBytes(peer mesh.NodeID, isBulk bool) float64 {
	if r.isPost(peer) {
		return maxExchangeBytes
	}
	budget, now := &r.repair.airtime, r.getNow()
	var bytesPerSecond float64
	if r.isNearby(peer) {
		bytesPerSecond = nearbyBytesPerSecond
	}
	for _, link := range r.config.Network.GetDroneLinks() {
		bytesPerSecond = max(bytesPerSecond, link.RadioBytesPerSecond, link.BytesPerSecond)
	}
	if r.config.Network.IsInBroadcastBurst() { // see shouldPostpone, which does not end the sessions that run
		const slowdownFactor = 16
		bytesPerSecond, budget.spentBytes = bytesPerSecond/slowdownFactor, max(budget.spentBytes, maxBurstBytes-maxExchangeBytes)
	}
	budget.spentBytes, budget.updatedAt = max(0, budget.spentBytes-repairShare*bytesPerSecond*(now-budget.updatedAt).Seconds()), now
	if isBulk {
		return min(maxExchangeBytes, maxBurstBytes/2-budget.spentBytes)
	}
	return min(maxExchangeBytes, maxBurstBytes-budget.spentBytes)
}

// readEvents encodes the events of the first handledCount of items that peer may have, each after its audience.
func (r *Replica) readEvents(peer mesh.NodeID, isPeerFull bool, items []setItem, done func(events []byte, handledCount int)) {
	items = items[:min(len(items), maxBatchCount)]
	allowedBytes := map[bool]float64{false: r.getAllowedBytes(peer, false), true: r.getAllowedBytes(peer, true)}
	var t *transaction
	var events wire.Buffer
	var handledCount int
	r.config.Store.Prefetch(func() {
		t, events, handledCount = r.beginTransaction(), nil, 0
		for _, entry := range items {
			if shared := r.findSharedSet(r.self, peer, entry.id); shared != nil {
				if float64(len(events)) >= allowedBytes[shared.audience.isBulk] {
					break
				}
				stored := t.getEvent(event.ReadID(wire.NewReader([]byte(entry.item.ID))))
				if stored != nil && slices.Contains(stored.setIDs, entry.id) && !r.mayHaveLeft(peer, stored) && (!isPeerFull || !t.isDeferrable(stored.Record, peer)) {
					longer := event.AppendRecord(shared.audience.appendTo(events), stored.Record, !shared.audience.isStatus)
					if len(events) > 0 && len(longer) > 2*maxExchangeBytes {
						break
					}
					if len(longer) <= maxEventBytes { // only an imported text can be larger
						events = longer
					}
				}
			}
			handledCount++
		}
	}, func() {
		r.reportDamage(t)
		if current := r.repair.sessions.Get(peer); current != nil && (len(events) > 0 || t.err != nil) {
			current.mayHaveSurplus = true
		}
		if !r.isPost(peer) {
			r.repair.airtime.spentBytes += float64(len(events))
		}
		done(events, handledCount)
	})
}

// mayHaveLeft reports whether peer is only in the assigned team of root, by a roster that is older than the assigning post's.
func (r *Replica) mayHaveLeft(peer mesh.NodeID, root *storedEvent) bool {
	return root.teamChangeCount > 0 && root.teamChangeCount > r.config.GetRoster().CountTeamChanges() && !event.Intersects(r.getMembership(peer).Present, root.Scopes...)
}

func (r *Replica) handlePacket(origin mesh.Peer, payload []byte) {
	if !r.sets.isLoaded() || len(r.getMembership(origin.ID).Present) == 0 {
		return
	}
	if current := r.repair.sessions.Get(origin.ID); current != nil {
		current.peerIncarnation = origin.Incarnation
	}
	reader := wire.NewReader(slices.Clone(payload))
	switch reader.Byte() {
	case kindCompare:
		r.repair.syncer.Handle(origin.ID, reader.Rest())
	case kindExchange:
		r.handleExchange(origin.ID, reader)
	case kindEvents:
		r.handleEvents(origin.ID, reader)
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		r.config.Environment.CountUnreadable("mission_malformed")
	}
	if current := r.repair.sessions.Get(origin.ID); current != nil {
		r.advanceSession(current)
		r.repair.syncer.Tick()
	}
}

func (r *Replica) handleExchange(peer mesh.NodeID, reader *wire.Reader) {
	nonce, isPeerFull, requested := reader.Uint(), reader.Bool(), make([]setItem, reader.Count(maxBatchCount))
	for index := range requested {
		requested[index].id = readSetID(reader)
		requested[index].item, _ = setsync.ParseKey(reader.Text()) // an invalid item names no event
	}
	if reader.Err() != nil || reader.More() && r.queue.countBacklog() > maxQueuedCount {
		return
	}
	r.takeEvents(peer, reader)
	r.readEvents(peer, isPeerFull, requested, func(events []byte, handledCount int) {
		r.sendPacket(peer, append(wire.Buffer{kindEvents}.Uint(nonce).Bool(r.isFull()).Size(handledCount), events...))
	})
}

func (r *Replica) handleEvents(peer mesh.NodeID, reader *wire.Reader) {
	current, nonce, isPeerFull, handledCount := r.repair.sessions.Get(peer), reader.Uint(), reader.Bool(), reader.Size()
	if current == nil || reader.Err() != nil {
		return
	}
	current.isPeerFull = isPeerFull
	r.takeEvents(peer, reader)
	if nonce != current.nonce || current.attemptCount == 0 || current.isReading {
		return
	}
	current.missing, current.surplus = current.missing[min(handledCount, len(current.missing)):], current.surplus[min(current.pushedCount, len(current.surplus)):]
	if current.attemptCount = 0; handledCount+current.pushedCount > 0 { // otherwise the peer's budget is spent
		current.nextSendAt = 0
	}
}

// takeEvents discards the events of a set that this handheld knows it has left.
func (r *Replica) takeEvents(peer mesh.NodeID, reader *wire.Reader) {
	for reader.More() {
		members, record := readAudience(reader), event.ReadRecord(reader)
		if reader.Err() == nil && r.mayTransfer(peer, r.self, members) && (!members.isBulk || r.writeErr == nil) && r.isAuthentic(record) {
			r.config.Environment.Counters["mission_repaired_events"]++
			record.ReceivedAt = r.getWallTime()
			r.enqueue(input{record: record, audience: &members, peer: peer})
		}
	}
}
