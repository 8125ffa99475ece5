package attachment

import "time"

const (
	// The window stays below what a link queues of one class.
	minWindowBytes, maxWindowBytes = 16 << 10, 448 << 10
	// heldBytesPerSecond widens the window by the time that requests and answers wait for batches. That wait is no queue of
	// this window, but its jitter keeps the window at its minimum. The rate is that of about six reports a second.
	heldBytesPerSecond = 24 << 10
	// targetQueueDelay is how long a request on a short path may wait in queues.
	targetQueueDelay = 40 * time.Millisecond
	// growthGain and shrinkGain are the relative changes of the window in a round trip whose answers are all on
	// time, or all late. The window's own queue delays every answer, whereas other traffic and busy relays delay
	// many, so the window shrinks only if more than four in five are late.
	growthGain, shrinkGain = 1.0, 0.25
	// hopBytes is about the size whose store-and-forward time equals the round trip of one hop.
	hopBytes = 16 << 10
	// baselineDrift is how fast a baseline rises, as a share of the elapsed time, so that it follows a longer path.
	baselineDrift = 0.002
)

// requestWindow bounds the requested bytes by their queueing delay, as LEDBAT (RFC 6817) does. The bottleneck is
// near the recipient, so all sources share the window. Their distances differ, so each has its own baseline.
type requestWindow struct {
	extraBytes float64 // above minWindowBytes
	latency    time.Duration
}

// baseline is the latency of an empty answer from one source, without queues.
type baseline struct{ latency, measuredAt time.Duration }

func (w *requestWindow) getLimitBytes() int { return minWindowBytes + int(w.extraBytes) }

// addSample adapts the window to an answer of sizeBytes. It grows only while it isLimiting.
func (w *requestWindow) addSample(source *baseline, now, latency time.Duration, sizeBytes int, isLimiting bool) {
	sizeFactor := 1 + float64(sizeBytes)/hopBytes
	least := time.Duration(float64(latency) / sizeFactor)
	if source.latency > 0 {
		least = min(least, source.latency+time.Duration(baselineDrift*float64(now-source.measuredAt)))
		// A long path has more jitter, which is no queue of this window.
		if queueDelay := latency - time.Duration(float64(least)*sizeFactor); queueDelay > targetQueueDelay+least/2 {
			w.resizeBy(-shrinkGain * float64(sizeBytes))
		} else if isLimiting {
			w.resizeBy(growthGain * float64(sizeBytes))
		}
	}
	*source = baseline{least, now}
	w.latency += (latency - w.latency) / 16
}

func (w *requestWindow) resizeBy(deltaBytes float64) {
	w.extraBytes = min(max(w.extraBytes+deltaBytes, 0), maxWindowBytes-minWindowBytes)
}
