package incident

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/ordered"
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
}

// addAction keeps the actions in an order that is the same on every handheld, whichever arrived first.
func (i *Incident) addAction(taken Action) {
	index, isKnown := slices.BinarySearchFunc(i.Actions, taken, func(a, b Action) int {
		return cmp.Or(client.Response{Sequence: a.Sequence, Status: a.Status}.Compare(client.Response{Sequence: b.Sequence, Status: b.Status}), cmp.Compare(a.MessageID, b.MessageID))
	})
	if isKnown {
		i.Actions[index].MessageIDs = getUnion(i.Actions[index].MessageIDs, taken.MessageIDs)
		return
	}
	i.Actions = slices.Insert(i.Actions, index, taken)
	i.Actions = i.Actions[max(0, len(i.Actions)-maxIncidentActions):]
}

func (t *transaction) applyResponse(cause input, response client.Response) {
	if !t.isFromCommandPost(cause) || !slices.Contains(actionStatuses, response.Status) {
		return
	}
	taken := Action{
		MessageID: cause.ID.String(), Callsign: t.getSender(cause).Callsign, Sequence: response.Sequence, Status: response.Status, Verdict: response.Verdict,
		Assignee: response.Assignee, AssigneeAddress: response.AssigneeAddress, Text: response.Text, RequestDigest: response.RequestDigest, SentAt: getSentTime(cause),
	}
	hasKnownMessage := slices.ContainsFunc(response.MessageIDs, t.hasKey)
	t.updateNamedIncidents(response.MessageIDs, cause, func(record *Incident, namedIDs []string) {
		if !response.IsUpdate {
			taken.MessageIDs = namedIDs
			record.addAction(taken)
		}
		// An assignee sees one record: the incident, or else the reference of its first message.
		if record.Kind == KindReference && (hasKnownMessage || namedIDs[0] != response.MessageIDs[0]) {
			record.Briefing = nil
		} else if response.Assignee != "" {
			record.Briefing = &Briefing{response.Subject, getValidPosition(response.Position), response.PositionSource, getValidPosition(response.SenderPosition), response.EndState, cause.ID.String()}
		}
	})
}

// updateNamedIncidents calls update with each incident of messageIDs, since two handhelds may group the messages
// differently. A message that has not arrived has its reference instead.
func (t *transaction) updateNamedIncidents(messageIDs []string, cause input, update func(record *Incident, namedIDs []string)) {
	var groups ordered.Map[string, []string]
	latestMaydayID := ""
	for _, messageID := range messageIDs {
		key := messageID
		if found := t.log.index.findEntry(messageID); found != nil {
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
		// The sender's earlier mayday is superseded, and must stay closed.
		if record.Kind != KindMarker && (record.Kind != KindMayday || key == latestMaydayID) {
			update(record, namedIDs)
			t.saveIncident(record, cause.Cursor)
		}
	}
}

// summarizeActions takes the assignee from the last action, and the status and verdict from the last current one.
func (i *Incident) summarizeActions() {
	i.Status, i.Verdict = client.ResponseNew, ""
	i.Assignee, i.AssigneeAddress = getLast(i.Actions).Assignee, getLast(i.Actions).AssigneeAddress
	if i.Kind == KindReference && i.Briefing == nil {
		i.Assignee, i.AssigneeAddress = "", ""
	}
	for _, taken := range slices.Backward(i.Actions) {
		if i.isCurrent(taken) {
			i.Status, i.Verdict = taken.Status, taken.Verdict
			return
		}
	}
}

// isCurrent reports whether the author of taken had the incident's latest message. For survivors, a closure
// needs every valid report, and another action those of as many people as the incident has.
func (i *Incident) isCurrent(taken Action) bool {
	if i.Kind != KindSurvivor {
		return slices.Contains(taken.MessageIDs, i.getLatestMessageID())
	}
	var known []Sighting
	isComplete := true
	for index, seen := range i.Sightings {
		if slices.Contains(taken.MessageIDs, i.MessageIDs[index]) {
			known = append(known, seen)
		} else if !seen.isWithdrawn() {
			isComplete = false
		}
	}
	return isComplete || taken.Status != client.ResponseClosed && countPeople(known) >= i.DetectionCount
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
