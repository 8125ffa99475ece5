package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const maxAnswerBytes = 1000

var actionStatuses = []client.ResponseStatus{client.ResponseAcknowledged, client.ResponseAssigned, client.ResponseClosed}

func isActionStatus(status client.ResponseStatus) bool {
	return slices.Contains(actionStatuses, status)
}

// responseRequest is the body of POST /v1/console/responses.
type responseRequest struct {
	Incident string                `json:"incident"`
	Status   client.ResponseStatus `json:"status"`
	Assignee string                `json:"assignee"`
	Text     string                `json:"text"`
	// LatestMessageID, if set, makes the request fail if the incident has a later message.
	LatestMessageID string `json:"latest_message_id"`
}

func (r *responseRequest) validate() error {
	switch {
	case !isActionStatus(r.Status):
		return fmt.Errorf("status is %q, expected one of %v", r.Status, actionStatuses)
	case r.Status == client.ResponseAssigned && r.Assignee == "":
		return errors.New("status assigned needs an assignee")
	case len(r.Text) > maxAnswerBytes:
		return fmt.Errorf("text has %d bytes, and the limit is %d", len(r.Text), maxAnswerBytes)
	}
	return nil
}

// assignee is a rescuer or a team.
type assignee struct {
	name, address string
	handhelds     []mesh.NodeID
}

// resolveAssignee returns the zero value for an empty address.
func resolveAssignee(roster *service.Roster, address string) (assignee, error) {
	if address == "" {
		return assignee{}, nil
	}
	request, err := roster.AddressMessage(service.Contact{}, []string{address})
	switch {
	case err != nil:
		return assignee{}, err
	case request.Channel == message.AllHands:
		return assignee{}, fmt.Errorf("%w: assignee is %q, expected a rescuer or a team", message.ErrInvalidRequest, address)
	case request.Channel != "":
		return assignee{request.Channel, client.AddressTeamPrefix + request.Channel, request.Recipients}, nil
	}
	contact := roster.GetContact(request.Recipients[0])
	if len(request.RecipientPhones) > 0 {
		contact = roster.GetPhone(contact.ID, request.RecipientPhones[0].Callsign)
	}
	return assignee{contact.Callsign, contact.Address(), request.Recipients}, nil
}

// buildResponseMessage addresses everybody who got a message of the incident, and its old and new assignees.
func (c *Console) buildResponseMessage(record *incident, posted responseRequest, sequence uint32) (message.Request, error) {
	request := message.Request{Content: message.Content{ContentType: client.ContentTypeResponse, Urgent: true}}
	if len(record.MessageIDs) == 0 {
		return request, fmt.Errorf("%w: a %s takes no response", message.ErrInvalidRequest, record.Kind)
	}
	roster := c.config.Handheld.GetRoster()
	recipients := []mesh.NodeID{c.config.Handheld.GetContact().ID}
	assigned, err := resolveAssignee(roster, posted.Assignee)
	if err != nil {
		return request, err
	}
	recipients = slices.Concat(recipients, assigned.handhelds, roster.GetAudience(record.SenderID))
	for _, taken := range record.Actions {
		released, _ := resolveAssignee(roster, taken.AssigneeAddress) // a revoked assignee needs no notice
		recipients = append(recipients, released.handhelds...)
	}
	for _, seen := range record.Sightings {
		recipients = append(recipients, roster.GetAudience(seen.SenderID)...)
	}
	slices.Sort(recipients)
	if request.Recipients = slices.Compact(recipients); record.IsAllHands {
		request.Channel, request.Recipients, request.IncludesSender = message.AllHands, nil, true
	}
	response := client.Response{MessageIDs: record.MessageIDs, Sequence: sequence, Status: posted.Status, Assignee: assigned.name, AssigneeAddress: assigned.address, Text: posted.Text}
	if assigned.name != "" {
		response.Subject, response.Position, response.PositionSource = record.getSubject(), record.Position, record.PositionSource
	}
	request.Body, err = json.Marshal(response)
	return request, err
}

// selectSequence returns the client.Response.Sequence of a request. A repeated request keeps its first one.
func (c *Console) selectSequence(record *incident, idempotencyKey string) uint32 {
	var first client.Response
	if sent, isRepeated := c.config.Inbox.GetByKey(idempotencyKey); isRepeated && json.Unmarshal(sent.Body, &first) == nil {
		return first.Sequence
	}
	if len(record.Actions) == 0 {
		return 1
	}
	return record.Actions[len(record.Actions)-1].Sequence + 1
}

// serveResponse answers once the response is in the outbox and in the incident log. After a crash between
// the two, the log gets the response from the inbox, because the command post is one of its recipients.
func (c *Console) serveResponse(writer http.ResponseWriter, request *http.Request) {
	var posted responseRequest
	if !readRequest(writer, request, &posted, posted.validate) {
		return
	}
	record := c.findIncident(writer, request, posted.Incident)
	if record == nil {
		return
	}
	if posted.LatestMessageID != "" && posted.LatestMessageID != record.getLatestMessageID() {
		httpserver.WriteProblem(writer, http.StatusConflict, "incident_changed", "a new message has changed the incident; read it, then act again")
		return
	}
	key := request.Header.Get("Idempotency-Key")
	var sequence uint32
	if !c.readOnLoop(writer, request, func() { sequence = c.selectSequence(record, key) }) {
		return
	}
	outgoing, err := c.buildResponseMessage(record, posted, sequence)
	var sent message.Status
	if outgoing.IdempotencyKey = key; err == nil {
		sent, err = c.config.Handheld.SendMessage(request.Context(), outgoing)
	}
	if err != nil {
		writeSendError(writer, err)
		return
	}
	recorded := make(chan struct{})
	delivery := message.Delivery{ID: sent.ID, Content: outgoing.Content, SentAt: sent.SentAt}
	if !c.callOnLoop(writer, request, func() { c.incidents.recordResponse(delivery, func() { close(recorded) }) }) {
		return
	}
	select {
	case <-recorded:
		if record := c.findIncident(writer, request, posted.Incident); record != nil {
			httpserver.WriteJSON(writer, http.StatusOK, record)
		}
	case <-request.Context().Done():
		writeUnavailable(writer, request.Context().Err())
	}
}

func writeSendError(writer http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, message.ErrInvalidRequest):
		httpserver.WriteProblem(writer, http.StatusBadRequest, "invalid_request", err.Error())
	case errors.Is(err, service.ErrUnknownRecipient), errors.Is(err, message.ErrRecipientRevoked):
		httpserver.WriteProblem(writer, http.StatusUnprocessableEntity, "unknown_recipient", err.Error())
	case errors.Is(err, message.ErrKeyConflict):
		httpserver.WriteProblem(writer, http.StatusUnprocessableEntity, "idempotency_key_conflict", err.Error())
	default:
		httpserver.WriteProblem(writer, http.StatusServiceUnavailable, "unavailable", "the response was not sent: "+err.Error())
	}
}
