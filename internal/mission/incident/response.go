package incident

import (
	"bytes"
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
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	maxAnswerBytes = 1000
	// maxClosedMessages keeps the message IDs of a batch's closure within one message.
	maxClosedMessages = 500

	pendingResponseTimeout, pendingResponsePollInterval = 30 * time.Second, 50 * time.Millisecond
)

// ErrChanged is wrapped by the error for a response whose author has not seen the incident as it is now.
var ErrChanged = errors.New("the incident has changed")

// assignedError refuses a request because of an existing task. It matches ErrChanged, whose code the API gives it, but has only its own text.
type assignedError string

func (e assignedError) Error() string { return string(e) }

// Is serves errors.Is.
func (assignedError) Is(target error) bool { return target == ErrChanged }

// ResponseRequest is the body of POST /v1/console/responses.
type ResponseRequest struct {
	Incident string                `json:"incident"`
	Status   client.ResponseStatus `json:"status"`
	// Assignee and Verdict stay as they are if nil, so that an operator undoes no action that the page has not shown.
	Assignee *string         `json:"assignee"`
	Verdict  *client.Verdict `json:"verdict"`
	Text     string          `json:"text"`
	Operator string          `json:"operator,omitempty"`
	// LatestMessageID and LatestActionID, if set, make the request fail if the incident has a later message or action.
	LatestMessageID string  `json:"latest_message_id"`
	LatestActionID  *string `json:"latest_action_id"`
}

func (r ResponseRequest) validate() error {
	verdict := *cmp.Or(r.Verdict, new(client.Verdict))
	switch {
	case !slices.Contains(event.Statuses, r.Status):
		return fmt.Errorf("status is %q, expected one of %v", r.Status, event.Statuses)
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

func (r ResponseRequest) checkIncident(record *fold.Incident) error {
	switch last := getLast(record.Actions); {
	case record.IsMarker() || record.Kind != fold.KindSurvivor && r.Verdict != nil:
		return fmt.Errorf("%w: a %s takes no such response", message.ErrInvalidRequest, record.Kind)
	case r.LatestMessageID != "" && r.LatestMessageID != record.GetLatestMessageID():
		return fmt.Errorf("%w: it has a new message; read it, then act again", ErrChanged)
	case r.LatestActionID != nil && *r.LatestActionID != last.MessageID:
		return fmt.Errorf("%w: another operator has just %s it; check it, then act again", ErrChanged, last.Status)
	case record.State != fold.StateActive && r.Status == client.ResponseAssigned:
		return fmt.Errorf("%w: its sender has %s it", ErrChanged, record.State)
	}
	return nil
}

// assignee is a rescuer or a team.
type assignee struct {
	name, address string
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
		return assignee{request.Channel, client.AddressTeamPrefix + request.Channel}, nil
	}
	contact := contacts.GetPhone(request.Recipients[0], getLast(request.RecipientPhones).Callsign)
	return assignee{fold.FormatName(contact.Callsign, contact.Handheld), contact.Address()}, nil
}

// Respond sends a command post's response, and returns the incident with it once the message is on disk.
// A response that would change nothing is not sent.
func (l *Log) Respond(ctx context.Context, request ResponseRequest, idempotencyKey string) (*fold.Incident, error) {
	err := request.validate()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", message.ErrInvalidRequest, err)
	}
	if err := validateOperator(request.Operator); err != nil {
		return nil, err
	}
	l.responseMutex.Lock()
	defer l.responseMutex.Unlock()
	if err := l.awaitSentResponses(ctx, request.Incident); err != nil {
		return nil, err
	}
	record, err := l.getFoldedIncident(ctx, request.Incident)
	if err != nil {
		return nil, err
	}
	digest := digestRequest(idempotencyKey, request)
	if digest != "" && slices.ContainsFunc(record.Actions, func(taken fold.Action) bool { return taken.RequestDigest == digest }) {
		return record, nil
	}
	response, err := buildResponse(l.handheld.GetRoster(), record, request)
	if err != nil {
		return nil, err
	}
	if response.Text == "" && response.Status == record.Status && response.AssigneeAddress == record.AssigneeAddress && response.Verdict == record.Verdict {
		return record, nil
	}
	response.RequestDigest = digest
	if err := l.sendResponse(ctx, idempotencyKey, []*fold.Incident{record}, response); err != nil {
		return nil, err
	}
	return l.getCurrentIncident(ctx, request.Incident)
}

// awaitSentResponses is applyPendingTo that also waits for the responses that are not yet on disk. Their requests
// may have ended, and a further response must not get the same sequence number.
func (l *Log) awaitSentResponses(ctx context.Context, id string) error {
	return l.awaitSentEvents(ctx, id, func(status replica.Status) bool { return status.HasPendingAction })
}

// awaitSentTasks is awaitSentResponses for the changes of tasks and sectors.
func (l *Log) awaitSentTasks(ctx context.Context) error {
	return l.awaitSentEvents(ctx, "", func(status replica.Status) bool { return status.HasPendingTask })
}

// digestRequest identifies a request with its idempotency key. It returns "" for an empty key.
func digestRequest(idempotencyKey string, request any) string {
	if idempotencyKey == "" {
		return ""
	}
	encoded, _ := json.Marshal([]any{idempotencyKey, request}) // strings always encode
	return fmt.Sprintf("%.8x", sha256.Sum256(encoded))
}

func (l *Log) awaitSentEvents(ctx context.Context, id string, hasPending func(replica.Status) bool) error {
	for timeout := time.After(pendingResponseTimeout); ; {
		err := l.applyPendingTo(ctx, id)
		l.mutex.RLock()
		isPending := hasPending(l.status)
		l.mutex.RUnlock()
		if err != nil || !isPending {
			return err
		}
		select {
		case <-time.After(pendingResponsePollInterval):
		case <-timeout:
			return fmt.Errorf("%w: an earlier request has waited for the disk for %v, so this one was not sent", store.ErrFull, pendingResponseTimeout)
		}
	}
}

func (l *Log) getCurrentIncident(ctx context.Context, id string) (*fold.Incident, error) {
	err := l.applyPendingTo(ctx, id)
	if err != nil {
		return nil, err
	}
	return l.getFoldedIncident(ctx, id)
}

// getFoldedIncident fails if a failed read keeps an action out of the incident.
func (l *Log) getFoldedIncident(ctx context.Context, id string) (*fold.Incident, error) {
	record, err := l.GetIncident(ctx, "", id)
	if err == nil {
		err = l.checkActionsFolded(record)
	}
	return record, err
}

// getLastSequence returns the highest sequence number of the actions.
func getLastSequence(record *fold.Incident) (sequence uint32) {
	for _, taken := range record.Actions {
		sequence = max(sequence, taken.Sequence)
	}
	return sequence
}

func buildResponse(contacts *roster.Roster, record *fold.Incident, request ResponseRequest) (client.Response, error) {
	response := client.Response{Status: request.Status, Assignee: record.Assignee, AssigneeAddress: record.AssigneeAddress, Text: request.Text, Operator: request.Operator}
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
	confirmsPerson := response.Verdict == client.VerdictPerson && record.Verdict != client.VerdictPerson && response.Status != client.ResponseClosed
	response.Sequence = event.GetNextSequence(getLastSequence(record), response.AssigneeAddress != record.AssigneeAddress, confirmsPerson)
	return response, request.checkIncident(record)
}

// addressResponse returns a request for the command posts, the senders of records and their teams, and the old and new
// assignees. Anybody else who has one of the roots gets the status from a repair, without the answer.
func addressResponse(contacts *roster.Roster, self mesh.NodeID, records []*fold.Incident, assigneeAddress string) message.Request {
	addresses := []string{client.AddressCommandPost, assigneeAddress}
	var senders []fold.Sender
	for _, record := range records {
		senders = appendDistinct(senders, record.Sender)
		for _, seen := range record.Sightings {
			senders = appendDistinct(senders, seen.Sender)
		}
		for _, taken := range record.Actions {
			addresses = appendDistinct(addresses, taken.AssigneeAddress)
		}
	}
	for _, sender := range senders {
		addresses = appendDistinct(addresses, cmp.Or(sender.Address, sender.SenderID.String()))
		for _, team := range []string{sender.Team, contacts.GetContact(sender.SenderID).Team} {
			if team != "" {
				addresses = appendDistinct(addresses, client.AddressTeamPrefix+team)
			}
		}
	}
	return addressScopes(contacts, self, slices.DeleteFunc(addresses, func(address string) bool { return address == "" }))
}

// addressScopes returns a request for self and addresses, which event.ParseScope reads. On a handheld that no group
// includes, only the addressed persons read it.
func addressScopes(contacts *roster.Roster, self mesh.NodeID, addresses []string) message.Request {
	request := message.Request{Recipients: []mesh.NodeID{self}, Groups: addresses}
	var persons []message.Phone
	for _, address := range addresses {
		scope := event.ParseScope(address)
		for _, id := range event.ListMembers(contacts, scope) {
			if scope.Kind == event.ScopePerson {
				persons = appendDistinct(persons, message.Phone{Handheld: id, Callsign: scope.Name})
			} else {
				request.Recipients = append(request.Recipients, id)
			}
		}
	}
	for _, person := range slices.DeleteFunc(persons, func(person message.Phone) bool {
		return slices.Contains(request.Recipients, person.Handheld) || !contacts.IsEnrolled(person.Handheld)
	}) {
		if len(request.RecipientPhones) < message.MaxRecipientPhones { // a repair brings it to the others
			request.Recipients, request.RecipientPhones = append(request.Recipients, person.Handheld), append(request.RecipientPhones, person)
		}
	}
	request.Recipients = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(request.Recipients))), func(id mesh.NodeID) bool { return !contacts.IsEnrolled(id) })
	return request
}

// sendResponse completes response and sends it. It quotes only texts that went to all hands. Any other follows in an
// update for the assignee alone.
func (l *Log) sendResponse(ctx context.Context, idempotencyKey string, records []*fold.Incident, response client.Response) error {
	contacts, first := l.handheld.GetRoster(), records[0]
	request := message.Request{Content: message.Content{Channel: message.AllHands}, IncludesSender: true}
	endsSharedText := first.Channel == message.AllHands && (response.Status == client.ResponseClosed || first.Status == client.ResponseClosed)
	if !endsSharedText && (first.Kind != fold.KindMayday || !first.IsAllHands) {
		request = addressResponse(contacts, l.handheld.GetContact().ID, records, response.AssigneeAddress)
	}
	response.Subject = first.FormatSubject(first.GetSharedText())
	options := replica.Options{PositionID: first.PositionID, IsBatch: len(records) > 1}
	for _, record := range records {
		response.MessageIDs, options.Names = append(response.MessageIDs, record.MessageIDs...), append(options.Names, record.ListActionNames()...)
	}
	if options.IsBatch {
		response.Subject = fold.FormatCount(len(records), "finding") + " from " + fold.FormatName(first.Callsign, first.Handheld)
	}
	if response.Assignee != "" {
		addDestination(&response, first)
		if strings.HasPrefix(response.AssigneeAddress, client.AddressTeamPrefix) {
			response.TeamChangeCount = max(contacts.CountTeamChanges(), first.TeamChangeCount)
		}
		if first.Text == first.GetSharedText() || response.EndState != "" {
			assigned := *first
			assigned.AssigneeAddress, assigned.AssignedPosition = response.AssigneeAddress, first.GetDestination()
			options.NoticeDigest = digestNotice(contacts, &assigned)
		}
	}
	request.ContentType, request.IdempotencyKey = client.ContentTypeResponse, idempotencyKey
	request.Urgent = first.Kind != fold.KindSurvivor || first.Assignee != "" || response.Assignee != "" || response.Text != ""
	request.Body = encodeResponse(response, request.Channel == message.AllHands)
	_, err := l.handheld.SendEvent(ctx, request, options)
	return err
}

// encodeResponse omits middle ones of the message IDs until the body fits a message to all hands. The event names all of them.
func encodeResponse(response client.Response, isAllHands bool) []byte {
	for {
		var body bytes.Buffer
		encoder := json.NewEncoder(&body)
		encoder.SetEscapeHTML(false) // an escape has six bytes
		_ = encoder.Encode(response) // every number was decoded from JSON
		if !isAllHands || body.Len() <= message.MaxAllHandsBodyBytes || len(response.MessageIDs) <= 2 {
			return bytes.TrimSpace(body.Bytes())
		}
		response.MessageIDs = slices.Concat(response.MessageIDs[:1], response.MessageIDs[2:])
	}
}

// addDestination adds what an assignee needs apart from the subject.
func addDestination(response *client.Response, record *fold.Incident) {
	response.Position, response.PositionSource, response.SenderPosition, response.EndState = record.Position, record.PositionSource, record.SenderPosition, record.GetEndState()
	response.IsMayday, response.TrackedAt = record.Kind == fold.KindMayday, record.TrackedAt
}

// BatchClosure is the body of POST /v1/console/batch-closures.
type BatchClosure struct {
	Batch string `json:"batch"` // a fold.Batch.ID
	// Revision, if set, leaves the incidents open that have changed since that fold.Batch.Revision.
	Revision uint64 `json:"revision"`
	Operator string `json:"operator"`
}

// CloseBatch closes the open incidents of a batch, and returns their number.
func (l *Log) CloseBatch(ctx context.Context, closure BatchClosure) (closedCount int, err error) {
	if closure.Batch == "" {
		return 0, fmt.Errorf("%w: batch is empty, expected the id of a batch", message.ErrInvalidRequest)
	}
	if err := validateOperator(closure.Operator); err != nil {
		return 0, err
	}
	l.responseMutex.Lock()
	defer l.responseMutex.Unlock()
	err = l.awaitSentResponses(ctx, "")
	if err != nil {
		return 0, err
	}
	list, err := l.ListIncidents(ctx, Query{Status: StatusOpen, Batch: closure.Batch})
	records := slices.DeleteFunc(list.Incidents, func(record *fold.Incident) bool {
		return record.GetBatchID() != closure.Batch || closure.Revision != 0 && record.Revision > closure.Revision
	})
	// Each closure continues the chain of its own incident, so that it beats no other post's concurrent action.
	slices.SortStableFunc(records, func(a, b *fold.Incident) int { return cmp.Compare(getLastSequence(a), getLastSequence(b)) })
	for closedCount < len(records) && err == nil {
		sequence, end := getLastSequence(records[closedCount]), closedCount
		for messageCount := 0; end < len(records) && messageCount < maxClosedMessages && getLastSequence(records[end]) == sequence; end++ {
			messageCount += len(records[end].MessageIDs)
		}
		response := client.Response{Sequence: sequence + 1, Status: client.ResponseClosed, Operator: closure.Operator}
		closedCount, err = end, l.sendResponse(ctx, "", records[closedCount:end], response)
	}
	return closedCount, errors.Join(err, l.applyPending(ctx))
}

// CancelPhoneMayday cancels the open mayday of a phone of this handheld, which need not be paired any more.
func (l *Log) CancelPhoneMayday(ctx context.Context, callsign string) error {
	phone := l.handheld.GetRoster().GetPhone(l.handheld.GetContact().ID, callsign)
	records, err := l.readEntries(ctx, l.listOpenMaydays(phone.Address()))
	if err == nil {
		records, _, err = l.selectPersonsIncidents(ctx, callsign, records)
	}
	inherited, inheritedErr := l.listInheritedMaydays(ctx, callsign)
	if err == nil && inheritedErr == nil && len(records)+len(inherited) == 0 { // after a read error, the cancellation still ends what the replica can name
		return fmt.Errorf("open mayday of phone %q %w", callsign, service.ErrNotFound)
	}
	_, err = l.handheld.SendEvent(ctx, message.Request{IncludesSender: true, Content: message.Content{
		Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte(`{"cancel":true}`), Urgent: true, SenderPhone: callsign,
	}}, replica.Options{})
	return err
}
