package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func waitForFinding(t *testing.T, swarm *inprocess.Swarm, callsign, status string) {
	log := swarm.Server.GetIncidentLog(swarm.GetHandheld(callsign))
	require.Eventually(t, func() bool {
		all, err := log.ListIncidents(t.Context(), incident.Query{Kind: fold.KindSurvivor})
		selected, selectedErr := log.ListIncidents(t.Context(), incident.Query{Kind: fold.KindSurvivor, Status: status})
		return err == nil && selectedErr == nil && all.MatchCount > 0 && selected.MatchCount == all.MatchCount
	}, inprocess.Timeout, 20*time.Millisecond, "the findings of %s are not all %s", callsign, status)
}

// loseReportedJob restores a backup from before the job of request, and waits until the log has returned its finding with status.
func loseReportedJob(t *testing.T, request client.JobRequest, status string) *inprocess.Swarm {
	swarm := inprocess.Start(t, inprocess.Options{})
	backup, handheld := swarm.CreateBackup(inprocess.Alpha1), swarm.Connect(inprocess.Alpha1)
	final := runScan(t, swarm, request)
	waitForReportState(t, handheld, final.ID, client.ReportDelivered)
	if status == incident.StatusEnded {
		_, err := handheld.WithdrawReport(t.Context(), final.ID)
		require.NoError(t, err)
	}
	waitForFinding(t, swarm, inprocess.CommandPost, status)
	swarm.ReplaceDisk(inprocess.Alpha1, backup)
	waitForFinding(t, swarm, inprocess.Alpha1, status)
	require.NoError(t, swarm.GetHandheld(inprocess.Alpha1).Log.FlushEvents(t.Context()))
	return swarm
}

func TestWithdrawalAfterARestoreEndsTheReportOfTheLostJob(t *testing.T) {
	t.Parallel()
	for _, isBatch := range []bool{true, false} {
		request := newScanRequest()
		request.Batch = "card"
		swarm := loseReportedJob(t, request, incident.StatusOpen)
		handheld, repeated := swarm.Connect(inprocess.Alpha1), runScan(t, swarm, request)
		waitForReportState(t, handheld, repeated.ID, client.ReportDelivered)
		var err error
		if isBatch {
			_, err = handheld.WithdrawBatch(t.Context(), request.Batch)
		} else {
			_, err = handheld.WithdrawReport(t.Context(), repeated.ID)
		}
		require.NoError(t, err)
		waitForFinding(t, swarm, inprocess.CommandPost, incident.StatusEnded)
	}
}

func TestOnlyTheRepetitionOfALostJobKeepsItsWithdrawal(t *testing.T) {
	t.Parallel()
	request := newScanRequest()
	request.IdempotencyKey = service.WatchKeyPrefix + "image"
	swarm := loseReportedJob(t, request, incident.StatusEnded)
	handheld := swarm.Connect(inprocess.Alpha1)
	waitForReportState(t, handheld, runScan(t, swarm, request).ID, client.ReportWithdrawn)
	for _, batch := range []string{"", "another"} {
		request.IdempotencyKey, request.Batch = "new/"+batch, batch
		waitForReportState(t, handheld, runScan(t, swarm, request).ID, client.ReportDelivered)
	}
}
