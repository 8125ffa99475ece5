package service

import (
	"fmt"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// The invariant of PhoneRegistry must outlast the handheld's disk, and the handheld. Two things show that a callsign has a holder whom the disk
// does not know: an event.KindPairing, and a private message that no paired phone can claim. See journal/callsigns-after-a-lost-disk.md.

// maxRevokedCount bounds the records that messages to mistyped callsigns add. Beyond it, only a pairing event adds one.
const maxRevokedCount = 4096

// replicatePairings runs at each start. It also covers the phones of earlier formats, and a crash before an event's write.
func (r *PhoneRegistry) replicatePairings() {
	for _, phone := range slices.Concat(r.ListPhones(), r.ListRevokedPhones()) {
		r.addPairingEvent(phone)
	}
	r.handheld.Log.replica.ObservePairings(func(pairing *event.Record) {
		r.reserveCallsign(pairing.Phone, pairing.SentAt, func(paired *Phone) bool {
			return event.NewPairing(r.handheld.GetContact(), paired.Callsign, paired.PairedAt).ID != pairing.ID
		})
	})
}

func (r *PhoneRegistry) addPairingEvent(phone *Phone) {
	if !phone.PairedAt.IsZero() {
		r.handheld.Log.replica.AddPairing(phone.Callsign, phone.PairedAt, phone.PersonID, phone.IsRenumbered)
	}
}

// reserveAddressees takes each delivery with an addressee that findRecipient does not find.
func (r *PhoneRegistry) reserveAddressees(delivery message.Delivery) {
	for _, addressed := range delivery.RecipientPhones {
		isValid := addressed.Handheld == r.member.ID && addressed.Callsign != "" && len(addressed.Callsign) <= roster.MaxPhoneCallsignBytes
		if isValid && r.findRecipient(addressed.Callsign, delivery) == nil && len(*r.revokedPhones.Load()) < maxRevokedCount {
			r.reserveCallsign(addressed.Callsign, time.Time{}, func(*Phone) bool { return delivery.PredatesDisk })
		}
	}
}

// getPersonID implements replica.Config.GetPersonID.
func (r *PhoneRegistry) getPersonID(callsign string) uint64 {
	if phone := r.findAddressee(callsign, 0); phone != nil {
		return phone.PersonID
	}
	return 0
}

// findRecipient returns the phone that may read what delivery addresses to callsign, or nil.
func (r *PhoneRegistry) findRecipient(callsign string, delivery message.Delivery) *Phone {
	if phone := r.findAddressee(callsign, delivery.Cursor); phone != nil && (!phone.IsNewPerson || !delivery.PredatesDisk) {
		return phone
	}
	return nil
}

// reserveCallsign records that callsign has a holder, who was paired at pairedAt unless that is zero. If a new person has the
// callsign and isOtherPerson holds for it, that phone gets a numbered callsign. It keeps its token, so it can still send a mayday.
func (r *PhoneRegistry) reserveCallsign(callsign string, pairedAt time.Time, isOtherPerson func(paired *Phone) bool) {
	var renamed *Phone
	r.queueChange(phoneChange{
		buildRecords: func() ([]*Phone, error) {
			switch known := r.findAddressee(callsign, 0); {
			case known == nil || !pairedAt.IsZero() && !known.wasPaired():
				return []*Phone{{Callsign: callsign, PairedAt: pairedAt, PersonID: event.UnidentifiedPerson}}, nil
			case known.IsNewPerson && isOtherPerson(known):
				renamed = &Phone{
					Callsign: r.numberCallsign(known.Callsign), PairedAt: known.PairedAt, TokenDigest: known.TokenDigest, IsNewPerson: true, PersonID: known.PersonID, IsRenumbered: true,
					RequestDigest: known.RequestDigest, token: known.token,
				}
				return []*Phone{r.newRevokedPhone(known), renamed}, nil
			}
			return nil, nil
		},
		done: func(err error) {
			if err != nil {
				r.service.config.Loop.After(rewriteInterval, func() { r.reserveCallsign(callsign, pairedAt, isOtherPerson) })
			} else if renamed != nil {
				r.handheld.Inbox.queueNotice(r.newRenameNotice(callsign, renamed))
			}
		},
	})
}

func (r *PhoneRegistry) newRenameNotice(callsign string, renamed *Phone) message.Request {
	text := fmt.Sprintf("The callsign %[1]s was in use before this handheld's disk, so the phone that was paired under it is now %[2]s. "+
		"If it has an open mayday, send that again. If it is the same person, pair it again as %[1]s with “New phone”.", callsign, renamed.Callsign)
	return message.Request{
		Content:    message.Content{Body: []byte(text), Urgent: true, RecipientPhones: []message.Phone{{Handheld: r.member.ID}, {Handheld: r.member.ID, Callsign: renamed.Callsign}}},
		Recipients: []mesh.NodeID{r.member.ID}, IdempotencyKey: AutomaticKeyPrefix + "renamed/" + renamed.Callsign,
	}
}
