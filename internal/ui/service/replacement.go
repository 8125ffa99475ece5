package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// AutomaticKeyPrefix begins the idempotency keys of the notices and repeats that no user wrote.
const AutomaticKeyPrefix = "\x00automatic/"

const resendKeyPrefix = "resend/"

func isAutomatic(status message.Status) bool {
	return status.IsRepeat || strings.HasPrefix(status.IdempotencyKey, AutomaticKeyPrefix)
}

// buildNotice implements message.NoticeBuilder.
func (o *Outbox) buildNotice(last message.Status, recipient mesh.NodeID) (message.Request, bool) {
	text := fmt.Sprintf("%s (%s) was revoked before it confirmed all of your messages, the latest being %s. You can send them again to its replacement.",
		o.handheld.GetRoster().GetContact(recipient).Callsign, recipient, last.ID)
	return message.Request{
		Content:        message.Content{Body: []byte(text), RecipientPhones: []message.Phone{{Handheld: o.member.ID, Callsign: last.SenderPhone}}},
		Recipients:     []mesh.NodeID{o.member.ID},
		IdempotencyKey: fmt.Sprintf("%srevoked/%s/%s", AutomaticKeyPrefix, recipient, last.SenderPhone),
	}, !isInternal(last.Content) && !isAutomatic(last)
}

// buildLossNotice implements message.NoticeBuilder. A message gets one notice, however many recipients lack it.
// Only the lost record showed whether it was automatic.
func (o *Outbox) buildLossNotice(lost message.Status, recipient mesh.NodeID) (message.Request, bool) {
	text := fmt.Sprintf("Your message %s may NOT have reached %s (%s) or its other recipients. This handheld's disk lost it, and no drone has a copy. "+
		"If you wrote it, send it again. Otherwise it was automatic, so check that they know of your open incidents.",
		lost.ID, o.handheld.GetRoster().GetContact(recipient).Callsign, recipient)
	return newNotice(message.Phone{Handheld: o.member.ID, Callsign: lost.SenderPhone}, "lost/"+lost.ID.String(), text), true
}

// buildRepeatBody implements message.RepeatBuilder. A received copy has no Address, so only its body names the first message.
func buildRepeatBody(original message.Status) []byte {
	var mayday client.Mayday
	if json.Unmarshal(original.Body, &mayday) == nil && mayday.RepeatOf != "" {
		return original.Body
	}
	return BuildCopyBody(original)
}

// ResendMessage sends a message again, to the handhelds that now have the callsigns of its revoked
// recipients. No handheld gets a second copy: if all have one, it returns the latest copy.
func (u User) ResendMessage(ctx context.Context, id string) (message.Status, error) {
	original, err := u.AwaitMessage(ctx, id, message.Delivered, 0)
	if err != nil {
		return original, err
	}
	roster := u.GetRoster()
	// A revoked recipient counts as undelivered until the drones have been asked for its receipt.
	replacements := roster.ListReplacements(slices.Concat(original.Revoked, original.Undelivered))
	if len(replacements) == 0 {
		return original, fmt.Errorf("%w: message %s has %d revoked recipients, and no handheld is enrolled under the callsign of one", ErrConflict, id, len(original.Revoked))
	}
	copies, err := u.Outbox.listCopies(ctx, getFirstID(original))
	if err != nil {
		return original, err
	}
	var latest message.Status
	for _, sent := range copies {
		count := len(replacements)
		replacements = slices.DeleteFunc(replacements, func(id mesh.NodeID) bool { return slices.Contains(sent.Recipients, id) })
		if len(replacements) < count && sent.ID.Sequence > latest.ID.Sequence {
			latest = sent
		}
	}
	if len(replacements) == 0 {
		return u.AwaitMessage(ctx, latest.ID.String(), message.Delivered, 0)
	}
	request := roster.NewCopyRequest(original, replacements)
	request.IdempotencyKey = getResendKey(getFirstID(original), slices.Max(replacements))
	request, err = u.Attachments.CopyAttachments(ctx, request)
	if errors.Is(err, ErrAttachmentUnavailable) {
		request, err = RemovePicture(request), nil
	}
	if err != nil {
		return original, err
	}
	return u.Outbox.SendMessage(ctx, request)
}

// getResendKey returns the idempotency key of the copy of first whose highest recipient is recipient.
func getResendKey(first message.ID, recipient mesh.NodeID) string {
	return fmt.Sprint(resendKeyPrefix, first, "/", recipient)
}

// NewAutomaticCopyRequests returns the requests that give original to recipients. Each replacement gets its own,
// under a key that ResendMessage finds. The request for the other recipients has no key.
func (r *Roster) NewAutomaticCopyRequests(original message.Status, recipients []mesh.NodeID) (requests []message.Request) {
	var others []mesh.NodeID
	successors := r.listSuccessors()
	for _, recipient := range recipients {
		if !slices.Contains(successors, recipient) {
			others = append(others, recipient)
			continue
		}
		request := r.NewCopyRequest(original, []mesh.NodeID{recipient})
		request.IdempotencyKey = AutomaticKeyPrefix + getResendKey(getFirstID(original), recipient)
		requests = append(requests, request)
	}
	if others != nil {
		requests = append(requests, r.NewCopyRequest(original, others))
	}
	return requests
}

// listCopies returns the messages that ResendMessage and the incident log have made of first. Their recipients have replaced other handhelds.
func (o *Outbox) listCopies(ctx context.Context, first message.ID) ([]message.Status, error) {
	recipients := o.handheld.GetRoster().listSuccessors()
	return readOnLoop(ctx, o.handheld, func() (copies []message.Status, _ error) {
		for _, recipient := range recipients {
			for _, prefix := range []string{"", AutomaticKeyPrefix} {
				if sent, isFound := o.member.Messages.GetByKey(prefix + getResendKey(first, recipient)); isFound {
					copies = append(copies, sent)
				}
			}
		}
		return copies, nil
	})
}

// NewCopyRequest returns a request without an idempotency key that gives original to further recipients.
// One that replaces a recipient of original gets it for the same persons.
func (r *Roster) NewCopyRequest(original message.Status, recipients []mesh.NodeID) message.Request {
	request := message.Request{Content: original.Content, Recipients: recipients, Address: getFirstID(original).String()}
	request.Body = BuildCopyBody(original)
	if len(request.Body) > message.MaxBodyBytes {
		request.Body = original.Body
	}
	if request.Channel == message.AllHands {
		request.Channel = ""
	}
	request.RecipientPhones, request.NamedPhones = r.replacePhones(original.RecipientPhones, recipients), r.replacePhones(original.NamedPhones, recipients)
	return request
}

// replacePhones returns those of phones whose handhelds have a replacement among recipients, with that replacement.
func (r *Roster) replacePhones(phones []message.Phone, recipients []mesh.NodeID) (replaced []message.Phone) {
	for _, phone := range phones {
		if replacement, isFound := r.findReplacement(phone.Handheld); isFound && slices.Contains(recipients, replacement) {
			replaced = append(replaced, message.Phone{Handheld: replacement, Callsign: phone.Callsign})
		}
	}
	return replaced
}

// findReplacement returns the handheld that now has the callsign of the revoked one.
func (r *Roster) findReplacement(revoked mesh.NodeID) (mesh.NodeID, bool) {
	contact, isFound := r.FindContact(r.GetContact(revoked).Callsign)
	return contact.ID, isFound && contact.ID != revoked && !contact.IsRevoked
}

// ListReplacements returns the handhelds that now have the callsigns of the revoked ones among ids, ascending.
func (r *Roster) ListReplacements(ids []mesh.NodeID) (replacements []mesh.NodeID) {
	for _, id := range ids {
		if replacement, isFound := r.findReplacement(id); isFound && r.byID[id].IsRevoked {
			replacements = append(replacements, replacement)
		}
	}
	slices.Sort(replacements)
	return slices.Compact(replacements)
}

// listSuccessors returns the handhelds, revoked or not, that share their callsign with another.
func (r *Roster) listSuccessors() (ids []mesh.NodeID) {
	byCallsign := map[string][]mesh.NodeID{}
	for id, contact := range r.byID {
		callsign := identity.FoldDeviceName(contact.Callsign)
		byCallsign[callsign] = append(byCallsign[callsign], id)
	}
	for _, sharing := range byCallsign {
		if len(sharing) > 1 {
			ids = append(ids, sharing...)
		}
	}
	return ids
}
