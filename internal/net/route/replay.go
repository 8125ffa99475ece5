package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
)

// A change of a record is announced only when it happens, so the drones of another partition miss it. A drone that gains a link to a
// drone that was unreachable therefore replays its directory in the spare room of its beacons, latest change first.
// The receiver announces the records that are news to it as changes, so no other drone needs to replay.
// See journal/bugs/bug-new-stale-directory.md.

const (
	// replayPassCount passes each start in a new beacon at the latest change, because a new link is usually weak and loses beacons.
	replayPassCount = 5
	// The last pass has all records. Each earlier one is replayGrowthFactor times shorter, down to minReplayPassLength records.
	replayGrowthFactor, minReplayPassLength = 3, 64
)

// replay is the progress of a directory's replay. The zero value is a finished one.
type replay struct {
	indexes            []int // of the records, latest change first
	cursor             int   // in indexes
	remainingPassCount int   // the current pass included
}

func (r *replay) getPassLength() int {
	length := len(r.indexes)
	for range r.remainingPassCount - 1 {
		length /= replayGrowthFactor
	}
	return min(max(length, minReplayPassLength), len(r.indexes))
}

// startReplay replaces any replay in progress. It omits queued changes, which the new neighbor has not missed.
func (d *directory) startReplay(now time.Duration) {
	var indexes []int
	for index := range d.records {
		if known := &d.records[index]; known.anchor != 0 && !known.isQueued {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 || !d.hasSlowRotation() {
		return
	}
	slices.SortFunc(indexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(d.records[b].changeTime, d.records[a].changeTime), cmp.Compare(a, b))
	})
	if d.records[indexes[len(indexes)-1]].changeTime > toLocationTime(now-settlingTime) {
		return // no change is older than settlingTime, so the swarm is booting and the rotation fills the directories
	}
	d.replay = replay{indexes: indexes, remainingPassCount: replayPassCount}
}

// appendReplay appends the next records of the current pass, until buffer has limit bytes.
func (d *directory) appendReplay(buffer wire.Buffer, limit int, now time.Duration) wire.Buffer {
	r := &d.replay
	for length := r.getPassLength(); r.cursor < length; r.cursor++ {
		if len(buffer) >= limit {
			return buffer
		}
		index := r.indexes[r.cursor]
		buffer = appendLocation(buffer.Size(index), d.records[index].location, now)
	}
	r.cursor, r.remainingPassCount = 0, r.remainingPassCount-1
	if r.remainingPassCount <= 0 {
		*r = replay{}
	}
	return buffer
}
