package wal

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// The files of a copy of a running store are of different ages, so its archive may lack items that its log has
// released. Their frames stay readable until the segment is recycled.

// ArchiveState describes the archive to Recovery.Replay.
type ArchiveState struct {
	Checkpoint, Generation uint64
	// IsTruncated is set if a file lacks records that the manifest lists.
	IsTruncated bool
}

// ReleasedItem is the latest state of an archived key in the segments, which the table does not have.
type ReleasedItem struct {
	entry.Entry
	// IsAfterCheckpoint is set if the archive has no later state. Otherwise it may have one.
	IsAfterCheckpoint bool
}

// ListReleased returns the items that the archive may lack, in key order. It follows Replay.
func (r *Recovery) ListReleased() (items []ReleasedItem) {
	for _, key := range slices.Sorted(maps.Keys(r.released)) {
		items = append(items, r.released[key])
	}
	return items
}

// recordReleased is called with every item in the order of the log.
func (r *Recovery) recordReleased(item *Item, isReleased, isAfterCheckpoint bool) {
	if r.released == nil {
		return
	}
	delete(r.released, item.Key)
	if isReleased {
		r.released[item.Key] = ReleasedItem{entry.Entry{Key: item.Key, Value: bytes.Clone(item.Value), Kind: item.Kind}, isAfterCheckpoint}
	}
}

// compareArchive reads the retired segments too, if the archive is truncated or older than the log requires.
func (r *Recovery) compareArchive(archive ArchiveState) error {
	var needed []frame
	for _, current := range r.log.active {
		needed = append(needed, r.frames[current]...)
	}
	if len(needed) == 0 {
		return nil
	}
	requiredGeneration := needed[len(needed)-1].archiveGeneration
	r.log.archiveGeneration = min(requiredGeneration, archive.Generation)
	isOutdated := archive.Generation < requiredGeneration
	if isOutdated && archive.Generation > 0 && r.wasClosed() && needed[len(needed)-1].number > r.closedNumber {
		return ErrMixedBackup
	}
	if !isOutdated && !archive.IsTruncated {
		return nil
	}
	r.released = map[string]ReleasedItem{}
	frames, err := r.readRetired(needed[0])
	for _, decoded := range frames {
		for _, item := range decoded.items {
			r.recordReleased(item, item.IsArchived, decoded.number > archive.Checkpoint)
		}
	}
	firstNumber := needed[0].number - needed[0].index
	if len(frames) > 0 {
		firstNumber = frames[0].number
	}
	if isOutdated && firstNumber > archive.Checkpoint+1 {
		r.reportLoss("the archive is older than the log")
	}
	return err
}

// readRetired returns the intact frames that precede next without a gap. After a gap, a deleted record could return.
func (r *Recovery) readRetired(next frame) (frames []frame, _ error) {
segments:
	for _, current := range slices.Backward(r.retired) {
		if next.index > 0 || current.sequence+1 != next.sequence || current.version < numberedVersion {
			break
		}
		data, _, err := files.ReadAllUncached(r.log.config.FileSystem, current.name)
		if err != nil {
			return nil, fmt.Errorf("segment %s: %w", current.name, err)
		}
		for _, decoded := range slices.Backward(decodeFrames(data, current.segmentHeader)) {
			isSeal := decoded.number == next.number && len(decoded.items) == 0
			if !isSeal && (decoded.isDamaged || decoded.number+1 != next.number) {
				break segments
			}
			frames, next = append(frames, decoded), decoded
		}
	}
	slices.Reverse(frames)
	return frames, nil
}
