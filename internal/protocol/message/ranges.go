package message

import (
	"math"
	"slices"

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

// visitRanges calls visit with the first ID and the length of each run. It rejects sets of more than identity.MaxDeviceCount IDs.
func visitRanges(reader *wire.Reader, visit func(start mesh.NodeID, length int)) {
	end, idCount := int64(mesh.HandheldID(0)), 0
	for range reader.Size() {
		start, length := end+int64(reader.Size()), reader.Count(identity.MaxDeviceCount-idCount)
		end, idCount = start+int64(length), idCount+length
		if length == 0 || end > math.MaxInt32 {
			reader.Fail()
			return
		}
		visit(mesh.NodeID(start), length)
	}
}

func readRanges(reader *wire.Reader) (ids []mesh.NodeID) {
	visitRanges(reader, func(start mesh.NodeID, length int) {
		ids = slices.Grow(ids, length)
		for offset := range mesh.NodeID(length) {
			ids = append(ids, start+offset)
		}
	})
	if reader.Err() != nil {
		return nil
	}
	return ids
}

// readEncodedRanges returns the bytes that readRanges would read, or nil for an empty set. Each recipient of an all-hands
// message thus avoids a list of all the others.
func readEncodedRanges(reader *wire.Reader) []byte {
	start, isEmpty := *reader, true
	visitRanges(reader, func(mesh.NodeID, int) { isEmpty = false })
	if isEmpty || reader.Err() != nil {
		return nil
	}
	return start.Raw(start.GetRemainingBytes() - reader.GetRemainingBytes())
}
