package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// An idle drone does not know that its disk has stalled, and a repair has no time to try its neighbors in turn. So while
// a repair is imminent or overdue, the drone asks all of them to sync a write, and prefers those that answer.
const (
	diskProbeInterval = 500 * time.Millisecond
	// A neighbor ranks last once a probe is unanswered for diskProbeTimeout, until diskProbeRetention after the latest probe.
	diskProbeTimeout, diskProbeRetention = 200 * time.Millisecond, 2 * time.Second
	// diskProbeKey is only ever deleted, which succeeds on a full disk too.
	diskProbeKey = "custody-probe"
)

// diskProbes holds what a drone knows of its neighbors' disks.
type diskProbes struct {
	unansweredSince map[mesh.NodeID]time.Duration // nil before the first probe
	sentAt          time.Duration
}

// probeDisks sends a probe to each neighbor, at most once per diskProbeInterval.
func (t *copyTable) probeDisks(now time.Duration) {
	p := &t.diskProbes
	if p.unansweredSince == nil || now >= p.sentAt+diskProbeRetention {
		p.unansweredSince = map[mesh.NodeID]time.Duration{}
	} else if now < p.sentAt+diskProbeInterval {
		return
	}
	p.sentAt = now
	t.countEvent("custody_disk_probes")
	for _, neighbor := range t.rankCandidates() {
		if _, isUnanswered := p.unansweredSince[neighbor.id]; !isUnanswered {
			p.unansweredSince[neighbor.id] = now
		}
		t.sendDatagram(neighbor.id, mesh.ClassControl, t.scratch[:0].Byte(typeDiskProbe))
	}
}

func (t *copyTable) handleDiskProbe(origin mesh.NodeID) {
	t.config.Store.Write(func(err error) {
		if err == nil {
			t.sendDatagram(origin, mesh.ClassControl, t.scratch[:0].Byte(typeDiskSynced))
		}
	}, store.Operation{Key: diskProbeKey, Delete: true})
}

// isOverdue reports whether the disk of drone seems stalled.
func (p *diskProbes) isOverdue(drone mesh.NodeID, now time.Duration) bool {
	since, isUnanswered := p.unansweredSince[drone]
	return isUnanswered && now >= since+diskProbeTimeout && now < p.sentAt+diskProbeRetention
}
