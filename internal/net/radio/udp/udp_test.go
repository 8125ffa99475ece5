package udp

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

func listenOnLoopback(t testing.TB) *Socket {
	socket, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, socket.Close()) })
	return socket
}

func TestQueuedDataArrivesAsDatagramsWithinTheMTU(t *testing.T) {
	sender, receiver := listenOnLoopback(t), listenOnLoopback(t)
	expected := make([]byte, 50*MaxDatagramBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	sender.Queue(receiver.GetAddress(), expected, MaxDatagramBytes)
	require.NoError(t, sender.Flush())
	var actual []byte
	for deadline := time.Now().Add(10 * time.Second); len(actual) < len(expected) && time.Now().Before(deadline); {
		require.NoError(t, receiver.Receive(func(source netip.AddrPort, datagram []byte) {
			require.Equal(t, sender.GetAddress(), source)
			require.Len(t, datagram, min(MaxDatagramBytes, len(expected)-len(actual)))
			actual = append(actual, datagram...)
		}))
	}
	require.True(t, bytes.Equal(expected, actual))
}

func TestListenNamesAnAddressInUse(t *testing.T) {
	address := listenOnLoopback(t).GetAddress()
	_, err := Listen(address)
	require.ErrorContains(t, err, address.String())
}

func TestRadioRepliesToTheSourceOfABroadcast(t *testing.T) {
	first, second := NewRadio(listenOnLoopback(t)), NewRadio(listenOnLoopback(t))
	first.SetPeers([]netip.AddrPort{second.socket.GetAddress()}, nil)
	first.Send(radio.BroadcastMesh, []byte("request"), radio.Marking{})
	reply := ""
	for deadline := time.Now().Add(10 * time.Second); reply == "" && time.Now().Before(deadline); {
		require.NoError(t, first.Flush())
		second.Poll(func(packet radio.Packet) {
			second.Send(packet.Source, append([]byte("reply to "), packet.Data...), radio.Marking{})
		})
		require.NoError(t, second.Flush())
		first.Poll(func(packet radio.Packet) { reply = string(packet.Data) })
	}
	require.Equal(t, "reply to request", reply)
}

func encodeRadioAddress(address netip.AddrPort) radio.Address {
	return radio.Address(binary.BigEndian.Uint32(address.Addr().AsSlice()))<<16 | radio.Address(address.Port())
}

func TestBatchedPacketsKeepTheirBoundariesAndOrder(t *testing.T) {
	sender, receiver := NewRadio(listenOnLoopback(t)), NewRadio(listenOnLoopback(t))
	var expected, actual [][]byte
	for index, length := range []int{1400, 1400, 1400, 300, 300, 1400, 1, 700, 700, 1400, 1399, 1399} {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, length))
		sender.Send(encodeRadioAddress(receiver.socket.GetAddress()), expected[index], radio.Marking{})
	}
	require.NoError(t, sender.Flush())
	for deadline := time.Now().Add(10 * time.Second); len(actual) < len(expected) && time.Now().Before(deadline); {
		receiver.Poll(func(packet radio.Packet) { actual = append(actual, bytes.Clone(packet.Data)) })
	}
	require.Equal(t, expected, actual)
}

// BenchmarkRadioTick sends and receives the four packets that a 20 Mbit/s link carries in one tick.
func BenchmarkRadioTick(b *testing.B) {
	sender, receiver, data := NewRadio(listenOnLoopback(b)), NewRadio(listenOnLoopback(b)), make([]byte, radio.MTU)
	for b.Loop() {
		for range 4 {
			sender.Send(encodeRadioAddress(receiver.socket.GetAddress()), data, radio.Marking{})
		}
		if err := sender.Flush(); err != nil {
			b.Fatal(err)
		}
		receiver.Poll(func(radio.Packet) {})
	}
}
