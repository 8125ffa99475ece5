package incident

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of formats 1 to 4. Those of the first format were not archived.
const (
	firstIncidentPrefix, firstThumbnailPrefix = "console/incident/", "console/thumbnail/"
	secondRecordPrefix, secondEarlyPrefix     = "console/record/", "console/early/"
	legacyPicturePrefix                       = "console/picture/"
	legacySummaryKey                          = "incident/summary"
	legacyRecordPrefix, legacyCoveragePrefix  = "incident/record/", "incident/coverage/"
	legacyMaydayOrderPrefix                   = "service/mayday/"
)

// derivedSequence is added to the sequence number of a message for the ID of an event whose own message ID was not stored.
// Every handheld that imports the incident thus gives that event the same ID.
const derivedSequence = 1 << 60

// importer turns the incidents of formats 1 to 4 into events under their old IDs. This handheld signs them as their
// witness. Their scopes have only those who are known to have been addressed.
type importer struct {
	log    *Log
	ctx    context.Context
	roster *roster.Roster
	self   roster.Contact
	format int

	originals  map[string]message.Content // the maydays and urgent texts of the inbox and the outbox, by ID
	earlyEdits map[string][]editTimes     // of the edits that arrived before they were sent, by marker ID
	sentScopes map[string][]event.Scope   // of the outbox's messages and latest marker edits, by incident ID
	activeIDs  map[string][]message.ID    // of the maydays that are not cancelled, by address
	replaced   ordered.Map[string, []*legacyIncident]
	// actions holds the actions until the end, because the closure of a batch is stored with each of its findings.
	actions ordered.Map[message.ID, *importedAction]
	events  []*event.Record
}

type importedAction struct {
	record *event.Record
	body   client.Response
}

// importRecords runs until the log has a summary. The old records are deleted in the write of that summary, which follows
// those of the events, so an interrupted import begins again.
func (l *Log) importRecords(ctx context.Context) error {
	m := &importer{
		log: l, ctx: ctx, roster: l.viewpoint.Roster, self: l.handheld.GetContact(),
		originals: map[string]message.Content{}, earlyEdits: map[string][]editTimes{}, sentScopes: map[string][]event.Scope{},
		activeIDs: map[string][]message.ID{},
	}
	var legacySummary struct {
		OutboxSequence uint64 `json:"outbox_sequence"`
		Format         int    `json:"format"`
	}
	type orderedKey struct {
		key      string
		revision uint64
	}
	var recordKeys []orderedKey
	var deletions []store.Operation
	for _, prefix := range []string{"console/", "incident/", legacyMaydayOrderPrefix} {
		err := l.handheld.VisitRecords(ctx, prefix, func(stored service.Record) error {
			isResident := prefix == legacyMaydayOrderPrefix || strings.HasPrefix(stored.Key, firstIncidentPrefix) || strings.HasPrefix(stored.Key, firstThumbnailPrefix)
			deletions = append(deletions, store.Operation{Key: stored.Key, Delete: true, Archive: !isResident})
			var order legacyIncident
			if stored.Key == legacySummaryKey {
				_ = json.Unmarshal(stored.Value, &legacySummary) // without it, the whole outbox is imported
			} else if slices.ContainsFunc([]string{firstIncidentPrefix, secondRecordPrefix, secondEarlyPrefix, legacyRecordPrefix, legacyCoveragePrefix}, func(prefix string) bool { return strings.HasPrefix(stored.Key, prefix) }) {
				_ = json.Unmarshal(stored.Value, &order) // importKey reports damage
				recordKeys = append(recordKeys, orderedKey{stored.Key, cmp.Or(order.Revision, order.Cursor)})
				if order.Kind == fold.KindMayday && order.State == fold.StateActive {
					address := cmp.Or(order.Address, order.SenderID.String())
					m.activeIDs[address] = appendDistinct(m.activeIDs[address], event.ParseIDs(append(order.MessageIDs, order.ID)...)...)
				}
			}
			return checkReadable(stored)
		})
		if err != nil {
			return err
		}
	}
	m.format = legacySummary.Format
	unapplied, err := m.readOutbox(legacySummary.OutboxSequence)
	if err == nil && recordKeys != nil && m.format < 4 {
		err = m.readInbox()
	}
	slices.SortStableFunc(recordKeys, func(a, b orderedKey) int { return cmp.Compare(a.revision, b.revision) })
	for index := 0; err == nil && index < len(recordKeys); index++ {
		if err = m.importKey(recordKeys[index].key); err == nil && len(m.events) >= maxFoldedCount {
			err, m.events = l.handheld.ImportEvents(ctx, m.events), nil
		}
	}
	if err != nil {
		return fmt.Errorf("import the incidents of an earlier release: %w", err)
	}
	for _, records := range m.replaced.All() { // the later mayday is lost
		for _, record := range records {
			record.State = fold.StateCancelled
			m.importMaydays(record, nil)
		}
	}
	for _, action := range m.actions.All() {
		action.body.MessageIDs = event.FormatIDs(action.record.Names)
		action.record.Body, action.record.Scopes = encodeBody(action.body), event.NormalizeScopes(action.record.Scopes)
		m.events = append(m.events, action.record)
	}
	if m.events = append(m.events, unapplied...); len(m.events) > 0 {
		err = l.handheld.ImportEvents(ctx, m.events)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := 0; err == nil && index < len(deletions); index++ {
		l.unwritten[deletions[index].Key] = deletions[index]
	}
	return err
}

// encodeBody does not escape HTML, so that a body is about as large as its message was.
func encodeBody(body any) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(body) // every value was decoded from JSON
	return buffer.Bytes()
}

// readOutbox returns the events of the messages of an earlier release that its log had not applied.
func (m *importer) readOutbox(appliedSequence uint64) (unapplied []*event.Record, _ error) {
	for beforeID, hasMore := "", true; hasMore; {
		page, hasEarlier, err := m.log.handheld.ListAllMessages(m.ctx, beforeID, readChunkLength)
		if err != nil {
			return nil, fmt.Errorf("read the outbox: %w", err)
		}
		for _, sent := range page { // newest first
			e, body, isEvent := event.DescribeLegacy(m.roster, m.self, message.Delivery{ID: sent.ID, Content: sent.Content, SentAt: sent.SentAt})
			if !isEvent || sent.Event != nil || sent.State == message.Rejected {
				continue
			}
			e.Scopes = m.listSentScopes(sent, &e)
			key := sent.ID.String()
			if e.Kind == event.KindMarker {
				key = fold.MarkerPrefix + e.Key
			}
			if m.sentScopes[key] == nil {
				m.sentScopes[key] = e.Scopes
			}
			m.recordOriginal(sent.ID, sent.Content)
			if sent.ID.Sequence > appliedSequence {
				unapplied = append(unapplied, &event.Record{Event: e, Body: body, ReceivedAt: sent.SentAt.UTC(), Origin: service.ParseOrigin(sent.IdempotencyKey)})
			}
		}
		beforeID, hasMore = getLast(page).ID.String(), hasEarlier
	}
	slices.Reverse(unapplied)
	return unapplied, nil
}

// listSentScopes infers the groups of a message from its recipients.
func (m *importer) listSentScopes(sent message.Status, e *event.Event) []event.Scope {
	if sent.Channel != "" {
		sent.Groups = []string{client.AddressTeamPrefix + sent.Channel}
	}
	if slices.ContainsFunc(sent.Recipients, func(id mesh.NodeID) bool {
		contact := m.roster.GetContact(id)
		isTeamText := e.Kind == event.KindMessage && sent.Channel != "" && event.NewTeamScope(sent.Channel) == event.NewTeamScope(contact.Team)
		return contact.IsCommandPost && !isTeamText && !slices.ContainsFunc(sent.RecipientPhones, func(phone message.Phone) bool { return phone.Handheld == id })
	}) {
		sent.Groups = append(sent.Groups, client.AddressCommandPost)
	}
	return event.ListRequestScopes(m.roster, m.self.ID, sent.Request, e)
}

func (m *importer) recordOriginal(id message.ID, content message.Content) {
	if content.ContentType == client.ContentTypeMayday {
		m.originals[id.String()] = message.Content{Channel: content.Channel, Body: slices.Clone(content.Body)}
	} else if content.Urgent {
		m.originals[id.String()] = message.Content{Channel: content.Channel}
	}
}

func (m *importer) readInbox() error {
	for cursor, hasMore := uint64(0), true; hasMore; {
		page, err := m.log.handheld.ReadAllDeliveries(m.ctx, cursor, readChunkLength, 0)
		if err != nil {
			return fmt.Errorf("read the inbox: %w", err)
		}
		for _, delivery := range page.Deliveries {
			var marker client.Marker
			if delivery.ContentType == client.ContentTypeMarker && delivery.SentAt.After(delivery.ReceivedAt) && json.Unmarshal(delivery.Body, &marker) == nil {
				m.earlyEdits[fold.MarkerPrefix+marker.UID] = append(m.earlyEdits[fold.MarkerPrefix+marker.UID], editTimes{delivery.SentAt, delivery.ReceivedAt})
			}
			m.recordOriginal(delivery.ID, delivery.Content)
		}
		cursor, hasMore = page.NextCursor, page.HasMore
	}
	return nil
}

func (m *importer) importKey(key string) error {
	values, err := m.log.readValues(m.ctx, []string{key})
	if err != nil {
		return err
	}
	record := &legacyIncident{}
	var ground storedGround
	var target any = record
	if id, isEarly := strings.CutPrefix(key, secondEarlyPrefix); isEarly {
		record.Kind, record.MessageIDs, target = fold.KindReference, []string{id}, &record.Actions
	} else if strings.HasPrefix(key, legacyCoveragePrefix) {
		target = &ground
	}
	if err := json.Unmarshal(values[0], target); err != nil {
		m.log.logger.Error("a record of an earlier release is damaged", "key", key, "error", err)
		return nil
	}
	if strings.HasPrefix(key, firstIncidentPrefix) {
		record.upgradeFirstFormat()
	}
	if m.format < 4 {
		m.upgradeThirdFormat(record)
	}
	switch record.Kind {
	case fold.KindMayday:
		if earlier := m.replaced.Get(record.Address); record.State == stateReplaced {
			m.replaced.Set(record.Address, append(earlier, record))
		} else {
			m.replaced.Delete(record.Address)
			m.importMaydays(record, earlier)
		}
	case fold.KindSurvivor:
		err = m.importSightings(record)
	case fold.KindMarker:
		m.importMarker(record)
	case fold.KindMessage:
		m.importMessage(record)
	case fold.KindReference:
		m.importReference(record)
	default:
		for _, id := range event.ParseIDs(strings.TrimPrefix(key, legacyCoveragePrefix)) {
			m.addEvent(record, ground.Sender, event.Event{ID: id, Kind: event.KindGround, Traits: event.Bulk}, encodeBody(ground.Coverage))
		}
	}
	return err
}

// listScopes returns those of a root of record by author.
func (m *importer) listScopes(record *legacyIncident, author event.Scope) []event.Scope {
	scopes := []event.Scope{author}
	if !record.IsPrivate {
		scopes = append(scopes, event.Posts)
	}
	if record.Readers == nil && (record.IsPrivate || !m.self.IsCommandPost) {
		scopes = append(scopes, event.NewHandheldScope(m.self.ID))
	}
	for _, phone := range record.Readers {
		scopes = append(scopes, event.NewPersonScope(m.self.ID, phone))
	}
	for _, person := range record.Addressees {
		scopes = append(scopes, event.NewPersonScope(person.Handheld, person.Phone))
	}
	return event.NormalizeScopes(scopes)
}

// addEvent completes e from record and sender, and returns the result.
func (m *importer) addEvent(record *legacyIncident, sender fold.Sender, e event.Event, body []byte) *event.Record {
	sender.Address = cmp.Or(sender.Address, sender.SenderID.String())
	e.Phone, e.Team, e.SentAt = sender.GetContact(m.roster).Phone, sender.Team, cmp.Or(e.SentAt, record.SentAt)
	if e.Scopes == nil {
		e.Scopes = m.listScopes(record, event.NewPersonScope(e.GetAuthor(), e.Phone))
	}
	e.Clock = cmp.Or(e.Clock, uint64(max(1, e.SentAt.UnixMilli())))
	added := &event.Record{Event: e, Body: body, ReceivedAt: record.ReceivedAt, Cursor: record.Cursor}
	m.events = append(m.events, added)
	return added
}

func deriveID(id message.ID, offset uint64) message.ID {
	return message.ID{Sender: id.Sender, Sequence: id.Sequence + offset*derivedSequence}
}

// hashID returns the ID of an event of author that has no message ID at all.
func hashID(author mesh.NodeID, name string, sequence uint64) message.ID {
	digest := fnv.New64a()
	digest.Write([]byte(name))
	return message.ID{Sender: mesh.Peer{ID: author, Incarnation: mesh.Incarnation(digest.Sum64())}, Sequence: derivedSequence + sequence}
}

// importMaydays takes replaced as the first maydays of record.
func (m *importer) importMaydays(record *legacyIncident, replaced []*legacyIncident) {
	var latest *event.Record
	var ids []message.ID
	record.keepLatestText()
	for _, part := range append(replaced, record) {
		for index, mayday := range part.Maydays {
			id, err := message.ParseID(mayday.ID)
			if err != nil {
				continue
			}
			if index == len(part.Maydays)-1 && part.PositionSource == fold.PositionSourceLastKnown {
				mayday.Position, mayday.PositionSource = part.Position, part.PositionSource
			}
			e := event.Event{ID: id, Kind: event.KindMayday, SentAt: mayday.SentAt, Names: append(event.ParseIDs(mayday.After...), ids[max(0, len(ids)-1):]...)}
			if mayday.IsAllHands {
				e.Scopes, e.Channel = []event.Scope{event.All}, message.AllHands
			}
			if latest != nil {
				e.Clock = max(latest.Clock+1, uint64(max(0, mayday.SentAt.UnixMilli())))
			}
			body := client.Mayday{Text: mayday.Text, Position: mayday.Position, PositionSource: mayday.PositionSource, SenderStart: mayday.SenderStart}
			latest = m.addEvent(part, part.Sender, e, encodeBody(fold.ImportedMayday{Mayday: body, LatestText: mayday.LatestText}))
			latest.ReceivedAt, latest.RepeatedAt, latest.Origin, ids = mayday.ReceivedAt, mayday.RepeatedAt, mayday.Origin, append(ids, id)
		}
	}
	if latest == nil {
		return
	}
	positionID := m.importPosition(record, record.SenderPosition, latest)
	if record.State != fold.StateActive {
		// Its Names also cover the earlier maydays of their runs, which the real cancellation may have left open.
		e := event.Event{ID: deriveID(latest.ID, 1), Kind: event.KindCancellation, Traits: event.Status, Clock: latest.Clock + 2, Names: ids, PositionID: positionID}
		e.Except = m.activeIDs[record.Address]
		m.addEvent(record, record.Sender, e, nil).ReceivedAt = record.EndedAt
	}
	m.importActions(record, positionID)
}

// importPosition returns the ID of the event of position, or zero if that is nil.
func (m *importer) importPosition(record *legacyIncident, position *client.Position, root *event.Record) message.ID {
	if position == nil {
		return message.ID{}
	}
	e := event.Event{ID: deriveID(root.ID, 2), Kind: event.KindPosition, Traits: event.Register, Clock: root.Clock + 1}
	return m.addEvent(record, record.Sender, e, encodeBody(event.Position{Position: position, FixedAt: cmp.Or(record.TrackedAt, record.PositionAt)})).ID
}

func (m *importer) importMessage(record *legacyIncident) {
	id, err := message.ParseID(record.ID)
	if err != nil {
		return
	}
	e := event.Event{ID: id, Kind: event.KindMessage, Channel: record.Channel}
	if record.Channel == message.AllHands {
		e.Scopes = []event.Scope{event.All}
	}
	m.importActions(record, m.importPosition(record, record.Position, m.addEvent(record, record.Sender, e, []byte(record.Text))))
}

func (m *importer) importSightings(record *legacyIncident) error {
	for index, seen := range record.Sightings[:min(len(record.Sightings), len(record.MessageIDs))] {
		id, err := message.ParseID(record.MessageIDs[index])
		if err != nil {
			continue
		}
		report := client.SurvivorReport{
			JobID: seen.JobID, ImageName: seen.ImageName, Batch: seen.Batch, CapturedAt: seen.CapturedAt, CameraTime: seen.CameraTime, ImageDigest: seen.ImageDigest,
			DetectionCount: seen.DetectionCount, Confidence: seen.Confidence, Position: seen.Position, PositionSource: seen.PositionSource, Warnings: seen.Warnings,
			ThumbnailAttachment: seen.ThumbnailAttachment, CropsAttachment: seen.CropsAttachment, CropCount: seen.CropCount,
		}
		for _, detected := range seen.People {
			pictures := make([][]byte, 2)
			if detected.Picture != "" {
				if pictures, err = m.log.readValues(m.ctx, []string{legacyPicturePrefix + detected.Picture, firstThumbnailPrefix + detected.Picture}); err != nil {
					return err
				}
			}
			report.People = append(report.People, client.Person{
				Confidence: detected.Confidence, Probability: detected.Probability, Frame: detected.Frame, Position: detected.Position, Crop: slices.Concat(pictures...),
			})
		}
		key := fmt.Sprintf("%.200s", seen.JobID)
		m.addEvent(record, seen.Sender, event.Event{ID: id, Kind: event.KindSighting, Traits: event.Bulk, Key: key, SentAt: seen.SentAt}, encodeBody(report))
		if withdrawnAt := seen.WithdrawnAt; !withdrawnAt.IsZero() || record.State == fold.StateWithdrawn {
			withdrawnAt = cmp.Or(withdrawnAt, record.EndedAt)
			e := event.Event{ID: deriveID(id, 1), Kind: event.KindWithdrawal, Traits: event.Status | event.Bulk, Key: key, SentAt: withdrawnAt}
			m.addEvent(record, seen.Sender, e, nil).ReceivedAt = withdrawnAt
		}
	}
	m.importActions(record, message.ID{})
	return nil
}

// importMarker imports each stored edit. The content of a deleted marker may be that of an edit with other recipients, so it stays here.
func (m *importer) importMarker(record *legacyIncident) {
	edits := record.Edits
	if edits == nil {
		edits = []*legacyIncident{record}
	}
	for _, edit := range edits {
		marker := edit.GetMarker()
		version := uint64(max(2, marker.Version))
		e := event.Event{ID: hashID(edit.SenderID, edit.ID, 2*version), Kind: event.KindMarker, Traits: event.Register, Key: fmt.Sprintf("%.200s", marker.UID), Clock: version}
		if edit.IsAllHands {
			e.Scopes = []event.Scope{event.All}
		}
		if marker.Deleted {
			deletion, audience := e, *edit
			audience.IsPrivate, audience.Addressees = edit.IsDeletionPrivate, edit.DeletionAddressees
			deletion.ID, deletion.Traits = hashID(cmp.Or(edit.DeletedBy, edit.SenderID), edit.ID, 2*version+1), event.Register|event.End
			if edit.IsDeletionDirected {
				deletion.Scopes = nil
			}
			deleted := m.addEvent(&audience, fold.Sender{SenderID: deletion.GetAuthor()}, deletion, encodeBody(client.Marker{UID: marker.UID, CoTType: marker.CoTType, Deleted: true}))
			deleted.ReceivedAt, deleted.Origin = edit.EndedAt, edit.Origin
			e.Clock, e.Scopes, marker.Deleted = version-1, m.listScopes(&legacyIncident{Incident: fold.Incident{IsPrivate: true, Readers: edit.Readers}}, event.Scope{}), false
		}
		m.addEvent(edit, edit.Sender, e, encodeBody(marker)).Origin = edit.Origin
	}
}

// importReference takes what was known of messages that had not arrived: their cancellations, their withdrawal or their actions.
func (m *importer) importReference(record *legacyIncident) {
	for _, cancellation := range record.Maydays {
		for _, id := range event.ParseIDs(cancellation.ID) {
			e := event.Event{ID: id, Kind: event.KindCancellation, Traits: event.Status, SentAt: cancellation.SentAt, Names: append(event.ParseIDs(cancellation.After...), id)}
			e.Except = appendDistinct(event.ParseIDs(cancellation.Except...), m.activeIDs[record.Address]...)
			m.addEvent(record, record.Sender, e, nil).ReceivedAt = cancellation.ReceivedAt
		}
	}
	if fields := strings.SplitN(record.ID, "/", 3); fields[0] == fold.ReferencePrefix+"job" && len(fields) == 3 {
		author := event.ParseScope(fields[1])
		e := event.Event{ID: hashID(author.Handheld, record.ID, 0), Kind: event.KindWithdrawal, Traits: event.Status | event.Bulk, Key: fields[2]}
		m.addEvent(record, fold.Sender{SenderID: author.Handheld, Callsign: author.Name, Address: fields[1]}, e, nil).ReceivedAt = record.EndedAt
	}
	m.importActions(record, message.ID{})
}

func (m *importer) importActions(record *legacyIncident, positionID message.ID) {
	for index, taken := range record.Actions {
		id, err := message.ParseID(taken.MessageID)
		if err != nil {
			continue
		}
		action := m.actions.Get(id)
		if action == nil {
			action = &importedAction{&event.Record{ReceivedAt: taken.SentAt, Cursor: record.Cursor, Event: event.Event{
				ID: id, Kind: event.KindAction, Traits: event.Status, SentAt: taken.SentAt, Clock: uint64(cmp.Or(int(taken.Sequence), index+1)), PositionID: positionID,
				Scopes:   []event.Scope{event.Posts, event.NewHandheldScope(m.self.ID)},
				Decision: event.Decision{Status: taken.Status, Verdict: taken.Verdict, Assignee: taken.Assignee, AssigneeAddress: taken.AssigneeAddress},
			}}, client.Response{Text: taken.Text, RequestDigest: taken.RequestDigest, Subject: record.FormatSubject(""), IsMayday: record.Kind == fold.KindMayday}}
			m.actions.Set(id, action)
		} else if taken.Status == client.ResponseClosed && record.Kind == fold.KindSurvivor {
			action.record.Traits |= event.Batch
		}
		e := &action.record.Event
		e.Names = appendDistinct(e.Names, event.ParseIDs(taken.MessageIDs...)...)
		if record.Kind == fold.KindMessage { // a resent text had joined it
			e.Names = appendDistinct(e.Names, event.ParseIDs(record.ID)...)
		}
		if record.Kind != fold.KindReference {
			e.Scopes = appendDistinct(e.Scopes, event.NewHandheldScope(record.SenderID))
		}
		if taken.AssigneeAddress != "" {
			e.Scopes = appendDistinct(e.Scopes, event.ParseScope(taken.AssigneeAddress))
		}
		told := record.Briefing
		if told == nil || index < len(record.Actions)-1 {
			continue
		}
		action.body.Position, action.body.PositionSource, action.body.SenderPosition = told.Position, told.PositionSource, told.SenderPosition
		if record.Kind == fold.KindReference && !m.self.IsCommandPost { // it may have a private text, and no other handheld accepts this witness
			action.body.Subject = told.Subject
		}
		if told.EndState != "" {
			end := *e
			end.ID, end.Kind, end.Traits, end.ActionID, end.NoticeDigest = deriveID(id, 1), event.KindUpdate, event.Status|event.End, id, endDigest
			m.events = append(m.events, &event.Record{Event: end, ReceivedAt: taken.SentAt, Cursor: record.Cursor})
		}
	}
}
