package message

import (
	"iter"
	"math"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

// idRanges is a set of handhelds as ascending runs of IDs. A whole mission takes a few bytes.
type idRanges []idRange

// idRange holds the IDs from start up to but excluding end.
type idRange struct{ start, end mesh.NodeID }

// compressIDs converts ascending IDs to ranges.
func compressIDs(ids []mesh.NodeID) idRanges {
	var ranges idRanges
	for _, id := range ids {
		if last := len(ranges) - 1; last >= 0 && ranges[last].end == id {
			ranges[last].end++
		} else {
			ranges = append(ranges, idRange{id, id + 1})
		}
	}
	return ranges
}

// iterateIDs yields each ID with its index in the set.
func (r idRanges) iterateIDs() iter.Seq2[int, mesh.NodeID] {
	return func(yield func(int, mesh.NodeID) bool) {
		index := 0
		for _, run := range r {
			for id := run.start; id < run.end; id, index = id+1, index+1 {
				if !yield(index, id) {
					return
				}
			}
		}
	}
}

func (r idRanges) listIDs() []mesh.NodeID {
	var ids []mesh.NodeID
	for _, id := range r.iterateIDs() {
		ids = append(ids, id)
	}
	return ids
}

func (r idRanges) countIDs() (idCount int) {
	for _, run := range r {
		idCount += int(run.end - run.start)
	}
	return idCount
}

// findIndex returns the index that iterateIDs yields with id.
func (r idRanges) findIndex(id mesh.NodeID) (index int, found bool) {
	for runIndex, run := range r {
		if run.start <= id && id < run.end {
			return r[:runIndex].countIDs() + int(id-run.start), true
		}
	}
	return 0, false
}

func (r idRanges) appendTo(buffer wire.Buffer) wire.Buffer {
	buffer = buffer.Size(len(r))
	previous := mesh.HandheldID(0)
	for _, run := range r {
		buffer, previous = buffer.Node(run.start-previous).Node(run.end-run.start), run.end
	}
	return buffer
}

// readRanges rejects sets of more than identity.MaxDeviceCount IDs.
func readRanges(reader *wire.Reader) idRanges {
	var ranges idRanges
	previous, idCount := int64(mesh.HandheldID(0)), int64(0)
	for count := reader.Size(); len(ranges) < count; {
		start, length := previous+int64(reader.Size()), int64(reader.Size())
		previous, idCount = start+length, idCount+length
		if length == 0 || idCount > identity.MaxDeviceCount || previous > math.MaxInt32 {
			reader.Fail()
			return nil
		}
		ranges = append(ranges, idRange{mesh.NodeID(start), mesh.NodeID(previous)})
	}
	return ranges
}
