package clips_test

import (
	"testing"
	"time"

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

// correctedJobs exposes the handler of the drones' corrections.
type correctedJobs struct {
	service.Jobs
	handler func(job.Status, job.Correction, func())
}

func (j *correctedJobs) HandleCorrections(handler func(job.Status, job.Correction, func())) {
	j.handler = handler
}

func (j *correctedJobs) adaptMember(member *service.Member) {
	if member.ID == mesh.HandheldID(0) {
		j.Jobs, member.Jobs = member.Jobs, j
	}
}

// correctFrame sends correction for the newest job, and waits for its confirmation.
func (j *correctedJobs) correctFrame(t *testing.T, f *fixture, correction job.Correction) {
	var frame job.Status
	require.NoError(t, f.user.VisitJobs(t.Context(), client.JobQuery{}, func(current service.Job) bool {
		frame = current.Status
		return false
	}))
	confirmed := make(chan struct{})
	f.CallOnLoop(func() { j.handler(frame, correction, func() { close(confirmed) }) })
	select {
	case <-confirmed:
	case <-time.After(inprocess.Timeout):
		require.Fail(t, "the correction is not confirmed", "state %d", correction.State)
	}
}

func TestFinishedVideoFollowsTheCorrectionsOfItsFrames(t *testing.T) {
	jobs := &correctedJobs{}
	f := newFixture(t, inprocess.Options{Adapt: jobs.adaptMember})
	f.clip = samplevideo.EncodeFlight(t, "empty.jpg")
	library, closeLibrary := f.openLibrary()
	requireFinding := func(id string, expected client.Finding) client.Video {
		finished, err := library.AwaitVideo(t.Context(), f.user, id, 2*time.Minute)
		require.NoError(t, err)
		require.Equal(t, expected, finished.Finding, finished.Summary)
		require.Contains(t, library.ListVideos(f.user), finished)
		return finished
	}
	id := f.uploadClip(library)
	requireFinding(id, client.FindingNobody)
	output, err := executor.Execute(t.Context(), executor.KindPerson, sampledata.PersonImage)
	require.NoError(t, err)

	for _, step := range []struct {
		correction job.Correction
		expected   client.Finding
	}{
		{job.Correction{State: job.Doubted}, client.FindingNotScanned},
		{job.Correction{State: job.Corrected, Output: output}, client.FindingPeople},
	} {
		jobs.correctFrame(t, f, step.correction)
		assert.Equal(t, string(executor.VerdictInconclusive), requireFinding(id, step.expected).Result.Verdict)
		closeLibrary()
		f.Restart()
		f.user.Handheld = f.GetHandheld(inprocess.Alpha1)
		library, closeLibrary = f.openLibrary()
		requireFinding(id, step.expected)
	}
	requireFinding(f.uploadClip(library), client.FindingNobody) // a second upload has jobs of its own
}

func TestVideoInDoubtLacksTheWarningThatOnlyTheResolutionIsUnknown(t *testing.T) {
	jobs := &correctedJobs{}
	f := newFixture(t, inprocess.Options{Adapt: jobs.adaptMember})
	f.clip = samplevideo.EncodeFlight(t, "empty.jpg", "-sn")
	library, _ := f.openLibrary()
	id := f.uploadClip(library)
	listWarnings := func() []string {
		finished, err := library.AwaitVideo(t.Context(), f.user, id, 2*time.Minute)
		require.NoError(t, err)
		return finished.Result.Warnings
	}
	require.Contains(t, listWarnings(), executor.UnknownResolutionText)
	jobs.correctFrame(t, f, job.Correction{State: job.Doubted})
	require.NotContains(t, listWarnings(), executor.UnknownResolutionText)
}
