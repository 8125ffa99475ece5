package fold

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// ReferencePrefix precedes the first root of its action in the ID of a KindReference.
const ReferencePrefix = "reference-"

// Action is a client.Response in the history of an incident.
type Action struct {
	MessageID       string                `json:"message_id"`
	Callsign        string                `json:"callsign"` // of the command post
	Operator        string                `json:"operator,omitempty"`
	MessageIDs      []string              `json:"message_ids"` // those of the incident that the response named
	Sequence        uint32                `json:"sequence"`
	Status          client.ResponseStatus `json:"status"`
	Verdict         client.Verdict        `json:"verdict,omitempty"`
	Assignee        string                `json:"assignee,omitempty"`
	AssigneeAddress string                `json:"assignee_address,omitempty"`
	Text            string                `json:"text,omitempty"`
	RequestDigest   string                `json:"request_digest,omitempty"`
	SentAt          time.Time             `json:"sent_at"`
}

func isClosure(action *event.Record) bool {
	return action != nil && action.Status == client.ResponseClosed
}

// getWinner returns the action that gives the root id its status, or nil.
func (f *folder) getWinner(id message.ID) *event.Record {
	named := f.getNamingAction(id)
	return cmp.Or(f.findOverrulingAction(f.byID[id], named), named)
}

// getNamingAction returns the highest action that names the root id, or nil.
func (f *folder) getNamingAction(id message.ID) *event.Record {
	for _, decision := range slices.Backward(f.decisions[id]) {
		if decision.Kind == event.KindAction {
			return decision
		}
	}
	return nil
}

func (f *folder) isNamedBy(id message.ID, decision *event.Record) bool {
	return slices.Contains(f.decisions[id], decision)
}

// selectDeciding returns the winner of one of roots, or nil. Handhelds with different roots may group them differently, so
// whether a rescuer is assigned must not depend on the group: an assignment beats any other open action, which beats a
// closure. Among assignments, a rescuer's own comes first, and then one that no action has replaced for any root.
func (f *folder) selectDeciding(roots []*event.Record) (deciding *event.Record) {
	var winners, replaced []*event.Record
	for _, root := range roots {
		winner := f.getWinner(root.ID)
		if winner != nil && !slices.Contains(winners, winner) {
			winners = append(winners, winner)
		}
		for _, decision := range f.decisions[root.ID] {
			if decision != winner && !isClosure(winner) {
				replaced = append(replaced, decision)
			}
		}
	}
	getRank := func(action *event.Record) int {
		isOwn := isAssignment(action) && !f.Roster.GetContact(f.Self).IsCommandPost && event.Intersects(f.Membership.Present, event.ParseScope(action.AssigneeAddress))
		return -slices.Index([]bool{isOwn, isAssignment(action) && !slices.Contains(replaced, action), isAssignment(action), !isClosure(action), true}, true)
	}
	for _, winner := range winners {
		if deciding == nil || cmp.Or(cmp.Compare(getRank(winner), getRank(deciding)), event.Compare(&winner.Event, &deciding.Event)) > 0 {
			deciding = winner
		}
	}
	return deciding
}

func (f *folder) newAction(action *event.Record, messageIDs []string) Action {
	body := decodeBody[client.Response](action)
	if slices.ContainsFunc(event.ParseIDs(messageIDs...), func(id message.ID) bool { return f.isAdopted(action, id) }) {
		body.Operator = adoptedOperator
	}
	return Action{
		MessageID: action.ID.String(), Callsign: f.Roster.GetContact(action.GetAuthor()).Callsign, MessageIDs: append([]string{}, messageIDs...), Sequence: uint32(action.Clock),
		Status: action.Status, Verdict: action.Verdict, Assignee: action.Assignee, AssigneeAddress: action.AssigneeAddress,
		Text: body.Text, Operator: body.Operator, RequestDigest: body.RequestDigest, SentAt: GetValidTime(action.SentAt),
	}
}

// applyActions derives the history, status, assignee and verdict of record, and returns the deciding action or nil.
// isHandled reports whether the command posts have seen all that roots say. If not, the status is new, and a closure has no effect.
func (f *folder) applyActions(record *Incident, roots []*event.Record, isHandled func(deciding *event.Record) bool) (deciding *event.Record) {
	deciding = f.selectDeciding(roots)
	var actions []*event.Record
	namedIDs, isConfirmed := map[*event.Record][]string{}, false
	for _, root := range roots {
		for _, decision := range f.decisions[root.ID] {
			if decision.Kind == event.KindAction {
				if namedIDs[decision] == nil && decision != deciding {
					actions = append(actions, decision)
				}
				namedIDs[decision], record.Cursor = append(namedIDs[decision], root.ID.String()), max(record.Cursor, decision.Cursor)
			}
		}
		winner := f.getWinner(root.ID)
		isConfirmed = isConfirmed || winner != nil && !isClosure(winner) && winner.Verdict == client.VerdictPerson
	}
	if deciding == nil {
		return nil
	}
	slices.SortFunc(actions, func(a, b *event.Record) int { return event.Compare(&a.Event, &b.Event) })
	for _, action := range append(actions[max(0, len(actions)+1-maxIncidentActions):], deciding) {
		if record.Actions = append(record.Actions, f.newAction(action, namedIDs[action])); getLast(record.Actions).Text != "" {
			record.setPartReaders(action.ID.String(), f.listAnswerReaders(action, roots))
		}
		if ids := f.listExtensionIDs(action, roots); ids != nil {
			if record.ExtensionIDs == nil {
				record.ExtensionIDs = map[string][]string{}
			}
			record.ExtensionIDs[action.ID.String()] = ids
		}
	}
	body := decodeBody[client.Response](deciding)
	record.AssignedPosition = getValidPosition(cmp.Or(body.SenderPosition, body.Position))
	if isHandled(deciding) {
		record.Status = deciding.Status
	} else if isClosure(deciding) {
		record.AssignedPosition = nil
		return nil
	}
	record.Verdict, record.Assignee, record.AssigneeAddress = deciding.Verdict, deciding.Assignee, deciding.AssigneeAddress
	if isConfirmed {
		record.Verdict = client.VerdictPerson
	}
	return deciding
}

// applyBriefing describes the otherwise complete record to the assignee of deciding, which may be nil.
// locatingID is the root that gives the position.
func (f *folder) applyBriefing(record *Incident, deciding *event.Record, locatingID message.ID) {
	if deciding == nil {
		return
	}
	if record.Position == nil && record.AssignedPosition != nil { // the post had it from a position report
		record.Position, record.PositionSource, record.PositionAt = record.AssignedPosition, PositionSourceLastKnown, GetValidTime(deciding.SentAt)
	}
	if record.Assignee == "" {
		return
	}
	record.Briefing = &Briefing{
		Subject: record.PrependTitle(record.Text), Position: record.Position, PositionSource: record.PositionSource, SenderPosition: record.SenderPosition,
		TrackedAt: record.TrackedAt, EndState: record.GetEndState(), MessageID: deciding.ID.String(), MessageIDs: record.MessageIDs,
	}
	movingID := cmp.Or(record.PositionID, locatingID)
	if !f.isNamedBy(movingID, deciding) && (deciding.GetShownBody() == nil || HasMoved(record.AssignedPosition, record.GetDestination())) {
		record.Briefing.MessageID = movingID.String()
	}
	record.IsGranted, record.TeamChangeCount = true, deciding.TeamChangeCount
	ids := append(event.ParseIDs(record.MessageIDs...), record.PositionID)
	listedCount := len(ids)
	if record.Kind == KindMayday {
		ids = append(ids, event.ParseIDs(record.RootIDs...)...)
	}
	for index, id := range ids {
		isGranted := id == message.ID{}
		for _, decision := range f.decisions[id] {
			if decision == deciding || decision.ActionID == deciding.ID {
				isGranted = isGranted || decision.Grants(id, f.getWinner(id)) && slices.Contains(decision.ListSubjects(), id) // see extendActions
				record.NoticeDigests = getUnion(record.NoticeDigests, []string{decision.NoticeDigest})
			}
		}
		if root := f.byID[id]; index >= listedCount && !isGranted {
			if isGranted = root == nil || slices.Contains(root.Scopes, event.All); !isGranted && len(record.UngrantedIDs) < maxUngrantedCount {
				record.UngrantedIDs = append(record.UngrantedIDs, id)
			}
		}
		record.IsGranted = record.IsGranted && isGranted
	}
	slices.Sort(record.NoticeDigests)
}

// foldReferences returns a KindReference for each assignment of which this handheld has no root. It lets the assignee
// start before a repair has brought the roots.
func (f *folder) foldReferences(sorted []*event.Record) (references []*Incident) {
	isFolded := map[message.ID]bool{}
	for _, assignment := range slices.Backward(sorted) {
		if assignment.Kind != event.KindAction || assignment.IsExtension() || assignment.Assignee == "" || assignment.GetShownBody() == nil || len(assignment.Names) == 0 {
			continue
		}
		if slices.ContainsFunc(assignment.Names, func(id message.ID) bool { return isFolded[id] || f.byID[id] != nil }) {
			continue
		}
		roots := make([]*event.Record, len(assignment.Names))
		for index, id := range assignment.Names {
			header := event.Event{ID: id, SentAt: assignment.SentAt, Scopes: assignment.Scopes}
			roots[index], isFolded[id] = &event.Record{Event: header, ReceivedAt: assignment.ReceivedAt, Cursor: assignment.Cursor, IsAddressed: true}, true
		}
		record, body := f.newIncident(KindReference, roots...), decodeBody[client.Response](assignment)
		record.ID, record.MessageIDs, record.Sender = ReferencePrefix+record.ID, event.FormatIDs(assignment.Names), NewSender(f.Roster, &assignment.Event)
		record.IsPrivate, record.IsAllHands = true, false
		f.applyActions(record, roots, func(*event.Record) bool { return true })
		record.Briefing = &Briefing{
			Subject: body.Subject, Position: getValidPosition(body.Position), PositionSource: body.PositionSource, SenderPosition: getValidPosition(body.SenderPosition),
			MessageID: record.GetDecidingAction().MessageID, MessageIDs: record.MessageIDs,
		}
		if slices.ContainsFunc(f.decisions[assignment.Names[0]], func(decision *event.Record) bool { return decision.Has(event.End) }) {
			if record.Briefing.EndState = StateCancelled; !body.IsMayday {
				record.Briefing.EndState = StateWithdrawn
			}
		}
		references = append(references, record)
	}
	return references
}
