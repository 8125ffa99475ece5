package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// Item is the data that two drones keep.
type Item struct {
	ID       string        // unique across protocols; the audit log shows it
	Protocol mesh.Protocol // selects the Owner
	// Origin and Destination are charged against quotas. A zero Destination stands for many.
	Origin, Destination mesh.NodeID
	Class               mesh.Class
	Revision            uint64 // a higher revision replaces a lower one
	Header, Body        []byte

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
	if item.Protocol >= mesh.ProtocolCount || item.Class >= mesh.ClassCount {
		reader.Fail()
	}
	return item
}

// pairing names one choice of partner: a generation in the high bits and the choosing drone in the
// low bits. A higher pairing supersedes a lower one.
type pairing uint64

// getBasePairing returns a pairing above those that the repairs of earlier upload attempts reach.
func getBasePairing(attempt uint64) pairing {
	const generationsPerAttempt = 1 << 20
	return pairing(max(attempt, 1)-1) * generationsPerAttempt * (pairing(mesh.MaxDroneID) + 1)
}

func (p pairing) getSuccessor(chooser mesh.NodeID) pairing {
	return (p | pairing(mesh.MaxDroneID)) + 1 + pairing(chooser)
}

func (p pairing) getChooser() mesh.NodeID { return mesh.NodeID(p & pairing(mesh.MaxDroneID)) }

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

// partnerState is what a drone knows of the other copy:
//
//	awaited → synced    the partner reports the current revision
//	synced  → awaited   the revision rises, or the partner restarts, falls silent or pairs elsewhere
//	either  → needed    the partner lacks the item, refuses it, leaves or is dead
//	needed  → awaited   a new partner has been offered the item
type partnerState uint8

const (
	partnerAwaited partnerState = iota
	partnerSynced
	partnerNeeded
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
	outgoing     *transfer.Outgoing

	bodyState    bodyState
	pieces       storedPieces
	isOnDisk     bool    // some revision is synced
	predecessors []*Copy // the copies of Item.Predecessors, until the first confirmation

	partnerState      partnerState
	mayBeAcknowledged bool // the item may have been acknowledged, so its repair overrides quotas
	wasOnTwoDrones    bool // this run has seen a confirmation, so the item has been on two drones
	isSuperseded      bool
	isRecovered       bool // read from disk and not confirmed since, so it may never have been
	pairing           pairing
	pairingIndex      uint64 // orders the pairings of this run; 0 for one that was read from disk
	partner           *partner
	previousPartner   mesh.Peer     // is told to drop its copy once the new pairing is confirmed
	rejected          []mesh.NodeID // drones that failed as partner since the last confirmation
	pairedAt          time.Duration
	answeredAt        time.Duration // of the partner's latest state
	queryAt           time.Duration
	isRetried         bool          // an unanswered query or repair has spent budget
	isFirstAttempt    bool          // the next query or offer follows an event, and not a timeout
	wasRefused        bool          // a drone has refused it since the last confirmation
	refusedAt         time.Duration // of the first such refusal
	retryAt           time.Duration // ends the backoff after every neighbor has refused it
	queuedRepair
	handOver
	merge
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

// IsConfirmed reports whether this drone and its partner have both synced the current revision.
func (c *Copy) IsConfirmed() bool { return c.isSynced() && c.partnerState == partnerSynced }

// IsSuperseded reports whether c was removed because a confirmed pair of other drones holds the item.
func (c *Copy) IsSuperseded() bool { return c.isSuperseded }

// isInline reports whether an offer carries the body, once that is complete.
func (c *Copy) isInline() bool {
	return len(c.Body) == 0 || len(c.Header)+len(c.Body) <= maxInlineBytes
}

func (c *Copy) isSynced() bool { return c.bodyState == bodySynced }

func (c *Copy) isRemoved() bool { return c.bodyState >= bodyRemoved }

// IsPrimary reports whether this drone chose the current partner.
func (c *Copy) IsPrimary() bool { return c.pairing.getChooser() == c.self }

// GetPartner returns the drone that keeps, or is receiving, the other copy.
func (c *Copy) GetPartner() mesh.NodeID { return c.partner.ID }

func (c *Copy) closeIncoming() {
	for _, incoming := range c.incoming {
		incoming.Close()
	}
	c.incoming = nil
}

// Owner is the protocol that a Manager notifies about copies. Callbacks may call the Manager.
type Owner interface {
	// HandleCopy announces a complete copy that is new, recovered or revised. It may not be synced yet.
	HandleCopy(*Copy)
	// HandleConfirmed announces that both drones have synced the copy. It recurs after each repair.
	HandleConfirmed(*Copy)
	// HandleRemoved announces that the Manager removed a copy: the partner forwarded receipt or, with a
	// nil receipt, the copy was handed over, could not be written or never arrived in full.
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

// SequenceOwner is an Owner whose items have Predecessors.
type SequenceOwner interface {
	Owner
	// IsPredecessorAwaited reports whether a destination of successor is not known to have the item id.
	IsPredecessorAwaited(successor *Copy, id string) bool
}
