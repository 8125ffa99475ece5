package service_test

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// refuseKeys returns the faults of a disk that refuses each write with a key that has prefix, and counts those in refusalCount.
func refuseKeys(prefix string, refusalCount *atomic.Int64) inprocess.DiskFaults {
	return inprocess.DiskFaults{RefusesWrite: func(operations []store.Operation) bool {
		isRefused := slices.ContainsFunc(operations, func(operation store.Operation) bool { return strings.HasPrefix(operation.Key, prefix) })
		if isRefused {
			refusalCount.Add(1)
		}
		return isRefused
	}}
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, inprocess.Timeout, 10*time.Millisecond)
}

func deliverText(t *testing.T, swarm *inprocess.Swarm, sender, recipient string) client.Message {
	handheld, ctx := swarm.Connect(sender), inprocess.NewContext(t)
	sent, err := handheld.SendMessage(ctx, client.MessageRequest{To: []string{recipient}, Content: client.Content{Text: "text"}})
	require.NoError(t, err)
	_, err = handheld.AwaitMessage(ctx, sent.ID, client.MessageDelivered)
	require.NoError(t, err)
	return sent
}

func pairPhone(t *testing.T, swarm *inprocess.Swarm) (phone *client.Handheld, address string) {
	pairing, err := swarm.Connect(inprocess.Alpha1).PairPhone(t.Context(), client.PairingRequest{Callsign: "Maria"})
	require.NoError(t, err)
	return client.New(client.Endpoint{URL: swarm.Endpoint.URL, Token: pairing.Token}).GetHandheld(""), pairing.Address
}

func acknowledgeInbox(t *testing.T, reader *client.Handheld) uint64 {
	page, err := reader.ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	require.NoError(t, reader.AcknowledgeInbox(t.Context(), page.NextCursor))
	return page.NextCursor
}

func waitForPhoneState(t *testing.T, swarm *inprocess.Swarm, id string, expected client.PhoneState) {
	t.Helper()
	waitUntil(t, func() bool {
		sent, err := swarm.Connect(inprocess.CommandPost).GetMessage(t.Context(), id)
		return err == nil && sent.Phones[0].State == expected
	})
}

func TestRefusedWithdrawalLeavesTheReportDue(t *testing.T) {
	t.Parallel()
	for _, crashes := range []bool{false, true} {
		swarm, refusalCount := inprocess.Start(t, inprocess.Options{}), new(atomic.Int64)
		swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("m/s/", refusalCount))
		final := runScan(t, swarm, newScanRequest())
		waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportBlocked)
		_, err := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}.WithdrawReport(t.Context(), final.ID)
		require.ErrorIs(t, err, message.ErrOutboxFull)
		if crashes {
			swarm.CrashAndRestart()
		}
		swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{})
		waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
		reports := listReports(t, swarm, inprocess.CommandPost)
		require.Len(t, reports, 1)
		require.False(t, reports[0].IsWithdrawn)
	}
}

func TestWithdrawalIsAnsweredWhileTheDiskRefusesItsNote(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	final := runScan(t, swarm, newScanRequest())
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportDelivered)
	swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("service/note/", new(atomic.Int64)))
	withdrawn, err := swarm.Connect(inprocess.Alpha1).WithdrawReport(inprocess.NewContext(t), final.ID)
	require.NoError(t, err)
	require.Equal(t, client.ReportWithdrawn, withdrawn.Report.State)
	require.True(t, withdrawn.IsReportWithdrawn)
	swarm.CrashAndRestart()
	waitForReportState(t, swarm.Connect(inprocess.Alpha1), final.ID, client.ReportWithdrawn)
}

func TestRefusedWithdrawalOfAnOpenJobChangesNothing(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.SetCoverage(inprocess.Alpha1, false)
	open, err := swarm.Connect(inprocess.Alpha1).SubmitJob(t.Context(), newScanRequest())
	require.NoError(t, err)
	swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("service/note/", new(atomic.Int64)))
	require.ErrorIs(t, service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}.WithdrawJob(inprocess.NewContext(t), open.ID), store.ErrFull)
	swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{})
	swarm.SetCoverage(inprocess.Alpha1, true)
	waitForReport(t, swarm, open.ID)
}

func TestPhoneReceiptOutlastsAFullOutboxAndACrash(t *testing.T) {
	t.Parallel()
	for _, expected := range []client.PhoneState{client.PhoneReceived, client.PhoneNotPaired} {
		swarm := inprocess.Start(t, inprocess.Options{})
		phone, address := pairPhone(t, swarm)
		sent := deliverText(t, swarm, inprocess.CommandPost, address)
		faults := refuseKeys("m/s/", new(atomic.Int64))
		if expected == client.PhoneReceived {
			swarm.SetDiskFaults(inprocess.Alpha1, faults)
			acknowledgeInbox(t, phone)
		} else {
			faults.FailsRead = func(string) bool { return true }
			swarm.SetDiskFaults(inprocess.Alpha1, faults)
			require.NoError(t, swarm.Connect(inprocess.Alpha1).RevokePhone(t.Context(), "Maria"))
		}
		swarm.CrashAndRestart()
		waitForPhoneState(t, swarm, sent.ID, expected)
	}
}

func TestRecordsOfAnInboxEntryAreWrittenAfterARefusalAndACrash(t *testing.T) {
	t.Parallel()
	swarm, refusalCount := inprocess.Start(t, inprocess.Options{}), new(atomic.Int64)
	phone, address := pairPhone(t, swarm)
	sent := deliverText(t, swarm, inprocess.CommandPost, address)
	swarm.SetDiskFaults(inprocess.CommandPost, refuseKeys("service/phone-receipt/", refusalCount))
	acknowledgeInbox(t, phone)
	waitUntil(t, func() bool { return refusalCount.Load() > 2 }) // the incident log has had time to acknowledge the entry
	deliverText(t, swarm, inprocess.Bravo1, "team:Alpha")
	swarm.CrashAndRestart()
	guests, err := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha2)}.ListGuests(t.Context(), "Alpha")
	require.NoError(t, err)
	require.Len(t, guests, 1)
	waitForPhoneState(t, swarm, sent.ID, client.PhoneReceived)
}

// guestLosingDisk loses the records of guests, as a crash before their sync does.
type guestLosingDisk struct{ store.Store }

func (d guestLosingDisk) Write(done func(error), operations ...store.Operation) {
	if len(operations) == 0 || !strings.HasPrefix(operations[0].Key, "service/guests/") {
		d.Store.Write(done, operations...)
	}
}

func TestGuestWhoseRecordWasNotSyncedIsKnownAfterARestart(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{WrapStore: func(disk store.Store) store.Store { return guestLosingDisk{disk} }})
	deliverText(t, swarm, inprocess.Bravo1, "team:Alpha")
	swarm.Restart()
	guests, err := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}.ListGuests(t.Context(), "Alpha")
	require.NoError(t, err)
	require.Len(t, guests, 1)
}

func TestRepeatedJobIsAnsweredOnlyOnceItsBatchIsStored(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	request := service.JobRequest{Request: job.Request{Kind: "person", Input: sampledata.EmptyImage, AllowLate: true, IdempotencyKey: "scan"}}
	user := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}
	first, err := user.SubmitJob(t.Context(), request)
	require.NoError(t, err)
	_, err = user.AwaitJob(t.Context(), first.ID.String(), inprocess.Timeout)
	require.NoError(t, err)
	request.Batch = "second"
	swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("service/batch/", new(atomic.Int64)))
	_, err = user.SubmitJob(t.Context(), request)
	require.ErrorIs(t, err, store.ErrFull)
	swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{})
	_, err = user.SubmitJob(t.Context(), request)
	require.NoError(t, err)
	swarm.CrashAndRestart()
	listed, err := swarm.Connect(inprocess.Alpha1).QueryJobs(t.Context(), client.JobQuery{Batch: "second"})
	require.NoError(t, err)
	require.Len(t, listed.Jobs, 1)
}

// jobStallingDisk takes the write of a job and never reports its sync.
type jobStallingDisk struct {
	store.Store
	hasJob *atomic.Bool
}

func (d jobStallingDisk) Write(done func(error), operations ...store.Operation) {
	if slices.ContainsFunc(operations, func(operation store.Operation) bool { return strings.HasPrefix(operation.Key, "job-key/") }) {
		done = nil
		d.hasJob.Store(true)
	}
	d.Store.Write(done, operations...)
}

func TestLocalJobIsNotListedBeforeItsSync(t *testing.T) {
	t.Parallel()
	var hasJob atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{ScanCoreCount: 1, WrapStore: func(disk store.Store) store.Store { return jobStallingDisk{disk, &hasJob} }})
	_, err := service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}.SubmitJob(t.Context(), service.JobRequest{
		ScanOn: client.ScanOnHandheld, Request: job.Request{Kind: "person", Input: sampledata.EmptyImage, IdempotencyKey: "scan"},
	})
	require.ErrorIs(t, err, store.ErrFull)
	require.True(t, hasJob.Load())
	jobs, err := swarm.Connect(inprocess.Alpha1).ListJobs(t.Context(), 10)
	require.NoError(t, err)
	require.Empty(t, jobs)
}

// footprintLedger adds a footprint to the result of each job.
type footprintLedger struct{ service.Jobs }

func addFootprint(status job.Status) job.Status {
	const footprints = `{"footprints":[{"quality":"good","outline":[{"latitude":10,"longitude":20},{"latitude":10.001,"longitude":20},{"latitude":10,"longitude":20.001}]}],`
	status.Output = bytes.Replace(status.Output, []byte("{"), []byte(footprints), 1)
	return status
}

func (l footprintLedger) Observe(observer func(job.Status)) {
	l.Jobs.Observe(func(status job.Status) { observer(addFootprint(status)) })
}

func (l footprintLedger) Find(id string) (job.Status, error) {
	status, err := l.Jobs.Find(id)
	return addFootprint(status), err
}

func (l footprintLedger) FindByKey(key string) (job.Status, error) {
	status, err := l.Jobs.FindByKey(key)
	return addFootprint(status), err
}

func TestSearchedGroundOutlastsAStopACrashAndAFullOutbox(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"stop", "crash", "full outbox"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var sentIDs []message.ID
			swarm, refusalCount := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
				member.Jobs = footprintLedger{member.Jobs}
				member.Messages.ObserveInbox(func(delivery message.Delivery) {
					if delivery.ContentType == client.ContentTypeCoverage {
						sentIDs = append(sentIDs, delivery.ID)
					}
				})
			}}), new(atomic.Int64)
			swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("m/s/", refusalCount))
			runScan(t, swarm, client.JobRequest{Input: sampledata.EmptyImage, AllowLate: true})
			switch fault {
			case "stop":
				swarm.Restart()
			case "crash":
				swarm.CrashAndRestart()
			default:
				waitUntil(t, func() bool { return refusalCount.Load() > 0 })
				swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{})
			}
			waitUntil(t, func() (hasArrived bool) {
				swarm.CallOnLoop(func() { hasArrived = len(sentIDs) > 0 })
				return hasArrived
			})
		})
	}
}

func TestRefusedPairingLeavesTheEarlierPhonePaired(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	phone, _ := pairPhone(t, swarm)
	swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("service/phone/maria-2", new(atomic.Int64)))
	_, _, err := swarm.GetHandheld(inprocess.Alpha1).Phones.PairPhone(t.Context(), "Maria", false, "")
	require.ErrorIs(t, err, store.ErrFull)
	_, err = phone.GetStatus(t.Context())
	require.NoError(t, err)
}

func TestAcknowledgementIsAnsweredAfterItsSync(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	deliverText(t, swarm, inprocess.Bravo1, inprocess.Alpha1)
	getReader := func() service.Reader {
		return service.Reader{User: service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}, Name: "dispatch"}
	}
	requireReadCursor := func(expected uint64) {
		cursor, err := getReader().GetReadCursor(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, cursor)
	}
	page, err := getReader().ReadInbox(t.Context(), 0, 10, 0)
	require.NoError(t, err)
	swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("m/r", new(atomic.Int64)))
	require.ErrorIs(t, getReader().AcknowledgeInbox(t.Context(), page.NextCursor), store.ErrFull)
	requireReadCursor(0)
	swarm.SetDiskFaults(inprocess.Alpha1, inprocess.DiskFaults{})
	require.NoError(t, getReader().AcknowledgeInbox(t.Context(), page.NextCursor))
	swarm.CrashAndRestart()
	requireReadCursor(page.NextCursor)
}

func TestRefusedAcknowledgementHidesNoMessage(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	handheld := swarm.Connect(inprocess.Alpha1)
	deliverText(t, swarm, inprocess.Bravo1, inprocess.Alpha1)
	first, err := handheld.ReadInbox(t.Context(), client.InboxQuery{})
	require.NoError(t, err)
	swarm.SetDiskFaults(inprocess.Alpha1, refuseKeys("m/r", new(atomic.Int64)))
	deliverText(t, swarm, inprocess.Bravo1, inprocess.Alpha1)
	second, err := handheld.ReadInbox(t.Context(), client.InboxQuery{After: first.NextCursor, HasReadEarlier: true})
	require.NoError(t, err)
	require.Len(t, second.Deliveries, 1)
	require.Zero(t, second.ReadCursor)
}
