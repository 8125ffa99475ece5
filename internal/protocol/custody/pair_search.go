package custody

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// After hand-overs or restarts, no drone of one pair may know a drone of the other. So a primary now and then floods a sample of
// its items that may have another pair. A drone that answers counts as a lost partner of all of them, which leads to a merge.
const (
	pairSearchInterval = 40 * time.Second // on average; also the minimum age of a sampled copy
	maxSearchedCount   = 32
)

// pairSearch is the state of those floods.
type pairSearch struct {
	searchAt     time.Duration
	searchOffset int // of the next sample among the searched copies
}

func (t *copyTable) listSearchedCopies() (searched []*Copy) {
	for _, c := range t.copies.All() {
		if c.mayHaveOtherPair && c.IsConfirmed() && c.IsPrimary() && t.getNow()-c.createdAt >= pairSearchInterval {
			searched = append(searched, c)
		}
	}
	return searched
}

func (r *repairer) searchOtherPairs(now time.Duration) {
	if now < r.searchAt || r.config.FloodDrones == nil || r.isDraining {
		return
	}
	r.searchAt = now + pairSearchInterval/2
	searched := r.listSearchedCopies()
	if len(searched) == 0 {
		return
	}
	r.searchAt += time.Duration(r.config.Environment.Random.Int64N(int64(pairSearchInterval)))
	datagram := wire.Buffer{typePairSearch}
	for range min(len(searched), maxSearchedCount) {
		r.searchOffset = (r.searchOffset + 1) % len(searched)
		datagram = datagram.Text(searched[r.searchOffset].ID)
	}
	r.countEvent("custody_pair_searches")
	r.config.FloodDrones(mesh.ProtocolCustody, mesh.ClassBackground, datagram)
}

func (t *copyTable) handlePairSearch(origin mesh.NodeID, reader *wire.Reader) {
	for reader.More() && reader.Err() == nil {
		if c := t.copies.Get(reader.Text()); c != nil && c.IsPrimary() && c.partner.ID != origin {
			t.sendDatagram(origin, mesh.ClassBackground, t.scratch[:0].Byte(typePairFound))
			return
		}
	}
}

func (t *copyTable) handlePairFound(origin mesh.NodeID) {
	for _, c := range t.listSearchedCopies() {
		if c.partner.ID != origin {
			c.addLostPartner(origin)
		}
	}
}
