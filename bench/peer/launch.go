package peer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const (
	handheldsPerProcess = 50
	// parentNamespaceDescriptor is the file descriptor of the launcher's network namespace in a node process.
	parentNamespaceDescriptor = 3

	configFileName   = "config.json"
	scenarioFileName = "scenario.yaml"
)

// runConfig is what the launcher tells all processes.
type runConfig struct {
	Settings
	NATSServer string // path of the executable
	LoadStart  time.Time
	// Backplane is the loopback address of the emulator sockets, random so that runs can overlap.
	// Process i has port firstBackplanePort + i.
	Backplane netip.Addr
}

const firstBackplanePort = 20000

// listProcesses returns the nodes of each process: one drone, or consecutive handhelds.
func (p *process) listProcesses() (processes [][]mesh.NodeID) {
	s, chunkSize := p.scenario, handheldsPerProcess
	if p.Air != "" {
		chunkSize = 1
	}
	for index := range s.GetDroneCount() {
		processes = append(processes, []mesh.NodeID{mesh.DroneID(index)})
	}
	var handhelds []mesh.NodeID
	for index := range s.GetHandheldCount() {
		handhelds = append(handhelds, mesh.HandheldID(index))
	}
	return slices.AppendSeq(processes, slices.Chunk(handhelds, chunkSize))
}

// Launch runs s with one network namespace per process, and writes summary.json to directory, which
// must not exist. It starts the current executable with the arguments "node DIRECTORY INDEX", which must call RunProcess.
func Launch(ctx context.Context, s *scenario.Scenario, settings Settings, natsServer, directory string) (*Summary, error) {
	switch {
	case settings.Jobs == JobsUDP && !slices.Contains([]string{CopyMesh, CopyBroadcast, CopyOverheard}, settings.UDPCopy):
		return nil, fmt.Errorf("--udp-copy: expected %s, %s or %s, found %q", CopyMesh, CopyBroadcast, CopyOverheard, settings.UDPCopy)
	case !slices.Contains([]string{JobsTCP, JobsJetStream, JobsUDP}, settings.Jobs) && (settings.Air == "" || settings.Jobs != JobsSwarmnet):
		return nil, fmt.Errorf("--jobs: expected %s, %s or %s, or with --air %s, found %q", JobsTCP, JobsJetStream, JobsUDP, JobsSwarmnet, settings.Jobs)
	case settings.Delivery != DeliveryConsumer && settings.Delivery != DeliveryRepublish:
		return nil, fmt.Errorf("--delivery: expected %s or %s, found %q", DeliveryConsumer, DeliveryRepublish, settings.Delivery)
	case len(s.Events) > 0 || len(s.Jobs.Images) > 0 || s.Jobs.AllowLate || s.Messages.AllHandsPerS > 0 || s.GetDroneCount() < replicaCount:
		return nil, fmt.Errorf("the peers need a scenario with at least %d drones and without events, jobs.images, jobs.allow_late or messages.all_hands_per_s", replicaCount)
	}
	t, err := trace.Generate(s)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(directory), 0o755), os.Mkdir(directory, 0o755)); err != nil {
		return nil, err
	}
	backplane := netip.AddrFrom4([4]byte{127, byte(128 + rand.N(127)), byte(rand.Uint32()), 1 + byte(rand.N(254))})
	config := runConfig{settings, natsServer, time.Now().Add(settings.Setup), backplane}
	if err := errors.Join(t.Save(directory), s.Save(filepath.Join(directory, scenarioFileName)), writeJSON(filepath.Join(directory, configFileName), config)); err != nil {
		return nil, err
	}
	launcher := &process{runConfig: config, scenario: s, trace: t}
	summary, err := launcher.runNodes(ctx, directory)
	if err != nil {
		return nil, err
	}
	summary.Seed, summary.Settings = s.Seed, settings
	return summary, writeJSON(filepath.Join(directory, "summary.json"), summary)
}

func (p *process) runNodes(ctx context.Context, directory string) (*Summary, error) {
	deadline := p.scenario.Jobs.DeadlineS.Duration()
	if p.Jobs == JobsUDP && p.Air == "" {
		return summarizeRecords([]processRecord{p.simulateUDP()}, deadline), nil
	}
	namespace, err := os.Open("/proc/self/ns/net")
	if err != nil {
		return nil, err
	}
	defer func() { _ = namespace.Close() }()

	files := []*os.File{namespace}
	var waitForLag func() (float64, error)
	if p.Air != "" {
		if err := p.saveMission(directory); err != nil {
			return nil, err
		}
		var socket *os.File
		socket, waitForLag, err = p.startAir(ctx, directory)
		if err != nil {
			return nil, err
		}
		defer func() { _ = socket.Close() }()
		files = append(files, socket)
	}
	processes := p.listProcesses()
	records := make([]processRecord, len(processes))
	group, ctx := errgroup.WithContext(ctx)
	if p.Air == "" {
		channelContext, cancel := context.WithDeadline(ctx, p.LoadStart.Add(p.scenario.DurationS.Duration()+p.Drain))
		defer cancel()
		group.Go(func() error { return p.runChannels(channelContext) })
	}
	for index, nodes := range processes {
		group.Go(func() error {
			command := exec.CommandContext(ctx, "/proc/self/exe", "node", directory, strconv.Itoa(index))
			// The process is init of its PID namespace, so the kernel kills babeld and nats-server when it exits.
			command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL, Setsid: true}
			command.ExtraFiles, command.Stderr = files, os.Stderr
			output, err := command.Output()
			if err != nil {
				return fmt.Errorf("process of %s (network namespaces need root): %w", nodes[0], err)
			}
			return errors.Join(json.Unmarshal(output, &records[index]), os.RemoveAll(filepath.Join(directory, nodes[0].String(), dataDirectoryName)))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	summary := summarizeRecords(records, deadline)
	if waitForLag != nil {
		summary.Host.EmulatorLagP99MS, err = waitForLag()
	}
	return summary, err
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}
