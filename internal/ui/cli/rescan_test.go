package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// doubtingJobs lets a test send a drone's doubt to Alpha1.
type doubtingJobs struct {
	service.Jobs
	handler func(job.Status, job.Correction, func())
}

func (j *doubtingJobs) HandleCorrections(handler func(job.Status, job.Correction, func())) {
	j.handler = handler
}

func TestImageWhoseResultIsInDoubtIsScannedAgain(t *testing.T) {
	jobs := &doubtingJobs{}
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		if member.ID == mesh.HandheldID(0) {
			jobs.Jobs, member.Jobs = member.Jobs, jobs
		}
	}})
	selectSwarm(t, swarm)
	card := t.TempDir()
	path := filepath.Join(card, "empty.jpg")
	require.NoError(t, os.WriteFile(path, sampledata.EmptyAerialImage, 0o600))
	for name, scanImage := range map[string]func() client.Job{
		"watch": func() client.Job { return watchUntil(t, card, 1, "--kind=person")[0] },
		"submit": func() (scanned client.Job) {
			require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "submit", "--json", "--allow-late", "--idempotency-key=key", path)), &scanned))
			return scanned
		},
	} {
		latest := scanImage()
		for range 2 {
			doubtedID, confirmed := latest.ID, make(chan struct{})
			_, err := swarm.Connect(inprocess.Alpha1).SubmitJob(t.Context(), client.JobRequest{RetryOf: doubtedID, Input: sampledata.EmptyAerialImage, AllowLate: true})
			require.ErrorContains(t, err, "expected refused", name)
			swarm.CallOnLoop(func() {
				final, err := jobs.Find(doubtedID)
				assert.NoError(t, err)
				jobs.handler(final, job.Correction{State: job.Doubted, Drone: mesh.DroneID(1)}, func() { close(confirmed) })
			})
			<-confirmed
			latest = scanImage()
			require.Equal(t, []any{doubtedID, client.FindingNobody}, []any{latest.RetryOf, latest.Finding}, name)
		}
	}
}

func TestRestartedWatchGivesACorrectedFileANewRow(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	jobs := &doubtingJobs{}
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		if member.ID == mesh.HandheldID(0) {
			jobs.Jobs, member.Jobs = member.Jobs, jobs
		}
	}})
	selectSwarm(t, swarm)
	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	for name, content := range map[string][]byte{"empty.jpg": sampledata.EmptyAerialImage, "empty.mp4": samplevideo.EncodeFlight(t, "empty.jpg", "-t", "1")} {
		card := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(card, name), content, 0o600))
		watchUntil(t, card, 1, "--kind=person")
		latest, err := swarm.Connect(inprocess.Alpha1).ListJobs(t.Context(), 1)
		require.NoError(t, err)
		confirmed := make(chan struct{})
		swarm.CallOnLoop(func() {
			final, err := jobs.Find(latest[0].ID)
			assert.NoError(t, err)
			jobs.handler(final, job.Correction{State: job.Corrected, Drone: mesh.DroneID(1), Output: output}, func() { close(confirmed) })
		})
		<-confirmed
		if repeated := watchUntil(t, card, 1, "--kind=person")[0]; name == "empty.jpg" {
			require.Equal(t, []any{latest[0].ID, client.FindingPeople}, []any{repeated.ID, repeated.Finding})
		}
	}
}

func TestVideoFollowsACorrectionThatArrivesDuringItsScan(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	jobs := &doubtingJobs{}
	swarm := inprocess.Start(t, inprocess.Options{Adapt: func(member *service.Member) {
		if member.ID == mesh.HandheldID(0) {
			jobs.Jobs, member.Jobs = member.Jobs, jobs
		}
	}})
	selectSwarm(t, swarm)
	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "a.mp4")
	require.NoError(t, os.WriteFile(path, samplevideo.EncodeFlight(t, "empty.jpg"), 0o600))
	var frameCount atomic.Int32
	observeFrames(t, swarm, func(string, string) {
		if frameCount.Add(1) != 2 { // with --parallel=1, the command then has the first frame's result
			return
		}
		first, err := swarm.Connect(inprocess.Alpha1).ListJobs(t.Context(), 1)
		assert.NoError(t, err)
		confirmed := make(chan struct{})
		swarm.CallOnLoop(func() {
			final, err := jobs.Find(first[0].ID)
			assert.NoError(t, err)
			jobs.handler(final, job.Correction{State: job.Corrected, Drone: mesh.DroneID(1), Output: output}, func() { close(confirmed) })
		})
		<-confirmed
	})
	var result struct{ Video client.Scan }
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "submit", "--json", "--allow-late", "--parallel=1", path)), &result))
	require.EqualValues(t, executor.VerdictPeopleFound, result.Video.Verdict)
}
