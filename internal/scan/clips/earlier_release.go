package clips

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/service"
)

// A frame's key ends with the digest of its JPEG, whose telemetry differs between releases. The command post joins two
// reports of one frame by their source, but the releases without record.ClipDigest gave their jobs none.

// listEarlierJobs returns the IDs of the jobs of such a video that have or may get a report, by their keys without that digest.
// A failure costs only a second report.
func (l *Library) listEarlierJobs(ctx context.Context, scanning *entry, submitted client.Video) map[string]string {
	l.mutex.Lock()
	hasSources := scanning.ClipDigest != ""
	l.mutex.Unlock()
	if hasSources {
		return nil
	}
	user, jobIDs := service.User{Handheld: l.handheld, Phone: submitted.SubmittedBy}, map[string]string{}
	_ = user.VisitJobs(ctx, client.JobQuery{Batch: submitted.Batch}, func(current service.Job) bool {
		index := strings.Index(current.IdempotencyKey, "video/"+submitted.ID+"/") // a phone's key has a prefix
		if index >= 0 && (!current.State.IsFinal() || current.GetFinding() == client.FindingPeople) {
			jobIDs[path.Dir(current.IdempotencyKey[index:])] = current.ID.String()
		}
		return true
	})
	return jobIDs
}

// awaitEarlierJob returns the job with jobID once it is final, or the zero job if jobID is empty.
func (l *Library) awaitEarlierJob(ctx context.Context, submitted client.Video, jobID string) (current service.Job, err error) {
	user := service.User{Handheld: l.handheld, Phone: submitted.SubmittedBy}
	for jobID != "" && err == nil && !current.State.IsFinal() {
		current, err = user.AwaitJob(ctx, jobID, time.Minute)
	}
	return current, err
}
