package tak

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

// preemptedConnection returns from each Write long after the peer has got the data, so that the peer's answer overtakes the writer.
type preemptedConnection struct{ *countingSocket }

func (c preemptedConnection) Write(data []byte) (int, error) {
	defer time.Sleep(50 * time.Millisecond)
	return c.countingSocket.Write(data)
}

// startPreemptedGateway serves each client of Alpha1 through a preemptedConnection.
func startPreemptedGateway(t *testing.T, swarm *inprocess.Swarm) (address string) {
	handheld := swarm.GetHandheld(inprocess.Alpha1)
	gateway, err := Listen(Config{Handheld: handheld, Incidents: swarm.Server.GetIncidentLog(handheld), Protocol: ProtocolTCP, Logger: inprocess.Logger})
	require.NoError(t, err)
	serve := func(ctx context.Context, connection net.Conn) {
		socket := &countingSocket{Conn: connection}
		_ = newSession(gateway, preemptedConnection{socket}, socket, inprocess.Logger).serveConnection(ctx, func() {}) // the cause of its end
	}
	t.Cleanup(func() { require.NoError(t, gateway.listener.Close()) })
	go func() {
		for connection, err := gateway.listener.Accept(); err == nil; connection, err = gateway.listener.Accept() {
			go serve(t.Context(), connection)
		}
	}()
	return gateway.GetAddress()
}

func TestMarkThatIsConfirmedDuringItsWriteIsNotRepeated(t *testing.T) {
	t.Parallel()
	address := startPreemptedGateway(t, inprocess.Start(t, inprocess.Options{}))
	for _, chatID := range []string{"one", "two", "three"} {
		device := connectDevice(t, address, "first")
		device.sendChat(chatID, "swarmnet-h1", chatID)
		require.Equal(t, chatID, device.expectEvent(typeChatDelivered).UID)
		device.awaitPong()
		device.closeAndWait()
	}
}

func TestChatThatIsConfirmedDuringItsWriteIsNotRepeated(t *testing.T) {
	t.Parallel()
	swarm := inprocess.Start(t, inprocess.Options{})
	address := startPreemptedGateway(t, swarm)
	for index := range 20 {
		sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: strconv.Itoa(index)})
	}
	device := connectDevice(t, address, "first")
	require.Equal(t, "0", device.expectEvent(typeChat).Detail.Remarks.value.Text)
	device.awaitPong()
	device.closeAndWait()
	sendContent(t, swarm, inprocess.Alpha1, client.Content{Text: "last"})
	require.NotEqual(t, "0", connectDevice(t, address, "first").expectEvent(typeChat).Detail.Remarks.value.Text)
}
