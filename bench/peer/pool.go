package peer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// dialTimeout replaces the kernel's 1 s wait after a lost SYN with a new attempt.
	dialTimeout        = 250 * time.Millisecond
	warmInterval       = 50 * time.Millisecond
	maxIdleConnections = 4
)

type pooledConnection interface {
	comparable
	Close() error
}

// connectionPool keeps idle connections by drone, so that a job does not wait for a handshake.
type connectionPool[T pooledConnection] struct {
	maxAge    time.Duration
	dial      func(ctx context.Context, drone mesh.NodeID) (T, error)
	mutex     sync.Mutex
	idle      map[mesh.NodeID][]T
	dialTimes map[T]time.Time
}

func newConnectionPool[T pooledConnection](maxAge time.Duration, dial func(context.Context, mesh.NodeID) (T, error)) *connectionPool[T] {
	return &connectionPool[T]{maxAge: maxAge, dial: dial, idle: map[mesh.NodeID][]T{}, dialTimes: map[T]time.Time{}}
}

// acquireConnection returns the most recently used idle connection, or a new one.
func (p *connectionPool[T]) acquireConnection(ctx context.Context, drone mesh.NodeID) (T, error) {
	p.mutex.Lock()
	if idle := p.idle[drone]; len(idle) > 0 {
		defer p.mutex.Unlock()
		p.idle[drone] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	p.mutex.Unlock()
	connection, err := p.dial(ctx, drone)
	if err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.dialTimes[connection] = time.Now()
	}
	return connection, err
}

// releaseConnection keeps connection if its last use ended without err, and otherwise closes it.
func (p *connectionPool[T]) releaseConnection(drone mesh.NodeID, connection T, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && len(p.idle[drone]) < maxIdleConnections {
		p.idle[drone] = append(p.idle[drone], connection)
	} else {
		p.discardLocked(connection)
	}
}

func (p *connectionPool[T]) discardLocked(connection T) {
	delete(p.dialTimes, connection)
	go func() { _ = connection.Close() }()
}

// keepWarm maintains an idle connection below maxAge to each drone that getDrones returns, and to no other.
func (p *connectionPool[T]) keepWarm(ctx context.Context, getDrones func() []mesh.NodeID) {
	for ; ctx.Err() == nil; time.Sleep(warmInterval) {
		drones := getDrones()
		p.mutex.Lock()
		for drone, connections := range p.idle {
			p.idle[drone] = slices.DeleteFunc(connections, func(connection T) bool {
				isObsolete := !slices.Contains(drones, drone) || time.Since(p.dialTimes[connection]) > p.maxAge
				if isObsolete {
					p.discardLocked(connection)
				}
				return isObsolete
			})
		}
		drones = slices.DeleteFunc(drones, func(drone mesh.NodeID) bool { return drone == 0 || len(p.idle[drone]) > 0 })
		p.mutex.Unlock()
		for _, drone := range drones {
			if connection, err := p.acquireConnection(ctx, drone); err == nil {
				p.releaseConnection(drone, connection, nil)
			}
		}
	}
}
