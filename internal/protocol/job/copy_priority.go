package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// copyPriorityStep is the age of a job that raises mesh.Environment.CopyPriority by 1. Most jobs are stored sooner.
const copyPriorityStep = 200 * time.Millisecond

// getCopyPriority returns the priority of this drone's second copies on a shared channel. With equal contention windows, a drone
// with many jobs or a weak link falls behind while the copies of others arrive long before they are needed. The priority therefore
// follows the oldest job that waits for a copy, or for a grant behind one. See journal/copy-priority.md.
func (w *Worker) getCopyPriority(now time.Duration) int {
	submittedAt, hasCopy := now, false
	for _, t := range w.tasks.All() {
		if !t.isWatched || t.isStored() {
			continue
		}
		if hasCopy = true; t.copy.IsComplete() {
			submittedAt = min(submittedAt, t.createdAt-max(0, RefusalTimeout-t.uploadWithin))
		}
	}
	if hasCopy && len(w.starts) > 0 {
		submittedAt = min(submittedAt, w.starts[0].receivedAt)
	}
	return min(int((now-submittedAt)/copyPriorityStep), mesh.MaxCopyPriority)
}
