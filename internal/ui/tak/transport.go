package tak

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"time"
)

// Protocol is the transport of a gateway.
type Protocol string

const (
	// ProtocolTLS requires the client certificate of a data package. It is the default. TAK clients send
	// a user name and password only over TLS, so there is no simpler credential.
	ProtocolTLS Protocol = "tls"
	// ProtocolTCP has no authentication or encryption. It is for a client that cannot import a
	// certificate, on a network with no other host (journal/specifications.md).
	ProtocolTCP Protocol = "tcp"
)

const (
	handshakeTimeout = 10 * time.Second
	// noticeLinger is how long a client without TLS has to read its notice before the connection closes.
	noticeLinger = time.Second
)

// UnmarshalText accepts tcp, tls and ssl, which is TAK's name for TLS, in any letter case.
func (p *Protocol) UnmarshalText(text []byte) error {
	switch name := Protocol(strings.ToLower(string(text))); name {
	case ProtocolTLS, "ssl":
		*p = ProtocolTLS
	case ProtocolTCP:
		*p = ProtocolTCP
	default:
		return fmt.Errorf("TAK protocol is %q, expected tls or tcp", text)
	}
	return nil
}

// selectHost returns the address at which a device reaches a listener on bound. For a wildcard that is the
// first IPv4 address of an interface whose network has allowed clients, or else loopback.
func (g *Gateway) selectHost(bound netip.Addr, interfaceAddresses []net.Addr) netip.Addr {
	if !bound.IsUnspecified() {
		return bound
	}
	for _, address := range interfaceAddresses {
		network, err := netip.ParsePrefix(address.String())
		if err != nil || !network.Addr().Is4() || network.Addr().IsLoopback() {
			continue
		}
		for _, allowed := range g.config.AllowedClients {
			if allowed.Overlaps(network) {
				return network.Addr()
			}
		}
	}
	return netip.AddrFrom4([4]byte{127, 0, 0, 1})
}

// authenticateConnection returns the stream of an accepted connection, after the TLS handshake if the gateway has one.
func (g *Gateway) authenticateConnection(ctx context.Context, connection net.Conn) (net.Conn, error) {
	if g.config.Protocol == ProtocolTCP {
		return connection, nil
	}
	current := g.credentials.Load()
	if current == nil {
		return nil, errors.New("the gateway has no credentials; see the fault tak")
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stream := tls.Server(connection, current.tlsConfig)
	err := stream.HandshakeContext(ctx)
	if headerErr, ok := errors.AsType[tls.RecordHeaderError](err); ok && headerErr.Conn != nil && headerErr.RecordHeader[0] == '<' {
		sendTLSNotice(connection)
		return nil, fmt.Errorf("the client uses plain TCP, expected TLS: import one of %s on it", g.dataPackages)
	}
	return stream, err
}

// sendTLSNotice tells the user of a plain TCP client why it is refused. The notice has a constant message
// ID, so that the client's retries show it once.
func sendTLSNotice(connection net.Conn) {
	_ = connection.SetDeadline(time.Now().Add(noticeLinger)) // the connection is closed whatever fails here
	encoded, _ := encodeEvent(*newNotice("swarmnet-tls-required", "This gateway requires TLS. Import the handheld's TAK data package, and delete this TCP connection."))
	_, _ = connection.Write(encoded)
	_, _ = io.Copy(io.Discard, connection) // a close with unread input would reset the connection and discard the notice
}
