package service

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// automaticKeyPrefix begins the idempotency keys of the notices and repeats that no user wrote.
	automaticKeyPrefix = "\x00automatic/"
	// maydayPrefix is followed by User.Phone. The value is an activeMayday.
	maydayPrefix = "service/mayday/"
)

// activeMayday is the latest mayday of one person, until it is cancelled or closed.
type activeMayday struct {
	ID       string          `json:"id"`
	Content  message.Content `json:"content"`
	Audience []mesh.NodeID   `json:"audience,omitempty"` // unless it went to all hands
	// NewestID is the highest ID in the roster when it was last sent. Enrollment assigns ascending IDs.
	NewestID mesh.NodeID `json:"newest_id"`
}

// maydayTracker repeats the active maydays of a handheld to devices that are enrolled later.
type maydayTracker struct {
	component
	active map[string]*activeMayday // by User.Phone
}

func isAutomatic(status message.Status) bool {
	return status.IsRepeat || strings.HasPrefix(status.IdempotencyKey, automaticKeyPrefix)
}

// notifyAbandoned tells the author of last, once, that recipient will not get it or the messages before it.
func (o *Outbox) notifyAbandoned(last message.Status, recipient mesh.NodeID) {
	text := fmt.Sprintf("%s (%s) was revoked before it received all of your messages, the latest being %s. You can send them again to its replacement.",
		o.handheld.GetRoster().GetContact(recipient).Callsign, recipient, last.ID)
	o.sendInOrder(message.Request{
		Content:        message.Content{Body: []byte(text), RecipientPhones: []message.Phone{{Handheld: o.member.ID, Callsign: last.SenderPhone}}},
		Recipients:     []mesh.NodeID{o.member.ID},
		IdempotencyKey: fmt.Sprintf("%srevoked/%s/%s", automaticKeyPrefix, recipient, last.SenderPhone),
	}, func(SendResult) {}) // the status of each message names the recipient too
}

// ResendMessage sends a message again, to the handhelds that now have the callsigns of its revoked
// recipients. A repeated call returns the same new message.
func (u User) ResendMessage(ctx context.Context, id string) (message.Status, error) {
	original, err := u.AwaitMessage(ctx, id, message.Delivered, 0)
	if err != nil {
		return original, err
	}
	request, roster := message.Request{Content: original.Content, Address: id}, u.GetRoster()
	request.RecipientPhones = nil
	if request.Channel == message.AllHands {
		request.Channel = ""
	}
	for _, revoked := range original.Revoked {
		replacement, isFound := roster.findReplacement(revoked)
		if !isFound {
			continue
		}
		request.Recipients = append(request.Recipients, replacement)
		for _, phone := range original.RecipientPhones {
			if phone.Handheld == revoked {
				request.RecipientPhones = append(request.RecipientPhones, message.Phone{Handheld: replacement, Callsign: phone.Callsign})
			}
		}
	}
	if len(request.Recipients) == 0 {
		return original, fmt.Errorf("%w: message %s has %d revoked recipients, and no handheld is enrolled under the callsign of one", ErrConflict, id, len(original.Revoked))
	}
	request.IdempotencyKey = fmt.Sprint("resend/", original.ID, "/", slices.Max(request.Recipients))
	return u.Outbox.SendMessage(ctx, request)
}

// findReplacement returns the handheld that now has the callsign of the revoked one.
func (r *Roster) findReplacement(revoked mesh.NodeID) (mesh.NodeID, bool) {
	id, isFound := r.byCallsign[identity.FoldCallsign(r.GetContact(revoked).Callsign)]
	return id, isFound && id != revoked && !r.byID[id].IsRevoked
}

func (r *Roster) getNewestID() mesh.NodeID { return slices.Max(slices.Collect(maps.Keys(r.byID))) }

// trackMayday is called with each new message of the handheld.
func (m *maydayTracker) trackMayday(sent message.Status) {
	var mayday client.Mayday
	if sent.ContentType != client.ContentTypeMayday || isAutomatic(sent) || json.Unmarshal(sent.Body, &mayday) != nil {
		return
	}
	if mayday.Cancel {
		m.setActiveMayday(sent.SenderPhone, nil)
		return
	}
	m.setActiveMayday(sent.SenderPhone, &activeMayday{sent.ID.String(), sent.Content, sent.Recipients, max(m.handheld.GetRoster().getNewestID(), slices.Max(sent.Audience))})
}

// endClosedMaydays is called with each delivery.
func (m *maydayTracker) endClosedMaydays(delivery message.Delivery) {
	var response client.Response
	if len(m.active) == 0 || delivery.ContentType != client.ContentTypeResponse || json.Unmarshal(delivery.Body, &response) != nil {
		return
	}
	for phone, active := range m.active {
		if response.Status == client.ResponseClosed && slices.Contains(response.MessageIDs, active.ID) && m.handheld.GetRoster().GetSender(delivery).IsCommandPost {
			m.setActiveMayday(phone, nil)
		}
	}
}

func (m *maydayTracker) setActiveMayday(phone string, active *activeMayday) {
	operation := store.Operation{Key: maydayPrefix + phone, Delete: active == nil, UseReserve: true}
	delete(m.active, phone)
	if active != nil {
		m.active[phone], operation.Value = active, encodeRecord(active)
	}
	m.member.Store.Write(nil, operation)
}

func (m *maydayTracker) recoverMaydays() {
	m.active = map[string]*activeMayday{}
	for record, err := range m.member.Store.Read(store.KeyRange{Prefix: maydayPrefix, IsResidentOnly: true}) {
		if active := (&activeMayday{}); err == nil && json.Unmarshal(record.Value, active) == nil {
			m.active[strings.TrimPrefix(record.Key, maydayPrefix)] = active
		}
	}
}

// buildMaydayRepeat returns the mayday or cancellation in body as a repeat of the message originalID. A body
// that is no client.Mayday raises no incident, and is returned as it is.
func buildMaydayRepeat(body []byte, originalID string) []byte {
	var mayday client.Mayday
	err := json.Unmarshal(body, &mayday)
	if err != nil {
		return body
	}
	mayday.RepeatOf = originalID
	return encodeRecord(mayday)
}

// repeatMaydays sends each active mayday to the handhelds that were enrolled after it and would have got it.
func (m *maydayTracker) repeatMaydays() {
	roster := m.handheld.GetRoster()
	for _, phone := range slices.Sorted(maps.Keys(m.active)) {
		active := m.active[phone]
		request := message.Request{Content: active.Content}
		for _, contact := range roster.Contacts {
			isReplaced := func(id mesh.NodeID) bool {
				replacement, isFound := roster.findReplacement(id)
				return isFound && replacement == contact.ID
			}
			if contact.ID > active.NewestID && (active.Content.Channel == message.AllHands || slices.ContainsFunc(active.Audience, isReplaced)) {
				request.Recipients = append(request.Recipients, contact.ID)
			}
		}
		if len(request.Recipients) == 0 {
			continue
		}
		request.Body = buildMaydayRepeat(request.Body, active.ID)
		request.Channel, request.IdempotencyKey = "", fmt.Sprint(automaticKeyPrefix, active.ID, "/", slices.Max(request.Recipients))
		if _, err := m.handheld.Outbox.StartMessage(request); err == nil {
			active.NewestID = slices.Max(request.Recipients)
			m.setActiveMayday(phone, active)
		}
	}
}
