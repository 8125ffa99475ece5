package replica

import (
	"bytes"
	"cmp"
	"errors"
	"hash/fnv"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of the replica. Only the cursor and the own events are resident.
const (
	cursorKey      = "mission/cursor"
	ownPrefix      = "mission/own/"      // event ID: an own event, from the write of its message until that of eventPrefix
	eventPrefix    = "mission/event/"    // event ID: a storedEvent
	linkPrefix     = "mission/link/"     // a topic, or the text of a root's ID: the links to its events or its status events
	audiencePrefix = "mission/audience/" // setID: the audience
	itemPrefix     = "mission/item/"     // setID and setsync.Item: empty
	// ChangePrefix begins the keys of the changes that the subscriber has not stored.
	ChangePrefix = "mission/change/"
	// LossKey is the Change.Key that reports the loss of records together with their keys. The subscriber must then check its own.
	LossKey = ChangePrefix + "false/loss"
)

// The flags of a storedEvent. Format 5 has only the first.
const (
	storedIsAddressed byte = 1 << iota
	storedHasInboxCursor
)

// storedEvent is an event with the sets that list it.
type storedEvent struct {
	*event.Record
	setIDs []setID
	// teamChangeCount is the event.Decision.TeamChangeCount of the present assignment of a root.
	teamChangeCount int
}

func getEventKey(id message.ID) string { return string(event.AppendID(wire.Buffer(eventPrefix), id)) }

func getOwnKey(id message.ID) string { return string(event.AppendID(wire.Buffer(ownPrefix), id)) }

func (s *storedEvent) encode() []byte {
	if s.isTombstone() {
		return s.encodeTombstone()
	}
	flags := storedHasInboxCursor
	if s.IsAddressed {
		flags |= storedIsAddressed
	}
	buffer := event.AppendRecord(make(wire.Buffer, 0, len(s.Signed)+len(s.Body)+80), s.Record, true).
		Int(s.ReceivedAt.UnixMilli()).Int(s.RepeatedAt.UnixMilli()).Uint(s.Cursor).Text(s.Origin).Byte(flags).Uint(s.Cursor - s.InboxCursor).Size(s.teamChangeCount)
	buffer = event.AppendScopes(buffer, s.ImportedScopes).Text(string(s.ImportedBody))
	for _, id := range s.setIDs {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func decodeStored(value []byte) (_ *storedEvent, isValid bool) {
	if len(value) > 0 && value[0] == tombstoneMarker {
		return decodeTombstone(value)
	}
	reader := wire.NewReader(value)
	s := &storedEvent{Record: event.ReadRecord(reader)}
	s.ReceivedAt, s.RepeatedAt = time.UnixMilli(reader.Int()).UTC(), time.UnixMilli(reader.Int()).UTC()
	s.Cursor, s.Origin = reader.Uint(), reader.Text()
	flags := reader.Byte()
	if s.IsAddressed, s.InboxCursor = flags&storedIsAddressed != 0, s.Cursor; flags&storedHasInboxCursor != 0 {
		s.InboxCursor -= reader.Uint()
	}
	s.teamChangeCount, s.ImportedScopes = reader.Size(), event.ReadScopes(reader)
	if body := reader.Text(); body != "" {
		s.ImportedBody = []byte(body)
	}
	for reader.More() {
		s.setIDs = append(s.setIDs, readSetID(reader))
	}
	return s, reader.Err() == nil
}

// keepImported stores what own, this handheld's attestation of the same message, says. See event.Record.ImportedScopes.
func (s *storedEvent) keepImported(own *event.Record) {
	s.ImportedScopes, s.IsAddressed, s.Origin = own.Scopes, true, cmp.Or(s.Origin, own.Origin)
	if len(own.Body) > 0 && !bytes.Equal(own.Body, s.Body) {
		s.ImportedBody = own.Body
	}
	if own.Cursor != 0 && own.Cursor < s.Cursor { // a repair has preceded the import
		s.Cursor, s.InboxCursor, s.ReceivedAt, s.RepeatedAt = own.Cursor, own.Cursor, own.ReceivedAt, own.RepeatedAt
	}
}

// link names an event in the list of a topic or of a root.
type link struct {
	id    message.ID
	clock uint64
	// register is zero, or is equal for the edits that replace each other.
	register uint64
}

// transaction reads the replica and collects changes, which Replica.commit applies. It can be discarded.
type transaction struct {
	replica      *Replica
	events       map[message.ID]*storedEvent // nil for an absent one
	links        map[string][]link
	changedLinks ordered.Map[string, bool]
	changed      ordered.Map[message.ID, *storedEvent]
	writes       ordered.Map[string, store.Operation]
	audiences    []audience // that the replica does not know yet
	news         []*input
	ownIDs       []message.ID
	lastCursor   uint64
	visitCount   int // of links; see maxVisitCount
	hasDamage    bool
	err          error

	addedBytes        int64 // to retention.sizeBytes
	deferredCount     uint64
	needsConfirmation bool // see retention
	needsRepair       bool // it has deleted a tombstone
}

func (r *Replica) beginTransaction() *transaction {
	return &transaction{replica: r, events: map[message.ID]*storedEvent{}, links: map[string][]link{}, lastCursor: r.lastCursor}
}

// get takes a damaged record for an absent one, so that a peer supplies it again.
func (t *transaction) get(key string) (value []byte, isFound bool) {
	for _, operations := range [...]*ordered.Map[string, store.Operation]{&t.writes, &t.replica.unwritten, &t.replica.writing} {
		if operations.Has(key) {
			return operations.Get(key).Value, !operations.Get(key).Delete
		}
	}
	value, err := t.replica.config.Store.Get(key)
	switch {
	case errors.Is(err, store.ErrCorrupt):
		t.hasDamage = true
	case err != nil && !errors.Is(err, store.ErrNotFound):
		t.err = err
	}
	return value, err == nil
}

func (t *transaction) put(key string, value []byte) {
	t.writes.Set(key, store.Operation{Key: key, Value: value, Archive: true})
}

func (t *transaction) delete(key string) {
	t.writes.Set(key, store.Operation{Key: key, Delete: true, Archive: true})
}

// getEventOrTombstone returns nil for an event that the replica lacks.
func (t *transaction) getEventOrTombstone(id message.ID) *storedEvent {
	stored, isRead := t.events[id]
	if !isRead {
		if value, isFound := t.get(getEventKey(id)); isFound {
			if decoded, isValid := decodeStored(value); isValid {
				stored = decoded
			}
		}
		t.events[id] = stored
	}
	return stored
}

func (t *transaction) getLinks(name string) []link {
	links, isRead := t.links[name]
	if !isRead && name != "" {
		value, _ := t.get(linkPrefix + name)
		for reader := wire.NewReader(value); reader.More(); {
			links = append(links, link{event.ReadID(reader), reader.Uint(), reader.Uint()})
		}
		t.links[name] = links
	}
	return links
}

func (t *transaction) listLinkedIDs(name string) (ids []message.ID) {
	for _, entry := range t.getLinks(name) {
		ids = append(ids, entry.id)
	}
	return ids
}

// listLinked returns the events of a topic, or the status events that name a root.
func (t *transaction) listLinked(name string) (linked []*storedEvent) {
	t.visitCount += len(t.getLinks(name))
	for _, entry := range t.getLinks(name) {
		if stored := t.getEvent(entry.id); stored != nil {
			linked = append(linked, stored)
		}
	}
	return linked
}

// addLink reports whether the list name has changed. It keeps only the highest edit of each register.
func (t *transaction) addLink(name string, e *event.Event) bool {
	added := link{id: e.ID, clock: e.Clock}
	if e.Has(event.Register) {
		digest := fnv.New64a()
		digest.Write(event.AppendScopes(wire.Buffer{byte(e.Traits)}.Uint(e.PersonID), e.Scopes))
		for _, id := range e.Names {
			digest.Write(event.AppendID(nil, id))
		}
		added.register = digest.Sum64() | 1
	}
	links := t.getLinks(name)
	t.visitCount += len(links)
	switch index := slices.IndexFunc(links, func(other link) bool {
		return other.id == e.ID || added.register != 0 && other.register == added.register
	}); {
	case name == "":
		return false
	case index < 0:
		links = append(links, added)
	case cmp.Or(cmp.Compare(added.clock, links[index].clock), event.CompareIDs(added.id, links[index].id)) > 0:
		links[index] = added
	default:
		return false
	}
	t.links[name] = links
	t.changedLinks.Set(name, true)
	return true
}

// putLinks encodes each list that addLink has changed.
func (t *transaction) putLinks() {
	for name := range t.changedLinks.All() {
		var buffer wire.Buffer
		for _, entry := range t.links[name] {
			buffer = event.AppendID(buffer, entry.id).Uint(entry.clock).Uint(entry.register)
		}
		t.put(linkPrefix+name, buffer)
	}
}

// isAcceptable reports whether the author of added may send it, and whether it is complete.
func (r *Replica) isAcceptable(added *event.Record) bool {
	isByPost := r.config.GetRoster().GetContact(added.GetAuthor()).IsCommandPost && added.Phone == ""
	isForeign := added.IsInherited() && !r.config.GetRoster().IsPredecessor(event.ParseScope(added.Key).Handheld, added.GetAuthor())
	return (isByPost || !added.IsDecision()) && !isForeign && (added.Body != nil || added.Has(event.Status))
}

// issueCursor returns the next event.Record.Cursor. Deliveries, repairs and own events share this one counter.
func (t *transaction) issueCursor(inboxCursor uint64) uint64 {
	t.lastCursor = max(t.lastCursor+1, inboxCursor)
	return t.lastCursor
}

// addEvent stores the event of step, or what this replica lacks of it.
func (t *transaction) addEvent(step *input) {
	r, added := t.replica, *step.record
	if step.isOwn {
		t.ownIDs = append(t.ownIDs, added.ID)
		t.writes.Set(getOwnKey(added.ID), store.Operation{Key: getOwnKey(added.ID), Delete: true})
	}
	if !r.isAcceptable(&added) {
		return
	}
	stored, isNew := t.getEventOrTombstone(added.ID), true
	previousBytes := stored.estimateBytes()
	switch {
	case stored.isTombstone():
		if step.audience != nil {
			t.writeItem(stored, *step.audience)
		}
		return
	case stored == nil && !step.isImported && r.exceedsShare(fullShare, t.addedBytes) && t.isDeferrable(&added, r.self):
		t.deferredCount++
		return
	case stored == nil:
		if added.Kind == event.KindMayday && added.Origin == "" && r.GetViewpoint().IsOwn(added.GetAuthor()) {
			added.Origin = added.Key
		}
		if added.InboxCursor = cmp.Or(added.InboxCursor, added.Cursor, r.inboxCursor+1); added.Cursor == 0 { // an imported event keeps its cursor
			added.Cursor = t.issueCursor(added.InboxCursor)
		}
		stored, t.lastCursor = &storedEvent{Record: &added}, max(t.lastCursor, added.Cursor)
	case !r.isTrusted(&stored.Event) && r.isTrusted(&added.Event): // only a trusted version can be passed on
		previous := *stored.Record
		if stored.Event, stored.Signed, stored.Body = added.Event, added.Signed, added.Body; previous.Witness == r.self {
			stored.keepImported(&previous)
		}
	case added.Witness == r.self && stored.Witness != r.self && stored.ImportedScopes == nil:
		stored.keepImported(&added)
	case stored.Body == nil && added.Body != nil && stored.MatchesBody(added.Body):
		stored.Body, stored.Cursor = added.Body, t.issueCursor(cmp.Or(added.InboxCursor, r.inboxCursor+1))
	case added.IsAddressed && !stored.IsAddressed && !event.Intersects(r.getMembership(r.self).Past, stored.Scopes...):
		stored.IsAddressed = true
	default:
		isNew = false
	}
	if isNew {
		t.events[added.ID], t.news = stored, append(t.news, step)
		t.changed.Set(added.ID, stored)
		t.addedBytes += stored.estimateBytes() - previousBytes
		t.recallRelated(&stored.Event)
		t.indexEvent(stored)
	}
	// A peer may have derived a set from events that this replica lacks, and witnesses infer different scopes.
	// Keeping the event in that set makes the two sets equal. Only an assignment's set can lose an event.
	if via := step.audience; via != nil && (via.isStatus && stored.Has(event.Status) || !via.isStatus && added.Body != nil && stored.Body != nil && (stored.Witness != 0 || stored.isInSet(*via))) {
		t.writeItem(stored, *via)
		if stored.Witness != 0 && !stored.Has(event.Status) { // via may be the set of an assignment that has ended
			t.indexRoot(stored, nil)
		}
	}
}

// indexEvent makes the links and sets show stored, and reports whether a link was missing.
func (t *transaction) indexEvent(stored *storedEvent) (isChanged bool) {
	isChanged = t.addLink(stored.GetTopic(), &stored.Event)
	for _, id := range stored.ListSubjects() {
		isChanged = t.addLink(id.String(), &stored.Event) || isChanged
	}
	if stored.PositionID != (message.ID{}) {
		isChanged = t.addLink(getPositionLink(stored.PositionID), &stored.Event) || isChanged
	}
	isLinkedUpdate := stored.Kind == event.KindUpdate && stored.ActionID != message.ID{} && stored.PositionID == message.ID{} // that of a finding has no position event
	if (stored.IsExtension() || isLinkedUpdate) && !stored.Has(event.Batch) {
		isChanged = t.addLink(getExtensionLink(stored.ActionID), &stored.Event) || isChanged
	}
	t.listImportedAction(stored)
	t.adoptReportedActions(stored)
	own := newAudience(&stored.Event, stored.Scopes)
	if stored.Body != nil {
		t.addItem(stored, own)
	}
	if !stored.Has(event.Status) {
		t.indexRoot(stored, nil)
		return isChanged
	}
	t.addItem(stored, own.toStatus(&stored.Event))
	rootIDs := slices.Clone(stored.ListSubjects())
	var previous *event.Event
	for _, root := range t.listHeaders(stored.GetTopic()) {
		switch {
		case !concerns(&stored.Event, root):
		case len(t.getLinks(root.ID.String())) > 0: // it may have assignees
			rootIDs = append(rootIDs, root.ID)
		case previous == nil || !slices.Equal(previous.Scopes, root.Scopes):
			previous = root
			t.addStatusItem(stored, newAudience(root, root.Scopes))
		}
	}
	for _, id := range rootIDs {
		if root := t.getEvent(id); root != nil && !root.Has(event.Status) {
			t.indexRoot(root, stored)
		}
	}
	return isChanged
}

// getPositionLink names the list of the status events that refer to the position event id.
func getPositionLink(id message.ID) string { return "at/" + id.String() }

// getExtensionLink names the list of the extensions and updates of the action id. Their sightings are one finding, also on a handheld that lacks that action.
func getExtensionLink(id message.ID) string { return "extends/" + id.String() }

// concerns takes two events of one topic.
func concerns(status, root *event.Event) bool {
	return status.Has(event.Status) && !root.Has(event.Status) && (status.Kind != event.KindCancellation || status.Cancels(root)) &&
		(status.Kind != event.KindMove || root.Clock < status.Clock)
}

// indexRoot upholds two invariants. Whoever may hold root, or was ever assigned to it, may have its status events.
// Its body goes beyond its scopes only to its present assignee.
// Unless added is nil, they hold for all status events but that one.
func (t *transaction) indexRoot(root, added *storedEvent) {
	statuses := t.listLinked(root.ID.String())
	own := newAudience(&root.Event, root.Scopes)
	var winner *event.Record
	grants := map[string]audience{}
	var addresses, assignees []string
	for _, status := range statuses {
		if !status.IsDecision() {
			continue
		}
		if status.Kind == event.KindAction && (winner == nil || event.Compare(&status.Event, &winner.Event) > 0) {
			winner = status.Record
		}
		if status.TeamChangeCount > root.teamChangeCount {
			root.teamChangeCount = status.TeamChangeCount
			t.changed.Set(root.ID, root)
		}
		if address := status.AssigneeAddress; address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
			if grant, isNeeded := own.grantTo(event.ParseScope(address)); isNeeded {
				grants[address], assignees = grant, append(assignees, address)
			}
		}
	}
	unindexed := []*storedEvent{added}
	if added == nil || added.AssigneeAddress != "" && !slices.ContainsFunc(statuses, func(other *storedEvent) bool { return other != added && other.AssigneeAddress == added.AssigneeAddress }) {
		unindexed = slices.Concat(statuses, t.listTopicStatuses(&root.Event))
	}
	for _, status := range unindexed {
		if status.Kind != event.KindUpdate || status.Has(event.End) || !event.IncludesPosts(own.scopes) { // only those who serve an assignee need its other updates
			t.addStatusItem(status, own)
		}
		for _, address := range assignees {
			t.addStatusItem(status, grants[address])
		}
	}
	for _, address := range assignees {
		grant := grants[address]
		if slices.ContainsFunc(statuses, func(status *storedEvent) bool {
			return slices.Equal(grants[status.AssigneeAddress].scopes, grant.scopes) && status.Grants(root.ID, winner)
		}) {
			t.addItem(root, grant)
		} else {
			t.removeItem(root, grant)
		}
	}
}

// addStatusItem gives status to the members of readers, unless its own scopes include them.
func (t *transaction) addStatusItem(status *storedEvent, readers audience) {
	if !newAudience(&status.Event, status.Scopes).includes(readers) {
		t.addItem(status, readers.toStatus(&status.Event))
	}
}

func (s *storedEvent) isInSet(members audience) bool {
	return slices.Contains(s.setIDs, members.getID())
}

func (t *transaction) addItem(stored *storedEvent, members audience) {
	if (!stored.isInSet(members) || t.replica.sets.isListed && t.replica.sets.byID[members.getID()] == nil) && t.replica.isTrusted(&stored.Event) {
		t.writeItem(stored, members)
	}
}

func (t *transaction) writeItem(stored *storedEvent, members audience) {
	id := members.getID()
	if !slices.Contains(stored.setIDs, id) {
		stored.setIDs = append(stored.setIDs, id)
		t.changed.Set(stored.ID, stored)
	}
	if key := audiencePrefix + string(id[:]); t.replica.sets.byID[id] == nil && !t.writes.Has(key) {
		t.audiences = append(t.audiences, members)
		t.put(key, members.appendTo(nil))
	}
	t.put(getItemKey(id, newItem(&stored.Event)), []byte{})
}

func (t *transaction) removeItem(stored *storedEvent, members audience) {
	if index := slices.Index(stored.setIDs, members.getID()); index >= 0 {
		t.delete(getItemKey(stored.setIDs[index], newItem(&stored.Event)))
		stored.setIDs = slices.Delete(stored.setIDs, index, index+1)
		t.changed.Set(stored.ID, stored)
	}
}

// listRelated returns the events of ids and all that are folded with them. It follows a batch's action only if that is among ids.
func (t *transaction) listRelated(ids []message.ID) (related []*event.Record) {
	pending, seedCount := slices.Clone(ids), len(ids)
	isVisited, isListed := map[message.ID]bool{}, map[string]bool{}
	byOriginal := map[string]map[message.ID][]message.ID{} // by topic
	follow := func(name string) {
		if !isListed[name] {
			isListed[name], pending = true, append(pending, t.listLinkedIDs(name)...)
		}
	}
	for index := 0; index < len(pending); index++ {
		id := pending[index]
		if isVisited[id] {
			continue
		}
		isVisited[id] = true
		stored := t.getEventOrTombstone(id)
		if stored == nil {
			follow(id.String())
			continue
		}
		related = append(related, stored.Record)
		switch {
		case stored.Kind == event.KindSighting: // the other sightings of its job, which a program may give to all, are folded apart
			topic := stored.GetTopic()
			if byOriginal[topic] == nil {
				byOriginal[topic] = t.groupByOriginal(topic)
				pending = append(pending, byOriginal[topic][message.ID{}]...)
			}
			pending = append(append(pending, stored.Names...), byOriginal[topic][id]...)
		case stored.Kind != event.KindWithdrawal || index < seedCount:
			follow(stored.GetTopic())
		}
		switch {
		case stored.isTombstone(): // shows the subscriber that the root is evicted, and not damaged
		case stored.Has(event.Status):
			if !stored.Has(event.Batch) || stored.IsExtension() || index < seedCount {
				pending = append(pending, stored.ListSubjects()...)
			}
			if stored.PositionID != (message.ID{}) {
				pending = append(pending, stored.PositionID)
			}
			if stored.IsExtension() {
				pending = append(pending, stored.ActionID)
			}
			if stored.IsDecision() { // an extension may share no root with its action, or with an update
				follow(getExtensionLink(cmp.Or(stored.ActionID, id)))
			}
		case stored.Kind == event.KindPosition:
			follow(getPositionLink(id))
			if stored.Has(event.Returning) { // it can join two incidents, also ended ones
				follow(event.GetMaydayTopic(stored.GetAddress()))
			}
		case stored.Kind == event.KindMayday || stored.Kind == event.KindMessage:
			follow(event.GetPositionTopic(stored.GetAddress()))
			fallthrough
		case stored.Kind != event.KindMarker:
			follow(id.String())
		}
	}
	return related
}
