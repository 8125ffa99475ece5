package wal

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/files"
)

const (
	segmentExtension = ".segment"
	// newSegmentName is the name of a segment during its preallocation, so a short segment is always damage.
	newSegmentName = "segment.new"
	// initialSegmentCount segments are preallocated at the start, which is enough for a drone's peak load.
	initialSegmentCount = 6
	// ReserveSegmentCount spare segments are used only on a full disk, for deletions and compaction.
	ReserveSegmentCount = 2
	// maxSpareSegmentCount bounds the spare segments that are kept for reuse.
	maxSpareSegmentCount = 8
)

// segment is one file of the log.
type segment struct {
	segmentHeader
	name       string
	file       files.File
	sizeBytes  int64
	tail       int64  // offset of the next frame
	checksum   uint32 // of the bytes before tail
	frameCount uint64
	items      []*Item // in write order; nil where an item is no longer live here
	liveCount  int
	// isDamaged makes compaction empty the segment at once, and then remove its file.
	isDamaged bool
	isPinned  bool // see pin
}

// zeroPage is the unit of preallocation. Writing whole pages one at a time keeps the page cache from
// using large folios, each of which a later small write would dirty in full.
var zeroPage [4096]byte

// createFile creates the file and fills it with zeros, so that later syncs change no file system
// metadata. On an error it removes the file.
func (s *segment) createFile(fileSystem files.System, headerBlock []byte) (err error) {
	s.file, err = fileSystem.Open(newSegmentName)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < s.sizeBytes && err == nil; offset += int64(len(zeroPage)) {
		_, err = s.file.WriteAt(zeroPage[:min(int64(len(zeroPage)), s.sizeBytes-offset)], offset)
	}
	if err == nil {
		err = files.WriteAndSync(s.file, headerBlock, 0)
	}
	if err == nil {
		err = fileSystem.Rename(newSegmentName, s.name)
	}
	if err != nil {
		return errors.Join(err, s.file.Close(), fileSystem.Remove(newSegmentName))
	}
	err = fileSystem.Sync()
	if err != nil {
		return errors.Join(err, s.removeFile(fileSystem))
	}
	return nil
}

func (s *segment) encodeHeaders() []byte {
	headers := make([]byte, bothHeadersBytes)
	s.encodeTo(headers)
	return headers
}

// resetContents leaves only the headers for the scrub to verify.
func (s *segment) resetContents() {
	s.items, s.tail, s.checksum = s.items[:0], bothHeadersBytes, computeChecksum(s.encodeHeaders())
}

func (s *segment) removeFile(fileSystem files.System) error {
	err := errors.Join(s.file.Close(), files.RemoveIfPresent(fileSystem, s.name))
	if s.isDamaged {
		err = errors.Join(err, fileSystem.Sync()) // or a power loss restores the file, and its loss is reported again
	}
	return err
}

func (s *segment) addItem(added *Item) {
	added.segment, added.position, s.items = s, len(s.items), append(s.items, added)
	s.liveCount++
}

func (s *segment) removeItem(removed *Item) {
	removed.segment, s.items[removed.position] = nil, nil
	s.liveCount--
}

// segmentSet holds the files of a Log.
type segmentSet struct {
	config    Config
	active    []*segment // in ascending sequence; the last one is the head
	pinned    []*segment // retired, except for their pins
	spares    []*segment // in ascending size
	discarded []*segment // to be removed
	// nextSequence and nextFileNumber are above every sequence and file number on disk.
	nextSequence, nextFileNumber uint64
	isDiskFull                   bool
	hasGrowthFailed              bool // the latest creation of a segment had an error other than a lack of space
	// lacksLargeSegment is set if the disk had no space for a segment above the usual size, until RetryLargeSegment.
	lacksLargeSegment bool
}

// LacksLargeSegment reports whether a commit that needs a segment above the usual size has to wait.
func (s *segmentSet) LacksLargeSegment() bool { return s.lacksLargeSegment }

// RetryLargeSegment ends LacksLargeSegment.
func (s *segmentSet) RetryLargeSegment() { s.lacksLargeSegment = false }

func (s *segmentSet) isOversized(requiredBytes int64) bool {
	return s.getFirstFrameOffset()+requiredBytes > s.config.SegmentBytes
}

// encodeHeaderBlock returns the bytes of target before its first frame.
func (s *segmentSet) encodeHeaderBlock(target *segment) []byte {
	return files.PadToBlock(target.encodeHeaders(), 0, s.config.BlockBytes)
}

func (s *segmentSet) writeHeaders(target *segment) error {
	return files.WriteAndSync(target.file, s.encodeHeaderBlock(target), 0)
}

// IsDiskFull reports whether the log needs a segment that it could not create. It then uses its reserve.
func (s *segmentSet) IsDiskFull() bool { return s.isDiskFull }

// IsGrowthFailing reports whether the cause of IsDiskFull is an I/O error, and not a lack of space.
func (s *segmentSet) IsGrowthFailing() bool { return s.isDiskFull && s.hasGrowthFailed }

// GetFileBytes returns the size of the segment files, including garbage and spare segments.
func (s *segmentSet) GetFileBytes() int64 {
	return sumSizes(s.pinned) + sumSizes(s.active) + sumSizes(s.spares) + sumSizes(s.discarded) + s.alignToBlock(watermarkBytes)
}

func sumSizes(segments []*segment) (sizeBytes int64) {
	for _, current := range segments {
		sizeBytes += current.sizeBytes
	}
	return sizeBytes
}

// ReleaseSpare gives the space of a spare segment beyond the reserve back to the disk. If there is none, the
// log compacts as on a full disk until there is.
func (s *segmentSet) ReleaseSpare() {
	if len(s.spares) > ReserveSegmentCount {
		s.discardLargestSpare()
	} else {
		s.isDiskFull, s.hasGrowthFailed = true, false
	}
}

func (s *segmentSet) alignToBlock(sizeBytes int64) int64 {
	return files.AlignUp(sizeBytes, s.config.BlockBytes)
}

func (s *segmentSet) getFirstFrameOffset() int64 { return s.alignToBlock(bothHeadersBytes) }

func (s *segmentSet) getHead() *segment {
	if len(s.active) == 0 {
		return nil
	}
	return s.active[len(s.active)-1]
}

// findSegment returns the head if it has space for requiredBytes, or else the smallest suitable spare, or nil.
func (s *segmentSet) findSegment(requiredBytes int64) *segment {
	if head := s.getHead(); head != nil && head.version == FormatVersion && !head.isDamaged && head.tail+requiredBytes <= head.sizeBytes {
		return head
	}
	if len(s.spares) > ReserveSegmentCount || s.isDiskFull {
		for _, spare := range s.spares {
			if s.getFirstFrameOffset()+requiredBytes <= spare.sizeBytes {
				return spare
			}
		}
	}
	return nil
}

func (s *segmentSet) activateSegment(spare *segment) {
	s.spares = slices.DeleteFunc(s.spares, func(candidate *segment) bool { return candidate == spare })
	s.active = append(s.active, spare)
	spare.version, spare.sequence = FormatVersion, s.nextSequence
	s.nextSequence++
	_, err := io.ReadFull(s.config.Entropy, spare.salt[:])
	if err != nil {
		panic("store: Config.Entropy failed: " + err.Error())
	}
	headerBlock := s.encodeHeaderBlock(spare)
	spare.tail, spare.checksum, spare.frameCount = int64(len(headerBlock)), computeChecksum(headerBlock), 0
}

// getOldestNeeded returns the oldest segment with a live item that is not pinned, or else the head. Earlier segments
// may be retired. Retiring strictly in order means that a deletion outlives the values it hides.
func (s *segmentSet) getOldestNeeded() *segment {
	for _, candidate := range s.active {
		if candidate.liveCount > 0 && !candidate.isPinned {
			return candidate
		}
	}
	return s.getHead()
}

// retireSegments makes spares of the segments before oldestSequence, once a synced frame names it.
func (s *segmentSet) retireSegments(oldestSequence uint64) {
	for len(s.active) > 1 && s.active[0].sequence < oldestSequence {
		if s.active[0].isPinned {
			s.pinned = append(s.pinned, s.active[0])
		} else {
			s.addSpare(s.active[0])
		}
		s.active = s.active[1:]
	}
}

func (s *segmentSet) addSpare(spare *segment) {
	if spare.isDamaged {
		s.discarded = append(s.discarded, spare)
		return
	}
	spare.isPinned = false
	spare.resetContents()
	s.spares = append(s.spares, spare)
	slices.SortStableFunc(s.spares, func(a, b *segment) int { return cmp.Compare(a.sizeBytes, b.sizeBytes) })
	if len(s.spares) > ReserveSegmentCount {
		s.isDiskFull = false
	}
}

// planGrowth returns a job that adds a spare segment with space for requiredBytes. If it fails, IsDiskFull
// holds, or at first only LacksLargeSegment.
func (s *segmentSet) planGrowth(requiredBytes int64) *Job {
	added := &segment{
		segmentHeader: segmentHeader{version: FormatVersion}, name: files.FormatName(s.nextFileNumber, segmentExtension),
		sizeBytes: max(s.config.SegmentBytes, s.getFirstFrameOffset()+requiredBytes),
	}
	s.nextFileNumber++
	run := func() error {
		// Filling the disk in vain would make the archive's writes fail meanwhile.
		freeBytes, err := s.config.FileSystem.GetFreeBytes()
		if err == nil && freeBytes < added.sizeBytes {
			return files.ErrNoSpace
		}
		return added.createFile(s.config.FileSystem, s.encodeHeaderBlock(added))
	}
	return &Job{Run: run, Complete: func(err error) {
		s.hasGrowthFailed = err != nil && !files.IsDiskFull(s.config.FileSystem, err)
		switch {
		case err == nil:
			s.config.Counters["store_segments_created"]++
			s.addSpare(added)
		case s.isOversized(requiredBytes) && !s.hasGrowthFailed && !s.lacksLargeSegment:
			s.lacksLargeSegment = true
		case !s.isDiskFull:
			s.config.Counters["store_disk_full"]++
			s.config.Logger.Warn("cannot add a segment; the store refuses new data", "error", err)
			s.isDiskFull = true
		}
	}}
}

// PlanProbe returns a job that tests whether a full disk has space again. It returns nil, and ends IsDiskFull, if
// the log has enough spares and lacked only a larger one.
func (s *segmentSet) PlanProbe() *Job {
	s.isDiskFull = len(s.spares) <= ReserveSegmentCount
	if !s.isDiskFull {
		return nil
	}
	return s.planGrowth(0)
}

// PlanSpareRemoval returns a job that removes a segment without live items, even one of the reserve, or nil.
func (s *segmentSet) PlanSpareRemoval() *Job {
	if len(s.discarded) == 0 && len(s.spares) > 0 {
		s.discardLargestSpare()
	}
	return s.planRemoval()
}

func (s *segmentSet) discardLargestSpare() {
	last := len(s.spares) - 1
	s.spares, s.discarded = s.spares[:last], append(s.discarded, s.spares[last])
}

// planRemoval returns a job that removes a discarded segment, or nil.
func (s *segmentSet) planRemoval() *Job {
	if len(s.spares) > maxSpareSegmentCount {
		s.ReleaseSpare()
	}
	if len(s.discarded) == 0 {
		return nil
	}
	removed := s.discarded[0]
	s.discarded = s.discarded[1:]
	// If the head is lost, recovery takes retired segments for active ones. An older one must then not
	// return without removed, which may hold the deletions of its values.
	older := slices.DeleteFunc(slices.Clone(s.spares), func(spare *segment) bool { return spare.sequence == 0 || spare.sequence > removed.sequence })
	for _, spare := range older {
		spare.version, spare.sequence, spare.tail, spare.checksum = FormatVersion, 0, 0, 0
	}
	run := func() (err error) {
		for _, spare := range older {
			err = errors.Join(err, s.writeHeaders(spare))
		}
		return errors.Join(err, removed.removeFile(s.config.FileSystem))
	}
	return &Job{Run: run, Complete: func(err error) {
		for _, spare := range older {
			spare.resetContents()
		}
		if err != nil {
			s.config.Logger.Warn("cannot remove a segment", "error", err)
		}
	}}
}
