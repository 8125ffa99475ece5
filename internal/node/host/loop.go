// Package host runs nodes in a real process: it supplies the event loop, the clock, randomness and
// the data directory.
package host

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// ErrStopped reports a Call to a loop that has stopped.
var ErrStopped = errors.New("event loop has stopped")

// maxWorkerCount bounds the goroutines of Offload.
const maxWorkerCount = 32

// A loop is idle while its last meanTickCount ticks or so were over minIdleTickInterval apart. An upload or a download
// ticks every mesh.TickInterval, and so ends that within a few of its packets.
const meanTickCount, minIdleTickInterval = 16, 3 * mesh.TickInterval

// ownsProcessor is set when the runtime has a processor (P) to spare for the loop.
var ownsProcessor atomic.Bool

// TuneRuntime configures the Go runtime for a process whose main work is one Loop. The loop keeps one
// processor (P) even while it sleeps, so a tick costs one thread wake-up and never waits behind other
// work, which gets workerCount processors. Each idle one costs some spinning. See journal/event-loop.md.
func TuneRuntime(workerCount int) {
	runtime.GOMAXPROCS(1 + workerCount)
	debug.SetGCPercent(120)
	ownsProcessor.Store(true)
}

// Socket is a source of input that a node reads in each tick.
type Socket interface {
	GetDescriptor() int
	GetReceiveCount() uint64
}

// onDemandNode is a node that ticks only when it has something to do.
type onDemandNode struct {
	mesh.Node
	environment *mesh.Environment
	hasPackets  func() bool
}

// Loop runs nodes, timers and posted functions, about once per mesh.TickInterval at most. Post and Call
// are safe on any goroutine. The other methods are called before Run or on the loop.
type Loop struct {
	clock                    *Clock
	counters                 mesh.Counters
	processor                mesh.ProcessorLoad
	onDemandNodes            []onDemandNode
	sockets                  []int
	wakeDelay                time.Duration // the shortest WakeWithin of the current tick
	savesPower               bool
	meanTickInterval         time.Duration
	wakeLag                  time.Duration
	tickCount, lateTickCount uint64
	waiter                   atomic.Pointer[waiter]
	isRunning                atomic.Bool
	beforeHooks, afterHooks  []func()
	beforeTimerHooks         []func()
	timers                   timer.Queue
	workers                  *workerPool
	stopped                  chan struct{}

	mutex   sync.Mutex
	posted  []func() // guarded by mutex
	running []func() // the previous contents of posted
}

// NewLoop returns a loop without nodes.
func NewLoop() *Loop {
	stopped := make(chan struct{})
	return &Loop{clock: newClock(), counters: mesh.Counters{}, workers: newWorkerPool(maxWorkerCount, stopped), stopped: stopped}
}

// Clock returns the clock of the loop's nodes.
func (l *Loop) Clock() *Clock { return l.clock }

// Now implements store.Scheduler.
func (l *Loop) Now() time.Duration { return l.clock.getUptime() }

// NewEnvironment returns the environment of a new incarnation of node id. All environments of a loop
// share its clock and counters.
func (l *Loop) NewEnvironment(id mesh.NodeID, logger *slog.Logger) *mesh.Environment {
	return &mesh.Environment{
		Self:  mesh.Peer{ID: id, Incarnation: mesh.Incarnation(1 + rand.Uint64N(math.MaxUint64))},
		Clock: l.clock, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Entropy: cryptorand.Reader, Logger: logger, Counters: l.counters, Processor: &l.processor,
	}
}

// AddOnDemand makes the loop tick node when hasPackets holds or environment asks for it. The loop learns
// of packets from WatchSocket and WakeWithin.
func (l *Loop) AddOnDemand(node mesh.Node, environment *mesh.Environment, hasPackets func() bool) {
	l.onDemandNodes = append(l.onDemandNodes, onDemandNode{node, environment, hasPackets})
}

// SavePower makes an idle loop give up its processor between ticks, which halves the wake-ups of the process. Its next
// tick may then wait for another goroutine. Call it before Run.
func (l *Loop) SavePower() { l.savesPower = true }

// WatchSocket makes the loop tick when the socket is readable. Call it before Run.
func (l *Loop) WatchSocket(socket Socket) {
	l.sockets = append(l.sockets, socket.GetDescriptor())
	var previousCount uint64
	var previousTime time.Duration
	l.AfterTick(func() {
		if count := socket.GetReceiveCount(); count != previousCount {
			// While packets are this frequent, one wake-up should serve several.
			if l.Now()-previousTime < 2*mesh.TickInterval {
				l.WakeWithin(0)
			}
			previousCount, previousTime = count, l.Now()
		}
	})
}

// WakeWithin makes the next tick come at the first multiple of mesh.TickInterval after delay, or earlier.
// Each tick clears the request.
func (l *Loop) WakeWithin(delay time.Duration) { l.wakeDelay = min(l.wakeDelay, delay) }

// GetWakeLag returns how long after its due time the current tick began.
func (l *Loop) GetWakeLag() time.Duration { return l.wakeLag }

// BeforeTick runs hook before the nodes in every tick.
func (l *Loop) BeforeTick(hook func()) { l.beforeHooks = append(l.beforeHooks, hook) }

// BeforeTimers runs hook between the nodes and the timers in every tick.
func (l *Loop) BeforeTimers(hook func()) { l.beforeTimerHooks = append(l.beforeTimerHooks, hook) }

// AfterTick runs hook at the end of every tick.
func (l *Loop) AfterTick(hook func()) { l.afterHooks = append(l.afterHooks, hook) }

// After runs callback after the nodes, in the tick that is delay after the current one, rounded up.
func (l *Loop) After(delay time.Duration, callback func()) {
	// Half a tick of tolerance keeps wake-up jitter from adding a whole tick to a multiple of the interval.
	if delay%mesh.TickInterval == 0 && delay > 0 {
		delay -= mesh.TickInterval / 2
	}
	l.timers.Add(l.clock.getUptime()+delay, callback)
}

// Every runs callback once per period, which must be positive. Runs missed in a pause are skipped.
func (l *Loop) Every(period time.Duration, callback func()) {
	l.After(period, func() {
		callback()
		l.Every(period, callback)
	})
}

// Offload runs work on another goroutine, and then done on the loop. Beyond maxWorkerCount calls, work waits
// for its turn.
func (l *Loop) Offload(work, done func()) { l.offloadTo(l.workers, work, done) }

func (l *Loop) offloadTo(workers *workerPool, work, done func()) {
	workers.submitTask(func() {
		work()
		l.Post(done)
	})
}

// Post runs callback at the start of the next tick. Callbacks run in the order of their Post.
func (l *Loop) Post(callback func()) {
	l.mutex.Lock()
	l.posted = append(l.posted, callback)
	l.mutex.Unlock()
	if w := l.waiter.Load(); w != nil {
		w.interruptWait()
	}
}

func (l *Loop) hasPosted() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.posted) > 0
}

// Call runs callback on the loop and waits for it. After an error, callback has not run and never will.
func (l *Loop) Call(ctx context.Context, callback func()) (err error) {
	var isClaimed atomic.Bool
	finished := make(chan struct{})
	l.Post(func() {
		if isClaimed.CompareAndSwap(false, true) {
			callback()
			close(finished)
		}
	})
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-l.stopped:
		err = ErrStopped
	}
	if isClaimed.CompareAndSwap(false, true) {
		return err
	}
	<-finished
	return nil
}

// Run ticks until ctx ends. It may be called once.
func (l *Loop) Run(ctx context.Context) {
	defer close(l.stopped)
	l.isRunning.Store(true)
	if ownsProcessor.Load() {
		// A loop without a waiter polls, which costs only processor time.
		if w, err := newWaiter(l.sockets); err == nil {
			if l.savesPower {
				w.idlePoller, _ = newIdlePoller(w.descriptors) // without it, the loop only wakes more often
			}
			l.waiter.Store(w)
			defer func() { _ = w.close() }()
		}
	}
	for start, end := time.Now(), time.Now(); ctx.Err() == nil; {
		due := l.waitForWork(start)
		// A late tick is not made up for.
		start = time.Now()
		l.wakeLag = start.Sub(due)
		l.countTick()
		l.runTick(start)
		previousEnd := end
		end = time.Now()
		l.meanTickInterval += (end.Sub(previousEnd) - l.meanTickInterval) / meanTickCount
		l.processor.RecordTick(max(end.Sub(due), end.Sub(start)), end.Sub(previousEnd))
	}
}

// countTick updates the counters in batches, because a map that left the cache during the sleep is slow.
func (l *Loop) countTick() {
	l.tickCount++
	if l.wakeLag > mesh.TickInterval {
		l.lateTickCount++
	}
	if l.tickCount%32 == 0 {
		l.counters["host_ticks"], l.counters["host_late_ticks"] = l.tickCount, l.lateTickCount
	}
}

// waitForWork suspends the loop after the tick that began at start, and returns when the next one was due.
func (l *Loop) waitForWork(start time.Time) time.Time {
	w, nextTick := l.waiter.Load(), getNextTick(start)
	if due := getNextTick(start.Add(l.getWakeDelay())); w != nil && due.After(nextTick) {
		w.waitForInput(due, l.meanTickInterval > minIdleTickInterval, l.hasPosted)
		return due
	}
	if ownsProcessor.Load() {
		sleepUntil(nextTick)
	} else {
		time.Sleep(time.Until(nextTick))
	}
	return nextTick
}

// getWakeDelay returns the time from the start of the latest tick to the earliest deadline.
func (l *Loop) getWakeDelay() time.Duration {
	delay := min(l.wakeDelay, l.timers.GetNextDueTime()-l.clock.getUptime())
	for _, node := range l.onDemandNodes {
		delay = min(delay, node.environment.GetWakeTime()-l.clock.Now())
	}
	return max(delay, 0)
}

func (l *Loop) runTick(now time.Time) {
	l.clock.advanceTime(now)
	l.wakeDelay = mesh.IdleTickInterval
	l.mutex.Lock()
	l.posted, l.running = l.running[:0], l.posted
	l.mutex.Unlock()
	runAll(l.running)
	clear(l.running)
	runAll(l.beforeHooks)
	// A callback cannot say which node it concerns, but that is no question for a lone node.
	hasCallback := len(l.running) > 0 && len(l.onDemandNodes) == 1
	for _, node := range l.onDemandNodes {
		node.environment.TickIfDue(node.Node, hasCallback || node.hasPackets())
	}
	runAll(l.beforeTimerHooks)
	l.timers.RunDue(l.clock.getUptime())
	runAll(l.afterHooks)
}

func runAll(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}
