package video

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
)

// AddDetections adds those of frames that the report's scan has not reached. results has each frame's offset in seconds as its key.
// The report's gaps remain.
func (r *Report) AddDetections(results map[float64]executor.Result) {
	var people tracker
	for _, offsetS := range slices.Sorted(maps.Keys(results)) {
		result := results[offsetS]
		people.shiftView(nil)
		people.addDetections(result, r.FrameCount, offsetS)
		r.FrameCount, r.Verdict, r.Width, r.Height, r.Position = r.FrameCount+1, result.Verdict, result.Width, result.Height, cmp.Or(r.Position, result.Position)
	}
	r.Detections = append(r.Detections, people.listDetections()...)
	slices.SortStableFunc(r.Detections, func(a, b thermal.Detection) int { return cmp.Compare(b.Confidence, a.Confidence) })
	r.Warnings = executor.OmitUnknownResolution(r.Warnings)
	r.AddWarning("some detections are from frames that this scan has not reached again, so a person may be listed more than once")
}
