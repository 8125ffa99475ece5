package incident

import (
	"context"
	"crypto/sha256"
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
		phonePrefix, id := splitAddress(found.assigneeAddress)
		if !t.roster.GetContact(id).IsRevoked {
			continue
		}
		switch record, replacements := t.getIncident(found.id), t.roster.ListReplacements([]mesh.NodeID{id}); {
		case record == nil:
		case len(replacements) == 0:
			revokedNames = getUnion(revokedNames, []string{record.Assignee})
		default: // every post does, since the assigning one may be down
			err = errors.Join(err, t.sendReassignment(record, phonePrefix+replacements[0].String()))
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

// splitAddress returns the part of a person's address before the handheld's ID, and that ID. It is zero for a team.
func splitAddress(address string) (phonePrefix string, handheld mesh.NodeID) {
	separator := strings.LastIndex(address, "@") + 1
	handheld, _ = mesh.ParseNodeID(address[separator:])
	return address[:separator], handheld
}

// sendReassignment gives the deciding action to the assignee's new address. The update with a private text
// goes first, because nothing is retried once the log has applied the copy.
func (t *transaction) sendReassignment(record *Incident, address string) error {
	if record.hasPrivateText() {
		if err := t.sendActionCopy(record, address, true); err != nil {
			return err
		}
	}
	return t.sendActionCopy(record, address, false)
}

// sendActionCopy sends the deciding action again, once for each assigneeAddress. The copy keeps the action's ID,
// sequence and messages, so it overrules no action that this post lacks, and acknowledges no later message.
func (t *transaction) sendActionCopy(record *Incident, assigneeAddress string, isUpdate bool) error {
	last := getLast(record.Actions)
	record.MessageIDs = slices.DeleteFunc(record.MessageIDs, func(id string) bool { return !slices.Contains(last.MessageIDs, id) })
	response := client.Response{
		IsUpdate: isUpdate, IsSubjectOnly: isUpdate, ActionID: last.MessageID, Sequence: last.Sequence, Status: last.Status, Verdict: last.Verdict,
		Assignee: last.Assignee, AssigneeAddress: assigneeAddress, Text: last.Text,
	}
	err := t.log.sendResponse(t.ctx, fmt.Sprintf("incident/copy/%.16x", sha256.Sum256(fmt.Appendln(nil, record.ID, last.MessageID, assigneeAddress, isUpdate))), []*Incident{record}, response)
	if err != nil && !errors.Is(err, message.ErrKeyConflict) { // an attempt that timed out has the key
		return fmt.Errorf("send the action %s to an assignee's replacement: %w", last.MessageID, err)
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
