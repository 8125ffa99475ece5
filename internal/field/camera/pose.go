package camera

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/field/autopilot"
)

const (
	// SampleInterval is how often PoseHistory.AddSample must be called.
	SampleInterval = 100 * time.Millisecond
	// maxSampleCount covers a flight, for the images that wait while the drone has no neighbor.
	maxSampleCount = int(time.Hour / SampleInterval)
	// maxSampleGap is how far the nearest sample may be from the time of an image.
	maxSampleGap = 500 * time.Millisecond
	// timingError is how much earlier than its stated time an image may have been taken.
	timingError = 500 * time.Millisecond
	// maxUnconfirmedAge is the age up to which a direction counts although no report follows it.
	maxUnconfirmedAge = 2 * SampleInterval

	radiansPerDegree = math.Pi / 180
)

// Mount describes what neither the camera's files nor its MAVLink messages say.
type Mount struct {
	HorizontalFOVDegrees float64 `yaml:"horizontal_fov_degrees"`
	// The angles of a camera without a gimbal are relative to the airframe. A pitch of -90 looks straight down.
	PitchDegrees *float64 `yaml:"pitch_degrees"`
	YawDegrees   float64  `yaml:"yaw_degrees"`
	// DelayMS is the time from an exposure to its file or frame.
	DelayMS int `yaml:"delay_ms"`
}

// Validate reports an out-of-range value.
func (m Mount) Validate() error {
	switch {
	case !(m.HorizontalFOVDegrees >= 0 && m.HorizontalFOVDegrees <= 170):
		return fmt.Errorf("camera_mount.horizontal_fov_degrees is %v, expected more than 0 and at most 170", m.HorizontalFOVDegrees)
	case m.PitchDegrees != nil && !(*m.PitchDegrees >= -90 && *m.PitchDegrees <= 0):
		return fmt.Errorf("camera_mount.pitch_degrees is %v, expected -90 (straight down) to 0 (forward)", *m.PitchDegrees)
	case !(math.Abs(m.YawDegrees) <= 360):
		return fmt.Errorf("camera_mount.yaw_degrees is %v, expected -360 to 360", m.YawDegrees)
	case m.DelayMS < 0 || m.DelayMS > 60_000:
		return fmt.Errorf("camera_mount.delay_ms is %d, expected 0 to 60000", m.DelayMS)
	}
	return nil
}

// IsFixed reports whether the camera is fixed to the airframe. Any gimbal then carries another camera.
func (m Mount) IsFixed() bool { return m.PitchDegrees != nil }

func (m Mount) getCaptureTime(deliveredAt time.Time) time.Time {
	return deliveredAt.Add(-time.Duration(m.DelayMS) * time.Millisecond)
}

// computePose returns the camera's angles, or nil if they would be a guess.
func (m Mount) computePose(vehicle autopilot.Pose) *thermal.Pose {
	var rotation *geo.Rotation
	switch {
	case !m.IsFixed():
		rotation = vehicle.Gimbal
	case vehicle.Attitude != nil:
		rotation = new(vehicle.Attitude.Compose(geo.NewRotation(m.YawDegrees*radiansPerDegree, *m.PitchDegrees*radiansPerDegree, 0)))
	}
	if rotation == nil {
		return nil
	}
	yaw, pitch, roll := rotation.GetAngles()
	return &thermal.Pose{Yaw: yaw / radiansPerDegree, Pitch: pitch / radiansPerDegree, Roll: roll / radiansPerDegree}
}

// PoseHistory remembers where the camera was and where it looked. It is safe for concurrent use.
type PoseHistory struct {
	Mount   Mount
	mutex   sync.Mutex
	samples []poseSample // in ascending time
	// repeatedSpans holds the times of the samples that a backward step of the wall clock has removed.
	repeatedSpans []timeSpan
}

type timeSpan struct{ start, end time.Time }

type poseSample struct {
	time     time.Time
	camera   thermal.Camera
	speedMPS float64
	// delay and age are those of autopilot.Pose.
	delay, age time.Duration
}

// AddSample records the present position and pose of the vehicle.
func (h *PoseHistory) AddSample(now time.Time, position thermal.Position, vehicle autopilot.Pose) {
	// Files have the time of day, so the samples must follow its jumps.
	sample := poseSample{now.Round(0), thermal.Camera{Position: position, HeightM: vehicle.HeightM, Pose: h.Mount.computePose(vehicle)}, vehicle.SpeedMPS, vehicle.Delay, vehicle.Age}
	if fovDegrees := cmp.Or(h.Mount.HorizontalFOVDegrees, vehicle.HorizontalFOVDegrees); fovDegrees > 0 {
		sample.camera.FocalLength = thermal.ComputeFocalLength(fovDegrees)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	end := h.findIndex(sample.time)
	if last := len(h.samples) - 1; last >= 0 && h.samples[last].time.After(sample.time) {
		h.repeatedSpans = append(h.repeatedSpans[max(0, len(h.repeatedSpans)+1-maxSampleCount):], timeSpan{h.samples[end].time, h.samples[last].time})
	}
	h.samples = append(h.samples[max(0, end+1-maxSampleCount):end], sample)
}

// isTimeRepeated reports whether an image that was delivered at deliveredAt may be from either side of a backward step of the wall clock.
func (h *PoseHistory) isTimeRepeated(deliveredAt time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.repeatedSpans, func(span timeSpan) bool {
		return span.start.Sub(deliveredAt) <= coarseTimeResolution && h.Mount.getCaptureTime(deliveredAt).Sub(span.end) <= coarseTimeResolution
	})
}

// GetPendingDelay returns how long the telemetry that has the camera's direction for an image delivered at deliveredAt may still be in transit.
// The caller must repeat the call after that time, until the result is zero.
func (h *PoseHistory) GetPendingDelay(deliveredAt time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	capturedAt := h.Mount.getCaptureTime(deliveredAt)
	index := h.findNearestIndex(capturedAt)
	if index < 0 || h.samples[index].camera.Pose == nil || h.samples[index].time.Sub(capturedAt).Abs() > maxSampleGap {
		return 0
	}
	delay, minPendingDelay := h.samples[index].delay, time.Duration(0)
	if last, isFound := h.findNextReport(capturedAt); !isFound && h.isCurrent(last) {
		minPendingDelay = SampleInterval / 2
	}
	return max(min(time.Until(capturedAt.Add(delay)), delay), minPendingDelay)
}

// isCurrent reports whether the sample at index is the latest one, is recent and has a direction. A report may then still follow.
func (h *PoseHistory) isCurrent(index int) bool {
	return index == len(h.samples)-1 && h.samples[index].camera.Pose != nil && time.Since(h.samples[index].time).Abs() <= maxSampleGap
}

// findNextReport returns the index of the first sample whose direction was sent at or after at. If the samples end, pause or
// lose the direction before that, it returns the index of the last one that it reached. There must be a sample.
func (h *PoseHistory) findNextReport(at time.Time) (index int, isFound bool) {
	for index = max(h.findIndex(at)-1, 0); ; index++ {
		sample := h.samples[index]
		switch {
		case sample.camera.Pose == nil && !sample.time.Before(at):
			return index, false
		case !sample.time.Add(-sample.age - sample.delay).Before(at):
			return index, true
		case index == len(h.samples)-1 || h.samples[index+1].time.Sub(sample.time) > maxSampleGap:
			return index, false
		}
	}
}

// findNearestIndex returns -1 if there is no sample.
func (h *PoseHistory) findNearestIndex(at time.Time) int {
	return min(h.findIndex(at.Add(-SampleInterval/2)), len(h.samples)-1)
}

// findIndex returns the index of the first sample that is not before at.
func (h *PoseHistory) findIndex(at time.Time) int {
	index, _ := slices.BinarySearchFunc(h.samples, at, func(sample poseSample, at time.Time) int { return sample.time.Compare(at) })
	return index
}

// FindCamera returns the camera at the time of an exposure, or nil if the drone's position then is unknown. Its
// position error covers how far the view moved from maxEarlier plus timingError before capturedAt until maxLater after it.
// The delay of the telemetry extends that span in both directions, and it lasts until the next report of the direction,
// so the error is complete only after GetPendingDelay.
func (h *PoseHistory) FindCamera(capturedAt time.Time, maxEarlier, maxLater time.Duration) *thermal.Camera {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, earliest, latest := h.findNearestIndex(capturedAt), capturedAt.Add(-maxEarlier-timingError), capturedAt.Add(maxLater)
	if index < 0 || h.samples[index].time.Sub(capturedAt).Abs() > maxSampleGap {
		return nil
	}
	nearest := h.samples[index]
	reportIndex, isReported := h.findNextReport(latest)
	if !isReported && !h.isCurrent(reportIndex) && nearest.camera.Pose != nil && nearest.age > maxUnconfirmedAge {
		return &thermal.Camera{Position: nearest.camera.Position}
	}
	earliest, latest = earliest.Add(-nearest.delay), latest.Add(max(nearest.delay, h.samples[reportIndex].time.Sub(latest)))
	camera, speedMPS := nearest.camera, 0.0
	for _, other := range h.samples[h.findNearestIndex(earliest) : h.findNearestIndex(latest)+1] {
		if other.time.After(latest.Add(maxSampleGap)) {
			break
		}
		shiftM, isBounded := measureViewShift(&nearest.camera, &other.camera)
		if !isBounded {
			return &thermal.Camera{Position: camera.Position}
		}
		camera.PositionErrorM, speedMPS = max(camera.PositionErrorM, shiftM), max(speedMPS, other.speedMPS)
	}
	// The samples have gaps after a pause of this process.
	camera.PositionErrorM = max(camera.PositionErrorM, speedMPS*max(nearest.time.Sub(earliest), latest.Sub(nearest.time)).Seconds())
	return &camera
}

// measureViewShift returns how far the ground at the center of the view, or at one of its sides, lies apart in two cameras.
// It is unbounded if only the first one looks at the ground.
func measureViewShift(from, to *thermal.Camera) (shiftM float64, isBounded bool) {
	for _, right := range []float64{0, -0.5, 0.5} {
		start, end := from.Locate(right, 0), to.Locate(right, 0)
		switch {
		case start != nil && end != nil:
			shiftM = max(shiftM, geo.Origin{Latitude: start.Latitude, Longitude: start.Longitude}.Project(end.Latitude, end.Longitude).Length())
		case start != nil && right == 0 && to.Pose != nil && to.HeightM > 0:
			return 0, false
		}
	}
	return shiftM, true
}
