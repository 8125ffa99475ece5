// Package custody keeps each item synced on a set of drones, its holders, until its destination's receipt releases it.
//
// An item is confirmed on two neighbors, the primary and its partner. One that waits also gets a distant holder. Any
// holder that loses another changes the item's assignment, and the primary fills the vacancy through its lanes.
// Without a receipt, a copy is deleted only by the rule of deletion.go, whatever the assignments are. See docs/custody.md.
package custody

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
)

// The reasons why a drone does not take an item.
var (
	ErrFull      = errors.New("custody store is full")
	ErrQuota     = errors.New("custody quota of the origin or destination is exhausted")
	ErrOutdated  = errors.New("drone needs an upgrade")
	ErrDraining  = errors.New("drone is draining")
	ErrNoPartner = errors.New("no neighbor can keep the second copy")
)

const (
	defaultCapacityBytes = 96 << 20
	// maxReceipts bounds the receipts remembered to answer late offers of released items.
	maxReceipts = 1024
	// emptyReceiptLifetime exceeds the time for which an offer can be under way.
	emptyReceiptLifetime = 10 * time.Second
)

// Tuning adjusts a Manager. The zero value is the default.
type Tuning struct {
	// CapacityBytes bounds the copies that a drone keeps, in memory and on disk. The default is 96 MiB.
	// Attachments may take half as much again.
	CapacityBytes int64 `yaml:"capacity_bytes"`
	// DisableDistantHolder keeps every item on two neighbors. That saves the relayed traffic of third copies, and is off because two
	// neighbors can be lost together. Turn it on only to measure that traffic, or a repair by itself; see journal/holder-sets.md.
	DisableDistantHolder bool `yaml:"disable_distant_holder"`
}

// Config holds a Manager's dependencies.
type Config struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Transfers   *transfer.Manager
	Store       store.Store
	Tuning      Tuning
	// Topology may be nil where only neighbors exist. No item then gets a distant holder.
	Topology Topology
	// Navigator may be nil on a drone without GPS.
	Navigator geo.Navigator
}

// Topology is a drone's knowledge of the swarm beyond its neighbors.
type Topology interface {
	// IsReachable reports whether there is a path to the drone or handheld id now.
	IsReachable(id mesh.NodeID) bool
	// ListReachableDrones returns the other drones to which there is a path, in ascending order of GetPathCost.
	ListReachableDrones() []mesh.NodeID
	// GetPathCost returns the cost of the path to drone in perfect hops, or 0 if there is none.
	GetPathCost(drone mesh.NodeID) float64
	// FloodDrones sends payload to every other drone.
	FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool
}

// noTopology stands for a nil Config.Topology.
type noTopology struct{}

func (noTopology) IsReachable(mesh.NodeID) bool                       { return true }
func (noTopology) ListReachableDrones() []mesh.NodeID                 { return nil }
func (noTopology) GetPathCost(mesh.NodeID) float64                    { return 0 }
func (noTopology) FloodDrones(mesh.Protocol, mesh.Class, []byte) bool { return false }

// Manager keeps the copies of one drone.
type Manager struct {
	replicator
	repairer repairer
}

// NewManager registers a Manager for mesh.ProtocolCustody.
func NewManager(config Config) *Manager {
	if config.Topology == nil {
		config.Topology, config.Tuning.DisableDistantHolder = noTopology{}, true
	}
	capacityBytes := cmp.Or(config.Tuning.CapacityBytes, defaultCapacityBytes)
	table := &copyTable{sender: sender{config: config}, quotas: quotas{store: config.Store, versions: &config.Environment.Versions, usage: newUsage(capacityBytes), attachmentUsage: newUsage(capacityBytes / 2)}}
	table.trialTimes = map[refusalKey]time.Duration{}
	copies := &copyStore{copyTable: table}
	m := &Manager{replicator{copyStore: copies}, repairer{copyStore: copies}}
	config.Network.Handle(mesh.ProtocolCustody, m.handleDatagram)
	return m
}

// Register sets the owner of protocol's items. It must precede the first Tick, which announces the
// copies recovered from disk.
func (m *Manager) Register(protocol mesh.Protocol, owner Owner) { m.owners[protocol] = owner }

// Add takes custody of item and of its slices, and replicates it to a neighbor. If the item is
// already present, Add returns its copy. Otherwise it calls the owner's HandleCopy before it returns.
// A caller whose item has Predecessors checks AwaitPredecessors first.
func (m *Manager) Add(item Item) (*Copy, error) {
	m.recoverCopies()
	if existing := m.copies.Get(item.ID); existing != nil {
		m.activateCopy(existing)
		return existing, nil
	}
	if err := m.CheckAdmission(&item, len(item.Body)); err != nil {
		return nil, err
	}
	partnerID := m.choosePartner(&item)
	if partnerID == 0 {
		return nil, ErrNoPartner
	}
	c := m.createCopy(item, len(item.Body))
	m.sendOffer(c, m.assignPartner(c, partnerID), 0)
	m.completeCopy(c)
	m.parking.resumeSuccessors(c.ID)
	return c, nil
}

// Upload describes an item whose body a handheld streams to this drone.
type Upload struct {
	Item
	SizeBytes int
	Stream    transfer.StreamID // sent by Item.Origin
	Partner   mesh.NodeID
	// IsDirect means that the origin also sends Stream to the partner, so this drone does not forward it.
	IsDirect bool
	// Overhearing is zero unless the partner can overhear Stream, which needs the origin's Seal.
	Overhearing mesh.Overhearing
	Seal        transfer.Seal
	DueAt       time.Duration
	// Attempt counts the origin's uploads of the item from 1. The assignment of a later one supersedes the earlier ones.
	Attempt uint64
	// ReplacesPartner pairs with Partner even if this drone already has a confirmed copy.
	ReplacesPartner bool
}

// AddUpload is Add for a body that is still arriving; it is forwarded to the partner as it comes.
// Chunks that an earlier attempt left on this drone are kept.
func (m *Manager) AddUpload(upload Upload) (*Copy, error) {
	m.recoverCopies()
	c := m.copies.Get(upload.ID)
	isNew := c == nil
	if isNew {
		if err := m.CheckAdmission(&upload.Item, upload.SizeBytes); err != nil {
			return nil, err
		}
		c = m.createCopy(upload.Item, upload.SizeBytes)
		m.reserveBody(c, upload.SizeBytes)
	}
	c.dueAt = upload.DueAt
	incoming := m.acceptStream(c, upload.Origin, upload.Stream)
	if !c.IsConfirmed() || upload.ReplacesPartner || c.isDormant {
		c.assignment.generation = max(c.assignment.generation, getBaseGeneration(upload.Attempt))
		switch partner := m.assignPartner(c, upload.Partner); {
		case upload.IsDirect && !c.IsComplete():
			m.sendOfferRecord(c, partner, 0, bodyFromOrigin, upload.Stream, transfer.Audible{})
		case isNew && upload.Overhearing.Share > 0 && upload.Seal != transfer.Seal{}:
			incoming.RequestSealing(upload.Seal, upload.Overhearing.RateCount)
			m.sendOverheardOffer(c, partner, transfer.Audible{Stream: upload.Stream, Seal: upload.Seal})
		default:
			m.sendOffer(c, partner, 0)
		}
	}
	m.activateCopy(c)
	if isNew {
		m.announceReservation(c)
	}
	return c, nil
}

// Revise replaces the header and body of the item id on all its holders. It calls the owner's HandleCopy.
func (m *Manager) Revise(id string, header, body []byte) {
	if c := m.copies.Get(id); c != nil {
		item := c.Item
		item.Revision, item.Header, item.Body = c.Revision+1, header, body
		m.replaceItem(c, item, len(body))
		for _, h := range c.holders {
			m.sendOffer(c, h, 0)
		}
		m.completeCopy(c)
	}
}

// Release deletes the copy of the item id and forwards receipt to its other holders. The caller must have
// the destination's durable receipt. HandleRemoved is not called on this drone.
func (m *Manager) Release(id string, receipt []byte) {
	if c := m.copies.Get(id); c != nil {
		m.forwardReceipt(c, receipt, 0)
		m.rememberReceipt(id, receipt)
		m.noteEmptyReceipt(id, receipt)
		m.removeCopy(c, receipt)
	}
}

// CanPostpone reports whether item is new, Add would take it, and no other item awaits it. isPostponed names the
// predecessors that the caller will Add before it, or pass to RecordReceipt.
func (m *Manager) CanPostpone(item *Item, isPostponed func(id string) bool) bool {
	m.recoverCopies()
	return !m.copies.Has(item.ID) && !m.parking.byPredecessor.Has(item.ID) && m.CheckAdmission(item, len(item.Body)) == nil &&
		!slices.ContainsFunc(item.Predecessors, func(id string) bool { return !m.copies.Has(id) && !m.receipts.Has(id) && !isPostponed(id) })
}

// RecordReceipt is Release for an item that was delivered without an Add, so that its successors do not wait for it.
func (m *Manager) RecordReceipt(id string, receipt []byte) {
	m.Release(id, receipt) // it may have arrived as a dormant copy
	m.rememberReceipt(id, receipt)
	m.parking.resumeSuccessors(id)
}

// ReplacePartner makes this drone the primary of the item id and partnerID its partner. The drone that this displaces
// keeps its copy until the two have synced theirs.
func (m *Manager) ReplacePartner(id string, partnerID mesh.NodeID) {
	if c := m.copies.Get(id); c != nil {
		m.sendOffer(c, m.assignPartner(c, partnerID), 0)
	}
}

// RequestDistantHolder gives the item id its third holder as soon as it is confirmed.
func (m *Manager) RequestDistantHolder(id string) {
	if c := m.copies.Get(id); c != nil && !c.isWaiting && !m.config.Tuning.DisableDistantHolder {
		c.isWaiting = true
		m.unsettled.Set(id, c)
	}
}

// Drain refuses new items, and takes this drone out of every assignment, so that its copies become surplus.
func (m *Manager) Drain() {
	m.isDraining = true
	for id, c := range m.copies.All() {
		m.unsettled.Set(id, c)
	}
}

// IsDraining reports whether Drain has been called.
func (m *Manager) IsDraining() bool { return m.isDraining }

// Tick writes the waiting copies, monitors the other holders and repairs copies.
func (m *Manager) Tick() {
	m.writeIfDue()
	m.parking.removeExpired(m.getNow())
	m.repairer.scanCopies(m.getNow())
	m.flushBatches()
}
