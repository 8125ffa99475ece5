package field

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3"
	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

const testTimeout = 60 * time.Second

type logBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *logBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

func (b *logBuffer) waitForText(t *testing.T, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(b.String(), text) }, testTimeout, 10*time.Millisecond, "expected %s in\n%s", text, b)
}

func writeFile(t *testing.T, path, content string) string {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// startAutopilot sends the heartbeat of a copter in the flight mode that the result holds, and telemetry.
func startAutopilot(t *testing.T, address string, telemetry ...message.Message) *atomic.Uint32 {
	node := &gomavlib.Node{
		Endpoints: []gomavlib.EndpointConf{gomavlib.EndpointUDPClient{Address: address}},
		Dialect:   common.Dialect, OutVersion: gomavlib.V1, OutSystemID: 1, HeartbeatDisable: true,
	}
	require.NoError(t, node.Initialize())
	mode, ticker := &atomic.Uint32{}, time.NewTicker(50*time.Millisecond)
	go func() {
		defer node.Close()
		for t.Context().Err() == nil {
			select {
			case <-node.Events():
			case <-ticker.C:
				_ = node.WriteMessageAll(&common.MessageHeartbeat{Type: common.MAV_TYPE_QUADROTOR, Autopilot: common.MAV_AUTOPILOT_ARDUPILOTMEGA, CustomMode: mode.Load(), BaseMode: common.MAV_MODE_FLAG_SAFETY_ARMED})
				for _, sent := range telemetry {
					_ = node.WriteMessageAll(sent)
				}
			}
		}
	}()
	return mode
}

func TestSwarmOnLoopbackScansHandsOverAndLogsNoSecret(t *testing.T) {
	directory, logs := t.TempDir(), &logBuffer{}
	t.Setenv(client.ProfileVariable, filepath.Join(directory, "profile.json"))
	mission, err := identity.NewMission(identity.ListDevices(3, 1))
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(directory, "mission")))
	addresses, logger := loopback.ReserveAddresses(t, 5), monitor.NewLogger(logs, slog.LevelDebug)
	droneAddresses := strings.Join(addresses[:3], ", ")

	var nodes sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer nodes.Wait()
	defer stop()
	startNode := func(run func() error) {
		nodes.Go(func() {
			if err := run(); err != nil {
				t.Error(err)
			}
		})
	}
	for index := range 3 {
		text := fmt.Sprintf("id: d%d\nradio: {listen: %s, mesh_peers: [%s], access_peers: [%s]}\n", index, addresses[index], droneAddresses, addresses[3])
		if index == 0 {
			text += "autopilot: {endpoint: 'udpin:" + addresses[4] + "'}"
		}
		config, err := LoadDroneConfig(writeFile(t, filepath.Join(directory, "drone.yaml"), text))
		require.NoError(t, err)
		startNode(func() error { return RunDrone(ctx, config, logger) })
	}
	config, err := LoadHandheldConfig(writeFile(t, filepath.Join(directory, "handheld.yaml"),
		fmt.Sprintf("id: h0\napi: {address: '127.0.0.1:0'}\ntak: {address: '127.0.0.1:0'}\nradio: {listen: %s, access_peers: [%s]}", addresses[3], droneAddresses)))
	require.NoError(t, err)
	startNode(func() error { return RunHandheld(ctx, config, logger) })
	mode := startAutopilot(t, addresses[4])

	logs.waitForText(t, `"msg":"node started","node":"h0"`)
	profile, err := client.LoadProfile()
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, "data", "tak-h0-atak.zip"), "the TAK gateway uses TLS by default")
	runJob := func(seed uint64) {
		request := client.JobRequest{Input: synthetic.Generate(seed, 50_000), Kind: executor.KindHotspot, AllowLate: true}
		ctx, cancel := context.WithTimeout(ctx, testTimeout)
		defer cancel()
		job, err := client.New(profile.Endpoints[0]).GetHandheld(client.DefaultHandheld).RunJob(ctx, request)
		require.NoError(t, err)
		require.NoError(t, synthetic.Check(seed, 50_000, job.Result), job.Explanation)
	}
	runJob(1)

	const copterReturnToLaunch = 6
	mode.Store(copterReturnToLaunch)
	logs.waitForText(t, `"msg":"hand-over finished","node":"d0"`)
	runJob(2)
	mode.Store(0)
	logs.waitForText(t, `"msg":"resuming work","node":"d0"`)
	runJob(3)
	stop()
	nodes.Wait()
	require.Equal(t, 2, strings.Count(logs.String(), `"msg":"node started","node":"d0"`))

	require.NotContains(t, logs.String(), profile.Endpoints[0].Token)
	for _, name := range []string{"d0", "h0"} {
		content, err := os.ReadFile(filepath.Join(directory, "mission", "devices", name+".key"))
		require.NoError(t, err)
		block, _ := pem.Decode(content)
		for _, encoded := range []string{hex.EncodeToString(block.Bytes[:12]), base64.StdEncoding.EncodeToString(block.Bytes[:12])} {
			require.NotContains(t, logs.String(), encoded)
		}
	}
}

func TestSwarmInNetworkNamespaces(t *testing.T) {
	probe := "ip link add name first type veth peer name second && nft add table ip probe"
	if output, err := exec.Command("unshare", "--net", "--pid", "--fork", "--mount-proc", "sh", "-c", probe).CombinedOutput(); err != nil {
		t.Skipf("needs root, iproute2 and nftables: %v: %s", err, output)
	}
	directory := t.TempDir()
	binary := filepath.Join(directory, "swarmnet")
	output, err := exec.Command("go", "build", "-o", binary, "../../cmd/swarmnet").CombinedOutput()
	require.NoError(t, err, "%s", output)
	image := writeFile(t, filepath.Join(directory, "sample.tif"), string(synthetic.Generate(1, 400_000)))
	output, err = exec.CommandContext(t.Context(), "../../examples/namespaces.sh", binary, image).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "== Passed")
}
