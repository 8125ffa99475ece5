package cli_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/scan/batch"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

// startSwarm returns a swarm that the commands find through their profile.
func startSwarm(t *testing.T) (swarm *inprocess.Swarm, profileDirectory string) {
	swarm = inprocess.Start(t, inprocess.Options{})
	return swarm, selectSwarm(t, swarm)
}

// selectSwarm makes the commands use swarm.
func selectSwarm(t *testing.T, swarm *inprocess.Swarm) (profileDirectory string) {
	profileDirectory = t.TempDir()
	t.Setenv(client.ProfileVariable, filepath.Join(profileDirectory, "profile.json"))
	t.Setenv("SWARMNET_API", swarm.Endpoint.URL)
	t.Setenv("SWARMNET_TOKEN", swarm.Endpoint.Token)
	t.Setenv("SWARMNET_HANDHELD", "")
	return profileDirectory
}

// requireUnfinished checks the error of a --watch that was interrupted before a file in directory had its result.
func requireUnfinished(t *testing.T, err error, directory string) {
	require.ErrorContains(t, err, `NO RESULT yet for "`+directory)
	require.Equal(t, 4, cli.GetExitCode(err))
}

// hasCopy reports whether another file below directory has the content of path.
func hasCopy(t *testing.T, directory, path string) bool {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	paths, _, err := batch.ListFiles([]string{directory})
	require.NoError(t, err)
	return slices.ContainsFunc(paths, func(otherPath string) bool {
		other, err := os.ReadFile(otherPath)
		return err == nil && otherPath != path && bytes.Equal(content, other)
	})
}

// watchUntil runs submit --watch until it has printed count jobs. The command may fail only by naming a file whose line
// has an error, or a copy without a line, which it may not have read yet.
func watchUntil(t *testing.T, directory string, count int, flags ...string) (jobs []client.Job) {
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	reader, writer := io.Pipe()
	root := newRootCommand(append([]string{"submit", "--json", "--kind=hotspot", "--parallel=1", "--watch", directory}, flags...)...)
	root.SetOut(writer)
	root.SetErr(io.Discard)
	go func() { writer.CloseWithError(root.ExecuteContext(ctx)) }()
	lines, failedPath := bufio.NewScanner(reader), ""
	var printedPaths []string
	for lines.Scan() {
		var job client.Job
		require.NoError(t, json.Unmarshal(lines.Bytes(), &job))
		jobs = append(jobs, job)
		var line struct{ File, Error string }
		if require.NoError(t, json.Unmarshal(lines.Bytes(), &line)); line.Error != "" {
			failedPath = line.File
		}
		printedPaths = append(printedPaths, line.File)
		if len(jobs) == count {
			cancel()
		}
	}
	failures, unfinished, _ := strings.Cut(fmt.Sprint(lines.Err()), "NO RESULT yet")
	for _, quoted := range regexp.MustCompile(`"[^"]*"`).FindAllString(unfinished, -1) {
		path, err := strconv.Unquote(quoted)
		require.NoError(t, err)
		require.NotContains(t, printedPaths, path)
		require.True(t, hasCopy(t, directory, path), "%s is unfinished", path)
	}
	if err := lines.Err(); err != nil && failures != "" {
		require.NotEmpty(t, failedPath, "%v", err)
		require.ErrorContains(t, err, failedPath+`" has failed`)
	}
	require.Len(t, jobs, count)
	return jobs
}

func TestWatchScansEachFileOnceAcrossRestarts(t *testing.T) {
	swarm, profileDirectory := startSwarm(t)
	card := t.TempDir()
	var expected []client.Job
	for seed, name := range []string{"0.tiff", "1.tiff"} {
		require.NoError(t, os.WriteFile(filepath.Join(card, name), synthetic.Generate(uint64(seed), 40_000), 0o600))
		job := watchUntil(t, card, 1)[0]
		require.NoError(t, synthetic.Check(uint64(seed), 40_000, job.Result))
		expected = append(expected, job)
	}
	require.NoError(t, os.RemoveAll(profileDirectory))
	repeated := watchUntil(t, card, 2)
	require.Equal(t, []string{expected[0].ID, expected[1].ID}, []string{repeated[0].ID, repeated[1].ID}, "without its journal, the command finds the same jobs")
	summary, err := swarm.Connect(inprocess.Alpha1).SummarizeJobs(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, 2, summary.Total)

	startSwarm(t)
	t.Setenv(client.ProfileVariable, filepath.Join(profileDirectory, "profile.json"))
	watchUntil(t, card, 2) // the journal of another mission does not count
	runCommand(t, cli.ExitUsage, "submit", "--watch", filepath.Join(card, "absent"))
	runCommand(t, cli.ExitUsage, "submit")
}

func TestInterruptedWatchNamesAFileThatNoListingHasHad(t *testing.T) {
	startSwarm(t)
	card := t.TempDir()
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	root := newRootCommand("submit", "--watch", card)
	root.SetOut(io.Discard)
	root.SetErr(writerFunc(func(line []byte) (int, error) {
		defer cancel()
		return len(line), os.WriteFile(filepath.Join(card, "a.jpg"), sampledata.PersonImage, 0o600)
	}))
	requireUnfinished(t, root.ExecuteContext(ctx), card)
}

func TestTableHasARowForEveryFile(t *testing.T) {
	startSwarm(t)
	card := t.TempDir()
	for name, content := range map[string][]byte{"a.RJPG": sampledata.PersonImage, "b.jpg": sampledata.EmptyAerialImage, "c.jpg": []byte("broken"), "d.txt": nil} {
		require.NoError(t, os.WriteFile(filepath.Join(card, name), content, 0o600))
	}
	records, err := csv.NewReader(strings.NewReader(runCommand(t, cli.ExitFailed, "submit", "--allow-late", "--format=csv", card))).ReadAll()
	require.NoError(t, err)
	verdicts := map[string]string{}
	for _, record := range records[1:] {
		verdicts[filepath.Base(record[0])] = record[1]
	}
	require.Equal(t, map[string]string{"a.RJPG": "people_found", "b.jpg": "nobody_found", "c.jpg": "not_scanned", "d.txt": "skipped"}, verdicts)
	featureCounts := countFeatures([]byte(runCommand(t, cli.ExitFailed, "submit", "--allow-late", "--format=geojson", card)))
	require.Equal(t, map[string]int{"file": 4, "person": 1}, featureCounts)
	runCommand(t, cli.ExitUsage, "submit", "--format=xml", card)
	runCommand(t, cli.ExitUsage, "submit", t.TempDir())
}

func TestPhonePhotoAndWithdrawalCommands(t *testing.T) {
	startSwarm(t)
	directory := t.TempDir()
	image := filepath.Join(directory, "scene.jpg")
	require.NoError(t, os.WriteFile(image, sampledata.PersonImage, 0o600))

	require.Regexp(t, `(?s)█.*http://127\.0\.0\.1:\d+/#token=\w+\n$`, runCommand(t, 0, "phone", "pair", "Maria"))
	require.Contains(t, runCommand(t, 0, "phone", "list"), "Maria@h0")
	runCommand(t, 0, "phone", "revoke", "Maria")
	runCommand(t, cli.ExitUsage, "phone", "revoke", "Maria")

	runCommand(t, 0, "send", "--until=delivered", "--photo", image, "h2", "the bridge")
	require.Regexp(t, `bytes of image/jpeg\]\n.*the bridge\n`, runCommand(t, 0, "inbox", "--as=h2", "--save-photos", directory))
	saved, err := filepath.Glob(filepath.Join(directory, "m-h0-*.jpeg"))
	require.NoError(t, err)
	require.Len(t, saved, 1)

	var job client.Job
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "submit", "--json", "--allow-late", image)), &job))
	require.Contains(t, runCommand(t, 0, "status", "--withdraw", job.ID), "withdrawn")
	runCommand(t, 0, "send", "--until=delivered", "h1", "barrier")
	require.Contains(t, runCommand(t, 0, "inbox", "--as=h1"), "Survivor report WITHDRAWN: scene.jpg")
}
