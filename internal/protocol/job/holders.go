package job

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// findTask returns the task of c, or nil.
func (w *Worker) findTask(c *custody.Copy) *task {
	h, err := decodeHeader(c.Header)
	if err != nil {
		return nil
	}
	return w.tasks.Get(h.id)
}

// IsExecuting implements custody.ExecutionOwner.
func (w *Worker) IsExecuting(c *custody.Copy) bool {
	t := w.findTask(c)
	return t != nil && t.role == roleHolder && t.execution != nil
}

// GetSignalClass implements custody.ExecutionOwner. A partner that holds the job needs this drone's sync for its result, and
// executes in vain until it has the receipt of a job that has ended without one.
func (w *Worker) GetSignalClass(c *custody.Copy) mesh.Class {
	if t := w.findTask(c); t != nil && t.token.drone == w.self {
		return w.getProfile(c.GetPartner()).deferrableClass
	}
	return c.Class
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
