package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

type tickFunc func()

func (f tickFunc) Tick() { f() }

func startLoop(t *testing.T, loop *Loop) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	go loop.Run(ctx)
	stop = func() {
		cancel()
		<-loop.stopped
	}
	t.Cleanup(stop)
	return stop
}

func TestTickOrder(t *testing.T) {
	loop := NewLoop()
	var order []string
	newRecorder := func(name string) func() { return func() { order = append(order, name) } }
	loop.AfterTick(newRecorder("after"))
	loop.After(0, newRecorder("timer"))
	loop.After(time.Hour, newRecorder("distant timer"))
	loop.AddOnDemand(tickFunc(newRecorder("node")), loop.NewEnvironment(mesh.DroneID(0), nil), func() bool { return true })
	loop.BeforeTick(newRecorder("before"))
	loop.Post(newRecorder("posted"))
	loop.runTick(time.Now())
	require.Equal(t, []string{"posted", "before", "node", "timer", "after"}, order)
}

func TestOffloadedWorkDoesNotBlockLoop(t *testing.T) {
	loop := NewLoop()
	release, finished := make(chan struct{}), make(chan struct{})
	wasReleased := false
	loop.Post(func() {
		loop.Offload(func() {
			select {
			case <-release:
				wasReleased = true
			case <-time.After(30 * time.Second):
			}
		}, func() { close(finished) })
		loop.After(10*time.Millisecond, func() { close(release) })
	})
	startLoop(t, loop)
	<-finished
	require.True(t, wasReleased, "the loop ran no timer while the work was blocked")
}

func TestClockIncludesASuspend(t *testing.T) {
	clock := newClock()
	clock.advanceTime(clock.start.Add(time.Second))
	suspendedTime := clock.suspendedTime + time.Hour
	clock.readSuspendedTime = func() time.Duration { return suspendedTime }
	clock.advanceTime(clock.start.Add(2 * time.Second))
	clock.advanceTime(clock.start.Add(3 * time.Second))
	require.Equal(t, time.Hour+3*time.Second, clock.Now())
}

func TestWaitEndsOnInputAndOnAnInterrupt(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		w, err := newWaiter([]int{int(reader.Fd())})
		require.NoError(t, err)
		w.idlePoller, err = newIdlePoller(w.descriptors)
		require.True(t, err == nil || errors.Is(err, errors.ErrUnsupported), err)
		sendInput := func() { _, _ = writer.WriteString("x") }
		sendLater := func() { time.AfterFunc(5*time.Millisecond, sendInput) }
		interruptLater := func() { time.AfterFunc(5*time.Millisecond, w.interruptWait) }
		for _, wake := range []func(){w.interruptWait, interruptLater, sendLater, sendInput} {
			due := time.Now().Add(5 * time.Millisecond)
			w.waitForInput(due, isIdle, func() bool { return false })
			require.False(t, time.Now().Before(due))

			due = time.Now().Add(30 * time.Second)
			w.waitForInput(due, isIdle, func() bool { wake(); return false })
			require.True(t, time.Now().Before(due))
			if w.descriptors[1].Revents != 0 {
				_, err = reader.Read(make([]byte, 1))
				require.NoError(t, err)
			}
		}
		require.NoError(t, errors.Join(w.close(), reader.Close(), writer.Close()))
	}
}

func TestOnDemandNodeTicksOnlyForPacketsAndDeadlines(t *testing.T) {
	loop := NewLoop()
	environment := loop.NewEnvironment(mesh.DroneID(0), nil)
	var tickTimes []int64
	loop.AddOnDemand(tickFunc(func() {
		tickTimes = append(tickTimes, loop.Now().Milliseconds())
		if len(tickTimes) == 1 {
			environment.WakeBy(10 * time.Millisecond)
		}
	}), environment, func() bool { return loop.Now() == 20*time.Millisecond })
	for now := time.Duration(0); now <= 100*time.Millisecond; now += mesh.TickInterval {
		loop.runTick(loop.clock.start.Add(now))
	}
	require.Equal(t, []int64{0, 10, 20, 70}, tickTimes)
}

func TestFailedCallNeverRuns(t *testing.T) {
	loop := NewLoop()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, loop.Call(ctx, func() { t.Error("cancelled callback ran") }), context.Canceled)
	stop := startLoop(t, loop)
	hasRun := false
	require.NoError(t, loop.Call(t.Context(), func() { hasRun = true }))
	require.True(t, hasRun)
	stop()
	require.ErrorIs(t, loop.Call(t.Context(), func() {}), ErrStopped)
}

func TestClockSkew(t *testing.T) {
	clock := newClock()
	clock.advanceTime(clock.start.Add(time.Second))
	clock.SetSkew(-time.Hour, 500_000)
	clock.advanceTime(clock.start.Add(3 * time.Second))
	require.Equal(t, 4*time.Second, clock.Now())
	require.Equal(t, 3*time.Second-time.Hour, clock.WallTime().Sub(clock.start))
}

func TestPreemptedFirstReadingIsNoSuspend(t *testing.T) {
	readingCount := 0
	clock := newClockWithReader(func() time.Duration {
		if readingCount++; readingCount == 1 {
			return -5 * time.Millisecond
		}
		return 0
	})
	clock.advanceTime(clock.start.Add(time.Minute))
	require.Equal(t, time.Minute, clock.Now())
}

func TestIncarnationsDiffer(t *testing.T) {
	loop := NewLoop()
	require.NotEqual(t, loop.NewEnvironment(mesh.DroneID(0), nil).Self, loop.NewEnvironment(mesh.DroneID(0), nil).Self)
}

func TestStoreIsLockedAndSurvivesReopen(t *testing.T) {
	path, loop := filepath.Join(t.TempDir(), "nested", "data"), NewLoop()
	log, err := loop.OpenStore(path, 0, slog.Default())
	require.NoError(t, err)
	_, err = NewLoop().OpenStore(path, 0, slog.Default())
	require.ErrorIs(t, err, ErrDirectoryLocked)

	result := make(chan error, 1)
	log.Write(func(err error) { result <- err }, store.Operation{Key: "key", Value: []byte("value")})
	stop := startLoop(t, loop)
	require.NoError(t, <-result)
	stop()
	require.NoError(t, log.Close())

	log, err = NewLoop().OpenStore(path, 0, slog.Default())
	require.NoError(t, err)
	value, err := log.Get("key")
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	require.NoError(t, log.Close())
}

func TestBurstOfOffloadsIsBoundedAndDelaysNoCommit(t *testing.T) {
	loop := NewLoop()
	engine, err := loop.OpenStore(t.TempDir(), 0, slog.Default())
	require.NoError(t, err)
	stop, initialCount := startLoop(t, loop), runtime.NumGoroutine()
	release, committed := make(chan struct{}), make(chan error)
	var finished sync.WaitGroup
	finished.Add(5000)
	require.NoError(t, loop.Call(t.Context(), func() {
		for range 5000 {
			loop.Offload(func() { <-release }, finished.Done)
		}
		engine.Write(func(err error) { committed <- err }, store.Operation{Key: "key"})
	}))
	require.NoError(t, <-committed)
	require.LessOrEqual(t, runtime.NumGoroutine(), initialCount+maxWorkerCount+4) // the log, the archive, the check and one read
	close(release)
	finished.Wait()
	stop()
	require.NoError(t, engine.Close())
}
