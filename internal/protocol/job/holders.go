package job

import "github.com/vuhara/swarmnet/internal/protocol/custody"

// IsExecuting implements custody.ExecutionOwner.
func (w *Worker) IsExecuting(c *custody.Copy) bool {
	h, err := decodeHeader(c.Header)
	t := w.tasks.Get(h.id)
	return err == nil && t != nil && t.role == roleHolder && t.execution != nil
}

// HandleThirdCopy implements custody.ThirdCopyOwner. Each later report repeats the count.
func (w *Worker) HandleThirdCopy(c *custody.Copy) {
	if t := w.getOrCreateTask(c); t != nil && w.reporter.tryReport(t, w.getNow()) {
		w.reporter.sendReport(t)
	}
}

// recordThirdCopy stores that three drones have had the accepted job.
func (r *Requester) recordThirdCopy(job *openJob, received *report) {
	if received.hasThirdCopy && !job.HasThirdCopy && job.State == Accepted {
		job.HasThirdCopy = true
		r.writeRecord(job, nil)
	}
}

// GetCopyCount returns the most drones that have confirmed the job at once: 0, 2 or 3.
func (s Status) GetCopyCount() int { return custody.CountCopies(s.Drones, s.HasThirdCopy) }
