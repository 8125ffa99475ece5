package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The acknowledgement of a batch may be 700 ms late, but a radio reports a frame that has used all its attempts at once. The report
// starts the probes, and proves nothing itself: collisions cause it too. See journal/failure-reports.md.
const (
	// minFailureProbeInterval is the least time between two series of probes that reports start on one link. Beyond the coverage
	// class every packet arrives and is still reported, including the answer to a probe.
	minFailureProbeInterval = 300 * time.Millisecond
	// failureReportLifetime exceeds most blockages.
	failureReportLifetime = 4 * time.Second
)

// blockedProbeDelay is added to stalledProbeInterval after a report. The probes are broadcasts, each of which is louder than
// the frames of a wide channel, and destroys those of others.
var blockedProbeDelay = wait{0.2, 0.35, 200 * time.Millisecond}

// failureReports is the state of one link's reports. The zero value has had none.
type failureReports struct {
	expiryTime    time.Duration // of the latest report
	nextProbeTime time.Duration // before which a report starts no probes
}

// handleFailureReport takes the radio's report that it has dropped a packet to address.
func (l *localNode) handleFailureReport(address radio.Address) {
	for _, n := range l.table.up {
		if !n.Peer.ID.IsDrone() { // the drones come first
			return
		}
		if b, isBurst := n.transport.(*burstTransport); isBurst && (b.address == address || b.third.address == address) {
			b.recordFailureReport()
		}
	}
}

func (b *burstTransport) recordFailureReport() {
	now := b.local.now
	b.local.countEvent("link_failure_reports")
	b.failures.expiryTime = now + failureReportLifetime
	if !b.isProbing && len(b.session.sender.window) > 0 && now >= b.failures.nextProbeTime {
		b.failures.nextProbeTime = now + minFailureProbeInterval
		b.startProbing()
	}
}

// getStalledProbeInterval returns the time between two probes of a link that is stalled or down.
func (b *burstTransport) getStalledProbeInterval() time.Duration {
	if b.local.now < b.failures.expiryTime {
		return stalledProbeInterval + b.radio.contention.getWait(blockedProbeDelay)
	}
	return stalledProbeInterval
}
