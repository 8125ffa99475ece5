package field

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

// isInOwnNetwork reports whether the test runs in a network namespace of its own. If not, it repeats the test
// in one, whose interface "radio" has the address 192.168.77.1/24 and no neighbor.
func isInOwnNetwork(t *testing.T) bool {
	const variable = "SWARMNET_TEST_IN_NAMESPACE"
	if os.Getenv(variable) != "" {
		return true
	}
	const setup = "ip link set lo up && ip link add name radio up type veth peer name air && ip link set air up && ip address add 192.168.77.1/24 dev radio"
	if output, err := exec.Command("unshare", "--net", "sh", "-c", setup).CombinedOutput(); err != nil {
		t.Skipf("needs root and iproute2: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-c", setup+` && exec "$@"`, "sh", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name())
	return false
}

func TestAbsentPeersLeaveTheSendBufferToPresentOnes(t *testing.T) {
	if !isInOwnNetwork(t) {
		return
	}
	socket, err := udp.Listen(netip.MustParseAddrPort("0.0.0.0:7447"))
	require.NoError(t, err)
	require.NoError(t, unix.SetsockoptInt(socket.GetDescriptor(), unix.SOL_SOCKET, unix.SO_SNDBUF, 212_992))
	// The node's own address is the one present peer.
	peers := []netip.AddrPort{netip.MustParseAddrPort("192.168.77.1:7447")}
	for host := range 150 {
		peers = append(peers, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 77, byte(host + 2)}), 7447))
	}
	r := udp.NewRadio(socket)
	r.SetPeers(peers, nil)
	for range 40 {
		r.Send(radio.BroadcastMesh, make([]byte, 1000), radio.Marking{})
		require.NoError(t, r.Flush())
		require.Eventually(t, func() (isHeard bool) {
			r.Poll(func(radio.Packet) { isHeard = true })
			return isHeard
		}, testTimeout, 25*time.Millisecond)
	}
	require.Zero(t, socket.GetSendStatistics().FailureCount)
	require.Greater(t, socket.GetSendStatistics().AttemptCount, uint64(80), "absent peers must still be probed")
}

func TestFaultsAreLoggedCountedAndShownByTheHealthEndpoint(t *testing.T) {
	if !isInOwnNetwork(t) {
		return
	}
	directory, logs := t.TempDir(), &logBuffer{}
	mission, err := identity.NewMission(identity.ListDevices(1, 1))
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(directory, "mission")))
	// The namespace has no route to the peer, so every send fails.
	config, err := LoadDroneConfig(writeFile(t, filepath.Join(directory, "drone.yaml"), `
id: d0
monitor: 127.0.0.1:9100
autopilot: {endpoint: "serial:`+filepath.Join(directory, "absent")+`:57600"}
radio: {mesh_peers: [192.168.78.2:7447], access_interfaces: [absent0]}`))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- RunDrone(ctx, config, monitor.NewLogger(logs, slog.LevelInfo)) }()
	defer func() {
		stop()
		require.NoError(t, <-stopped)
	}()
	waitForBody := func(path, expected string) {
		require.Eventually(t, func() bool {
			response, err := http.Get("http://127.0.0.1:9100" + path)
			if err != nil {
				return false
			}
			defer func() { _ = response.Body.Close() }()
			body, _ := io.ReadAll(response.Body)
			return strings.Contains(string(body), expected)
		}, testTimeout, 20*time.Millisecond, "expected %s in %s", expected, path)
	}
	for _, name := range []string{"radio", "interface", "autopilot", "gps"} {
		logs.waitForText(t, fmt.Sprintf(`"fault":%q`, name))
		waitForBody("/healthz", fmt.Sprintf(`%q:"`, name))
		waitForBody("/metrics", "swarmnet_"+name+"_faults_total ")
	}
	waitForBody("/healthz", "network is unreachable")
}

func TestInterfaceFaultFollowsTheAddress(t *testing.T) {
	if !isInOwnNetwork(t) {
		return
	}
	directory, logs := t.TempDir(), &logBuffer{}
	mission, err := identity.NewMission(identity.ListDevices(1, 1))
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(directory, "mission")))
	config, err := LoadDroneConfig(writeFile(t, filepath.Join(directory, "drone.yaml"), "id: d0\nradio: {mesh_interfaces: [radio]}"))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- RunDrone(ctx, config, monitor.NewLogger(logs, slog.LevelInfo)) }()
	defer func() {
		stop()
		require.NoError(t, <-stopped)
	}()
	logs.waitForText(t, "node started")
	for _, step := range [][2]string{{"delete", "fault began"}, {"add", "fault ended"}} {
		output, err := exec.Command("ip", "address", step[0], "192.168.77.1/24", "dev", "radio").CombinedOutput()
		require.NoError(t, err, "%s", output)
		logs.waitForText(t, step[1]+`","node":"d0","fault":"interface"`)
	}
}
