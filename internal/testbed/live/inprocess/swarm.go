// Package inprocess is the fixture of the local interfaces' tests: a small swarm in one nodeset.Set, with an HTTP API.
// Only the radio is a model; the protocol stack, stores, detector and service layer are the real ones.
package inprocess

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/node/assembly"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/live/emulator"
	"github.com/vuhara/swarmnet/internal/testbed/live/nodeset"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
	"github.com/vuhara/swarmnet/internal/ui/api"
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
origin: {latitude: 10, longitude: 20}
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
	// MapDirectory holds the offline maps of the API.
	MapDirectory string
	// Adapt may replace the layers of each handheld before the service gets it.
	Adapt func(*service.Member)
	// WrapStore may replace the store that all layers of a node use.
	WrapStore func(store.Store) store.Store
	// DrawDefect, if not nil, returns the defect of a scan that a drone starts. It runs on the event loop.
	DrawDefect func(drone mesh.NodeID) workmodel.Defect
	// ScanCoreCount is the number of cores on which the handhelds scan. DrawDefect is called for those scans too, with the
	// ID zero and on any goroutine.
	ScanCoreCount int
	// StoreBytes is the capacity of the store that all nodes share. Zero selects the default.
	StoreBytes int64
	// Uncovered is the callsign of a handheld that starts without coverage, or is empty.
	Uncovered string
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

	fileSystem  *crashingSystem
	faultyDisks map[mesh.NodeID]*faultyStore

	disks         map[mesh.NodeID]store.Store
	replacedDisks map[mesh.NodeID]*replacedDisk
}

// switchedRadio is a radio that drops all packets while it is off.
type switchedRadio struct {
	radio.Radio
	isOff bool
}

func (r *switchedRadio) Send(destination radio.Address, data []byte, marking radio.Marking) {
	if !r.isOff {
		r.Radio.Send(destination, data, marking)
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
	s.disks, s.replacedDisks = map[mesh.NodeID]store.Store{}, map[mesh.NodeID]*replacedDisk{}
	t.Cleanup(func() { s.stop() })
	s.Restart()
	return s
}

// Restart stops every node and starts it again on its disk. The API gets a new address.
func (s *Swarm) Restart() { s.RestartAfter(func(string) error { return nil }) }

// RestartAfter is Restart that calls editStore with the directory of all nodes' records while they are stopped.
func (s *Swarm) RestartAfter(editStore func(directory string) error) {
	s.stop()
	require.NoError(s.t, editStore(filepath.Join(s.directory, "store")))
	s.loop, s.radios = host.NewLoop(), map[mesh.NodeID]*switchedRadio{}
	closeNodes := s.addNodes()
	token, err := api.LoadOrCreateToken(filepath.Join(s.directory, "token"))
	require.NoError(s.t, err)
	server, err := api.Listen(api.Config{
		Service: s.Service, Address: s.Options.Address, Token: token, AllowedHosts: []string{"handheld.test"},
		AuthorityFile: filepath.Join(s.directory, "authority.pem"), VideoPathPrefix: filepath.Join(s.directory, "videos-"), Logger: Logger,
		MapDirectory: s.Options.MapDirectory,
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
		require.NoError(s.t, closeNodes())
	}
	for _, member := range s.Service.GetHandhelds() {
		if member.GetContact().Callsign != s.Options.Uncovered {
			s.waitForDroneCount(member, 3)
		}
	}
}

func (s *Swarm) addNodes() (closeNodes func() error) {
	mission, err := identity.GenerateMission(1, devices)
	require.NoError(s.t, err)
	s.authority, s.keyrings = mission.Authority, nil
	fileSystem, err := host.OpenDirectory(filepath.Join(s.directory, "store"))
	require.NoError(s.t, err)
	s.fileSystem, s.faultyDisks = &crashingSystem{System: fileSystem}, map[mesh.NodeID]*faultyStore{}
	log, err := s.loop.OpenStoreWith(store.Config{FileSystem: s.fileSystem, Logger: Logger, CapacityBytes: s.Options.StoreBytes, ArchiveInterval: 5 * time.Second})
	require.NoError(s.t, err)
	nodes := s.newNodeSet()
	for _, device := range devices {
		keyring, err := mission.NewKeyring(device.ID)
		require.NoError(s.t, err)
		s.keyrings = append(s.keyrings, keyring)
		s.addNode(nodes, nodes.NewNodeConfig(device.ID, keyring, s.prepareDisk(device.ID, store.WithPrefix(log, device.ID.String()+"/"))))
		s.radios[device.ID].isOff = s.Options.Uncovered != "" && device.Callsign == s.Options.Uncovered
	}
	scanners := service.NewScannerPool(s.Options.ScanCoreCount, func(scanner *executor.LocalScanner) {
		if drawDefect := s.Options.DrawDefect; drawDefect != nil {
			scanner.DrawDefect = func() workmodel.Defect { return drawDefect(0) }
		}
	})
	nodes.ServiceConfig.LocalScanners = scanners
	s.Service = service.New(nodes.ServiceConfig)
	return func() error {
		scannersErr, storeErr := scanners.Close(), log.Close()
		if s.fileSystem.isCrashed.Load() {
			storeErr = nil
		}
		return errors.Join(scannersErr, storeErr, nodes.Close())
	}
}

func (s *Swarm) newNodeSet() (nodes *nodeset.Set) {
	parsed, err := scenario.Parse(scenarioText)
	require.NoError(s.t, err)
	flights, err := trace.Generate(parsed)
	require.NoError(s.t, err)
	startTime, address := time.Now(), netip.MustParseAddrPort("127.0.0.1:0")
	config := emulator.Config{
		Model:  channel.NewModel(parsed, flights),
		Locate: func(mesh.NodeID) netip.AddrPort { return address },
		Now:    func() time.Duration { return time.Since(startTime) },
	}
	for _, device := range devices {
		config.Nodes = append(config.Nodes, device.ID)
	}
	nodes, err = nodeset.New(nodeset.Config{
		Loop: s.loop, Logger: Logger, Emulator: config, Tuning: s.Options.Tuning, OnError: func(err error) { s.t.Error(err) },
	})
	require.NoError(s.t, err)
	address = nodes.Emulator.GetAddress()
	return nodes
}

func (s *Swarm) addNode(nodes *nodeset.Set, config assembly.Config) {
	id := config.Environment.Self.ID
	s.radios[id] = &switchedRadio{Radio: config.Radio}
	config.Radio = s.radios[id]
	s.faultyDisks[id] = &faultyStore{Store: config.Store}
	config.Store = s.faultyDisks[id]
	if s.Options.WrapStore != nil {
		config.Store = s.Options.WrapStore(config.Store)
	}
	if id.IsDrone() {
		runnerConfig := executor.RunnerConfig{Mode: executor.ModeNative}
		if drawDefect := s.Options.DrawDefect; drawDefect != nil {
			runnerConfig.DrawDefect = func() workmodel.Defect { return drawDefect(id) }
		}
		_, _, err := nodes.AddDrone(config, runnerConfig)
		require.NoError(s.t, err)
		return
	}
	node, err := nodes.AddHandheld(config)
	require.NoError(s.t, err)
	member := &nodes.ServiceConfig.Members[id.Index()]
	member.Presence = node.Presence
	if s.Options.Adapt != nil {
		s.Options.Adapt(member)
	}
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
	s.RevokeID(s.GetHandheld(callsign).GetContact().ID)
}

// RevokeID is Revoke for a device that need not run.
func (s *Swarm) RevokeID(id mesh.NodeID) { s.applyBulletin(s.authority.Revoke(id)) }

// Enroll makes every node admit device, which does not run.
func (s *Swarm) Enroll(device identity.Device) { s.applyBulletin(s.SignEnrollment(device)) }

// SignEnrollment returns the bulletin that admits device.
func (s *Swarm) SignEnrollment(device identity.Device) []byte {
	_, bulletin, err := s.authority.Enroll(device, cryptorand.Reader)
	require.NoError(s.t, err)
	return bulletin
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
