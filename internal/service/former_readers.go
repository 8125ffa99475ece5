package service

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: a person stays a reader of the inbox while they can be paired again. A full inbox waits for a phone that is paired
// or has Phone.AwaitsPairing. For a revoked one, it keeps the entries without waiting. See journal/bugs/bug-651-unpaired-readers.md.

// findReadingPhone returns the phone of callsign if a full inbox waits for it, and otherwise nil.
func (r *PhoneRegistry) findReadingPhone(callsign string) *Phone {
	if phone := r.findAddressee(callsign, 0); phone != nil && (phone.TokenDigest != nil || phone.AwaitsPairing) {
		return phone
	}
	return nil
}

// listReadingPhones returns the phones for which a full inbox waits.
func (r *PhoneRegistry) listReadingPhones() []*Phone {
	return append(r.ListPhones(), r.listUnpairedPhones(func(phone *Phone) bool { return phone.AwaitsPairing })...)
}

// listUnpairedPhones returns those of ListRevokedPhones that match. It sorts only those, because it runs for each evicted entry.
func (r *PhoneRegistry) listUnpairedPhones(matches func(*Phone) bool) []*Phone {
	return sortPhones(func(yield func(*Phone) bool) {
		for _, phone := range *r.revokedPhones.Load() {
			if matches(phone) && !r.isPaired(phone.Callsign) && !yield(phone) {
				return
			}
		}
	})
}

// listFormerReaders returns the unpaired persons who would see delivery after a pairing as the same person. It runs on the loop.
func (i *Inbox) listFormerReaders(delivery message.Delivery) (readers []string) {
	for _, phone := range i.handheld.Phones.listUnpairedPhones((*Phone).wasPaired) {
		isNamed := slices.ContainsFunc(delivery.RecipientPhones, func(addressed message.Phone) bool {
			return isSamePhone(addressed, message.Phone{Handheld: i.member.ID, Callsign: phone.Callsign})
		})
		if isNamed || (User{i.handheld, phone.Callsign}).canSeeDelivery(delivery) {
			readers = append(readers, phone.Callsign)
		}
	}
	return readers
}
