package cli_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// followInbox runs inbox --follow against server, and passes each line of its standard error to handleLine.
func followInbox(ctx context.Context, t *testing.T, server *httptest.Server, handleLine func(string)) error {
	directory := t.TempDir()
	t.Setenv(client.ProfileVariable, filepath.Join(directory, "profile.json"))
	t.Setenv("SWARMNET_TOKEN", "token")
	path := filepath.Join(directory, "handheld.crt")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	root := newRootCommand("inbox", "--follow", "--api", server.URL, "--certificate", path)
	root.SetOut(io.Discard)
	root.SetErr(writerFunc(func(line []byte) (int, error) {
		handleLine(string(line))
		return len(line), nil
	}))
	return root.ExecuteContext(ctx)
}

func isLongPoll(request *http.Request) bool { return request.URL.Query().Get("wait") == "30s" }

func TestFollowReportsAnOutageAndItsEnd(t *testing.T) {
	var lines []string
	var hasWarned atomic.Bool
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isLongPoll(request) && !hasWarned.Load() {
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	ctx, cancel := context.WithCancel(inprocess.NewContext(t))
	defer cancel()
	require.NoError(t, followInbox(ctx, t, server, func(line string) {
		if lines = append(lines, line); hasWarned.Swap(true) {
			cancel()
		}
	}))
	require.Len(t, lines, 2)
	require.True(t, strings.HasPrefix(lines[0], "warning: handheld API is unreachable"), lines[0])
	require.Contains(t, lines[1], "answers again")
}

func TestFollowEndsOnAnUntrustedCertificate(t *testing.T) {
	var isReplaced atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isLongPoll(request) {
			isReplaced.Store(true)
			panic(http.ErrAbortHandler)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		replaced := server.TLS.Clone()
		if isReplaced.Load() { // with another signature, the certificate is no longer the trusted one
			certificate := bytes.Clone(server.Certificate().Raw)
			certificate[len(certificate)-1]++
			replaced.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: server.TLS.Certificates[0].PrivateKey}}
		}
		return replaced, nil
	}}
	server.StartTLS()
	defer server.Close()
	err := followInbox(inprocess.NewContext(t), t, server, func(string) {})
	require.ErrorContains(t, err, "/certificate.crt")
	require.Equal(t, cli.ExitUnreachable, cli.GetExitCode(err))
}
