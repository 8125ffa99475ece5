package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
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

func TestKnownIssueResumedSubmitWithAnotherFirstFileSplitsItsBatch(t *testing.T) {
	knownissue.Expect(t, "the batch label derives from the path of the first file")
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

func TestKnownIssueTwoCardsWithOneKeyPathAndFirstFileFormOneBatch(t *testing.T) {
	knownissue.Expect(t, "such a card looks like the first one with other files")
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
