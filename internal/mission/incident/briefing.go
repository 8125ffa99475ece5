package incident

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Briefing is what a command post last told the assignee of an incident; see client.Response.
type Briefing struct {
	Subject          string           `json:"subject"`
	Position         *client.Position `json:"position,omitempty"`
	PositionSource   string           `json:"position_source,omitempty"`
	SenderPosition   *client.Position `json:"sender_position,omitempty"`
	TrackedAt        time.Time        `json:"tracked_at,omitzero"`
	TrackedReportIDs []string         `json:"tracked_report_ids,omitempty"`
	EndState         string           `json:"end_state,omitempty"`
	MessageID        string           `json:"message_id"`
	MessageIDs       []string         `json:"message_ids,omitempty"` // those that the response named
	FirstAssignedID  string           `json:"first_assigned_id,omitempty"`
}

// newBriefing returns nil for a response without an assignee.
func newBriefing(response client.Response, cause input) *Briefing {
	if response.Assignee == "" {
		return nil
	}
	return &Briefing{
		Subject: response.Subject, Position: getValidPosition(response.Position), PositionSource: response.PositionSource,
		SenderPosition: getValidPosition(response.SenderPosition), MessageID: cause.ID.String(), MessageIDs: response.MessageIDs[:min(len(response.MessageIDs), maxIncidentMessages)],
		FirstAssignedID: response.FirstAssignedID, TrackedAt: subtractClockLead(response.TrackedAt, cause), TrackedReportIDs: response.TrackedReportIDs,
	}
}

// subtractClockLead converts instant, which is by the clock of the sender of cause, as far as cause shows that clock to be fast.
func subtractClockLead(instant time.Time, cause input) time.Time {
	if clockLead := cause.SentAt.Sub(cause.ReceivedAt); clockLead > 0 && !instant.IsZero() {
		instant = instant.Add(-clockLead)
	}
	return getValidTime(instant.UTC())
}

func (b *Briefing) getDestination() *client.Position { return cmp.Or(b.SenderPosition, b.Position) }

// keepMessageID returns b with the MessageID of previous if b has the same destination, since another ID announces a movement.
func (b *Briefing) keepMessageID(previous *Briefing) *Briefing {
	if previous == nil || HasMoved(previous.getDestination(), b.getDestination()) {
		return b
	}
	kept := *b
	kept.MessageID = previous.MessageID
	return &kept
}

func (i *Incident) getEndState() string {
	if i.State == StateActive {
		return ""
	}
	return i.State
}

// getFirstAssignedID returns the client.Response.FirstAssignedID of the deciding action. It is "" for a mayday to all
// hands, since the assignee has those messages in one incident.
func (i *Incident) getFirstAssignedID() string {
	if i.Kind != KindMayday || i.IsAllHands || len(i.Actions) < 2 {
		return ""
	}
	deciding := &i.Actions[len(i.Actions)-1]
	if index := slices.Index(i.listWinners(), deciding); index > 0 && slices.Contains(deciding.MessageIDs, i.MessageIDs[index-1]) {
		return i.MessageIDs[index]
	}
	return ""
}

// isEndUnannounced reports whether the senders have ended the incident, and no command post has told its assignee.
func (i *Incident) isEndUnannounced() bool {
	return i.State != StateActive && i.Assignee != "" && i.Status != client.ResponseClosed && i.isBriefingOutdated()
}

// isBriefingOutdated reports whether the assignee does not know that the incident has ended or moved, lacks its
// text, or knows it by messages that no longer stand for it.
func (i *Incident) isBriefingOutdated() bool {
	told, destination := i.Briefing, cmp.Or(i.SenderPosition, i.Position)
	switch {
	case told == nil:
		return i.IsOpen()
	case told.EndState != "":
		return false
	case i.State != StateActive, destination != nil && HasMoved(told.getDestination(), destination):
		return true
	case i.hasUnsentText(told), !slices.Contains([]string{"", told.FirstAssignedID}, i.getFirstAssignedID()):
		return true
	case len(told.MessageIDs) == 0:
		return false
	case i.Kind == KindMayday && !i.IsAllHands && len(told.MessageIDs) > len(i.MessageIDs): // those that the assignee received are cancelled
		return true
	case i.Kind != KindSurvivor:
		return !slices.Contains(i.MessageIDs, told.MessageIDs[0])
	}
	for index, seen := range i.Sightings {
		if !seen.isWithdrawn() && slices.Contains(told.MessageIDs, i.MessageIDs[index]) {
			return false
		}
	}
	return true
}

// needsSharedUpdate reports whether the recipients of the responses lack the incident's destination, which a later assignee
// or another post may need. That update has the shared subject, so isBriefingOutdated then requires another for a private text.
func (i *Incident) needsSharedUpdate() bool {
	return (i.IsAllHands || !i.TrackedAt.IsZero()) && i.hasUnsentDestination()
}

func (i *Incident) hasUnsentDestination() bool {
	destination := cmp.Or(i.SenderPosition, i.Position)
	return destination != nil && (i.Briefing == nil || HasMoved(i.Briefing.getDestination(), destination))
}

func (t *transaction) needsBriefing(record *Incident) bool {
	return t.self.IsCommandPost && record.Kind != KindReference && record.Assignee != "" && record.Status != client.ResponseClosed &&
		record.isBriefingOutdated() && t.isResponsible(record)
}

// isResponsible reports whether this command post keeps the assignee of the deciding action informed. That is the
// post of the action or, if that one is revoked, the first of the roster that may read record. The audience may not
// show that an earlier post has record, but a briefing from that post does.
func (t *transaction) isResponsible(record *Incident) bool {
	candidates := t.listResponsibleCandidates(getLast(record.Actions).MessageID)
	index := slices.Index(candidates, t.self.ID)
	briefingID, _ := message.ParseID(cmp.Or(record.Briefing, &Briefing{}).MessageID) // an invalid ID names no post
	return index >= 0 && !slices.ContainsFunc(candidates[:index], func(post mesh.NodeID) bool {
		return post == briefingID.Sender.ID || record.admitsPost(t.roster, post)
	})
}

// listResponsibleCandidates returns the post that sent actionID or, if that one is revoked, the posts of the roster.
// The result is never empty: without any such post, it has the revoked one.
func (t *transaction) listResponsibleCandidates(actionID string) (posts []mesh.NodeID) {
	id, _ := message.ParseID(actionID) // an invalid ID names no post
	if t.roster.GetContact(id.Sender.ID).IsRevoked {
		for _, contact := range t.roster.Contacts {
			if contact.IsCommandPost {
				posts = append(posts, contact.ID)
			}
		}
	}
	if posts == nil {
		return []mesh.NodeID{id.Sender.ID}
	}
	return posts
}

// getResponsiblePost returns the post of taken or, if that one is revoked, the first of the roster.
func (t *transaction) getResponsiblePost(taken Action) roster.Contact {
	return t.roster.GetContact(t.listResponsibleCandidates(taken.MessageID)[0])
}

// scheduleInheritedBriefings finds the updates for which the revocation of another post has made this one responsible.
func (t *transaction) scheduleInheritedBriefings() {
	if !t.self.IsCommandPost || t.log.briefingRoster == t.roster {
		return
	}
	for _, record := range t.getIncidents(t.log.filterEntries(func(e *entry) bool { return e.isEndUnannounced || e.isOpen() && e.assigneeAddress != "" })) {
		setMembership(t.log.dueBriefingIDs, record.ID, t.needsBriefing(record))
	}
	if t.err == nil {
		t.log.briefingRoster = t.roster
	}
}

// sendBriefings sends the updates that are due. Each sets Incident.Briefing when it is read from the outbox.
func (l *Log) sendBriefings(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	t.scheduleInheritedBriefings()
	maps.Copy(l.dueBriefingIDs, l.forcedBriefingIDs)
	for _, id := range slices.Sorted(maps.Keys(l.dueBriefingIDs)) {
		record := t.getIncident(id)
		if t.err != nil {
			break
		}
		if record == nil || record.Assignee == "" {
			delete(l.dueBriefingIDs, id)
			delete(l.forcedBriefingIDs, id)
			continue
		}
		if t.needsLaterRoster(record) {
			continue
		}
		if sendErr := l.sendUpdate(ctx, record); sendErr == nil {
			delete(l.dueBriefingIDs, id)
			delete(l.forcedBriefingIDs, id)
		} else {
			err = sendErr
		}
	}
	return errors.Join(err, t.err)
}

// needsLaterRoster reports whether an update could give the private text of record to a former member of the assigned
// team, because this post lacks a team change that the assigning one knew.
func (t *transaction) needsLaterRoster(record *Incident) bool {
	return record.hasPrivateText() && record.State == StateActive && t.roster.CountTeamChanges() < getLast(record.Actions).TeamChangeCount
}

// buildUpdate returns an update for the deciding action, as the input of completeResponse.
func (i *Incident) buildUpdate() client.Response {
	last := getLast(i.Actions)
	return client.Response{
		IsUpdate: true, ActionID: last.MessageID, Sequence: last.Sequence, Status: last.Status, Verdict: last.Verdict, Assignee: last.Assignee, AssigneeAddress: last.AssigneeAddress,
		FirstAssignedID: i.getFirstAssignedID(), TeamChangeCount: last.TeamChangeCount,
	}
}

// sendUpdate tells the assignee of the deciding action the state and the position of record. If the disk refuses
// an update with a private text, a new position goes without it, and the error makes the caller retry the text.
func (l *Log) sendUpdate(ctx context.Context, record *Incident) error {
	update := record.buildUpdate()
	err := l.sendResponse(ctx, "", []*Incident{record}, update)
	if errors.Is(err, message.ErrOutboxFull) && record.hasPrivateText() && record.hasUnsentDestination() {
		update.IsPositionOnly = true
		err = errors.Join(err, l.sendResponse(ctx, "", []*Incident{record}, update))
	}
	if err != nil {
		return fmt.Errorf("update the assignee %s: %w", update.Assignee, err)
	}
	return nil
}
