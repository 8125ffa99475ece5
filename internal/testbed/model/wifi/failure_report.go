package wifi

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// scheduleFailureReport takes a packet to destination, the node id, that has used all its attempts. As on Linux, the node
// learns nothing of the earlier attempts, and learns of the last one only when it next polls the counters.
func (s *station) scheduleFailureReport(destination *peer, id mesh.NodeID) {
	if !s.ReportsFailures || destination.failureReportTime > s.now {
		return
	}
	destination.failureReportTime = s.now.Truncate(radio.FailurePollInterval) + radio.FailurePollInterval
	s.events.Add(destination.failureReportTime, func() {
		if !s.hasLeft {
			s.record = Record{Type: recordFailure, Node: s.id, Peer: id, Time: s.now}
			s.emit(&s.record)
		}
	})
}
