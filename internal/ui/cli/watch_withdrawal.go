package cli

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// maxSightingDistance is the time within which two frames of a video count as one sighting.
const maxSightingDistance = 2 * time.Second

// frameReport is the survivor report of a frame in an earlier scan of a video.
type frameReport struct {
	offset      time.Duration
	isWithdrawn bool
}

// isSightingWithdrawn reports whether frame would repeat only withdrawn reports. Telemetry changes which frames are selected,
// so a frame stands for the nearest report, and for those since the previous frame.
func isSightingWithdrawn(reports []frameReport, frame video.Frame) bool {
	if len(reports) == 0 {
		return false
	}
	getDistance := func(report frameReport) time.Duration { return (report.offset - frame.Offset).Abs() }
	nearest := slices.MinFunc(reports, func(a, b frameReport) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return getDistance(nearest) <= maxSightingDistance && !slices.ContainsFunc(reports, func(report frameReport) bool {
		return !report.isWithdrawn && (getDistance(report) == getDistance(nearest) || report.offset > frame.PreviousOffset+video.NameResolution/2 && report.offset <= frame.Offset)
	})
}

// listFrameReports returns the reports of the earlier scans of the video with digest.
func (w *watcher) listFrameReports(ctx context.Context, digest string) (reports []frameReport, _ error) {
	w.mutex.Lock()
	jobIDs := slices.Clone(w.videoJobIDs[digest])
	w.mutex.Unlock()
	for _, id := range jobIDs {
		known, err := w.handheld.GetJob(ctx, id)
		if err != nil {
			return nil, err
		}
		videoName, _ := video.ParseFrameName(known.Name)
		for query := (client.JobQuery{Batch: known.Batch}); ; {
			page, err := w.handheld.QueryJobs(ctx, query)
			if err != nil {
				return nil, err
			}
			for _, scanned := range page.Jobs {
				if name, offset := video.ParseFrameName(scanned.Name); name == videoName && (scanned.Report != nil || scanned.IsReportWithdrawn) {
					reports = append(reports, frameReport{offset, scanned.IsReportWithdrawn})
				}
			}
			if query.Before = page.NextBefore; query.Before == "" {
				break
			}
		}
	}
	return reports, nil
}
