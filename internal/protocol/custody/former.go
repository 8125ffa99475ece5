package custody

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A drone that was replaced for its silence may still have its copy, and behind a partition it repairs the item on its
// own. One state suffices to unite two such sets: the holders of the lower assignment become surplus. So a drone
// remembers the former holders of each copy, and queries them when they are reachable.
//
// After drains or restarts, no drone of one set may know a drone of the other. So a primary also floods a sample of
// its items that may have another set. A drone that answers counts as a former holder of all of them.
const (
	maxFormerHolders = 4
	// The interval of the floods doubles up to maxSearchInterval, until more drones become reachable.
	minSearchInterval, maxSearchInterval = 40 * time.Second, 10 * time.Minute
	maxSearchedCount                     = 32
)

func (c *Copy) addFormerHolder(id mesh.NodeID) {
	if id != c.self && !slices.Contains(c.formerHolders, id) {
		c.formerHolders = append(c.formerHolders[max(len(c.formerHolders)+1-maxFormerHolders, 0):], id)
	}
}

func (c *Copy) forgetFormerHolder(id mesh.NodeID) {
	c.formerHolders = slices.DeleteFunc(c.formerHolders, func(other mesh.NodeID) bool { return other == id })
}

// notifyFormerHolders sends the state of c to its reachable former holders, and returns their number.
func (t *copyTable) notifyFormerHolders(c *Copy, flags stateFlags) (sentCount int) {
	for _, id := range c.formerHolders {
		if t.config.Topology.IsReachable(id) {
			t.sendState(id, c.getDistantClass(), c, flags)
			sentCount++
		}
	}
	if sentCount > 0 {
		c.formerQueryAt = t.getNow() + verifyMinInterval
	}
	return sentCount
}

// search is the state of the floods.
type search struct {
	searchedAt     time.Duration
	interval       time.Duration
	offset         int // of the next sample among the searched copies
	reachableCount int
}

func (t *copyTable) listSearchedCopies() (searched []*Copy) {
	for _, c := range t.copies.All() {
		if c.mayHaveOtherSet && c.IsConfirmed() && c.IsPrimary() && t.getNow()-c.createdAt >= minSearchInterval {
			searched = append(searched, c)
		}
	}
	return searched
}

// searchOtherSets floods the next sample if it is due.
func (r *repairer) searchOtherSets(now time.Duration) {
	s := &r.search
	if now < s.searchedAt+minSearchInterval/2 || r.isDraining {
		return
	}
	searched := r.listSearchedCopies()
	if len(searched) == 0 {
		s.searchedAt, s.interval = now, 0
		return
	}
	reachableCount := len(r.config.Topology.ListReachableDrones())
	if reachableCount > s.reachableCount {
		s.interval = time.Duration(r.config.Environment.Random.Int64N(int64(minSearchInterval)))
	}
	if s.reachableCount = reachableCount; now < s.searchedAt+s.interval+r.config.Environment.Deferral {
		return
	}
	s.searchedAt, s.interval = now, min(max(2*s.interval, minSearchInterval), maxSearchInterval)
	sampleCount := min(len(searched), maxSearchedCount)
	record := wire.Buffer{typeSearch}.Size(sampleCount)
	for range sampleCount {
		s.offset = (s.offset + 1) % len(searched)
		record = record.Text(searched[s.offset].ID)
	}
	r.countEvent("custody_searches")
	r.config.Topology.FloodDrones(mesh.ProtocolCustody, mesh.ClassBackground, record)
}

func (t *copyTable) handleSearch(origin mesh.NodeID, reader *wire.Reader) {
	isFound := false
	for range reader.Count(maxSearchedCount) {
		c := t.copies.Get(reader.Text())
		isFound = isFound || c != nil && c.IsPrimary() && !c.assignment.hasDrone(origin)
	}
	if isFound {
		t.sendRecord(origin, mesh.ClassBackground, t.scratch[:0].Byte(typeFound))
	}
}

func (t *copyTable) handleFound(origin mesh.NodeID) {
	for _, c := range t.listSearchedCopies() {
		if !c.assignment.hasDrone(origin) {
			c.addFormerHolder(origin)
		}
	}
}
