package message

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// minWindowBytes may always be in flight.
	minWindowBytes = 24 << 10
	// maxQueueDelay is the queue that a full window keeps at a bottleneck that is as fast as the node's own link.
	maxQueueDelay = 60 * time.Millisecond
	// maxBurstAirtime bounds what starts at once, since a whole window of a long path would overflow a link's queue.
	maxBurstAirtime = 20 * time.Millisecond
	// typicalHopCount stands for the length of a path that has not been measured.
	typicalHopCount = 3
	// baselineLifetime is how long the minimum latency of a peer is remembered after its latest sample.
	baselineLifetime = 5 * time.Second
)

// window limits the messages that are in flight between a handheld and all its peers together.
//
// It counts load, not bytes: a message takes its airtime on the handheld's link once per round trip to its
// peer. A load of 1 thus fills the link, whether the peers are near or far. The limit grows while messages
// arrive within their peer's target latency and shrinks when they meet queues.
type window struct {
	*port
	load, maxLoad float64
	usedBytes     int
	urgentBytes   int           // the part of usedBytes that urgent messages take
	pacedUntil    time.Duration // when the link will have carried what was started
	baselines     map[mesh.NodeID]baseline
	timelyAt      time.Duration // of the latest sample within its target
}

// baseline is the minimum latency of the messages of one peer.
type baseline struct{ latency, sampledAt time.Duration }

// flight is the share of a window that one message holds.
type flight struct {
	peer       mesh.NodeID
	sizeBytes  int
	load       float64
	startedAt  time.Duration
	isUrgent   bool
	isRepeated bool // its answer may be that of an earlier transmission
}

func newWindow(p *port) window {
	return window{port: p, maxLoad: 1, baselines: map[mesh.NodeID]baseline{}}
}

// isOpen reports whether a message may start now. If it must only be paced, resume is scheduled.
func (w *window) isOpen(resume *timer.Timer) bool {
	delay := w.pacedUntil - maxBurstAirtime - w.Clock.Now()
	switch {
	case w.usedBytes < minWindowBytes:
		return true
	case w.load >= w.maxLoad:
		return false
	case delay > 0:
		w.timers.ScheduleWithin(resume, delay)
	}
	return delay <= 0
}

// getBaseline returns 0 for a peer without a recent sample, whose path may have changed.
func (w *window) getBaseline(peer mesh.NodeID) time.Duration {
	if known := w.baselines[peer]; w.Clock.Now()-known.sampledAt < baselineLifetime {
		return known.latency
	}
	return 0
}

// beginFlight replaces f, which has ended or is zero.
func (w *window) beginFlight(f *flight, peer mesh.NodeID, sizeBytes int, isUrgent bool) {
	path, now := w.getPath(), w.Clock.Now()
	roundTrip := cmp.Or(w.getBaseline(peer), typicalHopCount*path.RoundTrip)
	load := float64(path.GetAirtime(sizeBytes)) / float64(roundTrip+max(roundTrip/3, maxQueueDelay))
	w.pacedUntil = max(w.pacedUntil, now) + path.GetAirtime(sizeBytes)
	*f = flight{peer, sizeBytes, load, now, isUrgent, f.sizeBytes > 0}
	w.chargeFlight(*f, 1)
}

func (w *window) endFlight(f flight) { w.chargeFlight(f, -1) }

func (w *window) chargeFlight(f flight, sign int) {
	w.load, w.usedBytes = w.load+float64(sign)*f.load, w.usedBytes+sign*f.sizeBytes
	if f.isUrgent {
		w.urgentBytes += sign * f.sizeBytes
	}
}

// getTargetLatency returns how long f may take on a path with short queues.
func (w *window) getTargetLatency(f flight) time.Duration {
	path := w.getPath()
	airtime := path.GetAirtime(f.sizeBytes)
	base := max(w.getBaseline(f.peer), typicalHopCount*max(airtime, path.RoundTrip))
	return base + (max(path.timeout, base)+4*airtime)/2
}

// recordLatency adapts the limit to a message that has arrived now. It grows only if it wasLimiting.
//
// A retransmission on any hop delays a few messages, but only a queue delays all of them. So the limit
// shrinks only once every sample has been late for some time.
func (w *window) recordLatency(f flight, wasLimiting bool) {
	now := w.Clock.Now()
	latency, minLatency := now-f.startedAt, w.getBaseline(f.peer)
	// A window at its minimum causes no queue, so a late message then shows that the baseline was too low.
	if !f.isRepeated && (minLatency == 0 || latency < minLatency) || w.maxLoad == 0 && w.usedBytes < minWindowBytes+f.sizeBytes {
		minLatency = latency
	}
	w.baselines[f.peer] = baseline{minLatency, now}
	switch target := w.getTargetLatency(f); {
	case latency <= target:
		w.timelyAt = now
		if wasLimiting {
			w.maxLoad = min(w.maxLoad+f.load, 1)
		}
	case now-w.timelyAt > 2*target:
		w.reduceLimit(f.load / 2)
	}
}

func (w *window) reduceLimit(load float64) { w.maxLoad = max(w.maxLoad-load, 0) }
