package virtual

import (
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// Epoch is the wall time at which every simulation starts.
var Epoch = time.Date(2027, time.January, 1, 12, 0, 0, 0, time.UTC)

// Process is one run of a program. It implements mesh.Clock and store.Scheduler.
type Process struct {
	// GetSyncLatency returns the duration of the next disk job.
	GetSyncLatency func() time.Duration
	// ScheduleSync, if not nil, returns the true time at which a sync of sizeBytes ends. A disk job then lasts
	// until the end of its last sync.
	ScheduleSync func(now time.Duration, sizeBytes int64) time.Duration
	// ReadDelay, if positive, stalls each read of the archive that the event loop asks for.
	ReadDelay time.Duration
	// IsBusy defers callbacks, as a pause does, until a RunDeferred after it is cleared.
	IsBusy bool
	// HasRunCallback is set by each callback of After and Offload, for the owner to clear.
	HasRunCallback bool

	scheduler *Scheduler
	random    *rand.Rand
	entropy   *rand.ChaCha8
	disk      *Disk
	diskWork  []*func() // the disk jobs in flight
	isDead    bool
	isPaused  bool
	deferred  []func() // callbacks that fell due during a pause

	wallOffset             time.Duration
	drift                  float64
	driftOrigin, driftBase time.Duration
}

// NewProcess starts a process on disk. Its randomness derives from seed, and its monotonic time starts at 0.
func NewProcess(scheduler *Scheduler, disk *Disk, seed uint64) *Process {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	entropy := rand.NewChaCha8(key)
	return &Process{
		GetSyncLatency: func() time.Duration { return 5 * time.Millisecond },
		scheduler:      scheduler, disk: disk, entropy: entropy, random: rand.New(entropy), driftOrigin: scheduler.now,
	}
}

// NewEnvironment returns the environment of a new incarnation of node id.
func (p *Process) NewEnvironment(id mesh.NodeID, counters mesh.Counters) *mesh.Environment {
	return &mesh.Environment{
		Self:  mesh.Peer{ID: id, Incarnation: mesh.Incarnation(1 + p.random.Uint64N(math.MaxUint64))},
		Clock: p, Random: rand.New(rand.NewPCG(p.random.Uint64(), p.random.Uint64())),
		Entropy: p.entropy, Logger: slog.New(slog.DiscardHandler), Counters: counters,
	}
}

// OpenStore recovers the store on the process's disk, with the limits and counters of config.
func (p *Process) OpenStore(config store.Config) (*store.Engine, error) {
	config.FileSystem, config.Scheduler, config.Entropy = p.disk, p, p.entropy
	return store.Open(config)
}

// Now implements mesh.Clock.
func (p *Process) Now() time.Duration {
	elapsed := p.scheduler.now - p.driftOrigin
	if p.drift != 0 {
		elapsed += time.Duration(float64(elapsed) * p.drift)
	}
	return p.driftBase + elapsed
}

// GetTrueTime returns the simulation's time, which no skew affects.
func (p *Process) GetTrueTime() time.Duration { return p.scheduler.now }

// WallTime implements mesh.Clock.
func (p *Process) WallTime() time.Time { return Epoch.Add(p.scheduler.now + p.wallOffset) }

// SetSkew sets the error of the wall clock and the rate error of the monotonic clock.
func (p *Process) SetSkew(wallOffset time.Duration, driftPPM float64) {
	p.driftBase, p.driftOrigin = p.Now(), p.scheduler.now
	p.wallOffset, p.drift = wallOffset, driftPPM/1e6
}

// After runs callback once delay has passed and the process is running. It never runs after a crash.
func (p *Process) After(delay time.Duration, callback func()) {
	p.scheduler.After(delay, func() { p.dispatchCallback(callback) })
}

func (p *Process) dispatchCallback(callback func()) {
	switch {
	case p.isDead:
	case p.isPaused || p.IsBusy || len(p.deferred) > 0:
		p.deferred = append(p.deferred, callback)
	default:
		p.HasRunCallback = true
		callback()
	}
}

// Offload implements store.Scheduler. work runs at the end of the latency.
func (p *Process) Offload(work, done func()) {
	p.diskWork = append(p.diskWork, &work)
	end := p.scheduler.now
	p.After(p.GetSyncLatency(), func() {
		p.diskWork = slices.DeleteFunc(p.diskWork, func(other *func()) bool { return other == &work })
		if p.ScheduleSync != nil {
			p.disk.observeSync = func(sizeBytes int64) { end = p.ScheduleSync(end, sizeBytes) }
		}
		work()
		p.disk.observeSync = nil
		if end > p.scheduler.now {
			p.After(end-p.scheduler.now, done)
		} else {
			p.dispatchCallback(done)
		}
	})
}

// OffloadRead implements store.Scheduler. The time for which the loop would wait does not pass.
func (p *Process) OffloadRead(work, done func(), timeout time.Duration) bool {
	switch {
	case timeout > 0 && p.ReadDelay <= timeout:
		work()
		return true
	case p.ReadDelay > 0:
		p.After(p.ReadDelay, func() { p.Offload(work, done) })
	default:
		p.Offload(work, done)
	}
	return false
}

// IsRunning reports whether the process is neither paused nor dead.
func (p *Process) IsRunning() bool { return !p.isDead && !p.isPaused }

// IsDead reports whether the process was killed or lost power.
func (p *Process) IsDead() bool { return p.isDead }

// SetPaused stops or continues the process. Its clocks keep running.
func (p *Process) SetPaused(isPaused bool) {
	p.isPaused = isPaused
	p.RunDeferred()
}

// RunDeferred runs the callbacks that fell due while the process was paused or busy, if it no longer is.
func (p *Process) RunDeferred() {
	if p.isPaused || p.IsBusy {
		return
	}
	deferred := p.deferred
	p.deferred = nil
	for _, callback := range deferred {
		p.dispatchCallback(callback)
	}
}

// Kill ends the process at a random point of its disk jobs. Unsynced writes stay in the page cache.
func (p *Process) Kill() {
	for _, work := range p.diskWork {
		p.disk.RunPartially(*work, p.random.IntN(4))
	}
	p.isDead, p.diskWork, p.deferred = true, nil, nil
}

// CutPower is Kill followed by the loss or tearing of unsynced writes.
func (p *Process) CutPower() {
	p.Kill()
	p.disk.LoseUnsynced(p.random)
}
