package clips_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/scan/clips"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

type fixture struct {
	*inprocess.Swarm
	t         *testing.T
	user      service.User
	directory string
	clip      []byte
}

func newFixture(t *testing.T, options inprocess.Options) *fixture {
	clip, swarm := samplevideo.EncodeFlight(t, "person.jpg"), inprocess.Start(t, options)
	return &fixture{swarm, t, service.User{Handheld: swarm.GetHandheld(inprocess.Alpha1)}, t.TempDir(), clip}
}

func (f *fixture) openLibrary() (library *clips.Library, closeLibrary func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	library = clips.Open(ctx, f.user.Handheld, f.directory, inprocess.Logger)
	closeLibrary = func() {
		cancel()
		library.AwaitScans()
	}
	f.t.Cleanup(closeLibrary)
	return library, closeLibrary
}

func (f *fixture) uploadClip(library *clips.Library) (id string) {
	upload, err := library.NewUpload(-1)
	require.NoError(f.t, err)
	defer upload.Close()
	require.NoError(f.t, upload.WriteClip(bytes.NewReader(f.clip)))
	id, err = upload.Submit(f.user, clips.Request{Kind: "person", Batch: "flight", ShouldReport: true})
	require.NoError(f.t, err)
	return id
}

func (f *fixture) requirePeople(library *clips.Library, id string) {
	finished, err := library.AwaitVideo(f.t.Context(), f.user, id, 2*time.Minute)
	require.NoError(f.t, err)
	require.Equal(f.t, client.FindingPeople, finished.Finding)
	require.Empty(f.t, finished.Gaps)
}

func TestVideoIsScannedAfterItsDecoderWasKilled(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	samplevideo.FailNextDecoder(t, "kill -9 $$")
	library, _ := f.openLibrary()
	f.requirePeople(library, f.uploadClip(library))
}

func TestVideoWithADamagedRecordIsScannedAndRaisesAFault(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	library, closeLibrary := f.openLibrary()
	id := f.uploadClip(library)
	closeLibrary()
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, id, "record.json"), []byte{0}, 0o600))
	f.SetCoverage(inprocess.Alpha1, true)
	library, _ = f.openLibrary()
	f.requirePeople(library, id)
	status, err := f.Connect(inprocess.Alpha1).GetStatus(t.Context())
	require.NoError(t, err)
	require.Contains(t, status.Faults["videos"], id)
}

func TestFinishedVideoOutlastsAFailedReadOfItsRecord(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	library, closeLibrary := f.openLibrary()
	id := f.uploadClip(library)
	f.requirePeople(library, id)
	closeLibrary()
	path := filepath.Join(f.directory, id, "record.json")
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, os.Mkdir(path, 0o700)) // a read of a directory fails
	_, closeLibrary = f.openLibrary()
	closeLibrary()
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".intact", path))
	library, _ = f.openLibrary()
	f.requirePeople(library, id)
}

// limitedJobs refuses every job while isFull, as a handheld at its limit of open jobs does.
type limitedJobs struct {
	service.Jobs
	isFull, hasRefused *atomic.Bool
}

func (j limitedJobs) Submit(request job.Request) (job.Status, error) {
	if j.isFull.Load() {
		j.hasRefused.Store(true)
		return job.Status{}, job.ErrTooManyJobs
	}
	return j.Jobs.Submit(request)
}

func TestWaitingFramesOfAWithdrawnVideoSendNoReport(t *testing.T) {
	var isFull, hasRefused atomic.Bool
	isFull.Store(true)
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) { member.Jobs = limitedJobs{member.Jobs, &isFull, &hasRefused} }})
	handheld, path := f.Connect(inprocess.Alpha1), filepath.Join(f.directory, "a.mp4")
	require.NoError(t, os.WriteFile(path, f.clip, 0o600))
	submitted, err := handheld.SubmitVideo(t.Context(), client.VideoRequest{Path: path, Batch: "flight"})
	require.NoError(t, err)
	require.Eventually(t, hasRefused.Load, inprocess.Timeout, 10*time.Millisecond)
	_, err = handheld.WithdrawBatch(t.Context(), "flight")
	require.NoError(t, err)
	isFull.Store(false)
	finished, err := handheld.AwaitVideo(t.Context(), submitted.ID)
	require.NoError(t, err)
	require.Equal(t, client.FindingPeople, finished.Finding)
	require.True(t, finished.IsWithdrawn)
	require.NoError(t, f.user.VisitJobs(t.Context(), client.JobQuery{}, func(current service.Job) bool {
		require.True(t, current.IsReportWithdrawn, current.Name)
		return true
	}))

	submitted, err = handheld.SubmitVideo(t.Context(), client.VideoRequest{Path: path, Batch: "next flight"})
	require.NoError(t, err)
	finished, err = handheld.AwaitVideo(t.Context(), submitted.ID)
	require.NoError(t, err)
	require.False(t, finished.IsWithdrawn)
	_, err = handheld.WithdrawBatch(t.Context(), "next flight")
	require.NoError(t, err)
	finished, err = handheld.GetVideo(t.Context(), submitted.ID)
	require.NoError(t, err)
	require.True(t, finished.IsWithdrawn, "after the scan")
}

// restoredJobs shows the outcome of each job as unknown, as after a restore, unless the job is a retry.
type restoredJobs struct{ service.Jobs }

func (j restoredJobs) Find(id string) (job.Status, error) {
	status, err := j.Jobs.Find(id)
	return hideOutcome(status), err
}

func (j restoredJobs) Submit(request job.Request) (job.Status, error) {
	status, err := j.Jobs.Submit(request)
	return hideOutcome(status), err
}

func hideOutcome(status job.Status) job.Status {
	if status.State.IsFinal() && strings.Contains(status.IdempotencyKey, "video/") {
		status.State, status.Output = job.Unknown, nil
	}
	return status
}

func TestFrameWithAnUnknownOutcomeIsScannedAgain(t *testing.T) {
	f := newFixture(t, inprocess.Options{Adapt: func(member *service.Member) { member.Jobs = restoredJobs{member.Jobs} }})
	library, _ := f.openLibrary()
	f.requirePeople(library, f.uploadClip(library))
}

func TestUploadOpensNoOtherFileOfTheDataDirectory(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	root, err := os.OpenRoot(f.directory)
	require.NoError(t, err)
	// This path exceeds PATH_MAX, so opening it fails for any user, as it does for lost+found or a file that the store has just removed.
	require.NoError(t, root.MkdirAll(strings.Repeat(strings.Repeat("d", 250)+"/", 20), 0o700))
	require.NoError(t, root.Close())
	f.directory = filepath.Join(f.directory, "videos")
	library, _ := f.openLibrary()
	f.uploadClip(library)
}

func TestSlowUploadOfAVideoKeepsItsTelemetry(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	library, _ := f.openLibrary()
	upload, err := library.NewUpload(-1)
	require.NoError(t, err)
	defer upload.Close()
	require.NoError(t, upload.WriteTelemetry(bytes.NewReader(samplevideo.FormatTelemetry())))
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*", "clip.srt")) // the pattern is valid
	require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Now().Add(-time.Hour)))
	require.NoError(t, upload.WriteClip(bytes.NewReader(samplevideo.EncodeFlight(t, "person.jpg", "-sn"))))
	id, err := upload.Submit(f.user, clips.Request{Kind: "person"})
	require.NoError(t, err)
	finished, err := library.AwaitVideo(t.Context(), f.user, id, 2*time.Minute)
	require.NoError(t, err)
	require.NotNil(t, finished.Result.Detections[0].Position)
}

func TestVideoIsScannedAgainAfterATransientReadError(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.clip = samplevideo.EncodeFlight(t, "person.jpg", "-sn")
	samplevideo.FailNextDecoder(t, "exit 1")
	library, _ := f.openLibrary()
	f.requirePeople(library, f.uploadClip(library))
}

func TestUnreadableVideoIsKeptAndScannedAfterARestart(t *testing.T) {
	clips.SetReadRetryTimeout(t, time.Second)
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	library, closeLibrary := f.openLibrary()
	id := f.uploadClip(library)
	closeLibrary()
	f.SetCoverage(inprocess.Alpha1, true)
	path := filepath.Join(f.directory, id, "clip")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // a read of a directory fails
	library, closeLibrary = f.openLibrary()
	failed, err := library.AwaitVideo(t.Context(), f.user, id, 2*time.Minute)
	require.NoError(t, err)
	require.DirExists(t, path)
	require.Equal(t, client.FindingNotScanned, failed.Finding)
	require.Contains(t, failed.Error, "disk cannot read")
	closeLibrary()
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, f.clip, 0o600))
	library, _ = f.openLibrary()
	f.requirePeople(library, id)
	require.NoFileExists(t, path)
}

func TestTruncatedVideoIsFinishedWithItsPeopleAndDeleted(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.clip = samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart")
	f.clip = f.clip[:len(f.clip)*9/10]
	library, _ := f.openLibrary()
	finished, err := library.AwaitVideo(t.Context(), f.user, f.uploadClip(library), 2*time.Minute)
	require.NoError(t, err)
	require.Equal(t, client.FindingPeople, finished.Finding)
	require.NotEmpty(t, finished.Gaps)
	require.NoFileExists(t, filepath.Join(f.directory, finished.ID, "clip"))
}

func TestRecordsAreEvictedInTheOrderInWhichTheirVideosFinished(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	library, closeLibrary := f.openLibrary()
	earliestID := f.uploadClip(library)
	closeLibrary()
	for index := range 100 {
		finished := client.Video{ID: strconv.Itoa(index), State: client.VideoFinished, SubmittedAt: time.Now()}
		content, err := json.Marshal(finished)
		require.NoError(t, err)
		require.NoError(t, os.Mkdir(filepath.Join(f.directory, finished.ID), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, finished.ID, "record.json"), content, 0o600))
	}
	f.SetCoverage(inprocess.Alpha1, true)
	library, closeLibrary = f.openLibrary()
	f.requirePeople(library, earliestID)
	closeLibrary()
	library, _ = f.openLibrary()
	f.requirePeople(library, f.uploadClip(library))
	f.requirePeople(library, earliestID)
	require.Len(t, library.ListVideos(f.user), 100)
}

func TestUnreadableVideoIsNotEvicted(t *testing.T) {
	clips.SetReadRetryTimeout(t, time.Second)
	f := newFixture(t, inprocess.Options{})
	f.SetCoverage(inprocess.Alpha1, false)
	library, closeLibrary := f.openLibrary()
	id := f.uploadClip(library)
	closeLibrary()
	path := filepath.Join(f.directory, id, "clip")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // a read of a directory fails
	library, _ = f.openLibrary()
	_, err := library.AwaitVideo(t.Context(), f.user, id, 2*time.Minute)
	require.NoError(t, err)
	for range 101 {
		laterID := f.uploadClip(library)
		require.NoError(t, library.StopVideo(f.user, laterID))
		_, err = library.AwaitVideo(t.Context(), f.user, laterID, 2*time.Minute)
		require.NoError(t, err)
	}
	require.DirExists(t, path)
	require.Len(t, library.ListVideos(f.user), 101)
}
