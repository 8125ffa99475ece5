package service

import (
	"slices"
	"strings"
	"sync"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// correspondentPrefix is followed by a Contact.Address. The record has no value.
	correspondentPrefix = "service/correspondent/"
	// maxCorrespondentCount bounds the callsigns in a correspondentTable. A further one is not recorded.
	maxCorrespondentCount = 1 << 14
)

// correspondentTable holds the phones that have written to this process. The phones of other teams are not
// announced, so only their messages show that a callsign is ambiguous.
type correspondentTable struct {
	mutex      sync.Mutex
	byCallsign map[string][]message.Phone // normalized
}

// addPhone reports whether phone is new.
func (t *correspondentTable) addPhone(phone message.Phone) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name := identity.FoldCallsign(phone.Callsign)
	if t.byCallsign == nil {
		t.byCallsign = map[string][]message.Phone{}
	}
	if known := t.byCallsign[name]; slices.Contains(known, phone) || known == nil && len(t.byCallsign) >= maxCorrespondentCount {
		return false
	}
	t.byCallsign[name] = append(t.byCallsign[name], phone)
	return true
}

// listPhones accepts a nil table.
func (t *correspondentTable) listPhones(callsign string) []message.Phone {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.byCallsign[identity.FoldCallsign(callsign)])
}

// recordCorrespondent is called with each delivery.
func (i *Inbox) recordCorrespondent(delivery message.Delivery) {
	if delivery.SenderPhone == "" {
		return
	}
	if i.service.correspondents.addPhone(message.Phone{Handheld: delivery.ID.Sender.ID, Callsign: delivery.SenderPhone}) {
		i.member.Store.Write(nil, store.Operation{Key: correspondentPrefix + i.handheld.GetRoster().GetSender(delivery).Address(), UseReserve: true})
	}
}

func (i *Inbox) recoverCorrespondents() {
	for record, readErr := range i.member.Store.Read(store.KeyRange{Prefix: correspondentPrefix, IsResidentOnly: true}) {
		if readErr != nil {
			i.member.Store.Write(nil, store.Operation{Key: record.Key}) // the key is all that it holds
		}
		callsign, handheld, _ := strings.Cut(strings.TrimPrefix(record.Key, correspondentPrefix), phoneSeparator)
		if id, err := mesh.ParseNodeID(handheld); err == nil {
			i.service.correspondents.addPhone(message.Phone{Handheld: id, Callsign: callsign})
		}
	}
}
