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
)

// PlanMaintenance returns a job that frees space on a full disk, empties a damaged segment or removes a
// file, or nil. Routine compaction has no job: it is appended to commits.
func (l *Log) PlanMaintenance() *Job {
	if len(l.active) > 0 && (l.isDiskFull || l.hasDamagedSegment()) {
		target := l.findSegment(l.getRequiredBytes(nil))
		if target != nil && l.active[0] != l.getOldestNeeded() {
			return l.planFrame(target, nil, 0, func() {})
		}
		if l.hasDamagedSegment() || l.getRelocationLimit() > 0 {
			job := l.PlanCommit(nil, func() {})
			if job != nil {
				return job
			}
		}
	}
	return l.planRemoval()
}

func (l *Log) hasDamagedSegment() bool {
	return slices.ContainsFunc(l.active, func(candidate *segment) bool { return candidate.isDamaged })
}

// getRelocationLimit returns how many bytes of the oldest segment's live items should move to the head
// with the next commit.
func (l *Log) getRelocationLimit() int64 {
	oldest, isDamaged := l.getOldestNeeded(), l.hasDamagedSegment()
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

// selectRelocations returns the live items that move with the next commit, and their size.
func (l *Log) selectRelocations() (items []*Item, sizeBytes int64) {
	limitBytes := l.getRelocationLimit()
	if limitBytes == 0 {
		return nil, 0
	}
	for _, candidate := range l.getOldestNeeded().items {
		if candidate == nil {
			continue
		}
		if len(items) > 0 && sizeBytes+candidate.GetSizeBytes() > limitBytes {
			break
		}
		items, sizeBytes = append(items, candidate), sizeBytes+candidate.GetSizeBytes()
	}
	return items, sizeBytes
}
