package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestResentReportWithPicturesNamesItsOriginal(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.SetCoverage(inprocess.Alpha2, false)
	final, sender := runScan(t, swarm, newScanRequest()), swarm.Connect(inprocess.Alpha1)
	require.Eventually(t, func() bool {
		current, err := sender.GetJob(t.Context(), final.ID)
		final = current
		return err == nil && current.ReportMessageID != ""
	}, inprocess.Timeout, 10*time.Millisecond)
	swarm.Revoke(inprocess.Alpha2)
	swarm.Enroll(identity.Device{ID: mesh.HandheldID(4), Callsign: inprocess.Alpha2, Team: "Alpha"})
	require.Eventually(t, func() bool {
		_, err := sender.ResendMessage(t.Context(), final.ReportMessageID)
		return err == nil
	}, inprocess.Timeout, 50*time.Millisecond)
	sent, _, err := swarm.GetHandheld(inprocess.Alpha1).Outbox.ListAllMessages(t.Context(), "", 100)
	require.NoError(t, err)
	var originalIDs []string
	for _, status := range sent {
		if original, isCopy := event.FindOriginal(status.Content); isCopy {
			originalIDs = append(originalIDs, original.ID.String())
		}
	}
	require.Equal(t, []string{final.ReportMessageID}, originalIDs)
}
