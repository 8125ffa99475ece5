package client

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"time"
)

// These bound the time for which a network that drops packets can block a request. Without them, the kernel's
// exponential backoff decides when a mayday leaves, long after the outage has ended.
const (
	// dialTimeout allows three SYN packets.
	dialTimeout = 4 * time.Second
	// acknowledgementTimeout is how long the handheld's kernel may leave a request or the keepalive probes unanswered.
	acknowledgementTimeout = 5 * time.Second
	// maxBufferedBodyBytes fits into the handheld's receive buffer. A larger body may wait for the handheld to read it.
	maxBufferedBodyBytes = 32 << 10
	tlsHandshakeTimeout  = 10 * time.Second
)

// transportKind selects the timeouts of a request.
type transportKind struct {
	mayScan      bool // scanTimeout replaces silenceTimeout
	hasLargeBody bool // acknowledgementTimeout would also end the wait for a full receive window
}

// newHTTPClients returns a client for each transportKind. They use no proxy, which would see the token.
func newHTTPClients(certificate string) map[transportKind]*http.Client {
	clients := map[transportKind]*http.Client{}
	for _, kind := range []transportKind{{false, false}, {false, true}, {true, false}, {true, true}} {
		dialer := &net.Dialer{Timeout: dialTimeout, KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: acknowledgementTimeout - 3*time.Second, Interval: time.Second, Count: 3}}
		if !kind.hasLargeBody {
			dialer.Control = setAcknowledgementTimeout
		}
		transport := &http.Transport{
			DialContext: dialer.DialContext, TLSHandshakeTimeout: tlsHandshakeTimeout, ResponseHeaderTimeout: silenceTimeout,
			MaxIdleConnsPerHost: 64, IdleConnTimeout: 30 * time.Second,
		}
		if kind.mayScan {
			transport.ResponseHeaderTimeout = scanTimeout
		}
		if certificate != "" {
			transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
			transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(certificate)) // without a valid one, every handshake fails
		}
		clients[kind] = &http.Client{Transport: transport}
	}
	return clients
}
