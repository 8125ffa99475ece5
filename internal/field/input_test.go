package field

import (
	"bufio"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/mdlayher/wifi"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
)

func TestPackagedConfigurationsLoad(t *testing.T) {
	drone, err := LoadDroneConfig("../../packaging/drone.yaml")
	require.NoError(t, err)
	require.Equal(t, "../../packaging/mission", drone.MissionDirectory)
	require.Empty(t, drone.Monitor)
	handheld, err := LoadHandheldConfig("../../packaging/handheld.yaml")
	require.NoError(t, err)
	require.Equal(t, APIConfig{Address: "127.0.0.1:8470", TokenFile: "/var/lib/swarmnet/api.token"}, handheld.API)
	require.Empty(t, handheld.TAK.Address)
}

func TestInvalidConfigurationNamesTheCause(t *testing.T) {
	const valid = "radio: {mesh_interfaces: [wlan0]}\n"
	for text, expected := range map[string]string{
		"":                                "file is empty",
		"id: d0":                          "radio.mesh_interfaces",
		valid + "autopilto: {}":           "line 2: autopilto: unknown key; expected one of allow_unisolated_commands, api, autopilot, ",
		"radio: {mesh_peers: [10.0.0.2]}": "line 1: radio.mesh_peers[0]: not an ip:port",
		"radio: {mesh_interfaces: wlan0}": `line 1: radio.mesh_interfaces: expected a list, found "wlan0"`,
		valid + "id: x7":                  `invalid node ID "x7"`,
		valid + "position: {latitude: 95, longitude: 1}":        "position: latitude 95",
		valid + "position: {longitude: 35.7}":                   "both latitude and longitude",
		valid + "tuning: {job: {disable_leases: true}}":         "tuning.job.disable_leases exists only for comparisons",
		valid + "position: {latitude: -6,16, longitude: 35,75}": "position.16: unknown key",
		valid + "camera_mount: {pitch_degrees: -90}":            "camera_mount need camera",
		valid + "camera: a\ncamera_mount: {pitch_degrees: 90}":  "expected -90 (straight down)",
		valid + "store_mb: 1":                                   "store_mb is 1",
		valid + "---\nid: d1":                                   "found a second",
		valid + "#" + strings.Repeat("x", 2<<20):                "file too large: the limit is 1048576 bytes",
		"radio: {mesh_peers: ['[::1]:7447']}":                   "must be an IPv4 address",
		"radio: {mesh_link_mbit: -1}":                           "must be positive",
		valid + "autopilot: {endpoint: /dev/tty}":               "expected serial:DEVICE:BAUD",
	} {
		_, err := LoadDroneConfig(writeFile(t, filepath.Join(t.TempDir(), "drone.yaml"), text))
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "drone.yaml")
	}
}

func TestKeyWithoutAValueKeepsItsDefault(t *testing.T) {
	config, err := LoadDroneConfig(writeFile(t, filepath.Join(t.TempDir(), "drone.yaml"), "radio: {mesh_interfaces: [wlan0]}\nmonitor:\nposition:\nstore_mb:\n"))
	require.NoError(t, err)
	require.Nil(t, config.Position)
	require.EqualValues(t, 4096, config.StoreMB)
}

type fakeStationClient struct {
	io.Closer
	stations map[string][]*wifi.StationInfo
}

func (fakeStationClient) Interfaces() ([]*wifi.Interface, error) {
	return []*wifi.Interface{{Name: "wlan0"}, {Name: "wlan1"}}, nil
}

func (c fakeStationClient) StationInfo(device *wifi.Interface) ([]*wifi.StationInfo, error) {
	return c.stations[device.Name], nil
}

func TestStationsAreJoinedWithTheARPTable(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, "net", "arp"), `IP address       HW type     Flags       HW address            Mask     Device
10.0.0.1         0x1         0x2         02:00:00:00:00:01     *        wlan0
10.0.0.2         0x1         0x2         02:00:00:00:00:02     *        wlan0
10.1.0.3         0x1         0x2         02:00:00:00:00:03     *        wlan1
`)
	proc, err := procfs.NewFS(directory)
	require.NoError(t, err)
	makeStation := func(suffix byte, signal int) *wifi.StationInfo {
		return &wifi.StationInfo{HardwareAddr: net.HardwareAddr{2, 0, 0, 0, 0, suffix}, Signal: signal}
	}
	stations := map[string][]*wifi.StationInfo{"wlan0": {makeStation(1, -71), makeStation(2, 0), makeStation(9, -50)}, "wlan1": {makeStation(3, -60)}}
	levels, err := (&stationReader{fakeStationClient{stations: stations}, proc, []string{"wlan0"}}).readLevels()
	require.NoError(t, err)
	require.Equal(t, signalLevels{netip.MustParseAddr("10.0.0.1"): -71}, levels)
}

func TestSignalFileGivesOneSamplePerMeasurement(t *testing.T) {
	file := &signalFile{path: writeFile(t, filepath.Join(t.TempDir(), "signal"), "# address dBm\r\n\r\n127.0.0.1\t-71.5 # d3\r\n")}
	levels, err := file.readLevels()
	require.NoError(t, err)
	unchanged, err := file.readLevels()
	require.NoError(t, err)
	require.Nil(t, unchanged)

	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.Close()) }()
	r := &signalRadio{Radio: udp.NewRadio(socket), levels: levels}
	r.MeshBroadcast = []netip.AddrPort{socket.GetAddress(), socket.GetAddress()}
	r.Send(radio.BroadcastMesh, []byte("beacon"), radio.Marking{})
	require.NoError(t, r.Flush())
	var packets []radio.Packet
	require.Eventually(t, func() bool {
		r.Poll(func(packet radio.Packet) { packets = append(packets, packet) })
		return len(packets) == 2
	}, testTimeout, time.Millisecond)
	require.True(t, packets[0].HasSignal)
	require.Equal(t, -71.5, packets[0].SignalDBm)
	require.False(t, packets[1].HasSignal)

	require.NoError(t, os.Chtimes(writeFile(t, file.path, "10.0.0.1 -70\n10.0.0.2 55"), time.Time{}, time.Unix(1, 0)))
	_, err = file.readLevels()
	require.ErrorContains(t, err, "line 2")
}

func TestGPSDReportsBecomeFixes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		command, _ := bufio.NewReader(connection).ReadString('\n')
		if strings.HasPrefix(command, "?WATCH=") {
			_, _ = io.WriteString(connection, `{"class":"VERSION"}`+"\r\n"+`{"class":"TPV","mode":1}`+"\r\n"+`{"class":"TPV","mode":2,"lat":0,"lon":0}`+"\r\n"+`{"class":"TPV","mode":3,"lat":10.001,"lon":20,"speed":2,"track":90}`+"\r\n")
		}
		_ = connection.Close()
	}()
	var fixes []geo.Fix
	err = watchGPSD(t.Context(), listener.Addr().String(), geo.Origin{Latitude: 10, Longitude: 20}, func(fix geo.Fix) { fixes = append(fixes, fix) })
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, fixes, 1)
	require.InDelta(t, 0, fixes[0].Position.Distance(geo.Point{Y: 111.2}), 0.1)
	require.InDelta(t, 0, fixes[0].Velocity.Distance(geo.Point{X: 2}), 1e-9)
}

func TestBroadcastAddressesSurviveAMissingInterface(t *testing.T) {
	loopback, err := net.InterfaceByIndex(1)
	require.NoError(t, err)
	addresses, err := listBroadcastAddresses([]string{"absent0", loopback.Name}, 7447)
	require.ErrorContains(t, err, "interface absent0")
	require.Contains(t, addresses, netip.MustParseAddrPort("127.255.255.255:7447"))
}

func TestStoreOfAHandheldIsSizedByTheDisk(t *testing.T) {
	directory := t.TempDir()
	config, err := LoadHandheldConfig(writeFile(t, filepath.Join(directory, "handheld.yaml"), "radio: {access_interfaces: [wlan0]}\ndata_directory: absent/data\n"))
	require.NoError(t, err)
	var disk unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &disk))
	require.InEpsilon(t, min(max(0.4*float64(disk.Blocks)*float64(disk.Bsize), 4<<30), 1<<40), config.getStoreBytes(), 0.01)
	config.StoreMB = 64
	require.EqualValues(t, 64<<20, config.getStoreBytes())
}
