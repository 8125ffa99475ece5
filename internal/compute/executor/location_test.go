package executor

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

// The test files were taken here, and look north and 45 degrees down at a person in their center.
var cameraPosition = thermal.Position{Latitude: 10, Longitude: 20}

func measureErrorM(position *thermal.GroundPosition) float64 {
	return geo.Origin(cameraPosition).Project(position.Latitude, position.Longitude).Distance(geo.Point{Y: 100})
}

func TestCameraFilesGiveAPositionOrTheReason(t *testing.T) {
	require.Equal(t, &cameraPosition, scanLocalAndPrepared(t, readTestFile(t, "gps-pointer-type-13.tiff")).Position)

	autel := scanLocalAndPrepared(t, readTestFile(t, "autel-gimbal-xmp.jpg"))
	require.Less(t, measureErrorM(autel.Detections[0].Position), 1.0)
	require.NotEmpty(t, autel.Footprints)
	require.NotContains(t, fmt.Sprint(autel.Warnings), unlocatedWarningPrefix)

	obstructed := scanLocalAndPrepared(t, readTestFile(t, "laser-on-obstacle.jpg"))
	require.Greater(t, obstructed.Detections[0].Position.UncertaintyM, measureErrorM(obstructed.Detections[0].Position))
	require.Empty(t, obstructed.Footprints)

	belowTakeoff := scanLocalAndPrepared(t, readTestFile(t, "below-takeoff.jpg"))
	require.Nil(t, belowTakeoff.Detections[0].Position)
	require.Contains(t, fmt.Sprint(belowTakeoff.Warnings), "no ground position: the camera was below its takeoff point")
}

func TestSuppliedCameraLocatesDetections(t *testing.T) {
	camera := &thermal.Camera{Position: cameraPosition, Pose: &thermal.Pose{Pitch: -45}, HeightM: 100, FocalLength: thermal.ComputeFocalLength(45)}
	capturedAt := time.Date(2026, 5, 4, 3, 2, 1, 0, time.FixedZone("", 7200))
	for _, file := range [][]byte{sampledata.PersonImage, encodePicture(t, "png", loadPersonPicture(t)), readTestFile(t, "below-takeoff.jpg")} {
		result := scanPrepared(t, file, PrepareOptions{Camera: camera, CapturedAt: capturedAt})
		require.Less(t, measureErrorM(result.Detections[0].Position), 1.0)
		require.Equal(t, capturedAt.UTC(), result.CapturedAt)
		require.NotEmpty(t, result.Footprints)
		require.NotContains(t, fmt.Sprint(result.Warnings), unlocatedWarningPrefix)
	}
	camera.HeightM = math.NaN()
	prepared, err := Prepare(t.Context(), KindPerson, sampledata.PersonImage, PrepareOptions{Camera: camera})
	require.NoError(t, err)
	_, err = Execute(t.Context(), KindPerson, prepared.Input)
	require.ErrorContains(t, err, "camera height is NaN")
}
