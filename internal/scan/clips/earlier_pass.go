package clips

import (
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/service"
)

// addEarlierDetections returns report, which may be nil, with the detections of the video's jobs that its pass has not
// reached, such as those from before a restart. It adds their IDs to jobIDs.
func (l *Library) addEarlierDetections(scanning *entry, report *video.Report, jobIDs map[float64]string) (*video.Report, error) {
	l.mutex.Lock()
	current, clipDigest := scanning.Video, scanning.ClipDigest
	l.mutex.Unlock()
	isReached := map[string]bool{}
	for id := range maps.Values(jobIDs) {
		isReached[id] = true
	}
	results := map[float64]executor.Result{}
	query := client.JobQuery{Batch: current.Batch, Findings: []client.Finding{client.FindingPeople, client.FindingHotSpots}}
	err := service.User{Handheld: l.handheld, Phone: current.SubmittedBy}.VisitJobs(l.ctx, query, func(frame service.Job) bool {
		isOwn := strings.Contains(frame.IdempotencyKey, "video/"+current.ID+"/") ||
			frame.RetryOf != "" && frame.Kind == current.Kind && clipDigest != "" && strings.HasPrefix(frame.Source, clipDigest)
		_, offset := video.ParseFrameName(frame.Name)
		if result, err := executor.ParseResult(frame.Kind, frame.GetBestOutput()); err == nil && isOwn && !isReached[frame.ID.String()] {
			results[video.ConvertToSeconds(offset)], jobIDs[video.ConvertToSeconds(offset)] = result, frame.ID.String()
		}
		return true
	})
	if len(results) > 0 && report == nil {
		report = &video.Report{Coverage: video.Coverage{DurationS: max(current.DurationS, slices.Max(slices.Collect(maps.Keys(results))))}}
		report.AddWholeGap("the scan ended before it read a frame")
	}
	if len(results) > 0 {
		report.AddDetections(results)
	}
	return report, err
}
