package service

import (
	"context"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/executor"
)

// prepareProbeInterval separates the preparations of a suspended prepareGate.
const prepareProbeInterval = 3 * time.Second

// prepareGate suspends the preparation of files while they arrive faster than they can be prepared. A standing
// queue would start each preparation just before prepareTimeout, and use none. It is safe for concurrent use.
type prepareGate struct {
	mutex        sync.Mutex
	probedAt     time.Time // or the start of the suspension; zero without one
	missedAt     time.Time // when a queued request last showed a new backlog; zero once the queue has drained
	requestCount int       // since probedAt
}

// recordRequest suspends the preparations if the queue stands: a request that has waited for other work (isQueued) is
// past prepareTimeout, it arrived after another such miss, and the queue has not drained since that miss.
func (g *prepareGate) recordRequest(request JobRequest, isQueued bool) {
	if request.AllowLate {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch isLate := time.Since(request.ReceivedAt) >= prepareTimeout; {
	case !isLate && !isQueued:
		g.missedAt = time.Time{}
	case isLate && isQueued && !request.ReceivedAt.Before(g.missedAt):
		if time.Since(g.missedAt) < prepareProbeInterval {
			g.probedAt, g.requestCount = time.Now(), 0
		}
		g.missedAt = time.Now()
	}
}

// admitPreparation reports whether a file may be prepared. If so, the caller must call finish afterwards, which
// ends the suspension if the preparation was shorter than the mean interval between requests.
func (g *prepareGate) admitPreparation() (finish func(), isAdmitted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.requestCount++
	startTime := time.Now()
	elapsed := startTime.Sub(g.probedAt)
	requestInterval := elapsed / time.Duration(g.requestCount)
	switch {
	case g.probedAt.IsZero() || requestInterval >= prepareTimeout:
		g.probedAt = time.Time{}
		return func() {}, true
	case elapsed < prepareProbeInterval:
		return nil, false
	}
	g.probedAt, g.requestCount = startTime, 0
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if time.Since(startTime) < requestInterval {
			g.probedAt = time.Time{}
		}
	}, true
}

// limitPreparation returns a PrepareFunc that calls prepare if the gate admits it, and otherwise keeps the file as it is.
func (g *prepareGate) limitPreparation(prepare PrepareFunc) PrepareFunc {
	return func(ctx context.Context, kind string, file []byte) (executor.Prepared, error) {
		finish, isAdmitted := g.admitPreparation()
		if !isAdmitted {
			return skipPreparation(kind, file), nil
		}
		defer finish()
		return prepare(ctx, kind, file)
	}
}

// skipPreparation leaves the decoding of file to a drone.
func skipPreparation(kind string, file []byte) executor.Prepared {
	return executor.Prepared{Input: file, Work: executor.Describe(kind, file)}
}
