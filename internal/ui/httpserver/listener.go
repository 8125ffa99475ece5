package httpserver

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// idleGrace is how long a connection keeps its slot before its first request and between requests.
	idleGrace = 500 * time.Millisecond
	// slotTimeout is how long a connection beyond the limit waits for a slot before it is closed.
	slotTimeout      = 2 * time.Second
	slotPollInterval = 10 * time.Millisecond
)

// Listener is a TCP listener with a limit on its connections. At the limit, a new connection takes the
// slot of the one whose reservation ended first, so idle connections cannot lock a client out.
type Listener struct {
	net.Listener
	// WriteTimeout is how long Serve waits for a client that has stopped reading.
	WriteTimeout time.Duration
	limit        int

	mutex       sync.Mutex
	connections map[*Connection]struct{}
}

// Connection is a connection of a Listener.
type Connection struct {
	*net.TCPConn
	listener      *Listener
	reservedUntil atomic.Pointer[time.Time]
	// readDelay is how long the present request has waited for this process to read it, in nanoseconds.
	// Only Linux measures it.
	readDelay  atomic.Int64
	arrivedAt  atomic.Pointer[time.Time] // the time of the latest read less readDelay; nil if it is not measured
	readBytes  int
	lastReadAt time.Time
}

// Listen opens a listener for at most limit connections. An empty address selects a free port, and an
// empty host selects loopback: listening on every interface takes an explicit 0.0.0.0 or [::]. On Linux
// the host may be the address of an interface that is not yet up.
func Listen(address string, limit int) (*Listener, error) {
	address, err := NormalizeAddress(address)
	if err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: allowAbsentAddress}
	config.SetMultipathTCP(false) // Multipath TCP sockets lack the options of socket_linux.go on older kernels
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	return &Listener{Listener: listener, WriteTimeout: defaultWriteTimeout, limit: limit, connections: map[*Connection]struct{}{}}, nil
}

// NormalizeAddress returns the HOST:PORT that Listen binds for address, or an error if address is malformed.
func NormalizeAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(cmp.Or(address, ":0"))
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return "", fmt.Errorf("invalid listen address %q, expected HOST:PORT or :PORT: %w", address, err)
	}
	return net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port), nil
}

// Accept returns the next *Connection that gets a slot.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		connection := &Connection{TCPConn: accepted.(*net.TCPConn), listener: l}
		for deadline := time.Now().Add(slotTimeout); time.Now().Before(deadline); time.Sleep(slotPollInterval) {
			if l.assignSlot(connection) {
				return connection, nil
			}
		}
		_ = accepted.Close()
	}
}

func (l *Listener) assignSlot(connection *Connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.connections) >= l.limit {
		var evicted *Connection
		earliest := time.Now()
		for candidate := range l.connections {
			if until := *candidate.reservedUntil.Load(); until.Before(earliest) {
				evicted, earliest = candidate, until
			}
		}
		if evicted == nil {
			return false
		}
		delete(l.connections, evicted)
		_ = evicted.TCPConn.Close()
	}
	connection.Reserve(idleGrace)
	l.connections[connection] = struct{}{}
	return true
}

// Reserve keeps the connection's slot from other connections for duration. It replaces any earlier reservation.
func (c *Connection) Reserve(duration time.Duration) {
	c.reservedUntil.Store(new(time.Now().Add(duration)))
}

// Close closes the connection and frees its slot.
func (c *Connection) Close() error {
	c.listener.mutex.Lock()
	delete(c.listener.connections, c)
	c.listener.mutex.Unlock()
	return c.TCPConn.Close()
}
