package incident

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/mission/fold"
)

// isCasevacRequest reports whether the entry is a CASEVAC request that has not been deleted.
func (e *entry) isCasevacRequest() bool { return e.isCasevac && e.isOpen() }

// selectUnassigned returns those of requests that nobody is working on or has finished in their present form.
// A marker takes no acknowledgement, so only a task ends the alarm of a CASEVAC request.
func (l *Log) selectUnassigned(requests []*entry) []*entry {
	if len(requests) == 0 {
		return nil
	}
	isHandled := map[string]bool{}
	for _, task := range l.listMarkerTasks() {
		if !task.IsOutdated && (task.IsOpen() || task.State == fold.TaskDone) {
			isHandled[task.IncidentID] = true
		}
	}
	return slices.DeleteFunc(requests, func(e *entry) bool { return isHandled[e.id] })
}
