package cli_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestResendIncludesARevokedRecipientWhoseReceiptIsStillQueried(t *testing.T) {
	swarm, _ := startSwarm(t)
	sender, replacement := swarm.Connect(inprocess.Alpha1), mesh.HandheldID(4)
	swarm.SetCoverage(inprocess.Alpha1, false) // the queries need coverage
	_, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Alpha2}, Content: client.Content{Text: "order"}})
	require.NoError(t, err)
	swarm.Revoke(inprocess.Alpha2)
	swarm.Enroll(identity.Device{ID: replacement, Callsign: inprocess.Alpha2, Team: "Alpha"})
	require.Eventually(t, func() bool { return swarm.Service.GetRoster().GetContact(replacement).Team != "" }, inprocess.Timeout, 10*time.Millisecond)
	t.Setenv("SWARMNET_HANDHELD", inprocess.Alpha1)
	runCommand(t, 0, "resend")
	messages, err := sender.ListMessages(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, replacement.String(), messages[0].Recipients[0].Address)
}

func TestResendLabelsEachCopyAndNamesWhatItLeavesOut(t *testing.T) {
	swarm, _ := startSwarm(t)
	sender := swarm.Connect(inprocess.Alpha1)
	swarm.SetCoverage(inprocess.Bravo1, false)
	mayday, err := client.NewContent(client.Mayday{Cancel: true})
	require.NoError(t, err)
	var sent []client.Message
	for _, request := range []client.MessageRequest{
		{To: []string{client.AddressAllHands}, Content: client.Content{Text: "enter"}},
		{To: []string{inprocess.Bravo1}, Content: client.Content{Text: "stay out", Urgent: true}},
		{To: []string{inprocess.Bravo1}, Content: mayday},
	} {
		status, err := sender.SendMessage(t.Context(), request)
		require.NoError(t, err)
		sent = append(sent, status)
	}
	swarm.Revoke(inprocess.Bravo1)
	// The swarm starts no further handheld, so the test passes each copy on to one that runs.
	swarm.Enroll(identity.Device{ID: mesh.HandheldID(4), Callsign: inprocess.Bravo1})
	require.Eventually(t, func() bool { return swarm.Service.GetRoster().IsEnrolled(mesh.HandheldID(4)) }, inprocess.Timeout, 10*time.Millisecond)
	t.Setenv("SWARMNET_HANDHELD", inprocess.Alpha1)
	var diagnostics strings.Builder
	root := newRootCommand("resend")
	root.SetOut(io.Discard)
	root.SetErr(&diagnostics)
	require.NoError(t, root.ExecuteContext(inprocess.NewContext(t)))
	require.Contains(t, diagnostics.String(), "Left out, because a replacement gets the open maydays by itself: "+sent[2].ID)
	copies, _, err := swarm.GetHandheld(inprocess.Alpha1).Outbox.ListAllMessages(t.Context(), "", 2)
	require.NoError(t, err)
	slices.Reverse(copies)
	for index, copied := range copies {
		request := message.Request{Content: copied.Content, Recipients: []mesh.NodeID{mesh.HandheldID(1)}, Address: copied.Address}
		request.RecipientPhones, request.NamedPhones = nil, nil
		_, err = swarm.GetHandheld(inprocess.Alpha1).Outbox.SendMessage(t.Context(), request)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			page, err := swarm.Connect(inprocess.Alpha2).ReadInbox(t.Context(), client.InboxQuery{})
			return err == nil && slices.ContainsFunc(page.Deliveries, func(delivery client.Delivery) bool {
				return delivery.ResendOf == sent[index].ID && delivery.Text == sent[index].Text && delivery.SentAt.Sub(sent[index].SentAt).Abs() < time.Millisecond
			})
		}, inprocess.Timeout, 10*time.Millisecond)
	}
	t.Setenv("SWARMNET_HANDHELD", inprocess.Alpha2)
	require.Equal(t, 2, strings.Count(runCommand(t, 0, "inbox"), client.ResendLabel))
}
