package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// laggingSenders limits the handhelds whose own event loops lag. Their ordinary messages pass a second window besides the
// drone's, so that a sender's lag never delays a sender without one. See journal/bugs/bug-672-short-lag.md.
type laggingSenders struct {
	window   flowWindow
	laggedAt map[mesh.NodeID]time.Duration
}

// laggingSenderMemory is how long a sender stays in that window, which has then grown by a factor of 27.
const laggingSenderMemory = 10 * time.Second

func newLaggingSenders(now time.Duration) laggingSenders {
	return laggingSenders{newFlowWindow(now), map[mesh.NodeID]time.Duration{}}
}

func (l *laggingSenders) recordLag(sender mesh.NodeID, now time.Duration) {
	l.laggedAt[sender] = now
	l.window.recordLag(now)
}

func (l *laggingSenders) hasSender(sender mesh.NodeID) bool {
	_, isLagging := l.laggedAt[sender]
	return isLagging
}

// getDelay is flowWindow.getDelay for a message of sender.
func (l *laggingSenders) getDelay(sender mesh.NodeID, now time.Duration) time.Duration {
	if !l.hasSender(sender) {
		return 0
	}
	return l.window.getDelay(now)
}

// adaptLimit is called once in each reviewInterval, and reports whether there was congestion.
func (l *laggingSenders) adaptLimit(now time.Duration, hasWaiting bool) (isCongested bool) {
	for sender, laggedAt := range l.laggedAt {
		if now-laggedAt > laggingSenderMemory {
			delete(l.laggedAt, sender)
		}
	}
	return l.window.adaptLimit(now, hasWaiting && len(l.laggedAt) > 0)
}
