package thermal

import (
	"cmp"
	"math"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// The assumed errors, each at about two standard deviations.
const (
	gpsErrorM = 5
	// A gimbal's yaw comes from a compass.
	yawError, pitchError = 5 * math.Pi / 180, 1 * math.Pi / 180
	// The ground may lie higher or lower than the takeoff point, and slopes from a laser-ranged point.
	takeoffHeightErrorM, laserHeightErrorM = 10, 1
	slopeError                             = 0.15
	focalLengthError                       = 0.05

	// minDepression excludes rays so near the horizon that any distance would be a guess.
	minDepression = 3 * math.Pi / 180
	// wideFocalLength, in frame widths, gives 64 degrees across: wider than drones' thermal lenses.
	wideFocalLength = 0.8
	// assumedFocalLength stands for an unknown lens. It puts a point midway between its positions by the widest and the longest lens.
	assumedFocalLength = 2 * wideFocalLength
)

// Locate returns the ground position of the point that is right and down of the frame's center, both
// in widths of the frame. It takes the ground as level, at the laser target or else at the takeoff
// point's height. It returns nil if c, which may be nil, does not suffice, or if one of c.OtherPoses misses the ground.
func (c *Camera) Locate(right, down float64) *GroundPosition {
	if c == nil {
		return nil
	}
	position := c.locateByPose(right, down)
	if position == nil || c.Pose == nil {
		return position
	}
	for _, view := range c.listViews()[1:] {
		other := view.locateByPose(right, down)
		if other == nil {
			return nil
		}
		distanceM := geo.Origin{Latitude: position.Latitude, Longitude: position.Longitude}.Project(other.Latitude, other.Longitude).Length()
		position.UncertaintyM = max(position.UncertaintyM, math.Ceil(distanceM+other.UncertaintyM))
	}
	return position
}

// locateByPose is Locate without c.OtherPoses.
func (c *Camera) locateByPose(right, down float64) *GroundPosition {
	if c.Pose == nil || c.castRay(right, down).getDepression() < minDepression {
		return c.locateNearTarget(right, down)
	}
	ray, plane := c.castRay(right, down), c.getGroundPlane()
	if plane.heightM <= 0 {
		return c.locateNearTarget(right, down)
	}
	offset, depression := ray.intersectGround(plane.heightM), ray.getDepression()
	zoomError := focalLengthError
	switch {
	case c.FocalLength == 0:
		zoomError = assumedFocalLength/wideFocalLength - 1
	case c.IsZoomed:
		zoomError = 0.5
	}
	lensErrorM := 0.0
	for _, scale := range []float64{1 - zoomError, 1 + zoomError} {
		extreme := c.castRay(right*scale, down*scale)
		extreme.down = max(extreme.down, extreme.horizontal.Length()*math.Tan(minDepression/2))
		lensErrorM = max(lensErrorM, offset.Distance(extreme.intersectGround(plane.heightM)))
	}
	// The laser may have hit a tree or a roof, with the ground as low as the takeoff point.
	obstacleErrorM := offset.Distance(ray.intersectGround(max(plane.heightM, c.HeightM)))
	// An error of the ray's direction moves its end by this many meters per radian.
	stretchM := plane.heightM / (math.Sin(depression) * math.Sin(depression))
	sumOfSquares := 0.0
	for _, errorM := range []float64{
		gpsErrorM, yawError * offset.Length(), pitchError * stretchM,
		lensErrorM, obstacleErrorM,
		math.Hypot(plane.heightErrorM, slopeError*offset.Distance(plane.anchorOffset)) / math.Tan(depression),
	} {
		sumOfSquares += errorM * errorM
	}
	return newGroundPosition(plane.anchor, offset.Sub(plane.anchorOffset), c.PositionErrorM+math.Sqrt(sumOfSquares))
}

// ExplainMissingPosition returns why Locate returned nil.
func (c *Camera) ExplainMissingPosition() string {
	switch {
	case c.Pose == nil:
		return "the camera's direction is unknown"
	case c.HeightM == 0:
		return "the camera's height above the ground is unknown"
	case c.HeightM < 0:
		return "the camera was below its takeoff point, so its height above the ground is unknown"
	}
	return "the detection is near or above the horizon"
}

// groundPlane is level ground heightM below the camera. Its point anchor lies at anchorOffset from the camera.
type groundPlane struct {
	anchor                Position
	anchorOffset          geo.Point
	heightM, heightErrorM float64
}

// getGroundPlane requires a Pose. The heightM of its result is not positive if the ground is unknown.
func (c *Camera) getGroundPlane() groundPlane {
	if c.Target == nil {
		return groundPlane{c.Position, geo.Point{}, c.HeightM, takeoffHeightErrorM}
	}
	axis := c.castRay(0, 0)
	if axis.getDepression() < minDepression {
		return groundPlane{}
	}
	heightM := c.Target.DistanceM * math.Sin(axis.getDepression())
	return groundPlane{c.Target.Position, axis.intersectGround(heightM), heightM, laserHeightErrorM}
}

// locateNearTarget returns the laser target itself, with an uncertainty that reaches the point even in an oblique view.
func (c *Camera) locateNearTarget(right, down float64) *GroundPosition {
	const obliqueFactor = 3
	if c.Target == nil {
		return nil
	}
	angle := math.Hypot(right, down) / max(c.FocalLength, wideFocalLength)
	distanceM := max(c.Target.DistanceM, c.HeightM)
	obstacleErrorM := obliqueFactor * (distanceM - c.Target.DistanceM)
	return newGroundPosition(c.Target.Position, geo.Point{}, gpsErrorM+c.PositionErrorM+obstacleErrorM+distanceM*(yawError+obliqueFactor*angle))
}

func newGroundPosition(anchor Position, offset geo.Point, uncertaintyM float64) *GroundPosition {
	position, isValid := displacePosition(anchor, offset)
	if !isValid || !(uncertaintyM < math.MaxInt32) {
		return nil
	}
	return &GroundPosition{position.Latitude, position.Longitude, math.Ceil(uncertaintyM)}
}

// displacePosition rounds to about a decimeter, since further digits would only cost airtime.
func displacePosition(anchor Position, offset geo.Point) (position Position, isValid bool) {
	latitude, longitude := geo.Origin(anchor).Unproject(offset)
	return Position{math.Round(latitude*1e6) / 1e6, math.Round(longitude*1e6) / 1e6}, geo.ValidateCoordinate(latitude, longitude) == nil
}

// ray is a direction, by its eastward and northward part and its downward part.
type ray struct {
	horizontal geo.Point
	down       float64
}

func (r ray) getDepression() float64 { return math.Atan2(r.down, r.horizontal.Length()) }

func (r ray) intersectGround(heightM float64) geo.Point { return r.horizontal.Scale(heightM / r.down) }

func (c *Camera) castRay(right, down float64) ray {
	rotate := func(x, y, degrees float64) (float64, float64) {
		sine, cosine := math.Sincos(degrees * math.Pi / 180)
		return x*cosine - y*sine, x*sine + y*cosine
	}
	right, down = rotate(right, down, c.Pose.Roll)
	down, forward := rotate(down, cmp.Or(c.FocalLength, assumedFocalLength), c.Pose.Pitch)
	north, east := rotate(forward, right, c.Pose.Yaw)
	return ray{geo.Point{X: east, Y: north}, down}
}

// MaxMatchDistanceM bounds GetMatchDistance. It prefers a duplicate finding to hiding a second person behind a vague position.
const MaxMatchDistanceM = 25.0

// GetMatchDistance returns the distance in meters within which detections in two images are one person.
func GetMatchDistance(uncertaintyM, otherUncertaintyM float64) float64 {
	const minMatchDistanceM = 3
	return min(max(minMatchDistanceM, math.Hypot(uncertaintyM, otherUncertaintyM)), MaxMatchDistanceM)
}
