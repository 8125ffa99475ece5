package field

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
	"github.com/vuhara/swarmnet/internal/ui/monitor"
)

// storeUndeliverableMessage runs a handheld until two drones have its message to the absent handheld h1.
func storeUndeliverableMessage(config Config, logger *slog.Logger) error {
	return runProcess(config, false, logger, func(p *process) error {
		stackConfig := p.newStackConfig(config, p.newFixNavigator(nil))
		node, err := assembly.NewHandheld(stackConfig)
		if err != nil {
			return err
		}
		p.addNode(node, stackConfig.Environment)
		p.loop.After(testTimeout, func() { p.stop(fmt.Errorf("message is not stored after %v", testTimeout)) })
		node.Messages.Observe(func(status message.Status) {
			if status.State == message.Stored {
				p.stop(nil)
			}
		})
		_, err = node.Messages.Send(message.Request{Recipients: []mesh.NodeID{mesh.HandheldID(1)}, Content: message.Content{Body: []byte("text")}})
		return err
	})
}

// With no third drone, the hand-over cannot finish. The loops poll their sockets, so they can run in virtual time.
func TestStopAbandonsTheHandOverAfterTenSeconds(t *testing.T) {
	directory, logs, addresses := t.TempDir(), &logBuffer{}, loopback.ReserveAddresses(t, 3)
	mission, err := identity.NewMission(identity.ListDevices(2, 2))
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(directory, "mission")))
	logger, signalPath := monitor.NewLogger(logs, slog.LevelInfo), writeFile(t, filepath.Join(directory, "signal"), "")
	writeConfig := func(id, address, peers string) string {
		return writeFile(t, filepath.Join(directory, id+".yaml"), fmt.Sprintf("id: %s\nradio: {listen: %s, signal_file: %q, %s}", id, address, signalPath, peers))
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		stopped := make(chan error, 2)
		for index := range 2 {
			config, err := LoadDroneConfig(writeConfig(fmt.Sprint("d", index), addresses[index], fmt.Sprintf("mesh_peers: [%s], access_peers: [%s]", addresses[1-index], addresses[2])))
			require.NoError(t, err)
			go func() { stopped <- RunDrone(ctx, config, logger) }()
		}
		config, err := LoadHandheldConfig(writeConfig("h0", addresses[2], fmt.Sprintf("access_peers: [%s, %s]", addresses[0], addresses[1])))
		require.NoError(t, err)
		require.NoError(t, storeUndeliverableMessage(config.Config, logger))

		stop()
		stopTime := time.Now()
		for range 2 {
			select {
			case err := <-stopped:
				require.ErrorContains(t, err, "the hand-over did not finish")
				require.InDelta(t, 10, time.Since(stopTime).Seconds(), 0.1, "%s", logs)
			case <-time.After(testTimeout):
				t.Fatalf("a drone is still running %v after the stop", testTimeout)
			}
		}
	})
	require.Contains(t, logs.String(), "stopping before the hand-over finished")
}

func TestDroneWhoseMonitorAddressIsInUseNeverRuns(t *testing.T) {
	directory := t.TempDir()
	mission, err := identity.NewMission(identity.ListDevices(1, 0))
	require.NoError(t, err)
	require.NoError(t, mission.Save(filepath.Join(directory, "mission")))
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	addresses := loopback.ReserveAddresses(t, 2)
	text := fmt.Sprintf("monitor: %s\nradio: {listen: %s, mesh_peers: [%s]}", listener.Addr(), addresses[0], addresses[1])
	config, err := LoadDroneConfig(writeFile(t, filepath.Join(directory, "drone.yaml"), text))
	require.NoError(t, err)
	var logs strings.Builder
	require.ErrorIs(t, RunDrone(t.Context(), config, slog.New(slog.NewTextHandler(&logs, nil))), syscall.EADDRINUSE)
	require.NotContains(t, logs.String(), "node started", "the event loop marks a loss of records as reported")
	require.NoError(t, listener.Close())
}
