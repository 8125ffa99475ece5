package bulletin

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
)

// batchInterval is the least time between two batches to one neighbor, which bounds its work of verifying signatures.
const batchInterval = 50 * time.Millisecond

// transfer is the comparison with one neighbor, and the bulletins that it lacks.
type transfer struct {
	peer          mesh.Peer
	version       uint64 // at the start
	comparedCount int    // of the entries at the start, or 0 without a comparison
	queue         []entry
	hasSurplus    bool
	nextBatchAt   time.Duration
}

func (r *Replicator) newSyncer() *setsync.Syncer {
	return setsync.NewSyncer(setsync.Config{
		Environment: r.config.Environment, Timeout: syncInterval,
		GetSet: func(mesh.NodeID, string) *setsync.Set { return r.items.Set },
		IsBusy: func(peer mesh.NodeID) bool { return len(r.transfers.Get(peer).queue) > 0 },
		Send: func(peer mesh.NodeID, packet []byte) {
			r.config.Network.Send(peer, mesh.ProtocolBulletin, mesh.ClassUrgent, append([]byte{kindSync}, packet...))
		},
		// The neighbor's own comparison sends what this node lacks.
		OnDifference: func(peer mesh.NodeID, _ string, _, surplus []setsync.Item) {
			current := r.transfers.Get(peer)
			for _, item := range surplus {
				current.queue, current.hasSurplus = append(current.queue, r.byItem[item]), true
				// Without it, a short contact could leave a handheld with no command post.
				if enrollment := r.config.Keyring.FindReplacement(r.byItem[item].Signed); enrollment != nil {
					current.queue = slices.Insert(current.queue, len(current.queue)-1, entry{KeyBulletin: identity.KeyBulletin{Signed: enrollment}})
				}
			}
		},
		OnDone: func(peer mesh.NodeID, _ string, err error) {
			if current := r.transfers.Get(peer); err != nil {
				delete(r.postponements, current.peer)
			} else if !current.hasSurplus {
				r.confirmPeer(current.peer, current.version)
			}
		},
		OnEqual: func(peer mesh.NodeID, _ string) {
			if link, isLinked := r.config.Network.GetLink(peer); isLinked {
				r.confirmPeer(link.Peer, r.version)
			}
		},
	})
}

func (r *Replicator) startSync(peer mesh.Peer) {
	if r.confirmed.Get(peer) != r.version && !r.transfers.Has(peer.ID) && !r.isPostponed(peer) {
		r.addTransfer(peer).comparedCount = len(r.entries)
		r.syncer.Start(peer.ID, "")
	}
}

// isComparing reports whether a comparison with peer is in progress that covers all bulletins but later key bulletins.
func (r *Replicator) isComparing(peer mesh.Peer) bool {
	current := r.transfers.Get(peer.ID)
	return current != nil && current.peer == peer && current.comparedCount > 0 && current.comparedCount == len(r.entries)
}

func (r *Replicator) addTransfer(peer mesh.Peer) *transfer {
	added := &transfer{peer: peer, version: r.version, nextBatchAt: r.config.Environment.Clock.Now()}
	r.transfers.Set(peer.ID, added)
	return added
}

func (r *Replicator) confirmPeer(peer mesh.Peer, version uint64) {
	r.confirmed.Set(peer, max(version, r.confirmed.Get(peer)))
	r.confirmed.Trim(maxConfirmationCount, nil)
}

// sendTransfers sends the batches that are due. A transfer that began before this node's latest bulletin is followed by another at once.
func (r *Replicator) sendTransfers(now time.Duration) {
	for id, current := range r.transfers.All() {
		switch {
		case now < current.nextBatchAt:
			r.config.Environment.WakeBy(current.nextBatchAt)
		case len(current.queue) > 0:
			r.sendBatch(current)
			current.nextBatchAt = now + batchInterval
		case !r.syncer.IsRunning(id, ""):
			r.transfers.Delete(id)
			if link, isLinked := r.config.Network.GetLink(id); isLinked && current.version != r.version {
				r.startSync(link.Peer)
			}
		}
	}
}

// sendBatch sends the first bulletins of the queue, unless the link still has others. Key bulletins that a handheld only
// carries for others go in a lower class, where they delay no mayday.
func (r *Replicator) sendBatch(t *transfer) {
	batch, count := wire.Buffer{kindBulletins}, 0
	for ; count < len(t.queue) && (count == 0 || len(batch)+binary.MaxVarintLen16+len(t.queue[count].Signed) <= maxBatchBytes); count++ {
		batch = batch.Bytes(t.queue[count].Signed)
	}
	class := mesh.ClassBulk
	if slices.ContainsFunc(t.queue[:count], func(queued entry) bool { return queued.isUrgentFor(t.peer.ID) }) {
		class = mesh.ClassUrgent
	}
	if r.config.Network.GetBacklog(t.peer.ID, class) < maxBatchBytes {
		r.config.Network.Send(t.peer.ID, mesh.ProtocolBulletin, class, batch)
		t.queue = t.queue[count:]
	}
}
