package clips_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestVideoThatIsStoppedAfterARestartListsThePeopleOfItsEarlierPass(t *testing.T) {
	f := newFixture(t, inprocess.Options{})
	id := f.storeUnscannedClip("-i", "empty.jpg", "-crf", "8", "a.mp4")
	earlier, err := f.Connect(inprocess.Alpha1).RunJob(t.Context(), client.JobRequest{
		Input: sampledata.PersonImage, Name: "clip#t=0.6", Batch: "flight", AllowLate: true, IdempotencyKey: "video/" + id + "/person/false/000000600/0123",
	})
	require.NoError(t, err)
	t.Setenv("PATH", t.TempDir()) // without ffmpeg, the new pass reaches no frame
	library, _ := f.openLibrary()
	require.NoError(t, library.StopVideo(f.user, id))
	stopped, err := library.AwaitVideo(t.Context(), f.user, id, time.Minute)
	require.NoError(t, err)
	require.Equal(t, client.FindingPeople, stopped.Finding)
	require.Equal(t, earlier.ID, stopped.Result.Detections[0].Track.JobID)
	require.NotEmpty(t, stopped.Gaps)
}
