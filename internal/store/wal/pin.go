package wal

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store/entry"
)

// A full disk cannot move a value that is larger than a segment, and segments retire in order. Such a value is therefore
// pinned: its segment leaves the order, every frame names the value, and recovery takes nothing else from that segment.

// pin names a live value in a segment before a frame's oldestSequence.
type pin struct {
	sequence uint64
	key      string
	checksum uint32
	item     *Item // nil during recovery
}

func appendPins(buffer wire.Buffer, pins []pin) wire.Buffer {
	buffer = buffer.Size(len(pins))
	for _, pinned := range pins {
		buffer = buffer.Uint(pinned.sequence).Text(pinned.key).Uint(uint64(pinned.checksum))
	}
	return buffer
}

func readPins(reader *wire.Reader) (pins []pin) {
	for count := reader.Size(); len(pins) < count && reader.Err() == nil; {
		pins = append(pins, pin{sequence: reader.Uint(), key: reader.Text(), checksum: uint32(reader.Uint())})
	}
	return pins
}

// listPins returns the pins whose values are still live in their segments.
func (l *Log) listPins() []pin {
	l.pins = slices.DeleteFunc(l.pins, func(pinned pin) bool {
		return pinned.item.segment == nil || pinned.item.segment.sequence != pinned.sequence
	})
	return slices.Clone(l.pins)
}

func (l *Log) getPinBytes() (sizeBytes int64) {
	for _, pinned := range l.pins {
		sizeBytes += int64(len(pinned.key)) + recordOverheadBytes
	}
	return sizeBytes
}

// isImmovable reports whether the disk has no space for a segment that could take item.
func (l *Log) isImmovable(item *Item) bool {
	return (l.isDiskFull || l.lacksLargeSegment) && len(item.Value) > 0 && l.isOversized(l.getRequiredBytes([]*Item{item}))
}

// pinOldest pins the values of the oldest segments in which all live ones are immovable.
func (l *Log) pinOldest() {
	isMovable := func(item *Item) bool { return item != nil && !l.isImmovable(item) }
	for (l.isDiskFull || l.lacksLargeSegment) && len(l.active) > 0 {
		oldest := l.getOldestNeeded()
		if oldest == l.getHead() || slices.ContainsFunc(oldest.items, isMovable) {
			return
		}
		oldest.isPinned = true
		for _, item := range oldest.items {
			if item != nil {
				l.pins = append(l.pins, pin{oldest.sequence, item.Key, computeChecksum(item.Value), item})
			}
		}
	}
}

// releaseUnpinned makes spares of the pinned segments that have none of pins, once a synced frame has those.
func (s *segmentSet) releaseUnpinned(pins []pin) {
	s.pinned = slices.DeleteFunc(s.pinned, func(candidate *segment) bool {
		isUnpinned := !slices.ContainsFunc(pins, func(pinned pin) bool { return pinned.sequence == candidate.sequence })
		if isUnpinned {
			s.addSpare(candidate)
		}
		return isUnpinned
	})
}

// planUnpinning returns a job that releases an empty pinned segment or empties a damaged one, or nil.
func (l *Log) planUnpinning() *Job {
	for _, candidate := range l.pinned {
		items := slices.DeleteFunc(slices.Clone(candidate.items), func(item *Item) bool { return item == nil })
		if len(items) == 0 {
			return l.planCommitWith(nil, nil, func() {})
		}
		if candidate.isDamaged && !l.isImmovable(items[0]) {
			return l.planCommitWith(items[:1], nil, func() {})
		}
	}
	return nil
}

// readPinned reads the segments of r.pins, which must still be active.
func (r *Recovery) readPinned() error {
	for _, current := range r.log.active {
		current.isPinned = slices.ContainsFunc(r.pins, func(pinned pin) bool { return pinned.sequence == current.sequence })
		if !current.isPinned {
			continue
		}
		if err := r.readSegment(current); err != nil {
			return err
		}
		current.tail = r.log.getFirstFrameOffset()
		for _, decoded := range r.frames[current] {
			current.tail, current.frameCount = r.log.alignToBlock(decoded.end), decoded.index+1
		}
		r.setChecksum(current)
	}
	return nil
}

// replayPins precedes the replay of the active segments. A value that is not found intact is lost.
func (r *Recovery) replayPins(checkpoint uint64) {
	l := r.log
	for _, pinned := range r.pins {
		holder, found := l.active[0], frame{items: []*Item{{Entry: entry.Entry{Key: pinned.key, Kind: entry.Lost}}}, isDamaged: true}
		for _, current := range l.pinned {
			for _, decoded := range r.frames[current] {
				for _, item := range decoded.items {
					if current.sequence == pinned.sequence && item.Key == pinned.key && item.Kind == entry.Value && computeChecksum(item.Value) == pinned.checksum {
						holder, found, pinned.item = current, frame{frameHeader: decoded.frameHeader, items: []*Item{item}}, item
					}
				}
			}
		}
		r.replayFrame(holder, found, checkpoint)
		if pinned.item != nil {
			l.pins = append(l.pins, pinned)
		}
	}
}
