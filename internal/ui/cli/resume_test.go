package cli_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func submitWithKey(t *testing.T, paths ...string) {
	t.Helper()
	runCommand(t, 0, append([]string{"submit", "--allow-late", "--no-wait", "--idempotency-key=flight"}, paths...)...)
}

// writeImageVariant writes and returns an image whose bytes depend on variant.
func writeImageVariant(t *testing.T, path string, variant byte) []byte {
	content := append(slices.Clip(sampledata.EmptyImage), variant)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return content
}

func requireJobCounts(t *testing.T, swarm *inprocess.Swarm, expectedJobCount, expectedBatchCount int) {
	t.Helper()
	jobs, isLabel := listJobs(t, swarm), map[string]bool{}
	for _, job := range jobs {
		isLabel[job.Batch] = true
	}
	require.Equal(t, [2]int{expectedJobCount, expectedBatchCount}, [2]int{len(jobs), len(isLabel)}, "jobs and batches")
}

func TestResumedSubmitContinuesItsBatchWithAnotherFirstFile(t *testing.T) {
	swarm, _ := startSwarm(t)
	card := writeCard(t, 2)
	submitWithKey(t, card)
	require.NoError(t, os.Remove(filepath.Join(card, "a.jpg")))
	writeImageVariant(t, filepath.Join(card, "100MEDIA", "0.jpg"), 0)
	submitWithKey(t, card)
	requireJobCounts(t, swarm, 3, 1)
}

func TestResumedSubmitFindsItsImagesUnderAnyPath(t *testing.T) {
	swarm, _ := startSwarm(t)
	directory := t.TempDir()
	t.Chdir(directory)
	for path, variant := range map[string]byte{"card/100/a.jpg": 0, "card/101/a.jpg": 1, "card/102/a.jpg": 0, "card/b.jpg": 2} {
		writeImageVariant(t, path, variant)
	}
	require.NoError(t, os.Symlink("card", "link"))
	for _, path := range []string{"link", "card", filepath.Join(directory, "card"), "./card/101/a.jpg"} {
		submitWithKey(t, path, path)
		requireJobCounts(t, swarm, 4, 1)
	}
	require.NoError(t, os.Rename("card", "remounted"))
	writeImageVariant(t, "remounted/099/a.jpg", 3)
	submitWithKey(t, "remounted")
	requireJobCounts(t, swarm, 5, 1)
}

func TestSubmitScansOtherCardsWithTheSameNamesInSeparateBatches(t *testing.T) {
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	for index := range strings.Count(card, string(filepath.Separator)) + 4 { // more cards than the path has suffixes
		writeImageVariant(t, filepath.Join(card, "a.jpg"), byte(2*index))
		writeImageVariant(t, filepath.Join(card, "b.jpg"), byte(2*index+1))
		for range 2 {
			submitWithKey(t, card)
			requireJobCounts(t, swarm, 2*(index+1), index+1)
		}
	}
}

func TestSubmitResumesJobsWhoseKeysDeriveFromTheTypedPath(t *testing.T) {
	swarm, _ := startSwarm(t)
	directory := t.TempDir()
	t.Chdir(directory)
	paths := []string{"card/a.jpg", "./card/b.jpg", filepath.Join(directory, "card", "c.jpg")}
	for index, path := range paths {
		_, err := swarm.Connect(inprocess.Alpha1).SubmitJob(t.Context(), client.JobRequest{
			Input: writeImageVariant(t, path, byte(index)), Name: filepath.Base(path), Batch: "earlier release", AllowLate: true,
			IdempotencyKey: fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, `"flight" %q 0`, path))),
		})
		require.NoError(t, err)
	}
	submitWithKey(t, paths...)
	writeImageVariant(t, "card/0.jpg", 3)
	submitWithKey(t, "card")
	submitWithKey(t, directory)
	requireJobCounts(t, swarm, 4, 1)
}

func TestResumedSubmitFindsTheFramesAndTheBatchOfAVideo(t *testing.T) {
	clip, directory := samplevideo.EncodeFlight(t, "person.jpg"), t.TempDir()
	swarm, _ := startSwarm(t)
	t.Chdir(directory)
	require.NoError(t, os.WriteFile("b.mp4", clip, 0o600))
	runCommand(t, 0, "submit", "--allow-late", "--idempotency-key=flight", "b.mp4")
	frameCount := len(listJobs(t, swarm))
	writeImageVariant(t, "a.jpg", 0)
	runCommand(t, 0, "submit", "--allow-late", "--idempotency-key=flight", directory)
	requireJobCounts(t, swarm, frameCount+1, 1)
}

func TestSubmitStartsNoJobAfterAFailedKeyLookupUnlessItIsUnsupported(t *testing.T) {
	swarm, _ := startSwarm(t)
	var status atomic.Int64
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/jobs/keys") && status.Load() != http.StatusOK {
			http.Error(writer, `{"code": "injected"}`, int(status.Load()))
			return
		}
		proxy.ServeHTTP(writer, request)
	})
	card := writeCard(t, 2)
	status.Store(http.StatusInternalServerError)
	require.Error(t, newRootCommand("submit", "--allow-late", "--no-wait", "--idempotency-key=flight", card).ExecuteContext(t.Context()))
	requireJobCounts(t, swarm, 0, 0)
	for _, next := range []int64{http.StatusNotFound, http.StatusOK} {
		status.Store(next)
		submitWithKey(t, card)
		requireJobCounts(t, swarm, 2, 1)
	}
}
