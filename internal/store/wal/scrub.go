package wal

import (
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/vuhara/swarmnet/internal/store/files"
)

const (
	scrubChunkBytes = 64 << 10
	// A log whose recentBytes reach busyLogBytes soon replaces most records anyway, so only every
	// busyScrubPeriod-th scrub reads an active segment of it.
	busyLogBytes, busyScrubPeriod = 2 << 20, 8
)

var (
	errChecksumMismatch = errors.New("checksum mismatch")
	errFileRemoved      = errors.New("the file was removed")
	scrubBuffers        = sync.Pool{New: func() any { return new([scrubChunkBytes]byte) }}
)

// segmentCheck is the state of a segment at the start of its verification.
type segmentCheck struct {
	target           *segment
	sequence         uint64
	tail             int64
	checksum         uint32
	readsContents    bool
	err              error
	isDamaged        bool   // see needsReplacement
	unwrittenHeaders []byte // replace those of the file
}

// selectScrubTargets returns the next active segment and the next spare in turn.
func (l *Log) selectScrubTargets() (targets []*segment) {
	l.scrubCount++
	if len(l.spares) > 0 {
		targets = append(targets, l.spares[l.scrubCount%len(l.spares)])
	}
	isBusy := l.recentBytes >= busyLogBytes
	l.recentBytes = min(l.recentBytes, 2*busyLogBytes) * 3 / 4
	if len(l.active) == 0 || isBusy && l.scrubCount%busyScrubPeriod != 0 {
		return targets
	}
	needed := slices.Concat(l.pinned, l.active)
	next := needed[max(0, slices.IndexFunc(needed, func(candidate *segment) bool { return candidate.sequence > l.scrubbedSequence }))]
	l.scrubbedSequence = next.sequence
	if next.frameCount > 0 {
		targets = append(targets, next)
	}
	return targets
}

// PlanScrub returns a job that verifies the names of all segments, and with readsContents a part of the log on the
// medium. The job only reads, and may run beside another. If a segment is missing, damaged or unreadable it calls
// onDamage. Compaction then writes the live items of a segment that needsReplacement again from memory.
func (l *Log) PlanScrub(readsContents bool, onDamage func()) *Job {
	var checks []*segmentCheck
	var targets []*segment
	if readsContents {
		targets = l.selectScrubTargets()
	}
	for _, target := range slices.Concat(l.pinned, l.active, l.spares) {
		check := &segmentCheck{target: target, sequence: target.sequence, tail: target.tail, checksum: target.checksum, readsContents: slices.Contains(targets, target)}
		if target.frameCount == 1 && l.hasStaleHeaders && !l.isSealed {
			check.unwrittenHeaders = target.encodeHeaders()
		}
		checks = append(checks, check)
	}
	run := func() error {
		isPresent := files.ListPresent(l.config.FileSystem)
		for _, check := range checks {
			if !isPresent(check.target.name) {
				check.err = errFileRemoved
			} else if check.readsContents {
				check.err = files.ReadUncached(l.config.FileSystem, check.target.name, check.verifyFile)
			}
			check.isDamaged = check.err != nil && l.needsReplacement(check)
		}
		return nil
	}
	return &Job{Run: run, Complete: func(error) {
		for _, check := range checks {
			if check.err != nil && !check.isDamaged {
				onDamage()
			} else if check.isDamaged && check.target.sequence == check.sequence && l.markDamaged(check.target) {
				l.config.Counters["store_damaged_segments"]++
				l.config.Logger.Warn("segment is damaged and will be replaced", "segment", check.target.name, "error", check.err)
				onDamage()
			}
		}
	}}
}

// needsReplacement follows a failed check, within its job. An I/O error may come from the whole disk or the process, and
// may end. The segment is then given up only if the rest of the disk works and has space for a new one.
func (l *Log) needsReplacement(check *segmentCheck) bool {
	if errors.Is(check.err, errChecksumMismatch) || errors.Is(check.err, errFileRemoved) || errors.Is(check.err, fs.ErrNotExist) {
		return true
	}
	freeBytes, err := l.config.FileSystem.GetFreeBytes()
	return err == nil && freeBytes >= check.target.sizeBytes+ReserveSegmentCount*l.config.SegmentBytes && l.config.ProbeDisk() == nil
}

// markDamaged reports whether target is still a part of the log.
func (s *segmentSet) markDamaged(target *segment) bool {
	target.isDamaged = true
	position := slices.Index(s.spares, target)
	if position >= 0 {
		s.spares, s.discarded = slices.Delete(s.spares, position, position+1), append(s.discarded, target)
	}
	return position >= 0 || slices.Contains(s.active, target) || slices.Contains(s.pinned, target)
}

func (c *segmentCheck) verifyFile(file files.File) error {
	sizeBytes, err := file.GetSize()
	buffer := scrubBuffers.Get().(*[scrubChunkBytes]byte)
	defer scrubBuffers.Put(buffer)
	var actual uint32
	for offset := int64(0); offset < c.tail && err == nil; offset += scrubChunkBytes {
		chunk := buffer[:min(scrubChunkBytes, c.tail-offset)]
		err = files.ReadPadded(file, chunk, offset)
		if offset == 0 {
			copy(chunk, c.unwrittenHeaders)
		}
		actual = files.UpdateChecksum(actual, chunk)
	}
	if err == nil && (actual != c.checksum || sizeBytes < c.target.sizeBytes) {
		return errChecksumMismatch
	}
	return err
}
