package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// copyTable holds a drone's copies and their holders. It is the state that the parts of a Manager share.
type copyTable struct {
	sender
	owners            [mesh.ProtocolCount]Owner
	copies            ordered.Map[string, *Copy]
	unsettled         ordered.Map[string, *Copy] // the copies that each scan advances
	receipts          ordered.Map[string, []byte]
	emptyReceiptTimes ordered.Map[string, time.Duration]
	orphans           ordered.Map[*Copy, struct{}]
	absenceCause      absenceCause // causeDamaged if the disk had lost records at start
	hasStartedEmpty   bool         // the disk had no copy at start
	peers             ordered.Map[mesh.NodeID, *peer]
	quotas
	survey       survey
	releaseTimes [mesh.ProtocolCount]releaseTime
	offerCount   uint64                       // the latest Copy.offerIndex
	trialTimes   map[refusalKey]time.Duration // when a drone that has refused a repair may get the next
}

// Get returns the copy of the item id, or nil.
func (t *copyTable) Get(id string) *Copy { return t.copies.Get(id) }

// GetCopyCount returns the number of copies.
func (t *copyTable) GetCopyCount() int { return t.copies.Len() }

// GetUnconfirmedCount returns the number of copies that await a holder's answer or are surplus.
func (t *copyTable) GetUnconfirmedCount() int { return t.unsettled.Len() }

// GetStoredBytes returns the bytes that the copies count against the capacity.
func (t *copyTable) GetStoredBytes() int64 { return t.usage.totalBytes + t.attachmentUsage.totalBytes }

// rememberReceipt ignores an empty receipt, by which a destination only says that it does not know the
// item. With another disk it may know it again.
func (t *copyTable) rememberReceipt(id string, receipt []byte) {
	if len(receipt) == 0 {
		return
	}
	t.receipts.Set(id, append([]byte{}, receipt...))
	t.receipts.Trim(maxReceipts, nil)
}

// noteEmptyReceipt makes this drone refuse offers of the item id for emptyReceiptLifetime, if receipt is empty. An offer that the
// release has overtaken would otherwise bring the item back, and could do so in each further round.
func (t *copyTable) noteEmptyReceipt(id string, receipt []byte) {
	if len(receipt) == 0 {
		t.emptyReceiptTimes.Set(id, t.config.Environment.Clock.Now())
		t.emptyReceiptTimes.Trim(maxReceipts, nil)
	}
}

func (t *copyTable) hasRecentEmptyReceipt(id string) bool {
	return t.emptyReceiptTimes.Has(id) && t.config.Environment.Clock.Now()-t.emptyReceiptTimes.Get(id) < emptyReceiptLifetime
}

// forwardReceipt passes the receipt of c to its holders other than source. It travels through the primary.
func (t *copyTable) forwardReceipt(c *Copy, receipt []byte, source mesh.NodeID) {
	t.recordRelease(c)
	for _, h := range c.holders {
		if h.ID != source {
			t.sendRelease(h.ID, t.getSignalClass(c, h.ID, c.Class), c.ID, receipt)
		}
	}
}

func (t *copyTable) hasOwner(protocol mesh.Protocol) bool {
	return protocol < mesh.ProtocolCount && t.owners[protocol] != nil
}
