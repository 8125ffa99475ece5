package tak

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// dropIncomingPackets makes the device's kernel discard what the gateway sends, as an outage does.
func dropIncomingPackets(t *testing.T, connection net.Conn) {
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}))
	}))
}

func TestChatOfAnOutageReachesTheNextConnection(t *testing.T) {
	t.Parallel()
	for name, lastEvents := range map[string]string{"only a close": "", "queued pings": strings.Repeat(`<event type="t-x-c-t"/>`, 3)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			swarm := inprocess.Start(t, inprocess.Options{})
			address := startGateway(t, swarm, inprocess.Alpha1)
			first := connectDevice(t, address, "first")
			sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "received"})
			first.expectEvent(typeChat)
			first.sendEvent("ping", typePing, "")
			first.expectEvent(typePong)
			dropIncomingPackets(t, first.connection)
			sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "evacuate"})
			time.Sleep(300 * time.Millisecond) // the gateway writes the chat
			_, err := io.WriteString(first.connection, lastEvents)
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond) // it reads the events on the open connection
			require.NoError(t, first.connection.(*net.TCPConn).CloseWrite())
			sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "later"})
			time.Sleep(300 * time.Millisecond) // it reads the end of the stream
			require.Equal(t, "evacuate", connectDevice(t, address, "first").expectEvent(typeChat).Detail.Remarks.value.Text)
		})
	}
}
