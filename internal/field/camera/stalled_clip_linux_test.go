package camera

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

type stallResult struct {
	requestCount int
	fault        error
}

// scanStalledVideo scans the videos of c while a lease blocks each open of the one with name, until a fault is raised. It
// returns that fault, and the number of jobs at that time.
func scanStalledVideo(t *testing.T, c *testCamera, name string) (requestCount int, _ error) {
	require.NoError(t, c.directory.listFiles(time.Now()))
	for _, file := range c.directory.files {
		file.listedAt = time.Now().Add(-batch.IncompleteTimeout)
	}
	leased, err := os.Open(filepath.Join(c.path, name))
	require.NoError(t, err)
	_, err = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	release := sync.OnceFunc(func() { _, _ = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_UNLCK) })
	defer func() { require.NoError(t, leased.Close()) }()
	defer time.AfterFunc(3*stallTimeout, release).Stop()
	faults := make(chan stallResult, 1)
	c.directory.SetFault = func(fault error) {
		select {
		case faults <- stallResult{len(c.requests), fault}:
		default:
		}
		release()
	}
	require.NoError(t, c.directory.SubmitFiles(t.Context()))
	require.Len(t, faults, 1)
	result := <-faults
	return result.requestCount, result.fault
}

func TestStalledReadOfAVideoIsAFault(t *testing.T) {
	t.Parallel()
	c := newVideoCamera(t)
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), flightStart)
	_, fault := scanStalledVideo(t, c, "a.mp4")
	require.ErrorContains(t, fault, "has not answered")
}

func TestStalledVideoDoesNotBlockTheOtherVideos(t *testing.T) {
	t.Parallel()
	c, clip := newVideoCamera(t), samplevideo.EncodeFlight(t, "person.jpg", "-sn")
	c.writeFile("a.mp4", clip, flightStart)
	c.writeFile("b.mp4", append(clip, 0), flightStart.Add(time.Minute))
	require.NoError(t, c.directory.listFiles(time.Now()))
	for _, file := range c.directory.files {
		file.listedAt = time.Now().Add(-batch.IncompleteTimeout)
	}
	stalled := c.directory.files[filepath.Join(c.path, "b.mp4")]
	leased, err := os.Open(stalled.path)
	require.NoError(t, err)
	_, err = unix.FcntlInt(leased.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	hasFrameOf := func(name string) bool {
		return slices.ContainsFunc(c.requests, func(request service.JobRequest) bool { return strings.HasPrefix(request.Name, name) })
	}
	require.NoError(t, c.directory.SubmitFiles(t.Context()))
	require.ErrorIs(t, stalled.readError, errReadStalled)
	require.ErrorContains(t, c.directory.SubmitFiles(t.Context()), "b.mp4")
	require.True(t, hasFrameOf("a.mp4"))
	require.False(t, hasFrameOf("b.mp4"))

	require.NoError(t, leased.Close())
	require.Eventually(t, func() bool {
		return c.directory.submitClip(t.Context(), stalled) == nil && stalled.isDone
	}, 2*time.Minute, 20*time.Millisecond)
	require.NoError(t, stalled.readError)
}

func TestStalledDecoderIsAFaultAndIsStartedAgain(t *testing.T) {
	c := newVideoCamera(t)
	c.writeFile("a.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-sn"), flightStart)
	samplevideo.FailNextDecoder(t, "exec sleep 60")
	require.NoError(t, c.directory.listFiles(time.Now()))
	file := c.directory.files[filepath.Join(c.path, "a.mp4")]
	file.listedAt = time.Now().Add(-batch.IncompleteTimeout)
	c.directory.decoderTimeout, c.directory.SetFault = 3*time.Second, func(error) {}
	require.NoError(t, c.directory.submitClip(t.Context(), file))
	require.ErrorContains(t, file.fault, "no progress")
	require.False(t, file.isDone)
	c.directory.decoderTimeout = time.Minute
	require.NoError(t, c.directory.submitClip(t.Context(), file))
	require.NoError(t, file.fault)
	require.NotEmpty(t, c.requests)
}
