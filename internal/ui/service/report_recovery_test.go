package service_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// keyLosingDisk fails the next remainingCount reads of a job's idempotency key.
type keyLosingDisk struct {
	store.Store
	err            error
	remainingCount *atomic.Int64
}

func (d keyLosingDisk) Get(key string) ([]byte, error) {
	if strings.HasPrefix(key, "job-key/") && d.remainingCount.Add(-1) >= 0 {
		return nil, d.err
	}
	return d.Store.Get(key)
}

func TestDueReportIsSentAfterAStartThatCannotReadItsJobsKey(t *testing.T) {
	t.Parallel()
	for readErr, failureCount := range map[error]int64{store.ErrCorrupt: 1 << 30, store.ErrUnreadable: 2} {
		var isOpen atomic.Bool
		var remainingCount atomic.Int64
		swarm := inprocess.Start(t, inprocess.Options{
			Adapt: inprocess.RefuseMessagesUntil(&isOpen), WrapStore: func(disk store.Store) store.Store { return keyLosingDisk{disk, readErr, &remainingCount} },
		})
		final := runScan(t, swarm, newScanRequest())
		remainingCount.Store(failureCount)
		swarm.Options.Adapt = nil
		swarm.Restart()
		waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
	}
}

func TestRetryOfAJobOfAWithdrawnBatchSendsNoReport(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	handheld, ctx, request := swarm.Connect(inprocess.Alpha1), inprocess.NewContext(t), newScanRequest()
	swarm.SetCoverage(inprocess.Alpha1, false)
	request.AllowLate, request.Batch, request.IdempotencyKey = false, "flight", "scan"
	refused, err := handheld.RunJob(ctx, request)
	for err != nil && ctx.Err() == nil { // a saturated host answers 429
		refused, err = handheld.RunJob(ctx, request)
	}
	require.Equal(t, client.JobRefused, refused.State)
	_, err = handheld.WithdrawBatch(ctx, "flight")
	require.NoError(t, err)

	swarm.SetCoverage(inprocess.Alpha1, true)
	request.AllowLate, request.RetryOf, request.IdempotencyKey = true, refused.ID, ""
	retry, err := handheld.RunJob(ctx, request)
	require.NoError(t, err)
	require.Equal(t, client.FindingPeople, retry.Finding)
	require.Nil(t, retry.Report)
}
