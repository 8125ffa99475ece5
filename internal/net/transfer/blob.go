package transfer

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// chunkBytes leaves space in one packet for the message type, the stream ID, the chunk index and the tag of a Seal.
const chunkBytes = mesh.PacketPayloadBytes - 1 - 4 - 3 - sealTagBytes

// Blob is a byte string whose chunks may still be arriving. Several streams may fill it and forward
// it at the same time.
type Blob struct {
	data        []byte
	present     wire.Bitmap
	arrivals    []int32 // indexes of the present chunks in arrival order
	prefixCount int     // chunks before the first absent one
	onComplete  func()

	// unverified holds the overheard chunks. They become present together, once the whole blob has expectedDigest.
	unverified      wire.Bitmap // nil unless a digest is expected
	unverifiedCount int         // of those that are not present
	expectedDigest  digest
}

// NewBlob returns an empty blob of sizeBytes, which must be positive. onComplete is called when the
// last chunk arrives.
func NewBlob(sizeBytes int, onComplete func()) *Blob {
	return wrapData(make([]byte, sizeBytes), onComplete)
}

// WrapBlob returns a complete blob that aliases data.
func WrapBlob(data []byte) *Blob {
	blob := HoldBlob(data)
	blob.Release()
	return blob
}

// HoldBlob returns a blob that aliases data, but of which a stream sends nothing until Release.
func HoldBlob(data []byte) *Blob { return wrapData(data, nil) }

// Release makes a blob of HoldBlob complete. It may be called more than once.
func (b *Blob) Release() {
	for index := len(b.arrivals); index < b.getChunkCount(); index++ {
		b.markPresent(index)
	}
}

func wrapData(data []byte, onComplete func()) *Blob {
	blob := &Blob{data: data, onComplete: onComplete}
	blob.present = wire.NewBitmap(blob.getChunkCount())
	blob.arrivals = make([]int32, 0, blob.getChunkCount())
	return blob
}

// GetData returns the blob's bytes, which are valid once it is complete.
func (b *Blob) GetData() []byte { return b.data }

// GetPrefixBytes returns how many leading bytes of GetData have arrived.
func (b *Blob) GetPrefixBytes() int { return min(b.prefixCount*chunkBytes, len(b.data)) }

// IsComplete reports whether every chunk is present.
func (b *Blob) IsComplete() bool { return len(b.arrivals) == b.getChunkCount() }

// GetMissingBytes returns the size of the absent chunks, rounded up to whole chunks.
func (b *Blob) GetMissingBytes() int {
	return (b.getChunkCount() - len(b.arrivals) - b.unverifiedCount) * chunkBytes
}

func (b *Blob) getChunkCount() int { return (len(b.data) + chunkBytes - 1) / chunkBytes }

func (b *Blob) getChunk(index int) []byte {
	return b.data[index*chunkBytes : min((index+1)*chunkBytes, len(b.data))]
}

func (b *Blob) markPresent(index int) {
	b.present.Add(index)
	b.arrivals = append(b.arrivals, int32(index))
	for b.present.Has(b.prefixCount) {
		b.prefixCount++
	}
}

// putChunk stores a chunk unless it is a duplicate or does not fit the blob.
func (b *Blob) putChunk(index int, chunk []byte) {
	if index >= b.getChunkCount() || b.present.Has(index) || len(chunk) != len(b.getChunk(index)) {
		return
	}
	copy(b.getChunk(index), chunk)
	b.markPresent(index)
	if b.unverified.Has(index) {
		b.unverifiedCount--
	}
	b.checkCompletion()
}

func (b *Blob) expectDigest(expected digest) {
	if b.unverified == nil {
		b.unverified, b.expectedDigest = wire.NewBitmap(b.getChunkCount()), expected
	}
}

func (b *Blob) acceptsUnverified(index int) bool {
	return b.unverified != nil && index < b.getChunkCount() && !b.present.Has(index) && !b.unverified.Has(index)
}

// putUnverified stores an overheard chunk for which acceptsUnverified holds, unless it has the wrong length.
func (b *Blob) putUnverified(index int, chunk []byte) {
	if len(chunk) == len(b.getChunk(index)) {
		copy(b.getChunk(index), chunk)
		b.unverified.Add(index)
		b.unverifiedCount++
		b.checkCompletion()
	}
}

// checkCompletion follows each new chunk. A wrong digest discards all overheard chunks, and the blob takes no more of them.
func (b *Blob) checkCompletion() {
	if b.GetMissingBytes() > 0 {
		return
	}
	if b.unverifiedCount > 0 && computeDigest(b.data) == b.expectedDigest {
		for index := range b.getChunkCount() {
			if !b.present.Has(index) {
				b.markPresent(index)
			}
		}
	}
	b.unverified, b.unverifiedCount = nil, 0
	if b.IsComplete() {
		b.onComplete()
	}
}

// appendReceived appends the bitmap of the present and the unverified chunks.
func (b *Blob) appendReceived(buffer wire.Buffer) wire.Buffer {
	buffer = append(buffer, b.present...)
	for offset, bits := range b.unverified {
		buffer[len(buffer)-len(b.present)+offset] |= bits
	}
	return buffer
}
