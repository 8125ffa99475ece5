package cli_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// newPacketFilter returns a function that limits the bytes that server accepts of each packet. Zero drops them.
func newPacketFilter(t *testing.T, server *httptest.Server) func(acceptedBytes uint32) {
	socket, err := server.Listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	return func(acceptedBytes uint32) {
		require.NoError(t, socket.Control(func(descriptor uintptr) {
			filter := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: acceptedBytes}}
			require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter))
		}))
	}
}

func TestMaydayIsSentAfterAnOutageThatOutlastsTheDialTimeout(t *testing.T) {
	var sentCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			sentCount.Add(1)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer server.Close()
	setFilterResult := newPacketFilter(t, server)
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

func TestDelayedCancellationLeavesALaterMaydayOpen(t *testing.T) {
	swarm, _ := startSwarm(t)
	runCommand(t, 0, "send", "--mayday", "--until", "queued", "Foot stuck")
	target, err := url.Parse(swarm.Endpoint.URL)
	require.NoError(t, err)
	server := httptest.NewServer(httputil.NewSingleHostReverseProxy(target))
	defer server.Close()
	setFilterResult := newPacketFilter(t, server)
	setFilterResult(0)

	root := newRootCommand("send", "--cancel-mayday", "--until", "queued", "--api", server.URL)
	root.SetOut(io.Discard)
	root.SetErr(writerFunc(func(line []byte) (int, error) {
		if strings.Contains(string(line), "has NOT confirmed") { // the dial timeout has passed since the command's start
			runCommand(t, 0, "send", "--mayday", "--until", "queued", "Buried")
			setFilterResult(1 << 20)
		}
		return len(line), nil
	}))
	require.NoError(t, root.ExecuteContext(inprocess.NewContext(t)))
	messages, err := client.New(swarm.Endpoint).GetHandheld("").ListMessages(t.Context(), 2)
	require.NoError(t, err)
	cancellation := messages[0].Decode().(*client.Mayday)
	require.True(t, cancellation.Cancel)
	require.Equal(t, []string{messages[1].ID}, cancellation.Except)
}

func TestCancellationThatIsDelayedWithoutAnErrorLeavesALaterMaydayOpen(t *testing.T) {
	swarm, _ := startSwarm(t)
	runCommand(t, 0, "send", "--mayday", "--until", "queued", "Foot stuck")
	handheld := client.New(swarm.Endpoint).GetHandheld("")
	var later client.Message
	var delay sync.Once
	startProxy(t, swarm, func(writer http.ResponseWriter, request *http.Request, proxy http.Handler) {
		delay.Do(func() {
			time.Sleep(1100 * time.Millisecond) // a mayday within a second of the command's start counts as earlier
			content, err := client.NewContent(client.Mayday{Text: "Buried"})
			assert.NoError(t, err)
			later, err = handheld.SendMessage(t.Context(), client.MessageRequest{To: []string{client.AddressAllHands}, Content: content})
			assert.NoError(t, err)
		})
		proxy.ServeHTTP(writer, request)
	})
	runCommand(t, 0, "send", "--cancel-mayday", "--until", "queued")
	messages, err := handheld.ListMessages(t.Context(), 1)
	require.NoError(t, err)
	require.Contains(t, messages[0].Decode().(*client.Mayday).Except, later.ID)
}
