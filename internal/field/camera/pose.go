package camera

import (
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
	// maxUndeclaredDelay is assumed for a camera whose Mount.DelayMS is not set. Nothing in a frame shows a constant delay.
	maxUndeclaredDelay = 3 * time.Second
	// minNotableErrorM is the error from which an assumed delay makes a position unverified. It does not matter to a camera that stands still.
	minNotableErrorM = 5
	// maxAspectRatio is the height of the tallest thermal sensors in their widths, as with 640x512 pixels.
	maxAspectRatio = 0.8

	reasonUndeclaredDelay = "the camera's delay is unknown, and up to 3 s are assumed; set camera_mount.delay_ms"
	reasonUnmeasuredDelay = "the delay of the autopilot's messages is unknown, and up to 3 s are assumed; let it answer TIMESYNC"
	reasonUntimedStream   = "an MJPEG stream has no timestamps, so its lag is only estimated; prefer RTSP"
)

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
	// The remaining fields are those of autopilot.Pose.
	delay, age        time.Duration
	isDelayUnmeasured bool
	// fovAge is zero if the field of view is configured or unknown.
	fovAge time.Duration
}

// AddSample records the present position and pose of the vehicle.
func (h *PoseHistory) AddSample(now time.Time, position thermal.Position, vehicle autopilot.Pose) {
	// Files have the time of day, so the samples must follow its jumps.
	sample := poseSample{now.Round(0), h.Mount.computeCamera(position, vehicle), vehicle.SpeedMPS, vehicle.Delay, vehicle.Age, vehicle.IsDelayUnmeasured, 0}
	if h.Mount.HorizontalFOVDegrees == 0 {
		sample.fovAge = vehicle.FOVAge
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
	if last, isFound := h.findNextFOVReport(capturedAt); !isFound && h.isCurrent(last) {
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
	return h.findSampleSentAfter(at, func(sample poseSample) time.Duration { return sample.age })
}

// findNextFOVReport is findNextReport for the field of view, which a camera reports less often.
func (h *PoseHistory) findNextFOVReport(at time.Time) (index int, isFound bool) {
	return h.findSampleSentAfter(at, func(sample poseSample) time.Duration { return sample.fovAge })
}

func (h *PoseHistory) findSampleSentAfter(at time.Time, getAge func(poseSample) time.Duration) (index int, isFound bool) {
	for index = max(h.findIndex(at)-1, 0); ; index++ {
		sample := h.samples[index]
		switch {
		case sample.camera.Pose == nil && !sample.time.Before(at):
			return index, false
		case !sample.time.Add(-getAge(sample) - sample.delay).Before(at):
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
	if h.Mount.DelayMS == nil {
		maxEarlier += maxUndeclaredDelay
	}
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
	camera, maxShiftM, speedMPS := nearest.camera, 0.0, 0.0
	for _, other := range h.samples[h.findNearestIndex(earliest) : h.findNearestIndex(latest)+1] {
		if other.time.After(latest.Add(maxSampleGap)) {
			break
		}
		shiftM, isBounded := measureViewShift(&nearest.camera, &other.camera, 0)
		if !isBounded {
			return &thermal.Camera{Position: camera.Position}
		}
		maxShiftM, speedMPS = max(maxShiftM, shiftM), max(speedMPS, other.speedMPS)
	}
	fovIndex, _ := h.findNextFOVReport(capturedAt.Add(maxLater)) // a zoom may precede its report
	maxShiftM = max(maxShiftM, coverZoom(&camera, h.samples[h.findNearestIndex(earliest):max(index, fovIndex)+1]))
	// The samples have gaps after a pause of this process.
	maxShiftM = max(maxShiftM, speedMPS*max(nearest.time.Sub(earliest), latest.Sub(nearest.time)).Seconds())
	camera.PositionErrorM, camera.TimingErrorM = camera.PositionErrorM+maxShiftM, maxShiftM
	if maxShiftM >= minNotableErrorM && h.Mount.DelayMS == nil {
		camera.AddReason(reasonUndeclaredDelay)
	}
	if maxShiftM >= minNotableErrorM && nearest.isDelayUnmeasured {
		camera.AddReason(reasonUnmeasuredDelay)
	}
	return &camera
}

// coverZoom gives camera the narrowest view and the coarsest resolution among samples. It returns how far the edges of those views lie apart.
func coverZoom(camera *thermal.Camera, samples []poseSample) (shiftM float64) {
	if camera.FocalLength == 0 {
		return 0
	}
	widest := *camera
	for _, sample := range samples {
		if focalLength := sample.camera.FocalLength; focalLength > 0 {
			camera.FocalLength, widest.FocalLength = max(camera.FocalLength, focalLength), min(widest.FocalLength, focalLength)
		}
	}
	if widest.FocalLength < camera.FocalLength {
		camera.MinFocalLength = widest.FocalLength
		for _, down := range []float64{0, -maxAspectRatio / 2, maxAspectRatio / 2} {
			rowShiftM, _ := measureViewShift(camera, &widest, down) // the center does not move
			shiftM = max(shiftM, rowShiftM)
		}
	}
	return shiftM
}

// measureViewShift returns how far the ground at the center or at an end of a row lies apart in two cameras. down is the row's
// distance below the center, in frame widths. The shift is unbounded if only the first camera looks at the ground.
func measureViewShift(from, to *thermal.Camera, down float64) (shiftM float64, isBounded bool) {
	for _, right := range []float64{0, -0.5, 0.5} {
		start, end := from.Locate(right, down), to.Locate(right, down)
		switch {
		case start != nil && end != nil:
			shiftM = max(shiftM, geo.Origin{Latitude: start.Latitude, Longitude: start.Longitude}.Project(end.Latitude, end.Longitude).Length())
		case start != nil && right == 0 && to.Pose != nil && to.HeightM > 0:
			return 0, false
		}
	}
	return shiftM, true
}
