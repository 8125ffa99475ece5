package api_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestJobHasOneRetryWithItsOwnInput(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	images := []string{string(synthetic.Generate(0, imageBytes)), string(synthetic.Generate(1, imageBytes))}
	var retryPaths []string
	for _, image := range images {
		refused := decodeResponse[client.Job](t, f.sendRequest("POST", submitPath+"&name=a.tiff&batch=card", image), http.StatusOK)
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256([]byte(image))), refused.InputSHA256)
		retryPaths = append(retryPaths, own+"/jobs?allow_late=true&wait=25s&retry_of="+refused.ID)
	}
	f.SetCoverage(inprocess.Alpha1, true)
	var clicks [2]response
	var requests sync.WaitGroup
	for index := range clicks {
		requests.Go(func() { clicks[index] = f.sendRequest("POST", retryPaths[0], "") })
	}
	requests.Wait()
	first := decodeResponse[client.Job](t, clicks[0], http.StatusOK)
	require.Equal(t, first.ID, decodeResponse[client.Job](t, clicks[1], http.StatusOK).ID)
	require.NoError(t, synthetic.Check(0, imageBytes, first.Result))
	require.Equal(t, []any{"a.tiff", "card", "hotspot", client.FindingHotSpots}, []any{first.Name, first.Batch, first.Kind, first.Finding})
	require.Equal(t, "conflict", decodeResponse[client.Problem](t, f.sendRequest("POST", own+"/jobs?retry_of="+first.ID, ""), http.StatusConflict).Code)

	f.Restart()
	require.Equal(t, first.ID, decodeResponse[client.Job](t, f.sendRequest("POST", retryPaths[0]+"&urgent=true", images[0]), http.StatusOK).ID)
	require.Equal(t, first.ID, decodeResponse[client.Job](t, f.sendRequest("GET", own+"/jobs/"+first.RetryOf, ""), http.StatusOK).RetriedAs)
	require.Equal(t, "input_gone", decodeResponse[client.Problem](t, f.sendRequest("POST", retryPaths[1], ""), http.StatusGone).Code)
	require.Equal(t, "input_mismatch", decodeResponse[client.Problem](t, f.sendRequest("POST", retryPaths[1], images[0]), http.StatusUnprocessableEntity).Code)
	require.NoError(t, synthetic.Check(1, imageBytes, decodeResponse[client.Job](t, f.sendRequest("POST", retryPaths[1], images[1]), http.StatusOK).Result))
	require.Equal(t,
		client.JobSummary{Total: 2, States: map[client.JobState]int{client.JobSucceeded: 2}, Findings: map[client.Finding]int{client.FindingHotSpots: 2}},
		decodeResponse[client.JobSummary](t, f.sendRequest("GET", own+"/jobs/summary?batch=card", ""), http.StatusOK))
}

func TestJobsAndKeysOutlastManyLaterJobs(t *testing.T) {
	const laterCount = 1200
	f := newFixture(t, inprocess.Options{})
	handheld, ctx := f.Connect(inprocess.Alpha1), t.Context()
	request := client.JobRequest{Input: sampledata.PersonImage, Name: "first.jpg", AllowLate: true, IdempotencyKey: "first"}
	first, err := handheld.RunJob(ctx, request)
	require.NoError(t, err)
	require.Equal(t, client.FindingPeople, first.Finding)
	var requests sync.WaitGroup
	for range 100 {
		requests.Go(func() {
			for range laterCount / 100 {
				f.sendRequest("POST", own+"/jobs?batch=later&kind=none&deadline=1ms&wait=25s", "x")
			}
		})
	}
	requests.Wait()
	f.waitForOpenJobCount(0)
	f.Restart()
	handheld = f.Connect(inprocess.Alpha1)
	repeated, err := handheld.RunJob(ctx, request)
	require.NoError(t, err)
	require.Equal(t, []any{first.ID, first.Result, "first.jpg"}, []any{repeated.ID, repeated.Result, repeated.Name})
	require.NotEmpty(t, repeated.ReportMessageID)
	require.Eventually(t, func() bool {
		repeated, err = handheld.GetJob(ctx, first.ID)
		return err == nil && repeated.Report.State == client.ReportDelivered
	}, inprocess.Timeout, 10*time.Millisecond)
	preview, err := handheld.GetPreview(ctx, first.ID, 0)
	require.NoError(t, err)
	require.Equal(t, "image/jpeg", http.DetectContentType(preview))

	var ids []string
	for query := (client.JobQuery{Limit: 500}); len(ids) == 0 || query.Before != ""; {
		page, err := handheld.QueryJobs(ctx, query)
		require.NoError(t, err)
		for _, listed := range page.Jobs {
			ids = append(ids, listed.ID)
		}
		query.Before = page.NextBefore
	}
	later, err := handheld.SummarizeJobs(ctx, "later")
	require.NoError(t, err)
	require.Greater(t, later.States[client.JobRefused], 1000)
	require.Equal(t, first.ID, ids[later.Total])
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), later.Total+1)
	for _, query := range []client.JobQuery{{Findings: []client.Finding{client.FindingPeople}}, {States: []client.JobState{client.JobSucceeded, client.JobPending}}} {
		page, err := handheld.QueryJobs(ctx, query)
		require.NoError(t, err)
		require.Equal(t, client.JobList{Jobs: []client.Job{repeated}}, page)
	}
}
