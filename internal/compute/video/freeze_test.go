package video

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func TestUnknownDelayHidesNoFreezeButAPoorFixExplainsADrift(t *testing.T) {
	var means thumbnail
	for row := range thumbnailSide {
		for column := range thumbnailSide {
			means[row][column] = float64((row*row + 7*column*column) % 251)
		}
	}
	for timingErrorM, isFrozen := range map[float64]bool{45: true, 0: false} {
		var detector freezeDetector
		for _, eastM := range []float64{0, 20} {
			camera := &thermal.Camera{Pose: &thermal.Pose{Pitch: -90}, HeightM: 40, FocalLength: 1.2, PositionErrorM: 45, TimingErrorM: timingErrorM}
			camera.Latitude, camera.Longitude = samplevideo.Origin.Unproject(geo.Point{X: eastM})
			detector.addView(view{texture: &means, camera: camera}, &means)
		}
		require.Equal(t, isFrozen, detector.isFrozen, "TimingErrorM is %v", timingErrorM)
	}
}
