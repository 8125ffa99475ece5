package httpserver

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

const (
	tlsHandshakeRecord = 0x16
	// requestReservation exceeds the duration of any request.
	requestReservation = 365 * 24 * time.Hour
	// A client that takes less than writeChunkBytes of a response in defaultWriteTimeout is disconnected, which frees the response.
	defaultWriteTimeout = 30 * time.Second
	writeChunkBytes     = 64 << 10
)

// streamListener yields a *stream for each connection.
type streamListener struct {
	*Listener
	tlsConfig *tls.Config // nil without TLS
}

func (l streamListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &stream{Conn: accepted, tlsConfig: l.tlsConfig, writeTimeout: l.WriteTimeout}, nil
}

// stream carries HTTP, within TLS if the client opens with a handshake. One port thus serves phones,
// programs on the handheld itself, and the certificate that a phone needs before it can trust HTTPS.
type stream struct {
	net.Conn     // a *Connection
	tlsConfig    *tls.Config
	writeTimeout time.Duration
	plaintext    *bufferedConnection // set by the first Read if tlsConfig is set
	encrypted    atomic.Pointer[tls.Conn]
}

type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (s *stream) Read(buffer []byte) (int, error) {
	if s.tlsConfig != nil && s.plaintext == nil {
		s.plaintext = &bufferedConnection{s.Conn, bufio.NewReaderSize(s.Conn, 1)}
		first, err := s.plaintext.reader.Peek(1)
		if err != nil {
			return 0, err
		}
		if first[0] == tlsHandshakeRecord {
			s.encrypted.Store(tls.Server(s.plaintext, s.tlsConfig))
		}
	}
	if encrypted := s.encrypted.Load(); encrypted != nil {
		return encrypted.Read(buffer)
	}
	if s.plaintext != nil {
		return s.plaintext.Read(buffer)
	}
	return s.Conn.Read(buffer)
}

func (s *stream) Write(data []byte) (writtenBytes int, err error) {
	s.Conn.(*Connection).readDelay.Store(0) // what is read next answers this
	writer := s.Conn
	if encrypted := s.encrypted.Load(); encrypted != nil {
		writer = encrypted
	}
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := s.SetWriteDeadline(time.Now().Add(s.writeTimeout)); err != nil {
			return writtenBytes, err
		}
		count, err := writer.Write(chunk)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// CloseWrite lets net/http deliver a response to a client that is still sending.
func (s *stream) CloseWrite() error { return s.Conn.(*Connection).CloseWrite() }

type streamKey struct{}

func getStream(request *http.Request) *stream { return request.Context().Value(streamKey{}).(*stream) }

// ReserveConnection keeps the request's connection from being evicted until release is called. A
// handler calls it once it has authenticated the client.
func ReserveConnection(request *http.Request) (release func()) {
	connection := getStream(request).Conn.(*Connection)
	connection.Reserve(requestReservation)
	return func() { connection.Reserve(idleGrace) }
}

// GetArrivalTime returns when a request that was just read would have ended if this process had read it
// without delay. The client, whose kernel buffers the request, has been waiting since about then.
func GetArrivalTime(request *http.Request) time.Time {
	if arrivedAt := getStream(request).Conn.(*Connection).arrivedAt.Load(); arrivedAt != nil {
		return *arrivedAt
	}
	return time.Now()
}

// IsEncrypted reports whether the request arrived over TLS.
func IsEncrypted(request *http.Request) bool { return getStream(request).encrypted.Load() != nil }

// IsLocal reports whether the request comes from this host, so that it has crossed no network.
func IsLocal(request *http.Request) bool {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // the zero address is not local
	return remote.Addr().IsLoopback() || remote.Addr() == GetLocalAddress(request)
}

// GetLocalAddress returns the address of this host at which the request arrived.
func GetLocalAddress(request *http.Request) netip.Addr { return GetIP(getStream(request).LocalAddr()) }

// GetIP returns the IP address of a TCP address.
func GetIP(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }
