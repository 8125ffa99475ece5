package message

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// The load of the paths acts on a flowWindow in two ways. It selects the share of the window that is open, which has no memory, so a
// congestion that has ended limits nothing. And it moves the window's size slowly, and never below the idle one. See journal/recovery-search.md.
const (
	// The open share falls from all at a load of 1 to nothing at closingLoad.
	closingLoad = 1.8
	// Above queueingLoad, an overdue receipt is probably in a queue. A backlog alone keeps the load at about 1.
	queueingLoad = 1.25
	// maxSampledLoad lets one blocked link count as little as a congested one.
	maxSampledLoad = 2
	// loadLifetime is the time in which a mean load without new samples falls by the factor e.
	loadLifetime = 1500 * time.Millisecond

	// In a round trip, the size changes by pathGain times the error of the load, and falls by at most maxDecrease.
	// fastGain applies while the paths are congested, or have long been free.
	pathGain, fastGain, maxDecrease = 0.6, 2, 0.4
	// A shared channel's load rises by 2 as its traffic triples, and is over a second old when it arrives. There the size changes
	// by sharedGainPerSecond times the error from sharedTargetLoad. A higher gain makes all windows oscillate together.
	sharedGainPerSecond, sharedTargetLoad = 0.3, 0.9
	// A window of the idle size aims fairnessLoad higher than a large one. Their ratio would otherwise keep any value.
	fairnessLoad = 0.3
	// spareLoad, which is 6% of busy time, is the part of a shared channel that messages may add while no job needs it.
	spareLoad = 0.3
	// Below freeLoad, a shared channel that has long been free allows fastGain.
	freeLoad = 0.3
)

// pathKind is the length of the path to a recipient.
type pathKind int

const (
	pathFar    pathKind = iota
	pathNear            // see near.go
	pathLinked          // the drone's own link
	pathKindCount
)

// pathLoad is a drone's knowledge of the mesh.Link.GetLoad on its paths.
type pathLoad struct {
	// The mean loads are separate, because the prompt receipts of short paths would hide a collapse of the long ones.
	means        [pathKindCount]meanLoad
	smoothedLoad float64       // of the highest one, over two round trips
	loadOffset   float64       // is added to each sample; see recordJobPressure
	queueLoad    float64       // likewise; see recordLongPath
	isShared     bool          // the mesh is a shared channel
	isNarrow     bool          // it has 20 MHz
	queuedAt     time.Duration // when a mean load last exceeded queueingLoad
	answeredAt   time.Duration // of the latest message in the window
}

type meanLoad struct {
	load      float64
	sampledAt time.Duration
}

// recordPathLoad takes the mesh.Link.GetLoad of a path.
func (w *flowWindow) recordPathLoad(now time.Duration, load float64, kind pathKind) {
	mean, offset := &w.means[kind], w.loadOffset+w.queueLoad
	if kind == pathLinked { // the spare load is the mesh's
		offset = max(w.loadOffset, 0)
	}
	mean.load += (min(max(load+offset, 0), maxSampledLoad) - mean.load) * w.getSampleWeight(1.0/8)
	if mean.sampledAt = now; mean.load > 1 {
		w.congestedAt[resourcePaths] = now
	}
	if mean.load > queueingLoad {
		w.queuedAt = now
	}
}

// recordJobPressure takes the result of measureJobPressure, and the wait of a submission at its sender. While no job waits, messages
// may exceed a shared channel's load of 1 by spareLoad. A narrow mesh at a load of 1 already loses jobs, so an old backlog leaves
// them room. It yields only while they need it, or it would never drain.
func (p *pathLoad) recordJobPressure(pressure float64, age time.Duration) {
	const maxBacklogLoad, minAge, fullAge = 0.6, 5 * time.Second, 10 * time.Second
	var offset float64
	if p.isShared {
		offset = -spareLoad * (1 - pressure)
	}
	if p.isNarrow {
		offset += maxBacklogLoad * min(max(float64(age-minAge)/float64(fullAge-minAge), 0), 1) * pressure
	}
	p.loadOffset += (offset - p.loadOffset) / 4
}

// recordLongPath takes the hops of a round trip across the swarm. A collapsed mesh keeps a few long queues at a mean load of only 1,
// so a round trip that the holds cannot explain raises each sample.
func (w *flowWindow) recordLongPath(hopCount int) {
	const minRoundTrip, hopTime, maxQueueLoad = 3 * time.Second, 125 * time.Millisecond, 0.7
	if w.queueLoad = 0; w.isShared {
		excess := float64(w.roundTrip)/float64(max(minRoundTrip, time.Duration(hopCount)*hopTime)) - 1
		w.queueLoad = min(max(excess, 0), maxQueueLoad)
	}
}

// measureJobPressure returns a value from 0, if the drone sheds no job and none waits at the neighbors on links, to 1.
// Each drone of a large, narrow mesh sees too few jobs to tell, so there the value rises to 1 with the size of the swarm.
func measureJobPressure(links []mesh.Link, shedShare float64) float64 {
	const fullWaitShare, minBlindCount, fullBlindCount = 0.3, 36, 100
	pressure := shedShare / fullShedShare
	if len(links) > 0 && links[0].NarrowBusyShare > 0 {
		pressure += max(float64(links[0].ReachableDroneCount-minBlindCount)/(fullBlindCount-minBlindCount), 0)
	}
	for index := range links {
		if links[index].HasStatusFlag(mesh.StatusHasWaitingJobs) {
			pressure += 1 / (fullWaitShare * float64(len(links)))
		}
	}
	return min(pressure, 1)
}

func (p *pathLoad) getPathLoad() float64 {
	return max(p.means[pathFar].load, p.means[pathNear].load, p.means[pathLinked].load)
}

// getOpenShare returns the part of the window that may be in use.
func (p *pathLoad) getOpenShare() float64 { return computeOpenShare(p.smoothedLoad) }

func computeOpenShare(load float64) float64 {
	return min(max((closingLoad-load)/(closingLoad-1), 0), 1)
}

// reviewPathLoad is called once in each reviewInterval. A load expires without samples, unless messages are on their way and none is answered.
func (w *flowWindow) reviewPathLoad(now time.Duration) {
	roundTripSeconds := w.getCappedRoundTrip()
	isRecent := func(at time.Duration) bool {
		return (now - at).Seconds() <= 2*reviewInterval.Seconds()+roundTripSeconds
	}
	isSilent := w.usedCount > 0 && !isRecent(w.answeredAt)
	for kind := range w.means {
		if mean := &w.means[kind]; !isRecent(mean.sampledAt) && !isSilent {
			mean.load *= math.Exp(-reviewInterval.Seconds() / loadLifetime.Seconds())
		}
	}
	w.smoothedLoad += (w.getPathLoad() - w.smoothedLoad) * min(reviewInterval.Seconds()/min(2*roundTripSeconds, 2), 1)
}

// getPathChange returns by how much one receipt should change the size of the window.
func (w *flowWindow) getPathChange(now time.Duration) float64 {
	load, isFree := w.getPathLoad(), now-w.congestedAt[resourcePaths] > 2*congestionMemory
	change := pathGain * (1 - load)
	switch {
	case w.isShared && (!isFree || load > freeLoad):
		change = sharedGainPerSecond * w.getCappedRoundTrip() * (sharedTargetLoad + fairnessLoad*min(w.getIdleLimit()/w.limit, 1) - load)
	case isFree || load > 1:
		change = fastGain * (1 - load)
	}
	if relativeSize := w.getIdleLimit() / maxIdleWindow; w.isNarrow { // it collapses before far receipts return
		// Growth is proportional to the size, so a window near the idle one would starve beside large ones on paths with spare load.
		spare := max(1-load, 0)
		change = min(change, relativeSize*spare*(1+2*spare*min(w.getIdleLimit()/w.limit, 1)))
	}
	return max(change, -maxDecrease, min(w.getIdleLimit()-w.limit, 0))
}
