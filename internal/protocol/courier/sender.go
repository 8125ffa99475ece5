package courier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A sender offers maxUrgentCount maydays and urgent messages, which is the most that a carrier takes of it, and maxPredecessorCount ordinary ones.
	maxUrgentCount, maxPredecessorCount = maxCarriedCount / 2, 16
	// A parcel goes to promptCarrierCount handhelds at once, and then to a further one every carrierInterval. Those that have come into reach
	// last go first, because they are the likeliest to leave again.
	promptCarrierCount, carrierInterval = 8, time.Second
)

// ListCarriers returns the handhelds that have synced the own message id, in the order of their answers. A restart forgets them.
func (e *Endpoint) ListCarriers(id ID) []mesh.NodeID {
	if p := e.own.Get(id); p != nil {
		return slices.Clone(p.confirmed)
	}
	return nil
}

// updateOwnParcels deletes the own parcels that need no carrier any more, and returns the messages that do.
func (e *Endpoint) updateOwnParcels() []ID {
	unstored := e.Messages.ListUnstored(maxUrgentCount, maxPredecessorCount)
	for id := range e.own.All() {
		if !slices.Contains(unstored, id) {
			e.own.Delete(id)
		}
	}
	return unstored
}

// offerOwnParcels gives only maydays, to one carrier, while there is a path to a drone that does not answer. That path is congested, and
// each carrier would submit its parcels over it.
func (e *Endpoint) offerOwnParcels(unstored []ID, now time.Duration) {
	for _, id := range unstored {
		p := e.own.Get(id)
		if p == nil {
			parcel, age := e.Messages.BuildParcel(id)
			p = &parcelState{Parcel: parcel, signed: signParcel(e.Keyring, &parcel), createdAt: now - age, attempts: map[mesh.NodeID]*attempt{}}
			e.own.Set(id, p)
		}
		switch {
		case len(p.Data) > MaxDataBytes:
		case !e.Network.HasUplink():
			e.offerParcel(p, e.rankedPeers, now)
		case p.IsMayday:
			e.offerParcel(p, e.rankedPeers[:1], now)
		}
	}
}

// rankPeers returns peers with the latest arrivals first. Each sender orders the others differently, so that no few carry everything.
func (e *Endpoint) rankPeers(peers []mesh.NodeID, now time.Duration) []mesh.NodeID {
	previous := e.peers
	e.peers = make(map[mesh.NodeID]time.Duration, len(peers))
	for _, id := range peers {
		arrivedAt, wasInReach := previous[id]
		if !wasInReach {
			arrivedAt = now
		}
		e.peers[id] = arrivedAt
	}
	self := e.Environment.Self.ID
	return slices.SortedFunc(maps.Keys(e.peers), func(a, b mesh.NodeID) int {
		return cmp.Or(cmp.Compare(e.peers[b], e.peers[a]), cmp.Compare(a-self, b-self))
	})
}

func (e *Endpoint) offerParcel(p *parcelState, peers []mesh.NodeID, now time.Duration) {
	for _, id := range peers {
		switch {
		case slices.Contains(p.confirmed, id):
		case p.attempts[id] != nil:
			e.sendIfDue(p, id, now)
		case len(p.confirmed)+len(p.attempts) < promptCarrierCount || now >= p.carrierTime:
			if e.sendIfDue(p, id, now) {
				p.carrierTime = now + carrierInterval
			}
		}
	}
}
