package custody

import (
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
)

// copyOverheadBytes approximates the memory of a copy's bookkeeping, here and in its owner.
const copyOverheadBytes = 768

// smallItemBytes is the body of a mayday, generously.
const smallItemBytes = 8 << 10

// usage accounts for the capacity, whose last eighth is for repairs of acknowledged items. Ordinary items
// may fill 12/16 of it, urgent ones 13/16, and small urgent ones 14/16.
//
// The quotas of ordinary items follow the space that is left, so heavy users never fill it: one origin
// or destination may hold as much as is left, and one pair of them a fifth of that.
//
// Urgent items have no such quotas. But a mayday makes its whole stream urgent, so a stream whose urgent items have more than a
// 32nd of what is left of the urgent items' 14/16 gets no reserve, and exceeds the quotas only up to 11/16.
type usage struct {
	capacityBytes, totalBytes int64
	byAccount                 map[account]int64
	byStream                  map[stream]int64      // of the items that arrived as urgent in this run
	byRecipient               map[mesh.NodeID]int64 // see ChargeRecipient
}

// account is an origin, a destination or a pair of them. It has the ID anyNode for the other. Jobs have
// accounts of their own, so that a handheld's inputs never keep out its messages.
type account struct {
	origin, destination mesh.NodeID
	isJob               bool
}

// stream is the items to one destination whose IDs differ only in their sequence number.
type stream struct {
	idPrefix    string
	destination mesh.NodeID
}

func (i *Item) getStream() stream {
	if index := strings.LastIndexByte(i.ID, '-'); index >= 0 {
		return stream{i.ID[:index], i.Destination}
	}
	return stream{i.ID, i.Destination}
}

const anyNode = ^mesh.NodeID(0)

func newUsage(capacityBytes int64) usage {
	return usage{capacityBytes: capacityBytes, byAccount: map[account]int64{}, byStream: map[stream]int64{}, byRecipient: map[mesh.NodeID]int64{}}
}

func (i *Item) listAccounts() (pair, origin, destination account) {
	isJob := i.Protocol == mesh.ProtocolJob
	return account{i.Origin, i.Destination, isJob}, account{i.Origin, anyNode, isJob}, account{anyNode, i.Destination, isJob}
}

// setCharge changes the bytes that c counts for.
func (u *usage) setCharge(c *Copy, chargeBytes int64) {
	delta := chargeBytes - c.chargeBytes
	c.chargeBytes = chargeBytes
	u.totalBytes += delta
	pair, origin, destination := c.listAccounts()
	for _, charged := range [...]account{pair, origin, destination} {
		addCharge(u.byAccount, charged, delta)
	}
	if c.IsUrgent {
		addCharge(u.byStream, c.getStream(), delta)
	}
}

func addCharge[Key comparable](totals map[Key]int64, key Key, delta int64) {
	if total := totals[key] + delta; total == 0 {
		delete(totals, key)
	} else {
		totals[key] = total
	}
}

// getFreeBytes returns what is left of the given sixteenths of the capacity.
func (u *usage) getFreeBytes(sixteenths int64) int64 {
	return u.capacityBytes*sixteenths/16 - u.totalBytes
}

// isLongStream reports whether the urgent items of the stream of item get no reserve.
func (u *usage) isLongStream(item *Item) bool {
	return 32*u.byStream[item.getStream()] > max(u.getFreeBytes(14), 0)
}

func (u *usage) isOverQuota(item *Item) bool {
	pair, origin, destination := item.listAccounts()
	freeBytes := u.getFreeBytes(12)
	// All jobs of a handheld share one pair, whose quota is less than one large input.
	if !pair.isJob && 5*u.byAccount[pair] >= freeBytes || u.byAccount[origin] >= freeBytes || item.Destination != 0 && u.byAccount[destination] >= freeBytes {
		return true
	}
	return !pair.isJob && len(u.byRecipient) > 0 && u.isOverRecipientQuota(item, freeBytes)
}

// isOverRecipientQuota counts the messages to several too. An origin that holds little exceeds that quota until
// a quarter is left, so that the backlog of others does not keep its report to an absent post out of custody.
func (u *usage) isOverRecipientQuota(item *Item, freeBytes int64) bool {
	pair, _, destination := item.listAccounts()
	limitBytes, maxLimitBytes := freeBytes, 3*freeBytes
	if u.byAccount[pair] < smallItemBytes {
		limitBytes = maxLimitBytes
	}
	isFull := func(recipient mesh.NodeID) bool {
		return u.byAccount[account{anyNode, recipient, false}]+u.byRecipient[recipient] >= limitBytes
	}
	switch {
	case item.Destination != 0:
		return isFull(item.Destination)
	case item.Recipients != nil || u.byAccount[destination] < maxLimitBytes:
		return slices.ContainsFunc(item.Recipients, isFull)
	}
	// An offer names no recipients, and its primary has checked them. The partner of many primaries still keeps a quarter.
	for _, chargeBytes := range u.byRecipient {
		if chargeBytes >= maxLimitBytes {
			return true
		}
	}
	return false
}

// GetChargeBytes returns the capacity that c takes.
func (c *Copy) GetChargeBytes() int64 { return c.chargeBytes }

// ChargeRecipient changes the account of one recipient of a message that has no Destination. The owner charges each that lacks the message.
func (q *quotas) ChargeRecipient(recipient mesh.NodeID, deltaBytes int64) {
	addCharge(q.usage.byRecipient, recipient, deltaBytes)
}

func getChargeBytes(item *Item, bodyBytes int) int64 {
	return int64(copyOverheadBytes + len(item.Header) + bodyBytes)
}

// quotas decides which items a drone has space for.
type quotas struct {
	store    store.Store
	versions *mesh.Versions
	usage    usage
	// attachmentUsage has a capacity of its own, so that pictures never take the space of jobs and messages.
	attachmentUsage usage
	isDraining      bool
}

func (q *quotas) getUsage(item *Item) *usage {
	if item.Protocol == mesh.ProtocolAttachment {
		return &q.attachmentUsage
	}
	return &q.usage
}

// getStoreFreeBytes returns the disk space that item may use. Attachments leave as much free as they hold.
func (q *quotas) getStoreFreeBytes(item *Item) int64 {
	if item.Protocol == mesh.ProtocolAttachment {
		return q.store.GetFreeBytes() - q.attachmentUsage.totalBytes
	}
	return q.store.GetFreeBytes()
}

// GetFreeBytes returns the capacity that is left for new jobs, which share it with messages.
func (q *quotas) GetFreeBytes() int64 {
	if q.isDraining || q.versions.IsOutdated() {
		return 0
	}
	return max(0, min(q.usage.getFreeBytes(12), q.store.GetFreeBytes()))
}

// CheckAdmission returns the reason why Add would refuse a new item with a body of bodyBytes, or nil.
func (q *quotas) CheckAdmission(item *Item, bodyBytes int) error {
	charged := q.getUsage(item)
	freeBytes := min(charged.getFreeBytes(12), q.getStoreFreeBytes(item))
	switch isLongStream := charged.isLongStream(item); {
	case !item.IsUrgent:
	case isLongStream && charged.isOverQuota(item):
		freeBytes = min(charged.getFreeBytes(11), freeBytes)
	case isLongStream:
	// The store has a reserve of its own. A write that exceeds it is refused later.
	case bodyBytes <= smallItemBytes:
		freeBytes = charged.getFreeBytes(14)
	default:
		freeBytes = charged.getFreeBytes(13)
	}
	switch {
	case q.isDraining:
		return ErrDraining
	// The drone may lack the formats of the item's leases and receipt. It still takes a repair, which may be the only second copy.
	case q.versions.IsOutdated() && !item.Protocol.IsFrozen():
		return ErrOutdated
	case getChargeBytes(item, bodyBytes) > freeBytes:
		return ErrFull
	case !item.IsUrgent && charged.isOverQuota(item):
		return ErrQuota
	}
	return nil
}

// canAcceptOffer applies the quotas to a new item and only the capacity to a repair. A third copy that is not urgent
// needs a drone that is under half full, so that it keeps out neither of those. That of a long urgent stream leaves a sixteenth for new jobs.
func (q *quotas) canAcceptOffer(offered *offer, isDistant bool) bool {
	sixteenths := int64(16)
	switch {
	case offered.flags&flagAcknowledged == 0:
		return q.CheckAdmission(&offered.Item, offered.sizeBytes) == nil
	case isDistant && offered.Class == mesh.ClassUrgent && offered.sizeBytes <= smallItemBytes:
		if sixteenths = 13; q.usage.isLongStream(&offered.Item) {
			sixteenths = 11
		}
	case isDistant:
		sixteenths = 8
	}
	freeBytes := min(q.getUsage(&offered.Item).getFreeBytes(sixteenths), q.getStoreFreeBytes(&offered.Item))
	return !q.isDraining && getChargeBytes(&offered.Item, offered.sizeBytes) <= freeBytes
}
