package incident

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Action is a client.Response in the history of an incident.
type Action struct {
	MessageID       string                `json:"message_id"`
	Callsign        string                `json:"callsign"`    // of the command post
	MessageIDs      []string              `json:"message_ids"` // those of the incident that the response named
	Sequence        uint32                `json:"sequence"`
	Status          client.ResponseStatus `json:"status"`
	Verdict         client.Verdict        `json:"verdict,omitempty"`
	Assignee        string                `json:"assignee,omitempty"`
	AssigneeAddress string                `json:"assignee_address,omitempty"`
	Text            string                `json:"text,omitempty"`
	RequestDigest   string                `json:"request_digest,omitempty"`
	SentAt          time.Time             `json:"sent_at"`
	// IsReassigned is set once AssigneeAddress has changed to the replacement of a revoked assignee, or a copy or
	// an update has had another TeamDigest.
	IsReassigned    bool   `json:"reassigned,omitempty"`
	TeamDigest      string `json:"team_digest,omitempty"`
	TeamChangeCount int    `json:"team_change_count,omitempty"`
	// Briefing is what the assignee was last told. It is dropped once later actions name all of MessageIDs.
	Briefing *Briefing `json:"briefing,omitempty"`
}

// compareActions gives an order that is the same on every handheld, whichever action arrived first.
func compareActions(a, b Action) int {
	return cmp.Or(client.Response{Sequence: a.Sequence, Status: a.Status}.Compare(client.Response{Sequence: b.Sequence, Status: b.Status}), cmp.Compare(a.MessageID, b.MessageID))
}

func (a Action) isOpen() bool { return a.Status != client.ResponseClosed }

// hasOtherMembers reports whether copied, a copy or an update of the action, went to other members of the assigned team.
func (a Action) hasOtherMembers(copied Action) bool {
	return a.isOpen() && copied.TeamDigest != "" && copied.TeamDigest != a.TeamDigest
}

// addAction reports whether the incident lacked taken, its text, one of the messages that it names, or its assignee's
// replacement. A replacement is enrolled later, and so has the higher ID.
func (i *Incident) addAction(taken Action) (isChanged bool) {
	index := slices.IndexFunc(i.Actions, func(known Action) bool { return known.MessageID == taken.MessageID })
	if index < 0 {
		i.Actions = append(i.Actions, taken)
		return true
	}
	known := &i.Actions[index]
	namedCount := len(known.MessageIDs)
	known.MessageIDs, known.Briefing = getUnion(known.MessageIDs, taken.MessageIDs), cmp.Or(known.Briefing, taken.Briefing)
	if known.Text == "" && taken.Text != "" { // an update and a forwarded status have none
		known.Text, isChanged = taken.Text, true
	}
	_, knownID := splitAddress(known.AssigneeAddress)
	if _, takenID := splitAddress(taken.AssigneeAddress); takenID > knownID {
		known.AssigneeAddress, known.IsReassigned, isChanged = taken.AssigneeAddress, true, true
	}
	if known.hasOtherMembers(taken) && !known.IsReassigned {
		known.IsReassigned, isChanged = true, true
	}
	return isChanged || len(known.MessageIDs) > namedCount
}

// hasClosure reports whether a command post has ever closed the incident.
func (i *Incident) hasClosure() bool {
	return slices.ContainsFunc(i.Actions, func(taken Action) bool { return !taken.isOpen() })
}

// getLastSequence returns the highest sequence number of the actions.
func (i *Incident) getLastSequence() (sequence uint32) {
	for _, taken := range i.Actions {
		sequence = max(sequence, taken.Sequence)
	}
	return sequence
}

// setEndState never clears a state, because the update that ends an incident may overtake another post's action.
func (i *Incident) setEndState(messageIDs []string, state string) {
	if state == "" {
		return
	}
	if i.EndStates == nil {
		i.EndStates = map[string]string{}
	}
	for _, id := range messageIDs {
		i.EndStates[id] = state
	}
}

func (t *transaction) applyResponse(cause input, response client.Response) {
	if !t.isFromCommandPost(cause) || !slices.Contains(actionStatuses, response.Status) || len(response.MessageIDs) == 0 {
		return
	}
	if originalID, err := message.ParseID(response.ActionID); err == nil && !response.IsUpdate {
		cause.ID = originalID
	}
	taken := Action{
		MessageID: cause.ID.String(), Callsign: t.getSender(cause).Callsign, Sequence: response.Sequence, Status: response.Status, Verdict: response.Verdict,
		Assignee: response.Assignee, AssigneeAddress: response.AssigneeAddress, Text: response.Text, RequestDigest: response.RequestDigest, SentAt: getSentTime(cause),
		TeamDigest: response.TeamDigest, TeamChangeCount: response.TeamChangeCount,
	}
	briefing := newBriefing(response, cause)
	hasKnownMessage := slices.ContainsFunc(response.MessageIDs, t.hasKey)
	t.updateNamedIncidents(response.MessageIDs, response.Status, cause, func(record *Incident, namedIDs []string) bool {
		taken.MessageIDs, taken.Briefing = namedIDs, briefing
		// Any sighting may be the one that keeps a finding open. Of many maydays, later responses name only the first for sure.
		holdsBriefing := namedIDs[0] == response.MessageIDs[0] || namedIDs[0] == response.FirstAssignedID || record.Briefing != nil
		if record.Kind == KindReference && response.IsMayday && (hasKnownMessage || !holdsBriefing) {
			taken.Briefing = nil
		}
		hadEnded := record.getAnnouncedEndState() != ""
		record.setEndState(namedIDs, response.EndState)
		switch {
		case !response.IsUpdate:
			record.addAction(taken)
		case cause.ContentType != contentTypeAssignments:
			record.applyUpdate(response, taken, briefing)
		default:
			if update, isCurrent := record.restrictRecoveryUpdate(response, briefing); isCurrent {
				record.applyUpdate(update, taken, briefing)
			}
		}
		t.scheduleCorrection(record, response, hadEnded)
		t.scheduleWholeText(record, response, cause)
		return true
	})
}

// applyUpdate gives briefing to the assignment that update concerns. taken describes update as an action.
func (i *Incident) applyUpdate(update client.Response, taken Action, briefing *Briefing) {
	isFound := false
	for index, known := range i.Actions {
		isAssignment := known.MessageID == update.ActionID || update.ActionID == "" && known.Sequence == update.Sequence && known.AssigneeAddress == update.AssigneeAddress
		if isAssignment && briefing != nil && (taken.Briefing != nil || known.Briefing != nil) {
			i.Actions[index].Briefing = briefing.keepMessageID(known.Briefing)
			if update.IsSubjectOnly && known.Briefing != nil { // its post may lack a later position
				told := *known.Briefing
				told.Subject, i.Actions[index].Briefing = briefing.Subject, &told
			} else if update.IsPositionOnly && known.Briefing != nil {
				told := *i.Actions[index].Briefing
				told.Subject, i.Actions[index].Briefing = known.Briefing.Subject, &told
			}
		}
		i.Actions[index].IsReassigned = known.IsReassigned || isAssignment && known.hasOtherMembers(taken)
		isFound = isFound || isAssignment
	}
	// The assigned team has a new member, or the finding a sighting that this handheld has grouped differently.
	// An update also names the maydays that have followed its action, and must not overrule their actions.
	isNamedByAction := !update.IsMayday || taken.MessageIDs[0] == update.MessageIDs[0] || taken.MessageIDs[0] == update.FirstAssignedID
	if !isFound && update.ActionID != "" && taken.Briefing != nil && i.Kind != KindMayday && isNamedByAction {
		first := *taken.Briefing
		taken.MessageID, first.MessageID, taken.Briefing = update.ActionID, update.ActionID, &first
		i.addAction(taken)
	}
}

// updateNamedIncidents calls update with each incident of messageIDs, since two handhelds may group the messages
// differently, and saves those that it has changed. A message that has not arrived has its reference instead.
func (t *transaction) updateNamedIncidents(messageIDs []string, status client.ResponseStatus, cause input, update func(record *Incident, namedIDs []string) (isChanged bool)) {
	if status != client.ResponseClosed {
		t.mergeNamedMaydays(messageIDs, cause)
	}
	var groups ordered.Map[string, []string]
	latestMaydayID := ""
	for _, messageID := range messageIDs {
		if _, err := message.ParseID(messageID); err != nil {
			continue
		}
		key := messageID
		if found := t.findEntry(messageID); found != nil {
			key = found.id
			if found.kind == KindMayday {
				latestMaydayID = key
			}
		}
		groups.Set(key, append(groups.Get(key), messageID))
	}
	for key, namedIDs := range groups.All() {
		record := t.getIncident(key)
		if record == nil {
			record = t.getReference(key)
		}
		// The sender's later mayday stands for a cancelled one that the response also names.
		isSuperseded := record.Kind == KindMayday && key != latestMaydayID && record.State != StateActive && status != client.ResponseClosed
		if previous := record.clone(); !isSuperseded && update(record, namedIDs) {
			t.saveIncident(record, cause.Cursor)
			if record.Kind == KindSurvivor { // the action may have split it
				record = cmp.Or(t.getIncident(namedIDs[0]), record)
			}
			t.scheduleForwarding(previous, record, cause)
		}
	}
}

// getAnnouncedEndState returns the state with which a command post has ended all of the incident's messages, or "".
func (i *Incident) getAnnouncedEndState() string {
	if slices.ContainsFunc(i.MessageIDs, func(id string) bool { return i.EndStates[id] == "" }) {
		return ""
	}
	return i.EndStates[i.getLatestMessageID()]
}

// listWinners returns, for each of MessageIDs, the highest action that names it, or nil. Handhelds may group
// messages differently, but they agree on these. A message that has ended leaves the others' status alone.
func (i *Incident) listWinners() []*Action {
	winners, hasEnded := make([]*Action, len(i.MessageIDs)), i.getAnnouncedEndState() != ""
	for index, id := range i.MessageIDs {
		for actionIndex, taken := range slices.Backward(i.Actions) {
			isHigher := winners[index] == nil || compareActions(taken, *winners[index]) > 0
			if isHigher && slices.Contains(taken.MessageIDs, id) && (hasEnded || i.EndStates[id] == "") {
				winners[index] = &i.Actions[actionIndex]
			}
		}
	}
	return winners
}

// selectDeciding returns one of winners, or nil. An open action beats a closure. Among equals, it is that of
// the latest mayday, or the highest of a finding.
func (i *Incident) selectDeciding(winners []*Action) (deciding *Action) {
	for index, winner := range winners {
		switch {
		case winner == nil, i.isObsoleteWinner(winners, index):
		case deciding == nil, winner.isOpen() && !deciding.isOpen():
			deciding = winner
		case winner.isOpen() == deciding.isOpen() && (i.Kind != KindSurvivor || compareActions(*winner, *deciding) > 0):
			deciding = winner
		}
	}
	return deciding
}

// isObsoleteWinner reports whether winners[index] is that of a withdrawn sighting, has no assignee, and is lower than
// another winner. An assignment stays until a closure names it; see Log.listWithdrawnAssigned.
func (i *Incident) isObsoleteWinner(winners []*Action, index int) bool {
	return i.Kind == KindSurvivor && i.Sightings[index].isWithdrawn() && winners[index].Assignee == "" &&
		slices.ContainsFunc(winners, func(other *Action) bool { return other != nil && compareActions(*other, *winners[index]) > 0 })
}

// isHandled reports whether the command posts have seen all that the incident says: every mayday or a later one,
// and every valid sighting. An open finding needs only the sightings of as many people as it has.
func (i *Incident) isHandled(winners []*Action, isOpen bool) bool {
	if i.Kind == KindMayday && len(i.Maydays) == len(winners) {
		return !slices.Contains(includePredecessors(i.Maydays, func(index int) bool { return winners[index] != nil }), false)
	}
	if i.Kind != KindSurvivor {
		return getLast(winners) != nil
	}
	var known []Sighting
	isComplete := true
	for index, seen := range i.Sightings {
		if winners[index] != nil {
			known = append(known, seen)
		} else if !seen.isWithdrawn() && i.EndStates[i.MessageIDs[index]] == "" {
			isComplete = false
		}
	}
	return isComplete || isOpen && countPeople(known) >= i.DetectionCount
}

// summarizeActions derives the status, assignee, verdict and briefing from the deciding action, which it puts last.
// A message that no post has seen resets the status, and outdates a closure entirely.
func (i *Incident) summarizeActions() {
	slices.SortFunc(i.Actions, compareActions)
	i.Actions = i.Actions[max(0, len(i.Actions)-maxIncidentActions):]
	winners := i.listWinners()
	for index := range i.Actions {
		if !slices.Contains(winners, &i.Actions[index]) {
			i.Actions[index].Briefing = nil
		}
	}
	i.Status, i.Verdict, i.Assignee, i.AssigneeAddress = client.ResponseNew, "", "", ""
	deciding := i.selectDeciding(winners)
	if deciding == nil {
		return
	}
	isHandled := i.isHandled(winners, deciding.isOpen())
	if !isHandled && !deciding.isOpen() {
		return
	}
	if isHandled {
		i.Status = deciding.Status
	}
	i.Verdict = deciding.Verdict
	if slices.ContainsFunc(winners, func(winner *Action) bool {
		return winner != nil && winner.isOpen() && winner.Verdict == client.VerdictPerson
	}) {
		i.Verdict = client.VerdictPerson
	}
	i.showAssignment(*deciding)
}

// showAssignment takes the assignee and the briefing from taken, and makes it the last action.
func (i *Incident) showAssignment(taken Action) {
	i.Actions = append(slices.DeleteFunc(i.Actions, func(other Action) bool { return other.MessageID == taken.MessageID }), taken)
	i.Assignee, i.AssigneeAddress, i.Briefing = taken.Assignee, taken.AssigneeAddress, cmp.Or(taken.Briefing, i.Briefing)
	if i.Briefing != nil {
		told := *i.Briefing
		told.EndState, i.Briefing = i.getAnnouncedEndState(), &told
	} else if i.Kind == KindReference {
		i.Assignee, i.AssigneeAddress = "", ""
	}
}

// listAssignments returns the open winners that have an assignee. There are several if the command post has
// the incident's messages in separate incidents.
func (i *Incident) listAssignments() (assignments []Action) {
	if !i.IsOpen() || i.Kind == KindReference && i.Briefing == nil {
		return nil
	}
	for _, winner := range i.listWinners() {
		if winner != nil && winner.isOpen() && winner.AssigneeAddress != "" {
			assignments = append(assignments, *winner)
		}
	}
	return assignments
}

// listAssignees returns the addresses of listAssignments.
func (i *Incident) listAssignees() (addresses []string) {
	for _, taken := range i.listAssignments() {
		addresses = getUnion(addresses, []string{taken.AssigneeAddress})
	}
	return addresses
}

// listAnswered returns the addresses that the actions concern: the senders and every assignee. A finding that
// is only closed, without a word, concerns nobody.
func (i *Incident) listAnswered() (addresses []string) {
	isAnswer := func(taken Action) bool {
		return i.Kind != KindSurvivor || taken.Status != client.ResponseClosed || taken.Text != ""
	}
	if !slices.ContainsFunc(i.Actions, isAnswer) || i.Kind == KindReference && i.Briefing == nil {
		return nil
	}
	if i.Kind != KindReference {
		addresses = append(addresses, i.Address)
	}
	for _, seen := range i.Sightings {
		addresses = append(addresses, seen.Address)
	}
	for _, taken := range i.Actions {
		addresses = append(addresses, taken.AssigneeAddress)
	}
	return getUnion(nil, addresses)
}
