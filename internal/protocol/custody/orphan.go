package custody

import "github.com/vuhara/swarmnet/internal/store"

// An orphan is a recovered copy whose predecessor a damaged disk has lost. If its partner is intact and lacks
// it, it was never acknowledged, and its destination could wait for that predecessor forever. So an orphan is
// not repaired until its partner has answered.

// damageKey exists while there are orphans, so that a further restart finds them again.
const damageKey = "custody-damage"

// findOrphans is called at start with the deletions of the corrupt records, which it applies.
func (s *copyStore) findOrphans(deletions []store.Operation) {
	isDamaged := len(deletions) > 0 || s.config.Store.HasLostWrites()
	for record, err := range s.config.Store.Read(store.KeyRange{Prefix: damageKey, IsResidentOnly: true}) {
		isDamaged = isDamaged || err != nil || record.Key == damageKey
	}
	if !isDamaged {
		return
	}
	s.absenceCause = causeDamaged
	for _, c := range s.copies.All() {
		owner, isSequenceOwner := s.owners[c.Protocol].(SequenceOwner)
		for _, id := range c.Predecessors {
			if isSequenceOwner && !s.copies.Has(id) && owner.IsPredecessorAwaited(c, id) {
				s.orphans.Set(c, struct{}{})
			}
		}
	}
	marker := store.Operation{Key: damageKey, Delete: s.orphans.Len() == 0, UseReserve: true, StartsSync: true}
	s.config.Store.Write(nil, append(deletions, marker)...)
}

func (t *copyTable) resolveOrphan(c *Copy) {
	if t.orphans.Has(c) && t.orphans.Len() == 1 {
		t.config.Store.Write(nil, store.Operation{Key: damageKey, Delete: true})
	}
	t.orphans.Delete(c)
}

// dropOrphan drops orphan and the unconfirmed copies that depend on it, the latest first.
func (s *copyStore) dropOrphan(orphan *Copy) {
	successors := map[*Copy][]*Copy{}
	for _, c := range s.unsettled.All() {
		for _, predecessor := range c.predecessors {
			successors[predecessor] = append(successors[predecessor], c)
		}
	}
	var dropWithSuccessors func(*Copy)
	dropWithSuccessors = func(c *Copy) {
		for _, successor := range successors[c] {
			if !successor.isRemoved() {
				dropWithSuccessors(successor)
			}
		}
		s.countEvent("custody_orphans_dropped")
		s.dropCopy(c, nil)
	}
	dropWithSuccessors(orphan)
}
