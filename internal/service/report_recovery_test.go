package service_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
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

// failingRecordDisk fails the reads of the first sent message's record with the error in err, unless that is nil.
type failingRecordDisk struct {
	store.Store
	err *atomic.Pointer[error]
}

func (d failingRecordDisk) Get(key string) ([]byte, error) {
	if err := d.err.Load(); err != nil && strings.HasPrefix(key, "m/s/") && strings.TrimLeft(key[4:], "\x00") == "\x01" {
		return nil, *err
	}
	return d.Store.Get(key)
}

func TestQueuedReportWhoseMessageIsDamagedIsBuiltAgain(t *testing.T) {
	t.Parallel()
	var isOpen atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.RefuseMessagesUntil(&isOpen)})
	final := runScan(t, swarm, newScanRequest())
	swarm.SetCoverage(inprocess.Alpha1, false)
	isOpen.Store(true)
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportQueued)
	restartWithDamagedText(swarm, client.ContentTypeSurvivor)
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
	require.Len(t, listReports(t, swarm, inprocess.CommandPost), 1)
}

func TestFailedReadDoesNotTurnADeliveredReportIntoAQueuedOne(t *testing.T) {
	t.Parallel()
	var readErr atomic.Pointer[error]
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return failingRecordDisk{disk, &readErr} }})
	handheld, final := swarm.Connect(inprocess.Alpha1), runScan(t, swarm, newScanRequest())
	waitForReportState(t, handheld, final.ID, client.ReportDelivered)
	require.Eventually(t, func() bool {
		sent, err := handheld.ListMessages(t.Context(), 100)
		return err == nil && sent[len(sent)-1].State == client.MessageDelivered
	}, inprocess.Timeout, 10*time.Millisecond)
	swarm.Restart() // empties the outbox's cache
	readErr.Store(&store.ErrUnreadable)
	_, err := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}.AwaitJob(t.Context(), final.ID, 0)
	require.ErrorIs(t, err, store.ErrUnreadable)
}

// restartWithDamagedText changes every stored occurrence of text.
func restartWithDamagedText(swarm *inprocess.Swarm, text string) {
	swarm.RestartAfter(func(directory string) error {
		paths, err := filepath.Glob(filepath.Join(directory, "0*"))
		for _, path := range paths {
			content, readErr := os.ReadFile(path)
			damaged := strings.ReplaceAll(string(content), text, strings.ToUpper(text))
			err = errors.Join(err, readErr, os.WriteFile(path, []byte(damaged), 0o600))
		}
		return err
	})
}

func TestWithdrawalWhoseMessageIsDamagedCanBeRepeated(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	final := runScan(t, swarm, newScanRequest())
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
	swarm.SetCoverage(inprocess.Alpha1, false)
	_, err := swarm.Connect(inprocess.Alpha1).WithdrawReport(t.Context(), final.ID)
	require.NoError(t, err)
	restartWithDamagedText(swarm, client.ContentTypeSurvivor)
	_, err = swarm.Connect(inprocess.Alpha1).WithdrawReport(t.Context(), final.ID)
	require.NoError(t, err)
	sent, err := swarm.Connect(inprocess.Alpha1).ListMessages(t.Context(), 100)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(sent, func(current client.Message) bool {
		report, isReport := current.Decode().(*client.SurvivorReport)
		return isReport && report.IsWithdrawn
	}))
}

func TestWithdrawalWhoseMessageIsDamagedIsSentAgainOnce(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	final := runScan(t, swarm, newScanRequest())
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
	swarm.SetCoverage(inprocess.Alpha1, false)
	_, err := swarm.Connect(inprocess.Alpha1).WithdrawReport(t.Context(), final.ID)
	require.NoError(t, err)
	restartWithDamagedText(swarm, client.ContentTypeSurvivor)
	require.Eventually(t, func() bool {
		page, err := swarm.Connect(inprocess.CommandPost).ReadInbox(t.Context(), client.InboxQuery{})
		return err == nil && slices.ContainsFunc(page.Deliveries, func(delivery client.Delivery) bool {
			report, isReport := delivery.Decode().(*client.SurvivorReport)
			return isReport && report.IsWithdrawn
		})
	}, inprocess.Timeout, 10*time.Millisecond)

	handheld := swarm.Connect(inprocess.Alpha1)
	earlier, err := handheld.ListMessages(t.Context(), 100)
	require.NoError(t, err)
	_, err = handheld.WithdrawReport(t.Context(), final.ID)
	require.NoError(t, err)
	later, err := handheld.ListMessages(t.Context(), 100)
	require.NoError(t, err)
	require.Len(t, later, len(earlier), "a repeated request sent another withdrawal")
}

func TestReportWhoseCopyIsAlsoDamagedIsBuiltAgain(t *testing.T) {
	t.Parallel()
	var isOpen atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.RefuseMessagesUntil(&isOpen)})
	final := runScan(t, swarm, newScanRequest())
	for range 2 { // the report, and then its copy
		swarm.SetCoverage(inprocess.Alpha1, false)
		isOpen.Store(true)
		waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportQueued)
		isOpen.Store(false)
		restartWithDamagedText(swarm, client.ContentTypeSurvivor)
	}
	isOpen.Store(true)
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
	require.Len(t, listReports(t, swarm, inprocess.CommandPost), 1)
}
