package console

import (
	"context"
	"math/rand/v2"
	"testing/synctest"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Package synctest runs the goroutines of one virtual instant in a random order. A seeded jitter gives each timer, datagram,
// delivery and refold of a random history its own instant, so they interleave in an order that the seed repeats.

const maxJitter = 200 * time.Microsecond

// logContextKey marks the context of incident.Log.Run.
type logContextKey struct{}

// jitterSource selects a generator. Each has its own, so that the order of two goroutines does not change their delays.
type jitterSource int

const (
	timerJitter jitterSource = iota
	datagramJitter
	refoldJitter
	deliveryJitter
	jitterSourceCount
)

func newJitter(seed uint64, id mesh.NodeID) (generators []*rand.Rand) {
	for source := range jitterSourceCount {
		generators = append(generators, rand.New(rand.NewPCG(seed, uint64(id.Index()+1)<<8|uint64(source))))
	}
	return generators
}

// addJitter needs the mutex. In a random history it extends delay to an instant that no other call has returned.
func (p *commandPost) addJitter(delay time.Duration, source jitterSource) time.Duration {
	if p.jitter == nil {
		return delay
	}
	for delay += 1 + time.Duration(p.jitter[source].Int64N(int64(maxJitter))); ; delay++ {
		if _, isReserved := p.network.deadlines.LoadOrStore(time.Now().Add(delay).UnixNano(), true); !isReserved {
			return delay
		}
	}
}

func (p *commandPost) sleepForJitter(source jitterSource) {
	unlock := p.lockState()
	delay := p.addJitter(0, source)
	unlock()
	time.Sleep(delay)
}

// delayRefold lets events arrive between two reads of the log's goroutine.
func (p *commandPost) delayRefold(ctx context.Context) {
	if ctx.Value(logContextKey{}) != nil {
		p.sleepForJitter(refoldJitter)
	}
}

// waitAfterDelivery lets the next delivery arrive before, during or after the refold of this one.
func (p *commandPost) waitAfterDelivery() {
	if p.jitter != nil {
		synctest.Wait()
		p.sleepForJitter(deliveryJitter)
		synctest.Wait()
	}
}
