package service

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// isShownToOwner reports whether the owner stands in for an addressee that is not paired. Somebody must see a
// mayday and the answer to one.
func isShownToOwner(content message.Content) bool {
	return content.ContentType == client.ContentTypeMayday || content.ContentType == client.ContentTypeResponse
}

// notifyUnpaired tells the author of delivery about the addressees that were not paired at its arrival. The author's
// handheld cannot know that. It gets a receipt for the message's status, and a text for its person. It runs on the loop.
func (i *Inbox) notifyUnpaired(delivery message.Delivery) {
	if notice, isDue := i.buildAssigneeNotice(delivery); isDue {
		i.queueNotice(notice)
		return
	}
	var callsigns []string
	for _, addressed := range slices.Concat(delivery.RecipientPhones, delivery.NamedPhones) {
		if addressed.Handheld == i.member.ID && addressed.Callsign != "" && i.handheld.Phones.findRecipient(addressed.Callsign, delivery) == nil {
			callsigns = append(callsigns, addressed.Callsign)
		}
	}
	sender := delivery.ID.Sender.ID
	if len(callsigns) == 0 || isInternal(delivery.Content) {
		return
	}
	i.handheld.Phones.reserveAddressees(delivery)
	for _, callsign := range callsigns {
		i.queueNotice(newPhoneReceipt(sender, phoneReceiptBatch{callsign, client.PhoneNotPaired, []string{delivery.ID.String()}}))
	}
	if sender == i.member.ID && delivery.SenderPhone == "" {
		return
	}
	effect := "It is shown to nobody else, and waits until that person is paired."
	if i.ListAddressees(delivery) == nil {
		effect = "The handheld's other persons have it."
	} else if isShownToOwner(delivery.Content) {
		effect = "The handheld's owner has it instead."
	}
	text := fmt.Sprintf("%s is not paired with %s and has NOT received your message %s. %s",
		strings.Join(callsigns, ", "), i.handheld.GetContact().Callsign, delivery.ID, effect)
	notice := newNotice(getAuthor(delivery), "unpaired/"+delivery.ID.String(), text)
	notice.Urgent = delivery.Urgent && !isShownToOwner(delivery.Content)
	i.queueNotice(notice)
}

// quoteText returns the start of a text message in quotation marks and a space, or "" for any other content.
func quoteText(content message.Content) string {
	const maxRuneCount = 80
	if content.ContentType != "" {
		return ""
	}
	text := []rune(string(content.Body))
	if len(text) > maxRuneCount {
		text = append(text[:maxRuneCount], '…')
	}
	return "“" + string(text) + "” "
}

// buildAssigneeNotice returns an urgent notice if delivery assigns a phone of this handheld that is not paired. A response
// names its assignee only in its body. An action and its updates share one idempotency key, and so cause one notice.
func (i *Inbox) buildAssigneeNotice(delivery message.Delivery) (_ message.Request, isDue bool) {
	var response client.Response
	if delivery.ContentType != client.ContentTypeResponse || json.Unmarshal(delivery.Body, &response) != nil ||
		response.Status != client.ResponseAssigned || response.EndState != "" {
		return message.Request{}, false
	}
	callsign, isOwnPhone := strings.CutSuffix(response.AssigneeAddress, roster.PhoneSeparator+i.member.ID.String())
	if !isOwnPhone || i.handheld.Phones.isPaired(callsign) {
		return message.Request{}, false
	}
	if response.IsUpdate { // the text after its title may be private
		response.Subject, _, _ = strings.Cut(response.Subject, ": ")
	}
	phone := i.handheld.GetRoster().GetPhone(i.member.ID, callsign)
	return NewAssigneeNotice(phone, i.GetRevokedPairingID(callsign), getAuthor(delivery), cmp.Or(response.ActionID, delivery.ID.String()), response.Subject), true
}

// GetRevokedPairingID identifies the latest pairing of callsign, which is not paired. It returns "" if there was none.
func (i *Inbox) GetRevokedPairingID(callsign string) string {
	if revoked := (*i.handheld.Phones.revokedPhones.Load())[identity.FoldCallsign(callsign)]; revoked != nil && revoked.wasPaired() {
		return fmt.Sprint(revoked.PairedAt.UnixNano())
	}
	return ""
}

// NewAssigneeNotice returns the urgent message that tells post that phone, the assignee of actionID, is not paired.
// Each pairingID has its own idempotency key.
func NewAssigneeNotice(phone roster.Contact, pairingID string, post message.Phone, actionID, subject string) message.Request {
	text := fmt.Sprintf("%s is not paired with %s and can NOT see your assignment or its updates (%s). Assign somebody else, or have that phone paired.",
		phone.Callsign, phone.Handheld, subject)
	notice := newNotice(post, "unpaired-assignee/"+actionID+"/"+pairingID, text)
	notice.Urgent = true // the console pins it
	return notice
}

func getAuthor(delivery message.Delivery) message.Phone {
	return message.Phone{Handheld: delivery.ID.Sender.ID, Callsign: delivery.SenderPhone}
}

// newNotice returns an automatic message to author.
func newNotice(author message.Phone, key, text string) message.Request {
	return message.Request{
		Content:    message.Content{Body: []byte(text), RecipientPhones: []message.Phone{author}},
		Recipients: []mesh.NodeID{author.Handheld}, IdempotencyKey: AutomaticKeyPrefix + key,
	}
}

func (i *Inbox) queueNotice(notice message.Request) {
	i.pendingNoticeCount++
	i.sendNotice(notice)
}

// isTransientRefusal reports whether a message that was refused with err may be accepted later.
func isTransientRefusal(err error) bool {
	return errors.Is(err, message.ErrOutboxFull) || errors.Is(err, store.ErrUnreadable)
}

// sendNotice tries until the disk has notice, or it is refused for good.
func (i *Inbox) sendNotice(notice message.Request) {
	i.handheld.Outbox.sendInOrder(notice, func(result SendResult) {
		if isTransientRefusal(result.Err) {
			i.service.config.Loop.After(rewriteInterval, func() { i.sendNotice(notice) })
		} else {
			i.pendingNoticeCount--
		}
	})
}

// recoverNotices repeats notifyUnpaired for the deliveries that the log has not acknowledged.
func (i *Inbox) recoverNotices(ctx context.Context) error {
	entries, err := callOnLoop(ctx, i.service, func() (iter.Seq2[message.Delivery, error], error) {
		return i.member.Messages.SelectInbox(i.member.Messages.GetReadCursor(logReader)+1, false), nil
	})
	if err != nil {
		return err
	}
	for delivery, err := range entries {
		if err != nil {
			i.service.config.Logger.Warn("an inbox entry was not checked for unpaired addressees", "cursor", delivery.Cursor, "error", err)
		} else if len(delivery.RecipientPhones)+len(delivery.NamedPhones) > 0 || delivery.ContentType == client.ContentTypeResponse {
			i.service.config.Loop.Post(func() { i.notifyUnpaired(delivery) })
		}
	}
	return nil
}
