package incident

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// A snapshot carries records to a handheld that lacks their messages. That handheld passes each message, with
// its original identity, through the ordinary applier, so a snapshot may arrive at any time and repeatedly.
const (
	contentTypeSnapshot = client.ContentTypeInternalPrefix + "incidents+gzip" // a JSON array of Incident
	// contentTypeEndedSnapshot has ended incidents, of which the recipient takes only those that it knows.
	contentTypeEndedSnapshot = client.ContentTypeInternalPrefix + "ended-incidents+gzip"
	maxSnapshotBytes         = 16 << 20 // after decompression
)

// encodeSnapshots returns as many message bodies as records need.
func encodeSnapshots(records []*Incident) ([][]byte, error) {
	return encodeCompressed(records, splitSnapshot)
}

// encodeCompressed returns message bodies with JSON arrays of records. It calls split for those that exceed one message.
func encodeCompressed[T any](records []T, split func([]T) (first, second []T)) ([][]byte, error) {
	if len(records) == 0 {
		return nil, nil
	}
	encoded, err := json.Marshal(records)
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	writer := gzip.NewWriter(&body)
	_, err = writer.Write(encoded)
	if err = errors.Join(err, writer.Close()); err != nil || body.Len() <= message.MaxBodyBytes && len(encoded) <= maxSnapshotBytes {
		return [][]byte{body.Bytes()}, err
	}
	first, second := split(records)
	firstBodies, firstErr := encodeCompressed(first, split)
	secondBodies, secondErr := encodeCompressed(second, split)
	return append(firstBodies, secondBodies...), errors.Join(firstErr, secondErr)
}

// decodeCompressed takes one result of encodeCompressed.
func decodeCompressed[T any](body []byte) (records []T, _ error) {
	reader, err := gzip.NewReader(bytes.NewReader(body))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(reader, maxSnapshotBytes)).Decode(&records)
	}
	return records, err
}

// splitSnapshot halves the records, the messages of a single one, or else its texts and history.
func splitSnapshot(records []*Incident) (first, second []*Incident) {
	if len(records) > 1 {
		return records[:len(records)/2], records[len(records)/2:]
	}
	head, tail := records[0].clone(), records[0].clone()
	if middle := len(head.Sightings) / 2; middle > 0 {
		head.Sightings, head.MessageIDs = head.Sightings[:middle], head.MessageIDs[:middle]
		tail.Sightings, tail.MessageIDs = tail.Sightings[middle:], tail.MessageIDs[middle:]
		return []*Incident{head}, []*Incident{tail}
	}
	if middle := len(head.Maydays) / 2; middle > 0 && head.Kind == KindMayday {
		return []*Incident{head.selectMaydays(head.Maydays[:middle])}, []*Incident{tail.selectMaydays(tail.Maydays[middle:])}
	}
	text := &head.Text
	if len(head.Maydays) > 0 && head.Text != "" { // the recipient derives the summaries
		head.Text, head.LatestText = "", ""
		return []*Incident{head}, nil
	} else if len(head.Maydays) > 0 {
		text = &head.Maydays[0].Text
	}
	if len(*text) <= maxAnswerBytes && len(head.Actions) <= 1 {
		return nil, nil // no message could have carried it
	}
	*text, head.Actions = truncateMiddle(*text, max(maxAnswerBytes, len(*text))/2), head.Actions[len(head.Actions)/2:]
	return []*Incident{head}, nil
}

func (t *transaction) applySnapshot(cause input) error {
	if cause.ID.Sender.ID == t.self.ID {
		return nil
	}
	records, err := decodeCompressed[*Incident](cause.Body)
	if err != nil {
		return err
	}
	for _, record := range slices.DeleteFunc(records, isNil) {
		if cause.ContentType == contentTypeEndedSnapshot && !t.hasKey(record.ID) && !slices.ContainsFunc(record.MessageIDs, t.hasKey) {
			continue
		}
		if _, encodeErr := json.Marshal(record); encodeErr != nil { // see getValidTime
			err = encodeErr
		} else if t.self.IsCommandPost || record.Kind == KindMayday || record.Kind == KindReference {
			t.importIncident(cause, record)
		}
	}
	return err
}

// trust is how far a snapshot may speak for the author of a message.
type trust int

const (
	trustNone trust = iota
	// trustOpen is that of any handheld for an author who cannot answer: a revoked one, or this command post.
	// It may add to what is open. It may have missed a reopening, so it ends only markers, which any handheld may delete.
	trustOpen
	trustFull // the snapshot comes from the author's handheld or from a command post
)

func (t *transaction) getTrust(snapshot input, author mesh.NodeID) trust {
	switch {
	case author == snapshot.ID.Sender.ID || t.isFromCommandPost(snapshot):
		return trustFull
	case t.self.IsCommandPost && (author == t.self.ID || t.roster.GetContact(author).IsRevoked):
		return trustOpen
	}
	return trustNone
}

// rebuildMessage returns a message of a snapshot as if it had arrived with it.
func (t *transaction) rebuildMessage(snapshot input, messageID string, author Sender, sentAt time.Time, isAllHands bool) (rebuilt input, _ trust) {
	id, err := message.ParseID(messageID)
	rebuilt = input{Delivery: message.Delivery{ID: id, Cursor: snapshot.Cursor, SentAt: sentAt, ReceivedAt: snapshot.ReceivedAt}, audience: snapshot.audience}
	rebuilt.SenderPhone, rebuilt.groupIDs, rebuilt.isFromSnapshot = author.GetContact(t.roster).Phone, snapshot.groupIDs, true
	if isAllHands {
		rebuilt.Channel = message.AllHands
	}
	if err != nil {
		return rebuilt, trustNone
	}
	return rebuilt, t.getTrust(snapshot, id.Sender.ID)
}

// importIncident applies the messages of record, and then its actions.
func (t *transaction) importIncident(snapshot input, record *Incident) {
	var isAdmitted bool
	snapshot.audience, isAdmitted = t.importAudience(record.Audience)
	if !isAdmitted && record.Kind != KindReference {
		return
	}
	if record.Kind == KindMarker && record.GetMarker().Version == 0 && t.hasKey(record.ID) { // a snapshot of format 3 has no readers
		return
	}
	record.deriveMessageFields()
	if t.self.IsCommandPost && record.hasClosure() {
		snapshot.groupIDs = record.MessageIDs
	}
	if record.Kind == KindMarker {
		cause, level := t.rebuildMessage(snapshot, message.ID{Sender: mesh.Peer{ID: record.SenderID}, Sequence: 1}.String(), record.Sender, record.SentAt, record.IsAllHands)
		if level == trustFull || level == trustOpen && record.IsOpen() || !record.IsOpen() && t.getTrust(snapshot, record.DeletedBy) != trustNone {
			t.applyMarker(cause, *record.GetMarker())
		}
		return
	}
	for _, mayday := range record.Maydays {
		cause, level := t.rebuildMessage(snapshot, mayday.ID, record.Sender, mayday.SentAt, mayday.IsAllHands)
		if record.Kind == KindMayday && record.State != StateActive && !slices.ContainsFunc(t.getReference(getMaydayKey(record.Address)).Maydays, mayday.precedes) {
			continue // without its cancellation it would count as open
		}
		if isCancel := record.Kind == KindReference; level == trustFull || level == trustOpen && !isCancel {
			t.applyMayday(cause, client.Mayday{
				Cancel: isCancel, Text: mayday.Text, Position: mayday.Position, PositionSource: mayday.PositionSource, After: mayday.After, SenderStart: mayday.SenderStart,
				Except: mayday.Except, LastReportID: mayday.LastReportID,
			})
		}
	}
	levels := map[string]trust{}
	for index, messageID := range record.MessageIDs {
		seen := Sighting{Sender: record.Sender, SentAt: record.SentAt}
		if index < len(record.Sightings) {
			seen = record.Sightings[index]
		}
		cause, level := t.rebuildMessage(snapshot, messageID, seen.Sender, seen.SentAt, record.IsAllHands)
		switch {
		case level == trustNone, seen.isWithdrawn() && level != trustFull:
			continue
		case t.hasKey(messageID):
		case record.Kind == KindReference && level == trustFull:
			t.linkTextCopies(cause, record.Copies)
		case record.Kind == KindSurvivor: // a withdrawn one may hold the assignment
			valid := seen
			valid.WithdrawnAt = time.Time{}
			t.addSighting(cause, valid)
		case record.Kind == KindMessage && (level == trustFull || record.Channel == message.AllHands):
			cause.Body, cause.Channel = []byte(record.Text), record.Channel
			cause.originalID = record.MessageIDs[0]
			if original := t.log.index.findEntry(cause.originalID); original == nil || original.isOpen() {
				t.addUrgentText(cause, index == 0)
			}
		}
		if t.hasKey(messageID) || record.Kind == KindReference {
			levels[messageID] = level
		}
	}
	t.importActions(snapshot, record, levels)
	t.importTrackedPosition(snapshot, record)
	for index, seen := range record.Sightings[:min(len(record.Sightings), len(record.MessageIDs))] {
		if cause, level := t.rebuildMessage(snapshot, record.MessageIDs[index], seen.Sender, seen.SentAt, false); seen.isWithdrawn() && level == trustFull {
			t.withdrawReport(cause, seen.JobID)
		}
	}
}

// importActions applies the actions of source to the messages that levels trusts it with.
func (t *transaction) importActions(snapshot input, source *Incident, levels map[string]trust) {
	actions := slices.Clone(source.Actions)
	if source.Kind == KindSurvivor { // an action without its successor would count as separate; see findSeparateAssignment
		slices.Reverse(actions)
	}
	for _, taken := range actions {
		if !slices.Contains(actionStatuses, taken.Status) {
			continue
		}
		if taken.MessageID == getLast(source.Actions).MessageID && taken.Assignee != "" {
			taken.Briefing = cmp.Or(taken.Briefing, source.Briefing)
		}
		named := slices.DeleteFunc(slices.Clone(taken.MessageIDs), func(id string) bool { return levels[id] == trustNone || levels[id] == trustOpen && !taken.isOpen() })
		t.updateNamedIncidents(named, taken.Status, snapshot, func(record *Incident, namedIDs []string) bool {
			taken.MessageIDs = namedIDs
			isChanged := record.addAction(taken)
			if isChanged && taken.Briefing != nil {
				record.importPosition(taken.Briefing)
			}
			return isChanged
		})
	}
}

// importTrackedPosition takes the later position that a command post has for the sender of source. A rescuer takes it only
// for a team mate, since nothing would replace it in another team.
func (t *transaction) importTrackedPosition(snapshot input, source *Incident) {
	if !t.self.IsCommandPost && !slices.Contains(t.roster.GetAudience(source.SenderID)[1:], t.self.ID) || !t.isFromCommandPost(snapshot) || source.Kind != KindMayday && source.Kind != KindMessage {
		return
	}
	record := t.getIncident(source.getLatestMessageID())
	if record == nil || !record.IsOpen() {
		return
	}
	if source.LaterMayday != nil {
		source.LaterMayday.ReceivedAt = subtractClockLead(source.LaterMayday.ReceivedAt, snapshot)
	}
	told := &Briefing{
		Position: getValidPosition(source.Position), SenderPosition: getValidPosition(source.SenderPosition), MessageIDs: source.MessageIDs,
		TrackedAt: subtractClockLead(source.TrackedAt, snapshot), TrackedReportIDs: source.TrackedReportIDs,
	}
	if isChanged := record.setLaterMayday(source.LaterMayday); t.adoptTrackedPosition(record, told) || isChanged {
		t.indexIncident(record, true)
	}
}

// importPosition keeps the assignee's destination until this handheld has a position report of the sender.
func (i *Incident) importPosition(told *Briefing) {
	switch position := getValidPosition(told.Position); {
	case i.Kind != KindMayday && i.Kind != KindMessage || position == nil:
	case i.Position == nil || i.PositionSource != "" && told.PositionSource == PositionSourceLastKnown && slices.Contains(told.MessageIDs, i.getLatestMessageID()):
		i.Position, i.PositionSource = position, told.PositionSource
	case i.SenderPosition == nil && !HasMoved(i.Position, position):
		i.SenderPosition = getValidPosition(told.SenderPosition)
	}
}
