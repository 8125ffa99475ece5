package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/photo"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	// maxPlainRequestBytes admits the largest body even if JSON escapes each byte as six. A request up to
	// this size is outside the memory budget, so uploads cannot keep a mayday out.
	maxPlainRequestBytes = 320 << 10
	// maxPhotoRequestBytes admits the largest photo in base64.
	maxPhotoRequestBytes = photo.MaxFileBytes*4/3 + maxPlainRequestBytes
	// listedUndeliveredLimit keeps a listing small when an all-hands message awaits thousands of receipts.
	listedUndeliveredLimit = 20
)

func (s *Server) sendMessage(e *exchange) error {
	key := e.parseIdempotencyKey()
	until, wait := e.parseMessageWait()
	if err := e.checkParameters(); err != nil {
		return err
	}
	request, knownMaydayIDs, err := s.receiveMessage(e, e.user.ScopeKey(key))
	if err != nil {
		return err
	}
	var status message.Status
	if knownMaydayIDs == nil {
		status, err = e.user.Outbox.SendMessage(e.request.Context(), request)
	} else {
		status, err = s.sendCancellation(e, request, knownMaydayIDs)
	}
	if err == nil && wait > 0 {
		status, err = e.user.AwaitMessage(e.request.Context(), status.ID.String(), until, wait)
	}
	if err != nil {
		return err
	}
	e.setLocation("messages", status.ID.String())
	return e.writeMessage(http.StatusAccepted, status)
}

func (s *Server) sendCancellation(e *exchange, request message.Request, knownMaydayIDs []string) (message.Status, error) {
	if mayday, isMayday := convertContent(request.Content).Decode().(*client.Mayday); !isMayday || !mayday.Cancel || len(mayday.Except) > 0 {
		return message.Status{}, fmt.Errorf("%w: known_mayday_ids needs content_type %s, and data with cancel and without except", errBadRequest, client.ContentTypeMayday)
	}
	// SendCancellation decides whether the log suffices: the retry of an accepted request needs none.
	_ = s.GetIncidentLog(e.user.Handheld).Refresh(e.request.Context())
	return e.user.Outbox.SendCancellation(e.request.Context(), request, knownMaydayIDs)
}

func (s *Server) receiveMessage(e *exchange, key string) (request message.Request, knownMaydayIDs []string, err error) {
	limitBytes := int64(maxPlainRequestBytes)
	isLarge, err := e.isBodyLarger(limitBytes)
	if err != nil {
		return request, nil, err
	}
	if isLarge {
		limitBytes = maxPhotoRequestBytes
		release, err := s.reserveBody(e, limitBytes)
		if err != nil {
			return request, nil, err
		}
		defer release()
	}
	var decoded client.MessageRequest
	if _, err := e.readJSON(limitBytes, &decoded); err != nil {
		return request, nil, err
	}
	if limitBytes > maxPlainRequestBytes && !isPhoto(decoded.ContentType) {
		return request, nil, fmt.Errorf("%w: the limit is %d bytes, except for a photo", errTooLarge, maxPlainRequestBytes)
	}
	request, err = e.user.ResolveRequest(e.request.Context(), key, decoded.To)
	if decoded.IncludesGuests && request.Channel != "" {
		recipientCount, addressErr := len(request.Recipients), err // a team without other members may have guests
		if request, err = e.user.AddGuests(e.request.Context(), request, decoded.To); len(request.Recipients) == recipientCount {
			err = cmp.Or(err, addressErr)
		}
	}
	if err != nil {
		return request, nil, err
	}
	request.Content, err = parseContent(decoded.Content, request.Content)
	if err != nil {
		return request, nil, err
	}
	request, err = e.attachPictures(request)
	return request, decoded.KnownMaydayIDs, err
}

func (e *exchange) parseMessageWait() (until message.State, wait time.Duration) {
	until = cmp.Or(message.State(e.parseString("until")), message.Delivered)
	if until != message.Stored && until != message.Delivered {
		e.rejectParameter("until", string(until), "stored or delivered")
	}
	return until, e.parseDuration("wait", 0, maxWait)
}

func getMessage(e *exchange) error {
	until, wait := e.parseMessageWait()
	if err := e.checkParameters(); err != nil {
		return err
	}
	status, err := e.user.AwaitMessage(e.request.Context(), e.request.PathValue("id"), until, wait)
	if err != nil {
		return err
	}
	return e.writeMessage(http.StatusOK, status)
}

func resendMessage(e *exchange) error {
	status, err := e.user.ResendMessage(e.request.Context(), e.request.PathValue("id"))
	if err != nil {
		return err
	}
	e.setLocation("messages", status.ID.String())
	return e.writeMessage(http.StatusAccepted, status)
}

func listMessages(e *exchange) error {
	limit, before := e.parseLimit(), e.parseString("before")
	if err := e.checkParameters(); err != nil {
		return err
	}
	statuses, hasMore, err := e.user.ListMessages(e.request.Context(), before, limit)
	if err != nil {
		return err
	}
	messages, err := e.convertMessages(statuses, listedUndeliveredLimit)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.MessageList{HasMore: hasMore, Messages: messages})
}

func (e *exchange) writeMessage(httpStatus int, status message.Status) error {
	messages, err := e.convertMessages([]message.Status{status}, math.MaxInt)
	if err != nil {
		return err
	}
	return e.writeJSON(httpStatus, messages[0])
}

func (e *exchange) convertMessages(statuses []message.Status, undeliveredLimit int) ([]client.Message, error) {
	receipts, err := e.user.Outbox.ListPhoneReceipts(e.request.Context(), statuses)
	if err != nil {
		return nil, err
	}
	contacts, messages := e.user.GetRoster(), make([]client.Message, len(statuses))
	for index, status := range statuses {
		converted := convertMessage(contacts, status, undeliveredLimit)
		for _, receipt := range receipts[index] {
			converted.Phones = append(converted.Phones, client.PhoneReceipt{Contact: convertContact(contacts.GetPhone(receipt.Handheld, receipt.Callsign)), State: receipt.State})
		}
		converted.Explanation += explainPhones(converted) + explainReduction(converted.Content)
		messages[index] = converted
	}
	return messages, nil
}

func convertMessage(roster *roster.Roster, status message.Status, undeliveredLimit int) client.Message {
	getContact := func(id mesh.NodeID) client.Contact { return convertContact(roster.GetContact(id)) }
	recipients := []client.Contact{}
	for _, phone := range status.RecipientPhones {
		recipients = append(recipients, convertContact(roster.GetPhone(phone.Handheld, phone.Callsign)))
	}
	for _, id := range status.Recipients {
		if !slices.ContainsFunc(status.RecipientPhones, func(phone message.Phone) bool { return phone.Handheld == id }) {
			recipients = append(recipients, getContact(id))
		}
	}
	return client.Message{
		From: convertContact(roster.GetPhone(status.ID.Sender.ID, status.SenderPhone)),
		ID:   status.ID.String(), State: client.MessageState(status.State), Explanation: explainMessage(status),
		Channel: status.Channel, Recipients: recipients, Content: convertContent(status.Content),
		SentAt: status.SentAt.UTC(), Drones: convertDronePair(status.Drones), CopyCount: status.CopyCount,
		Carriers: convertAll(status.Carriers, getContact),
		Revoked:  convertAll(status.Revoked, getContact), RecipientCount: status.RecipientCount, UndeliveredCount: len(status.Undelivered),
		Undelivered: convertAll(status.Undelivered[:min(len(status.Undelivered), undeliveredLimit)], getContact),
	}
}
