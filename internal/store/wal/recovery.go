package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// Recovery is a log that has been read but not yet changed.
type Recovery struct {
	log    *Log
	data   map[*segment][]byte
	frames map[*segment][]frame
	// badPageOffsets holds the pages that are permanently unreadable, and are zeros in data.
	badPageOffsets map[*segment][]int64
	// headerless files are damaged, or were never used by an earlier format.
	headerless []*segment
	// lostItems holds the items that damage has cost, of which later writes may have replaced some.
	lostItems                []*Item
	loss                     string
	hasCurrentFormat, isTorn bool
}

// Read decodes the segments of config.FileSystem that are still needed, and the headers of the others. It writes nothing.
func Read(config Config) (*Recovery, error) {
	r := &Recovery{log: &Log{segmentSet: segmentSet{config: config, nextSequence: 1}}, data: map[*segment][]byte{}, frames: map[*segment][]frame{}, badPageOffsets: map[*segment][]int64{}}
	names, err := config.FileSystem.List()
	for _, name := range names {
		if number, isSegment := files.ParseName(name, segmentExtension); isSegment && err == nil {
			r.log.nextFileNumber = number + 1
			err = r.openSegment(name)
		}
	}
	if err == nil {
		err = r.readNeeded()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// HasCurrentFormat reports whether the directory has been opened in the present format before.
func (r *Recovery) HasCurrentFormat() bool { return r.hasCurrentFormat }

// Close abandons the recovery.
func (r *Recovery) Close() error { return r.log.Close() }

// readHeader sets the header and the size of s from its file, whose first frame is at offset.
func (s *segment) readHeader(offset int64) (err error) {
	s.sizeBytes, err = s.file.GetSize()
	if err != nil {
		return err
	}
	data, badPageOffsets, readErr := files.ReadPrefix(s.file, offset+framePrefixBytes)
	s.isDamaged = len(badPageOffsets) > 0
	s.segmentHeader, err = decodeSegmentHeader(data)
	salt := [8]byte(data[offset:])
	if err != nil || readErr != nil || salt == s.salt {
		return cmp.Or(err, readErr)
	}
	// No value can lie at the offset of the first frame, so that frame is a third copy of the header. Until
	// the next write it is the only one with the new salt.
	data, _, err = files.ReadPrefix(s.file, min(s.sizeBytes, offset+getDirectoryEnd(data[offset:])))
	first, isIntact := decodeFrame(data, offset, formatVersion)
	if isIntact && first.index == 0 && first.sequence > s.sequence {
		s.segmentHeader = segmentHeader{formatVersion, first.sequence, salt}
	}
	return err
}

func (r *Recovery) openSegment(name string) error {
	l := r.log
	file, err := l.config.FileSystem.Open(name)
	if err != nil {
		return err
	}
	current := &segment{name: name, file: file}
	err = current.readHeader(l.getFirstFrameOffset())
	if err != nil {
		return errors.Join(fmt.Errorf("segment %s: %w", name, err), file.Close())
	}
	header := current.segmentHeader
	current.isDamaged = current.isDamaged || current.sizeBytes < l.config.SegmentBytes
	r.hasCurrentFormat = r.hasCurrentFormat || header.version == formatVersion
	if header.version == 0 {
		r.headerless = append(r.headerless, current)
	}
	if header.sequence == 0 {
		l.addSpare(current)
	} else {
		l.active, l.nextSequence = append(l.active, current), max(l.nextSequence, header.sequence+1)
	}
	return nil
}

// readNeeded reads the segments from the newest back to the oldest that a frame names as needed, and retires the rest.
func (r *Recovery) readNeeded() error {
	l := r.log
	slices.SortStableFunc(l.active, func(a, b *segment) int { return cmp.Compare(a.sequence, b.sequence) })
	var oldestSequence uint64
	for _, current := range slices.Backward(l.active) {
		if current.sequence < oldestSequence {
			break
		}
		data, badPageOffsets, err := files.ReadAll(current.file)
		if err != nil {
			return fmt.Errorf("segment %s: %w", current.name, err)
		}
		r.data[current], r.frames[current], r.badPageOffsets[current] = data, decodeFrames(data, current.segmentHeader), badPageOffsets
		current.isDamaged = current.isDamaged || len(badPageOffsets) > 0
		for _, decoded := range r.frames[current] {
			oldestSequence = max(oldestSequence, min(decoded.oldestSequence, current.sequence))
		}
	}
	l.retireSegments(oldestSequence)
	if oldestSequence > 0 && l.active[0].sequence > oldestSequence {
		r.reportLoss("the log file before %s is missing or damaged", l.active[0].name)
	}
	return nil
}

// Replay returns the log, without the archived items up to checkpoint, and a description of what damage has
// cost, or "". After an error the caller closes r.
//
// The last frame is applied only if it is wholly intact, because a crash may have torn it. In an earlier
// frame, a damaged value or directory makes its items entry.Lost.
func (r *Recovery) Replay(checkpoint uint64) (l *Log, loss string, err error) {
	l = r.log
	for _, current := range l.active {
		r.replaySegment(current, checkpoint)
	}
	r.checkCompleteness(checkpoint)
	l.lastFrameNumber = max(l.lastFrameNumber, checkpoint)
	for _, item := range l.table.Values() {
		item.Value = bytes.Clone(item.Value) // releases the contents of the file
	}
	err = r.repairFiles()
	for err == nil && len(l.active)+len(l.spares) < initialSegmentCount && !l.isDiskFull {
		job := l.planGrowth(0)
		job.Complete(job.Run())
	}
	return l, r.loss, err
}

func (r *Recovery) reportLoss(format string, arguments ...any) {
	r.loss = cmp.Or(r.loss, fmt.Sprintf(format, arguments...))
}

// replaySegment applies the frames of current and sets its tail.
func (r *Recovery) replaySegment(current *segment, checkpoint uint64) {
	l, frames, data := r.log, r.frames[current], r.data[current]
	if count := len(frames); count > 0 && current == l.getHead() && r.mayBeTorn(current, frames[count-1]) {
		l.config.Counters["store_torn_frames"]++
		frames, r.isTorn = frames[:count-1], true
	}
	current.tail = l.getFirstFrameOffset()
	for _, decoded := range frames {
		r.replayMissing(current, decoded, checkpoint)
		r.replayFrame(current, decoded, checkpoint)
		current.tail, current.frameCount = l.alignToBlock(decoded.end), decoded.index+1
		l.lastFrameNumber, l.lastInventory, l.isSealed = decoded.number, decoded.inventory, len(decoded.items) == 0
	}
	// With the header as it should be, the scrub finds a damaged copy.
	if len(data) >= bothHeadersBytes {
		current.encodeTo(data)
	}
	current.checksum, l.sweepSequence = computeChecksum(data[:min(current.tail, current.sizeBytes)]), current.sequence
}

// mayBeTorn reports whether a crash is the only known cause of damage to last, the last frame of head.
func (r *Recovery) mayBeTorn(head *segment, last frame) bool {
	return last.isDamaged && head.sizeBytes >= r.log.config.SegmentBytes && !r.hasBadPage(head, last.offset, last.end)
}

// hasBadPage reports whether a byte of current from start to before end is unreadable.
func (r *Recovery) hasBadPage(current *segment, start, end int64) bool {
	return slices.ContainsFunc(r.badPageOffsets[current], func(offset int64) bool { return offset < end && start < offset+files.PageBytes })
}

// replayMissing handles the frames before next whose directories are damaged.
func (r *Recovery) replayMissing(current *segment, next frame, checkpoint uint64) {
	missingCount, position := next.index, slices.Index(r.log.active, current)
	if last := r.log.lastFrameNumber; last > 0 {
		missingCount = max(next.number, last+1) - last - 1
	} else if position > 0 && r.log.active[position-1].version == formatVersion {
		missingCount += 2 // an unknown number: the previous segment has no intact frame
	}
	if missingCount == 0 {
		return
	}
	if missingCount > 1 {
		r.reportLoss("commits are missing in or before the log file %s", current.name)
	}
	holder := current
	if next.index == 0 && position > 0 {
		holder = r.log.active[position-1]
	}
	r.replayFrame(holder, next.decodePrevious(r.data[holder]), checkpoint)
}

func (r *Recovery) replayFrame(current *segment, decoded frame, checkpoint uint64) {
	if decoded.isDamaged {
		r.log.config.Counters["store_damaged_frames"]++
		current.isDamaged = true
	}
	for _, item := range decoded.items {
		if current.version < formatVersion {
			convertVersion2(item)
		} else if item.IsArchived && decoded.number <= checkpoint {
			item = &Item{Entry: entry.Entry{Key: item.Key, Kind: entry.Deletion}}
		}
		if decoded.isDamaged && item.Kind == entry.Lost {
			r.lostItems = append(r.lostItems, item)
		}
		r.log.applyItem(current, item)
	}
}

func (r *Recovery) checkCompleteness(checkpoint uint64) {
	l, head := r.log, r.log.getHead()
	lost := slices.DeleteFunc(r.lostItems, func(item *Item) bool { return item.segment == nil })
	if len(lost) > 0 {
		r.reportLoss("%d records of the log fail their checksum", len(lost))
	}
	if head != nil && head.sizeBytes < l.config.SegmentBytes {
		r.reportLoss("the log file %s is truncated", head.name)
	}
	if head != nil && r.hasBadPage(head, head.tail, head.tail+frameOverheadBytes) {
		r.reportLoss("the end of the log file %s is unreadable", head.name)
	}
	// A log whose files are all empty shows no format. The unused files of an earlier format have their full size.
	isEmptied := head == nil && len(l.spares) == 0
	if len(r.headerless) > 0 && (isEmptied || r.hasCurrentFormat && (head == nil || head.version == formatVersion)) {
		r.reportLoss("the log file %s has no intact header", r.headerless[0].name)
	}
	if l.lastFrameNumber < checkpoint {
		r.reportLoss("the log ends before the archive does")
		// The next frame does not follow the last one, so the segments up to here must go.
		l.lastInventory = nil
		if head != nil {
			head.isDamaged = true
		}
	}
}

// repairFiles makes the disk state what Replay has decided, so that no later recovery decides otherwise.
func (r *Recovery) repairFiles() (err error) {
	l, head := r.log, r.log.getHead()
	_ = l.config.FileSystem.Remove(newSegmentName) // It exists only after a crash.
	for _, spare := range r.headerless {
		if !spare.isDamaged {
			spare.version = formatVersion
			err = errors.Join(err, spare.writeHeaders())
		}
	}
	// The headers of a segment are written with the frame after its first, which may be in the next segment.
	for _, current := range l.active {
		if !current.isDamaged && (current == head || current.frameCount == 1) {
			err = errors.Join(err, current.repairHeaders())
		}
	}
	if r.isTorn {
		_, eraseErr := head.file.WriteAt(zeroPage[:framePrefixBytes], r.frames[head][len(r.frames[head])-1].offset)
		err = errors.Join(err, eraseErr)
	}
	// What a killed process left in the page cache is about to be treated as durable. Only the last
	// frame can be unsynced, because each commit begins after the sync of the previous one.
	if head != nil {
		err = errors.Join(err, head.file.Sync())
	}
	err = errors.Join(err, l.config.FileSystem.Sync())
	seal := l.PlanSeal(false)
	if seal != nil && err == nil {
		err = seal.Run()
		seal.Complete(err)
	}
	return err
}

// repairHeaders rewrites each copy of the header that a crash has torn, and does not touch an intact one.
func (s *segment) repairHeaders() error {
	var actual [bothHeadersBytes]byte
	expected := s.encodeHeaders()
	err := files.ReadPadded(s.file, actual[:], 0)
	for _, offset := range []int64{0, secondHeaderOffset} {
		if header := expected[offset:][:segmentHeaderBytes]; err == nil && !bytes.HasPrefix(actual[offset:], header) {
			err = files.WriteAndSync(s.file, header, offset)
		}
	}
	return err
}
