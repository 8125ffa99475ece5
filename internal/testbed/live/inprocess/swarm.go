// Package inprocess runs a small swarm on one real event loop, for the tests of the local interfaces.
// Only the radio is a model; the protocol stack, stores, detector and service layer are the real ones.
package inprocess

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/ui/api"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

// The callsigns, in the order of their handheld IDs. Alpha1 and Alpha2 form team "Alpha".
const (
	Alpha1      = "Alpha-1"
	Alpha2      = "Alpha-2"
	Bravo1      = "Bravo 1"
	CommandPost = "Base"
)

// Timeout bounds every wait of a test. It is no speed target.
const Timeout = 30 * time.Second

const scenarioText = `
duration_s: 300
area: {width_m: 300, height_m: 300}
drones: [{name: fleet, count: 3, speed_mps: [0, 0]}]
handhelds: [{name: rescuers, count: 4}]`

var devices = append(identity.ListDevices(3, 0),
	identity.Device{ID: mesh.HandheldID(0), Callsign: Alpha1, Team: "Alpha"},
	identity.Device{ID: mesh.HandheldID(1), Callsign: Alpha2, Team: "Alpha"},
	identity.Device{ID: mesh.HandheldID(2), Callsign: Bravo1, Team: "Bravo"},
	identity.Device{ID: mesh.HandheldID(3), Callsign: CommandPost, Role: identity.RoleCommandPost})

// Logger discards its records.
var Logger = slog.New(slog.DiscardHandler)

// Options changes a swarm. The zero value is the default.
type Options struct {
	Tuning assembly.Tuning
	// Address is that of the API. The default is a free port on loopback.
	Address string
	// Adapt may replace the layers of each handheld before the service gets it.
	Adapt func(*service.Member)
	// WrapStore may replace the store that all layers of a node use.
	WrapStore func(store.Store) store.Store
}

// Swarm is three drones and four handhelds that all hear each other, with an HTTP API.
type Swarm struct {
	Options  Options // applied by the next Restart
	Service  *service.Service
	Server   *api.Server
	Endpoint client.Endpoint

	t         testing.TB
	directory string
	loop      *host.Loop
	radios    map[mesh.NodeID]*switchedRadio
	stop      func()
	authority *identity.Authority
	keyrings  []*identity.Keyring
}

// switchedRadio is a radio that drops all packets while it is off.
type switchedRadio struct {
	radio.Radio
	isOff bool
}

func (r *switchedRadio) Send(destination radio.Address, data []byte, controlBytes int) {
	if !r.isOff {
		r.Radio.Send(destination, data, controlBytes)
	}
}

func (r *switchedRadio) Poll(receive func(radio.Packet)) {
	if r.isOff {
		receive = func(radio.Packet) {}
	}
	r.Radio.Poll(receive)
}

// Start returns a swarm whose handhelds all have coverage. It stops when the test ends.
func Start(t testing.TB, options Options) *Swarm {
	s := &Swarm{Options: options, t: t, directory: t.TempDir(), stop: func() {}}
	t.Cleanup(func() { s.stop() })
	s.Restart()
	return s
}

// Restart stops every node and starts it again on its disk. The API gets a new address.
func (s *Swarm) Restart() {
	s.stop()
	s.loop, s.radios = host.NewLoop(), map[mesh.NodeID]*switchedRadio{}
	closers := s.addNodes()
	token, err := api.LoadOrCreateToken(filepath.Join(s.directory, "token"))
	require.NoError(s.t, err)
	server, err := api.Listen(api.Config{
		Service: s.Service, Address: s.Options.Address, Token: token, AllowedHosts: []string{"handheld.test"},
		AuthorityFile: filepath.Join(s.directory, "authority.pem"), VideoPathPrefix: filepath.Join(s.directory, "videos-"), Logger: Logger,
	})
	require.NoError(s.t, err)
	s.Server, s.Endpoint = server, client.Endpoint{URL: server.GetURL(), Token: token}

	ctx, cancel := context.WithCancel(context.Background())
	results := make(chan error)
	go func() { s.loop.Run(ctx); results <- nil }()
	go func() { results <- server.Serve(ctx) }()
	s.stop = func() {
		s.stop = func() {}
		cancel()
		require.NoError(s.t, errors.Join(<-results, <-results))
		for _, closeResource := range closers {
			closeResource()
		}
	}
	for _, member := range s.Service.GetHandhelds() {
		s.waitForDroneCount(member, 3)
	}
}

func (s *Swarm) addNodes() (closers []func()) {
	startedAt := s.loop.Clock().Now()
	getRunTime := func() time.Duration { return s.loop.Clock().Now() - startedAt }
	medium, err := channel.NewMediumFromText(scenarioText, getRunTime)
	require.NoError(s.t, err)
	mission, err := identity.GenerateMission(1, devices)
	require.NoError(s.t, err)
	s.authority, s.keyrings = mission.Authority, nil
	fileSystem, err := host.OpenDirectory(filepath.Join(s.directory, "store"))
	require.NoError(s.t, err)
	log, err := s.loop.OpenStoreWith(store.Config{FileSystem: fileSystem, Logger: Logger, ArchiveInterval: 5 * time.Second})
	require.NoError(s.t, err)
	closers = append(closers, func() { require.NoError(s.t, log.Close()) })

	config := service.Config{Loop: s.loop, Origin: geo.Origin{Latitude: 10, Longitude: 20}, Logger: Logger}
	for _, device := range devices {
		keyring, err := mission.NewKeyring(device.ID)
		require.NoError(s.t, err)
		s.keyrings = append(s.keyrings, keyring)
		s.radios[device.ID] = &switchedRadio{Radio: medium.Attach(device.ID)}
		nodeConfig := assembly.Config{
			Environment: s.loop.NewEnvironment(device.ID, Logger), Keyring: keyring, Radio: s.radios[device.ID], Limits: medium.Model.Scenario.GetLimits(),
			Navigator: medium.Model.Trace.NewNavigator(device.ID, getRunTime), Store: store.WithPrefix(log, device.ID.String()+"/"), Tuning: s.Options.Tuning,
		}
		if s.Options.WrapStore != nil {
			nodeConfig.Store = s.Options.WrapStore(nodeConfig.Store)
		}
		if device.ID.IsDrone() {
			closers = append(closers, s.addDrone(nodeConfig))
			continue
		}
		node, err := assembly.NewHandheld(nodeConfig)
		require.NoError(s.t, err)
		s.addNode(node, nodeConfig.Environment)
		member := service.NewMember(nodeConfig, node)
		member.Presence = node.Presence
		if s.Options.Adapt != nil {
			s.Options.Adapt(&member)
		}
		config.Members, config.Keyring, config.Counters = append(config.Members, member), keyring, nodeConfig.Environment.Counters
	}
	s.Service = service.New(config)
	return closers
}

func (s *Swarm) addDrone(nodeConfig assembly.Config) (closeRunner func()) {
	runner, err := executor.NewRunner(executor.RunnerConfig{Post: s.loop.Post})
	require.NoError(s.t, err)
	node, err := assembly.NewDrone(nodeConfig, runner)
	require.NoError(s.t, err)
	s.addNode(node, nodeConfig.Environment)
	return runner.Close
}

// addNode makes the loop tick node every time, because the medium does not announce packets.
func (s *Swarm) addNode(node mesh.Node, environment *mesh.Environment) {
	s.loop.AddOnDemand(node, environment, func() bool { return true })
}

// GetHandheld returns the service's handle of the handheld with callsign.
func (s *Swarm) GetHandheld(callsign string) *service.Handheld {
	found, err := s.Service.FindHandheld(callsign)
	require.NoError(s.t, err)
	return found
}

// Connect returns an HTTP client of the handheld with callsign.
func (s *Swarm) Connect(callsign string) *client.Handheld {
	return client.New(s.Endpoint).GetHandheld(callsign)
}

// CallOnLoop runs function on the event loop and waits for it.
func (s *Swarm) CallOnLoop(function func()) {
	require.NoError(s.t, s.loop.Call(s.t.Context(), function))
}

// SetCoverage turns the radio of the handheld with callsign on or off, and waits until it notices.
func (s *Swarm) SetCoverage(callsign string, hasCoverage bool) {
	member := s.GetHandheld(callsign)
	s.CallOnLoop(func() { s.radios[member.GetContact().ID].isOff = !hasCoverage })
	if hasCoverage {
		s.waitForDroneCount(member, 3)
	} else {
		s.waitForDroneCount(member, 0)
	}
}

// Revoke makes every node revoke the handheld with callsign.
func (s *Swarm) Revoke(callsign string) {
	s.applyBulletin(s.authority.Revoke(s.GetHandheld(callsign).GetContact().ID))
}

// Enroll makes every node admit device, which does not run.
func (s *Swarm) Enroll(device identity.Device) {
	_, bulletin, err := s.authority.Enroll(device, cryptorand.Reader)
	require.NoError(s.t, err)
	s.applyBulletin(bulletin)
}

// ChangeTeam makes every node move the handheld with callsign to team. It may be called once for a handheld.
func (s *Swarm) ChangeTeam(callsign, team string) {
	s.applyBulletin(s.authority.ChangeTeam(s.GetHandheld(callsign).GetContact().ID, 1, team))
}

func (s *Swarm) applyBulletin(bulletin []byte) {
	var err error
	s.CallOnLoop(func() {
		for _, keyring := range s.keyrings {
			_, applyErr := keyring.ApplyBulletin(bulletin)
			err = errors.Join(err, applyErr)
		}
	})
	require.NoError(s.t, err)
}

func (s *Swarm) waitForDroneCount(member *service.Handheld, expected int) {
	require.Eventually(s.t, func() bool {
		status, err := service.User{Handheld: member}.GetStatus(s.t.Context())
		return err == nil && len(status.Drones) == expected
	}, Timeout, 10*time.Millisecond)
}

// NewContext returns a context that ends after Timeout.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}
