package service_test

import (
	"bytes"
	"cmp"
	"image/jpeg"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func newScanRequest() client.JobRequest {
	return client.JobRequest{Input: sampledata.PersonImage, Name: "scene.jpg", AllowLate: true, IdempotencyKey: "scan"}
}

func runScan(t *testing.T, swarm *inprocess.Swarm, request client.JobRequest) client.Job {
	final, err := swarm.Connect(inprocess.Alpha1).RunJob(inprocess.NewContext(t), request)
	require.NoError(t, err)
	require.Equal(t, client.JobSucceeded, final.State)
	return final
}

func waitForReport(t *testing.T, swarm *inprocess.Swarm, jobID string) {
	require.Eventually(t, func() bool {
		current, err := swarm.Connect(inprocess.Alpha1).GetJob(t.Context(), jobID)
		return err == nil && current.ReportMessageID != ""
	}, inprocess.Timeout, 10*time.Millisecond)
}

// listReports returns the survivor reports that recipient has from Alpha1. A delivered chat message
// proves that every earlier message of that sender has arrived.
func listReports(t *testing.T, swarm *inprocess.Swarm, recipient string) (reports []*client.SurvivorReport) {
	ctx, sender := inprocess.NewContext(t), swarm.Connect(inprocess.Alpha1)
	sent, err := sender.SendMessage(ctx, client.MessageRequest{To: []string{recipient}, Content: client.Content{Text: "barrier"}})
	require.NoError(t, err)
	_, err = sender.AwaitMessage(ctx, sent.ID, client.MessageDelivered)
	require.NoError(t, err)
	page, err := swarm.Connect(recipient).ReadInbox(ctx, client.InboxQuery{})
	require.NoError(t, err)
	for _, delivery := range page.Deliveries {
		if report, ok := delivery.Decode().(*client.SurvivorReport); ok {
			reports = append(reports, report)
		}
	}
	return reports
}

func TestPositiveScanReachesTeamAndCommandPost(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	unreported := newScanRequest()
	unreported.NoReport, unreported.IdempotencyKey = true, ""
	runScan(t, swarm, unreported)
	final := runScan(t, swarm, newScanRequest())
	waitForReport(t, swarm, final.ID)
	require.Equal(t, final.ID, runScan(t, swarm, newScanRequest()).ID)

	require.Empty(t, listReports(t, swarm, inprocess.Bravo1))
	reports := listReports(t, swarm, inprocess.CommandPost)
	require.Len(t, reports, 1)
	require.Equal(t, reports, listReports(t, swarm, inprocess.Alpha2))
	scan, _ := final.GetScan()
	report := reports[0]
	require.Equal(t, []any{final.ID, len(scan.Detections), scan.Detections[0].Confidence, client.PositionSourceHandheld},
		[]any{report.JobID, report.DetectionCount, report.Confidence, report.PositionSource})
	require.InDelta(t, 20, report.Position.Longitude, 0.01)
	require.Equal(t, "scene.jpg", report.ImageName)
	require.Len(t, report.People, len(scan.Detections))
	for _, viewer := range []string{inprocess.Alpha1, inprocess.Alpha2, inprocess.CommandPost} {
		requirePictures(t, swarm.Connect(viewer), report)
	}
	current, err := swarm.Connect(inprocess.Alpha1).GetJob(t.Context(), final.ID)
	require.NoError(t, err)
	require.True(t, current.Report.CommandPostHasSummary)
}

func requirePictures(t *testing.T, viewer *client.Handheld, report *client.SurvivorReport) {
	require.Equal(t, len(report.People), report.CropCount)
	for reference, partCount := range map[string]int{report.ThumbnailAttachment: 1, report.CropsAttachment: report.CropCount} {
		for part := range partCount {
			picture, err := viewer.GetAttachment(t.Context(), reference, part)
			require.NoError(t, err)
			_, err = jpeg.Decode(bytes.NewReader(picture))
			require.NoError(t, err)
		}
		_, err := viewer.GetAttachment(t.Context(), reference, partCount)
		require.ErrorContains(t, err, "numbered from 0")
	}
}

// fullOutbox refuses every message.
type fullOutbox struct {
	service.Messages
	refusalCount *atomic.Int32
}

func (o fullOutbox) Send(message.Request) (message.Status, error) {
	o.refusalCount.Add(1)
	return message.Status{}, message.ErrOutboxFull
}

// lossyStore loses the write that marks a report as sent, as a crash just before it would.
type lossyStore struct{ store.Store }

func (s lossyStore) Write(done func(error), operations ...store.Operation) {
	if !strings.Contains(string(operations[0].Value), "report_message_id") {
		s.Store.Write(done, operations...)
	}
}

func TestReportIsSentOnceAcrossRestarts(t *testing.T) {
	for name, interrupt := range map[string]func(*testing.T) (*inprocess.Swarm, string){
		"before the result": func(t *testing.T) (*inprocess.Swarm, string) {
			swarm := inprocess.Start(t, inprocess.Options{})
			swarm.SetCoverage(inprocess.Alpha1, false)
			submitted, err := swarm.Connect(inprocess.Alpha1).SubmitJob(t.Context(), newScanRequest())
			require.NoError(t, err)
			return swarm, submitted.ID
		},
		"between the result and the report": func(t *testing.T) (*inprocess.Swarm, string) {
			var refusalCount atomic.Int32
			swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Messages = fullOutbox{member.Messages, &refusalCount} }})
			final := runScan(t, swarm, newScanRequest())
			require.Eventually(t, func() bool { return refusalCount.Load() > 0 }, inprocess.Timeout, 10*time.Millisecond)
			return swarm, final.ID
		},
		"between the report and its record": func(t *testing.T) (*inprocess.Swarm, string) {
			swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Store = lossyStore{member.Store} }})
			final := runScan(t, swarm, newScanRequest())
			page, err := swarm.Connect(inprocess.CommandPost).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
			require.NoError(t, err)
			require.Len(t, page.Deliveries, 1)
			return swarm, final.ID
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			swarm, jobID := interrupt(t)
			swarm.Options = inprocess.Options{}
			swarm.Restart()
			waitForReport(t, swarm, jobID)
			reports := listReports(t, swarm, inprocess.CommandPost)
			require.Len(t, reports, 1)
			requirePictures(t, swarm.Connect(inprocess.CommandPost), reports[0])
		})
	}
}

func TestOnlyPeopleAreReported(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	hotSpots := runScan(t, swarm, client.JobRequest{Input: synthetic.Generate(1, 40_000), Kind: "hotspot", AllowLate: true})
	nobody := runScan(t, swarm, client.JobRequest{Input: sampledata.EmptyAerialImage, AllowLate: true})
	require.Equal(t, []client.Finding{client.FindingHotSpots, client.FindingNobody}, []client.Finding{hotSpots.Finding, nobody.Finding})
	_, err := swarm.Connect(inprocess.Alpha1).WithdrawReport(t.Context(), hotSpots.ID)
	require.ErrorContains(t, err, "has no survivor report")

	reported := runScan(t, swarm, newScanRequest())
	waitForReport(t, swarm, reported.ID)
	reports := listReports(t, swarm, inprocess.CommandPost)
	require.Len(t, reports, 1)
	require.Equal(t, reported.ID, reports[0].JobID)
}

func TestReportIsWithdrawnOnce(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	final := runScan(t, swarm, newScanRequest())
	waitForReport(t, swarm, final.ID)
	for range 2 {
		withdrawn, err := swarm.Connect(inprocess.Alpha1).WithdrawReport(t.Context(), final.ID)
		require.NoError(t, err)
		require.True(t, withdrawn.IsReportWithdrawn)
		swarm.Restart()
	}
	reports := listReports(t, swarm, inprocess.CommandPost)
	require.Len(t, reports, 2)
	require.Equal(t, &client.SurvivorReport{JobID: final.ID, IsWithdrawn: true, Kind: "person", ImageName: "scene.jpg"}, reports[1])
}

// countingStore counts the writes of previews.
type countingStore struct {
	store.Store
	previewCount *atomic.Int32
}

func (s countingStore) Write(done func(error), operations ...store.Operation) {
	if strings.HasPrefix(operations[0].Key, "service/preview") {
		s.previewCount.Add(1)
	}
	s.Store.Write(done, operations...)
}

func TestPreviewThatNobodyAskedForIsStored(t *testing.T) {
	t.Parallel()
	var previewCount atomic.Int32
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) { member.Store = countingStore{member.Store, &previewCount} }})
	final := runScan(t, swarm, client.JobRequest{Input: sampledata.EmptyImage, AllowLate: true})
	require.Eventually(t, func() bool { return previewCount.Load() == 1 }, inprocess.Timeout, 10*time.Millisecond)
	swarm.SetCoverage(inprocess.Alpha1, false)
	open, err := swarm.Connect(inprocess.Alpha1).SubmitJob(t.Context(), newScanRequest()) // a named job need not finish
	require.NoError(t, err)
	require.Eventually(t, func() bool { return previewCount.Load() == 2 }, inprocess.Timeout, 10*time.Millisecond)
	swarm.Restart()
	for _, id := range []string{final.ID, open.ID} {
		preview, err := swarm.Connect(inprocess.Alpha1).GetPreview(t.Context(), id, 0)
		require.NoError(t, err)
		_, err = jpeg.Decode(bytes.NewReader(preview))
		require.NoError(t, err)
	}
}

func TestScansWithoutPeopleDoNotReplaceThePreviewOfAFinding(t *testing.T) {
	t.Parallel()
	var previewCount atomic.Int32
	var disk store.Store
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		disk = cmp.Or(disk, member.Store)
		member.Store = countingStore{member.Store, &previewCount}
	}})
	handheld := swarm.Connect(client.DefaultHandheld)
	final, err := handheld.RunJob(t.Context(), client.JobRequest{Input: sampledata.PersonImage, AllowLate: true})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return previewCount.Load() == 1 }, inprocess.Timeout, 10*time.Millisecond)
	overwrites, written := make([]store.Operation, 2048), make(chan error, 1)
	for slot := range overwrites {
		overwrites[slot] = store.Operation{Key: "service/preview-slot/" + string([]byte{byte(slot >> 8), byte(slot)}), Value: []byte("another"), Archive: true}
	}
	swarm.CallOnLoop(func() { disk.Write(func(err error) { written <- err }, overwrites...) })
	require.NoError(t, <-written)
	swarm.Restart()
	_, err = swarm.Connect(client.DefaultHandheld).GetPreview(t.Context(), final.ID, 0)
	require.NoError(t, err)
}

func TestRosterIsCurrentWhenAMessageIsDelivered(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	swarm.ChangeTeam(inprocess.Alpha1, "Delta")
	_, err := swarm.Connect(inprocess.Alpha1).SendMessage(t.Context(), client.MessageRequest{To: []string{inprocess.Bravo1}, Content: client.Content{Text: "moved"}})
	require.NoError(t, err)
	page, err := swarm.Connect(inprocess.Bravo1).ReadInbox(t.Context(), client.InboxQuery{Wait: inprocess.Timeout})
	require.NoError(t, err)
	require.Equal(t, "Delta", page.Deliveries[0].From.Team)
}
