package udp

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestSilentPeerGetsAllBroadcastsOfOneTick(t *testing.T) {
	sender, receiver := NewRadio(listenOnLoopback(t)), NewRadio(listenOnLoopback(t))
	sender.SetPeers(nil, []netip.AddrPort{receiver.socket.GetAddress()})
	expected := []string{"certificate", "solicitation", "call"}
	for _, text := range expected {
		sender.Send(radio.BroadcastAccess, []byte(text), radio.Marking{})
	}
	require.NoError(t, sender.Flush())
	sender.accessPeers[0].probeTime = time.Now().Add(time.Hour)
	sender.Send(radio.BroadcastAccess, []byte("before the next probe"), radio.Marking{})
	sender.Send(encodeRadioAddress(receiver.socket.GetAddress()), []byte("end"), radio.Marking{})
	require.NoError(t, sender.Flush())
	expected = append(expected, "end")
	var actual []string
	for deadline := time.Now().Add(10 * time.Second); len(actual) < len(expected) && time.Now().Before(deadline); {
		receiver.Poll(func(packet radio.Packet) { actual = append(actual, string(packet.Data)) })
	}
	require.ElementsMatch(t, expected, actual)
}
