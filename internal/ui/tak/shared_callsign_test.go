package tak

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestTwoHoldersOfACallsignHaveAnEmergencyEach(t *testing.T) {
	swarm, _, device := startPair(t)
	sendMayday := func(personID uint64, body string) {
		content := message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte(body), Urgent: true, SenderPhone: "Medic"}
		_, err := swarm.GetHandheld(inprocess.Alpha1).Outbox.SendEvent(t.Context(), message.Request{Content: content}, replica.Options{PairedID: &personID})
		require.NoError(t, err)
	}
	sendMayday(1, `{"text": "first", "position": {"latitude": -6.1, "longitude": 35.7}}`)
	first := device.expectEvent(typeEmergency)
	sendMayday(3, `{"text": "second", "position": {"latitude": -6.2, "longitude": 35.8}}`)
	second := device.expectEvent(typeEmergency)
	require.Contains(t, second.Detail.Remarks.value.Text, "second")
	require.NotEqual(t, first.UID, second.UID)
	sendMayday(3, `{"cancel": true}`)
	require.Equal(t, second.UID, device.expectEvent(typeEmergencyCancel).UID)
}
