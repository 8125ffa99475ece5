package incident

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// followAssignees keeps the open assignments valid when the roster changes. The replacement of a revoked assignee
// gets its assignments, and a new member of an assigned team an update.
func (l *Log) followAssignees(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	if !t.self.IsCommandPost || l.assigneeRoster == t.roster {
		return nil
	}
	var revokedNames []string
	briefedMembers := map[string][]mesh.NodeID{}
	for _, found := range l.filterEntries(func(e *entry) bool { return e.isOpen() && e.assigneeAddress != "" && e.kind != KindReference }) {
		if strings.HasPrefix(found.assigneeAddress, client.AddressTeamPrefix) {
			briefedMembers[found.actionID] = t.briefNewMembers(found)
			continue
		}
		separator := strings.LastIndex(found.assigneeAddress, "@") + 1
		id, _ := mesh.ParseNodeID(found.assigneeAddress[separator:]) // an invalid ID is not revoked
		if !t.roster.GetContact(id).IsRevoked {
			continue
		}
		switch record, replacements := t.getIncident(found.id), t.roster.ListReplacements([]mesh.NodeID{id}); {
		case record == nil:
		case len(replacements) == 0:
			revokedNames = getUnion(revokedNames, []string{record.Assignee})
		case t.isResponsible(record):
			err = errors.Join(err, t.sendReassignment(record, found.assigneeAddress[:separator]+replacements[0].String()))
		}
	}
	slices.Sort(revokedNames)
	if err = errors.Join(err, t.err); err == nil {
		l.assigneeRoster, l.briefedMembers = t.roster, briefedMembers
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.revokedAssignees = revokedNames
	return err
}

// sendReassignment repeats the deciding action for the assignee's new address. It acknowledges no later message.
func (t *transaction) sendReassignment(record *Incident, address string) error {
	last := getLast(record.Actions)
	record.MessageIDs = slices.DeleteFunc(record.MessageIDs, func(id string) bool { return !slices.Contains(last.MessageIDs, id) })
	response := client.Response{
		Sequence: record.getLastSequence() + 1, Status: last.Status, Verdict: last.Verdict, Assignee: last.Assignee, AssigneeAddress: address, Text: last.Text,
	}
	err := t.log.sendResponse(t.ctx, fmt.Sprint("incident/reassignment/", last.MessageID, "/", response.Sequence), []*Incident{record}, response)
	if err != nil && !errors.Is(err, message.ErrKeyConflict) { // an attempt that timed out has the key
		return fmt.Errorf("assign the replacement of %s: %w", last.Assignee, err)
	}
	return nil
}

// briefNewMembers makes an update due if the assigned team has a member that was not sent the assignment. It
// returns the members, which all will then have it.
func (t *transaction) briefNewMembers(assigned *entry) []mesh.NodeID {
	team, _ := resolveAssignee(t.roster, assigned.assigneeAddress) // a team without members needs no update
	briefed := t.log.briefedMembers[assigned.actionID]
	if briefed == nil {
		sent, _ := t.findSentMessage(assigned.actionID) // without it, nobody counts as briefed
		briefed = sent.Audience
	}
	if slices.ContainsFunc(team.handhelds, func(id mesh.NodeID) bool { return !slices.Contains(briefed, id) }) {
		if record := t.getIncident(assigned.id); record != nil && t.isResponsible(record) {
			t.log.forcedBriefingIDs[assigned.id] = true
		}
	}
	return team.handhelds
}
