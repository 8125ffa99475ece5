package geo

import "math"

// Rotation is a unit quaternion.
type Rotation struct{ W, X, Y, Z float64 }

// NewRotation returns the rotation about the Z, the new Y and the new X axis by the angles, in radians.
func NewRotation(yaw, pitch, roll float64) Rotation {
	return Rotation{W: math.Cos(yaw / 2), Z: math.Sin(yaw / 2)}.
		Compose(Rotation{W: math.Cos(pitch / 2), Y: math.Sin(pitch / 2)}).
		Compose(Rotation{W: math.Cos(roll / 2), X: math.Sin(roll / 2)})
}

// Compose returns r followed by next, which is relative to the axes that r yields.
func (r Rotation) Compose(next Rotation) Rotation {
	return Rotation{
		W: r.W*next.W - r.X*next.X - r.Y*next.Y - r.Z*next.Z,
		X: r.W*next.X + r.X*next.W + r.Y*next.Z - r.Z*next.Y,
		Y: r.W*next.Y - r.X*next.Z + r.Y*next.W + r.Z*next.X,
		Z: r.W*next.Z + r.X*next.Y - r.Y*next.X + r.Z*next.W,
	}
}

// MeasureAngle returns the angle of the rotation from r to other, in radians.
func (r Rotation) MeasureAngle(other Rotation) float64 {
	return 2 * math.Acos(min(math.Abs(r.W*other.W+r.X*other.X+r.Y*other.Y+r.Z*other.Z), 1))
}

// GetAngles is the inverse of NewRotation. It works from the sum and the difference of yaw and roll, which
// stays exact for a camera that looks straight down, where only their sum is defined.
func (r Rotation) GetAngles() (yaw, pitch, roll float64) {
	halfSum, halfDifference := math.Atan2(r.Z+r.X, r.W-r.Y), math.Atan2(r.Z-r.X, r.W+r.Y)
	pitch = 2*math.Atan2(math.Hypot(r.Z-r.X, r.W+r.Y), math.Hypot(r.Z+r.X, r.W-r.Y)) - math.Pi/2
	return math.Remainder(halfSum+halfDifference, 2*math.Pi), pitch, math.Remainder(halfSum-halfDifference, 2*math.Pi)
}
