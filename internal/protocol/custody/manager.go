// Package custody keeps each item synced on two drones until its destination's receipt releases it.
//
// Each copy is repaired independently: it names one partner, checks that the partner's current incarnation
// holds the item, and chooses another when it does not. A copy is deleted only on a receipt, or when a
// confirmed pair with a higher pairing number reports that it holds the item. The highest confirmed
// pair therefore never drops it, whatever is delayed or reordered.
package custody

import (
	"cmp"
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
)

// The reasons why a drone does not take an item.
var (
	ErrFull      = errors.New("custody store is full")
	ErrQuota     = errors.New("custody quota of the origin or destination is exhausted")
	ErrDraining  = errors.New("drone is draining")
	ErrNoPartner = errors.New("no neighbor can keep the second copy")
)

const (
	defaultCapacityBytes = 96 << 20
	// maxReceipts bounds the receipts remembered to answer late offers of released items.
	maxReceipts = 1024
)

// Tuning adjusts a Manager. The zero value is the default.
type Tuning struct {
	// CapacityBytes bounds the copies that a drone keeps, in memory and on disk. The default is 96 MiB.
	// Attachments may take half as much again.
	CapacityBytes int64 `yaml:"capacity_bytes"`
}

// Config holds a Manager's dependencies.
type Config struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Transfers   *transfer.Manager
	Store       store.Store
	Tuning      Tuning
	// FloodDrones sends payload to every other drone. If it is nil, only pairs that know of each other merge.
	FloodDrones func(protocol mesh.Protocol, class mesh.Class, payload []byte) bool
}

// Manager keeps the copies of one drone.
type Manager struct {
	replicator
	repairer repairer
}

// NewManager registers a Manager for mesh.ProtocolCustody.
func NewManager(config Config) *Manager {
	capacityBytes := cmp.Or(config.Tuning.CapacityBytes, defaultCapacityBytes)
	table := &copyTable{sender: sender{config: config}, quotas: quotas{store: config.Store, usage: newUsage(capacityBytes), attachmentUsage: newUsage(capacityBytes / 2)}}
	table.trialTimes = map[refusalKey]time.Duration{}
	copies := &copyStore{copyTable: table}
	m := &Manager{replicator{copyStore: copies}, repairer{copyStore: copies}}
	m.repairer.queuedOffers = map[mesh.NodeID]queuedOffers{}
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
	m.pairWith(c, partnerID)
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
	DueAt    time.Duration
	// Attempt counts the origin's uploads of the item from 1. The pair of a later one supersedes the earlier pairs.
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
	m.acceptStream(c, upload.Origin, upload.Stream)
	if !c.IsConfirmed() || upload.ReplacesPartner {
		m.setPartner(c, upload.Partner, max(c.pairing, getBasePairing(upload.Attempt)).getSuccessor(c.self))
		if upload.IsDirect && !c.IsComplete() {
			m.sendOfferDatagram(c, bodyFromOrigin, upload.Stream)
		} else {
			m.sendOffer(c)
		}
	}
	if isNew {
		m.announceReservation(c)
	}
	return c, nil
}

// Revise replaces the header and body of the item id on both drones. It calls the owner's HandleCopy.
func (m *Manager) Revise(id string, header, body []byte) {
	if c := m.copies.Get(id); c != nil {
		item := c.Item
		item.Revision, item.Header, item.Body = c.Revision+1, header, body
		m.replaceItem(c, item, len(body))
		m.sendOffer(c)
		m.completeCopy(c)
	}
}

// Release deletes the copy of the item id and forwards receipt to the partner. The caller must have
// the destination's durable receipt. HandleRemoved is not called on this drone.
func (m *Manager) Release(id string, receipt []byte) {
	if c := m.copies.Get(id); c != nil {
		m.sendRelease(c.partner.ID, c.Class, id, receipt)
		m.rememberReceipt(id, receipt)
		m.removeCopy(c, receipt)
	}
}

// Tick writes the waiting copies, monitors partners and repairs copies.
func (m *Manager) Tick() {
	m.writeIfDue()
	m.parking.removeExpired(m.getNow())
	m.repairer.scanCopies(m.getNow())
}
