package incident

import (
	"cmp"
	"errors"
	"reflect"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of the command post's log in earlier versions. Those of the first format were not archived.
const (
	legacyPrefix                              = "console/"
	firstIncidentPrefix, firstThumbnailPrefix = "console/incident/", "console/thumbnail/"
	secondSummaryKey                          = "console/summary"
	secondRecordPrefix, secondEarlyPrefix     = "console/record/", "console/early/"
)

// migrateRecords moves the records of both earlier formats. Each write holds some new records and the deletion
// of their old keys, so an interrupted migration continues at the next start.
func (t *transaction) migrateRecords() error {
	l := t.log
	var keys []string
	err := l.handheld.VisitRecords(t.ctx, legacyPrefix, func(stored service.Record) error {
		if stored.Err == nil && !strings.HasPrefix(stored.Key, picturePrefix) {
			keys = append(keys, stored.Key)
		}
		if errors.Is(stored.Err, store.ErrCorrupt) {
			l.recordLoss(stored.Key)
			return nil
		}
		return stored.Err
	})
	if err != nil || len(keys) == 0 {
		return err
	}
	if l.summary.OutboxSequence == 0 { // the earlier log took the post's own messages from the inbox
		newest, _, err := l.handheld.ListAllMessages(t.ctx, "", 1)
		if err != nil {
			return err
		}
		l.updateSummary(func(s *summary) {
			s.OutboxSequence, s.MigratedSequence = getLast(newest).ID.Sequence, getLast(newest).ID.Sequence
		})
	}
	for ; len(keys) > 0; keys = keys[min(len(keys), inboxPageLength):] {
		chunk, err := l.handheld.ReadRecords(t.ctx, keys[:min(len(keys), inboxPageLength)])
		for _, stored := range chunk {
			err = errors.Join(err, stored.Err)
			if stored.Err == nil {
				t.migrateRecord(stored)
			}
		}
		if err != nil || t.err != nil {
			l.otherWrites = nil // the old keys stay for the retry
			return errors.Join(err, t.err)
		}
		if l.writeErr == nil { // otherwise the log works from memory, and repeats the write later
			l.writeChanges(t.ctx)
		}
	}
	return nil
}

// migrateRecord converts a record that was read, and deletes it. The indexes of the second format are only deleted.
func (t *transaction) migrateRecord(stored service.Record) {
	l := t.log
	thumbnailID, isThumbnail := strings.CutPrefix(stored.Key, firstThumbnailPrefix)
	messageID, isEarly := strings.CutPrefix(stored.Key, secondEarlyPrefix)
	isFirstIncident := strings.HasPrefix(stored.Key, firstIncidentPrefix)
	switch {
	case isThumbnail:
		l.otherWrites = append(l.otherWrites, store.Operation{Key: picturePrefix + thumbnailID, Value: stored.Value, Archive: true})
	case stored.Key == secondSummaryKey:
		migrateDecoded(l, stored, func(legacy *summary) { l.updateSummary(func(s *summary) { s.Cursor = max(s.Cursor, legacy.Cursor) }) })
	case isEarly:
		migrateDecoded(l, stored, func(actions *[]Action) {
			reference := t.getReference(messageID)
			reference.Actions = *actions
			t.saveIncident(reference, 0)
		})
	case isFirstIncident || strings.HasPrefix(stored.Key, secondRecordPrefix):
		migrateDecoded(l, stored, func(record *Incident) {
			if isFirstIncident {
				record.upgradeFirstFormat()
			}
			record.Probability, record.LatestText = record.Confidence, record.Text
			l.updateSummary(func(s *summary) { s.Cursor = max(s.Cursor, record.Cursor) })
			t.upgradeThirdFormat(record)
			t.indexIncident(record, true)
		})
	}
	l.otherWrites = append(l.otherWrites, store.Operation{Key: stored.Key, Delete: true, Archive: !isThumbnail && !isFirstIncident})
}

func migrateDecoded[T any](l *Log, stored service.Record, convert func(*T)) {
	value, _ := decodeRecord[T](stored) // stored has no read error
	if value == nil {
		l.recordLoss(stored.Key)
	} else {
		convert(value)
	}
}

// upgradeFirstFormat completes a record whose ID is that of its only message.
func (i *Incident) upgradeFirstFormat() {
	i.Status, i.Address, i.Revision = client.ResponseNew, i.SenderID.String(), i.Cursor
	i.IsAllHands = i.Kind == KindMayday && i.State == StateActive
	if i.Kind != KindMarker {
		i.MessageIDs = []string{i.ID}
	}
	if i.Kind != KindSurvivor {
		return
	}
	detected := Person{Confidence: i.Confidence}
	if i.HasThumbnail {
		detected.Picture = i.ID
	}
	i.Sightings = []Sighting{{
		Sender: i.Sender, JobID: i.JobID, DetectionCount: i.DetectionCount, Confidence: i.Confidence, SentAt: i.SentAt,
		Position: i.Position, PositionSource: i.PositionSource, Warnings: i.Warnings, People: []Person{detected},
	}}
}

// upgradeThirdFormat derives what a record of format 3 lacks, and reports whether that has changed it.
func (t *transaction) upgradeThirdFormat(record *Incident) (isChanged bool) {
	previous := record.clone()
	record.deriveMessageFields()
	if record.Kind == KindMarker && previous.GetMarker().Version == 0 {
		t.restoreMarkerVersion(record)
	}
	if previous.Maydays == nil {
		t.restoreChannels(record)
	}
	// A message to one person of a command post was not marked as private.
	if record.Readers != nil && !record.IsPrivate && record.Addressees == nil && record.SenderID != t.self.ID {
		record.IsPrivate = true
		for _, phone := range record.Readers {
			record.Addressees = append(record.Addressees, Addressee{t.self.ID, phone})
		}
	} else if record.SenderID == t.self.ID && (record.Readers != nil && record.Kind != KindMarker || record.IsPrivate && record.Readers == nil && record.Kind != KindReference) {
		// A report or a marker for the default audience was marked as private while the mission had no command post.
		if sent, isFound := t.findSentMessage(record.ID); isFound {
			record.Audience = t.getSentAudience(sent)
		} else if record.Readers == nil {
			record.IsPrivate = false
		}
	}
	t.restoreMarkerAudience(record)
	record.summarizeActions()
	t.restoreRepeatState(record)
	if count := len(record.Actions); count > 0 && record.Assignee != "" { // otherwise a copy of the action would replace the briefing
		record.Actions[count-1].Briefing = cmp.Or(record.Actions[count-1].Briefing, record.Briefing)
	}
	return !reflect.DeepEqual(previous, record)
}

// deriveMessageFields fills in Maydays, EndStates and a marker's version, if the record has only their summaries.
func (i *Incident) deriveMessageFields() {
	if i.Briefing != nil && i.EndStates == nil {
		i.setEndState(i.MessageIDs, i.Briefing.EndState)
	}
	if marker := i.GetMarker(); i.Kind == KindMarker && marker.Version == 0 {
		marker.Name, marker.Remarks, marker.Position, marker.Deleted = "", "", nil, false
		marker.Version, i.Marker = max(i.SentAt.UnixMilli(), i.EndedAt.UnixMilli()), marker
	}
	if i.Kind != KindMayday || i.Maydays != nil || len(i.MessageIDs) == 0 {
		return
	}
	for index, id := range i.MessageIDs {
		i.Maydays = append(i.Maydays, MaydayMessage{ID: id, After: i.MessageIDs[max(0, index-1):index], IsAllHands: i.IsAllHands, SentAt: i.SentAt, ReceivedAt: i.ReceivedAt})
	}
	first, last := &i.Maydays[0], &i.Maydays[len(i.Maydays)-1]
	first.Text = i.Text
	if first != last {
		first.Text, last.Text = strings.TrimSuffix(i.Text, "\n"+i.LatestText), i.LatestText
	}
	last.Position, last.PositionSource, last.SenderStart, last.ReceivedAt = i.Position, i.PositionSource, i.SenderStart, cmp.Or(i.PositionAt, i.ReceivedAt)
	if i.RepeatedAt.After(last.SentAt) {
		last.SentAt = i.RepeatedAt
	}
	last.RepeatedAt = i.RepeatedAt
}
