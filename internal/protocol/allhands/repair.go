package allhands

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
)

// A drone compares its log with each neighbor until the two have been equal, and again when its own has changed. Both sides do
// so, and thus every difference has a drone that starts a comparison. Equal logs exchange nothing with a known neighbor.
const (
	// A drone starts one comparison per syncInterval. Over a new link, as that of a ferry or a restarted drone, and while
	// it drains, it may start one per promptSyncInterval.
	syncInterval, promptSyncInterval = 2 * time.Second, 250 * time.Millisecond
	// maxPromptCount bounds the prompt comparisons over one link, whose logs stay different if a disk is full.
	maxPromptCount = 3
	// supplierTimeout is how long a drone waits for requested entries before it requests them from another neighbor.
	supplierTimeout = 500 * time.Millisecond
	// maxSyncPeers bounds repair.peers. An evicted neighbor costs one more comparison.
	maxSyncPeers = 1024
)

// syncPeer is the result of the comparisons with one incarnation of a drone.
type syncPeer struct {
	equalVersion  uint64 // the itemsVersion at which the logs were last equal
	startVersion  uint64 // the same at the start of the running comparison
	startedAt     time.Duration
	promptCount   int // of the prompt comparisons that are left
	hasDifference bool
	// lacksEntry reports that the running comparison has found an entry from before Drain that the peer lacks, and isHandedOver
	// that one since Drain has found none.
	lacksEntry, isHandedOver bool
	// isDraining lasts as long as the incarnation. hasOtherNeighbor is flagFlooded of the latest packet.
	isDraining, hasOtherNeighbor bool
}

type repair struct {
	syncer     *setsync.Syncer
	peers      ordered.Map[mesh.Peer, *syncPeer]
	running    ordered.Map[mesh.NodeID, *syncPeer]
	lastSyncAt time.Duration
	drainedAt  time.Duration // when Drain was called
	// hasShownEntries holds the drones that may think that this log has entries. An empty log is compared only with those.
	hasShownEntries map[mesh.NodeID]bool
	// A drone requests entries from one supplier at a time, or a new drone would get the log from every neighbor.
	supplier      mesh.NodeID
	supplierUntil time.Duration
}

func (l *Log) newSyncer() *setsync.Syncer {
	l.hasShownEntries = map[mesh.NodeID]bool{}
	l.lastSyncAt = l.environment.Clock.Now() - syncInterval
	return setsync.NewSyncer(setsync.Config{
		Environment: l.environment, Timeout: promptSyncInterval, OnDifference: l.handleDifference, OnDone: l.handleSyncDone, OnEqual: l.recordEqual,
		GetSet: func(peer mesh.NodeID, _ string) *setsync.Set {
			if l.entries.Len() > 0 {
				l.hasShownEntries[peer] = true
			}
			l.saveOutdated()
			return l.items.Set
		},
		GetPathDelay: func(mesh.NodeID) time.Duration { return 2 * l.getHopDelay() },
		IsBusy: func(peer mesh.NodeID) bool {
			return !l.hasSpareBudget() || l.network.GetBacklog(peer, mesh.ClassRepair) >= maxBacklogBytes+maxBatchBytes
		},
		Send: func(peer mesh.NodeID, packet []byte) {
			l.sendRecord(peer, mesh.ClassRepair, &record{kind: kindSync, flags: l.getSyncFlags(peer), Entry: Entry{Data: packet}})
		},
	})
}

func (l *Log) getSyncFlags(peer mesh.NodeID) recordFlags {
	hasOtherNeighbor := slices.ContainsFunc(l.network.GetDroneLinks(), func(link mesh.Link) bool {
		known := l.peers.Get(link.Peer)
		return link.Peer.ID != peer && (known == nil || !known.isDraining)
	})
	return selectFlag(!l.isDraining, flagDurable) | selectFlag(hasOtherNeighbor, flagFlooded)
}

func (l *Log) handleSync(peer mesh.Peer, r *record) {
	known := l.getSyncPeer(peer)
	known.isDraining, known.hasOtherNeighbor = known.isDraining || !r.flags.has(flagDurable), r.flags.has(flagFlooded)
	l.syncer.Handle(peer.ID, r.Data)
}

func (l *Log) getSyncPeer(peer mesh.Peer) *syncPeer {
	known := l.peers.Get(peer)
	if known == nil {
		known = &syncPeer{startedAt: l.environment.Clock.Now() - time.Hour, promptCount: maxPromptCount}
		l.peers.Set(peer, known)
		l.peers.Trim(maxSyncPeers, nil)
	}
	return known
}

// startDueSync starts a comparison with the neighbor that has had none for longest.
func (l *Log) startDueSync() {
	now := l.environment.Clock.Now()
	if now-l.lastSyncAt < promptSyncInterval || !l.hasSpareBudget() {
		return
	}
	var selected *syncPeer
	var selectedID mesh.NodeID
	links := l.network.GetDroneLinks()
	for index := range links {
		link := &links[index]
		known := l.getSyncPeer(link.Peer)
		if link.UpTime > known.startedAt {
			known.promptCount = maxPromptCount
		}
		isDue := (known.promptCount > 0 || now-l.lastSyncAt >= syncInterval) && known.equalVersion != l.itemsVersion ||
			l.isDraining && !known.isDraining && (!known.isHandedOver || !l.IsDrained())
		isDue = isDue && (l.entries.Len() > 0 || l.hasShownEntries[link.Peer.ID])
		if isDue && !l.running.Has(link.Peer.ID) && !link.IsSuspect && (selected == nil || known.startedAt < selected.startedAt) {
			selected, selectedID = known, link.Peer.ID
		}
	}
	if selected != nil {
		l.environment.Counters["all_hands_syncs"]++
		selected.startVersion, selected.startedAt, selected.hasDifference, l.lastSyncAt = l.itemsVersion, now, false, now
		selected.promptCount, selected.lacksEntry = max(selected.promptCount-1, 0), false
		l.running.Set(selectedID, selected)
		l.syncer.Start(selectedID, "")
	}
}

// handleDifference sends this drone's state of each differing entry, which the peer answers with a request or a newer
// state. An entry that this drone lacks is requested.
func (l *Log) handleDifference(peer mesh.NodeID, _ string, missing, surplus []setsync.Item) {
	known, isSyncedOnPeer := l.running.Get(peer), map[ID]bool{}
	known.hasDifference = true
	for _, item := range missing {
		id, isValid := parseKey(item.ID)
		if isSyncedOnPeer[id] = isItemSynced(item); isValid && l.tombstones.Has(id) {
			l.sendState(peer, mesh.ClassRepair, id, 0)
		} else if isValid {
			l.requestIfMissing(peer, id, isItemSynced(item))
		}
	}
	for _, item := range surplus {
		id, _ := parseKey(item.ID) // this drone has built it
		known.lacksEntry = known.lacksEntry || isItemSynced(item) && !isSyncedOnPeer[id] && l.entries.Get(id).arrivedAt <= l.drainedAt
		l.sendState(peer, mesh.ClassRepair, id, 0)
	}
}

func (l *Log) handleSyncDone(peer mesh.NodeID, _ string, err error) {
	known := l.running.Get(peer)
	l.running.Delete(peer)
	known.isHandedOver = err == nil && l.isDraining && known.startedAt >= l.drainedAt && !known.lacksEntry
	if err == nil && !known.hasDifference {
		known.equalVersion, known.promptCount = known.startVersion, 0
		l.forgetIfEmpty(peer, known)
	}
}

// recordEqual saves this drone its own comparison with a neighbor whose request has shown an equal log.
func (l *Log) recordEqual(peer mesh.NodeID, _ string) {
	if link, isLinked := l.network.GetLink(peer); isLinked {
		known := l.getSyncPeer(link.Peer)
		known.equalVersion, known.promptCount = l.itemsVersion, 0
		l.forgetIfEmpty(peer, known)
		if !l.running.Has(peer) {
			known.startedAt = l.environment.Clock.Now()
		}
	}
}

func (l *Log) forgetIfEmpty(peer mesh.NodeID, known *syncPeer) {
	if l.entries.Len() == 0 && known.equalVersion == l.itemsVersion {
		delete(l.hasShownEntries, peer)
	}
}

// requestIfMissing requests the entry id if this drone can store it, or can deliver it as a transient entry. isDurable is its state on holder.
func (l *Log) requestIfMissing(holder mesh.NodeID, id ID, isDurable bool) {
	e := l.entries.Get(id)
	isStorable := isDurable && l.canReplicate() && (e == nil || !e.isDurable)
	if l.tombstones.Has(id) || !isStorable && (e != nil || l.evicted.Has(id)) {
		return
	}
	if l.supplier == 0 || l.environment.Clock.Now() >= l.supplierUntil {
		l.supplier = holder
		l.extendSupplier(holder)
	}
	if holder == l.supplier {
		l.environment.Counters["all_hands_requests"]++
		l.sendRecord(holder, mesh.ClassRepair, &record{kind: kindRequest, Entry: Entry{ID: id}})
	}
}

func (l *Log) extendSupplier(holder mesh.NodeID) {
	if holder == l.supplier {
		l.supplierUntil = l.environment.Clock.Now() + supplierTimeout + 2*l.getHopDelay()
	}
}

// IsDrained reports whether two neighbors have synced every entry that this drone had before Drain. The only one suffices if it has
// another neighbor for the second copy. A neighbor that drains too never counts, or each could leave its entries to the other.
func (l *Log) IsDrained() bool {
	stayingCount, handedOverCount, hasRelay := 0, 0, false
	for _, link := range l.network.GetDroneLinks() {
		switch known := l.peers.Get(link.Peer); {
		case known == nil:
			stayingCount++
		case known.isDraining:
		case known.isHandedOver:
			stayingCount, handedOverCount, hasRelay = stayingCount+1, handedOverCount+1, known.hasOtherNeighbor
		default:
			stayingCount++
		}
	}
	return l.usedBytes == 0 || handedOverCount >= 2 || stayingCount == 1 && hasRelay
}
