package tak

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestOpenCasevacRequestDoesNotExpire(t *testing.T) {
	now := time.Now()
	outgoing := newMarker(roster.Contact{}, &client.Marker{UID: "casevac", CoTType: typeCasevac, Position: &client.Position{Latitude: 1}, StaleAt: now.Add(-time.Minute)}, now)
	require.NotNil(t, outgoing.Detail.Archive)
	require.Greater(t, outgoing.Stale, formatTime(now))
}

func TestReconnectionGetsTheWithdrawalOfAFindingThatWasSentAsChat(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1)
	first := connectDevice(t, address, "first")
	sendPayload(t, swarm, client.SurvivorReport{JobID: "a", DetectionCount: 1, Probability: 0.97})
	require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, "97%")
	require.NoError(t, first.connection.Close())
	sendPayload(t, swarm, client.SurvivorReport{JobID: "a", IsWithdrawn: true})
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "barrier"})
	require.Contains(t, connectDevice(t, address, "first").expectEvent(typeChat).Detail.Remarks.value.Text, "Survivor report withdrawn")
}

func TestDeviceGetsTheDismissalOfAFindingThatWasSentAsChat(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startGateway(t, swarm, inprocess.Alpha1)
	first := connectDevice(t, address, "first")
	content, err := client.NewContent(client.SurvivorReport{JobID: "a", DetectionCount: 1, Probability: 0.97})
	require.NoError(t, err)
	report, err := swarm.Connect(inprocess.Alpha2).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha1, inprocess.CommandPost}, Content: content})
	require.NoError(t, err)
	_, err = swarm.Connect(inprocess.Alpha2).AwaitMessage(inprocess.NewContext(t), report.ID, client.MessageDelivered)
	require.NoError(t, err)
	require.Contains(t, first.expectEvent(typeChat).Detail.Remarks.value.Text, "97%")
	content, err = client.NewContent(client.Response{MessageIDs: []string{report.ID}, Sequence: 1, Status: client.ResponseClosed, Verdict: client.VerdictNotPerson})
	require.NoError(t, err)
	_, err = swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha1}, Content: content})
	require.NoError(t, err)
	for !strings.Contains(first.expectEvent(typeChat).Detail.Remarks.value.Text, "dismissed") { // the finding may be repeated
	}
	require.NoError(t, first.connection.Close())
	require.Contains(t, connectDevice(t, address, "first").expectEvent(typeChat).Detail.Remarks.value.Text, "dismissed")
}

func TestReopenedFindingHasAnotherChatIDThanBeforeItsDismissal(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	device := connectDevice(t, startGateway(t, swarm, inprocess.Alpha1), "first")
	sendReport := func(jobID string, detectionCount int) client.Message {
		content, err := client.NewContent(client.SurvivorReport{JobID: jobID, ImageDigest: "0123456789abcdef", DetectionCount: detectionCount, Probability: 0.97})
		require.NoError(t, err)
		report, err := swarm.Connect(inprocess.Alpha2).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha1, inprocess.CommandPost}, Content: content})
		require.NoError(t, err)
		_, err = swarm.Connect(inprocess.Alpha2).AwaitMessage(inprocess.NewContext(t), report.ID, client.MessageDelivered)
		require.NoError(t, err)
		return report
	}
	awaitChatUID := func(prefix string) string {
		for {
			if chat := device.expectEvent(typeChat); strings.HasPrefix(chat.Detail.Remarks.value.Text, prefix) {
				return chat.UID
			}
		}
	}
	report := sendReport("a", 1)
	firstUID := awaitChatUID("Possible survivors: 1")
	content, err := client.NewContent(client.Response{MessageIDs: []string{report.ID}, Sequence: 1, Status: client.ResponseClosed, Verdict: client.VerdictNotPerson})
	require.NoError(t, err)
	_, err = swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha1}, Content: content})
	require.NoError(t, err)
	awaitChatUID("Survivor report dismissed")
	sendReport("b", 2)
	require.NotEqual(t, firstUID, awaitChatUID("Possible survivors: 2"))
}
