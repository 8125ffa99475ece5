package allhands

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// A shared channel carries only about a dozen entries a second to all nodes, in waves or in any other way. The unicasts to the
// command posts need the rest of it. So an urgent entry beyond the rate of the waves waits at its root, and is not flooded. It has
// its second copy meanwhile, and the handhelds of those drones have it. If the root fails, repair spreads that copy.
// See journal/mayday-burst.md.

// The roots learn of each other's waves only after about 0.1 s, so each adds a random time to the wait for the rate. Its bound
// doubles with each refusal and halves with each wave, which keeps the attempts of all roots at about twice the rate.
const minWaveBackoff, maxWaveBackoff = 250 * time.Millisecond, 8 * time.Second

// deferredWave is an entry that waits for its wave.
type deferredWave struct {
	*entry
	submitted Recipients // whose encoding is shorter than that of the pending ones
}

type waveQueue struct {
	deferredWaves [priorityCount]ordered.Map[ID, deferredWave]
	waveBackoff   time.Duration
	waveTimer     timer.Timer
}

func (q *waveQueue) isWaveDeferred(e *entry) bool {
	return q.deferredWaves[e.Priority].Get(e.ID).entry == e
}

// startWave broadcasts or defers the new entry e, whose root is this drone, if that is urgent and the channel has waves.
func (l *Log) startWave(e *entry) {
	if l.broadcaster == nil || !e.isUrgent() {
		return
	}
	if delay := l.broadcastEntry(e, e.pending); delay > 0 && delay != mesh.Never {
		l.environment.Counters["all_hands_deferred_waves"]++
		l.deferredWaves[e.Priority].Set(e.ID, deferredWave{e, slices.Clone(e.pending)})
		if !l.waveTimer.IsScheduled() {
			l.scheduleWave(delay, minWaveBackoff)
		}
	}
}

func (l *Log) scheduleWave(delay, backoff time.Duration) {
	l.waveBackoff = min(max(backoff, minWaveBackoff), maxWaveBackoff)
	l.timers.ScheduleAfter(&l.waveTimer, delay+time.Duration(l.environment.Random.Int64N(int64(l.waveBackoff))))
}

// sendDeferredWave tries to broadcast the oldest entry of the highest priority.
func (l *Log) sendDeferredWave() {
	for priority := range l.deferredWaves {
		for id, next := range l.deferredWaves[priority].All() {
			if next.isDeleted {
				l.deferredWaves[priority].Delete(id)
				continue
			}
			if delay := l.broadcastEntry(next.entry, next.submitted); delay > 0 && delay != mesh.Never {
				l.scheduleWave(delay, 2*l.waveBackoff)
				return
			}
			l.deferredWaves[priority].Delete(id)
			l.startCollection(next.entry, id.Sender.ID, next.broadcastRoot)
			l.forwardEntry(next.entry, nil)
			l.scheduleWave(0, l.waveBackoff/2)
			return
		}
	}
}
