// Package nodeset runs drones and handhelds on one event loop, over the radio emulator. A testbed process
// uses it for its share of a swarm, and the tests of the local interfaces for a whole small swarm.
package nodeset

import (
	"log/slog"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
)

// Config describes a Set.
type Config struct {
	Loop     *host.Loop
	Logger   *slog.Logger
	Emulator emulator.Config
	Tuning   assembly.Tuning
	// BeforeTransmit, if not nil, runs after each tick. If it returns false, the tick's packets are not sent.
	BeforeTransmit func() bool
	// OnError receives the errors of the emulator's socket.
	OnError func(error)
}

// Set holds the nodes of one event loop. Add them before the loop runs.
type Set struct {
	Emulator *emulator.Emulator
	// ServiceConfig has one member for each handheld that was added.
	ServiceConfig service.Config

	config  Config
	runners []*executor.Runner
}

// New binds the emulator's socket and attaches it to config.Loop.
func New(config Config) (*Set, error) {
	radios, err := emulator.New(config.Emulator)
	if err != nil {
		return nil, err
	}
	s := &Set{Emulator: radios, config: config}
	s.ServiceConfig = service.Config{Loop: config.Loop, Origin: config.Emulator.Model.Scenario.Origin, Logger: config.Logger}
	config.Loop.WatchSocket(radios.GetSocket())
	config.Loop.BeforeTick(func() { s.reportError(radios.Receive()) })
	config.Loop.AfterTick(s.transmitPackets)
	return s, nil
}

func (s *Set) transmitPackets() {
	if s.config.BeforeTransmit == nil || s.config.BeforeTransmit() {
		s.reportError(s.Emulator.Transmit())
	}
	s.config.Loop.WakeWithin(s.Emulator.GetWakeDelay())
}

func (s *Set) reportError(err error) {
	if err != nil {
		s.config.OnError(err)
	}
}

// NewNodeConfig returns the configuration of node id, which the caller may adapt before it adds the node.
func (s *Set) NewNodeConfig(id mesh.NodeID, keyring *identity.Keyring, nodeStore store.Store) assembly.Config {
	model := s.config.Emulator.Model
	return assembly.Config{
		Environment: s.config.Loop.NewEnvironment(id, s.config.Logger.With("node", id)),
		Keyring:     keyring,
		Radio:       s.Emulator.GetRadio(id),
		Devices:     s.Emulator.GetRadio(id).ListDevices(),
		Limits:      model.Scenario.GetLimits(),
		Navigator:   model.Trace.NewNavigator(id, s.config.Emulator.Now),
		Store:       nodeStore,
		Tuning:      s.config.Tuning,
	}
}

// AddDrone starts a drone and the runner of its jobs. It sets Post, After, Pace and CoreCount of runnerConfig.
func (s *Set) AddDrone(config assembly.Config, runnerConfig executor.RunnerConfig) (*assembly.Drone, *executor.Runner, error) {
	id, loop := config.Environment.Self.ID, s.config.Loop
	runnerConfig.Post, runnerConfig.After, runnerConfig.Pace = loop.Post, loop.After, s.config.Emulator.Model.Scenario.GetPace(id)
	runnerConfig.CoreCount = runnerConfig.Pace.CoreCount
	runner, err := executor.NewRunner(runnerConfig)
	if err != nil {
		return nil, nil, err
	}
	s.runners = append(s.runners, runner)
	node, err := assembly.NewDrone(config, runner)
	if err != nil {
		return nil, nil, err
	}
	loop.AddOnDemand(node, config.Environment, s.Emulator.GetPacketCheck(id))
	return node, runner, nil
}

// AddHandheld starts a handheld and appends it to ServiceConfig.Members.
func (s *Set) AddHandheld(config assembly.Config) (*assembly.Handheld, error) {
	node, err := assembly.NewHandheld(config)
	if err != nil {
		return nil, err
	}
	s.config.Loop.AddOnDemand(node, config.Environment, s.Emulator.GetPacketCheck(config.Environment.Self.ID))
	s.ServiceConfig.Keyring, s.ServiceConfig.Counters = config.Keyring, config.Environment.Counters
	s.ServiceConfig.Members = append(s.ServiceConfig.Members, service.NewMember(config, node))
	return node, nil
}

// Close ends the drones' runners and releases the socket. Call it after the loop has stopped.
func (s *Set) Close() error {
	for _, runner := range s.runners {
		runner.Close()
	}
	return s.Emulator.Close()
}
