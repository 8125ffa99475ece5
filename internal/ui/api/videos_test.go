package api_test

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

const videosPath = "/v1/handhelds/" + inprocess.Alpha1 + "/videos"

func (f *fixture) awaitVideo(id string, isReached func(client.Video) bool) client.Video {
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		current := decodeResponse[client.Video](f.t, f.sendRequest("GET", videosPath+"/"+id, ""), http.StatusOK)
		if isReached(current) {
			return current
		}
		require.True(f.t, time.Now().Before(deadline), "%+v", current)
	}
}

func isFinished(video client.Video) bool { return video.State == client.VideoFinished }

func encodeForm(t *testing.T, files map[string][]byte) (body, contentType string) {
	var buffer bytes.Buffer
	form := multipart.NewWriter(&buffer)
	for field, content := range files {
		part, err := form.CreateFormFile(field, field+".bin")
		require.NoError(t, err)
		_, err = part.Write(content)
		require.NoError(t, err)
	}
	require.NoError(t, form.Close())
	return buffer.String(), form.FormDataContentType()
}

func TestVideoResumesAfterARestartAndScansEachFrameOnce(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	body, contentType := encodeForm(t, map[string][]byte{"video": samplevideo.EncodeFlight(t, "person.jpg", "-sn"), "telemetry": samplevideo.FormatTelemetry()})
	postForm := func(body string) response {
		return f.sendRequest("POST", videosPath, body, "Content-Type", contentType, "Idempotency-Key", "a")
	}
	for _, length := range []int{len(body) / 2, len(body) - 10} {
		require.Equal(t, http.StatusBadRequest, postForm(body[:length]).status, "the upload is cut short")
	}
	id := decodeResponse[client.Video](t, postForm(body), http.StatusAccepted).ID
	f.awaitVideo(id, func(video client.Video) bool { return video.ProgressS > 0 })
	f.Restart()
	finished := f.awaitVideo(id, isFinished)
	require.Equal(t, client.FindingPeople, finished.Finding)
	require.Equal(t, "video.bin", finished.Name)
	require.Empty(t, finished.Gaps)
	require.Len(t, finished.Result.Detections, 1)
	require.NotNil(t, finished.Result.Detections[0].Position)
	handheld := f.Connect(inprocess.Alpha1)
	best, err := handheld.GetJob(t.Context(), finished.Result.Detections[0].Track.JobID)
	require.NoError(t, err)
	require.NotNil(t, best.Report)

	require.Equal(t, finished, decodeResponse[client.Video](t, postForm(body), http.StatusOK))
	require.Equal(t, http.StatusUnprocessableEntity, f.sendRequest("POST", videosPath, "another file", "Idempotency-Key", "a").status)
	require.Len(t, decodeResponse[client.VideoList](t, f.sendRequest("GET", videosPath, ""), http.StatusOK).Videos, 1)
	require.Equal(t, http.StatusNoContent, f.sendRequest("DELETE", videosPath+"/"+id, "").status)
	f.Restart()
	require.Empty(t, decodeResponse[client.VideoList](t, f.sendRequest("GET", videosPath, ""), http.StatusOK).Videos)
	f.awaitVideo(decodeResponse[client.Video](t, postForm(body), http.StatusAccepted).ID, isFinished)
	summary, err := f.Connect(inprocess.Alpha1).SummarizeJobs(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, finished.Result.FrameCount, summary.Total)
}

func TestUnscannedPartOfAVideoIsNeverCleared(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	clip := string(samplevideo.EncodeFlight(t, "empty.jpg", "-movflags", "faststart"))
	postVideo := func(content string) string {
		received := f.sendRequest("POST", videosPath, content)
		require.Less(t, received.status, http.StatusMultipleChoices)
		return decodeResponse[client.Video](t, received, received.status).ID
	}
	require.Contains(t, decodeResponse[client.Problem](t, f.sendRequest("POST", "/v1/handhelds/default/jobs", clip), http.StatusBadRequest).Detail, "/videos")
	require.Equal(t, client.FindingNobody, f.awaitVideo(postVideo(clip), isFinished).Finding)
	truncated, unreadable := f.awaitVideo(postVideo(clip[:len(clip)/3]), isFinished), f.awaitVideo(postVideo("text"), isFinished)
	require.Equal(t, 8.0, truncated.Gaps[len(truncated.Gaps)-1].EndS)

	f.SetCoverage(inprocess.Alpha1, false)
	path := videosPath + "/" + f.awaitVideo(postVideo(clip), func(video client.Video) bool { return video.DurationS > 0 }).ID
	require.Equal(t, http.StatusConflict, f.sendRequest("DELETE", path, "").status)
	pairing, err := f.Connect(inprocess.Alpha1).PairPhone(t.Context(), client.PairingRequest{Callsign: "Anna"})
	require.NoError(t, err)
	require.Equal(t, http.StatusNotFound, f.sendRequest("POST", path+"/stop", "", "Authorization", "Bearer "+pairing.Token).status)
	stopped := decodeResponse[client.Video](t, f.sendRequest("POST", path+"/stop", ""), http.StatusOK)
	require.Equal(t, []client.VideoGap{{EndS: 8, Reason: "the scan was interrupted"}}, stopped.Gaps)
	for _, video := range []client.Video{truncated, unreadable, stopped} {
		require.Equal(t, client.FindingNotScanned, video.Finding)
		require.NotEmpty(t, video.Error)
	}
}

func TestClientScansAVideoFile(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	handheld, ctx, directory := f.Connect(inprocess.Alpha1), t.Context(), t.TempDir()
	request := client.VideoRequest{Path: filepath.Join(directory, "a.mp4"), TelemetryPath: filepath.Join(directory, "b.srt")}
	require.NoError(t, os.WriteFile(request.Path, samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	_, err := handheld.SubmitVideo(ctx, request)
	require.ErrorIs(t, err, os.ErrNotExist)
	require.NoError(t, os.WriteFile(request.TelemetryPath, samplevideo.FormatTelemetry(), 0o600))
	submitted, err := handheld.SubmitVideo(ctx, request)
	require.NoError(t, err)
	finished, err := handheld.AwaitVideo(ctx, submitted.ID)
	require.NoError(t, err)
	require.Equal(t, "a.mp4", finished.Name)
	require.NotNil(t, finished.Result.Detections[0].Position)
	require.NoError(t, handheld.DeleteVideo(ctx, finished.ID))
	_, err = handheld.GetVideo(ctx, finished.ID)
	require.ErrorContains(t, err, "not found")

	f.SetCoverage(inprocess.Alpha1, false)
	submitted, err = handheld.SubmitVideo(ctx, request)
	require.NoError(t, err)
	stopped, err := handheld.StopVideo(ctx, submitted.ID)
	require.NoError(t, err)
	require.Equal(t, client.FindingNotScanned, stopped.Finding)

	require.NoError(t, os.Truncate(request.TelemetryPath, video.MaxSidecarBytes+1))
	_, err = handheld.SubmitVideo(ctx, request)
	require.ErrorContains(t, err, "128 MiB of telemetry")
	listed, err := handheld.ListVideos(ctx)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, stopped.ID, listed[0].ID)
}
