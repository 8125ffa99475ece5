package incident

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// dueRecord names an incident that a command post may lack, or whose deciding action it may lack.
type dueRecord struct {
	IncidentID string      `json:"incident_id"`
	Post       mesh.NodeID `json:"post"` // or a rescuer, who gets only Incident.selectCopyStatus
}

// getOverrulingActionID returns the ID of the deciding action if that has replaced a reassigned one, or else "".
func (i *Incident) getOverrulingActionID() string {
	if last := getLast(i.Actions); !last.IsReassigned && slices.ContainsFunc(i.Actions, func(taken Action) bool { return taken.IsReassigned }) {
		return last.MessageID
	}
	return ""
}

// scheduleForwarding notes who may have missed the change from previous to record. A response reaches only the
// handhelds that its post knew, and a catch-up omits the incidents that were closed at its time.
func (t *transaction) scheduleForwarding(previous, record *Incident, cause input) {
	if t.err != nil || record.Kind == KindReference {
		return
	}
	responder := cause.ID.Sender.ID
	isOwnAction := responder == t.self.ID && cause.ID.String() == getLast(record.Actions).MessageID
	if id := record.getOverrulingActionID(); t.self.IsCommandPost && id != "" && id != previous.getOverrulingActionID() && !isOwnAction {
		t.log.updateSummary(func(s *summary) { s.DueActionIDs = getUnion(s.DueActionIDs, []string{record.ID}) })
	}
	if getLast(record.Actions).MessageID == getLast(previous.Actions).MessageID {
		return
	}
	for _, copied := range record.Copies {
		t.scheduleRecord(record, copied.Recipient)
	}
	if cause.ContentType != client.ContentTypeResponse {
		return
	}
	if isOwnAction && cause.Channel != message.AllHands { // any action may overrule a concurrent closure
		for _, mate := range getUnion(nil, t.roster.ListFormerTeamMates(record.SenderID)) {
			if !slices.Contains(cause.recipients, mate) && !t.roster.GetContact(mate).IsCommandPost {
				t.scheduleRecord(record, mate)
			}
		}
	}
	var posts []mesh.NodeID
	for _, id := range t.roster.GetAudience(t.self.ID) {
		if t.roster.GetContact(id).IsCommandPost && id != t.self.ID && id != responder && record.admitsPost(t.roster, id) {
			posts = append(posts, id)
		}
	}
	ownIndex := slices.IndexFunc(record.MessageIDs, func(text string) bool {
		id, err := message.ParseID(text)
		return err == nil && id.Sender.ID == t.self.ID
	})
	var informed []mesh.NodeID
	switch {
	case !previous.IsOpen() && record.IsOpen() && (isOwnAction || ownIndex >= 0):
	case t.self.IsCommandPost && responder != t.self.ID && record.Kind != KindMayday && t.roster.GetContact(record.SenderID).IsRevoked:
	case len(posts) > 0 && ownIndex >= 0 && record.Kind != KindMayday: // see repeatMayday
		if sent, isFound := t.findSentMessage(record.MessageIDs[ownIndex]); isFound {
			informed = sent.Audience
		}
	default:
		return
	}
	for _, post := range posts {
		if !slices.Contains(informed, post) {
			t.scheduleRecord(record, post)
		}
	}
}

func (t *transaction) scheduleRecord(record *Incident, recipient mesh.NodeID) {
	t.log.updateSummary(func(s *summary) { s.DueRecords = append(s.DueRecords, dueRecord{record.ID, recipient}) })
}

// forwardActions tells an assignee's replacement, or a team's new member, of an action whose post may not have known that handheld.
func (l *Log) forwardActions(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	for _, id := range l.summary.DueActionIDs {
		if record := t.getIncident(id); record != nil {
			err = errors.Join(err, t.sendActionCopy(record, getLast(record.Actions).AssigneeAddress, false))
		}
	}
	if err = errors.Join(err, t.err); err == nil && l.summary.DueActionIDs != nil {
		l.updateSummary(func(s *summary) { s.DueActionIDs = nil })
		l.requestSummaryWrite()
	}
	return err
}

// forwardRecords sends up to readChunkLength of summary.DueRecords as snapshots.
func (l *Log) forwardRecords(ctx context.Context) (err error) {
	t, count := l.beginTransaction(ctx), min(len(l.summary.DueRecords), readChunkLength)
	var recordsByPost ordered.Map[mesh.NodeID, []*Incident]
	for _, due := range l.summary.DueRecords[:count] {
		if record := t.getIncident(due.IncidentID); record != nil && !t.roster.GetContact(due.Post).IsRevoked && !t.self.IsRevoked {
			if !t.roster.GetContact(due.Post).IsCommandPost || slices.ContainsFunc(record.Copies, func(copied TextCopy) bool { return copied.Recipient == due.Post }) {
				record = record.selectCopyStatus()
			}
			recordsByPost.Set(due.Post, append(recordsByPost.Get(due.Post), record))
		}
	}
	for post, records := range recordsByPost.All() {
		bodies, encodeErr := encodeSnapshots(records)
		err = errors.Join(err, encodeErr)
		for _, body := range bodies {
			request := message.Request{Content: message.Content{ContentType: contentTypeSnapshot, Body: body}, Recipients: []mesh.NodeID{post}}
			err = errors.Join(err, t.sendAutomatic(request, fmt.Sprintf("forward/%.16x", sha256.Sum256(body))))
		}
	}
	if err = errors.Join(err, t.err); err != nil {
		return fmt.Errorf("forward incidents to a command post: %w", err)
	}
	if count > 0 {
		l.updateSummary(func(s *summary) { s.DueRecords = s.DueRecords[count:] })
		l.requestSummaryWrite()
	}
	return nil
}
