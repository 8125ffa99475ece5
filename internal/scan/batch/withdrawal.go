package batch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/video"
)

// maxSightingDistance is the time within which two frames of a video count as one sighting.
const maxSightingDistance = 2 * time.Second

// FrameReport is the survivor report of a frame in an earlier scan of a video.
type FrameReport struct {
	Offset      time.Duration
	IsWithdrawn bool
}

// isSightingWithdrawn reports whether frame would repeat only withdrawn reports. Telemetry changes which frames are selected,
// so a frame stands for the nearest report, and for those since the previous frame.
func isSightingWithdrawn(reports []FrameReport, frame video.Frame) bool {
	if len(reports) == 0 {
		return false
	}
	getDistance := func(report FrameReport) time.Duration { return (report.Offset - frame.Offset).Abs() }
	nearest := slices.MinFunc(reports, func(a, b FrameReport) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return getDistance(nearest) <= maxSightingDistance && !slices.ContainsFunc(reports, func(report FrameReport) bool {
		return !report.IsWithdrawn && (getDistance(report) == getDistance(nearest) || report.Offset > frame.PreviousOffset+video.NameResolution/2 && report.Offset <= frame.Offset)
	})
}

// withdrawalFilter decides which frames of a video send no report. It is safe for concurrent use.
type withdrawalFilter struct {
	reports []FrameReport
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
func (f *withdrawalFilter) scanVideo(ctx context.Context, source string, sidecar video.Sidecar, parallelCount int, scanFrame video.FrameScanner) (*video.Report, error) {
	withdrawnOffsets := map[time.Duration]bool{}
	for _, report := range f.reports {
		withdrawnOffsets[report.Offset] = withdrawnOffsets[report.Offset] || report.IsWithdrawn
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
