package loopback_test

import (
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

func TestReservedPortIsAvailableOnlyToItsTest(t *testing.T) {
	address := netip.MustParseAddrPort(loopback.ReserveAddresses(t, 1)[0])
	for _, otherHost := range []net.IP{net.IPv4(127, 0, 0, 1), net.IPv4zero} {
		_, err := net.ListenUDP("udp4", &net.UDPAddr{IP: otherHost, Port: int(address.Port())})
		require.ErrorIs(t, err, syscall.EADDRINUSE)
	}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	require.NoError(t, err)
	require.NoError(t, socket.Close())
}
