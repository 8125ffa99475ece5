package incident

import (
	"cmp"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
)

// maxAssigneeTextBytes keeps a response within message.MaxBodyBytes, even if JSON takes six bytes for each one.
const maxAssigneeTextBytes = 6000

// getSharedSubject has only the texts that all hands received, since a response also reaches persons who lack the others.
func (i *Incident) getSharedSubject() string {
	return i.formatSubject(joinTextsWithLatest(i.listAllHandsMaydays()))
}

// getAssigneeSubject is getSharedSubject unless the assignee needs a further text.
func (i *Incident) getAssigneeSubject() string {
	if !i.hasPrivateText() {
		return i.getSharedSubject()
	}
	return i.prependTitle(truncateMiddle(i.getAssigneeText(), maxAssigneeTextBytes))
}

// getAssigneeText has the private texts first. A team gets only those that the deciding action names: a later
// mayday may have overtaken the bulletin that removes a member.
func (i *Incident) getAssigneeText() string {
	if len(i.Maydays) == 0 && !i.IsAllHands {
		return i.Text
	}
	deciding := getLast(i.Actions)
	isTeam := strings.HasPrefix(deciding.AssigneeAddress, client.AddressTeamPrefix)
	readable := slices.DeleteFunc(slices.Clone(i.Maydays), func(mayday MaydayMessage) bool {
		return strings.Trim(mayday.Text, "\n") == "" || !mayday.IsAllHands && isTeam && !slices.Contains(deciding.MessageIDs, mayday.ID)
	})
	private := slices.DeleteFunc(slices.Clone(readable), func(mayday MaydayMessage) bool { return mayday.IsAllHands })
	parts := append([]MaydayMessage{{Text: joinTextsWithLatest(private)}}, i.listAllHandsMaydays()...)
	if getLast(readable).IsAllHands {
		return joinTextsWithLatest(parts)
	}
	return joinTexts(parts)
}

// joinTextsWithLatest is joinTexts, but ends with the latest text even if that repeats an earlier one.
func joinTextsWithLatest(maydays []MaydayMessage) string {
	joined, latest := joinTexts(maydays), ""
	for _, mayday := range maydays {
		latest = cmp.Or(strings.Trim(mayday.Text, "\n"), latest)
	}
	if strings.HasSuffix("\n"+joined, "\n"+latest) {
		return joined
	}
	return joined + "\n" + latest
}

// hasPrivateText reports whether the assignee needs a message of its own for a text.
func (i *Incident) hasPrivateText() bool {
	return i.getAssigneeText() != joinTextsWithLatest(i.listAllHandsMaydays())
}

// hasUnsentText reports whether told lacks a line of getAssigneeSubject, or has the same lines in another sequence.
// It may have more, from a post with further maydays.
func (i *Incident) hasUnsentText(told *Briefing) bool {
	subject := i.getAssigneeSubject()
	if !i.hasPrivateText() || told.Subject == subject {
		return false
	}
	sentLines, lines := splitSubject(told.Subject), splitSubject(subject)
	return len(getUnion(sentLines, lines)) > len(sentLines) || isSameSet(sentLines, lines)
}

// splitSubject returns the lines of subject without its title.
func splitSubject(subject string) []string {
	_, text, _ := strings.Cut(subject, ": ")
	return strings.Split(text, "\n")
}

// redactSubjects returns record as the phone reader, or the owner for "", may see it. The briefing of a mayday may
// quote messages that this handheld did not receive, and only the assignee may read those. Nobody reads Edits.
func (l *Log) redactSubjects(record *Incident, reader string) *Incident {
	if record.Edits != nil {
		record = record.clone()
		record.Edits = nil
	}
	if record.Kind != KindMayday || l.handheld.GetContact().IsCommandPost || len(record.Actions) == 0 && record.Briefing == nil {
		return record
	}
	return record.restrictSubjects(newAddressMatcher(l.handheld.GetRoster().GetPhone(l.handheld.GetContact().ID, reader)))
}

// restrictSubjects returns a copy whose briefings quote only Text, except those of the assignees that isExempt selects.
func (i *Incident) restrictSubjects(isExempt func(assigneeAddress string) bool) *Incident {
	redactBriefing := func(told *Briefing, assigneeAddress string) *Briefing {
		if told == nil || isExempt(assigneeAddress) {
			return told
		}
		redacted := *told
		redacted.Subject = i.formatSubject(i.Text)
		if i.Kind == KindReference { // only the subject has the kind and the sender
			redacted.Subject, _, _ = strings.Cut(told.Subject, ": ")
		}
		return &redacted
	}
	view := i.clone()
	view.Briefing = redactBriefing(view.Briefing, view.AssigneeAddress)
	for index, taken := range view.Actions {
		view.Actions[index].Briefing = redactBriefing(taken.Briefing, taken.AssigneeAddress)
	}
	return view
}

// restrictMaydayTexts returns a copy without the texts of Maydays.
func (i *Incident) restrictMaydayTexts() *Incident {
	view := i.clone()
	view.Text, view.LatestText = "", ""
	for index := range view.Maydays {
		view.Maydays[index].Text = ""
	}
	return view
}
