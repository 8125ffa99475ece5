package incident

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/ui/realtime"
)

// A command post that lacks the mission's past asks all hands. Each handheld answers with its own part of the
// open incidents, so no other post need survive. Another command post answers with all that it has.
const (
	contentTypeCatchUp  = client.ContentTypeInternalPrefix + "catch-up"
	contentTypeSnapshot = client.ContentTypeInternalPrefix + "incidents+gzip" // a JSON array of Incident

	maxSnapshotBytes = 16 << 20 // after decompression
	// snapshotInterval paces a large answer, so that it does not queue ahead of the handheld's other messages.
	snapshotInterval = 100 * time.Millisecond
)

// RequestCatchUp asks every handheld for the open incidents. A repeated idempotencyKey asks nobody again.
func (l *Log) RequestCatchUp(ctx context.Context, idempotencyKey string) error {
	request := newCatchUpRequest(idempotencyKey)
	_, err := l.handheld.SendMessage(ctx, request)
	if errors.Is(err, message.ErrInvalidRequest) { // there is no other handheld, but askCameras needs the request
		request.Channel, request.Recipients = "", []mesh.NodeID{l.handheld.GetContact().ID}
		_, err = l.handheld.SendMessage(ctx, request)
	}
	return err
}

func newCatchUpRequest(idempotencyKey string) message.Request {
	return message.Request{Content: message.Content{Channel: message.AllHands, ContentType: contentTypeCatchUp, Body: []byte("open")}, IdempotencyKey: idempotencyKey}
}

// RequestFirstCatchUp is RequestCatchUp once for each disk. It retries until ctx ends, and never fails.
func (l *Log) RequestFirstCatchUp(ctx context.Context) error {
	for ctx.Err() == nil && l.RequestCatchUp(ctx, "incident/first-catch-up") != nil {
		realtime.Sleep(ctx, retryDelay)
	}
	return nil
}

func (t *transaction) applyCatchUpRequest(cause input) error {
	if !t.isFromCommandPost(cause) {
		return errors.New("a catch-up request needs a command post as its sender")
	}
	t.log.updateSummary(func(s *summary) {
		if cause.ID.Sender.ID != t.self.ID {
			s.CatchUpIDs = getUnion(s.CatchUpIDs, []string{cause.ID.String()})
		} else if string(cause.Body) != cameraRequestBody {
			s.CatchUpSequence, s.HasLostMessages, s.lostRecordCount = cause.ID.Sequence, false, 0 // the answers replace what is lost
			for id := range t.log.isCameraAsked {
				t.log.isCameraAsked[id] = false
			}
		}
	})
	signalChannel(t.log.catchUpWakeups)
	t.log.requestSummaryWrite()
	return nil
}

func (l *Log) finishCatchUp(requestID string) {
	l.updateSummary(func(s *summary) {
		s.CatchUpIDs = slices.DeleteFunc(slices.Clone(s.CatchUpIDs), func(id string) bool { return id == requestID })
	})
	signalChannel(l.catchUpWakeups)
	l.requestSummaryWrite()
}

func (l *Log) requestSummaryWrite() { l.unwrittenCount += inboxPageLength }

// answerCatchUps answers one request at a time. After a restart it begins an unfinished answer again.
func (l *Log) answerCatchUps(ctx context.Context) {
	for answeredID := ""; ctx.Err() == nil; {
		l.mutex.RLock()
		requestIDs := l.summary.CatchUpIDs
		l.mutex.RUnlock()
		if len(requestIDs) == 0 || requestIDs[0] == answeredID {
			select {
			case <-l.catchUpWakeups:
			case <-ctx.Done():
			}
			continue
		}
		requestID, _ := message.ParseID(requestIDs[0]) // applyCatchUpRequest formatted it
		err := l.VisitIncidents(ctx, Query{Status: StatusOpen, isForCatchUp: true}, func(records []*Incident) error {
			return l.sendSnapshot(ctx, requestID.Sender.ID, records)
		})
		if err != nil && !errors.Is(err, message.ErrRecipientRevoked) && !errors.Is(err, message.ErrRevoked) {
			realtime.Sleep(ctx, retryDelay)
			continue
		}
		answeredID = requestIDs[0]
		select {
		case l.answeredCatchUps <- answeredID:
		case <-ctx.Done():
		}
	}
}

// sendSnapshot sends records in as many messages as they need, and waits while the outbox is full.
func (l *Log) sendSnapshot(ctx context.Context, post mesh.NodeID, records []*Incident) error {
	var body bytes.Buffer
	writer := gzip.NewWriter(&body)
	err := errors.Join(json.NewEncoder(writer).Encode(records), writer.Close())
	if err != nil {
		return err
	}
	if body.Len() > message.MaxBodyBytes {
		first, second := splitSnapshot(records)
		return errors.Join(l.sendSnapshot(ctx, post, first), l.sendSnapshot(ctx, post, second))
	}
	request := message.Request{Content: message.Content{ContentType: contentTypeSnapshot, Body: body.Bytes()}, Recipients: []mesh.NodeID{post}}
	for delay := snapshotInterval; realtime.Sleep(ctx, delay); delay = retryDelay {
		_, err = l.handheld.SendMessage(ctx, request)
		if !errors.Is(err, message.ErrOutboxFull) {
			return err
		}
	}
	return ctx.Err()
}

// splitSnapshot halves the records, the sightings of a single one, or else its texts, people and history.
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
	if len(head.Text) <= maxAnswerBytes && len(head.Actions) <= 1 {
		return nil, nil // no message could have carried it
	}
	head.Text, head.LatestText, head.Actions = truncateMiddle(head.Text, max(maxAnswerBytes, len(head.Text))/2), "", head.Actions[len(head.Actions)/2:]
	return []*Incident{head}, nil
}

func (t *transaction) applySnapshot(cause input) error {
	if !t.self.IsCommandPost || cause.ID.Sender.ID == t.self.ID {
		return nil
	}
	reader, err := gzip.NewReader(bytes.NewReader(cause.Body))
	if err != nil {
		return err
	}
	var records []Incident
	err = json.NewDecoder(io.LimitReader(reader, maxSnapshotBytes)).Decode(&records)
	if err != nil {
		return err
	}
	for index := range records {
		t.importIncident(cause, &records[index])
	}
	return nil
}

// rebuildMessage returns a message of a snapshot as if it had arrived with it. It returns false unless the
// snapshot comes from that message's sender or from a command post.
func (t *transaction) rebuildMessage(snapshot input, record *Incident, messageID string, author Sender, sentAt time.Time) (rebuilt input, isTrusted bool) {
	id, err := message.ParseID(messageID)
	rebuilt.Delivery = message.Delivery{ID: id, Cursor: snapshot.Cursor, SentAt: sentAt, ReceivedAt: snapshot.ReceivedAt}
	rebuilt.SenderPhone = author.GetContact(t.roster).Phone
	if record.IsAllHands {
		rebuilt.Channel = message.AllHands
	}
	return rebuilt, err == nil && (id.Sender.ID == snapshot.ID.Sender.ID || t.isFromCommandPost(snapshot))
}

// isKeyKnown reports whether a message has created or ended the incident with key. Such a message came to this
// post directly or in another snapshot, and nothing that follows it can be missing.
func (t *transaction) isKeyKnown(key string) bool {
	return t.hasKey(key) || t.hasKey(referencePrefix+key)
}

// importIncident applies the messages of record that the log lacks, and then its actions.
func (t *transaction) importIncident(snapshot input, record *Incident) {
	if record.Kind == KindMarker {
		cause, isTrusted := t.rebuildMessage(snapshot, record, message.ID{Sender: mesh.Peer{ID: record.SenderID}, Sequence: 1}.String(), record.Sender, record.SentAt)
		if marker := record.GetMarker(); isTrusted && !t.hasKey(getMarkerID(marker.UID)) {
			t.applyMarker(cause, *marker)
		}
		return
	}
	var trustedIDs []string
	isMaydayKnown := t.isKeyKnown(getMaydayKey(record.Address))
	for index, messageID := range record.MessageIDs {
		seen := Sighting{Sender: record.Sender, SentAt: record.SentAt}
		if index < len(record.Sightings) {
			seen = record.Sightings[index]
		}
		cause, isTrusted := t.rebuildMessage(snapshot, record, messageID, seen.Sender, seen.SentAt)
		jobKey := getJobKey(cause.ID.Sender.ID, seen.JobID)
		switch {
		case !isTrusted:
			continue
		case seen.isWithdrawn():
			t.withdrawReport(cause, seen.JobID)
		case t.hasKey(messageID):
		case record.Kind == KindSurvivor && !t.hasKey(referencePrefix+jobKey):
			t.addSighting(cause, seen)
		case record.Kind == KindMayday && !isMaydayKnown:
			t.applyMayday(cause, client.Mayday{Text: record.Text, Position: record.Position, PositionSource: record.PositionSource})
		case record.Kind == KindMessage:
			cause.Body = []byte(record.Text)
			_ = t.applyUrgentText(cause) // it accepts any text
		}
		if t.hasKey(messageID) {
			trustedIDs = append(trustedIDs, messageID)
		}
	}
	if record.Kind == KindMayday && isMaydayKnown { // a repetition has only the latest text, and no channel
		t.updateNamedIncidents(trustedIDs, snapshot, func(known *Incident, _ []string) {
			known.Text = strings.Trim(strings.Join(getUnion(strings.Split(record.Text, "\n"), strings.Split(known.Text, "\n")), "\n"), "\n")
			known.IsAllHands = known.IsAllHands || record.IsAllHands
		})
	}
	t.importActions(snapshot, record, trustedIDs)
}

func (t *transaction) importActions(snapshot input, source *Incident, messageIDs []string) {
	for _, taken := range source.Actions {
		if !slices.Contains(actionStatuses, taken.Status) {
			continue
		}
		named := slices.DeleteFunc(slices.Clone(taken.MessageIDs), func(id string) bool { return !slices.Contains(messageIDs, id) })
		t.updateNamedIncidents(named, snapshot, func(record *Incident, namedIDs []string) {
			taken.MessageIDs = namedIDs
			record.addAction(taken)
			if record.Briefing == nil {
				record.Briefing = source.Briefing
			}
		})
	}
}
