package executor

import (
	"cmp"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/person"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

const (
	// maxFootprintVertexCount keeps the footprints below half of job.MaxOutputBytes. A file with more lists those of evenly spaced frames.
	maxFootprintVertexCount = 400
	// maxPositionErrorWidths is the position error, in widths of the view, beyond which a frame does not tell which ground it shows.
	maxPositionErrorWidths = 2

	coarseWarning = "too far to search: in all or a part of the view a person would be too small for the detector; fly lower, tilt the camera down or use a longer lens"
	weakWarning   = "far view: in all or a part of it the detector misses about one person in three; a lower flight is more reliable"
	noLensSuffix  = " (the file does not state its lens, so a wide one is assumed)"

	// UnknownResolutionText is the warning of a scan that only its lack of a ResolutionM keeps from VerdictNobodyFound.
	UnknownResolutionText = "ground resolution: unknown, so a person may have been too small to detect"
)

// Quality says how well a scan could see a person on some ground.
type Quality string

// The qualities. Only QualityGood and QualityWeak count as searched.
const (
	QualityGood Quality = "good"
	// QualityWeak is ground near the detector's limit, or ground that the position's error may have moved out of the view.
	QualityWeak Quality = "weak"
	// QualityInconclusive is ground that was in view, but on which the scan could not find a person.
	QualityInconclusive Quality = "inconclusive"
)

// Footprint is ground that one scanned frame shows with at least Quality. The first one of a frame is its whole view, and each
// further one is a part of the previous one with a better Quality.
type Footprint struct {
	Frame   int     `json:"frame,omitempty"`
	Quality Quality `json:"quality,omitempty"` // empty in the results of earlier releases
	// Outline is a counterclockwise polygon whose first vertex is not repeated.
	Outline []thermal.Position `json:"outline"`
}

// getViewCamera returns the camera that gives the frame's resolution, which needs no position. It is never nil.
func (f frameInfo) getViewCamera() *thermal.Camera {
	if f.Camera.GetMaxViewWidth(f.getAspectRatio()) > 0 {
		return f.Camera
	}
	return cmp.Or(f.UnlocatedCamera, &thermal.Camera{})
}

// getEffectiveWidth returns the pixels across the frame by which the person detector's limits count, or zero if it did not scan the frame.
func (f frameInfo) getEffectiveWidth() float64 {
	if f.Normalization == nil {
		return 0
	}
	return f.Normalization.GetEffectiveWidth(float64(f.Width) / max(f.getViewCamera().PictureZoom, 1))
}

// getResolution returns the meters per pixel at the farthest ground in view. It is infinite for a view of the horizon, and zero if it is unknown.
func (f frameInfo) getResolution() float64 {
	if f.getEffectiveWidth() == 0 {
		return 0
	}
	return cmp.Or(f.MapWidthM, f.getViewCamera().GetMaxViewWidth(f.getAspectRatio())) / f.getEffectiveWidth()
}

// addResolutionWarnings returns frames with a warning on each that shows ground near or beyond the detector's limit.
func addResolutionWarnings(frames []frameInfo) []frameInfo {
	frames = slices.Clone(frames)
	for index, frame := range frames {
		suffix := ""
		if frame.MapWidthM == 0 && frame.getViewCamera().FocalLength == 0 {
			suffix = noLensSuffix
		}
		switch resolutionM := frame.getResolution(); {
		case resolutionM > person.MaxResolutionM:
			frames[index].MissWarnings = append(slices.Clip(frame.MissWarnings), coarseWarning+suffix)
		case resolutionM > person.MaxGoodResolutionM:
			frames[index].Notes = append(slices.Clip(frame.Notes), weakWarning+suffix)
		}
	}
	return frames
}

// getCoarsestResolution returns Result.ResolutionM. Without a direction, a frame's resolution is only a lower bound, and counts as unknown.
func getCoarsestResolution(frames []frameInfo) (coarsestM float64) {
	for _, frame := range frames {
		resolutionM := frame.getResolution()
		if frame.Skipped == "" && (resolutionM == 0 || math.IsInf(resolutionM, 1) || frame.MapWidthM == 0 && frame.getViewCamera().Pose == nil) {
			return 0
		}
		coarsestM = max(coarsestM, resolutionM)
	}
	return math.Ceil(coarsestM*1000) / 1000
}

// listFootprints requires the frame's own MissWarnings, without that of addResolutionWarnings.
func (f frameInfo) listFootprints(index int) []Footprint {
	view := f.Camera.GetFootprint(f.getAspectRatio(), thermal.Visibility{})
	if f.Skipped != "" || view == nil {
		return nil
	}
	footprints, width := []Footprint{{index, QualityInconclusive, view}}, f.getEffectiveWidth()
	if width == 0 || len(f.MissWarnings) > 0 || f.Camera.GetMaxPositionError() > maxPositionErrorWidths*min(f.getResolution(), person.MaxResolutionM)*width {
		return footprints
	}
	for _, part := range []Footprint{
		{index, QualityWeak, f.Camera.GetFootprint(f.getAspectRatio(), thermal.Visibility{MaxViewWidthM: person.MaxResolutionM * width})},
		{index, QualityGood, f.Camera.GetFootprint(f.getAspectRatio(), thermal.Visibility{MaxViewWidthM: person.MaxGoodResolutionM * width, MarginM: f.Camera.PositionErrorM})},
	} {
		if last := &footprints[len(footprints)-1]; slices.Equal(part.Outline, last.Outline) {
			last.Quality = part.Quality
		} else if part.Outline != nil {
			footprints = append(footprints, part)
		}
	}
	return footprints
}

func listFootprints(frames []frameInfo) []Footprint {
	footprintsByFrame := make([][]Footprint, len(frames))
	for index, frame := range frames {
		footprintsByFrame[index] = frame.listFootprints(index)
	}
	for step := 1; ; step++ {
		var footprints []Footprint
		vertexCount := 0
		for index := 0; index < len(frames); index += step {
			for _, footprint := range footprintsByFrame[index] {
				footprints, vertexCount = append(footprints, footprint), vertexCount+len(footprint.Outline)
			}
		}
		if vertexCount <= maxFootprintVertexCount || step >= len(frames) {
			return footprints
		}
	}
}
