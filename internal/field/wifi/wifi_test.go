package wifi

import (
	"context"
	"encoding/gob"
	"encoding/hex"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v4"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

var testRules = []rule{
	{startMHz: 2400, endMHz: 2472, maxWidthMHz: 40, maxEIRPDBm: 20},
	{startMHz: 5150, endMHz: 5250, maxWidthMHz: 80, maxEIRPDBm: 23, isIndoors: true},
	{startMHz: 5470, endMHz: 5730, maxWidthMHz: 160, maxEIRPDBm: 24, detectsRadar: true},
	{startMHz: 5730, endMHz: 5795, maxWidthMHz: 80, maxEIRPDBm: 30},
	{startMHz: 5795, endMHz: 5835, maxWidthMHz: 80, maxEIRPDBm: 28},
	{startMHz: 5835, endMHz: 5895, maxWidthMHz: 40, maxEIRPDBm: 27, isPassive: true},
}

func resolveConfig(t *testing.T, text string, isDrone bool) (*Config, channelPlan, error) {
	config := &Config{Country: " tz"}
	require.NoError(t, yaml.Unmarshal([]byte(text), config))
	if err := config.Complete(isDrone); err != nil {
		return config, channelPlan{}, err
	}
	plan, err := config.resolveChannels(testRules)
	return config, plan, err
}

func TestPowerLimitLeavesTheGainOfTheAntenna(t *testing.T) {
	_, plan, err := resolveConfig(t, `{access: {interface: a}, mesh: {interface: b, channels: [153]}, third: {interface: c, channels: [108], antenna_gain_dbi: 0}}`, true)
	require.NoError(t, err)
	require.Len(t, plan[radio.RoleAccess], 3)
	require.Equal(t, radio.ChannelInfo{Number: 11, FrequencyMHz: 2462, MaxWidthMHz: 20, MaxPowerDBm: 14}, plan[radio.RoleAccess][2])
	require.Equal(t, []radio.ChannelInfo{{Number: 108, FrequencyMHz: 5540, MaxWidthMHz: 80, MaxPowerDBm: 24, HasRadarDetection: true}}, plan[radio.RoleThird])
	require.InDelta(t, 22, plan[radio.RoleMesh][0].MaxPowerDBm, 0, "the lowest limit of the bonded channels")

	_, plan, err = resolveConfig(t, `access: {interface: a}`, false)
	require.NoError(t, err)
	require.InDelta(t, 17, plan[radio.RoleAccess][0].MaxPowerDBm, 0)
}

func TestUnusableRadiosAreRefusedWithTheirCause(t *testing.T) {
	for text, expected := range map[string]string{
		`{country: Tanzania, access: {interface: a}}`:                                      "two letters",
		`{access: {channels: [1]}}`:                                                        "access.interface is missing",
		`{access: {interface: a, channels: [14]}}`:                                         "14 is no Wi-Fi channel",
		`{access: {interface: a, channels: [13]}}`:                                         "no mesh may send on 2472 MHz",
		`{access: {interface: a, channels: [100]}}`:                                        "only a third radio",
		`{access: {interface: a, width_mhz: 40}}`:                                          "width_mhz is 40",
		`{access: {interface: a, antenna_gain_dbi: 21}}`:                                   "exceeds the limit",
		`{mesh: {interface: a}}`:                                                           "mesh.channels has 0 entries",
		`{mesh: {interface: a, channels: [40]}}`:                                           "in TZ: 5180 MHz is for indoors only. This radio can use [1 2 3 4 5 6 7 8 9 10 11 149 153 157 161]",
		`{mesh: {interface: a, channels: [165]}}`:                                          "no mesh may send on 5845 MHz",
		`{third: {interface: a, channels: [100]}, access: {interface: b}}`:                 "third needs",
		`{access: {interface: a}, mesh: {interface: a, channels: [149]}}`:                  "already has another role",
		`{access: {interface: a, channels: [161]}, mesh: {interface: b, channels: [149]}}`: "channel 161 is used twice",
	} {
		_, _, err := resolveConfig(t, text, true)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestClientRepeatsItsSettingsAndKeepsARadarNotice(t *testing.T) {
	config, plan, err := resolveConfig(t, `access: {interface: wlan0}`, false)
	require.NoError(t, err)
	config.Socket = filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", config.Socket)
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()

	client, overheard := newClient(config, plan), make(chan *Datagram)
	device, settings := client.Devices[radio.RoleAccess], radio.Settings{Channel: 6, WidthMHz: 20, PowerDBm: 17}
	require.NoError(t, device.Configure(settings))
	require.ErrorContains(t, device.Configure(radio.Settings{Channel: 6, WidthMHz: 20, PowerDBm: 18}), "allows 17")
	require.ErrorContains(t, device.Configure(radio.Settings{Channel: 2, WidthMHz: 20}), "not among")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go client.Run(ctx, func(datagram *Datagram) { overheard <- datagram })

	for range 2 { // the server restarts
		connection, err := listener.Accept()
		require.NoError(t, err)
		var received request
		require.NoError(t, gob.NewDecoder(connection).Decode(&received))
		require.Equal(t, settings, received[radio.RoleAccess])
		encoder := gob.NewEncoder(connection)
		for _, sent := range []report{{Status: status{HasNewRadar: true}}, {Status: status{Fault: "broken", Limitations: []string{"slow"}}}, {Overheard: &Datagram{Data: []byte{1}}}} {
			require.NoError(t, encoder.Encode(sent))
		}
		require.Equal(t, []byte{1}, (<-overheard).Data)
		limitations, err := client.GetCondition()
		require.EqualError(t, err, "wlan0: broken")
		require.Equal(t, []string{"wlan0: slow"}, limitations)
		require.Equal(t, []bool{true, false}, []bool{device.TakeRadarNotice(), device.TakeRadarNotice()})
		require.NoError(t, connection.Close())
	}

	device.ReadSurvey = func() mesh.Channel { return mesh.Channel{ID: 2412, BusyTime: time.Second} }
	require.Equal(t, uint16(2437), device.Survey().ID)
	require.Zero(t, device.Survey().BusyTime, "that survey is of the previous channel")
}

func TestOnlyUnicastsBetweenOtherNodesAreOverheard(t *testing.T) {
	frame, err := hex.DecodeString(strings.ReplaceAll("0000 0800 00000000"+
		"8803 0000 0273ac140001 0273ac14fffe 0273ac140001 0000 0273ac14fffe 0001"+"001f01000000"+"aaaa030000000800"+
		"4500001f 00004000 40110000 ac14fffe ac140001"+"1d17 1d17 000b 0000"+"010203"+"deadbeef", " ", ""))
	require.NoError(t, err)
	self := net.HardwareAddr{2, 0x73, 172, 20, 0, 2}
	require.Equal(t, &Datagram{netip.MustParseAddrPort("172.20.255.254:7447"), netip.MustParseAddrPort("172.20.0.1:7447"), []byte{1, 2, 3}}, decodeOverheardFrame(frame, self))
	require.Nil(t, decodeOverheardFrame(frame, frame[12:18]))
	require.Nil(t, decodeOverheardFrame(frame, frame[18:24]))
	for length := range len(frame) - 4 {
		require.Nil(t, decodeOverheardFrame(frame[:length], self), "length %d", length)
	}
	for index := range frame {
		damaged := slices.Clone(frame)
		damaged[index] ^= 0xff
		require.NotPanics(t, func() { decodeOverheardFrame(damaged, self) }, "byte %d", index)
	}
}
