package bulletin

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// If every node compared with every neighbor at once, one bulletin would cost 16,000 urgent datagrams in a second among 2,650 nodes, and
// tip a busy Wi-Fi mesh into a collapse. A few new bulletins are therefore sent unasked to the neighbors that had all earlier ones, and the
// comparisons that confirm this are spread over time. See journal/versions.md.
const (
	// Between drones, a comparison over a flood link follows within maxFloodLinkDelay, so that a lost announcement hardly delays a revocation.
	maxFloodLinkDelay = 2 * time.Second
	maxSyncDelay      = 30 * time.Second
)

// postponement delays the comparison with a neighbor, unless its link has come up after startTime.
type postponement struct{ startTime, endTime time.Duration }

func (r *Replicator) isPostponed(peer mesh.Peer) bool {
	current, isPresent := r.postponements[peer]
	if !isPresent || r.config.Environment.Clock.Now() >= current.endTime {
		return false
	}
	link, isLinked := r.config.Network.GetLink(peer.ID)
	return isLinked && link.UpTime <= current.startTime
}

func (r *Replicator) recordSource(signed []byte, source mesh.NodeID) {
	if r.sources == nil {
		r.sources = map[uint64]mesh.NodeID{}
	}
	r.sources[computeID(signed)] = source
}

// announceBulletins sends added, which with addedKeys is all that the next version has beyond the present one, unless added exceeds one
// packet. It replaces the postponements, so every neighbor that it leaves out gets a comparison at once.
func (r *Replicator) announceBulletins(added [][]byte, addedKeys []entry) {
	environment, batch, postponements := r.config.Environment, wire.Buffer{kindBulletins}, map[mesh.Peer]postponement{}
	defer func() { r.postponements = postponements }()
	for _, signed := range added {
		if batch = batch.Bytes(signed); len(batch) > mesh.PacketPayloadBytes {
			return
		}
	}
	now := environment.Clock.Now()
	for _, neighbor := range r.config.Links.GetNeighbors() {
		peer := neighbor.Peer
		// A transfer in progress, as after a handover, would otherwise be followed by another for each further key bulletin.
		isUpToDate := r.confirmed.Get(peer) == r.version || r.isPostponed(peer) || len(added) == 0 && r.isComparing(peer)
		if !isUpToDate || len(addedKeys) > 0 && !r.canRelyOnBroadcasts(neighbor, addedKeys) {
			continue
		}
		isBetweenDrones, maxDelay := environment.Self.ID.IsDrone() && peer.ID.IsDrone(), maxSyncDelay
		isFloodLink := isBetweenDrones && r.config.Network.IsFloodLink(peer.ID)
		if isFloodLink {
			maxDelay = maxFloodLinkDelay
		}
		isSource := !slices.ContainsFunc(added, func(signed []byte) bool { return r.sources[computeID(signed)] != peer.ID })
		if !isSource && (isFloodLink || !isBetweenDrones) && !r.config.Network.Send(peer.ID, mesh.ProtocolBulletin, mesh.ClassUrgent, batch) {
			continue
		}
		endTime := now
		if len(addedKeys) > 0 && environment.Self.ID.IsDrone() {
			interval := r.getBroadcastInterval()
			if endTime += time.Duration(len(r.broadcasts.queue)) * interval; peer.ID.IsHandheld() {
				r.queueOwnKeys(peer, addedKeys)
				maxDelay = min(maxDelay, syncInterval+time.Duration(r.broadcasts.tableCount)*interval)
			}
		}
		endTime += syncInterval + time.Duration(environment.Random.Int64N(int64(maxDelay-syncInterval)))
		if r.isPostponed(peer) && len(addedKeys) == 0 { // a table is finite, so it cannot postpone the comparison for ever
			endTime = min(endTime, r.postponements[peer].endTime)
		}
		postponements[peer] = postponement{now, endTime}
	}
}
