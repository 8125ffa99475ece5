package incident

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	maxAnswerBytes = 1000
	// maxClosedMessages keeps the message IDs of a batch's closure within one message.
	maxClosedMessages = 1000

	pendingResponseTimeout, pendingResponsePollInterval = 30 * time.Second, 50 * time.Millisecond
)

// ErrChanged is wrapped by the error for a response whose author has not seen the incident as it is now.
var ErrChanged = errors.New("the incident has changed")

var actionStatuses = []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseAssigned, client.ResponseClosed}

// ResponseRequest is the body of POST /v1/console/responses.
type ResponseRequest struct {
	Incident string                `json:"incident"`
	Status   client.ResponseStatus `json:"status"`
	// Assignee and Verdict stay as they are if nil, so that an operator undoes no action that the page has not shown.
	Assignee *string         `json:"assignee"`
	Verdict  *client.Verdict `json:"verdict"`
	Text     string          `json:"text"`
	// LatestMessageID and LatestActionID, if set, make the request fail if the incident has a later message or action.
	LatestMessageID string  `json:"latest_message_id"`
	LatestActionID  *string `json:"latest_action_id"`
}

func (r ResponseRequest) validate() error {
	verdict := *cmp.Or(r.Verdict, new(client.Verdict))
	switch {
	case !slices.Contains(actionStatuses, r.Status):
		return fmt.Errorf("status is %q, expected one of %v", r.Status, actionStatuses)
	case r.Status == client.ResponseAssigned && (r.Assignee == nil || *r.Assignee == ""):
		return errors.New("status assigned needs an assignee")
	case verdict != "" && verdict != client.VerdictPerson && verdict != client.VerdictNotPerson:
		return fmt.Errorf("verdict is %q, expected %s or %s", verdict, client.VerdictPerson, client.VerdictNotPerson)
	case verdict == client.VerdictNotPerson && r.Status != client.ResponseClosed:
		return fmt.Errorf("verdict %s needs status closed", verdict)
	case len(r.Text) > maxAnswerBytes:
		return fmt.Errorf("text has %d bytes, and the limit is %d", len(r.Text), maxAnswerBytes)
	}
	return nil
}

func (r ResponseRequest) checkIncident(record *Incident) error {
	switch last := getLast(record.Actions); {
	case record.Kind == KindMarker || record.Kind != KindSurvivor && r.Verdict != nil:
		return fmt.Errorf("%w: a %s takes no such response", message.ErrInvalidRequest, record.Kind)
	case r.LatestMessageID != "" && r.LatestMessageID != record.getLatestMessageID():
		return fmt.Errorf("%w: it has a new message; read it, then act again", ErrChanged)
	case r.LatestActionID != nil && *r.LatestActionID != last.MessageID:
		return fmt.Errorf("%w: another operator has just %s it; check it, then act again", ErrChanged, last.Status)
	case record.State != StateActive && r.Status == client.ResponseAssigned:
		return fmt.Errorf("%w: its sender has %s it", ErrChanged, record.State)
	}
	return nil
}

// assignee is a rescuer or a team.
type assignee struct {
	name, address string
	handhelds     []mesh.NodeID
}

// resolveAssignee returns the zero value for an empty address.
func resolveAssignee(contacts *roster.Roster, address string) (assignee, error) {
	if address == "" {
		return assignee{}, nil
	}
	request, err := contacts.AddressMessage(roster.Contact{}, []string{address})
	switch {
	case err != nil:
		return assignee{}, err
	case request.Channel == message.AllHands:
		return assignee{}, fmt.Errorf("%w: assignee is %q, expected a rescuer or a team", message.ErrInvalidRequest, address)
	case request.Channel != "":
		return assignee{request.Channel, client.AddressTeamPrefix + request.Channel, request.Recipients}, nil
	}
	contact := contacts.GetPhone(request.Recipients[0], getLast(request.RecipientPhones).Callsign)
	return assignee{FormatName(contact.Callsign, contact.Handheld), contact.Address(), request.Recipients}, nil
}

// Respond sends a command post's response, and returns the incident with it once the message is on disk.
func (l *Log) Respond(ctx context.Context, request ResponseRequest, idempotencyKey string) (*Incident, error) {
	err := request.validate()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", message.ErrInvalidRequest, err)
	}
	l.responseMutex.Lock()
	defer l.responseMutex.Unlock()
	if err := l.awaitSentResponses(ctx); err != nil {
		return nil, err
	}
	record, err := l.GetIncident(ctx, "", request.Incident)
	if err != nil {
		return nil, err
	}
	digest := ""
	if idempotencyKey != "" {
		encoded, _ := json.Marshal([]any{idempotencyKey, request}) // strings always encode
		digest = fmt.Sprintf("%.8x", sha256.Sum256(encoded))
		if slices.ContainsFunc(record.Actions, func(taken Action) bool { return taken.RequestDigest == digest }) {
			return record, nil
		}
	}
	response, err := buildResponse(l.handheld.GetRoster(), record, request)
	if err != nil {
		return nil, err
	}
	response.RequestDigest = digest
	if response.Status == client.ResponseClosed {
		response.MessageIDs = l.listWithdrawnAssigned(record)
	} else if response.AssigneeAddress != record.AssigneeAddress {
		err = l.closeWithdrawnAssigned(ctx, record)
	}
	if err == nil {
		err = l.sendResponse(ctx, idempotencyKey, []*Incident{record}, response)
	}
	if err != nil {
		return nil, err
	}
	return l.getCurrentIncident(ctx, request.Incident)
}

// listWithdrawnAssigned returns the messages that another post has assigned together with record, and that are in
// a withdrawn finding here. They keep that assignment open unless the closure of record names them too.
func (l *Log) listWithdrawnAssigned(record *Incident) []string {
	if record.Briefing == nil {
		return nil
	}
	ids := slices.Clone(record.Briefing.MessageIDs)
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, e := range l.index.entries { // a reassignment has replaced the briefing that named these
		if e.state == StateWithdrawn && slices.ContainsFunc(record.Actions, func(taken Action) bool { return taken.MessageID == e.actionID }) {
			ids = getUnion(ids, append([]string{e.id}, e.keys...))
		}
	}
	return slices.DeleteFunc(ids, func(id string) bool {
		found := l.index.findEntry(id)
		return found == nil || found.id == record.ID || found.state != StateWithdrawn
	})
}

// closeWithdrawnAssigned closes the findings of listWithdrawnAssigned before record gets another assignee. The
// reassignment cannot name them, since this post would then tell the new assignee of their withdrawal.
func (l *Log) closeWithdrawnAssigned(ctx context.Context, record *Incident) error {
	ids := l.listWithdrawnAssigned(record)
	findings, err := l.readEntries(ctx, l.filterEntries(func(e *entry) bool {
		return slices.Contains(ids, e.id) && e.status != client.ResponseClosed && e.assigneeAddress == record.AssigneeAddress && e.assigneeAddress != "" && !e.hasEndState
	}))
	for _, withdrawn := range findings {
		if err == nil {
			err = l.sendResponse(ctx, "", []*Incident{withdrawn}, client.Response{Sequence: withdrawn.getLastSequence() + 1, Status: client.ResponseClosed})
		}
	}
	return err
}

// awaitSentResponses is applyPending that also waits for the responses that are not yet on disk. Their requests
// may have ended, and a further response must not get the same sequence number.
func (l *Log) awaitSentResponses(ctx context.Context) error {
	for timeout := time.After(pendingResponseTimeout); ; {
		if err := l.applyPending(ctx); err != nil || !l.hasPendingResponse.Load() {
			return err
		}
		select {
		case <-time.After(pendingResponsePollInterval):
		case <-timeout:
			return fmt.Errorf("%w: an earlier response has waited for the disk for %v, so this one was not sent", store.ErrFull, pendingResponseTimeout)
		}
	}
}

func (l *Log) getCurrentIncident(ctx context.Context, id string) (*Incident, error) {
	err := l.applyPending(ctx)
	if err != nil {
		return nil, err
	}
	return l.GetIncident(ctx, "", id)
}

func buildResponse(contacts *roster.Roster, record *Incident, request ResponseRequest) (client.Response, error) {
	response := client.Response{Sequence: record.getLastSequence() + 1, Status: request.Status, Assignee: record.Assignee, AssigneeAddress: record.AssigneeAddress, Text: request.Text}
	if request.Assignee != nil {
		assigned, err := resolveAssignee(contacts, *request.Assignee)
		if err != nil {
			return response, err
		}
		response.Assignee, response.AssigneeAddress = assigned.name, assigned.address
	} else if response.Status == client.ResponseAcknowledged && response.Assignee != "" {
		response.Status = client.ResponseAssigned
	}
	response.Verdict = *cmp.Or(request.Verdict, &record.Verdict)
	if response.Verdict == client.VerdictNotPerson && response.Status != client.ResponseClosed {
		response.Verdict = ""
	}
	return response, request.checkIncident(record)
}

// listResponseRecipients returns everybody who may have got a message of records, and their old and new assignees.
func listResponseRecipients(contacts *roster.Roster, records []*Incident, assigneeAddress string) (recipients []mesh.NodeID) {
	senders, addresses := map[Sender]bool{}, map[string]bool{assigneeAddress: true}
	for _, record := range records {
		senders[record.Sender] = true
		for _, seen := range record.Sightings {
			senders[seen.Sender] = true
		}
		for _, taken := range record.Actions {
			addresses[taken.AssigneeAddress] = true
			if team, isTeam := strings.CutPrefix(taken.AssigneeAddress, client.AddressTeamPrefix); isTeam { // a member may return
				recipients = append(recipients, contacts.ListFormerMembers(team)...)
			}
		}
	}
	for sender := range senders {
		addresses[client.AddressTeamPrefix+sender.Team] = true // the sender may have changed teams, or have none
		recipients = append(recipients, contacts.GetAudience(sender.SenderID)...)
		if records[0].Kind == KindSurvivor { // a report does not name its recipients
			recipients = append(recipients, contacts.ListFormerTeamMates(sender.SenderID)...)
		}
	}
	for address := range addresses {
		assigned, _ := resolveAssignee(contacts, address) // a revoked assignee needs no notice, but its replacement may
		_, handheld := splitAddress(address)
		recipients = slices.Concat(recipients, assigned.handhelds, contacts.ListReplacements([]mesh.NodeID{handheld}))
	}
	return slices.DeleteFunc(recipients, func(id mesh.NodeID) bool { return contacts.GetContact(id).IsRevoked })
}

// addressAssignee returns a request for the assignee and the owner of the command post self, and nobody else.
func addressAssignee(contacts *roster.Roster, self mesh.NodeID, assigneeAddress string) message.Request {
	request, err := contacts.AddressMessage(roster.Contact{}, []string{assigneeAddress, self.String()})
	if err != nil { // the assignee is revoked
		return message.Request{Content: message.Content{RecipientPhones: []message.Phone{{Handheld: self}}}, Recipients: []mesh.NodeID{self}}
	}
	request.Channel = ""
	return request
}

// sendResponse completes response and sends it to listResponseRecipients. A text that they did not all get
// is left out, and follows in an update for the assignee alone.
func (l *Log) sendResponse(ctx context.Context, idempotencyKey string, records []*Incident, response client.Response) error {
	contacts, self, first := l.handheld.GetRoster(), l.handheld.GetContact().ID, records[0]
	var request message.Request
	response.Subject = first.getSharedSubject()
	switch {
	case response.IsUpdate && !response.IsPositionOnly && first.hasPrivateText() && first.State == StateActive && (response.IsSubjectOnly || !first.needsSharedUpdate()):
		request, response.Subject = addressAssignee(contacts, self, response.AssigneeAddress), first.getAssigneeSubject()
	case len(records) == 1 && first.IsAllHands:
		request.Channel, request.IncludesSender = message.AllHands, true
	case first.Channel == message.AllHands && !response.IsUpdate && (response.Status == client.ResponseClosed || first.Status == client.ResponseClosed):
		request.Channel, request.IncludesSender = message.AllHands, true // any recipient of the text may answer a catch-up with it
	default:
		request.Recipients = slices.Compact(slices.Sorted(slices.Values(append(listResponseRecipients(contacts, records, response.AssigneeAddress), self))))
	}
	request.ContentType, request.IdempotencyKey = client.ContentTypeResponse, idempotencyKey
	request.Urgent = first.Kind != KindSurvivor || first.Assignee != "" || response.Assignee != "" || response.Text != ""
	request.Body, _ = json.Marshal(completeResponse(contacts, records, response)) // every number was decoded from JSON
	_, err := l.handheld.SendMessage(ctx, request)
	l.hasOutboxChanged.Store(true)
	return err
}

// completeResponse adds the message IDs of records to response, and what an assignee needs apart from the subject.
func completeResponse(contacts *roster.Roster, records []*Incident, response client.Response) client.Response {
	first := records[0]
	for _, record := range records {
		response.MessageIDs = append(response.MessageIDs, record.MessageIDs...)
	}
	if len(records) > 1 {
		response.Subject = FormatCount(len(records), "finding") + " from " + FormatName(first.Callsign, first.Handheld)
	}
	if response.Assignee != "" {
		response.Position, response.PositionSource, response.SenderPosition, response.EndState = first.Position, first.PositionSource, first.SenderPosition, first.getEndState()
		response.IsMayday, response.TrackedAt, response.TeamDigest = first.Kind == KindMayday, first.TrackedAt, digestTeam(contacts, response.AssigneeAddress)
		response.TrackedReportIDs = first.TrackedReportIDs
	}
	if response.TeamDigest != "" {
		response.TeamChangeCount = max(contacts.CountTeamChanges(), response.TeamChangeCount)
	}
	return response
}

// BatchClosure is the body of POST /v1/console/batch-closures.
type BatchClosure struct {
	Batch string `json:"batch"` // a Batch.ID
	// Revision, if set, leaves the incidents open that have changed since that Batch.Revision.
	Revision uint64 `json:"revision"`
}

// CloseBatch closes the open incidents of a batch, and returns their number.
func (l *Log) CloseBatch(ctx context.Context, closure BatchClosure) (closedCount int, err error) {
	if closure.Batch == "" {
		return 0, fmt.Errorf("%w: batch is empty, expected the id of a batch", message.ErrInvalidRequest)
	}
	l.responseMutex.Lock()
	defer l.responseMutex.Unlock()
	err = l.awaitSentResponses(ctx)
	if err != nil {
		return 0, err
	}
	list, err := l.ListIncidents(ctx, Query{Status: StatusOpen, Batch: closure.Batch})
	records := slices.DeleteFunc(list.Incidents, func(record *Incident) bool {
		return record.getBatchID() != closure.Batch || closure.Revision != 0 && record.Revision > closure.Revision
	})
	// Each closure continues the chain of its own incident, so that it beats no other post's concurrent action.
	slices.SortStableFunc(records, func(a, b *Incident) int { return cmp.Compare(a.getLastSequence(), b.getLastSequence()) })
	for closedCount < len(records) && err == nil {
		sequence, end := records[closedCount].getLastSequence(), closedCount
		for messageCount := 0; end < len(records) && messageCount < maxClosedMessages && records[end].getLastSequence() == sequence; end++ {
			messageCount += len(records[end].MessageIDs)
		}
		response := client.Response{Sequence: sequence + 1, Status: client.ResponseClosed}
		closedCount, err = end, l.sendResponse(ctx, "", records[closedCount:end], response)
	}
	return closedCount, errors.Join(err, l.applyPending(ctx))
}
