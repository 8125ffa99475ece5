package incident

import (
	"cmp"
	"context"
	"errors"

	"github.com/vuhara/swarmnet/client"
)

// hasUnclosedAssignment is also true for an incident that its senders have ended.
func (i *Incident) hasUnclosedAssignment() bool {
	return i.Assignee != "" && i.Status != client.ResponseClosed
}

// scheduleCorrection schedules an update if response, which has been applied to record, leaves an assignee's replacement
// or a team's new member without the incident's end or position. Every post sends a reassignment, including one that lacks
// later messages. hadEnded is set if an earlier response had announced the end.
func (t *transaction) scheduleCorrection(record *Incident, response client.Response, hadEnded bool) {
	if !t.self.IsCommandPost || response.ActionID == "" || record.Kind == KindReference {
		return
	}
	record = record.clone()
	record.summarizeActions()
	if last := getLast(record.Actions); !last.IsReassigned || last.MessageID != response.ActionID || !record.hasUnclosedAssignment() {
		return
	}
	var isOutdated bool
	if record.State != StateActive || record.getAnnouncedEndState() != "" { // an end is final, so any post may send it
		_, addressedID := splitAddress(response.AssigneeAddress)
		_, assigneeID := splitAddress(record.AssigneeAddress)
		isOutdated = response.EndState == "" || addressedID < assigneeID || !hadEnded && response.TeamDigest != digestTeam(t.roster, record.AssigneeAddress)
	} else if destination := cmp.Or(record.SenderPosition, record.Position); destination != nil && !response.IsUpdate {
		isOutdated = HasMoved(cmp.Or(response.SenderPosition, response.Position), destination) && t.isResponsible(record)
	}
	if isOutdated {
		t.log.updateSummary(func(s *summary) { s.DueCorrectionIDs = getUnion(s.DueCorrectionIDs, []string{record.ID}) })
	}
}

// sendCorrections sends the updates of summary.DueCorrectionIDs. Each stays due until the roster has its assignee.
func (l *Log) sendCorrections(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	var remainingIDs []string
	for _, id := range l.summary.DueCorrectionIDs {
		record := t.getIncident(id)
		if record == nil || !record.hasUnclosedAssignment() {
			continue
		}
		_, assigneeID := splitAddress(record.AssigneeAddress)
		if _, resolveErr := resolveAssignee(t.roster, assigneeID.String()); assigneeID != 0 && resolveErr != nil && !t.roster.GetContact(assigneeID).IsRevoked {
			remainingIDs = append(remainingIDs, id)
			continue
		}
		record.State = cmp.Or(record.getAnnouncedEndState(), record.State)
		if t.needsLaterRoster(record) {
			remainingIDs = append(remainingIDs, id)
		} else if sendErr := l.sendUpdate(ctx, record); sendErr != nil {
			remainingIDs, err = append(remainingIDs, id), sendErr
		}
	}
	if t.err == nil && len(remainingIDs) < len(l.summary.DueCorrectionIDs) {
		l.updateSummary(func(s *summary) { s.DueCorrectionIDs = remainingIDs })
		l.requestSummaryWrite()
	}
	return errors.Join(err, t.err)
}
