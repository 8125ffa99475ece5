package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestAnswerStaysConfirmedAndIsConfirmedByAComparison(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	handheld, post := swarm.GetHandheld(inprocess.Alpha1), swarm.GetHandheld(inprocess.CommandPost).GetContact().ID
	sendAnswer := func(recipient mesh.NodeID) (isConfirmed func() bool) {
		sent, err := handheld.Outbox.SendMessage(t.Context(), message.Request{
			Content: message.Content{ContentType: event.ContentTypeTask, Body: []byte("{}")}, Recipients: []mesh.NodeID{recipient}, Groups: []string{client.AddressCommandPost},
		})
		require.NoError(t, err)
		return func() bool {
			isAwaiting, err := handheld.Outbox.IsAwaitingPosts(t.Context(), sent.ID.String())
			return err == nil && !isAwaiting
		}
	}
	isRepaired := sendAnswer(handheld.GetContact().ID) // as if its post had been lost before the receipt
	require.False(t, isRepaired())
	require.Eventually(t, func() bool { return handheld.Log.AskEverybody(t.Context()) == nil && isRepaired() }, inprocess.Timeout, 200*time.Millisecond)
	isReceived := sendAnswer(post)
	require.Eventually(t, isReceived, inprocess.Timeout, 10*time.Millisecond)
	swarm.Revoke(inprocess.CommandPost)
	require.Eventually(t, func() bool { return !handheld.GetRoster().IsEnrolled(post) }, inprocess.Timeout, 10*time.Millisecond)
	require.True(t, isReceived())
}
