// Package assembly builds drones and handhelds from the protocol layers.
package assembly

import (
	"cmp"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/version"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/net/route"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/protocol/bulletin"
	"github.com/vuhara/swarmnet/internal/protocol/duplicate"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/versions"
	"github.com/vuhara/swarmnet/internal/store"
)

// diskCheckInterval is how often the store's fault is copied to the environment.
const diskCheckInterval = 200 * time.Millisecond

// Config holds the dependencies of a drone or a handheld.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Radio       radio.Radio
	// Devices are the Wi-Fi radios behind Radio that the node configures itself.
	Devices   []radio.Device
	Limits    radio.Limits
	Navigator geo.Navigator
	Store     store.Store
	Tuning    Tuning
	// Formats holds the formats that are not frozen. Nil selects formats.Release.
	Formats *formats.Table
	// IsFixed reports a drone whose position is configured, as on a mast or a parked truck.
	IsFixed bool
	// Merge combines the parts of a split job on a drone. Nil selects that of the built-in kinds.
	Merge job.MergeFunc
}

// Stack is a node's link, routing and transfer layers.
type Stack struct {
	Keyring     *identity.Keyring
	Link        *link.Layer
	Direct      *direct.Network // nil except on a handheld
	Router      *route.Router
	Transfers   *transfer.Manager
	Versions    *versions.Agent
	bulletins   *bulletin.Replicator
	duplicates  *duplicate.Detector
	environment *mesh.Environment
	store       store.Store
	thirdRadio  *thirdRadio // nil if there is none

	nextDiskCheckAt time.Duration
}

// NewStack builds the layers.
func NewStack(config Config) (*Stack, error) {
	if err := config.Tuning.Validate(); err != nil {
		return nil, err
	}
	config.Devices = config.Tuning.WiFi.adaptDevices(config.Devices)
	accessRadio, err := newAccessRadio(config.Environment.Self.ID, config.Devices, config.Tuning.WiFi)
	if err != nil {
		return nil, err
	}
	third, err := newThirdRadio(config.Devices, config.Tuning.WiFi.Third)
	if err != nil {
		return nil, err
	}
	linkConfig := link.Config{
		Environment: config.Environment, Keyring: config.Keyring, Radio: config.Radio, Devices: config.Devices, Limits: config.Limits,
		Tuning: config.Tuning.Link,
	}
	meshRadio, err := newMeshRadio(config.Devices, config.Tuning.WiFi, third)
	if err != nil {
		return nil, err
	}
	links, err := link.New(linkConfig)
	if err != nil {
		return nil, err
	}
	directLinks := newDirectNetwork(linkConfig, links)
	formatTable := cmp.Or(config.Formats, formats.Release)
	router, err := route.New(route.Config{
		Environment: config.Environment, Keyring: config.Keyring, Link: links, Navigator: config.Navigator, Tuning: config.Tuning.Route,
		AccessRadio: accessRadio, MeshRadio: meshRadio, Direct: directLinks, Formats: formatTable,
	})
	if err != nil {
		return nil, err
	}
	bulletins := bulletin.NewReplicator(bulletin.Config{
		Environment: config.Environment, Keyring: config.Keyring, Network: router, Links: allLinks{links, directLinks}, Broadcaster: links, Store: config.Store,
	})
	transfers := transfer.NewManager(config.Environment, router)
	transfers.DisableParity = config.Tuning.Link.DisableParity
	if accessRadio != nil && !config.Tuning.WiFi.DisableOverhearing {
		transfers.SetMonitor(router)
	}
	return &Stack{
		Keyring: config.Keyring, bulletins: bulletins, Link: links, Direct: directLinks, Router: router, Transfers: transfers,
		environment: config.Environment, store: config.Store, thirdRadio: third, nextDiskCheckAt: config.Environment.Clock.Now(),
		Versions:   versions.NewAgent(versions.Config{Environment: config.Environment, Keyring: config.Keyring, Network: router, Formats: formatTable, Program: version.Get()}),
		duplicates: duplicate.NewDetector(duplicate.Config{Environment: config.Environment, Keyring: config.Keyring, Network: router, Links: links}),
	}, nil
}

// BeginTick delivers the packets that have arrived.
func (s *Stack) BeginTick() {
	if now := s.environment.Clock.Now(); now >= s.nextDiskCheckAt {
		s.nextDiskCheckAt = now + diskCheckInterval
		s.environment.SetFault("disk", s.store.GetFault())
	}
	s.thirdRadio.avoidRadar(s.environment.Clock.Now())
	s.Link.Receive()
	s.Router.Tick()
	s.bulletins.Tick()
	s.Versions.Tick()
	s.duplicates.Tick()
}

// EndTick transmits what the upper layers have queued since BeginTick, so a reply or a forwarded chunk
// leaves in the tick in which its cause arrived.
func (s *Stack) EndTick() {
	s.Transfers.Tick()
	s.Link.Transmit()
	if s.Direct != nil {
		s.Direct.Transmit()
	}
}
