package cli_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
	"github.com/vuhara/swarmnet/internal/ui/cli"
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

func TestResumedSubmitContinuesItsBatchAfterFilesAreAdded(t *testing.T) {
	swarm, _ := startSwarm(t)
	card := writeCard(t, 2)
	submitWithKey(t, card)
	for index, name := range []string{"1.jpg", "0.jpg", "z.jpg"} {
		writeImageVariant(t, filepath.Join(card, name), byte(index))
		submitWithKey(t, card)
		requireJobCounts(t, swarm, 3+index, 1)
	}
}

func TestInterruptedSubmitContinuesItsBatchAfterAnotherCardAndWithoutItsScannedFiles(t *testing.T) {
	swarm, _ := startSwarm(t)
	var isInterrupted atomic.Bool
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if name := request.URL.Query().Get("name"); isInterrupted.Load() && name != "" && name != "a.jpg" {
			http.Error(writer, `{"code": "injected"}`, http.StatusBadRequest)
			return
		}
		proxy.ServeHTTP(writer, request)
	})
	card := t.TempDir()
	replaceCard(t, card, "a.jpg", "b.jpg", "c.jpg")
	isInterrupted.Store(true)
	runCommand(t, cli.ExitUsage, "submit", "--allow-late", "--no-wait", "--idempotency-key=flight", card)
	isInterrupted.Store(false)
	replaceCard(t, card, "a.jpg", "d.jpg")
	submitWithKey(t, card)
	replaceCard(t, card, "b.jpg", "c.jpg")
	submitWithKey(t, card)
	labels := map[string]string{}
	for _, job := range listJobs(t, swarm) {
		labels[job.Name] = job.Batch
	}
	requireJobCounts(t, swarm, 4, 2)
	require.Equal(t, []string{labels["a.jpg"], labels["a.jpg"]}, []string{labels["b.jpg"], labels["c.jpg"]})
}

// replaceCard leaves only images of a person with the given names in the directory card.
func replaceCard(t *testing.T, card string, names ...string) {
	require.NoError(t, errors.Join(os.RemoveAll(card), os.Mkdir(card, 0o700)))
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(card, name), append(slices.Clip(sampledata.PersonImage), name...), 0o600))
	}
}

// submitAndReadErrors waits for the results of card and returns the standard error.
func submitAndReadErrors(t *testing.T, card string) string {
	text, err := submitCard(t, card)
	require.NoError(t, err)
	return text
}

// submitCard is submitAndReadErrors for a command that may fail.
func submitCard(t *testing.T, card string) (string, error) {
	var errorOutput strings.Builder
	root := newRootCommand("submit", "--allow-late", "--idempotency-key=flight", card)
	root.SetOut(io.Discard)
	root.SetErr(&errorOutput)
	err := root.ExecuteContext(inprocess.NewContext(t))
	return errorOutput.String(), err
}

func TestSubmitSaysThatABatchHasFilesOfAnotherCommand(t *testing.T) {
	startSwarm(t)
	card := t.TempDir()
	for _, step := range []struct {
		names                []string
		ownCount, otherCount int
	}{
		{[]string{"a.jpg", "b.jpg", "c.jpg"}, 1, 0},
		{[]string{"a.jpg", "d.jpg"}, 1, 1},
		{[]string{"a.jpg", "b.jpg"}, 0, 1},
		{[]string{"a.jpg"}, 0, 1},
		{[]string{"a.jpg", "b.jpg", "c.jpg"}, 1, 0},
	} {
		replaceCard(t, card, step.names...)
		text := submitAndReadErrors(t, card)
		require.Equal(t, []int{step.ownCount, step.otherCount}, []int{strings.Count(text, "form the batch"), strings.Count(text, "other files")}, text)
	}
}

func TestSubmitWithoutBatchManifestsScansItsFilesAndJoinsNoCards(t *testing.T) {
	swarm, _ := startSwarm(t)
	t.Setenv(client.ProfileVariable, filepath.Join(os.DevNull, "profile.json"))
	card := t.TempDir()
	for _, name := range []string{"b.jpg", "c.jpg", "b.jpg"} {
		replaceCard(t, card, "a.jpg", name)
		require.Contains(t, submitAndReadErrors(t, card), "warning: the file list of batch")
	}
	requireJobCounts(t, swarm, 3, 2)
}

func TestResumedSubmitContinuesItsBatchAfterAFileIsCompleted(t *testing.T) {
	for _, sizeBytes := range []int{0, 100, len(sampledata.PersonImage) - 100} {
		t.Run(fmt.Sprint(sizeBytes), func(t *testing.T) {
			swarm, _ := startSwarm(t)
			card := t.TempDir()
			replaceCard(t, card, "a.jpg", "b.jpg")
			require.NoError(t, os.Truncate(filepath.Join(card, "b.jpg"), int64(sizeBytes)))
			_, _ = submitCard(t, card)
			replaceCard(t, card, "a.jpg", "b.jpg", "c.jpg")
			for range 2 {
				text, err := submitCard(t, card)
				require.NoError(t, err)
				require.Contains(t, text, "form the batch")
				require.NotContains(t, text, "other files")
				requireJobCounts(t, swarm, 3+min(sizeBytes, 1), 1) // an empty file has no job
			}
		})
	}
}

func TestIncompleteFilesJoinNoCards(t *testing.T) {
	header := strings.Repeat("h", 64<<10)
	for name, cards := range map[string][]map[string]string{
		"no unchanged file":         {{"a": "", "b": "h"}, {"a": "1", "b": "h2"}},
		"only an empty common file": {{"a": "", "b": "h"}, {"a": "", "b": "h2"}},
		"empty file is absent":      {{"a": "1", "b": ""}, {"a": "1"}},
		"later file is empty":       {{"a": "1", "b": "2"}, {"a": "1", "b": ""}},
		"other prefix":              {{"a": "1", "b": "2"}, {"a": "1", "b": "34"}},
		"common header":             {{"a": "1", "b": header + "2"}, {"a": "1", "b": header + "34"}},
		"completed twice":           {{"a": "1", "b": ""}, {"a": "1", "b": "2"}, {"a": "1", "b": ""}, {"a": "1", "b": "3"}},
	} {
		t.Run(name, func(t *testing.T) {
			swarm, _ := startSwarm(t)
			card := t.TempDir()
			cards[len(cards)-1]["last"] = "5"
			for _, files := range cards {
				replaceCard(t, card)
				for name, content := range files {
					require.NoError(t, os.WriteFile(filepath.Join(card, name+".jpg"), []byte(content), 0o600))
				}
				_, _ = submitCard(t, card) // the files are no images
			}
			jobs := listJobs(t, swarm)
			oldest := slices.MinFunc(jobs, func(a, b client.Job) int { return a.SubmittedAt.Compare(b.SubmittedAt) })
			require.NotEqual(t, oldest.Batch, jobs[slices.IndexFunc(jobs, func(job client.Job) bool { return job.Name == "last.jpg" })].Batch)
		})
	}
}

func TestResumedSubmitContinuesTheBatchOfADirectoryWithOneFile(t *testing.T) {
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	replaceCard(t, card, "a.jpg")
	submitWithKey(t, card)
	replaceCard(t, card, "a.jpg", "b.jpg")
	submitWithKey(t, card)
	requireJobCounts(t, swarm, 2, 1)
}

func TestSubmitWarnsOfAResumedReportWithoutABatch(t *testing.T) {
	swarm, _ := startSwarm(t)
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		if query := request.URL.Query(); query.Get("name") == "a.jpg" { // as an earlier release submitted a single file
			query.Del("batch")
			request.URL.RawQuery = query.Encode()
		}
		proxy.ServeHTTP(writer, request)
	})
	card := t.TempDir()
	replaceCard(t, card, "a.jpg", "b.jpg")
	require.Contains(t, submitAndReadErrors(t, card), "in no batch")
}

func TestBatchOfASingleNamedFileTakesNoOtherFile(t *testing.T) {
	for name, content := range map[string][]byte{"a.jpg": sampledata.PersonImage, "a.mp4": samplevideo.EncodeFlight(t, "person.jpg")} {
		swarm, _ := startSwarm(t)
		card := t.TempDir()
		replaceCard(t, card, "b.jpg")
		require.NoError(t, os.WriteFile(filepath.Join(card, name), content, 0o600))
		submitAndReadErrors(t, filepath.Join(card, name))
		earlierJobs := listJobs(t, swarm)
		label := earlierJobs[0].Batch
		require.True(t, strings.HasPrefix(label, name+" "), label)
		require.Contains(t, submitAndReadErrors(t, card), fmt.Sprintf("the earlier batch %q", label))
		requireJobCounts(t, swarm, len(earlierJobs)+1, 2)
		writeImageVariant(t, filepath.Join(card, "c.jpg"), 0)
		submitAndReadErrors(t, card)
		require.Contains(t, submitAndReadErrors(t, filepath.Join(card, name)), fmt.Sprintf("form the batch %q", label))
		requireJobCounts(t, swarm, len(earlierJobs)+2, 2)
		for _, job := range listJobs(t, swarm) {
			require.Equal(t, job.Name != "b.jpg" && job.Name != "c.jpg", job.Batch == label, job.Name)
		}
	}
}

func TestTruncatedImageLeavesItsKeyToItsCompleteCopy(t *testing.T) {
	swarm, _ := startSwarm(t)
	path, image := filepath.Join(t.TempDir(), "a.jpg"), sampledata.PersonImage
	for index, sizeBytes := range []int{100, len(image) / 2, len(image) - 2, len(image)} {
		require.NoError(t, os.WriteFile(path, image[:sizeBytes], 0o600))
		for range 2 {
			_, _ = submitCard(t, path) // the job of a truncated image may fail
			require.Len(t, listJobs(t, swarm), index+1, "%d bytes", sizeBytes)
		}
	}
	require.NoError(t, os.WriteFile(path, sampledata.EmptyImage, 0o600))
	_, err := submitCard(t, path)
	require.ErrorContains(t, err, "idempotency key")
}

func TestKnownIssueDamagedImageOfAnEarlierReleaseGetsASecondJob(t *testing.T) {
	knownissue.Expect(t, "the key of an undecodable image has changed, and no request looks up a job by its key")
	swarm, _ := startSwarm(t)
	path, content := filepath.Join(t.TempDir(), "a.jpg"), sampledata.PersonImage[:len(sampledata.PersonImage)/2]
	require.NoError(t, os.WriteFile(path, content, 0o600))
	releasedKey := fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q 0", "flight", path)))
	request := client.JobRequest{Input: content, Kind: "person", Name: "a.jpg", AllowLate: true, IdempotencyKey: releasedKey}
	_, err := swarm.Connect(inprocess.Alpha1).RunJob(t.Context(), request)
	require.NoError(t, err)
	_, _ = submitCard(t, path) // the job of a truncated image may fail
	require.Equal(t, 1, len(listJobs(t, swarm)))
}

func TestKnownIssueResumedSubmitWithAddedAndRemovedFilesSplitsItsBatch(t *testing.T) {
	knownissue.Expect(t, "a card that has both gained and lost files looks like another card with some of the same files")
	swarm, _ := startSwarm(t)
	card := writeCard(t, 2)
	submitWithKey(t, card)
	require.NoError(t, os.Remove(filepath.Join(card, "a.jpg")))
	writeImageVariant(t, filepath.Join(card, "100MEDIA", "0.jpg"), 0)
	submitWithKey(t, card)
	requireJobCounts(t, swarm, 3, 1)
}

func TestTwoCardsWithOneKeyAndACommonFileFormSeparateBatches(t *testing.T) {
	requireSeparateBatches(t, t.TempDir(), t.TempDir())
}

func TestTwoCardsWithOneKeyPathAndFirstFileFormSeparateBatches(t *testing.T) {
	card := t.TempDir()
	requireSeparateBatches(t, card, card)
}

// requireSeparateBatches submits a card at each of paths. The cards have only their first file in common.
func requireSeparateBatches(t *testing.T, paths ...string) {
	swarm, _ := startSwarm(t)
	for index, card := range paths {
		require.NoError(t, os.RemoveAll(card))
		writeImageVariant(t, filepath.Join(card, "a.jpg"), 0)
		writeImageVariant(t, filepath.Join(card, fmt.Sprint("b", index, ".jpg")), byte(1+index))
		submitWithKey(t, card)
	}
	requireJobCounts(t, swarm, 2+len(slices.Compact(paths)), 2)
}

func TestTwoCardsWithOneKeyAndOneMountPointFormSeparateBatches(t *testing.T) {
	for _, argument := range []string{".", "a.mp4"} {
		swarm, _ := startSwarm(t)
		t.Chdir(t.TempDir())
		for _, name := range []string{"person.jpg", "empty.jpg", "empty.jpg"} {
			for _, path := range []string{"a.mp4", "b.mp4"} {
				require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, name), 0o600))
			}
			runCommand(t, 0, "submit", "--allow-late", "--idempotency-key=flight", argument)
		}
		requireJobCounts(t, swarm, len(listJobs(t, swarm)), 2)
	}
}
