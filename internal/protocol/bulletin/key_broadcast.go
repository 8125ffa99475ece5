package bulletin

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// The key table has 19 bytes for each handheld, and every node needs all of it. On a shared channel, unicasts of a large one would take
// the airtime of several seconds of peak load, and collapse the mesh. Each drone therefore broadcasts it once to its handhelds, and sends
// each of them only the bulletin with its own entry. A few drones repeat each bulletin as a broadcast on the mesh. The postponed
// comparisons repair the losses. See journal/key-broadcast.md.

const (
	// The interval of a drone's broadcasts, which take 1.8 ms each, is busyBroadcastInterval times the busy share of its busier channel.
	busyBroadcastInterval, minBroadcastInterval, maxBroadcastInterval = 300 * time.Millisecond, 30 * time.Millisecond, 150 * time.Millisecond
	// A table of up to maxUnicastTableCount bulletins spreads by comparisons at once, which are faster.
	maxUnicastTableCount = 2
	// A drone repeats a broadcast on the mesh at a random time within maxRelayDelay, unless it hears another drone's first.
	maxRelayDelay = 1500 * time.Millisecond
	// anyDrone is the source of a bulletin that has arrived as a broadcast. It is no node's ID.
	anyDrone = ^mesh.NodeID(0)
)

// Broadcaster is the part of link.Layer that sends and receives bulletins outside any link.
type Broadcaster interface {
	BroadcastBulletin(kind link.Interface, signed []byte)
	GetBusyShare(kind link.Interface) float64
	SetBulletinObserver(observe func(signed []byte, isNew bool))
}

// keyBroadcasts is the state of the broadcasts of the latest epoch's key bulletins.
type keyBroadcasts struct {
	tableCount int // the expected number of bulletins
	queue      []queuedBroadcast
	nextTime   time.Duration // of the first in queue
	relays     []relay
}

// queuedBroadcast is due on the access channel. It is also due on the mesh if it has not arrived as a broadcast.
type queuedBroadcast struct {
	signed   []byte
	isOrigin bool
}

// relay is due on the mesh.
type relay struct {
	entry
	dueTime time.Duration
}

func (r *Replicator) getBroadcastInterval() time.Duration {
	busyShare := max(r.config.Broadcaster.GetBusyShare(link.InterfaceMesh), r.config.Broadcaster.GetBusyShare(link.InterfaceAccess))
	return min(max(time.Duration(busyShare*float64(busyBroadcastInterval)), minBroadcastInterval), maxBroadcastInterval)
}

func (r *Replicator) resetKeyBroadcasts() {
	handheldCount := 0
	for member := range r.config.Keyring.All() {
		if member.ID.IsHandheld() {
			handheldCount++
		}
	}
	r.broadcasts = keyBroadcasts{tableCount: (handheldCount + identity.HandheldsPerKeyBulletin - 1) / identity.HandheldsPerKeyBulletin}
}

func (r *Replicator) observeBroadcast(signed []byte, isNew bool) {
	if isNew {
		r.recordSource(signed, anyDrone)
	} else if b := &r.broadcasts; len(b.relays) > 0 {
		id := computeID(signed)
		b.relays = slices.DeleteFunc(b.relays, func(due relay) bool { return due.id == id })
	}
}

// canRelyOnBroadcasts reports whether addedKeys leave the comparison with neighbor postponed. A handheld broadcasts none, so they
// must have come from that neighbor, or from a drone's broadcast.
func (r *Replicator) canRelyOnBroadcasts(neighbor *link.Neighbor, addedKeys []entry) bool {
	id := neighbor.Peer.ID
	return r.broadcasts.tableCount > maxUnicastTableCount && neighbor.GetChannel().ID != 0 &&
		(r.config.Environment.Self.ID.IsDrone() || !slices.ContainsFunc(addedKeys, func(added entry) bool {
			return r.sources[added.id] != id && (r.sources[added.id] != anyDrone || !id.IsDrone())
		}))
}

// queueKeyBroadcasts schedules the broadcasts of addedKeys, if this node is a drone and a neighbor relies on them.
func (r *Replicator) queueKeyBroadcasts(addedKeys []entry) {
	environment, b := r.config.Environment, &r.broadcasts
	if !environment.Self.ID.IsDrone() || !slices.ContainsFunc(r.config.Links.GetNeighbors(), func(n *link.Neighbor) bool { return r.canRelyOnBroadcasts(n, addedKeys) }) {
		return
	}
	for _, added := range addedKeys {
		source := r.sources[added.id]
		b.queue = append(b.queue, queuedBroadcast{added.Signed, source != anyDrone})
		if source == anyDrone {
			b.relays = append(b.relays, relay{added, environment.Clock.Now() + time.Duration(environment.Random.Int64N(int64(maxRelayDelay)))})
		}
	}
}

// queueOwnKeys sends handheld those of addedKeys that may have its entry, without a comparison.
func (r *Replicator) queueOwnKeys(handheld mesh.Peer, addedKeys []entry) {
	for _, added := range addedKeys {
		if r.sources[added.id] != handheld.ID && added.isUrgentFor(handheld.ID) {
			current := r.transfers.Get(handheld.ID)
			if current == nil {
				current = r.addTransfer(handheld)
			}
			current.queue = append(current.queue, added)
		}
	}
}

func (r *Replicator) sendKeyBroadcasts(now time.Duration) {
	b := &r.broadcasts
	if len(b.queue) > 0 && now >= b.nextTime {
		if r.broadcastKeys(link.InterfaceAccess, b.queue[0].signed); b.queue[0].isOrigin {
			r.broadcastKeys(link.InterfaceMesh, b.queue[0].signed)
		}
		b.queue, b.nextTime = b.queue[1:], now+r.getBroadcastInterval()
	}
	if len(b.queue) > 0 {
		r.config.Environment.WakeBy(b.nextTime)
	}
	b.relays = slices.DeleteFunc(b.relays, func(due relay) bool {
		if now < due.dueTime {
			r.config.Environment.WakeBy(due.dueTime)
			return false
		}
		r.broadcastKeys(link.InterfaceMesh, due.Signed)
		return true
	})
}

func (r *Replicator) broadcastKeys(kind link.Interface, signed []byte) {
	r.config.Broadcaster.BroadcastBulletin(kind, signed)
	r.config.Environment.Counters[[...]string{link.InterfaceMesh: "bulletin_mesh_broadcasts", link.InterfaceAccess: "bulletin_access_broadcasts"}[kind]]++
}
