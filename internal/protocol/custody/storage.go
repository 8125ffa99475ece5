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
	// Ordinary messages and attachments wait to share a sync, which delays only their acknowledgement. Each
	// copy of a write delays the next by minWriteInterval, up to maxWriteInterval. See journal/fewer-syncs.md.
	minWriteInterval, maxWriteInterval = 50 * time.Millisecond, 150 * time.Millisecond
	// writeBatchCount messages are written at once.
	writeBatchCount = 16
)

// copyStore creates, writes and removes the copies of a copyTable.
type copyStore struct {
	*copyTable
	unwritten          []*Copy // complete copies that wait until writeAt
	writeAt, writtenAt time.Duration
	isRecovered        bool
}

// createCopy registers an item that has no assignment yet.
func (s *copyStore) createCopy(item Item, bodyBytes int) *Copy {
	now := s.getNow()
	c := &Copy{Item: item, self: s.config.Environment.Self.ID, createdAt: now, dueAt: now + repairDueTime}
	s.linkPredecessors(c)
	s.getUsage(&c.Item).setCharge(c, getChargeBytes(&item, bodyBytes))
	s.copies.Set(item.ID, c)
	s.receipts.Delete(item.ID)
	return c
}

// replaceItem switches c to a higher revision, which no holder is known to have synced.
func (s *copyStore) replaceItem(c *Copy, item Item, bodyBytes int) {
	c.closeIncoming()
	c.Revision, c.Header, c.Body, c.blob, c.bodyState = item.Revision, item.Header, item.Body, nil, bodyArriving
	c.pieces.streamedCount, c.round = 0, round{} // its Haves were for the earlier revision
	s.getUsage(&c.Item).setCharge(c, getChargeBytes(&item, bodyBytes))
	for _, h := range c.holders {
		s.markUnconfirmed(c, h, s.getConfirmationDelay(c, h))
	}
	s.unsettled.Set(c.ID, c)
}

func (s *copyStore) reserveBody(c *Copy, sizeBytes int) {
	c.progressAt = s.getNow()
	c.blob = transfer.NewBlob(sizeBytes, func() {
		c.Body, c.blob = c.blob.GetData(), nil
		for _, h := range c.holders {
			h.awaitedAt = s.getNow()
		}
		s.completeCopy(c)
	})
}

// acceptStream adds a source for the body. If the body is complete, the sender learns that at once.
func (s *copyStore) acceptStream(c *Copy, source mesh.NodeID, stream transfer.StreamID) *transfer.Incoming {
	if len(c.incoming) == maxIncomingStreams {
		c.incoming[0].Close()
		c.incoming = c.incoming[1:]
	}
	c.incoming = append(c.incoming, s.config.Transfers.Accept(source, stream, c.getBlob()))
	return c.incoming[len(c.incoming)-1]
}

func (c *Copy) getBlob() *transfer.Blob {
	if c.blob != nil {
		return c.blob
	}
	return transfer.WrapBlob(c.Body)
}

func (s *copyStore) announceReservation(c *Copy) {
	if owner, ok := s.owners[c.Protocol].(StreamOwner); ok && !c.isDormant {
		owner.HandleReserved(c)
	}
}

func (s *copyStore) announceCopy(c *Copy) {
	if !c.isDormant {
		s.owners[c.Protocol].HandleCopy(c)
	}
}

// needsActivation reports whether c is dormant although this drone has become its primary or its partner.
func (c *Copy) needsActivation() bool {
	return c.isDormant && (c.IsPrimary() || c.assignment.partner == c.self)
}

// activateCopy tells the owner of c if c is dormant.
func (s *copyStore) activateCopy(c *Copy) {
	if !c.isDormant {
		return
	}
	c.isDormant, c.announced = false, confirmation{}
	if c.IsComplete() {
		s.announceCopy(c)
		s.announceConfirmation(c)
	} else {
		s.announceReservation(c)
	}
}

func (c *Copy) sharesSync() bool {
	return c.Class == mesh.ClassMessage || c.Class == mesh.ClassBackground
}

// completeCopy writes a complete body and passes it to the owner without waiting for the sync.
func (s *copyStore) completeCopy(c *Copy) {
	c.bodyState, s.unwritten = bodyWriting, append(s.unwritten, c)
	if len(c.predecessors) > 0 {
		s.writeAt = min(s.writeAt, s.writtenAt+minWriteInterval) // its acknowledgement paces its sender
	}
	if !c.sharesSync() || len(s.unwritten)%writeBatchCount == 0 {
		s.writeAt = s.getNow()
		s.writeIfDue()
	} else {
		s.config.Environment.WakeBy(s.writeAt) // the copies of one tick share the write, such as those that waited for c
	}
	s.announceCopy(c)
}

// writeIfDue writes the waiting copies in order, so that they share a sync.
func (s *copyStore) writeIfDue() {
	if len(s.unwritten) == 0 {
		return
	}
	if s.getNow() < s.writeAt {
		s.config.Environment.WakeBy(s.writeAt)
		return
	}
	var groups [][]*Copy
	groupIndexes := map[*Copy]int{}
	s.writtenAt, s.writeAt = s.getNow(), s.getNow()+min(time.Duration(len(s.unwritten))*minWriteInterval, maxWriteInterval)
	s.unwritten = slices.DeleteFunc(s.unwritten, func(c *Copy) bool {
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
		s.writeCopies(group...)
	}
}

// writeCopies writes copies atomically.
func (s *copyStore) writeCopies(copies ...*Copy) {
	var operations []store.Operation
	revisions := make([]uint64, len(copies))
	for index, c := range copies {
		operations = c.appendWrites(operations)
		revisions[index] = c.Revision
		if !c.isSynced() {
			c.bodyState = bodyWriting
		}
		record := &operations[len(operations)-1]
		record.IsUrgent, record.UseReserve = c.IsUrgent, c.mayBeAcknowledged
		record.SyncNow = c.IsUrgent && len(c.predecessors) == 0 || c.Protocol == mesh.ProtocolJob && !c.mayBeAcknowledged // a result waits for its input
	}
	s.config.Store.Write(func(err error) {
		for index, c := range copies {
			s.handleWrite(c, revisions[index], err)
		}
		if err != nil {
			s.refuseSuccessors()
		}
	}, operations...)
}

// refuseSuccessors ends the copies that wait for a refused predecessor, before they are offered without it.
func (s *copyStore) refuseSuccessors() {
	for _, c := range s.unsettled.All() { // a successor was created after its predecessors
		if !c.isOnDisk && slices.ContainsFunc(c.predecessors, func(predecessor *Copy) bool { return predecessor.bodyState == bodyRefused }) {
			s.handleWrite(c, c.Revision, store.ErrFull)
		}
	}
}

func (s *copyStore) handleWrite(c *Copy, revision uint64, err error) {
	if err == nil && !c.isOnDisk && !c.isRemoved() {
		c.isOnDisk = true
		s.recordSync(c)
	}
	switch {
	case c.isRemoved() || revision != c.Revision:
	case err == nil:
		c.bodyState, c.pieces.count = bodySynced, len(c.Body)/pieceBytes
		for _, h := range c.holders {
			s.sendState(h.ID, s.getSignalClass(c, h.ID, c.getClassToward(h.ID)), c, 0)
		}
		s.announceConfirmation(c)
	case c.isOnDisk:
		c.bodyState = bodyWriteFailed // the older revision stays valid until a retry succeeds
		c.rewriteAt = s.getNow() + queryMinInterval
		s.unsettled.Set(c.ID, c)
	default:
		s.countEvent("custody_write_failures")
		for _, h := range c.holders {
			s.sendAbsence(h.ID, c.getClassToward(h.ID), absence{c.ID, c.assignment.generation, causeRefused})
		}
		s.dropCopy(c, nil)
		c.bodyState = bodyRefused
	}
}

func (s *copyStore) removeCopy(c *Copy, receipt []byte) {
	c.bodyState, c.predecessors = bodyRemoved, nil
	c.closeIncoming()
	for _, h := range c.holders {
		s.closeHolder(h)
	}
	c.holders = nil
	s.getUsage(&c.Item).setCharge(c, 0)
	s.copies.Delete(c.ID)
	s.unsettled.Delete(c.ID)
	// A deletion that a crash loses revives a copy, which asks for its receipt again.
	s.config.Store.Write(nil, c.appendPieceDeletions([]store.Operation{{Key: keyPrefix + c.ID, Delete: true}}, 0)...)
	s.resolveOrphan(c)
	if c.isOnDisk {
		s.config.Environment.Record(audit.Event{Kind: audit.Released, Item: c.ID, HasReceipt: len(receipt) > 0})
	}
}

// dropCopy removes c on the Manager's own initiative and tells the owner if it knows of c.
func (s *copyStore) dropCopy(c *Copy, receipt []byte) {
	s.removeCopy(c, receipt)
	if _, isStreamOwner := s.owners[c.Protocol].(StreamOwner); !c.isDormant && (isStreamOwner || c.IsComplete() || c.isOnDisk) {
		s.owners[c.Protocol].HandleRemoved(c, receipt)
	} else if owner, storesReceipts := s.owners[c.Protocol].(ReceiptOwner); storesReceipts && len(receipt) > 0 {
		owner.StoreReceipt(&c.Item, receipt)
	}
}
