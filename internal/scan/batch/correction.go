package batch

import (
	"context"
	"sync"

	"github.com/vuhara/swarmnet/client"
)

// findingLog remembers the finding with which each frame's job has entered the report of a video. It is safe for concurrent use.
type findingLog struct {
	findings sync.Map // by job ID
}

// isOutdated reports whether a correction has since changed the finding of one of the jobs, which have the label batch.
// A failed listing counts as no change.
func (l *findingLog) isOutdated(ctx context.Context, handheld *client.Handheld, batch string) bool {
	findings := []client.Finding{client.FindingPeople, client.FindingHotSpots, client.FindingNotScanned}
	for query := (client.JobQuery{Batch: batch, Findings: findings, Limit: client.MaxPageLimit}); ; {
		page, err := handheld.QueryJobs(ctx, query)
		for _, listed := range page.Jobs {
			if finding, isKnown := l.findings.Load(listed.ID); isKnown && listed.Correction != nil && finding != listed.Finding {
				return true
			}
		}
		if query.Before = page.NextBefore; err != nil || query.Before == "" {
			return false
		}
	}
}
