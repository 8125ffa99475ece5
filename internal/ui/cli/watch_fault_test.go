package cli_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestWatchScansAnotherImageWithTheSameNameSizeAndTime(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	startSwarm(t)
	card := &watchedCard{t: t, directory: t.TempDir(), tablePath: filepath.Join(t.TempDir(), "table.geojson")}
	writeImage := func(lastByte byte) {
		staged := filepath.Join(t.TempDir(), "a.jpg")
		require.NoError(t, os.WriteFile(staged, append(slices.Clip(sampledata.PersonImage), lastByte), 0o600))
		require.NoError(t, os.Chtimes(staged, time.Time{}, time.Unix(315532800, 0)))
		require.NoError(t, os.Rename(staged, filepath.Join(card.directory, "a.jpg")))
	}
	writeImage(0)
	stopWatching := card.startWatching()
	card.requireScans(1, 1)
	writeImage(1)
	card.requireScans(2, 2)
	stopWatching()
	writeImage(2)
	defer card.startWatching()()
	card.requireScans(3, 3)
}

func TestWatchScansAVideoAgainAfterAReadErrorAndAfterItsTelemetryArrives(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	swarm, _ := startSwarm(t)
	samplevideo.FailNextDecoder(t, "exit 1")
	watchUntil(t, card, 1)
	require.Empty(t, listJobs(t, swarm))
	watchUntil(t, card, 1)
	jobCount := len(listJobs(t, swarm))
	require.Positive(t, jobCount)

	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1)
	require.Greater(t, len(listJobs(t, swarm)), jobCount)
}

func TestWatchContinuesAfterAVideoWhoseFramesFail(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(card, "b.jpg"), sampledata.PersonImage, 0o600))
	swarm, _ := startSwarm(t)
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if strings.HasPrefix(request.URL.Query().Get("name"), "a.mp4") {
			_, _ = writer.Write([]byte(`{"id": "failed", "state": "failed", "reason": "executor_crashed"}`))
		} else {
			proxy.ServeHTTP(writer, request)
		}
	})
	require.Equal(t, "b.jpg", watchUntil(t, card, 2)[1].Name)
}

func TestWatchRetriesTheFailedFramesOfAnEarlierRun(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	swarm, _ := startSwarm(t)
	var retryCount atomic.Int32
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		query := request.URL.Query()
		if request.Method == http.MethodPost && query.Get("retry_of") != "failed" {
			_, _ = writer.Write([]byte(`{"id": "failed", "state": "failed", "reason": "executor_crashed"}`))
			return
		}
		retryCount.Add(int32(len(query["retry_of"])))
		query.Del("retry_of")
		request.URL.RawQuery = query.Encode()
		proxy.ServeHTTP(writer, request)
	})
	watchUntil(t, card, 1)
	require.Positive(t, retryCount.Load())
	require.NotEmpty(t, listJobs(t, swarm))
}

func TestSubmitScansAVideoWhoseDecoderWasKilled(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	path := filepath.Join(t.TempDir(), "a.mp4")
	require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	startSwarm(t)
	samplevideo.FailNextDecoder(t, "kill -9 $$")
	require.Contains(t, runCommand(t, 0, "submit", "--allow-late", "--format=csv", path), "people_found")
}

func TestLateTelemetryDoesNotReportAWithdrawnVideoAgain(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	watchUntil(t, card, 1, "--kind=person")
	withdrawn := listJobs(t, swarm)
	runCommand(t, 0, "withdraw", withdrawn[0].Batch)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1, "--kind=person")
	jobs := listJobs(t, swarm)
	require.Greater(t, len(jobs), len(withdrawn))
	require.False(t, slices.ContainsFunc(jobs, func(job client.Job) bool { return job.Report != nil && !job.IsReportWithdrawn }))
}

func TestWatchGivesEachFileThatItCannotScanARow(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	startSwarm(t)
	card := t.TempDir()
	for _, name := range []string{"a.mp4", "b.mp4"} {
		require.NoError(t, os.WriteFile(filepath.Join(card, name), append(samplevideo.EncodeFlight(t, "person.jpg"), name...), 0o600))
	}
	watchUntil(t, card, 2, "--kind=custom")
}

func listOpenReports(jobs []client.Job) []client.Job {
	return slices.DeleteFunc(jobs, func(job client.Job) bool { return job.Report == nil || job.IsReportWithdrawn })
}

func TestLateTelemetryIsReportedForTheFramesThatAreNotWithdrawn(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	watchUntil(t, card, 1, "--kind=person", "--parallel=1")
	reported := listOpenReports(listJobs(t, swarm))
	slices.SortFunc(reported, func(a, b client.Job) int { return strings.Compare(a.Name, b.Name) })
	require.Greater(t, len(reported), 3)
	for _, job := range reported[2:] {
		runCommand(t, 0, "status", job.ID, "--withdraw")
	}
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1, "--kind=person")
	open := listOpenReports(listJobs(t, swarm))
	require.Greater(t, len(open), 2)
	for _, job := range open {
		require.Less(t, job.Name, reported[3].Name)
	}
}

func TestLateTelemetryReportsANewPersonBesideAWithdrawnFrame(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	// The view seems to stand still, so only telemetry selects a frame from 2.4 s to 3.6 s.
	const filter = "[1]crop=64:64:288:224,split[first][second];[0][first]overlay=60:60:enable='between(t,1.9,2.2)'[partial];" +
		"[partial][second]overlay=500:400:enable='between(t,2.4,3.6)',format=yuv420p"
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	clip := samplevideo.RunFFmpeg(t, "-loop", "1", "-framerate", "10", "-i", "empty.jpg", "-i", "person.jpg", "-filter_complex", filter, "-t", "8", "-crf", "8", "-threads", "1",
		"-metadata", "creation_time=2024-05-06T00:00:00Z", "a.mp4")
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), clip, 0o600))
	watchUntil(t, card, 1, "--kind=person")
	reported := listOpenReports(listJobs(t, swarm))
	require.Len(t, reported, 1)
	runCommand(t, 0, "withdraw", reported[0].Batch)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1, "--kind=person")
	open := listOpenReports(listJobs(t, swarm))
	require.NotEmpty(t, open)
	for _, job := range open {
		require.GreaterOrEqual(t, job.Name, "a.mp4#t=2.4")
	}
}

// startInterruptibleWatch returns a function that watches card until a frame's name exceeds lastName.
func startInterruptibleWatch(t *testing.T, swarm *inprocess.Swarm, card string) (watchUntilFrame func(lastName string, flags ...string)) {
	var onFrame atomic.Pointer[func(name string)]
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if callback := onFrame.Load(); callback != nil {
			(*callback)(request.URL.Query().Get("name"))
		}
		proxy.ServeHTTP(writer, request)
	})
	return func(lastName string, flags ...string) {
		ctx, cancel := context.WithCancel(inprocess.NewContext(t))
		defer cancel()
		onFrame.Store(new(func(name string) {
			if name > lastName {
				cancel()
			}
		}))
		root := newRootCommand(append([]string{"submit", "--kind=person", "--parallel=1", "--watch", card}, flags...)...)
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		requireUnfinished(t, root.ExecuteContext(ctx), card)
	}
}

func TestWithdrawalOfAnInterruptedScanIsRemembered(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	startInterruptibleWatch(t, swarm, card)("a.mp4#t=7")
	runCommand(t, 0, "withdraw", listOpenReports(listJobs(t, swarm))[0].Batch)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1, "--kind=person")
	require.Empty(t, listOpenReports(listJobs(t, swarm)))
}

func TestWithdrawalDoesNotMuteAnotherVideoWithItsNameAndBatch(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	watchUntilFrame := startInterruptibleWatch(t, swarm, card)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	watchUntil(t, card, 1, "--kind=person", "--batch=flight")
	runCommand(t, 0, "withdraw", "flight")
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-crf", "9"), 0o600))
	watchUntilFrame("a.mp4#t=0.0", "--batch=flight")
	watchUntil(t, card, 1, "--kind=person", "--batch=flight")
	require.NotEmpty(t, listOpenReports(listJobs(t, swarm)))
}

func TestWithdrawalOfAPartlyScannedVideoIsRemembered(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card, clip := t.TempDir(), samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart")
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), clip[:len(clip)*9/10], 0o600))
	watchUntil(t, card, 1, "--kind=person")
	withdrawn := listJobs(t, swarm)
	runCommand(t, 0, "withdraw", withdrawn[0].Batch)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1, "--kind=person")
	require.Greater(t, len(listJobs(t, swarm)), len(withdrawn))
	require.Empty(t, listOpenReports(listJobs(t, swarm)))
}

func TestWatchScansAVideoAgainWithACorrectedSidecarOfTheSameSize(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card, jobCount := t.TempDir(), 0
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	for _, height := range []string{"rel_alt: 60", "rel_alt: 70"} {
		require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), []byte(strings.ReplaceAll(string(samplevideo.FormatTelemetry()), "rel_alt: 60", height)), 0o600))
		watchUntil(t, card, 1)
		require.Greater(t, len(listJobs(t, swarm)), jobCount)
		jobCount = len(listJobs(t, swarm))
	}
}

func TestWatchUsesTheSidecarOfAnotherRecordingOnlyIfItIsChosen(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
	scanCard := func(flags ...string) (results string) {
		watchUntil(t, card, 1, append(flags, "--kind=person")...)
		for _, job := range listJobs(t, swarm) {
			results += string(job.Result)
		}
		return results
	}
	require.NotContains(t, scanCard(), "latitude")
	require.Regexp(t, "latitude.*unverified position", scanCard("--trust-srt"))
}

func TestWatchIgnoresTheSidecarOfTheNextRecording(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	watchUntil(t, card, 1)
	jobCount := len(listJobs(t, swarm))
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
	require.NoError(t, os.Chtimes(filepath.Join(card, "a.mp4"), time.Time{}, time.Now()))
	require.NoError(t, os.WriteFile(filepath.Join(card, "b.jpg"), sampledata.EmptyImage, 0o600))
	require.Equal(t, "b.jpg", watchUntil(t, card, 1)[0].Name)
	require.Len(t, listJobs(t, swarm), jobCount+1)
}

func TestFrameKeepsItsImageDigestWhenItsTelemetryArrives(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	watchUntil(t, card, 1)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1)
	jobsBySource := map[string][]client.Job{}
	for _, job := range listJobs(t, swarm) {
		jobsBySource[job.Source] = append(jobsBySource[job.Source], job)
	}
	rescannedCount := 0
	for _, jobs := range jobsBySource {
		require.Equal(t, jobs[0].Name, jobs[len(jobs)-1].Name)
		if jobs[0].InputSHA256 != jobs[len(jobs)-1].InputSHA256 {
			rescannedCount++
		}
	}
	require.Positive(t, rescannedCount)
}

func TestMovedVideoOfAnEarlierReleaseGetsNoSecondRow(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	_, profileDirectory := startSwarm(t)
	card := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1)
	journalPaths, _ := filepath.Glob(filepath.Join(profileDirectory, "watch-*.txt")) // the pattern is valid
	require.Len(t, journalPaths, 1)
	journal, err := os.ReadFile(journalPaths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(journalPaths[0], []byte(strings.ReplaceAll(string(journal), `"sidecar`, `"unknown`)), 0o600))

	for _, extension := range []string{".mp4", ".SRT"} {
		require.NoError(t, os.Rename(filepath.Join(card, "a"+extension), filepath.Join(card, "b"+extension)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(card, "c.jpg"), sampledata.EmptyImage, 0o600))
	require.Equal(t, "c.jpg", watchUntil(t, card, 1)[0].Name)
}

// writeFlightWithSidecar returns a directory with a.mp4 and its a.SRT, both modified an hour ago.
func writeFlightWithSidecar(t *testing.T) string {
	card, modifiedAt := t.TempDir(), time.Now().Add(-time.Hour)
	for name, content := range map[string][]byte{"a.mp4": samplevideo.EncodeFlight(t, "person.jpg", "-sn"), "a.SRT": samplevideo.FormatTelemetry()} {
		require.NoError(t, os.WriteFile(filepath.Join(card, name), content, 0o600))
		require.NoError(t, os.Chtimes(filepath.Join(card, name), time.Time{}, modifiedAt))
	}
	return card
}

// observeFrames passes the body of each request for a frame of a.mp4 to onFrame, before the handheld gets it.
func observeFrames(t *testing.T, swarm *inprocess.Swarm, onFrame func(name, body string)) {
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if name := request.URL.Query().Get("name"); strings.HasPrefix(name, "a.mp4") {
			body, _ := io.ReadAll(request.Body) // an interrupted upload also fails in proxy
			request.Body = io.NopCloser(bytes.NewReader(body))
			onFrame(name, string(body))
		}
		proxy.ServeHTTP(writer, request)
	})
}

func TestWatchKeepsAScanDuringWhichTheNextSidecarArrives(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	var isReplaced, lacksOwnTelemetry atomic.Bool
	observeFrames(t, swarm, func(_, body string) {
		if !isReplaced.Swap(true) {
			assert.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
		}
		lacksOwnTelemetry.CompareAndSwap(false, !strings.Contains(body, "2024-05-06"))
	})
	watchUntil(t, card, 1, "--parallel=2")
	require.True(t, isReplaced.Load())
	require.False(t, lacksOwnTelemetry.Load())
}

func TestWatchFinishesAnInterruptedScanWithoutTheNextSidecar(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	startInterruptibleWatch(t, swarm, card)("a.mp4#t=3")
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
	var hasLateFrame, hasNextDayFrame atomic.Bool
	observeFrames(t, swarm, func(name, body string) {
		hasLateFrame.CompareAndSwap(false, name > "a.mp4#t=7")
		hasNextDayFrame.CompareAndSwap(false, strings.Contains(body, "2024-05-07"))
	})
	watchUntil(t, card, 1, "--kind=person")
	require.True(t, hasLateFrame.Load())
	require.False(t, hasNextDayFrame.Load())

	watchUntil(t, card, 1, "--kind=person", "--trust-srt")
	require.True(t, hasNextDayFrame.Load())
}

// scanFirstFrames watches card while the jobs of all frames after 3 s fail. It returns the request bodies of those frames in later runs.
func scanFirstFrames(t *testing.T, swarm *inprocess.Swarm, card string) (lateFrames chan string) {
	var hasRecovered atomic.Bool
	lateFrames = make(chan string, 1000)
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if request.URL.Query().Get("name") > "a.mp4#t=3" {
			body, _ := io.ReadAll(request.Body) // an interrupted upload also fails in proxy
			request.Body = io.NopCloser(bytes.NewReader(body))
			if !hasRecovered.Load() {
				_, _ = writer.Write([]byte(`{"id": "failed", "state": "failed", "reason": "executor_crashed"}`))
				return
			}
			lateFrames <- string(body)
		}
		proxy.ServeHTTP(writer, request)
	})
	watchUntil(t, card, 1)
	hasRecovered.Store(true)
	return lateFrames
}

func TestWatchFinishesAPartialScanWithoutTheNextSidecar(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	lateFrames := scanFirstFrames(t, swarm, card)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
	watchUntil(t, card, 1)
	require.NotEmpty(t, lateFrames)
	require.False(t, strings.Contains(<-lateFrames, "2024-05-07"))
}

func TestWatchFinishesAPartialScanOfACopiedVideoWithItsOwnSidecar(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	lateFrames := scanFirstFrames(t, swarm, card)
	require.NoError(t, os.Chtimes(filepath.Join(card, "a.mp4"), time.Time{}, time.Now()))
	watchUntil(t, card, 1)
	require.NotEmpty(t, lateFrames)
	require.True(t, strings.Contains(<-lateFrames, "2024-05-06"))
}

func TestWatchReportsADamagedVideoOnceAfterItsSidecarIsGone(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	for name, changeSidecar := range map[string]func(path string) error{
		"replaced": func(path string) error { return os.WriteFile(path, samplevideo.FormatNextDayTelemetry(), 0o600) },
		"removed":  os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			swarm, _ := startSwarm(t)
			card, clip := writeFlightWithSidecar(t), samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-movflags", "faststart")
			require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), clip[:len(clip)*9/10], 0o600))
			require.NoError(t, os.Chtimes(filepath.Join(card, "a.mp4"), time.Time{}, time.Now().Add(-time.Hour)))
			watchUntil(t, card, 1, "--kind=person")
			jobCount := len(listJobs(t, swarm))
			require.NoError(t, changeSidecar(filepath.Join(card, "a.SRT")))
			require.NoError(t, os.WriteFile(filepath.Join(card, "b.jpg"), sampledata.EmptyImage, 0o600))
			require.Equal(t, "b.jpg", watchUntil(t, card, 1, "--kind=person")[0].Name)
			require.Len(t, listJobs(t, swarm), jobCount+1)
		})
	}
}

func TestWatchFinishesAPartialScanWithACopyOfItsSidecarAndThenDeletesIt(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, profileDirectory := startSwarm(t)
	card := writeFlightWithSidecar(t)
	lateFrames := scanFirstFrames(t, swarm, card)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
	watchUntil(t, card, 1)
	require.NotEmpty(t, lateFrames)
	require.True(t, strings.Contains(<-lateFrames, "2024-05-06"))
	copyPaths, _ := filepath.Glob(filepath.Join(profileDirectory, "*.srt")) // the pattern is valid
	require.Empty(t, copyPaths)
}

// interruptAtFirstFrame watches card until the handheld has the job of one frame.
func interruptAtFirstFrame(t *testing.T, swarm *inprocess.Swarm, card string) {
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if !request.URL.Query().Has("name") {
			proxy.ServeHTTP(writer, request)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), request) // the job exists, but the command gets no response
		cancel()
	})
	root := newRootCommand("submit", "--kind=person", "--parallel=1", "--watch", card)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	requireUnfinished(t, root.ExecuteContext(ctx), card)
}

func TestWatchUsesTheCopyOfItsSidecarAfterAnInterruptionBeforeTheFirstResponse(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	interruptAtFirstFrame(t, swarm, card)
	require.Len(t, listJobs(t, swarm), 1)

	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatNextDayTelemetry(), 0o600))
	observeFrames(t, swarm, func(name, body string) { assert.True(t, strings.Contains(body, "2024-05-06"), name) })
	watchUntil(t, card, 1, "--kind=person")
	isScanned := map[string]bool{}
	for _, job := range listJobs(t, swarm) {
		require.False(t, isScanned[job.Name], "%s has two jobs", job.Name)
		isScanned[job.Name] = true
	}
}

func TestWatchRepeatsAnInterruptedRescanWithTheCopyOfItsSidecar(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	for name, changeSidecar := range map[string]func(path string) error{
		"replaced": func(path string) error { return os.WriteFile(path, samplevideo.FormatNextDayTelemetry(), 0o600) },
		"removed":  os.Remove,
		"emptied":  func(path string) error { return os.Truncate(path, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			swarm, profileDirectory := startSwarm(t)
			card, stagedPath := writeFlightWithSidecar(t), filepath.Join(t.TempDir(), "a.SRT")
			sidecarPath := filepath.Join(card, "a.SRT")
			require.NoError(t, os.Rename(sidecarPath, stagedPath))
			watchUntil(t, card, 1, "--kind=person")
			require.NoError(t, os.Rename(stagedPath, sidecarPath))
			interruptAtFirstFrame(t, swarm, card)

			require.NoError(t, changeSidecar(sidecarPath))
			require.NoError(t, os.WriteFile(filepath.Join(card, "b.jpg"), sampledata.EmptyImage, 0o600))
			observeFrames(t, swarm, func(name, body string) { assert.True(t, strings.Contains(body, "2024-05-06"), name) })
			require.Empty(t, watchUntil(t, card, 2, "--kind=person")[0].Name, "the first row is that of the video")
			copyPaths, _ := filepath.Glob(filepath.Join(profileDirectory, "*.srt")) // the pattern is valid
			require.Empty(t, copyPaths)
		})
	}
}

func TestWatchScansWithASidecarThatIsRemovedAfterItWasCopied(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card := writeFlightWithSidecar(t)
	scanFirstFrames(t, swarm, card)
	var isRemoved atomic.Bool
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if request.URL.Query().Has("name") {
			body, _ := io.ReadAll(request.Body) // an interrupted upload also fails in proxy
			request.Body = io.NopCloser(bytes.NewReader(body))
			assert.True(t, bytes.Contains(body, []byte("2024-05-06")), request.URL.Query().Get("name"))
		} else if request.URL.Query().Has("source") && !isRemoved.Swap(true) { // the listing of earlier reports follows the copy
			assert.NoError(t, os.Remove(filepath.Join(card, "a.SRT")))
		}
		proxy.ServeHTTP(writer, request)
	})
	watchUntil(t, card, 1)
	require.True(t, isRemoved.Load())
}

func TestWithdrawalIsRememberedAfterAnInterruptionOfParallelRequests(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	for name, isResumedFirst := range map[string]bool{"resumed": true, "corrected": false} {
		t.Run(name, func(t *testing.T) {
			swarm, _ := startSwarm(t)
			card, flags := writeFlightWithSidecar(t), []string{"--kind=person", "--batch=flight"}
			interruptParallelRequests(t, swarm, card, "", flags...)
			correctSidecar := func(yawDeg string) {
				corrected := bytes.ReplaceAll(samplevideo.FormatTelemetry(), []byte("gb_yaw: 0.0"), []byte("gb_yaw: "+yawDeg))
				require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), corrected, 0o600))
			}
			if !isResumedFirst {
				correctSidecar("0.1")
			}
			watchUntil(t, card, 1, flags...)
			require.NotEmpty(t, listOpenReports(listJobs(t, swarm)))
			runCommand(t, 0, "withdraw", "flight")
			for _, yawDeg := range []string{"0.2", "0.3"} {
				correctSidecar(yawDeg)
				watchUntil(t, card, 1, flags...)
				require.Empty(t, listOpenReports(listJobs(t, swarm)), "yaw %s", yawDeg)
			}
		})
	}
}

// interruptParallelRequests watches card until three frame requests have arrived, and answers none of them.
// Each creates a job, except the request for droppedFrameName.
func interruptParallelRequests(t *testing.T, swarm *inprocess.Swarm, card, droppedFrameName string, flags ...string) {
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	var requestCount atomic.Int64
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if !request.URL.Query().Has("name") || ctx.Err() != nil {
			proxy.ServeHTTP(writer, request)
			return
		}
		if request.URL.Query().Get("name") != droppedFrameName {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
		}
		if requestCount.Add(1) == 3 {
			cancel()
		}
		<-ctx.Done()
		panic(http.ErrAbortHandler)
	})
	root := newRootCommand(append([]string{"submit", "--parallel=3", "--watch", card}, flags...)...)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	requireUnfinished(t, root.ExecuteContext(ctx), card)
}

func TestWithdrawalDoesNotMuteAnotherVideoWhoseFirstRequestWasLost(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card, flags := t.TempDir(), []string{"--kind=person", "--batch=flight"}
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn", "-crf", "9"), 0o600))
	watchUntil(t, card, 1, flags...)
	runCommand(t, 0, "withdraw", "flight")
	// The telemetry gives the second video's frames other offsets than those of the first.
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	interruptParallelRequests(t, swarm, card, "a.mp4#t=0.0", flags...)
	watchUntil(t, card, 1, flags...)
	require.NotEmpty(t, listOpenReports(listJobs(t, swarm)))
}

func TestWithdrawalIsRememberedAfterAKillWithoutASidecar(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card, flags := t.TempDir(), []string{"--kind=person", "--batch=flight"}
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg", "-sn"), 0o600))
	interruptParallelRequests(t, swarm, card, "", flags...)
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), samplevideo.FormatTelemetry(), 0o600))
	watchUntil(t, card, 1, flags...)
	require.NotEmpty(t, listOpenReports(listJobs(t, swarm)))
	runCommand(t, 0, "withdraw", "flight")
	corrected := bytes.ReplaceAll(samplevideo.FormatTelemetry(), []byte("gb_yaw: 0.0"), []byte("gb_yaw: 0.2"))
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), corrected, 0o600))
	watchUntil(t, card, 1, flags...)
	require.Empty(t, listOpenReports(listJobs(t, swarm)))
}

func TestWithdrawalIsRememberedWithAJournalOfAnEarlierRelease(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	swarm, _ := startSwarm(t)
	card, flags := writeFlightWithSidecar(t), []string{"--kind=person", "--batch=flight"}
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if query := request.URL.Query(); request.Method == http.MethodPost { // an earlier release labels no frame
			query.Del("source")
			request.URL.RawQuery = query.Encode()
		}
		proxy.ServeHTTP(writer, request)
	})
	watchUntil(t, card, 1, flags...)
	t.Setenv("SWARMNET_API", swarm.Endpoint.URL)
	require.NotEmpty(t, listOpenReports(listJobs(t, swarm)))
	runCommand(t, 0, "withdraw", "flight")
	corrected := bytes.ReplaceAll(samplevideo.FormatTelemetry(), []byte("gb_yaw: 0.0"), []byte("gb_yaw: 0.2"))
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.SRT"), corrected, 0o600))
	watchUntil(t, card, 1, flags...)
	require.Empty(t, listOpenReports(listJobs(t, swarm)))
}
