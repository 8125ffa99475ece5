// Package zerorun finds the runs of zero bytes that a power loss, a bad sector or an interrupted copy leaves in a
// file. Most image and video decoders accept such bytes without an error.
package zerorun

import "bytes"

// SectorBytes is the smallest unit of a storage device, and so the length of the shortest Run.
const SectorBytes = 512

// Run is the range of offsets [Start, End). The bytes before and after it are not zero.
type Run struct{ Start, End int64 }

// IsSectorAligned reports whether the run starts at a sector boundary, and ends at one or at dataEnd. That tells
// lost sectors from the black areas of a picture.
func (r Run) IsSectorAligned(dataEnd int64) bool {
	const maxAdjacentZeroCount = 2 // the data next to a lost sector may be zero by chance
	return (r.Start+maxAdjacentZeroCount)%SectorBytes <= maxAdjacentZeroCount && (r.End%SectorBytes <= maxAdjacentZeroCount || r.End >= dataEnd)
}

// Finder is an io.WriteCloser that passes each Run in the written bytes to OnRun.
type Finder struct {
	OnRun func(Run)

	// current ends at the offset of the next byte. It is empty unless the latest byte was zero.
	current Run
}

// Write never fails.
func (f *Finder) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		zeroCount := len(rest) - len(bytes.TrimLeft(rest, "\x00"))
		rest, f.current.End = rest[zeroCount:], f.current.End+int64(zeroCount)
		if len(rest) == 0 {
			break
		}
		nonzeroCount := bytes.IndexByte(rest, 0)
		if nonzeroCount < 0 {
			nonzeroCount = len(rest)
		}
		rest = rest[nonzeroCount:]
		f.startRun(f.current.End + int64(nonzeroCount))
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
	f.current = Run{offset, offset}
}

// FindRuns returns the runs within file[start:end], by their offsets in file.
func FindRuns(file []byte, start, end int) (runs []Run) {
	finder := Finder{OnRun: func(run Run) { runs = append(runs, run) }, current: Run{int64(start), int64(start)}}
	_, _ = finder.Write(file[start:end])
	_ = finder.Close()
	return runs
}
