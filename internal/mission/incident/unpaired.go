package incident

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// getOwnPhone returns the callsign in address if that is a phone of this handheld, or else "".
func (t *transaction) getOwnPhone(address string) string {
	if phonePrefix, id := splitAddress(address); id == t.self.ID {
		return strings.TrimSuffix(phonePrefix, "@")
	}
	return ""
}

func (t *transaction) isUnpairedPhone(address string) bool {
	callsign := identity.FoldCallsign(t.getOwnPhone(address))
	return callsign != "" && !slices.ContainsFunc(t.roster.Phones, func(phone roster.Contact) bool {
		return phone.ID == t.self.ID && identity.FoldCallsign(phone.Phone) == callsign
	})
}

// trackPhoneAssignment keeps Log.isPhoneReported current for a changed entry.
func (t *transaction) trackPhoneAssignment(changed *entry) {
	delete(t.log.isPhoneReported, changed.id)
	if !changed.hasEndState && slices.ContainsFunc(changed.assignees, func(address string) bool { return t.getOwnPhone(address) != "" }) {
		t.log.isPhoneReported[changed.id] = false
	}
}

// reportUnpairedAssignees tells the responsible command post of each open assignment whose phone is no longer paired.
func (l *Log) reportUnpairedAssignees(ctx context.Context) (err error) {
	t := l.beginTransaction(ctx)
	if l.phoneRoster != t.roster { // a phone may have been paired and revoked again
		l.phoneRoster = t.roster
		for id := range l.isPhoneReported {
			l.isPhoneReported[id] = false
		}
	}
	for id, isReported := range l.isPhoneReported {
		if isReported || t.self.IsRevoked || !slices.ContainsFunc(l.index.findEntry(id).assignees, t.isUnpairedPhone) {
			continue
		}
		if record := t.getIncident(id); record != nil {
			isSent, sendErr := t.sendUnpairedNotices(record)
			l.isPhoneReported[id], err = isSent, errors.Join(err, sendErr)
		}
	}
	return errors.Join(err, t.err)
}

// sendUnpairedNotices returns false if it must be repeated, also while the mission has no command post.
func (t *transaction) sendUnpairedNotices(record *Incident) (isSent bool, _ error) {
	for _, taken := range record.listAssignments() {
		if !t.isUnpairedPhone(taken.AssigneeAddress) {
			continue
		}
		post, subject := t.getResponsiblePost(taken), "message "+getLast(taken.MessageIDs)
		if post.IsRevoked || !post.IsCommandPost {
			return false, nil
		}
		if actionID, _ := message.ParseID(taken.MessageID); actionID.Sender.ID == post.ID && taken.Briefing != nil { // another post may not read it
			subject = taken.Briefing.Subject
		}
		callsign := t.getOwnPhone(taken.AssigneeAddress)
		notice := service.NewAssigneeNotice(t.roster.GetPhone(t.self.ID, callsign), t.log.handheld.GetRevokedPairingID(callsign), message.Phone{Handheld: post.ID}, taken.MessageID, subject)
		if err := t.sendAutomatic(notice, ""); err != nil {
			return false, fmt.Errorf("tell %s that the assignee %s is not paired: %w", post.ID, taken.AssigneeAddress, err)
		}
	}
	return true, nil
}
