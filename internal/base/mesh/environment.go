package mesh

import (
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
)

// Clock supplies a node's local time.
type Clock interface {
	// Now returns monotonic time since an arbitrary origin. It is not comparable between nodes.
	Now() time.Duration
	// WallTime returns the time of day. It may be wrong and may jump; safety never depends on it.
	WallTime() time.Time
}

// Environment is the source of identity, time and randomness for all layers of one node.
type Environment struct {
	Self     Peer
	Clock    Clock
	Random   *rand.Rand // for jitter and tie-breaking
	Entropy  io.Reader  // for keys and nonces
	Logger   *slog.Logger
	Counters Counters
	Audit    func(audit.Event) // nil when no audit log is kept
	// Run is this start of a handheld, and zero on a drone. store.StartRun sets it, and SaveRun, which writes its counter.
	Run     Run
	SaveRun func()
	// Processor is shared by the nodes of one event loop. It is nil where processor time is free.
	Processor *ProcessorLoad
	// Faults maps the name of each present fault of the node, such as "autopilot", to its description.
	Faults map[string]string
	// Limitations says what the node's radios run without. They cost speed, and are no faults. The slice is replaced, never modified.
	Limitations []string
	// Versions is zero in a node without a versions.Agent.
	Versions Versions
	// Unreadable holds this node's part of the Counters of CountUnreadable.
	Unreadable Counters
	// JobShedShare is the share of job offers that this drone asks handhelds not to send, because it would refuse them.
	JobShedShare float64
	// Deferral is the delay to add to work that an overdue answer causes, such as a backup delivery, a query or a further copy. It is 0
	// unless the ordinary messages of this drone, or of this handheld's drone, meet congestion on a shared channel. The answer is then
	// probably in a queue, and the work of all waiting items would keep the queues full. See journal/congestion-deferral.md.
	Deferral time.Duration
	// CrowdExcess is the number of ordinary cells that this drone's handhelds would fill, less one, and at least zero. See GetCellWeight.
	CrowdExcess float64
	// CopyPriority, from 0 to MaxCopyPriority, is how often this drone halves the contention windows of its second copies.
	CopyPriority int

	wakeTime time.Duration
	retries  retryBucket
	waiting  retryBucket
}

// SetFault reports a fault to the log, the counters, the health endpoint and the console. An empty
// detail ends it. A call that repeats the present state costs only a map lookup.
func (e *Environment) SetFault(name, detail string) {
	_, isPresent := e.Faults[name]
	switch {
	case detail != "" && isPresent:
		e.Faults[name] = detail
	case detail != "":
		if e.Faults == nil {
			e.Faults = map[string]string{}
		}
		e.Faults[name] = detail
		e.Counters[name+"_faults"]++
		e.Logger.Warn("fault began", "fault", name, "detail", detail)
	case isPresent:
		delete(e.Faults, name)
		e.Logger.Info("fault ended", "fault", name)
	}
}

// WakeBy requests a tick at Clock time deadline, or within TickInterval if that has passed. Each tick
// clears all requests, so a layer repeats its request in every tick for as long as it needs it.
func (e *Environment) WakeBy(deadline time.Duration) { e.wakeTime = min(e.wakeTime, deadline) }

// TickIfDue ticks node if hasInput is set, a WakeBy deadline has come or IdleTickInterval has passed,
// and reports whether it did.
func (e *Environment) TickIfDue(node Node, hasInput bool) (isDue bool) {
	now := e.Clock.Now()
	isDue = hasInput || now >= e.GetWakeTime()
	if isDue {
		e.wakeTime = now + IdleTickInterval
		node.Tick()
	}
	return isDue
}

// GetWakeTime returns the Clock time by which the node needs its next tick. It is slightly early, so that
// wake-up jitter does not add a whole tick to a multiple of TickInterval.
func (e *Environment) GetWakeTime() time.Duration { return e.wakeTime - TickInterval/4 }

// GetLag returns how long input has recently waited for the node's event loop. It is far below
// TickInterval on a processor with spare time, and grows when the processor is saturated.
func (e *Environment) GetLag() time.Duration {
	if e.Processor == nil {
		return 0
	}
	return e.Processor.lag
}

// Record passes event to the audit log, if there is one.
func (e *Environment) Record(event audit.Event) {
	if e.Audit != nil {
		e.Audit(event)
	}
}

// Counters holds monotonic event counts by name, such as "link_retransmissions". The nodes of one
// event loop may share one map.
type Counters map[string]uint64

// Add adds each count of other to c.
func (c Counters) Add(other Counters) {
	for name, count := range other {
		c[name] += count
	}
}

// Node is a drone or a handheld as its event loop sees it.
type Node interface {
	// Tick polls the node's radio, runs its timers and transmits. It is called within TickInterval of
	// a packet, a callback or an Environment.WakeBy deadline, and otherwise every IdleTickInterval.
	// After a pause it is called later.
	Tick()
}

// The least and the greatest nominal time between two calls of Node.Tick.
const (
	TickInterval     = 2 * time.Millisecond
	IdleTickInterval = 50 * time.Millisecond
)

// Never is a time or a duration that exceeds every other.
const Never = time.Duration(math.MaxInt64)

// MaxCopyPriority is the highest Environment.CopyPriority.
const MaxCopyPriority = 3

// GetCellWeight returns this drone's claim on shared airtime, relative to a drone with an ordinary number of handhelds. With equal
// claims for all drones, a crowd would be refused long before a channel is full.
func (e *Environment) GetCellWeight() float64 { return 1 + e.CrowdExcess }
