package wifi

import (
	"net/netip"
	"testing"
	"time"

	"github.com/mdlayher/genetlink"
	"github.com/mdlayher/genetlink/genltest"
	"github.com/mdlayher/netlink"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestFailedCountIsReadFromTheStationWithThePeersHardwareAddress(t *testing.T) {
	k := &kernel{Conn: genltest.Dial(func(request genetlink.Message, _ netlink.Message) ([]genetlink.Message, error) {
		attributes, err := decodeAttributes(request.Data)
		require.NoError(t, err)
		require.EqualValues(t, unix.NL80211_CMD_GET_STATION, request.Header.Command)
		require.Equal(t, 7, decodeUint32(attributes[unix.NL80211_ATTR_IFINDEX]))
		if string(attributes[unix.NL80211_ATTR_MAC]) != "\x02\x73\x0a\x01\x00\x05" {
			return nil, genltest.Error(int(unix.ENOENT))
		}
		reply := netlink.NewAttributeEncoder()
		encodeNested(reply, unix.NL80211_ATTR_STA_INFO, func(e *encoder) {
			e.Uint32(unix.NL80211_STA_INFO_TX_RETRIES, 900)
			e.Uint32(unix.NL80211_STA_INFO_TX_FAILED, 12)
		})
		data, err := reply.Encode()
		return []genetlink.Message{{Data: data}}, err
	})}
	defer func() { require.NoError(t, k.Close()) }()
	count, err := k.readFailedCount(7, netip.MustParseAddr("10.1.0.5"))
	require.NoError(t, err)
	require.Equal(t, 12, count)
	count, err = k.readFailedCount(7, netip.MustParseAddr("10.1.0.6"))
	require.ErrorIs(t, err, unix.ENOENT)
	require.Zero(t, count)
}

func TestFailureMonitorReportsEachChangeOfTheCountersInUse(t *testing.T) {
	config, plan, err := resolveConfig(t, `{access: {interface: wlan0}, mesh: {interface: wlan1, channels: [153]}}`, true)
	require.NoError(t, err)
	client, peer := newClient(config, plan), netip.MustParseAddrPort("10.1.0.5:7000")
	require.NoError(t, client.Devices[radio.RoleMesh].Configure(radio.Settings{Channel: 153, WidthMHz: 80, ReportsFailures: true}))
	failedCount := 0
	monitor := newFailureMonitor(func(queried watchedPeer) int {
		require.Equal(t, watchedPeer{"wlan1", peer}, queried)
		return failedCount
	}, nil)
	monitor.RecordUnicast(client.Devices[radio.RoleAccess], netip.MustParseAddrPort("10.2.0.9:7000"))
	startTime := time.Now()
	monitor.RecordUnicast(client.Devices[radio.RoleMesh], peer)
	for _, step := range []struct {
		failedCount int
		expected    []netip.AddrPort
	}{{0, nil}, {3, []netip.AddrPort{peer}}, {3, nil}, {1, []netip.AddrPort{peer}}, {0, nil}, {1, []netip.AddrPort{peer}}} {
		var reported []netip.AddrPort
		failedCount = step.failedCount
		require.True(t, monitor.pollPeers(startTime, func(address netip.AddrPort) { reported = append(reported, address) }))
		require.Equal(t, step.expected, reported, "%+v", step)
	}
	failedCount++
	require.False(t, monitor.pollPeers(time.Now().Add(2*peerWatchDuration), func(netip.AddrPort) { t.Error("a peer without recent unicasts was polled") }))
}
