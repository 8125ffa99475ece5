package geo

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnglesGiveTheSameRotationEvenStraightDown(t *testing.T) {
	for _, pitch := range []float64{-math.Pi / 2, -1.5707, -0.7, 0, 1} {
		for _, yaw := range []float64{-3, 0, 1, 5} {
			expected := NewRotation(yaw, pitch, 0.3)
			actualYaw, actualPitch, actualRoll := expected.GetAngles()
			actual := NewRotation(actualYaw, actualPitch, actualRoll)
			require.InDelta(t, pitch, actualPitch, 1e-9)
			require.InDelta(t, 1, math.Abs(actual.W*expected.W+actual.X*expected.X+actual.Y*expected.Y+actual.Z*expected.Z), 1e-12)
		}
	}
}
