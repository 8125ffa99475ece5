package service_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func waitForReportState(t *testing.T, handheld *client.Handheld, jobID string, expected client.ReportState) {
	require.Eventually(t, func() bool {
		current, err := handheld.GetJob(t.Context(), jobID)
		return err == nil && current.Report.State == expected
	}, inprocess.Timeout, 10*time.Millisecond, expected)
}

func TestJobAndHealthShowWhereAReportIs(t *testing.T) {
	t.Parallel()
	var isOpen atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.RefuseMessagesUntil(&isOpen)})
	sender, final := swarm.Connect(inprocess.Alpha1), runScan(t, swarm, newScanRequest())
	getFault := func() string {
		status, err := sender.GetStatus(t.Context())
		require.NoError(t, err)
		return status.Faults["report"]
	}
	blocked, err := sender.AwaitReport(t.Context(), final.ID, inprocess.Timeout)
	require.NoError(t, err)
	require.Equal(t, client.ReportBlocked, blocked.Report.State)
	require.Contains(t, blocked.Report.Explanation, "outbox is full")
	require.Contains(t, getFault(), "1 wait")

	swarm.SetCoverage(inprocess.Alpha1, false)
	swarm.SetCoverage(inprocess.Alpha2, false)
	swarm.SetCoverage(inprocess.CommandPost, false)
	isOpen.Store(true)
	waitForReportState(t, sender, final.ID, client.ReportQueued)
	require.Empty(t, getFault())
	swarm.SetCoverage(inprocess.Alpha1, true)
	waitForReportState(t, sender, final.ID, client.ReportStored)

	swarm.SetCoverage(inprocess.Alpha1, false) // the pictures no longer need their sender
	swarm.SetCoverage(inprocess.CommandPost, true)
	page, err := swarm.Connect(inprocess.CommandPost).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout, InlinesAttachments: true})
	require.NoError(t, err)
	report := page.Deliveries[0].Decode().(*client.SurvivorReport)
	require.NotEmpty(t, report.Thumbnail)
	for _, person := range report.People {
		require.NotEmpty(t, person.Crop)
	}
	swarm.SetCoverage(inprocess.Alpha1, true)
	waitForReportState(t, sender, final.ID, client.ReportDelivered)
}

func TestBatchIsWithdrawnAsOne(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	sender, request := swarm.Connect(inprocess.Alpha1), newScanRequest()
	for index, batch := range []string{"flight", "flight", "other"} {
		request.IdempotencyKey, request.Batch = fmt.Sprint(index), batch
		waitForReport(t, swarm, runScan(t, swarm, request).ID)
	}
	swarm.SetCoverage(inprocess.Alpha1, false)
	request.IdempotencyKey, request.Batch = "unfinished", "flight"
	unfinished, err := sender.SubmitJob(t.Context(), request)
	require.NoError(t, err)
	for range 2 {
		result, err := sender.WithdrawBatch(t.Context(), "flight")
		require.NoError(t, err)
		require.Equal(t, 3, result.WithdrawnCount)
	}
	_, err = sender.WithdrawBatch(t.Context(), "absent")
	require.ErrorContains(t, err, `batch "absent" not found`)
	swarm.SetCoverage(inprocess.Alpha1, true)
	finished, err := sender.AwaitReport(t.Context(), unfinished.ID, inprocess.Timeout)
	require.NoError(t, err)
	require.Equal(t, client.ReportWithdrawn, finished.Report.State)

	var received []string
	for _, report := range listReports(t, swarm, inprocess.CommandPost) {
		received = append(received, fmt.Sprint(report.Batch, " ", report.IsWithdrawn))
	}
	require.Equal(t, []string{"flight false", "flight false", "other false", "flight true", "flight true"}, received)
}

func TestRepeatedPhotoIsTheSameMessage(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	request := client.MessageRequest{To: []string{"all"}, Content: client.Content{ContentType: "image/jpeg", Bytes: sampledata.PersonImage}, IdempotencyKey: "photo"}
	first, err := swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), request)
	require.NoError(t, err)
	require.NotEmpty(t, first.Attachment)
	swarm.Restart()
	repeated, err := swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []string{first.ID, first.Attachment}, []string{repeated.ID, repeated.Attachment})
}

func TestRepeatedTeamPhotoIsFoundAfterARevocation(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	photo := append(slices.Clone(sampledata.PersonImage), make([]byte, message.MaxBodyBytes)...)
	request := client.MessageRequest{To: []string{"Alpha"}, Content: client.Content{ContentType: "image/jpeg", Bytes: photo}, IdempotencyKey: "photo"}
	first, err := swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), request)
	require.NoError(t, err)
	require.NotEmpty(t, first.Attachment)
	swarm.Revoke(inprocess.Alpha2)
	require.Eventually(t, func() bool {
		contact, _ := swarm.Service.GetRoster().FindContact(inprocess.Alpha2)
		return contact.IsRevoked
	}, inprocess.Timeout, 10*time.Millisecond)
	repeated, err := swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []string{first.ID, first.Attachment}, []string{repeated.ID, repeated.Attachment})
	request.Bytes = append(slices.Clone(sampledata.EmptyImage), make([]byte, message.MaxBodyBytes)...)
	_, err = swarm.Connect(inprocess.CommandPost).SendMessage(t.Context(), request)
	require.ErrorContains(t, err, "different message")
}
