package route

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// maxRecordBytes is the longest encoding of one directory record.
	maxRecordBytes = 15
	// refreshRecordCount is the number of unchanged records that a beacon repeats, to repair losses.
	refreshRecordCount = 6
	// maxPositionBacklog is the queue length above which changes omit their position, which the rotation
	// then supplies. It shortens the boot of a large swarm.
	maxPositionBacklog = 1000
)

// recordWriter delta-encodes records against their predecessor.
type recordWriter struct {
	buffer wire.Buffer
	limit  int // length that buffer must not exceed
	id     mesh.NodeID
	cell   cell
}

func (w *recordWriter) isFull() bool { return len(w.buffer)+maxRecordBytes > w.limit }

func (w *recordWriter) writeRecord(id mesh.NodeID, l location, now time.Duration) {
	w.buffer, w.id = appendLocation(w.buffer.Int(int64(id)-int64(w.id)), l, w.cell, now), id
	if l.hasPosition {
		w.cell = l.cell
	}
}

// writeChanges writes the queued records that one of neighbors may lack.
func (d *directory) writeChanges(writer *recordWriter, neighbors neighborSet, now time.Duration) {
	for p := range priorityCount {
		queue := d.queues[p]
		for ; len(queue) > 0 && !writer.isFull(); queue = queue[1:] {
			known := &d.records[queue[0].Index()]
			if l := known.location; known.uninformed&neighbors != 0 {
				l.hasPosition = l.hasPosition && len(queue) <= maxPositionBacklog
				writer.writeRecord(queue[0], l, now)
			}
			known.isQueued[p], known.uninformed = false, 0
		}
		d.queues[p] = queue
	}
}

// writeRefresh writes the next count records in rotation, each at most once.
func (d *directory) writeRefresh(writer *recordWriter, count int, now time.Duration) {
	for remaining := len(d.records); remaining > 0 && count > 0 && !writer.isFull(); remaining-- {
		d.refreshCursor++
		if index := d.refreshCursor % len(d.records); d.records[index].anchor != 0 {
			writer.writeRecord(mesh.HandheldID(index), d.records[index].location, now)
			count--
		}
	}
}

// readRecords merges the records that fill the rest of reader.
func (d *directory) readRecords(reader *wire.Reader, informed neighborSet, now time.Duration) {
	var id int64
	var observed location
	for reader.More() {
		id += reader.Int()
		observed = readLocation(reader, observed.cell, now)
		if id <= int64(mesh.MaxDroneID) || id > int64(maxDirectoryID) {
			reader.Fail()
		}
		if reader.Err() == nil {
			d.observeLocation(mesh.NodeID(id), observed, informed)
		}
	}
}
