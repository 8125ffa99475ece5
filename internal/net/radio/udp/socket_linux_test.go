package udp

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/net/radio"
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

func TestRadioMarksEachPacketWithItsAccessCategory(t *testing.T) {
	sender, receiver := NewRadio(listenOnLoopback(t)), listenOnLoopback(t)
	require.NoError(t, unix.SetsockoptInt(receiver.descriptor, unix.IPPROTO_IP, unix.IP_RECVTOS, 1))
	_ = unix.SetsockoptInt(receiver.descriptor, unix.IPPROTO_UDP, unix.UDP_GRO, 0) // a kernel without it joins no datagrams
	require.NoError(t, unix.SetNonblock(receiver.descriptor, false))
	require.NoError(t, unix.SetsockoptTimeval(receiver.descriptor, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 30}))
	expected := map[radio.Category]byte{radio.CategoryBestEffort: 0, radio.CategoryBackground: 0x20, radio.CategoryVideo: 0xa0, radio.CategoryVoice: 0xc0}
	for index := range 2 * radio.CategoryCount { // two of each, which may be segments of one message
		sender.Send(encodeRadioAddress(receiver.GetAddress()), []byte{byte(index / 2)}, radio.Marking{Category: index / 2})
	}
	require.NoError(t, sender.Flush())
	for remainingCount := 2 * radio.CategoryCount; remainingCount > 0; {
		data, control := make([]byte, 1), make([]byte, 64)
		_, controlLength, _, _, err := unix.Recvmsg(receiver.descriptor, data, control, 0)
		if err == unix.EINTR {
			continue
		}
		require.NoError(t, err)
		_, value, _, err := unix.ParseOneSocketControlMessage(control[:controlLength])
		require.NoError(t, err)
		require.Equal(t, expected[radio.Category(data[0])], value[0])
		remainingCount--
	}
}
