package thermal

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

const (
	// maxSpeedMPS converts the age of a GPS fix to a distance. It is the top speed of DJI's thermal drones.
	maxSpeedMPS = 23
	// maxFixAge allows for the whole seconds of a file's two times, and for a receiver that reports once a second.
	maxFixAge = 2 * time.Second
	// zoneOffsetStep divides the offset of every time zone.
	zoneOffsetStep = 15 * time.Minute

	// UnverifiedSubtitlesProperty is the XMP property of a video's frame whose position comes from a file that may be of another recording.
	UnverifiedSubtitlesProperty = "UnverifiedSubtitles"
	// VideoGapProperty is the XMP property of a video's frame that may not show the ground.
	VideoGapProperty = "VideoGap"
	// StaleViewProperty is the XMP property with the meters that the view has moved since the last whole picture of a video.
	StaleViewProperty = "StaleViewDistance"

	reasonHeading   = "the gimbal's yaw differs from the aircraft's heading, so the camera was turned or its compass is off"
	reasonLaser     = "the laser's target is not where the camera's position and angles put it"
	reasonFixAge    = "the time of the file's GPS fix differs from that of the exposure"
	reasonSubtitles = "the times of the .SRT file do not show that it is of this recording; if it is of another, the position is wrong by any distance"
	reasonStaleView = "the video is damaged, so the frame may repeat a part of an earlier picture"
	reasonSources   = "the file's position differs from the autopilot's at the time of the file"
)

// GetRotation returns the rotation of north-east-down axes that p describes.
func (p Pose) GetRotation() geo.Rotation {
	return geo.NewRotation(p.Yaw*math.Pi/180, p.Pitch*math.Pi/180, p.Roll*math.Pi/180)
}

// NewPose returns nil for angles that are missing or out of range, and for the zeros that a camera writes when it has no gimbal data.
func NewPose(yaw, pitch, roll float64) *Pose {
	if largest := max(math.Abs(yaw), math.Abs(pitch), math.Abs(roll)); !(largest > 0 && largest <= 360) {
		return nil
	}
	return &Pose{yaw, pitch, roll}
}

// AddReason appends reason to c.Unverified, unless that has it. It does not modify the slice of a copy of c.
func (c *Camera) AddReason(reason string) {
	if !slices.Contains(c.Unverified, reason) {
		c.Unverified = append(slices.Clip(c.Unverified), reason)
	}
}

// AddOtherPose records a direction that the camera may have had instead of c.Pose.
func (c *Camera) AddOtherPose(pose Pose, reason string) {
	c.OtherPoses = append(slices.Clip(c.OtherPoses), pose)
	c.AddReason(reason)
}

// CheckHeading compares the gimbal's yaw with the aircraft's heading, which may be NaN. No file says whether the gimbal was turned,
// and the yaw of one that faces forward can be off by tens of degrees.
func (c *Camera) CheckHeading(headingDegrees float64) {
	if c.Pose == nil || !(math.Abs(headingDegrees) <= 360) {
		return
	}
	// A camera that looks straight down may report half a turn in both roll and yaw.
	forward := Pose{Yaw: headingDegrees, Pitch: c.Pose.Pitch, Roll: math.Remainder(c.Pose.Roll, 180)}
	if forward.GetRotation().MeasureAngle(c.Pose.GetRotation()) > yawError {
		c.AddOtherPose(forward, reasonHeading)
	}
}

// SetGPSAccuracy sets c.PositionErrorM from a receiver's estimate of one standard deviation.
func (c *Camera) SetGPSAccuracy(accuracyM float64) { c.PositionErrorM = max(0, 2*accuracyM-gpsErrorM) }

// GetMaxPositionError returns c.PositionErrorM, or infinity if the position may be that of another recording.
func (c *Camera) GetMaxPositionError() (errorM float64) {
	if slices.Contains(c.Unverified, reasonSubtitles) {
		return math.Inf(1)
	}
	return c.PositionErrorM
}

// addPositionError records that two inputs disagree by errorM.
func (c *Camera) addPositionError(errorM float64, reason string) {
	c.PositionErrorM = max(c.PositionErrorM, math.Ceil(errorM))
	c.AddReason(reason)
}

// checkTarget compares the laser's target with the point at its distance along the camera's axis.
func (c *Camera) checkTarget() {
	if c.Target == nil || c.Pose == nil {
		return
	}
	axis := c.castRay(0, 0)
	expected := axis.horizontal.Scale(c.Target.DistanceM / math.Hypot(axis.horizontal.Length(), axis.down))
	if errorM := geo.Origin(c.Position).Project(c.Target.Latitude, c.Target.Longitude).Distance(expected); errorM > gpsErrorM+yawError*c.Target.DistanceM {
		c.addPositionError(errorM, reasonLaser)
	}
}

// checkFixTime compares the time of the GPS fix with the camera's clock, in any time zone. Either may be zero.
func (c *Camera) checkFixTime(fixTime, exposureTime time.Time) {
	if fixTime.IsZero() || exposureTime.IsZero() {
		return
	}
	difference := exposureTime.Sub(fixTime)
	if age := (difference - difference.Round(zoneOffsetStep)).Abs(); age > maxFixAge {
		c.addPositionError(maxSpeedMPS*age.Seconds(), reasonFixAge)
	}
}

// adoptErrors makes c, which takes a value from source, as unverified as source. Their positions must agree too.
func (c *Camera) adoptErrors(source *Camera) {
	c.PositionErrorM = max(c.PositionErrorM, source.PositionErrorM)
	for _, reason := range source.Unverified {
		c.AddReason(reason)
	}
	if errorM := geo.Origin(c.Position).Project(source.Latitude, source.Longitude).Length(); errorM > 2*gpsErrorM+source.PositionErrorM {
		c.addPositionError(errorM, reasonSources)
	}
}

// listViews returns c, which must have a Pose, and a camera for each of c.OtherPoses. The laser's target derives from c.Pose,
// so those have only its height.
func (c *Camera) listViews() []*Camera {
	views := []*Camera{c}
	for _, pose := range c.OtherPoses {
		view := *c
		view.Pose, view.OtherPoses, view.Target, view.HeightM = &pose, nil, nil, c.getGroundPlane().heightM
		views = append(views, &view)
	}
	return views
}
