// Package zerorun finds the runs of zero bytes that a power loss, a bad sector or an interrupted copy leaves in a
// file, and the runs of 0xff that erased flash memory reads as. Most image and video decoders accept such bytes without an error.
package zerorun

// SectorBytes is the smallest unit of a storage device, and so the length of the shortest Run.
const SectorBytes = 512

// Run is the range of offsets [Start, End). The bytes before and after it differ from its own.
type Run struct {
	Start, End int64
	// IsErased is set if the bytes are 0xff. Unlike zeros, those also are a saturated sample, or an encoder's filler.
	IsErased bool
}

// IsSectorAligned reports whether the run starts at a sector boundary, and ends at one or at dataEnd. That tells
// lost sectors from the black areas of a picture.
func (r Run) IsSectorAligned(dataEnd int64) bool {
	const maxAdjacentZeroCount = 2 // the data next to a lost sector may be zero by chance
	return (r.Start+maxAdjacentZeroCount)%SectorBytes <= maxAdjacentZeroCount && (r.End%SectorBytes <= maxAdjacentZeroCount || r.End >= dataEnd)
}

// Finder is an io.WriteCloser that passes each Run in the written bytes to OnRun.
type Finder struct {
	OnRun func(Run)

	// current ends at the offset of the next byte. It is empty unless the latest byte was zero or 0xff.
	current Run
}

// Write never fails.
func (f *Finder) Write(data []byte) (int, error) {
	for index := 0; index < len(data); {
		start, value := index, data[index]
		if value != 0 && value != 0xff {
			for index < len(data) && data[index] != 0 && data[index] != 0xff {
				index++
			}
			f.startRun(f.current.End + int64(index-start))
			continue
		}
		for index < len(data) && data[index] == value {
			index++
		}
		if f.current.IsErased != (value != 0) {
			f.startRun(f.current.End)
		}
		f.current.End, f.current.IsErased = f.current.End+int64(index-start), value != 0
	}
	return len(data), nil
}

// Close reports a run that reaches the end of the data. It never fails.
func (f *Finder) Close() error {
	f.startRun(f.current.End)
	return nil
}

func (f *Finder) startRun(offset int64) {
	if f.current.End-f.current.Start >= SectorBytes {
		f.OnRun(f.current)
	}
	f.current = Run{Start: offset, End: offset}
}

// FindRuns returns the runs within file[start:end], by their offsets in file.
func FindRuns(file []byte, start, end int) (runs []Run) {
	finder := Finder{OnRun: func(run Run) { runs = append(runs, run) }, current: Run{Start: int64(start), End: int64(start)}}
	_, _ = finder.Write(file[start:end])
	_ = finder.Close()
	return runs
}
