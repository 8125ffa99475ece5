package service_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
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

// restoreBeforeJob restores a backup from before the job of request, once the post has its finding with status.
func restoreBeforeJob(t *testing.T, request client.JobRequest, status string) *inprocess.Swarm {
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
	return swarm
}

// loseReportedJob is restoreBeforeJob, and waits until the log has returned the finding.
func loseReportedJob(t *testing.T, request client.JobRequest, status string) *inprocess.Swarm {
	swarm := restoreBeforeJob(t, request, status)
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

func TestNewScanInAWithdrawnBatchIsReportedAfterARestore(t *testing.T) {
	t.Parallel()
	request := newScanRequest()
	request.Batch = "flight 20270110"
	swarm := loseReportedJob(t, request, incident.StatusEnded)
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), runScan(t, swarm, request).ID, client.ReportDelivered)
}

func TestFrameOfAKeyedVideoKeepsItsWithdrawalAfterARestore(t *testing.T) {
	t.Parallel()
	request := newScanRequest()
	request.Name, request.Source, request.Batch = "a.mp4#t=1.000", strings.Repeat("0", 64)+"/1000/0123456789abcdef", service.FormatBatchLabel("a.mp4", "key")
	swarm := loseReportedJob(t, request, incident.StatusEnded)
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), runScan(t, swarm, request).ID, client.ReportWithdrawn)
}

// awaitReportOutcome returns whether the report of the job id is delivered or withdrawn.
func awaitReportOutcome(t *testing.T, handheld *client.Handheld, id string) (state client.ReportState) {
	require.Eventually(t, func() bool {
		if current, err := handheld.GetJob(t.Context(), id); err == nil && current.Report != nil {
			state = current.Report.State
		}
		return state == client.ReportDelivered || state == client.ReportWithdrawn
	}, inprocess.Timeout+service.MaxCatchUpWait, 20*time.Millisecond)
	return state
}

func TestWatchedImageKeepsItsWithdrawalIfItsScanPrecedesTheCatchUp(t *testing.T) {
	t.Parallel()
	request := newScanRequest()
	request.IdempotencyKey = service.WatchKeyPrefix + "image"
	swarm := restoreBeforeJob(t, request, incident.StatusEnded)
	start := time.Now()
	if awaitReportOutcome(t, swarm.Connect(inprocess.Alpha1), runScan(t, swarm, request).ID) != client.ReportWithdrawn {
		require.GreaterOrEqual(t, time.Since(start), service.MaxCatchUpWait, "the report has not waited for the catch-up")
	}
}

func TestKnownIssueResumedScanReportsAWithdrawnImageAfterARestore(t *testing.T) {
	knownissue.Expect(t, "the mission log lacks the idempotency key of a lost job")
	request := newScanRequest()
	request.IdempotencyKey = "card"
	swarm := loseReportedJob(t, request, incident.StatusEnded)
	require.Equal(t, client.ReportWithdrawn, awaitReportOutcome(t, swarm.Connect(inprocess.Alpha1), runScan(t, swarm, request).ID))
}
