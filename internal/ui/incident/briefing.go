package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// Briefing is what a command post last told the assignee of an incident; see client.Response.
type Briefing struct {
	Subject        string           `json:"subject"`
	Position       *client.Position `json:"position,omitempty"`
	PositionSource string           `json:"position_source,omitempty"`
	SenderPosition *client.Position `json:"sender_position,omitempty"`
	EndState       string           `json:"end_state,omitempty"`
	MessageID      string           `json:"message_id"`
}

func (i *Incident) getEndState() string {
	if i.State == StateActive {
		return ""
	}
	return i.State
}

// needsBriefing reports whether this command post must tell the assignee that the incident has ended or moved.
// That is the post which acted last or, if that one is revoked, the first of the roster.
func (t *transaction) needsBriefing(record *Incident) bool {
	if !t.self.IsCommandPost || record.Kind == KindReference || record.Assignee == "" || getLast(record.Actions).Status == client.ResponseClosed {
		return false
	}
	told := record.Briefing
	if told == nil && !record.IsOpen() {
		return false
	}
	if told != nil && told.EndState == record.getEndState() &&
		(told.EndState != "" || !hasMoved(cmp.Or(told.SenderPosition, told.Position), cmp.Or(record.SenderPosition, record.Position))) {
		return false
	}
	actionID, _ := message.ParseID(getLast(record.Actions).MessageID) // an invalid ID names no post
	author := t.roster.GetContact(actionID.Sender.ID)
	if index := slices.IndexFunc(t.roster.Contacts, func(contact service.Contact) bool { return contact.IsCommandPost }); author.IsRevoked && index >= 0 {
		author = t.roster.Contacts[index]
	}
	return author.ID == t.self.ID
}

// sendBriefings sends the updates that are due. Each sets Incident.Briefing when it is read from the outbox.
func (l *Log) sendBriefings(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	for id := range l.dueBriefingIDs {
		record := t.getIncident(id)
		if record == nil {
			continue
		}
		last := getLast(record.Actions)
		sendErr := l.sendResponse(ctx, "", []*Incident{record},
			client.Response{IsUpdate: true, Sequence: last.Sequence, Status: last.Status, Assignee: last.Assignee, AssigneeAddress: last.AssigneeAddress})
		if sendErr == nil {
			delete(l.dueBriefingIDs, id)
		} else {
			err = fmt.Errorf("update the assignee %s: %w", last.Assignee, sendErr)
		}
	}
	return errors.Join(err, t.err)
}
