package message

import (
	"math"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

// appendRanges appends ascending handheld IDs as runs, each a gap and a length. A whole mission takes a few bytes.
func appendRanges(buffer wire.Buffer, ids []mesh.NodeID) wire.Buffer {
	var runs wire.Buffer
	runCount, start, previousEnd := 0, 0, mesh.HandheldID(0)
	for index, id := range ids {
		if index+1 == len(ids) || ids[index+1] != id+1 {
			runs = runs.Node(ids[start] - previousEnd).Size(index + 1 - start)
			runCount, start, previousEnd = runCount+1, index+1, id+1
		}
	}
	return append(buffer.Size(runCount), runs...)
}

// readRanges rejects sets of more than identity.MaxDeviceCount IDs.
func readRanges(reader *wire.Reader) (ids []mesh.NodeID) {
	end := int64(mesh.HandheldID(0))
	for range reader.Size() {
		start, length := end+int64(reader.Size()), reader.Count(identity.MaxDeviceCount-len(ids))
		end = start + int64(length)
		if length == 0 || end > math.MaxInt32 {
			reader.Fail()
			return nil
		}
		for id := start; id < end; id++ {
			ids = append(ids, mesh.NodeID(id))
		}
	}
	return ids
}
