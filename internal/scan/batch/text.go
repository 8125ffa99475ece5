package batch

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// FormatLines returns a heading for the file, followed by the details of its result.
func (r Row) FormatLines() []string {
	if r.SkipReason != "" {
		return []string{fmt.Sprintf("%s: skipped (%s)", r.File, r.SkipReason)}
	}
	result := r.Result
	if result == nil {
		return []string{r.File + ": not scanned"}
	}
	size := fmt.Sprintf("%dx%d pixels", result.Width, result.Height)
	if result.FrameCount > 0 {
		size = fmt.Sprintf("%d frames of %s", result.FrameCount, size)
	}
	lines := []string{fmt.Sprintf("%s: %s (%s)", r.File, result.GetSummary(), size)}
	for _, warning := range result.Warnings {
		lines = append(lines, "warning: "+warning)
	}
	if result.ResolutionM > 0 {
		lines = append(lines, fmt.Sprintf("ground resolution: %.2f m per pixel or finer", result.ResolutionM))
	}
	if result.Position != nil {
		lines = append(lines, fmt.Sprintf("camera position: %.6f, %.6f", result.Position.Latitude, result.Position.Longitude))
	}
	for _, box := range result.Detections {
		lines = append(lines, formatDetection(box, result.FrameCount > 0))
	}
	return lines
}

func formatDetection(box thermal.Detection, hasFrames bool) string {
	line := fmt.Sprintf("confidence %.2f at x %.0f-%.0f, y %.0f-%.0f", box.Confidence, box.XMin, box.XMax, box.YMin, box.YMax)
	if track := box.Track; track != nil {
		line += " at " + video.FormatOffset(track.BestS)
		if track.SightingCount > 1 {
			line += fmt.Sprintf(" (in %d frames from %s to %s)", track.SightingCount, video.FormatOffset(track.FirstS), video.FormatOffset(track.LastS))
		}
	} else if hasFrames {
		line += fmt.Sprintf(" in frame %d", box.Frame+1)
	}
	if box.Probability > 0 {
		line += fmt.Sprintf(", probability %.2f", box.Probability)
	}
	if ground := box.Position; ground != nil {
		line += fmt.Sprintf(", on the ground within %.0f m of %.6f, %.6f", ground.UncertaintyM, ground.Latitude, ground.Longitude)
	} else if box.Track != nil && box.Track.Camera != nil {
		line += fmt.Sprintf(", camera at %.6f, %.6f", box.Track.Camera.Latitude, box.Track.Camera.Longitude)
	} else if box.Camera != nil {
		line += fmt.Sprintf(", camera at %.6f, %.6f", box.Camera.Latitude, box.Camera.Longitude)
	}
	if box.IsRepeat {
		line += ", a person listed above"
	}
	return line
}
