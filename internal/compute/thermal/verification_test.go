package thermal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// describeCamera returns the camera of a file at a height of 60 m that has values.
func describeCamera(values map[string]string, fixTime time.Time) *Camera {
	values["RelativeAltitude"], values["FocalLengthIn35mmFormat"] = "60", "40"
	frame := &Frame{Width: 640, Height: 512}
	(&metadata{values: values, position: &Position{10, 20}, gpsTime: fixTime}).describeFrame(frame)
	return frame.Camera
}

func formatAngles(yaw, pitch, roll, heading string) map[string]string {
	return map[string]string{"GimbalYawDegree": yaw, "GimbalPitchDegree": pitch, "GimbalRollDegree": roll, "FlightYawDegree": heading}
}

func measureDistance(a, b *GroundPosition) float64 {
	return geo.Origin{Latitude: a.Latitude, Longitude: a.Longitude}.Project(b.Latitude, b.Longitude).Length()
}

func TestUncertaintyCoversAGimbalYawThatDisagreesWithTheHeading(t *testing.T) {
	random := rand.New(rand.NewPCG(415, 1))
	for range 1000 {
		actual := Camera{Position: Position{10, 20}, HeightM: 60, FocalLength: 1.2, Pose: &Pose{Yaw: 360*random.Float64() - 180, Pitch: -30 - 60*random.Float64()}}
		stated := actual
		stated.Pose = &Pose{Yaw: actual.Pose.Yaw + 20*random.NormFloat64(), Pitch: actual.Pose.Pitch}
		stated.CheckHeading(actual.Pose.Yaw)
		right, down := random.Float64()-0.5, 0.8*(random.Float64()-0.5)
		position := stated.Locate(right, down)
		require.LessOrEqual(t, measureDistance(position, actual.Locate(right, down)), position.UncertaintyM)
	}
}

func TestFileIsUnverifiedIfItsAnglesOrTimesDisagree(t *testing.T) {
	fixTime := time.Date(2026, 5, 4, 3, 2, 1, 0, time.UTC)
	withValues := func(pairs ...string) map[string]string {
		values := formatAngles("0", "-90", "0", "0")
		for index := 0; index < len(pairs); index += 2 {
			values[pairs[index]] = pairs[index+1]
		}
		return values
	}
	withTarget := func(latitude string) map[string]string {
		return withValues("LRFStatus", "Normal", "LRFTargetDistance", "60", "LRFTargetLon", "20", "LRFTargetLat", latitude)
	}
	for name, test := range map[string]struct {
		values          map[string]string
		reasons         []string
		minUncertaintyM float64
	}{
		"equal yaws":          {formatAngles("179", "-30", "0", "-178"), nil, 0},
		"no heading":          {formatAngles("90", "-30", "0", ""), nil, 0},
		"half a turn in both": {formatAngles("-170", "-90", "180", "10"), nil, 0},
		"half a turn in yaw":  {formatAngles("-170", "-30", "0", "10"), []string{reasonHeading}, 208},
		"offset":              {formatAngles("-25", "-30", "0", "0"), []string{reasonHeading}, 45},
		"fix in another zone": {withValues("DateTimeOriginal", "2026:05:04 08:47:02"), nil, 0},
		"old fix":             {withValues("DateTimeOriginal", "2026:05:04 05:02:31"), []string{reasonFixAge}, 600},
		"target on the axis":  {withTarget("10.00001"), nil, 0},
		"target off the axis": {withTarget("10.001"), []string{reasonLaser}, 110},
	} {
		camera := describeCamera(test.values, fixTime)
		require.Equal(t, test.reasons, camera.Unverified, name)
		require.Greater(t, camera.Locate(0, 0).UncertaintyM, test.minUncertaintyM, name)
	}
}

func TestPlaceholderAnglesGiveNoGroundPosition(t *testing.T) {
	for _, pitch := range []string{"+0.00", "-900"} {
		require.Nil(t, describeCamera(formatAngles("+0.00", pitch, "+0.00", "+0.00"), time.Time{}).Locate(0, 0.3), pitch)
	}
}

func TestDirectionFromAnotherPositionIsUnverified(t *testing.T) {
	file, autopilot := &Camera{Position: Position{10, 20}}, &Camera{Position: Position{10.001, 20}, Pose: &Pose{Pitch: -90}, HeightM: 60}
	filled := file.FillFrom(autopilot)
	require.Equal(t, []string{reasonSources}, filled.Unverified)
	require.Greater(t, filled.Locate(0, 0).UncertaintyM, 110.0)
}
