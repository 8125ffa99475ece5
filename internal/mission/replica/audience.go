package replica

import (
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/setsync"
	"github.com/vuhara/swarmnet/internal/store"
)

// audience names the set of the events that exactly the same handhelds may have. Two handhelds compare each set that
// they are both in, so neither learns of an event that it may not have, and no set has holes.
//
// One set for each scope was rejected: a team's set would have events that a command post may read and others that it may not.
type audience struct {
	scopes []event.Scope // of handhelds, normalized
	// isStatus marks a set of status events without their bodies. The former members of a team are in it too.
	isStatus bool
	isBulk   bool
}

// setID is the hash of an audience.
type setID [16]byte

func readSetID(reader *wire.Reader) (id setID) {
	copy(id[:], reader.Raw(len(id)))
	return id
}

func newAudience(e *event.Event, scopes []event.Scope) audience {
	widened := make([]event.Scope, len(scopes))
	for index, scope := range scopes {
		widened[index] = scope.ToHandhelds()
	}
	return audience{scopes: event.NormalizeScopes(widened), isBulk: e.Has(event.Bulk)}
}

// toStatus returns the audience in which the members of a get status.
func (a audience) toStatus(status *event.Event) audience {
	return audience{a.scopes, true, status.Has(event.Bulk)}
}

func (a audience) includes(other audience) bool {
	return slices.Contains(a.scopes, event.All) || !slices.ContainsFunc(other.scopes, func(scope event.Scope) bool { return !slices.Contains(a.scopes, scope) })
}

// grantTo returns the audience in which assignee gets a root of a. It is served by the command posts or, for a private
// root, by its holders. The result is false if a has the assignee anyway, and is no bulk set, which a full log does not fetch.
func (a audience) grantTo(assignee event.Scope) (_ audience, isNeeded bool) {
	scopes := []event.Scope{assignee.ToHandhelds()}
	if !a.isBulk && a.includes(audience{scopes: scopes}) {
		return audience{}, false
	}
	if event.IncludesPosts(a.scopes) {
		return audience{scopes: event.NormalizeScopes(append(scopes, event.Posts))}, true
	}
	return audience{scopes: event.NormalizeScopes(append(scopes, a.scopes...))}, true
}

// admits reports whether a handheld may have the events of the set.
func (a audience) admits(membership event.Membership) bool {
	if a.isStatus {
		return event.Intersects(membership.Past, a.scopes...)
	}
	return event.Intersects(membership.Present, a.scopes...)
}

// getPriority orders the sets of a repair, lowest first. Status events precede their roots, so that a blank handheld
// shows no closed mayday as open.
func (a audience) getPriority() uint64 {
	return uint64(slices.Index([]bool{!a.isBulk && a.isStatus, !a.isBulk, a.isStatus, true}, true))
}

func (a audience) appendTo(buffer wire.Buffer) wire.Buffer {
	return event.AppendScopes(buffer.Bool(a.isStatus).Bool(a.isBulk), a.scopes)
}

func readAudience(reader *wire.Reader) audience {
	return audience{isStatus: reader.Bool(), isBulk: reader.Bool(), scopes: event.ReadScopes(reader)}
}

func (a audience) getID() setID {
	digest := sha256.Sum256(a.appendTo(make(wire.Buffer, 0, 128)))
	return setID(digest[:len(setID{})])
}

// newItem returns the same item on every handheld. Two witnesses may give one message different times.
func newItem(e *event.Event) setsync.Item {
	item := setsync.Item{ID: string(event.AppendID(nil, e.ID))}
	if e.Witness == 0 {
		item.Time = uint64(max(0, e.SentAt.UnixMilli()))
	}
	return item
}

func getItemKey(id setID, item setsync.Item) string {
	return itemPrefix + string(id[:]) + item.GetKey()
}

func parseItemKey(key string) (id setID, item setsync.Item, isItem bool) {
	suffix, isItem := strings.CutPrefix(key, itemPrefix)
	if !isItem || len(suffix) < len(id) {
		return id, item, false
	}
	item, isItem = setsync.ParseKey(suffix[len(id):])
	return setID([]byte(suffix[:len(id)])), item, isItem
}

// eventSet is the set of one audience. Its items are on disk.
type eventSet struct {
	*setsync.Set
	id          setID
	audience    audience
	fingerprint setsync.Fingerprint
	isCurrent   bool // fingerprint
}

// refreshFingerprint reports false while the set is loading, which each call advances, and if the disk fails.
func (s *eventSet) refreshFingerprint() bool {
	if !s.isCurrent {
		s.fingerprint, s.isCurrent = s.ComputeFingerprint()
	}
	return s.isCurrent
}

// setTable holds the sets of a replica.
type setTable struct {
	store   store.Store
	byID    map[setID]*eventSet
	byScope map[event.Scope][]*eventSet
	// privateScopes lists the scopes of the sets that the command posts are not in.
	privateScopes []event.Scope
	isPrivate     map[event.Scope]bool
	// loading holds the stored sets whose fingerprints have not been computed since the start.
	loading  []*eventSet
	isListed bool // the stored audiences have been read
	// hasStartBacklog is set while the sets may lack events of the previous run; see writeStartBacklog.
	hasStartBacklog bool
	// completedOffers holds the state in which a command post had every event of a set that this handheld has left.
	completedOffers map[offerKey]offerState
}

func newSetTable(disk store.Store) setTable {
	return setTable{store: disk, byID: map[setID]*eventSet{}, byScope: map[event.Scope][]*eventSet{}, isPrivate: map[event.Scope]bool{}, completedOffers: map[offerKey]offerState{}}
}

func (t *setTable) addSet(members audience) *eventSet {
	id := members.getID()
	if t.byID[id] != nil {
		return t.byID[id]
	}
	added := &eventSet{Set: setsync.NewSet(setsync.NewStoreSource(t.store, itemPrefix+string(id[:]))), id: id, audience: members}
	t.byID[id] = added
	for _, scope := range members.scopes {
		t.byScope[scope] = append(t.byScope[scope], added)
		if !event.IncludesPosts(members.scopes) && !t.isPrivate[scope] {
			t.privateScopes, t.isPrivate[scope] = append(t.privateScopes, scope), true
		}
	}
	return added
}

// load does a bounded part of the reading that follows a start, and reports whether all is done. A peer restores a damaged audience.
func (t *setTable) load() bool {
	if !t.isListed {
		for stored, err := range t.store.Read(store.KeyRange{Prefix: audiencePrefix, IsOnLoop: true}) {
			if errors.Is(err, store.ErrUnreadable) {
				return false
			}
			if reader := wire.NewReader(stored.Value); err == nil {
				t.loading = append(t.loading, t.addSet(readAudience(reader)))
			}
		}
		t.isListed = true
	}
	for count := 0; count < maxBatchCount && len(t.loading) > 0 && t.loading[0].refreshFingerprint(); count++ {
		t.loading = t.loading[1:]
	}
	return len(t.loading) == 0
}

func (t *setTable) isLoaded() bool { return t.isListed && len(t.loading) == 0 && !t.hasStartBacklog }

// invalidate is called with each key that has been written.
func (t *setTable) invalidate(key string) {
	if id, item, isItem := parseItemKey(key); isItem && t.byID[id] != nil {
		t.byID[id].Invalidate(item)
		t.byID[id].isCurrent = false
	}
}

// newDirectory returns one item for each set that both handhelds are in and that has events: its ID and its fingerprint.
// Comparing two directories finds the sets that differ. It returns nil if a fingerprint is not available.
func (t *setTable) newDirectory(own, peer event.Membership) *setsync.Set {
	var items []setsync.Item
	if len(own.Past) > 0 && slices.Contains(peer.Past, event.Posts) { // a post is in most sets, so the other's scopes select fewer
		own, peer = peer, own
	}
	for _, scope := range peer.Past {
		for _, shared := range t.byScope[scope] {
			if !shared.audience.admits(own) || !shared.audience.admits(peer) {
				continue
			}
			if !shared.refreshFingerprint() {
				return nil
			}
			if shared.fingerprint != emptyFingerprint {
				items = append(items, setsync.Item{Time: shared.audience.getPriority(), ID: string(shared.id[:]) + string(shared.fingerprint[:])})
			}
		}
	}
	slices.SortFunc(items, setsync.Item.Compare)
	return newFixedSet(slices.Compact(items))
}

var emptyFingerprint, _ = newFixedSet(nil).ComputeFingerprint()

func newFixedSet(sorted []setsync.Item) *setsync.Set {
	return setsync.NewSet(func(lower setsync.Item) iter.Seq2[setsync.Item, error] {
		return func(yield func(setsync.Item, error) bool) {
			start, _ := slices.BinarySearchFunc(sorted, lower, setsync.Item.Compare)
			for index := start; index < len(sorted) && yield(sorted[index], nil); {
				index++
			}
		}
	})
}

// membershipCache holds the memberships under one roster.
type membershipCache struct {
	roster     *roster.Roster
	revokedIDs []mesh.NodeID
	byID       map[mesh.NodeID]event.Membership
}

func (r *Replica) getMembership(id mesh.NodeID) event.Membership {
	cache := &r.members
	if contacts := r.config.GetRoster(); cache.roster != contacts {
		*cache = membershipCache{contacts, contacts.ListRevoked(), map[mesh.NodeID]event.Membership{}}
	}
	membership, isKnown := cache.byID[id]
	if !isKnown {
		membership = event.NewMembership(cache.roster, cache.revokedIDs, id)
		cache.byID[id] = membership
	}
	return membership
}
