package executor

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const unlocatedWarningPrefix, unverifiedWarningPrefix = "no ground position: ", "unverified position: "

// locateDetections gives each detection a ground position, or the result a warning with the reason. A file
// without any position gets no warning.
func (r *Result) locateDetections(getFrame func(index int) frameInfo) {
	for index, detection := range r.Detections {
		frame := getFrame(detection.Frame)
		if detection.Position != nil || frame.Camera == nil {
			continue
		}
		right, down := (detection.XMin+detection.XMax)/2/float64(r.Width)-0.5, (detection.YMin+detection.YMax)/2/float64(r.Height)-0.5
		r.Detections[index].Position = frame.Camera.Locate(right, down*frame.getAspectRatio())
		if r.Detections[index].Position == nil {
			if r.FrameCount > 1 {
				r.Detections[index].Camera = &frame.Camera.Position
			}
			r.AddWarning(unlocatedWarningPrefix + frame.Camera.ExplainMissingPosition())
		}
		for _, reason := range frame.Camera.Unverified {
			r.AddWarning(unverifiedWarningPrefix + reason)
		}
	}
}

// AddWarning appends warning unless r has it.
func (r *Result) AddWarning(warning string) {
	if !slices.Contains(r.Warnings, warning) {
		r.Warnings = append(r.Warnings, warning)
	}
}

// applyCapture adds what options know beyond the file.
func (f *frameInfo) applyCapture(options PrepareOptions) {
	if f.Camera == nil && options.PositionWarning != "" {
		f.Notes = append(f.Notes, options.PositionWarning)
	}
	unlocated, supplied := f.UnlocatedCamera, options.Camera
	if unlocated != nil && unlocated.Pose != nil && supplied != nil && supplied.HeightM != 0 { // one without a height is approximate
		f.Camera, f.UnlocatedCamera = new(*unlocated), nil
		f.Camera.Position, f.Camera.PositionErrorM = supplied.Position, supplied.PositionErrorM
		if unlocated.Target != nil && unlocated.Target.Position == (thermal.Position{}) {
			f.Camera.Target = nil
		}
		f.Camera.Unverified = slices.Concat(unlocated.Unverified, supplied.Unverified)
	}
	f.Camera = f.Camera.FillFrom(options.Camera)
	if f.CapturedAt.IsZero() && !options.CapturedAt.IsZero() {
		f.CaptureTime = thermal.NewCaptureTime(options.CapturedAt)
	}
}

func (f frameInfo) getAspectRatio() float64 { return float64(f.Height) / float64(f.Width) }
