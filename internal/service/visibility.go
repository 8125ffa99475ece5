package service

import (
	"context"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// logReader is the incident log's name among the readers of an inbox. No callsign has a slash.
const logReader = "/incidents"

func isInternal(content message.Content) bool {
	return strings.HasPrefix(content.ContentType, client.ContentTypeInternalPrefix)
}

// ListAddressees returns the persons of this handheld to whom delivery is addressed, as values of
// User.Phone, or nil if it is for everybody. A callsign that is not paired stays the addressee, unless
// isShownToOwner holds. It may be called on the loop.
func (i *Inbox) ListAddressees(delivery message.Delivery) (phones []string) {
	for _, addressed := range delivery.RecipientPhones {
		if addressed.Handheld != i.member.ID {
			continue
		}
		phone := addressed.Callsign
		if paired := i.handheld.Phones.findRecipient(addressed.Callsign, delivery); paired != nil {
			phone = paired.Callsign
		} else if isShownToOwner(delivery.Content) {
			phone = ""
		}
		phones = append(phones, phone)
	}
	return phones
}

func (u User) canSeeDelivery(delivery message.Delivery) bool {
	if isInternal(delivery.Content) || event.IsForFormerTeam(u.GetRoster(), u.member.ID, delivery.Content) {
		return false
	}
	if addressees := u.Inbox.ListAddressees(delivery); addressees != nil {
		return slices.Contains(addressees, u.Phone)
	}
	// What a user writes to a group reaches the own handheld only for its other users.
	isEcho := delivery.ID.Sender.ID == u.member.ID && delivery.SenderPhone == u.Phone && (delivery.Channel != "" || u.Phone != "")
	return !isEcho || delivery.ContentType == client.ContentTypeSurvivor
}

// canSeeMessage includes the survivor reports that the handheld sends to all its users.
func (u User) canSeeMessage(status message.Status) bool {
	isReport := status.ContentType == client.ContentTypeSurvivor && slices.Contains(status.Recipients, u.member.ID) &&
		u.Inbox.ListAddressees(message.Delivery{Content: status.Content}) == nil
	return isReport || status.SenderPhone == u.Phone && !isInternal(status.Content) && !isAutomatic(status)
}

// listReaders returns who must acknowledge delivery before a full inbox may delete it. It runs on the loop.
func (i *Inbox) listReaders(delivery message.Delivery) (readers []string) {
	if i.hasLog {
		readers = append(readers, logReader)
		if i.member.ID.IsCamera() && slices.Contains([]string{client.ContentTypeSurvivor, client.ContentTypeResponse}, delivery.ContentType) {
			return readers // a camera has no person who could acknowledge its own reports and their answers
		}
	}
	if addressees := i.ListAddressees(delivery); addressees != nil { // includes the callsigns that are not paired now
		slices.Sort(addressees)
		return append(readers, slices.Compact(addressees)...)
	}
	users, optional := []User{{i.handheld, ""}}, i.listOptionalReaders(delivery)
	for _, phone := range i.handheld.Phones.listReadingPhones() {
		users = append(users, User{i.handheld, phone.Callsign})
	}
	for _, user := range users {
		if user.canSeeDelivery(delivery) && !slices.Contains(optional, user.Phone) {
			readers = append(readers, user.Phone)
		}
	}
	return readers
}

// listOptionalReaders returns the phones of a command post for a survivor report that names no person. A post gets
// the whole mission's reports, which an idle phone must not keep from its console. The phone reads them later; see restoreBody.
func (i *Inbox) listOptionalReaders(delivery message.Delivery) (readers []string) {
	isReport := delivery.ContentType == client.ContentTypeSurvivor && (len(delivery.Body) > 0 || delivery.IsCompacted)
	if i.hasLog && isReport && i.handheld.GetContact().IsCommandPost && i.ListAddressees(delivery) == nil {
		for _, phone := range i.handheld.Phones.listReadingPhones() {
			readers = append(readers, phone.Callsign)
		}
	}
	return readers
}

// registerLog makes the incident log a reader of every inbox entry.
func (i *Inbox) registerLog(ctx context.Context) error {
	if err := i.recoverNotices(ctx); err != nil {
		return err
	}
	return i.service.config.Loop.Call(ctx, func() {
		i.hasLog = true
		i.member.Messages.SetReaders(i.listReaders)
		i.member.Messages.SetOptionalReaders(i.listOptionalReaders, i.hasLoggedBody)
	})
}
