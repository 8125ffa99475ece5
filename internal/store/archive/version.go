package archive

import (
	"cmp"
	"slices"
	"sort"
)

// address locates a record: the number of its data file in the high half, and its offset in the low half.
// Later records have higher addresses.
type address uint64

func newAddress(fileNumber uint64, offset int64) address {
	return address(fileNumber<<32 | uint64(offset))
}

func (a address) getFileNumber() uint64 { return uint64(a >> 32) }

func (a address) getOffset() int64 { return int64(uint32(a)) }

// reference is one entry of an index.
type reference struct {
	key       string
	address   address
	sizeBytes int64
}

func (r reference) getExtent() extent {
	return extent{r.address.getOffset(), r.address.getOffset() + r.sizeBytes}
}

// extent is the byte range [start, end) of a file.
type extent struct{ start, end int64 }

// version is the contents of one manifest. It does not change once it is published.
type version struct {
	checkpoint uint64
	dataFiles  []dataFile  // by number
	indexes    []indexFile // by the addresses that they cover
}

func (v *version) clone() *version {
	return &version{v.checkpoint, slices.Clone(v.dataFiles), slices.Clone(v.indexes)}
}

// findDataFile returns the data file with number, or nil.
func (v *version) findDataFile(number uint64) *dataFile {
	position := sort.Search(len(v.dataFiles), func(position int) bool { return v.dataFiles[position].number >= number })
	if position == len(v.dataFiles) || v.dataFiles[position].number != number {
		return nil
	}
	return &v.dataFiles[position]
}

func (v *version) isLive(at address) bool {
	file := v.findDataFile(at.getFileNumber())
	return file != nil && file.isLive(at.getOffset())
}

// markDead adds the records of references to the dead extents of their files.
func (v *version) markDead(references []reference) {
	extentsByFile := map[uint64][]extent{}
	for _, dead := range references {
		number := dead.address.getFileNumber()
		extentsByFile[number] = append(extentsByFile[number], dead.getExtent())
	}
	for number, extents := range extentsByFile {
		v.findDataFile(number).markDead(extents...)
	}
}

// markDead adds live extents to f.dead. It does not modify the previous slice, which other versions share.
func (f *dataFile) markDead(extents ...extent) {
	sorted := slices.Concat(f.dead, extents)
	slices.SortFunc(sorted, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	f.dead, f.deadBytes = nil, 0
	for _, next := range sorted {
		f.deadBytes += next.end - next.start
		switch last := len(f.dead) - 1; {
		case next.start == next.end:
		case last >= 0 && f.dead[last].end == next.start:
			f.dead[last].end = next.end
		default:
			f.dead = append(f.dead, next)
		}
	}
}

func (f *dataFile) isLive(offset int64) bool {
	position := sort.Search(len(f.dead), func(position int) bool { return f.dead[position].end > offset })
	return position == len(f.dead) || f.dead[position].start > offset
}

func (f *dataFile) getLiveBytes() int64 { return f.sizeBytes - f.deadBytes }

// getLiveEnd returns the offset after the last live record.
func (f *dataFile) getLiveEnd() int64 {
	if last := len(f.dead) - 1; last >= 0 && f.dead[last].end == f.sizeBytes {
		return f.dead[last].start
	}
	return f.sizeBytes
}
