package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
)

func TestStalledReadTimesOutRaisesAFaultAndServesARetry(t *testing.T) {
	f := newFixture(t, 1, 0)
	require.NoError(t, f.commit(newArchivePut("first", "second"), newArchivePut("second", "value")))
	f.Advance(time.Minute)
	f.process.ReadDelay = 8 * time.Second
	var results []string
	for range 7 {
		var value []byte
		var err error
		f.Prefetch(func() {
			if value, err = f.Get("first"); err == nil {
				value, err = f.Get(string(value))
			}
		}, func() {
			require.True(t, err == nil || errors.Is(err, store.ErrUnreadable))
			results = append(results, string(value))
		})
		f.Advance(3 * time.Second)
		require.Contains(t, f.GetFault(), "a read takes more than")
	}
	require.Equal(t, []string{"", "", "", "", "", "", "value"}, results)
	f.process.ReadDelay = 0
	f.Advance(time.Minute)
	require.Empty(t, f.GetFault())
}

func TestStalledAndFailingReadsNeverGiveAnOutdatedValue(t *testing.T) {
	for seed := range uint64(4) {
		f, random, expected := newFixture(t, seed, 0), rand.New(rand.NewPCG(seed, 1)), map[string]string{}
		openCount, valueCount, failureCount := 0, 0, 0
		check := func(key string, value []byte, err error) {
			if errors.Is(err, store.ErrUnreadable) {
				failureCount++
				return
			}
			valueCount++
			require.Equal(t, expected[key], string(value), "seed %d", seed)
		}
		for step := range 2000 {
			if step%50 == 0 {
				f.process.ReadDelay, f.disk.FailsReads = []time.Duration{0, time.Millisecond, time.Second, 5 * time.Second}[random.IntN(4)], random.IntN(8) == 0
			}
			key, other := drawArchiveKey(random), drawArchiveKey(random)
			openCount++
			f.Prefetch(func() { _, _ = f.Get(key) }, func() {
				openCount--
				value, err := f.Get(key)
				check(key, value, err)
			})
			value, err := f.Get(other)
			check(other, value, err)
			for record, err := range f.Read(store.KeyRange{Start: other, IsOnLoop: true}) {
				check(record.Key, record.Value, err)
				break
			}
			f.Write(nil, drawArchiveOperation(random, expected))
			f.Advance(time.Duration(random.IntN([]int{2, 20, 1000}[random.IntN(3)])) * time.Millisecond)
		}
		f.Advance(5 * time.Second)
		require.Zero(t, openCount)
		require.Greater(t, valueCount, 1000)
		require.Greater(t, failureCount, 100)
	}
}

func TestStalledFileDelaysOnlyItsOwnRecords(t *testing.T) {
	directory, err := host.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	var stalledName, latestName atomic.Value
	stalledName.Store("")
	release, loop := make(chan struct{}), host.NewLoop()
	engine, err := loop.OpenStoreWith(store.Config{SegmentBytes: 64 << 10, Logger: slog.New(slog.DiscardHandler), FileSystem: failingReadSystem{directory, func(name string, _, _ int64) bool {
		if strings.HasSuffix(name, ".data") {
			latestName.Store(name)
		}
		if name == stalledName.Load() {
			<-release
		}
		return false
	}}})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	stopped := make(chan struct{})
	go func() { loop.Run(ctx); close(stopped) }()
	defer func() {
		close(release)
		cancel()
		<-stopped
		require.NoError(t, engine.Close())
	}()
	call := func(function func()) { require.NoError(t, loop.Call(ctx, function)) }
	await := func(start func(done func(error))) error {
		result := make(chan error, 1)
		call(func() { start(func(err error) { result <- err }) })
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	prefetch := func(key string) error {
		return await(func(done func(error)) {
			var err error
			engine.Prefetch(func() { _, err = engine.Get(key) }, func() { done(err) })
		})
	}
	write := func(index int) {
		require.NoError(t, await(func(done func(error)) {
			engine.Write(done, newArchivePut(fmt.Sprint(index), strings.Repeat("v", 40<<10)))
		}))
	}
	for index := range 8 {
		write(index)
	}
	require.Eventually(t, func() bool {
		latestName.Store("")
		return prefetch("6") == nil && latestName.Load() != "" && prefetch("0") == nil
	}, time.Minute, 10*time.Millisecond)
	stalledName.Store(latestName.Load())

	require.ErrorIs(t, prefetch("0"), store.ErrUnreadable)
	write(8) // its move to the archive waits for the stalled read
	for range 20 {
		require.NoError(t, prefetch("6"))
		time.Sleep(20 * time.Millisecond)
	}
	var getErr, rangeErr error
	var fault string
	call(func() {
		_, getErr = engine.Get("0")
		for _, rangeErr = range engine.Read(store.KeyRange{IsOnLoop: true}) {
			break
		}
		fault = engine.GetFault()
	})
	require.ErrorIs(t, getErr, store.ErrUnreadable)
	require.ErrorIs(t, rangeErr, store.ErrUnreadable)
	require.Contains(t, fault, "a read takes more than")
}
