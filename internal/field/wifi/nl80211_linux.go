package wifi

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/mdlayher/genetlink"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	meshID = "swarmnet"
	// basicRate is 6 Mbit/s, in units of 500 kbit/s. Beacons and broadcasts use it.
	basicRate = 12
	// maxPeerCount is the most that Linux accepts. A peer that has left keeps its link for peerTimeoutS.
	maxPeerCount, peerTimeoutS = 255, 10
	// The kernel loads a country's rules in the background, and the server may start after the node.
	countryTimeout, countryPollInterval = 20 * time.Second, 100 * time.Millisecond
)

// kernel is a connection to nl80211. It is not safe for concurrent use.
type kernel struct {
	*genetlink.Conn
	family genetlink.Family
}

type encoder = netlink.AttributeEncoder

func dialKernel() (*kernel, error) {
	connection, err := genetlink.Dial(nil)
	if err != nil {
		return nil, fmt.Errorf("connect to nl80211: %w", err)
	}
	family, err := connection.GetFamily(unix.NL80211_GENL_NAME)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("radio.wifi: the kernel has no nl80211, so it has loaded no Wi-Fi driver: %w", err), connection.Close())
	}
	return &kernel{connection, family}, nil
}

// execute sends a command, for the interface with interfaceIndex unless that is 0.
func (k *kernel) execute(command uint8, flags netlink.HeaderFlags, interfaceIndex int, encode func(*encoder)) ([]genetlink.Message, error) {
	attributes := netlink.NewAttributeEncoder()
	if interfaceIndex != 0 {
		attributes.Uint32(unix.NL80211_ATTR_IFINDEX, uint32(interfaceIndex))
	}
	if encode != nil {
		encode(attributes)
	}
	data, err := attributes.Encode()
	if err != nil {
		return nil, err
	}
	return k.Execute(genetlink.Message{Header: genetlink.Header{Command: command, Version: k.family.Version}, Data: data}, k.family.ID, netlink.Request|flags)
}

func (k *kernel) runCommand(command uint8, interfaceIndex int, encode func(*encoder)) error {
	_, err := k.execute(command, netlink.Acknowledge, interfaceIndex, encode)
	return err
}

// decodeAttributes returns the attributes in data by type.
func decodeAttributes(data []byte) (map[uint16][]byte, error) {
	decoder, err := netlink.NewAttributeDecoder(data)
	if err != nil {
		return nil, err
	}
	attributes := map[uint16][]byte{}
	for decoder.Next() {
		attributes[decoder.Type()] = decoder.Bytes()
	}
	return attributes, decoder.Err()
}

// decodeUint32 returns 0 for an absent attribute.
func decodeUint32(value []byte) int {
	if len(value) != 4 {
		return 0
	}
	return int(binary.NativeEndian.Uint32(value))
}

func (k *kernel) queryAttributes(command uint8, interfaceIndex int) (map[uint16][]byte, error) {
	replies, err := k.execute(command, 0, interfaceIndex, nil)
	if err != nil {
		return nil, err
	}
	return decodeAttributes(replies[0].Data)
}

// readRules returns the kernel's present country and its rules.
func (k *kernel) readRules() (country string, rules []rule, err error) {
	attributes, err := k.queryAttributes(unix.NL80211_CMD_GET_REG, 0)
	if err != nil {
		return "", nil, fmt.Errorf("read the country's rules: %w", err)
	}
	return decodeRules(attributes)
}

// decodeRules takes the attributes of the reply to NL80211_CMD_GET_REG.
func decodeRules(attributes map[uint16][]byte) (country string, rules []rule, err error) {
	entries, err := netlink.UnmarshalAttributes(attributes[unix.NL80211_ATTR_REG_RULES])
	var stored []storedRule
	for _, entry := range entries {
		fields, fieldErr := decodeAttributes(entry.Data)
		flags := decodeUint32(fields[unix.NL80211_ATTR_REG_RULE_FLAGS])
		err, stored = errors.Join(err, fieldErr), append(stored, storedRule{rule{
			startMHz: decodeUint32(fields[unix.NL80211_ATTR_FREQ_RANGE_START]) / 1000, endMHz: decodeUint32(fields[unix.NL80211_ATTR_FREQ_RANGE_END]) / 1000,
			maxWidthMHz: decodeUint32(fields[unix.NL80211_ATTR_FREQ_RANGE_MAX_BW]) / 1000, maxEIRPDBm: float64(decodeUint32(fields[unix.NL80211_ATTR_POWER_RULE_MAX_EIRP])) / 100,
			isIndoors: flags&unix.NL80211_RRF_NO_OUTDOOR != 0, isPassive: flags&(unix.NL80211_RRF_NO_IR|unix.NL80211_RRF_NO_OFDM) != 0, detectsRadar: flags&unix.NL80211_RRF_DFS != 0,
		}, flags&unix.NL80211_RRF_AUTO_BW != 0})
	}
	// Without a DFS region the kernel itself refuses a radar channel. That is a fault of the third radio, and must not stop the others.
	return unix.ByteSliceToString(attributes[unix.NL80211_ATTR_REG_ALPHA2]), completeRules(stored, true), err
}

// findKernelDatabase returns the path of the regulatory database that the kernel loads, which looks in firmware_class.path first.
func findKernelDatabase() string {
	directory, _ := os.ReadFile("/sys/module/firmware_class/parameters/path")
	path := filepath.Join(strings.TrimSpace(string(directory)), filepath.Base(DefaultDatabasePath))
	if _, err := os.Stat(path); err != nil || !filepath.IsAbs(path) {
		return DefaultDatabasePath
	}
	return path
}

// readChannelPlan waits until the kernel has the rules of config.Country, and applies them to the configured channels.
func readChannelPlan(ctx context.Context, config *Config) (plan channelPlan, err error) {
	k, err := dialKernel()
	if err != nil {
		return plan, err
	}
	defer func() { err = errors.Join(err, k.Close()) }()
	for deadline := time.Now().Add(countryTimeout); ctx.Err() == nil; time.Sleep(countryPollInterval) {
		country, kernelRules, err := k.readRules()
		if err != nil {
			return plan, err
		}
		switch rules, isReady, err := selectRules(config.Country, findKernelDatabase(), country, kernelRules); {
		case err != nil:
			return plan, err
		case isReady:
			return config.resolveChannels(rules)
		case time.Now().After(deadline):
			return plan, fmt.Errorf(`radio.wifi.country is %s, but the kernel has the rules of %s: check the code, that "swarmnet radios" runs, and that wireless-regdb is installed`, config.Country, country)
		}
	}
	return plan, ctx.Err()
}

func encodeChannel(e *encoder, settings radio.Settings) {
	bonded := ListBondedChannels(settings.Channel, settings.WidthMHz)
	e.Uint32(unix.NL80211_ATTR_WIPHY_FREQ, uint32(getFrequencyMHz(settings.Channel)))
	e.Uint32(unix.NL80211_ATTR_CHANNEL_WIDTH, map[int]uint32{20: unix.NL80211_CHAN_WIDTH_20, 40: unix.NL80211_CHAN_WIDTH_40, 80: unix.NL80211_CHAN_WIDTH_80}[settings.WidthMHz])
	e.Uint32(unix.NL80211_ATTR_CENTER_FREQ1, uint32(getFrequencyMHz(bonded[0])+getFrequencyMHz(bonded[len(bonded)-1]))/2)
}

func encodeNested(e *encoder, attribute uint16, encode func(*encoder)) {
	e.Nested(attribute, func(nested *encoder) error {
		encode(nested)
		return nil
	})
}

// joinMesh starts a mesh point that relays nothing, because a relayed packet makes a distant node look like a neighbor.
func (k *kernel) joinMesh(interfaceIndex int, settings radio.Settings, beaconIntervalTU uint32, hasRadarDetection bool) error {
	return k.runCommand(unix.NL80211_CMD_JOIN_MESH, interfaceIndex, func(e *encoder) {
		e.Bytes(unix.NL80211_ATTR_MESH_ID, []byte(meshID))
		encodeChannel(e, settings)
		e.Uint32(unix.NL80211_ATTR_BEACON_INTERVAL, beaconIntervalTU)
		e.Bytes(unix.NL80211_ATTR_BSS_BASIC_RATES, []byte{basicRate})
		e.Uint32(unix.NL80211_ATTR_MCAST_RATE, 5*basicRate)
		// Only this process reacts to a radar, so the kernel must end the mesh point when the process ends.
		e.Flag(unix.NL80211_ATTR_HANDLE_DFS, hasRadarDetection)
		e.Flag(unix.NL80211_ATTR_SOCKET_OWNER, hasRadarDetection)
		encodeNested(e, unix.NL80211_ATTR_MESH_CONFIG, func(e *encoder) {
			e.Uint8(unix.NL80211_MESHCONF_FORWARDING, 0)
			e.Uint8(unix.NL80211_MESHCONF_NOLEARN, 1)
			e.Uint16(unix.NL80211_MESHCONF_MAX_PEER_LINKS, maxPeerCount)
			e.Uint32(unix.NL80211_MESHCONF_PLINK_TIMEOUT, peerTimeoutS)
		})
	})
}

func (k *kernel) leaveMesh(interfaceIndex int) error {
	if err := k.runCommand(unix.NL80211_CMD_LEAVE_MESH, interfaceIndex, nil); !errors.Is(err, unix.ENOTCONN) {
		return err
	}
	return nil
}

// parameter is a part of radio.Settings that changes without a retune.
type parameter struct {
	name    string
	command uint8
	// isLegalLimit means that the radio must not send without it.
	isLegalLimit bool
	encode       func(*encoder, radio.Settings)
}

var parameters = [...]parameter{
	{"power", unix.NL80211_CMD_SET_WIPHY, true, func(e *encoder, s radio.Settings) {
		e.Uint32(unix.NL80211_ATTR_WIPHY_TX_POWER_SETTING, unix.NL80211_TX_POWER_LIMITED)
		e.Uint32(unix.NL80211_ATTR_WIPHY_TX_POWER_LEVEL, 100*uint32(max(s.PowerDBm, 0))) // mac80211 takes whole dBm
	}},
	{"coverage class", unix.NL80211_CMD_SET_WIPHY, false, func(e *encoder, s radio.Settings) {
		e.Uint8(unix.NL80211_ATTR_WIPHY_COVERAGE_CLASS, s.CoverageClass)
	}},
	{"RTS threshold", unix.NL80211_CMD_SET_WIPHY, false, func(e *encoder, s radio.Settings) {
		if s.RTSThresholdBytes == 0 {
			s.RTSThresholdBytes = ^uint32(0)
		}
		e.Uint32(unix.NL80211_ATTR_WIPHY_RTS_THRESHOLD, s.RTSThresholdBytes)
	}},
	{"signal threshold", unix.NL80211_CMD_SET_MESH_CONFIG, false, func(e *encoder, s radio.Settings) {
		encodeNested(e, unix.NL80211_ATTR_MESH_CONFIG, func(e *encoder) { e.Int32(unix.NL80211_MESHCONF_RSSI_THRESHOLD, int32(s.MinSignalDBm)) })
	}},
	{"rate mask", unix.NL80211_CMD_SET_TX_BITRATE_MASK, false, encodeRateMask},
	{"contention windows", unix.NL80211_CMD_SET_WIPHY, false, encodeWindows},
}

func encodeRateMask(e *encoder, s radio.Settings) {
	if s.RateMask == 0 {
		return // a command without rates allows all
	}
	var indexes []byte
	for index := range byte(8) {
		if s.RateMask>>index&1 != 0 {
			indexes = append(indexes, index)
		}
	}
	band := uint16(unix.NL80211_BAND_5GHZ)
	if s.Channel <= lastLowChannel {
		band = unix.NL80211_BAND_2GHZ
	}
	encodeNested(e, unix.NL80211_ATTR_TX_RATES, func(e *encoder) {
		encodeNested(e, band, func(e *encoder) {
			e.Bytes(unix.NL80211_TXRATE_HT, indexes)
			if band == unix.NL80211_BAND_5GHZ {
				masksByStreamCount := make([]byte, 2*unix.NL80211_VHT_NSS_MAX)
				binary.NativeEndian.PutUint16(masksByStreamCount, uint16(s.RateMask))
				e.Bytes(unix.NL80211_TXRATE_VHT, masksByStreamCount)
			}
		})
	})
}

func encodeWindows(e *encoder, s radio.Settings) {
	// The queue and the AIFS, in slots, of each radio.Category.
	queues := [radio.CategoryCount][2]uint8{{unix.NL80211_AC_BE, 3}, {unix.NL80211_AC_BK, 7}, {unix.NL80211_AC_VI, 2}, {unix.NL80211_AC_VO, 2}}
	if s.Windows == [radio.CategoryCount]radio.ContentionWindow{} {
		return
	}
	encodeNested(e, unix.NL80211_ATTR_WIPHY_TXQ_PARAMS, func(e *encoder) {
		for category, window := range s.Windows {
			if window != (radio.ContentionWindow{}) {
				encodeNested(e, uint16(category+1), func(e *encoder) {
					e.Uint8(unix.NL80211_TXQ_ATTR_AC, queues[category][0])
					e.Uint8(unix.NL80211_TXQ_ATTR_AIFS, queues[category][1])
					e.Uint16(unix.NL80211_TXQ_ATTR_TXOP, 0)
					e.Uint16(unix.NL80211_TXQ_ATTR_CWMIN, window.Min)
					e.Uint16(unix.NL80211_TXQ_ATTR_CWMAX, window.Max)
				})
			}
		}
	})
}
