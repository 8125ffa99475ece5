package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// lossNoticeRecorder keeps the builder that the service gives to the message protocol.
type lossNoticeRecorder struct {
	service.Messages
	id       mesh.NodeID
	builders map[mesh.NodeID]message.NoticeBuilder
}

func (r lossNoticeRecorder) SetLossNoticeBuilder(buildNotice message.NoticeBuilder) {
	r.builders[r.id] = buildNotice
}

func TestAuthorOfALostMessageGetsOneNotice(t *testing.T) {
	t.Parallel()
	builders := map[mesh.NodeID]message.NoticeBuilder{}
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Messages = lossNoticeRecorder{member.Messages, member.ID, builders}
	}})
	handheld, ctx := swarm.GetHandheld(inprocess.Alpha1), inprocess.NewContext(t)
	ownID, recipient := handheld.GetContact().ID, swarm.GetHandheld(inprocess.Alpha2).GetContact()
	buildNotice := func(sequence uint64, phone string, recipientID mesh.NodeID) (message.Request, message.ID) {
		lost := message.Status{ID: message.ID{Sender: mesh.Peer{ID: ownID, Incarnation: 1}, Sequence: sequence}}
		lost.SenderPhone = phone
		require.Contains(t, builders, ownID)
		notice, isNeeded := builders[ownID](lost, recipientID)
		require.True(t, isNeeded)
		return notice, lost.ID
	}
	notice, lostID := buildNotice(7, "", recipient.ID)
	_, err := handheld.Outbox.SendMessage(ctx, notice)
	require.NoError(t, err)
	page, err := service.User{Handheld: handheld}.ReadInbox(ctx, 0, 10, inprocess.Timeout)
	require.NoError(t, err)
	require.Len(t, page.Deliveries, 1)
	require.Contains(t, string(page.Deliveries[0].Body), lostID.String()+" may NOT have reached "+recipient.Callsign)

	forOtherRecipient, _ := buildNotice(7, "", swarm.GetHandheld(inprocess.CommandPost).GetContact().ID)
	require.Equal(t, notice.IdempotencyKey, forOtherRecipient.IdempotencyKey)
	forPhone, _ := buildNotice(8, "Medic", recipient.ID)
	require.NotEqual(t, notice.IdempotencyKey, forPhone.IdempotencyKey)
	require.Equal(t, []message.Phone{{Handheld: ownID, Callsign: "Medic"}}, forPhone.RecipientPhones)
}
