package httpserver

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/ui/pki"
)

func startServer(t *testing.T, limit int, tlsConfig *tls.Config, handler http.HandlerFunc) (address string) {
	listener, err := Listen("", limit)
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- Serve(t.Context(), listener, tlsConfig, handler, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	return listener.Addr().String()
}

func dialServer(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
	return connection
}

func fetchText(t *testing.T, tlsConfig *tls.Config, url string) string {
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: 30 * time.Second}).Get(url)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return string(body)
}

func TestIdleConnectionsYieldAndReservedOnesDoNot(t *testing.T) {
	const limit = 8
	entered, proceed := make(chan struct{}), make(chan struct{})
	address := startServer(t, limit, nil, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/wait" {
			defer ReserveConnection(request)()
			close(entered)
			<-proceed
		}
		_, _ = io.WriteString(writer, "answer")
	})
	reserved := dialServer(t, address)
	_, err := io.WriteString(reserved, "GET /wait HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	<-entered
	oldestIdle := dialServer(t, address)
	for range limit {
		dialServer(t, address)
	}
	require.Equal(t, "answer", fetchText(t, nil, "http://"+address))
	_, err = oldestIdle.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	close(proceed)
	response, err := io.ReadAll(reserved)
	require.NoError(t, err)
	require.Contains(t, string(response), "answer")
}

func TestConnectionBeyondTheLimitOfReservedOnesIsClosed(t *testing.T) {
	listener, err := Listen("", 1)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	dialServer(t, listener.Addr().String())
	first, err := listener.Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, first.Close()) }()
	first.(*Connection).Reserve(time.Hour)
	go func() { _, _ = listener.Accept() }()
	_, err = dialServer(t, listener.Addr().String()).Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestListenOnAnAddressThatNoInterfaceHasYet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux binds an absent address")
	}
	listener, err := Listen("192.0.2.77:0", 1)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func TestOnePortServesHTTPSAndPlainHTTP(t *testing.T) {
	hostNames := []string{"handheld.test"}
	authority, err := pki.LoadOrCreateAuthority(filepath.Join(t.TempDir(), "authority.pem"), pki.NewBrowserTemplate("test", nil, hostNames))
	require.NoError(t, err)
	address := startServer(t, 8, authority.NewHTTPSConfig(hostNames), func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, IsEncrypted(request))
	})
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	require.Equal(t, "false", fetchText(t, nil, "http://"+address))
	require.Equal(t, "true", fetchText(t, &tls.Config{RootCAs: roots}, "https://"+address))
	require.Equal(t, "true", fetchText(t, &tls.Config{RootCAs: roots, ServerName: hostNames[0]}, "https://"+address))

	for _, template := range []*x509.Certificate{{DNSNames: []string{"bank.example"}}, {IPAddresses: []net.IP{net.IPv4(203, 0, 113, 1)}}} {
		issued, err := authority.IssueCertificate(template)
		require.NoError(t, err)
		_, err = issued.Leaf.Verify(x509.VerifyOptions{Roots: roots})
		require.ErrorContains(t, err, "not authorized to sign for this name")
	}
}

func TestArrivalTimeIncludesTheWaitForTheServerAndNotForTheClient(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says when data arrived")
	}
	const pause = 300 * time.Millisecond
	started, arrivals := make(chan struct{}), make(chan time.Time)
	address := startServer(t, 8, nil, func(_ http.ResponseWriter, request *http.Request) {
		started <- struct{}{}
		<-started
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(2 * pause) // a pause after the last read
		arrivals <- GetArrivalTime(request)
	})
	connection := dialServer(t, address)
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n")
	require.NoError(t, err)
	<-started
	time.Sleep(2 * pause)
	endedAt := time.Now()
	_, err = io.WriteString(connection, "body")
	require.NoError(t, err)
	time.Sleep(2 * pause)
	resumedAt := time.Now()
	started <- struct{}{}
	require.WithinRange(t, <-arrivals, endedAt.Add(-pause), resumedAt.Add(-pause))
}

func TestClientThatStopsReadingIsDisconnected(t *testing.T) {
	listener, err := Listen("", 1)
	require.NoError(t, err)
	listener.WriteTimeout = 50 * time.Millisecond
	written := make(chan error, 1)
	go func() {
		_ = Serve(t.Context(), listener, nil, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, err := writer.Write(make([]byte, 64<<20))
			written <- err
		}), slog.New(slog.DiscardHandler))
	}()
	_, err = fmt.Fprint(dialServer(t, listener.Addr().String()), "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	require.ErrorIs(t, <-written, os.ErrDeadlineExceeded)
}

func TestCertificateCoversAHostNameInAnyLetterCase(t *testing.T) {
	hostNames := []string{"Medic4.local"}
	authority, err := pki.LoadOrCreateAuthority(filepath.Join(t.TempDir(), "authority"), pki.NewBrowserTemplate("test", nil, hostNames))
	require.NoError(t, err)
	address := startServer(t, 1, authority.NewHTTPSConfig(hostNames), func(writer http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(writer, "served") })
	roots := x509.NewCertPool()
	roots.AddCert(authority.Leaf)
	require.Equal(t, "served", fetchText(t, &tls.Config{RootCAs: roots, ServerName: "medic4.local"}, "https://"+address))
}
