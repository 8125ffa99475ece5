package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const segmentNameFormat = "%08d.segment"

// segment is one file of the log.
type segment struct {
	segmentHeader
	name      string
	file      File
	sizeBytes int64
	tail      int64    // offset of the next frame
	entries   []*entry // in write order; an entry is live while its segment field points here
	liveCount int
}

// zeroPage is the unit of preallocation. Writing whole pages one at a time keeps the page cache from
// using large folios, each of which a later small write would dirty in full.
var zeroPage [4096]byte

// create creates the file and fills it with zeros, so that later syncs change no file system
// metadata. On an error it removes the file.
func (s *segment) create(fileSystem FileSystem) (err error) {
	if s.file, err = fileSystem.Open(s.name); err != nil {
		return err
	}
	for offset := int64(0); offset < s.sizeBytes && err == nil; offset += int64(len(zeroPage)) {
		_, err = s.file.WriteAt(zeroPage[:min(int64(len(zeroPage)), s.sizeBytes-offset)], offset)
	}
	if err == nil {
		err = errors.Join(s.file.Sync(), fileSystem.Sync())
	}
	if err != nil {
		return errors.Join(err, s.remove(fileSystem))
	}
	return nil
}

func (s *segment) remove(fileSystem FileSystem) error {
	return errors.Join(s.file.Close(), fileSystem.Remove(s.name))
}

func (s *segment) addEntry(added *entry) {
	s.entries = append(s.entries, added)
	s.liveCount++
}

func compareSizes(a, b *segment) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) }

// alignToBlock rounds sizeBytes up to whole blocks.
func (l *Log) alignToBlock(sizeBytes int64) int64 {
	return (sizeBytes + l.config.BlockBytes - 1) / l.config.BlockBytes * l.config.BlockBytes
}

// getFirstFrameOffset returns the offset of the first frame in a segment.
func (l *Log) getFirstFrameOffset() int64 {
	return l.alignToBlock(secondHeaderOffset + segmentHeaderBytes)
}

// getRequiredBytes returns the space that a frame with recordBytes needs. It includes space for one
// empty frame after it, with which the log can retire segments or seal its tail on a full disk.
func (l *Log) getRequiredBytes(recordBytes int64) int64 {
	emptyFrameBytes := l.alignToBlock(frameOverheadBytes)
	if recordBytes == 0 {
		return emptyFrameBytes
	}
	return l.alignToBlock(frameOverheadBytes+recordBytes) + emptyFrameBytes
}

// newSegment describes a file that has space for a frame with recordBytes. It does not create it.
func (l *Log) newSegment(recordBytes int64) *segment {
	l.nextFileNumber++
	return &segment{
		name:      fmt.Sprintf(segmentNameFormat, l.nextFileNumber-1),
		sizeBytes: max(l.config.SegmentBytes, l.getFirstFrameOffset()+l.getRequiredBytes(recordBytes)),
	}
}

// findSegment returns the head if it has space for a frame with recordBytes, or else the smallest
// suitable spare, or nil.
func (l *Log) findSegment(recordBytes int64) *segment {
	requiredBytes := l.getRequiredBytes(recordBytes)
	if head := l.getHead(); head != nil && head.tail+requiredBytes <= head.sizeBytes {
		return head
	}
	if len(l.spares) > reserveSegmentCount || l.isDiskFull {
		for _, spare := range l.spares {
			if l.getFirstFrameOffset()+requiredBytes <= spare.sizeBytes {
				return spare
			}
		}
	}
	return nil
}

func (l *Log) getHead() *segment {
	if len(l.active) == 0 {
		return nil
	}
	return l.active[len(l.active)-1]
}

// getOldestNeeded returns the oldest segment with a live record, or else the head. Earlier segments
// may be retired. Retiring strictly in order means that a deletion outlives the values it hides.
func (l *Log) getOldestNeeded() *segment {
	for _, candidate := range l.active {
		if candidate.liveCount > 0 {
			return candidate
		}
	}
	return l.getHead()
}

// retireSegments makes spares of the segments before oldestSequence, once a synced frame names it.
func (l *Log) retireSegments(oldestSequence uint64) {
	for len(l.active) > 1 && l.active[0].sequence < oldestSequence {
		l.addSpare(l.active[0])
		l.active = l.active[1:]
	}
}

func (l *Log) addSpare(spare *segment) {
	spare.entries = nil
	l.spares = append(l.spares, spare)
	slices.SortStableFunc(l.spares, compareSizes)
	if len(l.spares) > reserveSegmentCount {
		l.isDiskFull = false
	}
}

// getRelocationLimit returns how many bytes of the oldest segment's live records should move to the head
// with the next commit.
func (l *Log) getRelocationLimit() int64 {
	oldest, fullRateBytes := l.getOldestNeeded(), l.config.SegmentBytes/4
	if oldest == l.getHead() || l.isDiskFull && oldest.sequence > l.sweepSequence {
		return 0
	}
	slackSegmentCount := min(2+int64(len(l.index))/recordsPerSlackSegment, maxSlackSegmentCount)
	excessGarbageBytes := -l.liveBytes - slackSegmentCount*l.config.SegmentBytes
	for _, candidate := range l.active {
		if candidate.sequence >= oldest.sequence {
			excessGarbageBytes += candidate.tail
		}
	}
	switch {
	case l.isDiskFull || excessGarbageBytes > l.liveBytes:
		return fullRateBytes
	case excessGarbageBytes > l.liveBytes/backgroundGarbageDivisor && l.relocationDebtBytes == 0:
		return l.getBackgroundRateBytes()
	}
	return 0
}

func (l *Log) getBackgroundRateBytes() int64 { return l.config.SegmentBytes / backgroundRateDivisor }

// selectRelocations returns live records of the oldest segment, about limitBytes of them.
func (l *Log) selectRelocations(limitBytes int64) (records []record, recordBytes int64) {
	oldest := l.getOldestNeeded()
	for oldest.entries[0].segment != oldest {
		oldest.entries = oldest.entries[1:]
	}
	records = make([]record, 0, min(int64(oldest.liveCount), 1+limitBytes/recordOverheadBytes))
	for _, candidate := range oldest.entries {
		sizeBytes := getRecordBytes(candidate.key, candidate.length)
		if candidate.segment != oldest {
			continue
		}
		if len(records) > 0 && recordBytes+sizeBytes > limitBytes {
			break
		}
		records = append(records, record{Operation: Operation{Key: candidate.key}, source: candidate})
		recordBytes += sizeBytes
	}
	return records, recordBytes
}
