package cli_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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

// Each command has a random subset of the images, under random names and paths: cards that grow, shrink, nest and overlap.
func TestBatchHasExactlyTheImagesOfItsCommand(t *testing.T) {
	const imageCount = 5
	for seed := range uint64(3) {
		swarm, _ := startSwarm(t)
		handheld, random, cards := swarm.Connect(inprocess.Alpha1), rand.New(rand.NewPCG(seed, 419)), []string{t.TempDir(), t.TempDir()}
		digestsByLabel, isSubmitted, label := map[string][]string{}, map[string]bool{}, ""
		for range 8 {
			card, hasDigest := cards[random.IntN(len(cards))], map[string]bool{}
			replaceCard(t, card)
			for index := range 1 + random.IntN(imageCount) {
				content := append(slices.Clip(sampledata.PersonImage), byte(random.IntN(imageCount)))
				require.NoError(t, os.WriteFile(filepath.Join(card, fmt.Sprint(index, ".jpg")), content, 0o600))
				hasDigest[fmt.Sprintf("%x", sha256.Sum256(content))] = true
			}
			label = regexp.MustCompile(`form the batch "(.*)"`).FindStringSubmatch(submitAndReadErrors(t, card))[1]
			digestsByLabel[label] = slices.Sorted(maps.Keys(hasDigest))
			maps.Copy(isSubmitted, hasDigest)
		}
		require.Len(t, listJobs(t, swarm), len(isSubmitted), "each content has one job")
		for label, expected := range digestsByLabel {
			listed, err := handheld.QueryJobs(t.Context(), client.JobQuery{Batch: label})
			require.NoError(t, err)
			var digests []string
			for _, job := range listed.Jobs {
				digests = append(digests, job.InputSHA256)
			}
			require.ElementsMatch(t, expected, digests, "seed %d", seed)
		}
		runCommand(t, 0, "withdraw", label)
		for _, job := range listJobs(t, swarm) {
			require.Equal(t, slices.Contains(digestsByLabel[label], job.InputSHA256), job.IsReportWithdrawn, "seed %d", seed)
		}
	}
}

func TestWithdrawalCoversTheFilesThatEarlierCommandsHaveScanned(t *testing.T) {
	swarm, _ := startSwarm(t)
	card := t.TempDir()
	replaceCard(t, card, "single.jpg", "truncated.jpg", "removed.jpg")
	require.NoError(t, os.WriteFile(filepath.Join(card, "a.mp4"), samplevideo.EncodeFlight(t, "person.jpg"), 0o600))
	for _, name := range []string{"single.jpg", "a.mp4"} {
		submitAndReadErrors(t, filepath.Join(card, name))
	}
	truncatedPath := filepath.Join(card, "truncated.jpg")
	require.NoError(t, os.Truncate(truncatedPath, 100))
	_, err := submitCard(t, card)
	require.Error(t, err)
	require.NoError(t, errors.Join(os.WriteFile(truncatedPath, sampledata.PersonImage, 0o600), os.Remove(filepath.Join(card, "removed.jpg"))))
	earlierCount := len(listJobs(t, swarm))
	label := regexp.MustCompile(`form the batch "(.*)"`).FindStringSubmatch(submitAndReadErrors(t, card))[1]
	require.Len(t, listJobs(t, swarm), earlierCount+1, "only the completed file is new")

	swarm.Restart()
	t.Setenv("SWARMNET_API", swarm.Endpoint.URL)
	runCommand(t, 0, "withdraw", label)
	isWithdrawn := map[string]bool{}
	for _, job := range listJobs(t, swarm) {
		if name, _, _ := strings.Cut(job.Name, "#"); job.Finding == client.FindingPeople {
			require.Equal(t, name != "removed.jpg", job.IsReportWithdrawn, job.Name)
			isWithdrawn[name] = job.IsReportWithdrawn
		}
	}
	require.Len(t, isWithdrawn, 4)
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
}

func TestDamagedImageOfAnEarlierReleaseGetsNoSecondJob(t *testing.T) {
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
	requireJobCounts(t, swarm, 3, 2)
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
