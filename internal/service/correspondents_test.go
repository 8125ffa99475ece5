package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestReplyByCallsignDoesNotReachATeamMateWithTheSameCallsign(t *testing.T) {
	id := mesh.HandheldID
	disk, teamMate := harness.NewWorld(1).AddNode(id(0)).Store, message.Phone{Handheld: id(1), Callsign: "Anna"}
	startHandheld := func() *Handheld {
		h := &Handheld{service: &Service{}, member: Member{ID: id(0), Store: disk}}
		h.service.roster.Store(roster.New(geo.Origin{}, []roster.Contact{
			{ID: id(0), Callsign: "One", Team: "Red"}, {ID: id(1), Callsign: "Two", Team: "Red"}, {ID: id(2), Callsign: "Three", Team: "Blue"},
		}).WithPhones([]message.Phone{teamMate}, &h.service.correspondents))
		h.Inbox = &Inbox{component: component{h, h.service, &h.member}}
		h.Inbox.recoverCorrespondents()
		return h
	}
	h := startHandheld()
	receiveFrom := func(sender mesh.NodeID) {
		h.Inbox.recordCorrespondent(message.Delivery{ID: message.ID{Sender: mesh.Peer{ID: sender}}, Content: message.Content{SenderPhone: "Anna"}})
	}
	requireAddressee := func(address string, expected mesh.NodeID) {
		request, err := h.GetRoster().AddressMessage(roster.Contact{ID: id(0)}, []string{address})
		require.NoError(t, err)
		require.Equal(t, []message.Phone{{Handheld: expected, Callsign: "Anna"}}, request.RecipientPhones)
	}
	receiveFrom(id(1))
	requireAddressee("anna", id(1))
	receiveFrom(id(2))
	for range 2 {
		_, err := h.GetRoster().AddressMessage(roster.Contact{ID: id(0)}, []string{"anna"})
		require.ErrorContains(t, err, `["Anna@Two" "Anna@Three"]`)
		requireAddressee("anna@two", id(1))
		requireAddressee("Anna@Three", id(2))
		h = startHandheld()
	}
}
