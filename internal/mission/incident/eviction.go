package incident

import (
	"context"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/store"
)

// A command post evicts the entries of its older findings to pages on disk, which each start writes anew. A transaction
// restores an entry before it uses that finding, and a query reads the pages.
const (
	maxResidentCount = 64 * pageEntryCount // of the entries that can be evicted
	evictionInterval = 4 * pageEntryCount  // the growth of the index between two evictions
	// pageWriteTimeout bounds how long a stalled disk delays the log. The entries then stay in memory.
	pageWriteTimeout = time.Second
	bucketCount      = 1 << 12
	// roundingMarginM exceeds the error of a float32 coordinate within 8,000 km of the origin.
	roundingMarginM = 1
)

// isEvictable excludes every entry that the alerts, the overview or the care of assignees needs, apart from Totals.
func (e *entry) isEvictable() bool {
	return e.kind == KindSurvivor && !e.isOwn && e.readers == nil && e.actionID == "" && e.assigneeAddress == "" && len(e.assignees) == 0 && !e.isEndUnannounced
}

// entryLocation is the number of entries that were evicted before one.
type entryLocation uint32

func (l entryLocation) getPageNumber() int { return int(l / pageEntryCount) }

func (l entryLocation) getSlot() int { return int(l % pageEntryCount) }

// locationTable is a hash table that keeps a value in place of each key, and may have several equal ones.
type locationTable[Value any] [][]locatedValue[Value]

type locatedValue[Value any] struct {
	value    Value
	location entryLocation
}

// addValue drops the restored entries of a full bucket. A bucket grows in small steps, since its spare capacity is most of the cost.
func (t *locationTable[Value]) addValue(hash uint64, added locatedValue[Value], x *evictedIndex) {
	if *t == nil {
		*t = make(locationTable[Value], bucketCount)
	}
	bucket := (*t)[hash%bucketCount]
	if len(bucket) == cap(bucket) {
		bucket = slices.DeleteFunc(bucket, func(other locatedValue[Value]) bool { return x.isRestored(other.location) })
		bucket = append(make([]locatedValue[Value], 0, len(bucket)+len(bucket)/8+2), bucket...)
	}
	(*t)[hash%bucketCount] = append(bucket, added)
}

func (t *locationTable[Value]) findLocations(hash uint64, matches func(Value) bool, x *evictedIndex) (locations []entryLocation) {
	if *t == nil {
		return nil
	}
	for _, candidate := range (*t)[hash%bucketCount] {
		if matches(candidate.value) && !x.isRestored(candidate.location) {
			locations = append(locations, candidate.location)
		}
	}
	return locations
}

// evictedIndex finds the evicted entries by key and by location, without the disk.
type evictedIndex struct {
	pages  []*indexPage
	keys   locationTable[[2]uint32]  // the halves of the hash of an ID, a key or a group key
	people locationTable[[3]float32] // the fields of a groundPoint, by the hash of its cell
}

var hashSeed = maphash.MakeSeed()

func hashKey(key string) (hash uint64, halves [2]uint32) {
	hash = maphash.String(hashSeed, key)
	return hash, [2]uint32{uint32(hash), uint32(hash >> 32)}
}

func (x *evictedIndex) isRestored(location entryLocation) bool {
	return x.pages[location.getPageNumber()].isRestored[location.getSlot()]
}

func (x *evictedIndex) findByKey(key string) []entryLocation {
	hash, halves := hashKey(key)
	return x.keys.findLocations(hash, func(other [2]uint32) bool { return other == halves }, x)
}

// findByPerson returns at least the entries that have a person in cell who can match point.
func (x *evictedIndex) findByPerson(cell gridCell, point groundPoint) []entryLocation {
	return x.people.findLocations(maphash.Comparable(hashSeed, cell), func(other [3]float32) bool {
		return point.Distance(geo.Point{X: float64(other[0]), Y: float64(other[1])}) <= thermal.GetMatchDistance(point.uncertaintyM, float64(other[2]))+roundingMarginM
	}, x)
}

// evictEntries replaces pageEntryCount entries by the next page.
func (x *index) evictEntries(entries []*entry) {
	evicted, page := &x.evicted, &indexPage{number: len(x.evicted.pages)}
	evicted.pages = append(evicted.pages, page)
	for slot, e := range entries {
		location := entryLocation(page.number*pageEntryCount + slot)
		for _, key := range slices.Concat([]string{e.id}, e.keys, e.groupKeys) {
			hash, halves := hashKey(key)
			evicted.keys.addValue(hash, locatedValue[[2]uint32]{halves, location}, evicted)
		}
		for _, person := range e.people {
			fields := [3]float32{float32(person.X), float32(person.Y), float32(person.uncertaintyM)}
			evicted.people.addValue(maphash.Comparable(hashSeed, getMatchCell(person)), locatedValue[[3]float32]{fields, location}, evicted)
		}
		page.totals.addEntry(e, "")
		page.changeNumber = max(page.changeNumber, e.changeNumber)
		x.removeEntry(e.id)
		x.sizeBytes += e.sizeBytes // its record stays
	}
}

// evictEntries must not be called while a transaction holds a record. After a failed write the entries stay in
// memory, and the next attempt waits until the index has grown by half.
func (l *Log) evictEntries(ctx context.Context) {
	if len(l.index.entries) < max(maxResidentCount+evictionInterval, l.evictionThreshold) || !l.handheld.GetContact().IsCommandPost {
		return
	}
	entries := l.filterEntries(func(e *entry) bool { return e.isEvictable() && l.unwritten[e.id] == nil })
	count := max(0, len(entries)-maxResidentCount) / pageEntryCount * pageEntryCount
	slices.SortFunc(entries, func(a, b *entry) int { return compareByChange(b, a) })
	for batch := range slices.Chunk(entries[:count], pageReadCount*pageEntryCount) {
		if err := l.writePages(ctx, batch); err != nil {
			l.logger.Warn("the index of the findings stays in memory", "entry_count", len(l.index.entries), "error", err)
			l.evictionThreshold = len(l.index.entries) * 3 / 2
			return
		}
		l.mutex.Lock()
		for chunk := range slices.Chunk(batch, pageEntryCount) {
			l.index.evictEntries(chunk)
		}
		l.mutex.Unlock()
	}
	l.evictionThreshold = len(l.index.entries) + evictionInterval
}

func (l *Log) writePages(ctx context.Context, entries []*entry) error {
	ctx, cancel := context.WithTimeout(ctx, pageWriteTimeout)
	defer cancel()
	if err := l.enforceLimits(ctx); err != nil {
		return err
	}
	var writes []store.Operation
	for chunk := range slices.Chunk(entries, pageEntryCount) {
		writes = append(writes, newPageWrite(len(l.index.evicted.pages)+len(writes), chunk))
	}
	return l.handheld.WriteRecords(ctx, writes)
}

// findEntry is index.findEntry that also finds an evicted entry.
func (t *transaction) findEntry(key string) *entry {
	t.restoreEntries(t.log.index.evicted.findByKey(key))
	return t.log.index.findEntry(key)
}

// findGroup returns the entries that have key among their groupKeys.
func (t *transaction) findGroup(key string) []*entry {
	t.restoreEntries(t.log.index.evicted.findByKey(key))
	return t.log.index.groups[key]
}

func (t *transaction) restoreEntries(locations []entryLocation) {
	for _, location := range locations {
		if t.err == nil && !t.log.index.evicted.isRestored(location) {
			t.err = t.restoreEntry(location)
		}
	}
}

// restoreEntry moves an entry back into memory. No query sees a change, unless its record is lost.
func (t *transaction) restoreEntry(location entryLocation) error {
	l := t.log
	page := l.index.evicted.pages[location.getPageNumber()]
	updated := *page
	updated.isRestored[location.getSlot()], updated.totals = true, Totals{}
	var evicted entry
	err := l.visitPages(t.ctx, []*indexPage{page}, func(slot int, e *entry) {
		if slot == location.getSlot() {
			evicted = entry{id: strings.Clone(e.id), changeNumber: e.changeNumber, sizeBytes: e.sizeBytes}
		} else {
			updated.totals.addEntry(e, "")
		}
	})
	if err != nil {
		return err
	}
	records, err := l.readIncidents(t.ctx, []string{evicted.id})
	if err != nil {
		return err
	}
	l.mutex.Lock()
	l.index.evicted.pages[page.number], l.index.sizeBytes = &updated, l.index.sizeBytes-evicted.sizeBytes
	if records[0] == nil {
		l.index.changeCount++
	} else {
		restored := newEntry(records[0], t.self.ID, t.roster.Origin)
		restored.changeNumber = evicted.changeNumber
		l.index.linkEntry(restored)
		l.cacheRecord(records[0])
	}
	l.mutex.Unlock()
	if records[0] == nil {
		l.recordLoss(recordPrefix + evicted.id)
		l.deleteIncident(evicted.id)
	}
	return nil
}
