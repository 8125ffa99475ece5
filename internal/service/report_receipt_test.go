package service_test

import (
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

var nextPost = identity.Device{ID: mesh.HandheldID(4), Callsign: inprocess.CommandPost, Role: identity.RoleCommandPost}

func revokePost(t *testing.T, swarm *inprocess.Swarm) {
	swarm.Revoke(inprocess.CommandPost)
	require.Eventually(t, func() bool { return swarm.Service.GetRoster().GetContact(mesh.HandheldID(3)).IsRevoked }, inprocess.Timeout, 10*time.Millisecond)
}

func getReportFault(t *testing.T, handheld *client.Handheld) string {
	status, err := handheld.GetStatus(t.Context())
	require.NoError(t, err)
	return status.Faults["report"]
}

// listReportsToNextPost returns the survivor reports in the outbox of Alpha1 that are addressed to nextPost.
func listReportsToNextPost(t *testing.T, swarm *inprocess.Swarm) (reports []*client.SurvivorReport) {
	sent, err := swarm.Connect(inprocess.Alpha1).ListMessages(t.Context(), 100)
	require.NoError(t, err)
	for _, current := range sent {
		if report, isReport := current.Decode().(*client.SurvivorReport); isReport && !report.IsWithdrawn && current.Recipients[0].Address == nextPost.ID.String() {
			reports = append(reports, report)
		}
	}
	return reports
}

func TestReportThatNoPostReceivedGoesToTheNextPost(t *testing.T) {
	t.Parallel()
	for name, isRevokedFirst := range map[string]bool{"revoked before the scan": true, "revoked after the scan": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			swarm := inprocess.Start(t, inprocess.Options{})
			swarm.SetCoverage(inprocess.CommandPost, false)
			if isRevokedFirst {
				revokePost(t, swarm)
			}
			sender, final := swarm.Connect(inprocess.Alpha1), runScan(t, swarm, newScanRequest())
			waitForReport(t, swarm, final.ID)
			if !isRevokedFirst {
				revokePost(t, swarm)
			}
			waitForReportState(t, sender, final.ID, client.ReportBlocked)
			require.Eventually(t, func() bool { return strings.Contains(getReportFault(t, sender), "no command post") }, inprocess.Timeout, 10*time.Millisecond)
			require.Len(t, listReports(t, swarm, inprocess.Alpha2), 1)

			swarm.Enroll(nextPost)
			waitForReportState(t, sender, final.ID, client.ReportStored)
			require.Empty(t, getReportFault(t, sender))
			current, err := sender.GetJob(t.Context(), final.ID)
			require.NoError(t, err)
			if !isRevokedFirst {
				require.Eventually(t, func() bool {
					_, err := sender.ResendMessage(t.Context(), current.ReportMessageID)
					return err == nil
				}, inprocess.Timeout, 10*time.Millisecond)
			}
			copies := listReportsToNextPost(t, swarm)
			require.Len(t, copies, 1)
			require.Equal(t, current.ReportMessageID, copies[0].RepeatOf)
			swarm.SetCoverage(inprocess.Alpha1, false)
			requirePictures(t, swarm.Connect(inprocess.Bravo1), copies[0])
		})
	}
}

func TestWithdrawnReportDoesNotGoToTheNextPost(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	revokePost(t, swarm)
	sender, final := swarm.Connect(inprocess.Alpha1), runScan(t, swarm, newScanRequest())
	require.Eventually(t, func() bool { return getReportFault(t, sender) != "" }, inprocess.Timeout, 10*time.Millisecond)
	_, err := sender.WithdrawReport(t.Context(), final.ID)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return getReportFault(t, sender) == "" }, inprocess.Timeout, 10*time.Millisecond)
	swarm.Enroll(nextPost)
	request := newScanRequest()
	request.IdempotencyKey = "later"
	later := runScan(t, swarm, request)
	waitForReportState(t, sender, later.ID, client.ReportStored)
	for _, report := range listReportsToNextPost(t, swarm) {
		require.NotEqual(t, final.ID, report.JobID)
	}
}

// forgetfulOutbox lacks every message while isDeleted, and every idempotency key while isKeyLost.
type forgetfulOutbox struct {
	service.Messages
	isDeleted, isKeyLost *atomic.Bool
}

func (o forgetfulOutbox) GetByKey(key string) (message.Status, bool) {
	if o.isDeleted.Load() || o.isKeyLost.Load() {
		return message.Status{}, false
	}
	return o.Messages.GetByKey(key)
}

func (o forgetfulOutbox) ReadStatus(id string) (message.Status, error) {
	if o.isDeleted.Load() {
		return message.Status{}, store.ErrNotFound
	}
	return o.Messages.ReadStatus(id)
}

// noteLosingDisk has lost every note while isLost.
type noteLosingDisk struct {
	store.Store
	isLost *atomic.Bool
}

func (d noteLosingDisk) Get(key string) ([]byte, error) {
	if d.isLost.Load() && strings.HasPrefix(key, "service/note/") {
		return nil, store.ErrCorrupt
	}
	return d.Store.Get(key)
}

func TestReportKeepsItsStateWithoutOneOfItsRecords(t *testing.T) {
	t.Parallel()
	var isDeleted, isKeyLost, isNoteLost atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		member.Messages, member.Store = forgetfulOutbox{member.Messages, &isDeleted, &isKeyLost}, noteLosingDisk{member.Store, &isNoteLost}
	}})
	sender, expected := swarm.Connect(inprocess.Alpha1), map[string]client.ReportState{}
	for _, state := range []client.ReportState{client.ReportDelivered, client.ReportWithdrawn, client.ReportBlocked} {
		if state == client.ReportBlocked {
			revokePost(t, swarm)
		}
		request := newScanRequest()
		request.IdempotencyKey = string(state)
		final := runScan(t, swarm, request)
		if state == client.ReportWithdrawn {
			waitForReportState(t, sender, final.ID, client.ReportDelivered)
			_, err := sender.WithdrawReport(t.Context(), final.ID)
			require.NoError(t, err)
		}
		waitForReportState(t, sender, final.ID, state)
		require.Len(t, listReports(t, swarm, inprocess.Alpha2), []int{1, 3, 4}[len(expected)])
		expected[final.ID] = state
	}
	require.Eventually(t, func() bool { return getReportFault(t, sender) != "" }, inprocess.Timeout, 10*time.Millisecond)
	for name, fault := range map[string]*atomic.Bool{"deleted message": &isDeleted, "lost key": &isKeyLost, "lost note": &isNoteLost} {
		fault.Store(true)
		for id, state := range expected {
			current, err := sender.GetJob(t.Context(), id)
			require.NoError(t, err)
			require.Equal(t, state, current.Report.State, name)
		}
		fault.Store(false)
	}
}

// previewLosingDisk has no preview, as if later jobs had taken every slot.
type previewLosingDisk struct{ store.Store }

func (d previewLosingDisk) Read(keys store.KeyRange) iter.Seq2[store.Record, error] {
	if strings.HasPrefix(keys.Prefix, "service/preview-slot/") {
		return func(func(store.Record, error) bool) {}
	}
	return d.Store.Read(keys)
}

func TestCopyForTheNextPostNeedsNoPreview(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Store = previewLosingDisk{member.Store} }})
	swarm.SetCoverage(inprocess.CommandPost, false)
	sender, final := swarm.Connect(inprocess.Alpha1), runScan(t, swarm, newScanRequest())
	waitForReportState(t, sender, final.ID, client.ReportStored)
	swarm.CallOnLoop(swarm.Service.ClearInputCache)
	revokePost(t, swarm)
	waitForReportState(t, sender, final.ID, client.ReportBlocked)
	swarm.Enroll(nextPost)
	waitForReportState(t, sender, final.ID, client.ReportStored)
	copies := listReportsToNextPost(t, swarm)
	require.Len(t, copies, 1)
	swarm.SetCoverage(inprocess.Alpha1, false)
	requirePictures(t, swarm.Connect(inprocess.Bravo1), copies[0])
}
