package cli

import (
	"cmp"
	"context"
	"slices"
	"sync"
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

// withdrawalFilter decides which frames of a video send no report. It is safe for concurrent use.
type withdrawalFilter struct {
	reports []frameReport
	// isMutedByOffset has the frames that isSightingWithdrawn.
	isMutedByOffset sync.Map
}

func (f *withdrawalFilter) shouldMute(frame video.Frame) bool {
	if !isSightingWithdrawn(f.reports, frame) {
		return false
	}
	isMuted, _ := f.isMutedByOffset.LoadOrStore(frame.Offset, true)
	return isMuted.(bool)
}

// scanVideo is video.Scan for a scanFrame that calls shouldMute. A muted frame may show somebody whom no withdrawn report
// showed, so the frames of those reports are scanned too. A second pass reports every other person.
func (f *withdrawalFilter) scanVideo(ctx context.Context, source string, sidecar video.KnownSidecar, parallelCount int, scanFrame video.FrameScanner) (*video.Report, error) {
	withdrawnOffsets := map[time.Duration]bool{}
	for _, report := range f.reports {
		withdrawnOffsets[report.offset] = withdrawnOffsets[report.offset] || report.isWithdrawn
	}
	report, sightingsByPerson, err := video.ScanSightings(ctx, source, parallelCount, scanFrame, withdrawnOffsets, sidecar)
	var unreported []video.Sighting
	for _, sightings := range sightingsByPerson {
		unreported = append(unreported, f.listUnreportedSightings(sightings, withdrawnOffsets)...)
	}
	if len(unreported) == 0 || ctx.Err() != nil {
		return report, err
	}
	for _, sighting := range unreported {
		f.isMutedByOffset.Store(sighting.Offset, false)
	}
	report, _, err = video.ScanSightings(ctx, source, parallelCount, scanFrame, withdrawnOffsets, sidecar) // the other frames find their jobs again
	return report, err
}

// listUnreportedSightings returns nothing if one of a person's sightings has a report, and else those that no withdrawn frame shows at their position.
func (f *withdrawalFilter) listUnreportedSightings(sightings []video.Sighting, withdrawnOffsets map[time.Duration]bool) (unreported []video.Sighting) {
	for _, sighting := range sightings {
		if isMuted, _ := f.isMutedByOffset.Load(sighting.Offset); isMuted != true {
			return nil
		}
		if !slices.ContainsFunc(sightings, func(other video.Sighting) bool {
			return withdrawnOffsets[video.RoundOffset(other.Offset)] && sighting.IsAtPositionOf(other)
		}) {
			unreported = append(unreported, sighting)
		}
	}
	return unreported
}

// listFrameReports returns the reports of the earlier scans of the video with digest.
func (w *watcher) listFrameReports(ctx context.Context, digest string) (reports []frameReport, _ error) {
	w.mutex.Lock()
	jobIDs := slices.Clone(w.videoJobIDs[digest])
	w.mutex.Unlock()
	// Every scan has the first frame, so only its name tells the video's own scans from another video's.
	firstJobs := map[[2]string]client.Job{}
	for _, id := range jobIDs {
		known, err := w.handheld.GetJob(ctx, id)
		if err != nil {
			return nil, err
		}
		videoName, offset := video.ParseFrameName(known.Name)
		key := [2]string{known.Batch, videoName}
		first, isKnown := firstJobs[key]
		if _, firstOffset := video.ParseFrameName(first.Name); !isKnown || offset < firstOffset {
			firstJobs[key] = known
		}
	}
	for _, first := range firstJobs {
		listed, err := w.listBatchReports(ctx, first, jobIDs)
		if err != nil {
			return nil, err
		}
		reports = append(reports, listed...)
	}
	return reports, nil
}

// listBatchReports returns the reports of the frames with the batch and the video's name of first. It returns none if --batch may
// have put another video of that name there, which shows as a job that is not among ownIDs and has the name of first or a lower offset.
func (w *watcher) listBatchReports(ctx context.Context, first client.Job, ownIDs []string) (reports []frameReport, _ error) {
	videoName, firstOffset := video.ParseFrameName(first.Name)
	hasOtherVideo := false
	err := w.visitBatchJobs(ctx, first.Batch, func(scanned client.Job) {
		name, offset := video.ParseFrameName(scanned.Name)
		mayBeFirstFrame := scanned.Name == first.Name && scanned.RetriedAs == "" || name == videoName && offset < firstOffset
		if first.Batch == w.request.Batch && mayBeFirstFrame && !slices.Contains(ownIDs, scanned.ID) {
			hasOtherVideo = true
		}
		if name == videoName && (scanned.Report != nil || scanned.IsReportWithdrawn) {
			reports = append(reports, frameReport{offset, scanned.IsReportWithdrawn})
		}
	})
	if err != nil || hasOtherVideo {
		return nil, err
	}
	return reports, nil
}
