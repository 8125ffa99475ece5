package wal

import (
	"errors"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// GetCommitBytes returns the share of a commit's size limit that the item takes. Its key is repeated in the
// next frame, for which both this segment and the next must have space.
func (i *Item) GetCommitBytes() int64 { return int64(len(i.Value)) + 3*i.getInventoryBytes() }

func (i *Item) getInventoryBytes() int64 { return int64(len(i.Key)) + recordOverheadBytes }

// GetCommitLimit returns how many GetCommitBytes of items always fit a spare segment.
func (l *Log) GetCommitLimit() int64 { return l.config.SegmentBytes / 2 }

// GetHeadSpace returns how many GetCommitBytes of items still fit the head.
func (l *Log) GetHeadSpace() int64 {
	head := l.getHead()
	if head == nil {
		return 0
	}
	return head.sizeBytes - head.tail - 2*l.getRequiredBytes(nil)
}

// getRequiredBytes returns the space that the next frame needs for items. It includes space for one empty
// frame after it, with which the log can retire segments or seal its tail on a full disk.
func (l *Log) getRequiredBytes(items []*Item) int64 {
	frameBytes, sealBytes := frameOverheadBytes+l.getPinBytes()+int64(len(l.lastInventory)), frameOverheadBytes+l.getPinBytes()
	if len(items) == 0 {
		return l.alignToBlock(frameBytes)
	}
	for _, item := range items {
		frameBytes += item.getInventoryBytes() + int64(len(item.Value))
		sealBytes += item.getInventoryBytes()
	}
	if slices.ContainsFunc(items, (*Item).IsBackup) {
		frameBytes += files.PageBytes
	}
	return l.alignToBlock(frameBytes) + l.alignToBlock(sealBytes)
}

// CanPlace reports whether items fit a segment of the usual size or one that exists, or else whether a disk with
// getFreeBytes can take a segment for them.
func (l *Log) CanPlace(items []*Item, getFreeBytes func() int64) bool {
	requiredBytes := l.getRequiredBytes(items)
	return !l.isOversized(requiredBytes) || l.findSegment(requiredBytes) != nil ||
		!l.lacksLargeSegment && l.getFirstFrameOffset()+requiredBytes <= getFreeBytes()
}

// LeavesSpare reports whether items fit a segment that exists, and a spare then remains for compaction.
func (l *Log) LeavesSpare(items []*Item) bool {
	target := l.findSegment(l.getRequiredBytes(items))
	return target != nil && (target == l.getHead() && len(l.spares) > 0 || len(l.spares) > 1)
}

// PlanCommit returns a job that appends items as one frame, adds them to the table and calls done; or a job
// that makes space for that, and does not call done. It returns nil if the disk is full and nothing fits.
func (l *Log) PlanCommit(items []*Item, done func()) *Job {
	l.pinOldest()
	return l.planCommitWith(l.selectRelocations(l.getRelocationLimit()), items, done)
}

// planCommitWith is PlanCommit that also moves the live items of relocations.
func (l *Log) planCommitWith(relocations, items []*Item, done func()) *Job {
	var relocationBytes int64
	for _, moved := range relocations {
		relocationBytes += moved.GetSizeBytes()
	}
	combined := slices.Concat(relocations, items)
	requiredBytes := l.getRequiredBytes(combined)
	// Moving a wholly live segment frees nothing. Items must not join such moves while they draw on the reserve,
	// or it is gone before compaction reaches any garbage.
	isRestoringReserve := l.isDiskFull && len(relocations) > 0 && len(l.spares) < ReserveSegmentCount
	if target := l.findSegment(requiredBytes); target != nil && !isRestoringReserve {
		l.relocationDebtBytes = max(0, max(l.relocationDebtBytes, relocationBytes)-l.getBackgroundRateBytes())
		return l.planFrame(target, combined, len(relocations), done)
	}
	if !l.isDiskFull && l.lacksLargeSegment && len(relocations) > 0 && l.isOversized(requiredBytes) {
		if len(items) == 0 {
			return nil
		}
		return l.planCommitWith(nil, items, done)
	}
	if !l.isDiskFull {
		return l.planGrowth(requiredBytes)
	}
	if target := l.findSegment(l.getRequiredBytes(relocations)); target != nil && len(relocations) > 0 {
		return l.planFrame(target, relocations, len(relocations), func() {})
	}
	if target := l.findSegment(l.getRequiredBytes(items)); target != nil && len(items) > 0 {
		return l.planFrame(target, items, 0, done)
	}
	return nil
}

func (l *Log) newFrame(target *segment, items []*Item) *frame {
	header := frameHeader{target.tail, l.getOldestNeeded().sequence, target.sequence, l.lastFrameNumber + 1, target.frameCount, l.archiveGeneration, l.listPins()}
	return &frame{frameHeader: header, items: items, previousInventory: l.lastInventory}
}

// planFrame returns a job that appends one frame of items to target, of which the first relocationCount are
// in the table already. If target is a spare, it becomes the head.
func (l *Log) planFrame(target *segment, items []*Item, relocationCount int, done func()) *Job {
	previousHead := l.getHead()
	if target != previousHead {
		l.activateSegment(target)
	}
	next, maxBytes := l.newFrame(target, items), l.getRequiredBytes(items)
	hasStaleHeaders := l.hasStaleHeaders && !previousHead.isDamaged
	var checksum uint32
	var hasHeaderFailed bool
	run := func() (err error) {
		data := l.encodeFrame(target, next, maxBytes)
		next.end, checksum = next.offset+int64(len(data)), files.UpdateChecksum(target.checksum, data)
		if hasStaleHeaders && target == previousHead {
			_, err = target.file.WriteAt(l.encodeHeaderBlock(target), 0)
		} else if hasStaleHeaders {
			err = l.writeHeaders(previousHead)
			hasHeaderFailed = err != nil
		}
		err = errors.Join(err, files.WriteAndSync(target.file, data, next.offset))
		if err == nil && len(items) > 0 {
			l.watermark.raiseTo(next.number)
		}
		return err
	}
	abandon := func() {
		target.isDamaged = true
		if hasHeaderFailed {
			previousHead.isDamaged = true
		}
	}
	return &Job{Run: run, IsCommit: true, Abandon: abandon, Complete: func(error) {
		l.config.Counters["store_commits"]++
		l.isWatermarkUnsynced = l.isWatermarkUnsynced || len(items) > 0
		l.config.Counters["store_relocated_records"] += uint64(relocationCount)
		target.tail, target.checksum, target.frameCount = next.end, checksum, next.index+1
		l.lastFrameNumber, l.lastInventory, l.isSealed = next.number, next.inventory, len(items) == 0 && target == previousHead
		l.hasStaleHeaders, l.recentBytes = target != previousHead, l.recentBytes+next.end-next.offset
		for _, moved := range items[:relocationCount] {
			if moved.segment != nil { // it may have been released meanwhile
				moved.segment.removeItem(moved)
				target.addItem(moved)
			}
		}
		for _, item := range items[relocationCount:] {
			l.applyItem(target, item)
			l.sweepSequence = target.sequence
		}
		l.retireSegments(next.oldestSequence)
		l.releaseUnpinned(next.pins)
		done()
	}}
}

// encodeFrame returns the bytes to write for next, which are at most maxBytes. It runs within a job.
func (l *Log) encodeFrame(target *segment, next *frame, maxBytes int64) []byte {
	data := next.appendTo(slices.Grow(l.buffer[:0], int(maxBytes)), target.salt)
	data = files.PadToBlock(data, next.offset, l.config.BlockBytes)
	if int64(cap(data)) <= l.config.SegmentBytes {
		l.buffer = data
	}
	return data
}

// PlanSeal returns a job that writes an empty frame after the latest one, or nil if that is unnecessary. The
// seal tells recovery that the frame before it was not torn, and names its keys. The next commit takes its number,
// and overwrites it unless that commit starts a segment.
func (l *Log) PlanSeal(shouldSync bool) *Job {
	head := l.getHead()
	if l.isSealed || head == nil || l.findSegment(l.getRequiredBytes(nil)) != head {
		return nil
	}
	seal, hasStaleHeaders, maxBytes := l.newFrame(head, nil), l.hasStaleHeaders, l.getRequiredBytes(nil)
	return &Job{Complete: func(error) { l.isSealed = true }, Run: func() error {
		_, err := head.file.WriteAt(l.encodeFrame(head, seal, maxBytes), seal.offset)
		if err == nil && hasStaleHeaders {
			_, err = head.file.WriteAt(l.encodeHeaderBlock(head), 0)
		}
		if err != nil || !shouldSync {
			return err
		}
		return head.file.Sync()
	}}
}
