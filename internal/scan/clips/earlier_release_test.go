package clips_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestFrameThatAnEarlierReleaseHasReportedGetsNoSecondJob(t *testing.T) {
	samplevideo.RunInParallel(t)
	f, directory := newFixture(t, inprocess.Options{}), "earlier"
	handheld := f.Connect(inprocess.Alpha1)
	earlier, err := handheld.RunJob(t.Context(), client.JobRequest{
		Input: sampledata.PersonImage, Name: "clip#t=0.0", Batch: "flight", AllowLate: true, IdempotencyKey: fmt.Sprintf("video/%s/person/false/%09d/0123", directory, 0),
	})
	require.NoError(t, err)
	record, err := json.Marshal(client.Video{ID: directory, State: client.VideoScanning, Kind: "person", Name: "clip", Batch: "flight"})
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, directory), 0o700))
	for name, content := range map[string][]byte{"record.json": record, "clip": samplevideo.EncodeFlight(t, "person.jpg", "-t", "1")} {
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, directory, name), content, 0o600))
	}
	library, _ := f.openLibrary()
	f.requirePeople(library, directory)
	jobs, err := handheld.ListJobs(t.Context(), client.MaxPageLimit)
	require.NoError(t, err)
	for _, listed := range jobs {
		require.Equal(t, listed.ID == earlier.ID, listed.Name == earlier.Name)
	}
}
