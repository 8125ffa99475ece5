package wal

import "slices"

const (
	// Each pass of compaction moves every long-lived record, so a log with many of them is allowed more
	// garbage, which makes passes rarer.
	recordsPerSlackSegment = 512
	maxSlackSegmentCount   = 4
	// Background compaction starts when the garbage exceeds the slack plus 1/backgroundGarbageDivisor of the
	// live data. It moves 1/backgroundRateDivisor of a segment per commit, so commits stay small.
	backgroundGarbageDivisor = 8
	backgroundRateDivisor    = 64
	// An idle log shrinks until the segments before its head take twice the live data plus this slack.
	idleSlackSegmentCount = 3
)

// PlanMaintenance returns a job that frees space on a full disk, empties a damaged segment or removes a
// file, or nil. Routine compaction has no job: it is appended to commits.
func (l *Log) PlanMaintenance() *Job {
	l.pinOldest()
	if job := l.planUnpinning(); job != nil {
		return job
	}
	if len(l.active) > 0 && (l.isDiskFull || l.HasDamagedSegment()) {
		target := l.findSegment(l.getRequiredBytes(nil))
		if target != nil && l.active[0] != l.getOldestNeeded() {
			return l.planFrame(target, nil, 0, func() {})
		}
		if l.HasDamagedSegment() || l.getRelocationLimit() > 0 {
			job := l.PlanCommit(nil, func() {})
			if job != nil {
				return job
			}
		}
	}
	return l.planRemoval()
}

// PlanShrink returns a job that gives space of an idle log back, or nil. Such a log has no commits that compaction
// could join, and no use for large spares.
func (l *Log) PlanShrink(getFreeBytes func() int64) *Job {
	if l.isDiskFull || len(l.active) == 0 {
		return nil
	}
	if oldest := l.getOldestNeeded(); sumSizes(l.active[:len(l.active)-1]) > 2*l.liveBytes+idleSlackSegmentCount*l.config.SegmentBytes {
		if oldest != l.active[0] {
			return l.planCommitWith(nil, nil, func() {})
		}
		if relocations := l.selectRelocations(l.config.SegmentBytes / 4); len(relocations) > 0 && oldest.sequence <= l.sweepSequence {
			return l.planCommitWith(relocations, nil, func() {})
		}
	}
	if sumSizes(l.spares) <= maxSpareSegmentCount*l.config.SegmentBytes {
		return nil
	}
	if len(l.spares) > ReserveSegmentCount {
		l.ReleaseSpare()
		return l.planRemoval()
	}
	if getFreeBytes() < 2*l.config.SegmentBytes {
		return nil
	}
	return l.planGrowth(0) // replaces a large spare in the reserve
}

// HasDamagedSegment reports whether PlanMaintenance has live items to write again.
func (l *Log) HasDamagedSegment() bool {
	return slices.ContainsFunc(l.active, func(candidate *segment) bool { return candidate.isDamaged })
}

// HasUnsavedItems reports whether a damaged segment, pinned or not, still has live items.
func (l *Log) HasUnsavedItems() bool {
	isUnsaved := func(candidate *segment) bool { return candidate.isDamaged && candidate.liveCount > 0 }
	return slices.ContainsFunc(l.active, isUnsaved) || slices.ContainsFunc(l.pinned, isUnsaved)
}

// getRelocationLimit returns how many bytes of the oldest segment's live items should move to the head
// with the next commit.
func (l *Log) getRelocationLimit() int64 {
	oldest, isDamaged := l.getOldestNeeded(), l.HasDamagedSegment()
	if oldest == l.getHead() || l.isDiskFull && oldest.sequence > l.sweepSequence && !isDamaged {
		return 0
	}
	slackSegmentCount := min(2+int64(l.table.Len())/recordsPerSlackSegment, maxSlackSegmentCount)
	excessGarbageBytes := -l.liveBytes - slackSegmentCount*l.config.SegmentBytes
	for _, candidate := range l.active {
		if candidate.sequence >= oldest.sequence {
			excessGarbageBytes += candidate.tail
		}
	}
	switch {
	case l.isDiskFull || isDamaged || excessGarbageBytes > l.liveBytes:
		return l.config.SegmentBytes / 4
	case excessGarbageBytes > l.liveBytes/backgroundGarbageDivisor && l.relocationDebtBytes == 0:
		return l.getBackgroundRateBytes()
	}
	return 0
}

func (l *Log) getBackgroundRateBytes() int64 { return l.config.SegmentBytes / backgroundRateDivisor }

// selectRelocations returns the live items that move with the next commit.
func (l *Log) selectRelocations(limitBytes int64) (items []*Item) {
	if limitBytes == 0 {
		return nil
	}
	var sizeBytes int64
	for _, candidate := range l.getOldestNeeded().items {
		if candidate == nil || l.isImmovable(candidate) {
			continue
		}
		if len(items) > 0 && sizeBytes+candidate.GetSizeBytes() > limitBytes {
			break
		}
		items, sizeBytes = append(items, candidate), sizeBytes+candidate.GetSizeBytes()
	}
	return items
}
