package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// Item is the data that its holders keep.
type Item struct {
	ID       string        // unique across protocols; the audit log shows it
	Protocol mesh.Protocol // selects the Owner
	// Origin and Destination are charged against quotas. A zero Destination stands for many.
	Origin, Destination mesh.NodeID
	// Recipients lists them for CheckAdmission, on the drone that gets the submission. It is not encoded.
	Recipients   []mesh.NodeID
	Class        mesh.Class
	Revision     uint64 // a higher revision replaces a lower one
	Header, Body []byte

	// The remaining fields matter only until the first confirmation.

	// IsUrgent admits the item beyond the quotas of its origin and destination.
	IsUrgent bool
	// Predecessors lists the items without which this one is useless, and that may not be on two drones
	// yet. No drone takes the item before them.
	Predecessors []string
}

// appendEnvelope appends the fields from ID to Header.
func (i *Item) appendEnvelope(buffer wire.Buffer) wire.Buffer {
	return buffer.Text(i.ID).Byte(byte(i.Protocol)).Node(i.Origin).Node(i.Destination).
		Byte(byte(i.Class)).Uint(i.Revision).Bytes(i.Header)
}

func readEnvelope(reader *wire.Reader) Item {
	item := Item{
		ID: reader.Text(), Protocol: mesh.Protocol(reader.Byte()), Origin: reader.Node(), Destination: reader.Node(),
		Class: mesh.Class(reader.Byte()), Revision: reader.Uint(), Header: reader.Bytes(),
	}
	if item.Class >= mesh.ClassCount {
		reader.Fail()
	}
	return item
}

// bodyState is the state of a copy's current revision on this drone:
//
//	arriving → writing → synced → removed
//	           writing → writeFailed → writing   an earlier revision is on disk
//	           writing → refused                 none is
//
// A higher revision returns the copy to arriving or writing, and any state may end in removed.
type bodyState uint8

const (
	bodyArriving bodyState = iota
	bodyWriting
	bodyWriteFailed
	bodySynced
	bodyRemoved
	bodyRefused // removed because its write failed
)

// Copy is this drone's copy of an item. Its Body is valid once IsComplete.
type Copy struct {
	Item
	self        mesh.NodeID
	chargeBytes int64
	createdAt   time.Duration
	dueAt       time.Duration // orders its stream among others

	blob         *transfer.Blob // non-nil while the body is arriving
	missingBytes int            // of blob since progressAt
	progressAt   time.Duration
	incoming     []*transfer.Incoming

	bodyState    bodyState
	rewriteAt    time.Duration // of a revision whose write failed
	pieces       storedPieces
	isOnDisk     bool    // some revision is synced
	predecessors []*Copy // the copies of Item.Predecessors, until the first confirmation

	assignment assignment
	// holders has every other holder on the primary, and only the primary on any other drone.
	holders       []*holder
	formerHolders []mesh.NodeID // may have a copy although they are outside the assignment
	formerQueryAt time.Duration
	partnerID     mesh.NodeID  // see GetPartner
	announced     confirmation // the latest that the owner knows of
	offerIndex    uint64       // orders the choices of a partner in this run; 0 before the first
	round         round

	mayBeAcknowledged bool // the item may have been acknowledged, so its repair overrides quotas
	wasOnTwoDrones    bool // this run has seen a confirmation, so the item has been on two drones
	isRecovered       bool // read from disk and not confirmed since, so it may never have been
	mayHaveWaited     bool // read from disk, whose record may be older than isWaiting
	isLaterCopy       bool // see IsLaterCopy
	isSuperseded      bool
	isDormant         bool // the owner does not know of the copy, which arrived as the distant one
	// These two flags never fall, and travel in every state.
	isWaiting       bool // the item needs a distant holder
	mayHaveOtherSet bool // a holder fell silent or restarted, and may have repaired the item on its own

	rejected   []mesh.NodeID // drones that failed as holders since the last confirmation
	wasRefused bool          // a drone has refused it since the last confirmation
	refusedAt  time.Duration // of the first such refusal
	retryAt    time.Duration // ends the backoff after every neighbor has refused it

	strandedSearch
}

// IsComplete reports whether the whole body is in memory.
func (c *Copy) IsComplete() bool { return c.blob == nil }

// GetPrefix returns a buffer of the body's length, and how many of its leading bytes are final.
func (c *Copy) GetPrefix() (body []byte, finalBytes int) {
	if c.blob == nil {
		return c.Body, len(c.Body)
	}
	return c.blob.GetData(), c.blob.GetPrefixBytes()
}

// GetMissingBytes returns how much of the body has not arrived, rounded up to whole chunks.
func (c *Copy) GetMissingBytes() int {
	if c.blob == nil {
		return 0
	}
	return c.blob.GetMissingBytes()
}

// IsConfirmed reports whether this drone is assigned to the item, and it and GetPartner have synced the current revision.
func (c *Copy) IsConfirmed() bool {
	return c.isSynced() && !c.isSurplus() && c.isSyncedOn(c.partnerID)
}

// GetHolderCount returns 3 on a primary whose partner and distant holder have synced the item, and otherwise 2 if
// IsConfirmed, 1 if only this drone has synced it, or 0.
func (c *Copy) GetHolderCount() int {
	switch {
	case !c.isSynced():
		return 0
	case !c.IsConfirmed():
		return 1
	case c.IsPrimary() && c.isSyncedOn(c.assignment.distant):
		return 3
	}
	return 2
}

// MayBeAcknowledged reports whether the item may have been on two drones, as has a copy that arrives by a repair.
func (c *Copy) MayBeAcknowledged() bool { return c.mayBeAcknowledged }

// IsSuperseded reports whether c was removed because enough other drones hold the item.
func (c *Copy) IsSuperseded() bool { return c.isSuperseded }

// isSurplus reports whether this drone is outside the assignment, and so tries to delete c.
func (c *Copy) isSurplus() bool { return !c.assignment.hasDrone(c.self) }

// isInline reports whether an offer carries the body, once that is complete.
func (c *Copy) isInline() bool {
	return len(c.Body) == 0 || len(c.Header)+len(c.Body) <= maxInlineBytes
}

func (c *Copy) isSynced() bool { return c.bodyState == bodySynced }

func (c *Copy) isRemoved() bool { return c.bodyState >= bodyRemoved }

// IsPrimary reports whether this drone chooses the other holders.
func (c *Copy) IsPrimary() bool { return c.assignment.primary == c.self }

// GetPartner returns the primary's partner, or its last one until that is replaced. On other drones it returns the primary.
func (c *Copy) GetPartner() mesh.NodeID { return c.partnerID }

func (c *Copy) closeIncoming() {
	for _, incoming := range c.incoming {
		incoming.Close()
	}
	c.incoming = nil
}

// Owner is the protocol that a Manager notifies about copies. Callbacks may call the Manager. The owner on a distant
// holder learns of a copy only when that drone becomes its primary or partner.
type Owner interface {
	// HandleCopy announces a complete copy that is new, recovered or revised. It may not be synced yet.
	HandleCopy(*Copy)
	// HandleConfirmed announces that both drones have synced the copy. It recurs after each repair.
	HandleConfirmed(*Copy)
	// HandleRemoved announces that the Manager removed a copy: another holder forwarded receipt or, with a
	// nil receipt, the copy was surplus, could not be written or never arrived in full.
	HandleRemoved(removed *Copy, receipt []byte)
}

// StreamOwner is an Owner that also learns of copies whose body is still arriving. HandleRemoved may
// follow HandleReserved without HandleCopy.
type StreamOwner interface {
	Owner
	HandleReserved(*Copy)
	// FindReceipt is called before an offered item is copied. A receipt answers the offer and releases the
	// sender's copy. mayExist without a receipt, as after a failed read, refuses the offer.
	FindReceipt(offered *Item) (receipt []byte, mayExist bool)
}

// ReceiptOwner is an Owner that stores receipts.
type ReceiptOwner interface {
	Owner
	// StoreReceipt takes the place of HandleRemoved for a distant copy that the owner has never learned of.
	StoreReceipt(released *Item, receipt []byte)
}

// SequenceOwner is an Owner whose items have Predecessors.
type SequenceOwner interface {
	Owner
	// IsPredecessorAwaited reports whether a destination of successor is not known to have the item id.
	IsPredecessorAwaited(successor *Copy, id string) bool
}

// ThirdCopyOwner is an Owner that reports the number of copies to its clients.
type ThirdCopyOwner interface {
	Owner
	// HandleThirdCopy announces on the primary that Copy.GetHolderCount has risen to 3.
	HandleThirdCopy(*Copy)
}

// GroupOwner is an Owner whose items may have several destinations.
type GroupOwner interface {
	Owner
	// HasAbsentDestination reports whether a destination that lacks c is unreachable.
	HasAbsentDestination(c *Copy) bool
}

// ExecutionOwner is an Owner that works on its copies.
type ExecutionOwner interface {
	Owner
	// IsExecuting reports whether the deletion of c would discard work. When two sets of holders meet, such a drone stays assigned.
	IsExecuting(c *Copy) bool
	// GetSignalClass returns the class in which the primary tells its partner of its first sync of c, and of the receipt.
	GetSignalClass(c *Copy) mesh.Class
}

// CountCopies returns the number of copies that a client is shown: the most that drones have confirmed.
func CountCopies(drones [2]mesh.NodeID, hasThirdCopy bool) int {
	switch {
	case drones[0] == 0:
		return 0
	case hasThirdCopy:
		return 3
	}
	return 2
}
