package clips_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/scan/clips"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// storeUnscannedClip leaves a confirmed upload of one second, with telemetry, on the disk.
func (f *fixture) storeUnscannedClip(outputArguments ...string) (id string) {
	f.clip = samplevideo.RunFFmpeg(f.t, append([]string{"-loop", "1", "-t", "1", "-r", "5"}, outputArguments...)...)
	f.SetCoverage(inprocess.Alpha1, false)
	defer f.SetCoverage(inprocess.Alpha1, true)
	library, closeLibrary := f.openLibrary()
	defer closeLibrary()
	upload, err := library.NewUpload(-1)
	require.NoError(f.t, err)
	defer upload.Close()
	require.NoError(f.t, upload.WriteClip(bytes.NewReader(f.clip)))
	require.NoError(f.t, upload.WriteTelemetry(bytes.NewReader(samplevideo.FormatTelemetry())))
	id, err = upload.Submit(f.user, clips.Request{Kind: "person", Batch: "flight", ShouldReport: true})
	require.NoError(f.t, err)
	return id
}

func (f *fixture) awaitFault(isExpected bool) {
	handheld := f.Connect(inprocess.Alpha1)
	require.Eventually(f.t, func() bool {
		status, err := handheld.GetStatus(f.t.Context())
		return err == nil && (status.Faults["videos"] != "") == isExpected
	}, inprocess.Timeout, 20*time.Millisecond)
}

func TestFailedReadAtTheStartIsRepeatedAndKeepsTheRecord(t *testing.T) {
	for _, isListingFailed := range []bool{true, false} {
		f := newFixture(t, inprocess.Options{})
		f.directory = filepath.Join(f.directory, "videos")
		id := f.storeUnscannedClip("-i", "person.jpg", "-crf", "8", "a.mp4")
		path := filepath.Join(f.directory, id, "record.json")
		if isListingFailed {
			path = f.directory
		}
		require.NoError(t, os.Rename(path, path+".intact"))
		require.NoError(t, os.Symlink(path, path)) // each read fails with ELOOP
		library, _ := f.openLibrary()
		_, err := library.AwaitVideo(t.Context(), f.user, id, 0)
		require.ErrorIs(t, err, store.ErrUnreadable)
		f.awaitFault(true)
		_, err = library.SuppressReports(f.user, "flight")
		require.NoError(t, err)
		require.NoError(t, os.Symlink(path+".intact", path+".link"))
		require.NoError(t, os.Rename(path+".link", path))
		f.awaitFault(false)
		f.requirePeople(library, id)
		listed := library.ListVideos(f.user)[0]
		require.Equal(t, "flight", listed.Batch)
		require.True(t, listed.IsWithdrawn)
	}
}

func TestVideoWhoseFileHasChangedIsNotCleared(t *testing.T) {
	for name, size := range map[string]func(clip []byte) int{
		"clip":     func(clip []byte) int { return bytes.LastIndex(clip, []byte("\x47\x41\x00")) }, // the start of the last frame
		"clip.srt": func([]byte) int { return 0 },
	} {
		f := newFixture(t, inprocess.Options{})
		id := f.storeUnscannedClip("-i", "empty.jpg", "-c:v", "libx264", "-bf", "0", "-crf", "8", "a.ts")
		require.NoError(t, os.Truncate(filepath.Join(f.directory, id, name), int64(size(f.clip))))
		library, _ := f.openLibrary()
		finished, err := library.AwaitVideo(t.Context(), f.user, id, 2*time.Minute)
		require.NoError(t, err)
		require.NotEqual(t, client.FindingNobody, finished.Finding, name)
		require.Equal(t, "inconclusive", finished.Result.Verdict)
		require.NotContains(t, finished.Result.Warnings, executor.UnknownResolutionText, "the change must be the cause")
		require.Contains(t, finished.Error, "changed or truncated")
		f.awaitFault(true)
		require.NoError(t, library.DeleteVideo(f.user, id))
		f.awaitFault(false)
	}
}

func TestVideoWaitsWhileItsDecoderCannotStart(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	searchPath, brokenDirectory := os.Getenv("PATH"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(brokenDirectory, "ffmpeg"), []byte("#!/bin/sh\nexit 127\n"), 0o700))
	for _, brokenPath := range []string{t.TempDir(), brokenDirectory + string(os.PathListSeparator) + searchPath} {
		id := f.storeUnscannedClip("-i", "person.jpg", "-crf", "8", "a.mp4")
		t.Setenv("PATH", brokenPath)
		library, closeLibrary := f.openLibrary()
		f.awaitFault(true)
		t.Setenv("PATH", searchPath)
		f.requirePeople(library, id)
		f.awaitFault(false)
		closeLibrary()
	}
}
