package wifi

import (
	"testing"

	"github.com/mdlayher/netlink"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Earlier releases have planned such a third radio for India. A refusal would also stop the drone's other radios.
func TestNodeAcceptsARadarChannelWithoutADFSRegion(t *testing.T) {
	encoder := netlink.NewAttributeEncoder()
	encoder.Nested(0, func(fields *netlink.AttributeEncoder) error {
		fields.Uint32(unix.NL80211_ATTR_REG_RULE_FLAGS, unix.NL80211_RRF_DFS)
		fields.Uint32(unix.NL80211_ATTR_FREQ_RANGE_START, 5_470_000)
		fields.Uint32(unix.NL80211_ATTR_FREQ_RANGE_END, 5_725_000)
		fields.Uint32(unix.NL80211_ATTR_FREQ_RANGE_MAX_BW, 160_000)
		fields.Uint32(unix.NL80211_ATTR_POWER_RULE_MAX_EIRP, 2400)
		return nil
	})
	encoded, err := encoder.Encode()
	require.NoError(t, err)
	country, rules, err := decodeRules(map[uint16][]byte{unix.NL80211_ATTR_REG_ALPHA2: []byte("IN\x00"), unix.NL80211_ATTR_REG_RULES: encoded})
	require.NoError(t, err)
	require.Equal(t, "IN", country)
	third := RadioConfig{WidthMHz: 80, AntennaGainDBi: new(0.0)}
	channel, err := third.resolveChannel(radio.RoleThird, 100, rules)
	require.NoError(t, err)
	require.True(t, channel.HasRadarDetection)
}
