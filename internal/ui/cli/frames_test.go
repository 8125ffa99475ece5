package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// footprintRecorder keeps the quality and the outline of each footprint that a handheld sends.
type footprintRecorder struct {
	service.Messages
	footprints *sync.Map
}

func (r footprintRecorder) Send(request message.Request) (message.Status, error) {
	var coverage client.Coverage
	if request.ContentType == client.ContentTypeCoverage && json.Unmarshal(request.Body, &coverage) == nil {
		for _, scan := range coverage.Scans {
			r.footprints.Store(fmt.Sprint(scan.Quality, scan.DetectionCount, scan.Footprint), scan.JobID)
		}
	}
	return r.Messages.Send(request)
}

// awaitIncident returns the reports of the jobs of batch, as the command post has received them, as one incident.
func awaitIncident(t *testing.T, swarm *inprocess.Swarm, batch string) (incident fold.Incident) {
	reportedJobs := slices.DeleteFunc(listJobs(t, swarm), func(job client.Job) bool { return job.Batch != batch || job.Report == nil })
	require.NotEmpty(t, reportedJobs)
	for delivery, err := range swarm.Connect(inprocess.CommandPost).FollowInbox(inprocess.NewContext(t), 0) {
		require.NoError(t, err)
		var sighting fold.Sighting
		if delivery.ContentType == client.ContentTypeSurvivor && json.Unmarshal(delivery.Data, &sighting) == nil && sighting.Batch == batch {
			incident.Sightings = append(incident.Sightings, sighting)
		}
		if len(incident.Sightings) == len(reportedJobs) {
			break
		}
	}
	return incident
}

func TestFramesGiveTheSamePeopleAndGroundAsFilesAsOneFileAndAsAVideo(t *testing.T) {
	if delegateToChildProcess(t) {
		return
	}
	random, directory := rand.New(rand.NewPCG(631, 0)), t.TempDir()
	writeFile := func(name string, content []byte) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	writeFile("video/flight.mp4", samplevideo.EncodeFlight(t, "person.jpg", "-t", fmt.Sprint(5+3*random.Float64())))
	var frames [][]byte
	reader := video.Reader{Source: filepath.Join(directory, "video/flight.mp4"), OnGap: func(video.Gap) {}, OnFrame: func(frame video.Frame) { frames = append(frames, frame.JPEG) }}
	_, err := reader.ReadFrames(t.Context())
	require.NoError(t, err)
	random.Shuffle(len(frames), func(a, b int) { frames[a], frames[b] = frames[b], frames[a] })
	for index, frame := range frames {
		writeFile(fmt.Sprintf("files/%d.jpg", index), frame)
	}
	writeFile("file/flight.mjpeg", slices.Concat(frames...))

	var footprints sync.Map
	swarm := startScanningSwarm(t, inprocess.Options{Adapt: func(member *service.Member) { member.Messages = footprintRecorder{member.Messages, &footprints} }})
	groundByForm := map[string][]string{}
	for _, form := range []string{"files", "file", "video"} {
		footprints.Clear()
		featureCounts := countFeatures([]byte(runCommand(t, 0, "submit", "--allow-late", "--format=geojson", "--batch", form, filepath.Join(directory, form))))
		incident := awaitIncident(t, swarm, form)
		people := incident.ListPeople()
		require.Len(t, people, 1, form)
		require.InDelta(t, 0, samplevideo.Origin.Project(people[0].Position.Latitude, people[0].Position.Longitude).Distance(geo.Point{X: 640 * samplevideo.MetersPerPixel}), 5, form)
		if form != "files" {
			require.Equal(t, 1, featureCounts["person"], form)
		}
		require.Eventually(t, func() bool {
			groundByForm[form] = nil
			for footprint := range footprints.Range {
				groundByForm[form] = append(groundByForm[form], footprint.(string))
			}
			return len(groundByForm[form]) == featureCounts["footprint"]
		}, inprocess.Timeout, 10*time.Millisecond, form)
		require.GreaterOrEqual(t, len(groundByForm[form]), len(frames))
		require.ElementsMatch(t, groundByForm["files"], groundByForm[form], form)
	}
}

func TestPersonWithoutAGroundPositionHasTheCameraOfTheirOwnFrame(t *testing.T) {
	swarm, _ := startSwarm(t)
	first := bytes.ReplaceAll(addCamera(sampledata.PersonImage, 50), []byte("Gimbal"), []byte("Unused"))
	path := filepath.Join(t.TempDir(), "flight.mjpeg")
	require.NoError(t, os.WriteFile(path, slices.Concat(first, bytes.Replace(first, []byte("10.001"), []byte("10.021"), 1), sampledata.PersonImage), 0o600))
	var table struct {
		Features []struct {
			Geometry *struct{ Coordinates [2]float64 }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "submit", "--allow-late", "--format=geojson", "--batch=a", path)), &table))
	require.Len(t, table.Features, 4)
	incident := awaitIncident(t, swarm, "a")
	people := incident.ListPeople()
	for frame, expectedLatitude := range []float64{10.001, 10.021} {
		position, source := people[frame].GetBestPosition()
		require.Equal(t, []any{expectedLatitude, expectedLatitude, client.PositionSourceImage}, []any{table.Features[1+frame].Geometry.Coordinates[1], position.Latitude, source})
	}
	position, _ := people[2].GetBestPosition()
	require.Nil(t, position)
	require.Nil(t, table.Features[3].Geometry)
}
