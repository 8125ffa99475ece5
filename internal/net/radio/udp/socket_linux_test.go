package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRefusedSegmentedSendIsRepeatedAsSingleDatagrams(t *testing.T) {
	sender, receiver := listenOnLoopback(t), listenOnLoopback(t)
	// The kernel refuses segmentation without checksums, as it does on a device that cannot compute them.
	if err := unix.SetsockoptInt(sender.descriptor, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil || !sender.hasSegmentation {
		t.Skipf("the kernel lacks SO_NO_CHECK or UDP_SEGMENT: %v", err)
	}
	var expected, actual [][]byte
	for index := range 7 {
		expected = append(expected, bytes.Repeat([]byte{byte(index)}, 1000))
	}
	for _, datagrams := range [][][]byte{expected[:1], expected[1:4], expected[4:]} {
		sender.Queue(receiver.GetAddress(), bytes.Join(datagrams, nil), 1000)
	}
	require.NoError(t, sender.Flush())
	require.Zero(t, sender.GetSendStatistics().FailureCount)
	for deadline := time.Now().Add(10 * time.Second); len(actual) < len(expected) && time.Now().Before(deadline); {
		require.NoError(t, receiver.Receive(func(_ netip.AddrPort, datagram []byte) { actual = append(actual, bytes.Clone(datagram)) }))
	}
	require.Equal(t, expected, actual)
}
