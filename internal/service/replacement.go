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
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/mission/roster"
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
	if lost.IsUnsendable {
		text = fmt.Sprintf("Your message %s%s was NOT sent, because it is too large for so many recipients, or this device cannot address them. Send a shorter one, or address fewer.",
			quoteText(lost.Content), lost.ID)
	}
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
	request := NewCopyRequest(roster, original, replacements)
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

// listCopies returns the messages that are copies of first. Their recipients have replaced other handhelds.
func (o *Outbox) listCopies(ctx context.Context, first message.ID) ([]message.Status, error) {
	recipients := o.handheld.GetRoster().ListSuccessors()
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

// CopyToLaterMembers gives the mayday id to the inboxes of the handhelds that were enrolled after it: to all if it went to
// all hands, and otherwise to the replacements of its recipients. It serves the programs that read only the inbox, since
// the mission log needs no copy. It does nothing if the outbox lacks id.
func (o *Outbox) CopyToLaterMembers(ctx context.Context, id message.ID) error {
	original, err := readOnLoop(ctx, o.handheld, func() (message.Status, error) {
		sent, _ := o.member.Messages.ReadStatus(id.String())
		return sent, nil
	})
	contacts := o.handheld.GetRoster()
	recipients := contacts.ListReplacements(original.Audience)
	if original.Channel == message.AllHands {
		recipients = event.ListMembers(contacts, event.All)
	}
	audience := slices.Sorted(slices.Values(original.Audience))
	recipients = slices.DeleteFunc(slices.Clone(recipients), func(recipient mesh.NodeID) bool {
		_, hasOriginal := slices.BinarySearch(audience, recipient)
		return hasOriginal || recipient == id.Sender.ID || !contacts.IsEnrolled(recipient)
	})
	if err != nil || len(recipients) == 0 {
		return err
	}
	copies, _, _ := o.listSent(ctx, "", len(recipients), func(sent message.Status) bool { // format 3 gave its copies other keys; a failed read costs only a further copy
		mayday, isMayday := client.Content{ContentType: sent.ContentType, Data: sent.Body}.Decode().(*client.Mayday)
		return isMayday && !sent.IsRepeat && mayday.RepeatOf == id.String()
	})
	for _, recipient := range recipients {
		if slices.ContainsFunc(copies, func(sent message.Status) bool { return slices.Contains(sent.Audience, recipient) }) {
			continue
		}
		request := NewCopyRequest(contacts, original, []mesh.NodeID{recipient})
		request.IdempotencyKey = AutomaticKeyPrefix + getResendKey(id, recipient)
		if _, err := o.SendMessage(ctx, request); err != nil && !errors.Is(err, message.ErrKeyConflict) {
			return err
		}
	}
	return nil
}

// NewCopyRequest returns a request without an idempotency key that gives original to further recipients.
// One that replaces a recipient of original gets it for the same persons.
func NewCopyRequest(r *roster.Roster, original message.Status, recipients []mesh.NodeID) message.Request {
	content := event.MarkAsCopy(original.Content, event.Original{ID: getFirstID(original), SentAt: original.SentAt})
	request := message.Request{Content: content, Recipients: recipients, Address: getFirstID(original).String()}
	request.Body = BuildCopyBody(original)
	if original.ContentType == client.ContentTypeResponse && original.Event == nil { // only its body can name a response of an earlier release
		request.Body = replica.SetField(request.Body, "action_id", getFirstID(original).String())
	}
	if len(request.Body) > message.MaxBodyBytes {
		request.Body = original.Body
	}
	if request.Channel == message.AllHands {
		request.Channel = ""
	}
	request.RecipientPhones, request.NamedPhones = r.ReplacePhones(original.RecipientPhones, recipients), r.ReplacePhones(original.NamedPhones, recipients)
	return request
}

// BuildCopyBody returns the body of a copy of the message original, which names that message.
func BuildCopyBody(original message.Status) []byte {
	if original.ContentType == client.ContentTypeMayday || original.ContentType == client.ContentTypeSurvivor {
		return event.MarkAsRepeat(original.Body, getFirstID(original))
	}
	return original.Body
}

// getFirstID returns the ID of the message of which sent is a copy, or else its own.
func getFirstID(sent message.Status) message.ID {
	if id, err := message.ParseID(sent.Address); err == nil {
		return id
	}
	return sent.ID
}
