package replica

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
)

// A former member of a team may have the last copy of one of that team's roots. It therefore offers its sets of that team
// to the command posts. The comparison shows it the IDs of later events, and it gets none of those events.
//
// Such a set never becomes equal again, so it is in no directory. It is compared until one comparison finds that the
// post has all of it, and again once the set has changed or the post has started again, perhaps with an older disk.

// offerKey names a set that this handheld has left, at one command post.
type offerKey struct {
	post mesh.NodeID
	id   setID
}

// offerState is what a comparison of such a set depends on.
type offerState struct {
	incarnation mesh.Incarnation // of the post
	fingerprint setsync.Fingerprint
}

// mayTransfer reports whether recipient may get the events of a set from sender.
func (r *Replica) mayTransfer(sender, recipient mesh.NodeID, members audience) bool {
	membership := r.getMembership(sender)
	isOffer := r.isPost(recipient) && event.Intersects(membership.Past, members.scopes...)
	return members.admits(r.getMembership(recipient)) && (members.admits(membership) || isOffer)
}

// addOffers makes current compare the sets that this handheld has left, unless its peer is known to have all their events.
func (r *Replica) addOffers(current *session) {
	own := r.getMembership(r.self)
	current.offers = map[setID]offerState{}
	for _, scope := range own.Past {
		if slices.Contains(own.Present, scope) {
			continue
		}
		for _, left := range r.sets.byScope[scope] {
			if left.audience.admits(own) || !r.mayTransfer(r.self, current.peer, left.audience) || !left.refreshFingerprint() {
				continue
			}
			state := offerState{current.peerIncarnation, left.fingerprint}
			if _, isAdded := current.offers[left.id]; !isAdded && left.fingerprint != emptyFingerprint && r.sets.completedOffers[offerKey{current.peer, left.id}] != state {
				current.offers[left.id], current.differingIDs = state, append(current.differingIDs, left.id)
			}
		}
	}
}

// completeOffer is called once the comparison of the set id has ended without an error.
func (r *Replica) completeOffer(current *session, id setID) {
	if state, isOffered := current.offers[id]; isOffered {
		r.sets.completedOffers[offerKey{current.peer, id}] = state
	}
}
