package camera

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestDirectorySubmitsEachCompleteFileOnceAndTheNewestFirst(t *testing.T) {
	var names []string
	var refusal error
	directory := &Directory{Path: filepath.Join(t.TempDir(), "DCIM"), Logger: slog.New(slog.DiscardHandler), Submit: func(_ context.Context, image Image) error {
		if refusal == nil {
			names = append(names, image.Name)
		}
		return refusal
	}}
	directory.IsSubmitted = func(context.Context, Digest) (bool, error) { return false, nil }
	directory.Segments = newTestCamera(t)
	pollDirectory := func() (err error) {
		for range 5 {
			directory.nextListing = time.Time{}
			err = directory.SubmitFiles(t.Context())
		}
		return err
	}
	writeImage := func(name string, content []byte, age time.Duration) {
		path := filepath.Join(directory.Path, name)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
	require.ErrorContains(t, pollDirectory(), "expected a directory")
	require.NoError(t, os.Mkdir(directory.Path, 0o700))
	writeImage("a-old.jpg", sampledata.PersonImage, time.Hour)
	writeImage("b-new.JPG", sampledata.PersonImage, time.Minute)
	writeImage("stalled.jpg", sampledata.PersonImage[:5000], 0)
	writeImage("notes.txt", []byte("text"), 0)
	refusal = errors.New("too many open jobs")
	require.ErrorContains(t, pollDirectory(), "2 files wait")
	refusal = nil
	require.NoError(t, pollDirectory())
	require.Equal(t, []string{"b-new.JPG", "a-old.jpg"}, names)
	writeImage("stalled.jpg", sampledata.PersonImage, 0)
	require.NoError(t, pollDirectory())
	require.Equal(t, []string{"stalled.jpg"}, names[2:])
}

func TestImageGetsThePoseOfItsExposure(t *testing.T) {
	origin, start := geo.Origin{Latitude: 10, Longitude: 20}, time.Unix(1000, 0)
	history := &PoseHistory{Mount: Mount{HorizontalFOVDegrees: 40, PitchDegrees: new(-90.0), DelayMS: new(0)}}
	rolledRight := autopilot.Pose{HeightM: 100, Attitude: new(geo.NewRotation(0, 0, math.Pi/4))}
	for index := range 100 { // north at 20 m/s
		latitude, longitude := origin.Unproject(geo.Point{Y: 2 * float64(index)})
		history.AddSample(start.Add(time.Duration(index)*SampleInterval), thermal.Position{Latitude: latitude, Longitude: longitude}, rolledRight)
	}
	camera := history.FindCamera(start.Add(5*time.Second), 0, 0)
	center := camera.Locate(0, 0)
	require.Less(t, origin.Project(center.Latitude, center.Longitude).Distance(geo.Point{X: -100, Y: 100}), 0.5)
	require.InDelta(t, 10, camera.PositionErrorM, 0.5)
	require.Nil(t, history.FindCamera(start.Add(-time.Second), 0, 0))
	require.Nil(t, history.FindCamera(start.Add(11*time.Second), 0, 0))

	history.Mount.PitchDegrees = nil // the camera is on a gimbal, which is silent
	history.AddSample(start.Add(-time.Hour), thermal.Position(origin), rolledRight)
	require.Nil(t, history.FindCamera(start.Add(-time.Hour), 0, 0).Pose)
	require.Nil(t, history.FindCamera(start.Add(5*time.Second), 0, 0), "the clock was set back")
}
