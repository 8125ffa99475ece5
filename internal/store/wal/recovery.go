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

// Recovery is a log that has been read but not yet changed. It reads the medium, because the page cache keeps the
// data of a failed sync, which no later sync writes.
type Recovery struct {
	log    *Log
	data   map[*segment][]byte
	frames map[*segment][]frame
	// badPageOffsets holds the pages that are permanently unreadable, and are zeros in data.
	badPageOffsets map[*segment][]int64
	// headerless files are damaged, or were never used by an earlier format.
	headerless []*segment
	// lostItems holds the items that damage has cost, of which later writes may have replaced some.
	lostItems        []*Item
	loss             string
	hasArchiveFormat bool
	checkpoint       uint64 // of the archive
	// tornOffset is that of the head's last frame, if a crash may have torn it, or else 0. frames lacks it.
	tornOffset int64

	watermarkNumber, closedNumber           uint64
	isWatermarkIntact, isClosedNumberIntact bool
	// lastSequence is that of the segment of the latest replayed frame.
	lastSequence     uint64
	lastCommitNumber uint64 // of the latest replayed frame with items
	pins             []pin  // of the latest frame
	// retired holds the segments that are no longer needed, in ascending sequence.
	retired []*segment
	// released is nil unless the archive may lack items; see ListReleased.
	released map[string]ReleasedItem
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
	if slices.Contains(names, watermarkName) {
		r.watermarkNumber, r.isWatermarkIntact = readWatermark(config.FileSystem, 0)
		r.closedNumber, r.isClosedNumberIntact = readWatermark(config.FileSystem, watermarkBytes)
	}
	if err == nil {
		err = r.readNeeded()
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// HasArchiveFormat reports whether the directory has been opened in a format whose archive has manifests.
func (r *Recovery) HasArchiveFormat() bool { return r.hasArchiveFormat }

// Close abandons the recovery.
func (r *Recovery) Close() error { return r.log.Close() }

// readHeader sets the header and the size of s from file, whose first frame is at offset.
func (s *segment) readHeader(file files.File, offset int64) (err error) {
	s.sizeBytes, err = file.GetSize()
	if err != nil {
		return err
	}
	data, badPageOffsets, readErr := files.ReadPrefix(file, offset+framePrefixBytes)
	s.isDamaged = len(badPageOffsets) > 0
	s.segmentHeader, err = decodeSegmentHeader(data)
	salt := [8]byte(data[offset:])
	if err != nil || readErr != nil || salt == s.salt {
		return cmp.Or(err, readErr)
	}
	// No value can lie at the offset of the first frame, so that frame is a third copy of the header. Until
	// the next write it is the only one with the new salt.
	data, _, err = files.ReadPrefix(file, min(s.sizeBytes, offset+getDirectoryEnd(data[offset:])))
	for version := uint32(numberedVersion); version <= FormatVersion; version++ {
		first, isIntact := decodeFrame(data, offset, version)
		if isIntact && first.index == 0 && first.sequence > s.sequence {
			s.segmentHeader = segmentHeader{version, first.sequence, salt}
		}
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
	err = files.ReadUncached(l.config.FileSystem, name, func(file files.File) error { return current.readHeader(file, l.getFirstFrameOffset()) })
	if err != nil {
		return errors.Join(fmt.Errorf("segment %s: %w", name, err), file.Close())
	}
	header := current.segmentHeader
	current.isDamaged = current.isDamaged || current.sizeBytes < l.config.SegmentBytes
	r.hasArchiveFormat = r.hasArchiveFormat || header.version >= numberedVersion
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
	var oldestSequence, laterNumber uint64
	for _, current := range slices.Backward(l.active) {
		if current.sequence < oldestSequence {
			break
		}
		if err := r.readSegment(current); err != nil {
			return err
		}
		r.dropAbandoned(current, laterNumber)
		if frames := r.frames[current]; len(frames) > 0 {
			laterNumber = frames[0].number - frames[0].index
		}
		if frames := r.frames[current]; current == l.getHead() && len(frames) > 0 && r.mayBeTorn(current, frames[len(frames)-1]) {
			l.config.Counters["store_torn_frames"]++
			r.frames[current], r.tornOffset = frames[:len(frames)-1], frames[len(frames)-1].offset
		}
		if frames := r.frames[current]; len(frames) > 0 && oldestSequence == 0 {
			r.pins = frames[len(frames)-1].pins
		}
		for _, decoded := range r.frames[current] {
			oldestSequence = max(oldestSequence, min(decoded.oldestSequence, current.sequence))
		}
	}
	if err := r.readPinned(); err != nil {
		return err
	}
	r.retired = slices.DeleteFunc(slices.Clone(l.active), func(candidate *segment) bool { return candidate.sequence >= oldestSequence })
	l.retireSegments(oldestSequence)
	if oldestSequence > 0 && l.active[0].sequence > oldestSequence {
		r.reportLoss("the log file before %s is missing or damaged", l.active[0].name)
	}
	return nil
}

func (r *Recovery) readSegment(current *segment) error {
	data, badPageOffsets, err := files.ReadAllUncached(r.log.config.FileSystem, current.name)
	if err != nil {
		return fmt.Errorf("segment %s: %w", current.name, err)
	}
	r.data[current], r.frames[current], r.badPageOffsets[current] = data, decodeFrames(data, current.segmentHeader), badPageOffsets
	current.isDamaged = current.isDamaged || len(badPageOffsets) > 0
	return nil
}

// dropAbandoned removes the last frame of current if it has items, and a later segment starts with laterNumber again.
func (r *Recovery) dropAbandoned(current *segment, laterNumber uint64) {
	frames := r.frames[current]
	if last := len(frames) - 1; last >= 0 && laterNumber > 0 && frames[last].number == laterNumber && len(frames[last].items) > 0 {
		r.frames[current], current.isDamaged = frames[:last], true
	}
}

// Replay applies the frames in memory, and returns a description of what damage has cost, or "". It writes nothing.
// After an error the caller closes r.
//
// The last frame is applied only if it is wholly intact, because a crash may have torn it. In an earlier
// frame, a damaged value or directory makes its items entry.Lost.
func (r *Recovery) Replay(archive ArchiveState) (loss string, err error) {
	l, checkpoint := r.log, archive.Checkpoint
	err = r.compareArchive(archive)
	if err != nil {
		return "", err
	}
	r.replayPins(checkpoint)
	for _, current := range l.active {
		r.replaySegment(current, checkpoint)
	}
	r.checkCompleteness(checkpoint)
	if r.loss != "" && r.wasClosed() && l.lastFrameNumber > r.closedNumber+1 { // Close may leave a seal or a failed commit after closedNumber
		return "", ErrMixedBackup
	}
	r.checkpoint = checkpoint
	return r.loss, nil
}

// wasClosed reports whether the watermark file is that of a closed log.
func (r *Recovery) wasClosed() bool {
	return r.isWatermarkIntact && r.closedNumber >= max(r.watermarkNumber, 1)
}

// OpenLog follows Replay, and returns the log without the archived items up to the archive's checkpoint. Its writes erase
// the evidence of a loss and of an outdated archive, so the caller has first stored both results. After an error the caller closes r.
func (r *Recovery) OpenLog() (l *Log, err error) {
	l = r.log
	l.watermark = openWatermark(l.config, r.isWatermarkIntact)
	l.watermark.number = r.lastCommitNumber
	if r.closedNumber > 0 || r.isWatermarkIntact && !r.isClosedNumberIntact {
		l.watermark.clearClosedNumber()
	}
	if r.isBelowWatermark() {
		err = l.watermark.lowerTo(0)
	}
	l.lastFrameNumber = max(l.lastFrameNumber, r.checkpoint)
	for _, item := range l.table.Values() {
		item.Value = bytes.Clone(item.Value) // releases the contents of the file
	}
	err = errors.Join(err, r.repairFiles())
	if err == nil && r.watermarkNumber < r.lastCommitNumber {
		l.watermark.raiseTo(r.lastCommitNumber)
		l.isWatermarkUnsynced = true
	}
	// A missing reserve shows that the disk was full. Only a new file shows whether it still is, since the free space ignores inodes and quotas.
	for err == nil && (len(l.active)+len(l.spares) < initialSegmentCount || len(l.spares) < ReserveSegmentCount) && !l.isDiskFull {
		job := l.planGrowth(0)
		job.Complete(job.Run())
	}
	return l, err
}

func (r *Recovery) reportLoss(format string, arguments ...any) {
	r.loss = cmp.Or(r.loss, fmt.Sprintf(format, arguments...))
}

// replaySegment applies the frames of current and sets its tail.
func (r *Recovery) replaySegment(current *segment, checkpoint uint64) {
	l, frames := r.log, r.frames[current]
	current.tail = l.getFirstFrameOffset()
	for _, decoded := range frames {
		r.replayMissing(current, decoded, checkpoint)
		r.replayFrame(current, decoded, checkpoint)
		current.tail, current.frameCount = l.alignToBlock(decoded.end), decoded.index+1
		l.lastFrameNumber, l.lastInventory, l.isSealed = decoded.number, decoded.inventory, len(decoded.items) == 0
		r.lastSequence = current.sequence
	}
	l.sweepSequence = current.sequence
	r.setChecksum(current)
}

// setChecksum takes the header as it should be, so that the scrub finds a damaged copy.
func (r *Recovery) setChecksum(current *segment) {
	data := r.data[current]
	if len(data) >= bothHeadersBytes {
		current.encodeTo(data)
	}
	current.checksum = computeChecksum(data[:min(current.tail, current.sizeBytes)])
}

// mayBeTorn reports whether a crash is the only known cause of damage to last, the last frame of head.
func (r *Recovery) mayBeTorn(head *segment, last frame) bool {
	return last.isDamaged && (last.number == 0 || last.number > r.watermarkNumber) && head.sizeBytes >= r.log.config.SegmentBytes && !r.hasBadPage(head, last.offset, last.end)
}

// hasBadPage reports whether a byte of current from start to before end is unreadable.
func (r *Recovery) hasBadPage(current *segment, start, end int64) bool {
	return slices.ContainsFunc(r.badPageOffsets[current], func(offset int64) bool { return offset < end && start < offset+files.PageBytes })
}

// replayMissing handles the frames before next whose directories are damaged.
func (r *Recovery) replayMissing(current *segment, next frame, checkpoint uint64) {
	missingCount, position := next.index, slices.Index(r.log.active, current)
	if last := r.log.lastFrameNumber; last > 0 {
		// A commit that starts a segment has the number of the seal before it.
		startsAtSeal := current.sequence > r.lastSequence && next.number-next.index <= last
		if r.log.isSealed && (startsAtSeal || current.sequence > r.lastSequence+1) {
			last--
		}
		missingCount = max(next.number, last+1) - last - 1
	} else if position > 0 && r.log.active[position-1].version >= numberedVersion {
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
	if len(decoded.items) > 0 {
		r.lastCommitNumber = decoded.number
	}
	if decoded.isDamaged {
		r.log.config.Counters["store_damaged_frames"]++
		current.isDamaged = true
	}
	for _, item := range decoded.items {
		if current.version < numberedVersion {
			convertVersion2(item)
		}
		isReleased := current.version >= numberedVersion && item.IsArchived && decoded.number <= checkpoint
		r.recordReleased(item, isReleased, false)
		if isReleased {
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
	if len(r.headerless) > 0 && (isEmptied || r.hasArchiveFormat && (head == nil || head.version >= numberedVersion)) {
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
	if r.isBelowWatermark() {
		r.reportLoss("the newest commits of the log are damaged or missing")
	}
}

// isBelowWatermark reports whether a synced commit follows the replayed frames. A seal may have its number.
func (r *Recovery) isBelowWatermark() bool {
	last := r.log.lastFrameNumber
	return last < r.watermarkNumber || last > 0 && last == r.watermarkNumber && r.log.isSealed
}

// repairFiles makes the disk state what Replay has decided, so that no later recovery decides otherwise.
func (r *Recovery) repairFiles() (err error) {
	l, head := r.log, r.log.getHead()
	_ = l.config.FileSystem.Remove(newSegmentName) // It exists only after a crash.
	for _, spare := range r.headerless {
		if !spare.isDamaged {
			spare.version = FormatVersion
			err = errors.Join(err, l.writeHeaders(spare))
		}
	}
	// The headers of a segment are written with the frame after its first, which may be in the next segment.
	for _, current := range l.active {
		if !current.isDamaged && (current == head || current.frameCount == 1) {
			err = errors.Join(err, current.repairHeaders(l.config.FileSystem))
		}
	}
	if r.tornOffset > 0 {
		_, eraseErr := head.file.WriteAt(make([]byte, l.config.BlockBytes), r.tornOffset)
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
func (s *segment) repairHeaders(fileSystem files.System) error {
	var actual [bothHeadersBytes]byte
	expected := s.encodeHeaders()
	err := files.ReadUncached(fileSystem, s.name, func(file files.File) error { return files.ReadPadded(file, actual[:], 0) })
	for _, offset := range []int64{0, secondHeaderOffset} {
		if header := expected[offset:][:segmentHeaderBytes]; err == nil && !bytes.HasPrefix(actual[offset:], header) {
			err = files.WriteAndSync(s.file, header, offset)
		}
	}
	return err
}
