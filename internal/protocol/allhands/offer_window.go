package allhands

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// offersPerPage fill about one batch. Two pages fit into a client's intake, which drops the rest.
	offersPerPage, maxPageBytes = 512, maxDeferredBytes * 3 / 8
	// pageTimeout exceeds the time between the receipts of the slowest intake.
	pageTimeout = 2*maxIntakeInterval + minOfferInterval
)

// offerWindow keeps a pass from running ahead of its client. A dropped offer would leave a gap, and the client can
// take no later entry of that sender until the next pass. See journal/bugs/bug-628-early-without-a-loss.md.
type offerWindow struct {
	offered    []*entry      // of this pass, without a receipt
	expiresAt  time.Duration // pageTimeout after the start of the pass, the latest receipt or the repetition
	isRepeated bool          // since the latest receipt
}

// sortOffers orders entries by priority and then by age. No entry counts as older than an earlier one of its sender, whose clock may
// have been set back: the client can take them only in their order.
func sortOffers(entries []*entry) {
	type offer struct {
		*entry
		sentAtMs int64
	}
	slices.SortStableFunc(entries, func(a, b *entry) int { return cmp.Compare(a.ID.Sequence, b.ID.Sequence) })
	offers, latestTimesMs := make([]offer, len(entries)), map[mesh.Peer]int64{}
	for index, e := range entries {
		sentAtMs := max(e.SentAt.UnixMilli(), latestTimesMs[e.ID.Sender], latestTimesMs[e.Predecessor.Sender])
		offers[index], latestTimesMs[e.ID.Sender] = offer{e, sentAtMs}, sentAtMs
	}
	slices.SortFunc(offers, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.sentAtMs, b.sentAtMs), cmp.Compare(a.ID.Sequence, b.ID.Sequence))
	})
	for index := range offers {
		entries[index] = offers[index].entry
	}
}

// countPageEntries returns how many of entries form a page.
func countPageEntries(entries []*entry) (count int) {
	for sizeBytes := 0; count < min(len(entries), offersPerPage) && sizeBytes < maxPageBytes; count++ {
		sizeBytes += len(entries[count].Data)
	}
	return count
}

// review reports whether the next page must wait, because more than one lacks its receipts. When those stop, it returns the oldest
// page once, to be offered again. If that brings none either, the pass goes on, because a later entry may be what the others wait for.
func (w *offerWindow) review(handheld mesh.NodeID, now time.Duration) (repeated []*entry, isFull bool) {
	previousCount := len(w.offered)
	w.offered = slices.DeleteFunc(w.offered, func(e *entry) bool { return e.isDeleted || !e.pending.Has(handheld) })
	if len(w.offered) < previousCount {
		w.expiresAt, w.isRepeated = now+pageTimeout, false
	}
	switch pageCount := countPageEntries(w.offered); {
	case pageCount == len(w.offered):
		return nil, false
	case now < w.expiresAt:
		return nil, true
	case !w.isRepeated:
		w.expiresAt, w.isRepeated = now+pageTimeout, true
		return w.offered[:pageCount], true
	}
	w.offered = nil
	return nil, false
}
