package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// writeInterval is the least time between two writes of ordinary messages, unless writeBatchCount of them
	// wait. It delays their acknowledgement, but not their delivery.
	writeInterval   = 50 * time.Millisecond
	writeBatchCount = 16
)

// createCopy registers an item that has no partner yet.
func (m *Manager) createCopy(item Item, bodyBytes int) *Copy {
	now := m.getNow()
	c := &Copy{Item: item, self: m.config.Environment.Self.ID, createdAt: now, dueAt: now + repairDueTime}
	for _, id := range item.Predecessors {
		m.AddPredecessor(c, id)
	}
	m.getUsage(&c.Item).setCharge(c, getChargeBytes(&item, bodyBytes))
	m.copies.Set(item.ID, c)
	m.receipts.Delete(item.ID)
	return c
}

// replaceItem switches c to a higher revision, which neither drone has synced yet.
func (m *Manager) replaceItem(c *Copy, item Item, bodyBytes int) {
	c.closeIncoming()
	c.Revision, c.Header, c.Body, c.blob, c.bodyState = item.Revision, item.Header, item.Body, nil, bodyArriving
	c.pieces.streamedCount = 0
	m.getUsage(&c.Item).setCharge(c, getChargeBytes(&item, bodyBytes))
	m.markUnconfirmed(c, m.getConfirmationDelay(c))
}

func (m *Manager) reserveBody(c *Copy, sizeBytes int) {
	c.progressAt = m.getNow()
	c.blob = transfer.NewBlob(sizeBytes, func() {
		c.Body, c.blob, c.pairedAt = c.blob.GetData(), nil, m.getNow()
		m.completeCopy(c)
	})
}

// acceptStream adds a source for the body. If the body is complete, the sender learns that at once.
func (m *Manager) acceptStream(c *Copy, source mesh.NodeID, stream transfer.StreamID) {
	if len(c.incoming) == maxIncomingStreams {
		c.incoming[0].Close()
		c.incoming = c.incoming[1:]
	}
	c.incoming = append(c.incoming, m.config.Transfers.Accept(source, stream, c.getBlob()))
}

func (c *Copy) getBlob() *transfer.Blob {
	if c.blob != nil {
		return c.blob
	}
	return transfer.WrapBlob(c.Body)
}

func (m *Manager) announceReservation(c *Copy) {
	if owner, ok := m.owners[c.Protocol].(StreamOwner); ok {
		owner.HandleReserved(c)
	}
}

// completeCopy writes a complete body and passes it to the owner without waiting for the sync.
func (m *Manager) completeCopy(c *Copy) {
	c.bodyState, m.unwritten = bodyWriting, append(m.unwritten, c)
	if c.Class != mesh.ClassMessage || len(m.unwritten)%writeBatchCount == 0 {
		m.writeAt = m.getNow()
	}
	m.writeIfDue()
	m.owners[c.Protocol].HandleCopy(c)
}

// writeIfDue writes the waiting copies in order, so that they share a sync.
func (m *Manager) writeIfDue() {
	if len(m.unwritten) == 0 {
		return
	}
	if m.getNow() < m.writeAt {
		m.config.Environment.WakeBy(m.writeAt)
		return
	}
	var groups [][]*Copy
	groupIndexes := map[*Copy]int{}
	m.writeAt = m.getNow() + writeInterval
	m.unwritten = slices.DeleteFunc(m.unwritten, func(c *Copy) bool {
		if c.bodyState != bodyWriting {
			return true
		}
		// The store may refuse one write and accept the next, so a copy shares one write with its
		// predecessors or waits for theirs.
		groupIndex := len(groups)
		for _, predecessor := range c.predecessors {
			if predecessor.bodyState != bodyWriting {
				continue
			}
			index, isGrouped := groupIndexes[predecessor]
			if !isGrouped || groupIndex != len(groups) && groupIndex != index {
				return false
			}
			groupIndex = index
		}
		if groupIndex == len(groups) {
			groups = append(groups, nil)
		}
		groups[groupIndex], groupIndexes[c] = append(groups[groupIndex], c), groupIndex
		return true
	})
	for _, group := range groups {
		m.writeCopies(group...)
	}
}

// writeCopies writes copies atomically.
func (m *Manager) writeCopies(copies ...*Copy) {
	var operations []store.Operation
	revisions, reliesOnStream, isRefused := make([]uint64, len(copies)), make([]bool, len(copies)), false
	for index, c := range copies {
		operations, reliesOnStream[index] = c.appendWrites(operations)
		revisions[index] = c.Revision
		if !c.isSynced() {
			c.bodyState = bodyWriting
		}
		record := &operations[len(operations)-1]
		record.IsUrgent, record.UseReserve = c.IsUrgent, c.wasConfirmed
		record.SyncNow = c.IsUrgent && len(c.predecessors) == 0 || c.Protocol == mesh.ProtocolJob && !c.wasConfirmed // a result waits for its input
		isRefused = isRefused || slices.ContainsFunc(c.predecessors, func(predecessor *Copy) bool { return predecessor.bodyState == bodyRefused })
	}
	if isRefused {
		operations = nil // the callback still comes later, and in order
	}
	m.config.Store.Write(func(err error) {
		for index, c := range copies {
			if isRefused || reliesOnStream[index] && c.pieces.isRefused {
				err = store.ErrFull
			}
			m.handleWrite(c, revisions[index], err)
		}
	}, operations...)
}

func (m *Manager) handleWrite(c *Copy, revision uint64, err error) {
	if err == nil && !c.isOnDisk && !c.isRemoved() {
		c.isOnDisk = true
		m.config.Environment.Record(audit.Event{Kind: audit.Synced, Item: c.ID})
	}
	switch {
	case c.isRemoved() || revision != c.Revision:
	case err == nil:
		c.bodyState, c.pieces.count = bodySynced, len(c.Body)/pieceBytes
		if c.IsPrimary() {
			m.sendLazily(c, c.describe(c.partner.ID, 0).appendTo(m.scratch[:0])) // only the primary acknowledges a message
		} else {
			m.sendState(c.partner.ID, c, 0)
		}
		m.announceConfirmation(c)
	case c.isOnDisk:
		c.bodyState = bodyWriteFailed // the older revision stays valid until a retry succeeds
		c.queryAt = min(c.queryAt, m.getNow()+queryMinInterval)
		m.unsettled.Set(c.ID, c)
	default:
		m.countEvent("custody_write_failures")
		m.sendRefusal(c.partner.ID, &c.Item, c.pairing)
		m.dropCopy(c, nil)
		c.bodyState = bodyRefused
	}
}

func (m *Manager) removeCopy(c *Copy) {
	c.bodyState, c.predecessors = bodyRemoved, nil
	c.closeIncoming()
	c.outgoing.Close()
	c.partner.copyCount--
	m.getUsage(&c.Item).setCharge(c, 0)
	m.copies.Delete(c.ID)
	m.unsettled.Delete(c.ID)
	// A deletion that a crash loses revives a copy, which asks for its receipt again.
	m.config.Store.Write(nil, c.appendPieceDeletions([]store.Operation{{Key: keyPrefix + c.ID, Delete: true}}, 0)...)
	if c.isOnDisk {
		m.config.Environment.Record(audit.Event{Kind: audit.Released, Item: c.ID})
	}
}

// dropCopy removes c on the Manager's own initiative and tells the owner if it knows of c.
func (m *Manager) dropCopy(c *Copy, receipt []byte) {
	m.removeCopy(c)
	if _, isStreamOwner := m.owners[c.Protocol].(StreamOwner); isStreamOwner || c.IsComplete() || c.isOnDisk {
		m.owners[c.Protocol].HandleRemoved(c, receipt)
	}
}
