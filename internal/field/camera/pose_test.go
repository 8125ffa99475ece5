package camera

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
)

func TestUncertaintyCoversTheDelayOfTelemetry(t *testing.T) {
	var history PoseHistory
	now := time.Unix(1000, 0)
	history.AddSample(now, thermal.Position{Latitude: 47, Longitude: 8}, autopilot.Pose{SpeedMPS: 10, Delay: time.Second})
	require.InDelta(t, 15, history.FindCamera(now, 0, 0).PositionErrorM, 0.01)
}
