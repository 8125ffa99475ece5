package service

import (
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// correspondentPrefix is followed by a roster.Contact.Address. The record has no value.
const correspondentPrefix = "service/correspondent/"

// recordCorrespondent is called with each delivery.
func (i *Inbox) recordCorrespondent(delivery message.Delivery) {
	if delivery.SenderPhone == "" {
		return
	}
	if i.service.correspondents.AddPhone(message.Phone{Handheld: delivery.ID.Sender.ID, Callsign: delivery.SenderPhone}) {
		i.member.Store.Write(nil, store.Operation{Key: correspondentPrefix + i.handheld.GetRoster().GetSender(delivery).Address(), UseReserve: true})
	}
}

func (i *Inbox) recoverCorrespondents() {
	for record, readErr := range i.member.Store.Read(store.KeyRange{Prefix: correspondentPrefix, IsResidentOnly: true}) {
		if readErr != nil {
			i.member.Store.Write(nil, store.Operation{Key: record.Key}) // the key is all that it holds
		}
		callsign, handheld, _ := strings.Cut(strings.TrimPrefix(record.Key, correspondentPrefix), roster.PhoneSeparator)
		if id, err := mesh.ParseNodeID(handheld); err == nil {
			i.service.correspondents.AddPhone(message.Phone{Handheld: id, Callsign: callsign})
		}
	}
}
