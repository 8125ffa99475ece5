package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

const (
	// maxRequestTimeout covers a full message queue on a link of 256 kbit/s.
	maxRequestTimeout = 16 * time.Second
	// maxExpiredRequestCount bounds the expired requests, and the slow paths, that a recipient remembers.
	maxExpiredRequestCount = 256
)

// requestTimeouts lengthens the timeout of requests to a holder that answers them after they have expired.
//
// A recipient knows only its own link. Behind a narrower one, each request would expire while its answer is
// queued, and the answers to the repeated requests would keep that queue full. A lost answer never arrives,
// so loss alone lengthens no timeout.
type requestTimeouts struct {
	expired   ordered.Map[ID, flight] // the latest request of each message with an expired one
	slowPaths ordered.Map[requestPath, slowPath]
}

// requestPath separates urgent answers from ordinary ones, because they wait in different queues.
type requestPath struct {
	holder   mesh.NodeID
	isUrgent bool
}

type slowPath struct{ timeout, sampledAt time.Duration }

// getMinTimeout returns 0 unless the path of f has recently been slow.
func (t *requestTimeouts) getMinTimeout(f flight, now time.Duration) time.Duration {
	if known := t.slowPaths.Get(requestPath{f.peer, f.isUrgent}); now-known.sampledAt < known.timeout+baselineLifetime {
		return known.timeout
	}
	return 0
}

func (t *requestTimeouts) setMinTimeout(f flight, timeout, now time.Duration) {
	path := requestPath{f.peer, f.isUrgent}
	t.slowPaths.Delete(path)
	t.slowPaths.Set(path, slowPath{min(max(timeout, 2*(now-f.startedAt)), maxRequestTimeout), now})
	t.slowPaths.Trim(maxExpiredRequestCount, func(requestPath, slowPath) {})
}

// trackRequest remembers f, which has expired or repeats an earlier request for message id.
func (t *requestTimeouts) trackRequest(id ID, f flight) {
	t.expired.Set(id, f)
	t.expired.Trim(maxExpiredRequestCount, func(ID, flight) {})
}

// recordLateAnswer is called when holder has sent message id, for which no request is open.
func (t *requestTimeouts) recordLateAnswer(id ID, holder mesh.NodeID, now time.Duration) {
	if f := t.expired.Get(id); f.peer == holder {
		t.setMinTimeout(f, t.getMinTimeout(f, now), now)
	}
}

// recordTimelyAnswer shortens the timeout of a slow path towards twice the latency of f.
func (t *requestTimeouts) recordTimelyAnswer(f flight, now time.Duration) {
	if timeout := t.getMinTimeout(f, now); timeout > 0 && !f.isRepeated {
		t.setMinTimeout(f, timeout*7/8, now)
	}
}
