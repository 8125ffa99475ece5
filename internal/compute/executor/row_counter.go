package executor

import (
	"github.com/vuhara/swarmnet/internal/compute/rowstream"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// RowCounter follows the arrival of one task's input. The zero value is ready.
type RowCounter struct {
	header       *rowstream.Header // that of a streamed input, once it has arrived
	isHeaderRead bool
}

// CountArrivedRows returns the rows of the task's work that availableBytes hold. The last one needs the whole input.
func (c *RowCounter) CountArrivedRows(task *job.Task, availableBytes int) int {
	rowCount := workmodel.GetRowCount(task.Work)
	if availableBytes == len(task.Input) {
		return rowCount
	}
	if !c.isHeaderRead {
		if headerEnd, isStream := rowstream.GetHeaderEnd(task.Input[:availableBytes]); isStream && headerEnd <= availableBytes {
			c.header, _ = rowstream.ParseHeader(task.Input) // the scan reports the error
			c.isHeaderRead = true
		}
	}
	if c.header == nil || c.header.RowCount == 0 {
		return 0
	}
	return min(c.header.GetArrivedRows(availableBytes)*rowCount/c.header.RowCount, rowCount-1)
}
