package video

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

const (
	// frameMarker is the end of a part's header and the start of its JPEG image.
	frameMarker = "\n\xff\xd8\xff"
	// boundaryBytes is how much of a frame's end a camera may buffer until it writes the next one. A larger buffer is a multiple of it.
	boundaryBytes = 4096
	minIdleTime   = time.Millisecond
	// minIdleFrameCount consecutive frames must follow an idle link, because a busy one may pause between two frames by chance.
	minIdleFrameCount = 3
	// The pauses of a busy link can stay within boundaryBytes of the frames' ends for many frames. Unless they are within
	// partHeaderBytes or follow whole blocks, each busy frame therefore needs an idle one, up to maxIdleFrameCount.
	maxIdleFrameCount, partHeaderBytes = 32, 256
)

// backlogMeter bounds the lag of an MJPEG stream, which has no timestamps. A link that keeps up is idle between frames. One with a
// backlog pauses no longer there than within a frame, and all that it delivers was captured since it was last idle.
type backlogMeter struct {
	// lag is the time since the start of the latest frame that had no backlog before it.
	lag  time.Duration
	tail []byte // the latest bytes, which may start a frameMarker
	// recentWaits lie within boundaryBytes of the latest byte. The longest waits are among the earlier ones of the current frame.
	recentWaits                 []readWait
	longestWait                 readWait
	secondLongestWait           time.Duration
	offset, previousPauseOffset int64
	// missingIdleCount is the number of frames that must still follow an idle link. A link counts as busy from its start.
	missingIdleCount int
	// headerPauseCount is the number of consecutive idle frames whose pause was within partHeaderBytes of the next frame, or after whole blocks.
	headerPauseCount int
}

// readWait is the time for which the reader waited for the byte at offset.
type readWait struct {
	offset   int64
	duration time.Duration
}

// addChunk records data that arrived elapsed after the previous chunk. Of that time, the reader spent wait waiting for it.
func (m *backlogMeter) addChunk(data []byte, wait, elapsed time.Duration) {
	if m.offset == 0 {
		m.missingIdleCount = maxIdleFrameCount
	}
	m.lag, m.recentWaits = m.lag+elapsed, append(m.recentWaits, readWait{m.offset, wait})
	m.offset, m.tail = m.offset+int64(len(data)), append(m.tail, data...)
	for _, rest, isFound := bytes.Cut(m.tail, []byte(frameMarker)); isFound; _, rest, isFound = bytes.Cut(rest, []byte(frameMarker)) {
		frameOffset := m.offset - int64(len(rest))
		m.expireWaits(frameOffset)
		m.startFrame(frameOffset)
	}
	m.expireWaits(m.offset)
	m.tail = append(m.tail[:0], m.tail[max(0, len(m.tail)+1-len(frameMarker)):]...)
}

func (m *backlogMeter) expireWaits(offset int64) {
	for ; len(m.recentWaits) > 0 && m.recentWaits[0].offset < offset-boundaryBytes; m.recentWaits = m.recentWaits[1:] {
		m.rankWait(m.recentWaits[0])
	}
}

func (m *backlogMeter) rankWait(wait readWait) {
	if wait.duration > m.longestWait.duration {
		wait, m.longestWait = m.longestWait, wait
	}
	m.secondLongestWait = max(m.secondLongestWait, wait.duration)
}

// startFrame counts the link as idle only if the frame that has ended had one dominant pause, at an offset where a camera stops writing:
// near the frame's end, or after whole blocks of a buffer. A frame without a pause was queued behind its predecessor.
func (m *backlogMeter) startFrame(offset int64) {
	if len(m.recentWaits) > 0 { // a camera may pause both before and after a part's header
		m.rankWait(slices.MaxFunc(m.recentWaits, func(a, b readWait) int { return cmp.Compare(a.duration, b.duration) }))
	}
	pause := m.longestWait
	isAfterBlocks := (pause.offset-m.previousPauseOffset)%boundaryBytes == 0
	isAtWriteEnd := pause.offset >= offset-boundaryBytes || isAfterBlocks
	if m.headerPauseCount++; pause.offset < offset-partHeaderBytes && !isAfterBlocks {
		m.headerPauseCount = 0
	}
	switch {
	case !isAtWriteEnd || pause.duration < max(minIdleTime, 2*m.secondLongestWait):
		m.missingIdleCount, m.headerPauseCount = min(max(m.missingIdleCount+1, minIdleFrameCount), maxIdleFrameCount), 0
	case m.missingIdleCount > 1 && m.headerPauseCount < minIdleFrameCount:
		m.missingIdleCount--
	default:
		m.lag, m.missingIdleCount = 0, 0
	}
	m.recentWaits, m.longestWait, m.secondLongestWait, m.previousPauseOffset = m.recentWaits[:0], readWait{}, 0, pause.offset
}
