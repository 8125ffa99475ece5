package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// followAssignees keeps the open assignments valid when the roster changes. The replacement of a revoked assignee
// and a new member of an assigned team get them from every post, since the assigning one may be down.
func (l *Log) followAssignees(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	if !t.self.IsCommandPost || l.assigneeRoster == t.roster {
		return nil
	}
	var revokedNames []string
	briefedMembers := map[string][]mesh.NodeID{}
	for _, found := range l.filterEntries(func(e *entry) bool { return e.isOpen() && e.assigneeAddress != "" && e.kind != KindReference }) {
		if name, isTeam := strings.CutPrefix(found.assigneeAddress, client.AddressTeamPrefix); isTeam {
			team, _ := resolveAssignee(t.roster, found.assigneeAddress) // it fails only for a team without members
			if team.handhelds == nil {
				revokedNames = getUnion(revokedNames, []string{name})
			}
			briefedMembers[t.getBriefedKey(found)], err = team.handhelds, errors.Join(err, t.briefNewMembers(found, team.handhelds))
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
		default:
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

// buildActionCopy returns a copy of the deciding action, and the incident with only the message IDs that this action names.
func (i *Incident) buildActionCopy(assigneeAddress string) (copied client.Response, named *Incident) {
	last := getLast(i.Actions)
	copied, named = i.buildUpdate(), i.clone()
	copied.IsUpdate, copied.AssigneeAddress, copied.Text = false, assigneeAddress, last.Text
	named.MessageIDs = slices.DeleteFunc(named.MessageIDs, func(id string) bool { return !slices.Contains(last.MessageIDs, id) })
	return copied, named
}

// sendActionCopy sends the deciding action again, once for each assigneeAddress and its members. The copy keeps
// the action's ID, sequence and messages, so it overrules no action that this post lacks, and acknowledges no later message.
func (t *transaction) sendActionCopy(record *Incident, assigneeAddress string, isUpdate bool) error {
	last := getLast(record.Actions)
	response, record := record.buildActionCopy(assigneeAddress)
	response.IsUpdate, response.IsSubjectOnly = isUpdate, isUpdate
	err := t.log.sendResponse(t.ctx, fmt.Sprintf("incident/copy/%.16x", sha256.Sum256(fmt.Appendln(nil, record.ID, last.MessageID, assigneeAddress, digestTeam(t.roster, assigneeAddress), isUpdate))), []*Incident{record}, response)
	if err != nil && !errors.Is(err, message.ErrKeyConflict) { // an attempt that timed out has the key
		return fmt.Errorf("send the action %s to the assignee %q: %w", last.MessageID, assigneeAddress, err)
	}
	return nil
}

// digestTeam returns the client.Response.TeamDigest for address, or "" unless that names a team with members.
func digestTeam(roster *roster.Roster, address string) string {
	if !strings.HasPrefix(address, client.AddressTeamPrefix) {
		return ""
	}
	team, err := resolveAssignee(roster, address)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Append(nil, team.handhelds)))
}

// getBriefedKey returns the key of assigned in Log.briefedMembers. It changes whenever this post may have become
// responsible, because its earlier copies had no private text.
func (t *transaction) getBriefedKey(assigned *entry) string {
	return fmt.Sprint(assigned.actionID, t.listResponsibleCandidates(assigned.actionID))
}

// briefNewMembers gives the assignment to the team again if one of members may not have been sent it. The responsible post
// sends an update. Another sends a copy, which changes no position that a member already has. The copy omits a private text, since
// this post may be the one with the outdated members.
func (t *transaction) briefNewMembers(assigned *entry, members []mesh.NodeID) error {
	briefed, isKnown := t.log.briefedMembers[t.getBriefedKey(assigned)]
	if !isKnown { // the action's recipients got no private text with it
		if sent, isFound := t.findSentMessage(assigned.actionID); isFound && !cmp.Or(t.getIncident(assigned.id), &Incident{}).hasPrivateText() {
			briefed = sent.Audience
		}
	}
	if !slices.ContainsFunc(members, func(id mesh.NodeID) bool { return !slices.Contains(briefed, id) }) {
		return nil
	}
	switch record := t.getIncident(assigned.id); {
	case record == nil, !isKnown && getLast(record.Actions).TeamDigest == digestTeam(t.roster, assigned.assigneeAddress):
	case t.isResponsible(record):
		t.log.forcedBriefingIDs[assigned.id] = true
	case !assigned.hasEndState:
		return t.sendActionCopy(record, assigned.assigneeAddress, false)
	}
	return nil
}
