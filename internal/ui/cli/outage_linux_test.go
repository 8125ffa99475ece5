package cli_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/client"
)

func TestMaydayIsSentAfterAnOutageThatOutlastsTheDialTimeout(t *testing.T) {
	var sentCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			sentCount.Add(1)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	socket, err := server.Listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	setFilterResult := func(acceptedBytes uint32) {
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			filter := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: acceptedBytes}}
			require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter))
		}))
	}
	setFilterResult(0)

	t.Setenv(client.ProfileVariable, filepath.Join(t.TempDir(), "profile.json"))
	t.Setenv("SWARMNET_TOKEN", "token")
	root, warnings := newRootCommand("send", "--mayday", "--until", "queued", "--api", server.URL, "Trapped"), ""
	root.SetOut(io.Discard)
	root.SetErr(writerFunc(func(line []byte) (int, error) {
		warnings += string(line)
		setFilterResult(1 << 20)
		return len(line), nil
	}))
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Contains(t, warnings, "has NOT confirmed")
	require.EqualValues(t, 1, sentCount.Load())
}
