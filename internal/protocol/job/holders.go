package job

import "github.com/vuhara/swarmnet/internal/protocol/custody"

// IsExecuting implements custody.ExecutionOwner.
func (w *Worker) IsExecuting(c *custody.Copy) bool {
	h, err := decodeHeader(c.Header)
	t := w.tasks.Get(h.id)
	return err == nil && t != nil && t.role == roleHolder && t.execution != nil
}
