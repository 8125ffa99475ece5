package replica

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// The space of a log is its own size and the store's unused bytes. From evictionShare of it, a rescuer's log evicts events
	// down to targetShare, and from fullShare it defers new ones. Pictures yield earlier, at half of their space.
	targetShare, evictionShare, fullShare = 1.0 / 2, 2.0 / 3, 3.0 / 4
	// minSpaceBytes keeps a small log whole on a disk that other data has filled.
	minSpaceBytes = 2 << 20
	// indexBytes estimates the keys, items and links of an event, and incidentBytes what its incident takes besides a copy of the body.
	indexBytes, incidentBytes = 200, 600
	// EvictionInterval is the least time between two searches for evictable events.
	EvictionInterval = 10 * time.Second
)

// retention bounds the log of a handheld that is no command post.
type retention struct {
	sizeBytes int64 // estimated, with the incidents
	// writtenBytes is the part of sizeBytes that the store's unused bytes already reflect.
	writtenBytes  int64
	writtenCursor uint64 // Replica.lastCursor as of the latest successful write
	// confirmedCursor is the event.Record.Cursor up to which a comparison has found the own events on a command post's disk.
	confirmedCursor uint64
	// needsConfirmation is set if an event was kept only because it follows confirmedCursor.
	needsConfirmation bool
	isSweeping        bool
}

// estimateBytes returns 0 for nil.
func (s *storedEvent) estimateBytes() int64 {
	switch {
	case s == nil:
		return 0
	case s.Kind == event.KindMayday || s.Kind == event.KindSighting || s.Kind == event.KindMessage:
		return int64(indexBytes + len(s.Signed) + 2*len(s.Body) + incidentBytes)
	}
	return int64(indexBytes + len(s.Signed) + len(s.Body))
}

func (r *Replica) getShareBytes(share float64) int64 {
	return int64(share * float64(max(minSpaceBytes, r.retention.writtenBytes+r.config.Store.GetUnusedBytes())))
}

func (r *Replica) exceedsShare(share float64, addedBytes int64) bool {
	return r.retention.sizeBytes+addedBytes > r.getShareBytes(share) && !r.isPost(r.self)
}

func (r *Replica) isFull() bool { return r.exceedsShare(fullShare, 0) }

// getExcessBytes returns how much should be evicted. A store that refuses writes would refuse the tombstones too.
func (r *Replica) getExcessBytes() int64 {
	if r.writeErr != nil || !r.exceedsShare(evictionShare, 0) {
		return 0
	}
	return r.retention.sizeBytes - r.getShareBytes(targetShare)
}

// isDeferrable reports whether the full log of the handheld holder leaves record to a later repair. It takes everything
// that is assigned, and the urgent messages and likely findings that fit the store's urgent reserve.
func (t *transaction) isDeferrable(record *event.Record, holder mesh.NodeID) bool {
	if !slices.Contains([]event.Kind{event.KindSighting, event.KindGround, event.KindMessage}, record.Kind) || record.GetAuthor() == holder {
		return false
	}
	isUrgent := len(record.Body) <= store.MaxUrgentBytes && (record.Kind == event.KindMessage || record.Kind == event.KindSighting && isLikely(record.Body))
	return !isUrgent && !t.hasAssignment(record.ID)
}

func isLikely(reportBody []byte) bool {
	var report client.SurvivorReport
	_ = json.Unmarshal(reportBody, &report) // the fold also uses the valid fields of an invalid body
	if len(report.People) > 0 {
		return slices.ContainsFunc(report.People, func(person client.Person) bool {
			return cmp.Or(person.Probability, person.Confidence) >= fold.AlarmProbability
		})
	}
	return report.GetProbability() >= fold.AlarmProbability
}

// hasAssignment reports whether a decision that is no closure gives the root id an assignee.
func (t *transaction) hasAssignment(id message.ID) bool {
	return slices.ContainsFunc(t.listLinked(id.String()), func(status *storedEvent) bool {
		return status.AssigneeAddress != "" && status.Status != client.ResponseClosed
	})
}

// hasCopyAtPost reports whether a command post can supply stored again. The author of another event keeps it until then.
// Searched ground also waits for the post, because no incident would show its loss.
func (t *transaction) hasCopyAtPost(stored *storedEvent) bool {
	isOwn := stored.GetAuthor() == t.replica.self
	if !event.IncludesPosts(stored.Scopes) || isOwn && stored.Witness != 0 { // the cursor of an imported event says nothing about its arrival
		return false
	}
	isUnconfirmed := (isOwn || stored.Kind == event.KindGround) && stored.Cursor > t.replica.retention.confirmedCursor
	t.needsConfirmation = t.needsConfirmation || isUnconfirmed
	return !isUnconfirmed
}

// EndedIncident is a finding or an urgent message that is closed or withdrawn.
type EndedIncident struct {
	RootIDs   []message.ID
	ActionIDs []message.ID // that the fold had
}

// Evict replaces the roots of ended with tombstones, and reports each as a Change. It does nothing if the incident has a
// further action, or a root that may have no other copy.
func (r *Replica) Evict(ended EndedIncident, done func(freedBytes int64, err error)) {
	var freedBytes int64
	r.enqueue(input{apply: func(t *transaction) {
		previousBytes := t.addedBytes
		t.evictIncident(ended)
		freedBytes = previousBytes - t.addedBytes
	}, done: func() {
		r.scheduleSweep()
		done(freedBytes, nil)
	}, onError: func(err error) { done(0, err) }, isIndependent: true})
}

func (t *transaction) evictIncident(ended EndedIncident) {
	var roots []*storedEvent
	for _, id := range ended.RootIDs {
		root := t.getEvent(id)
		if root == nil || !t.hasCopyAtPost(root) || slices.ContainsFunc(t.listLinked(id.String()), func(status *storedEvent) bool {
			return status.Kind == event.KindAction && !slices.Contains(ended.ActionIDs, cmp.Or(status.ActionID, status.ID))
		}) {
			return
		}
		roots = append(roots, root)
	}
	for _, root := range roots {
		t.news = append(t.news, &input{record: t.evictEvent(root).Record})
	}
}

// withdrawsJobs takes the body of an event.KindGround.
func withdrawsJobs(coverageBody []byte) bool {
	var coverage client.Coverage
	_ = json.Unmarshal(coverageBody, &coverage) // the fold also uses the valid fields of an invalid body
	return len(coverage.WithdrawnJobIDs) > 0
}

// isUnused reports whether no incident of a rescuer depends on stored: searched ground, a replaced edit, or a status event without a root.
// A withdrawal of ground stays while its scan may still arrive, which would then read as searched.
func (t *transaction) isUnused(stored *storedEvent) bool {
	switch {
	case stored.Kind == event.KindGround:
		return !withdrawsJobs(stored.Body)
	case stored.Has(event.Register):
		linkedIDs := t.listLinkedIDs(stored.GetTopic())
		return len(linkedIDs) > 0 && !slices.Contains(linkedIDs, stored.ID) && t.listLinked(stored.ID.String()) == nil
	case !stored.IsDecision() && stored.Kind != event.KindWithdrawal:
		return false
	}
	return !slices.ContainsFunc(t.listLinked(stored.GetTopic()), func(root *storedEvent) bool { return concerns(&stored.Event, &root.Event) }) &&
		!slices.ContainsFunc(stored.Names, func(id message.ID) bool {
			root := t.getEventOrTombstone(id)
			return root != nil && !root.isTombstone() || root == nil && (stored.Kind == event.KindWithdrawal || t.hasAssignment(id)) // see fold.KindReference
		})
}

// scheduleSweep starts a pass over all events that evicts the unused ones.
func (r *Replica) scheduleSweep() {
	if !r.retention.isSweeping {
		r.retention.isSweeping = true
		r.config.After(EvictionInterval, func() { r.continueSweep(eventPrefix) })
	}
}

func (r *Replica) continueSweep(startKey string) {
	var ids []message.ID
	var readCount int
	nextKey := startKey
	for stored, err := range r.config.Store.Read(store.KeyRange{Prefix: eventPrefix, Start: startKey, IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) || readCount == maxBatchCount {
			break
		}
		if nextKey, readCount = stored.Key+"\x00", readCount+1; len(stored.Value) > 0 && stored.Value[0] != tombstoneMarker {
			ids = append(ids, event.ReadID(wire.NewReader([]byte(stored.Key[len(eventPrefix):]))))
		}
	}
	r.enqueue(input{apply: func(t *transaction) {
		for _, id := range ids {
			if stored := t.getEvent(id); stored != nil && t.isUnused(stored) && t.hasCopyAtPost(stored) {
				t.evictEvent(stored)
			}
		}
	}, done: func() {
		if readCount == maxBatchCount && r.writeErr == nil {
			r.config.After(busyInterval/2, func() { r.continueSweep(nextKey) })
		} else if r.retention.isSweeping = false; r.getExcessBytes() > 0 {
			r.scheduleSweep()
		}
	}})
}

// commitRetention takes each transaction that is applied.
func (r *Replica) commitRetention(t *transaction) {
	r.retention.sizeBytes += t.addedBytes
	r.retention.needsConfirmation = r.retention.needsConfirmation || t.needsConfirmation
	r.config.Environment.Counters["mission_deferred_events"] += t.deferredCount
	if t.addedBytes > 0 && r.getExcessBytes() > 0 {
		r.scheduleSweep()
	}
	if t.needsRepair {
		for _, post := range r.config.GetRoster().ListCommandPosts() {
			r.schedule(post, idleInterval) // the sets change with the next write
		}
	}
}

// recordWrite takes the state that a write has stored. The incidents of its events are written later, so counting them
// at once would let a burst of events overestimate the space, and fill the store.
func (r *Replica) recordWrite(lastCursor uint64, sizeBytes int64) {
	r.retention.writtenCursor, r.retention.writtenBytes = lastCursor, min(r.retention.writtenBytes, sizeBytes)
	if sizeBytes > r.retention.writtenBytes {
		r.config.After(EvictionInterval, func() { r.retention.writtenBytes = min(sizeBytes, r.retention.sizeBytes) })
	}
}

// IsConfirmed reports whether a comparison of this run has found the own event id on a command post's disk. It reads the store.
func (r *Replica) IsConfirmed(id message.ID) bool {
	stored := r.beginTransaction().getEvent(id)
	return stored != nil && event.IncludesPosts(stored.Scopes) && stored.Cursor <= r.retention.confirmedCursor
}

// confirmEvents takes each session that has ended. One that has found nothing to send shows that the peer has stored every event that it may have.
func (r *Replica) confirmEvents(ended *session) {
	if !ended.hasFailed && !ended.mayHaveSurplus && r.isPost(ended.peer) {
		r.retention.confirmedCursor, r.retention.needsConfirmation = max(r.retention.confirmedCursor, ended.writtenCursor), false
	}
}
