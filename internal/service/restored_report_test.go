package service_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestDueReportOfABackupIsSentOnlyIfThePostLacksIt(t *testing.T) {
	t.Parallel()
	for isSent, expectedCount := range map[bool]int{true: 0, false: 1} {
		var isOpen atomic.Bool
		swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.RefuseMessagesUntil(&isOpen)})
		final := runScan(t, swarm, newScanRequest())
		backup := swarm.CreateBackup(inprocess.Alpha1)
		if isOpen.Store(isSent); isSent {
			waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
		}
		swarm.Options.Adapt = nil
		swarm.ReplaceDisk(inprocess.Alpha1, backup)
		waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
		sent, _, err := swarm.GetHandheld(inprocess.Alpha1).Outbox.ListAllMessages(t.Context(), "", 10)
		require.NoError(t, err)
		require.Len(t, sent, expectedCount)
	}
}

func TestRestoredHandheldCopiesOnlyAnOpenMaydayToALaterMember(t *testing.T) {
	t.Parallel()
	for isCancelled, expectedCount := range map[bool]int{true: 0, false: 1} {
		swarm := inprocess.Start(t, inprocess.Options{})
		sendMayday := func(mayday client.Mayday) {
			content, err := client.NewContent(mayday)
			require.NoError(t, err)
			sender := swarm.Connect(inprocess.Alpha1)
			sent, err := sender.SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
			require.NoError(t, err)
			_, err = sender.AwaitMessage(inprocess.NewContext(t), sent.ID, client.MessageDelivered)
			require.NoError(t, err)
		}
		sendMayday(client.Mayday{Text: "trapped"})
		backup := swarm.CreateBackup(inprocess.Alpha1)
		if isCancelled {
			sendMayday(client.Mayday{Cancel: true})
		}
		swarm.Options.Uncovered = inprocess.Alpha1
		swarm.ReplaceDisk(inprocess.Alpha1, backup)
		swarm.Enroll(identity.Device{ID: mesh.HandheldID(4), Callsign: "Later"})
		handheld := swarm.GetHandheld(inprocess.Alpha1)
		log := swarm.Server.GetIncidentLog(handheld)
		require.Eventually(t, func() bool { return handheld.GetRoster().IsEnrolled(mesh.HandheldID(4)) }, inprocess.Timeout, 20*time.Millisecond)
		time.Sleep(2 * time.Second) // the log's next pass
		swarm.SetCoverage(inprocess.Alpha1, true)
		require.Eventually(t, func() bool {
			open, err := log.ListIncidents(t.Context(), incident.Query{Status: incident.StatusOpen})
			status, statusErr := service.User{Handheld: handheld}.GetStatus(t.Context())
			return err == nil && statusErr == nil && len(open.Incidents) == expectedCount && status.OpenMessageCount == expectedCount
		}, inprocess.Timeout, 20*time.Millisecond, "a copy for the absent member stays in the outbox")
	}
}
