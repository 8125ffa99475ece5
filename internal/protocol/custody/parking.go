package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A parked item that is dropped is sent again, so these limits cost only time.
const (
	maxParkedBytes = 4 << 20
	parkingTimeout = 5 * time.Second
)

// parking holds, in memory, the items that overtook a predecessor. A sender may thus have many items of
// one sequence in flight, and still no drone keeps one whose predecessor may exist nowhere.
type parking struct {
	byPredecessor ordered.Map[string, *parkedItems]
	totalBytes    int
}

type parkedItems struct {
	callbacks []func()
	sizeBytes int
	expiresAt time.Duration
}

// AwaitPredecessors reports whether this drone lacks one of item.Predecessors. If so, it calls retry when
// that one arrives, unless that takes too long.
func (r *replicator) AwaitPredecessors(item *Item, retry func()) bool {
	index := slices.IndexFunc(item.Predecessors, func(id string) bool { return !r.copies.Has(id) && !r.receipts.Has(id) })
	if index < 0 || r.copies.Has(item.ID) {
		return false
	}
	r.countEvent("custody_parked")
	p, sizeBytes := &r.parking, int(getChargeBytes(item, len(item.Body)))
	if p.totalBytes+sizeBytes <= maxParkedBytes {
		parked := p.byPredecessor.Get(item.Predecessors[index])
		if parked == nil {
			parked = &parkedItems{expiresAt: r.getNow() + parkingTimeout}
			p.byPredecessor.Set(item.Predecessors[index], parked)
		}
		parked.callbacks, parked.sizeBytes = append(parked.callbacks, retry), parked.sizeBytes+sizeBytes
		p.totalBytes += sizeBytes
	}
	return true
}

// resumeSuccessors retries the items that wait for the item id.
func (p *parking) resumeSuccessors(id string) {
	if parked := p.byPredecessor.Get(id); parked != nil {
		p.removeItems(id, parked)
		for _, retry := range parked.callbacks {
			retry()
		}
	}
}

func (p *parking) removeExpired(now time.Duration) {
	for id, parked := range p.byPredecessor.All() {
		if parked.expiresAt > now {
			return
		}
		p.removeItems(id, parked)
	}
}

func (p *parking) removeItems(id string, parked *parkedItems) {
	p.byPredecessor.Delete(id)
	p.totalBytes -= parked.sizeBytes
}

// appendPredecessors appends the IDs of the predecessors that are still provisional, and an empty one.
func (c *Copy) appendPredecessors(buffer wire.Buffer) wire.Buffer {
	for _, predecessor := range c.predecessors {
		if predecessor.isProvisional() {
			buffer = buffer.Text(predecessor.ID)
		}
	}
	return buffer.Text("")
}

func readPredecessors(reader *wire.Reader) (ids []string) {
	for id := reader.Text(); id != ""; id = reader.Text() {
		ids = append(ids, id)
	}
	if len(ids) > MaxPredecessors {
		reader.Fail()
	}
	return ids
}
