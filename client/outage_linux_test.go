package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// dropIncomingPackets makes the kernel discard every packet for connection, as an outage does.
func dropIncomingPackets(t *testing.T, connection any) {
	socket, err := connection.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}))
	}))
}

func TestDroppedPacketsEndACallBeforeTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	for name, hasConnection := range map[string]bool{"new connection": false, "idle connection": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			accepted := make(chan net.Conn, 1)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "{}") }))
			server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
				accepted <- connection
				return ctx
			}
			server.Start()
			defer server.Close()
			client := New(Endpoint{URL: server.URL})
			client.RetryTimeout = 0
			if hasConnection {
				_, err := client.GetRoster(t.Context())
				require.NoError(t, err)
				dropIncomingPackets(t, <-accepted)
			}
			dropIncomingPackets(t, server.Listener)
			ctx, cancel := context.WithTimeout(t.Context(), silenceTimeout-5*time.Second)
			defer cancel()
			_, err := client.GetHandheld("").SendMessage(ctx, MessageRequest{To: []string{"all"}, Content: Content{Text: "Trapped"}})
			require.ErrorIs(t, err, ErrUnreachable)
		})
	}
}
