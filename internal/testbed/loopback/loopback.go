// Package loopback gives tests addresses that they can write into configurations before anything listens.
package loopback

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

var testHost = netip.AddrFrom4([4]byte{127, 0, 78, 1})

// ReservePort returns a UDP port that the kernel assigns to no other socket until the test ends. The reservation
// is a socket on 127.0.0.1, so the test must bind the port on other loopback addresses.
func ReservePort(t testing.TB) uint16 {
	reservation, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	return reservation.LocalAddr().(*net.UDPAddr).AddrPort().Port()
}

// ReserveAddresses returns count UDP addresses that stay available to the test, also while a node restarts.
func ReserveAddresses(t testing.TB, count int) (addresses []string) {
	for range count {
		addresses = append(addresses, netip.AddrPortFrom(testHost, ReservePort(t)).String())
	}
	return addresses
}

// ReserveTCPAddress is ReserveAddresses for one TCP listener.
func ReserveTCPAddress(t testing.TB) string {
	reservation, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reservation.Close()) })
	return netip.AddrPortFrom(testHost, reservation.Addr().(*net.TCPAddr).AddrPort().Port()).String()
}
