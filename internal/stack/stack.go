// Package stack assembles the network layers that drones and handhelds have in common.
package stack

import (
	"github.com/vuhara/swarmnet/internal/bulletin"
	"github.com/vuhara/swarmnet/internal/geo"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/link"
	"github.com/vuhara/swarmnet/internal/mesh"
	"github.com/vuhara/swarmnet/internal/radio"
	"github.com/vuhara/swarmnet/internal/route"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/transfer"
	"github.com/vuhara/swarmnet/internal/tuning"
)

// Config holds the dependencies of a drone or a handheld.
type Config struct {
	Environment *mesh.Environment
	Keyring     *identity.Keyring
	Radio       radio.Radio
	Limits      radio.Limits
	Navigator   geo.Navigator
	Store       store.Store
	Tuning      tuning.Tuning
}

// Stack is a node's link, routing and transfer layers.
type Stack struct {
	Keyring   *identity.Keyring
	Link      *link.Layer
	Router    *route.Router
	Transfers *transfer.Manager
	bulletins *bulletin.Replicator
}

// New builds the layers.
func New(config Config) (*Stack, error) {
	if err := config.Tuning.Validate(); err != nil {
		return nil, err
	}
	links, err := link.New(link.Config{
		Environment: config.Environment, Keyring: config.Keyring, Radio: config.Radio, Limits: config.Limits, Tuning: config.Tuning.Link,
	})
	if err != nil {
		return nil, err
	}
	router, err := route.New(route.Config{
		Environment: config.Environment, Keyring: config.Keyring, Link: links, Navigator: config.Navigator, Tuning: config.Tuning.Route,
	})
	if err != nil {
		return nil, err
	}
	bulletins := bulletin.NewReplicator(bulletin.Config{
		Environment: config.Environment, Keyring: config.Keyring, Network: router, Links: links, Store: config.Store,
	})
	return &Stack{Keyring: config.Keyring, bulletins: bulletins, Link: links, Router: router, Transfers: transfer.NewManager(config.Environment, router)}, nil
}

// BeginTick delivers the packets that have arrived.
func (s *Stack) BeginTick() {
	s.Link.Receive()
	s.Router.Tick()
	s.bulletins.Tick()
}

// EndTick transmits what the upper layers have queued since BeginTick, so a reply or a forwarded chunk
// leaves in the tick in which its cause arrived.
func (s *Stack) EndTick() {
	s.Transfers.Tick()
	s.Link.Transmit()
}
