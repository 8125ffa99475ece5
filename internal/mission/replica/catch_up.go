package replica

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// A handheld whose disk may lack its own later events sends no automatic message on account of an earlier one.
// This state, the catch-up, begins with a start on a restored disk, or when a peer returns an event of this handheld or of one that it has replaced.
// It ends with a complete comparison with another command post, or with every other handheld. Without those, it ends after
// catchUpTimeout in contact, once each post has been asked, and by a post each handheld. See docs/incidents.md.
const (
	catchUpTimeout = 15 * time.Second
	// caughtUpKey holds the store's restore ID once the disk has been compared with a command post, or on a post with anybody.
	caughtUpKey = "mission/caught-up"
	// adoptedKey exists once the disk has events of a predecessor's backup, which makes it a restored one without a restore ID.
	adoptedKey = "mission/adopted"
)

// CatchUp is a snapshot of the catch-up.
type CatchUp struct {
	IsActive bool
	streams  map[mesh.Peer]bool
}

// IsNew reports whether this disk has sent the event id in this run, or in an earlier one of the same catch-up.
// Every own event that the disk lacked precedes such an event.
func (c CatchUp) IsNew(id message.ID) bool { return c.streams[id.Sender] }

// MayActOn reports whether an automatic message may follow from the event id.
func (c CatchUp) MayActOn(id message.ID) bool { return !c.IsActive || c.IsNew(id) }

type catchUpState struct {
	CatchUp
	hasBegun        bool // in this run
	isCaughtUp      bool // see caughtUpKey
	contactDuration time.Duration
	// hasAnswered holds the peers whose comparison has ended during the catch-up.
	hasAnswered map[mesh.NodeID]bool
}

// GetCatchUp returns the present state. Its end follows the events that the comparisons have brought.
func (r *Replica) GetCatchUp() CatchUp { return r.catchUp.CatchUp }

func (r *Replica) recoverCatchUp() {
	restoreID := r.config.Store.GetRestoreID()
	caughtUpID, err := r.config.Store.Get(caughtUpKey)
	if r.catchUp.isCaughtUp = err == nil && bytes.Equal(caughtUpID, restoreID); r.catchUp.isCaughtUp {
		return
	}
	if _, err := r.config.Store.Get(adoptedKey); restoreID != nil || err == nil {
		r.beginCatchUp()
	}
}

// addStream replaces the map, which snapshots share.
func (c *CatchUp) addStream(sender mesh.Peer) {
	if c.streams[sender] {
		return
	}
	streams := map[mesh.Peer]bool{sender: true}
	maps.Copy(streams, c.streams)
	c.streams = streams
}

func (r *Replica) beginCatchUp() {
	r.catchUp.IsActive, r.catchUp.hasBegun, r.catchUp.hasAnswered = true, true, map[mesh.NodeID]bool{}
	for _, peer := range r.listCatchUpPeers() {
		r.schedule(peer, 0)
	}
}

// detectLostEvent takes each new event. An attested event may be one that an earlier release did not store.
func (r *Replica) detectLostEvent(step *input) {
	if added := step.record; step.peer != 0 && !r.catchUp.hasBegun && added.Witness == 0 && !r.catchUp.IsNew(added.ID) && r.GetViewpoint().IsOwn(added.GetAuthor()) {
		r.beginCatchUp()
	}
}

// listCatchUpPeers returns the handhelds that must have been asked before catchUpTimeout can end the catch-up.
func (r *Replica) listCatchUpPeers() []mesh.NodeID {
	if r.isPost(r.self) {
		return r.listOtherHandhelds()
	}
	return r.config.GetRoster().ListCommandPosts()
}

func (r *Replica) listOtherHandhelds() []mesh.NodeID {
	return slices.DeleteFunc(event.ListMembers(r.config.GetRoster(), event.All), func(id mesh.NodeID) bool { return id == r.self })
}

// recordComparison takes the end of each session.
func (r *Replica) recordComparison(ended *session) {
	c := &r.catchUp
	if c.IsActive {
		c.hasAnswered[ended.peer] = c.hasAnswered[ended.peer] || !ended.hasFailed
	}
	switch {
	case ended.hasFailed:
	case r.isPost(ended.peer), c.IsActive && !slices.ContainsFunc(r.listOtherHandhelds(), func(id mesh.NodeID) bool { return !c.hasAnswered[id] }):
		r.endCatchUp(true)
	case r.isPost(r.self):
		r.enqueue(input{done: func() { // the session's events may begin a catch-up
			if !c.IsActive {
				r.endCatchUp(true)
			}
		}})
	}
}

// advanceCatchUp runs once in each idleInterval.
func (r *Replica) advanceCatchUp() {
	c := &r.catchUp
	if !c.IsActive || !r.repair.hasLink && len(r.config.Network.ListDirectPeers()) == 0 {
		return
	}
	isUnasked := func(id mesh.NodeID) bool {
		_, isAsked := c.hasAnswered[id]
		return !isAsked && (r.repair.hasLink || r.isNearby(id))
	}
	if c.contactDuration += idleInterval; c.contactDuration >= catchUpTimeout && !slices.ContainsFunc(r.listCatchUpPeers(), isUnasked) {
		r.endCatchUp(r.isPost(r.self) && slices.Contains(slices.Collect(maps.Values(c.hasAnswered)), true))
	} else if c.contactDuration >= catchUpTimeout {
		for _, peer := range slices.DeleteFunc(slices.Clone(r.listCatchUpPeers()), func(id mesh.NodeID) bool { return !isUnasked(id) }) {
			if !r.repair.sessions.Has(peer) && !r.repair.dueAt.Has(peer) { // it was enrolled during the catch-up
				r.schedule(peer, 0)
			}
		}
	}
}

// endCatchUp takes effect after the queued events. Unless isComplete, the next start begins another catch-up.
func (r *Replica) endCatchUp(isComplete bool) {
	c := &r.catchUp
	isFirst := isComplete && !c.isCaughtUp
	c.isCaughtUp = c.isCaughtUp || isComplete
	if !isFirst && !c.IsActive && (c.hasBegun || r.queue.countBacklog() == 0) { // a queued event may begin one
		return
	}
	r.enqueue(input{
		apply: func(t *transaction) {
			if isFirst {
				t.writes.Set(caughtUpKey, store.Operation{Key: caughtUpKey, Value: append([]byte{}, r.config.Store.GetRestoreID()...)})
			}
		},
		done: func() { c.IsActive = false },
	})
}
