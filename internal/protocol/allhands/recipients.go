package allhands

import (
	"bytes"
	"iter"
	"math/bits"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

// Recipients is a set of handhelds: a bitmap by index, without trailing zero bytes.
type Recipients wire.Bitmap

// Add inserts handheld, whose index must be below identity.MaxDeviceCount.
func (r *Recipients) Add(handheld mesh.NodeID) { r.addIndex(handheld.Index()) }

func (r *Recipients) addIndex(index int) {
	if missingBytes := index/8 + 1 - len(*r); missingBytes > 0 {
		*r = append(*r, make([]byte, missingBytes)...)
	}
	wire.Bitmap(*r).Add(index)
}

// Has reports whether handheld is in the set.
func (r Recipients) Has(handheld mesh.NodeID) bool {
	return handheld.IsHandheld() && wire.Bitmap(r).Has(handheld.Index())
}

// iterateIndexes yields the indexes of the handhelds in ascending order.
func (r Recipients) iterateIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, value := range r {
			for ; value != 0; value &= value - 1 {
				if !yield(8*offset + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}

func (r Recipients) countHandhelds() (count int) {
	for _, value := range r {
		count += bits.OnesCount8(value)
	}
	return count
}

// remove reports whether handheld was in the set.
func (r *Recipients) remove(handheld mesh.NodeID) bool {
	if !r.Has(handheld) {
		return false
	}
	(*r)[handheld.Index()/8] &^= 1 << (handheld.Index() % 8)
	*r = bytes.TrimRight(*r, "\x00")
	return true
}

// intersect removes the handhelds that other lacks, and reports whether there were any.
func (r *Recipients) intersect(other Recipients) (isChanged bool) {
	common := (*r)[:min(len(*r), len(other))]
	isChanged = len(common) < len(*r)
	for index := range common {
		isChanged = isChanged || common[index]&^other[index] != 0
		common[index] &= other[index]
	}
	*r = bytes.TrimRight(common, "\x00")
	return isChanged
}

// appendRecipients appends the lengths of the alternating runs of absent and present indexes, or the bitmap if that is
// shorter. A nearly full or nearly empty set thus takes a few bytes.
func appendRecipients(buffer wire.Buffer, r Recipients) wire.Buffer {
	var runs wire.Buffer
	var previous byte // the bit before the present byte
	runStart := 0
	for offset := 0; offset <= len(r) && len(runs) <= len(r); offset++ {
		var value byte
		if offset < len(r) {
			value = r[offset]
		}
		for edges := value ^ (value<<1 | previous); edges != 0; edges &= edges - 1 {
			index := 8*offset + bits.TrailingZeros8(edges)
			runs, runStart = runs.Size(index-runStart), index
		}
		previous = value >> 7
	}
	if len(runs) > len(r) {
		return buffer.Bool(false).Bytes(r)
	}
	return buffer.Bool(true).Bytes(runs)
}

// readRecipients returns a set that does not alias the input.
func readRecipients(reader *wire.Reader) (r Recipients) {
	isRunLength, encoded := reader.Bool(), reader.Bytes()
	if !isRunLength {
		if len(encoded) > identity.MaxDeviceCount/8 {
			reader.Fail()
		}
		return bytes.TrimRight(bytes.Clone(encoded), "\x00")
	}
	runs := wire.NewReader(encoded)
	for end := 0; runs.More() && runs.Err() == nil; {
		index := end + runs.Count(identity.MaxDeviceCount-end)
		for end = index + runs.Count(identity.MaxDeviceCount-index); index < end; index++ {
			if index%8 == 0 && index/8 == len(r) && index+8 <= end {
				r, index = append(r, 0xff), index+7
			} else {
				r.addIndex(index)
			}
		}
	}
	if runs.Err() != nil {
		reader.Fail()
	}
	return r
}
