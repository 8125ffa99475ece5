package transfer

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

const sealTagBytes = 16

// Seal lets its holders read and verify the chunks of one stream without a session with the sender. It must travel
// encrypted. The zero value is no seal.
type Seal struct {
	key    [32]byte // random, and used for one blob, so a chunk's index is a unique nonce
	digest digest
}

type digest [16]byte

func computeDigest(data []byte) digest {
	sum := sha256.Sum256(data)
	return digest(sum[:])
}

// AppendTo appends the encoding of s.
func (s Seal) AppendTo(buffer wire.Buffer) wire.Buffer {
	if s == (Seal{}) {
		return buffer.Bool(false)
	}
	return append(append(buffer.Bool(true), s.key[:]...), s.digest[:]...)
}

// ReadSeal reads what Seal.AppendTo wrote.
func ReadSeal(reader *wire.Reader) (s Seal) {
	if reader.Bool() {
		copy(s.key[:], reader.Raw(len(s.key)))
		copy(s.digest[:], reader.Raw(len(s.digest)))
	}
	return s
}

// chunkCipher encrypts and decrypts chunks under a Seal.
type chunkCipher struct {
	aead  cipher.AEAD
	nonce [12]byte
}

func (s Seal) newCipher() *chunkCipher { return &chunkCipher{aead: identity.NewPortableCipher(s.key)} }

func (c *chunkCipher) getNonce(index int) []byte {
	binary.LittleEndian.PutUint64(c.nonce[:], uint64(index))
	return c.nonce[:]
}

func (c *chunkCipher) appendSealed(buffer []byte, index int, chunk []byte) []byte {
	return c.aead.Seal(buffer, c.getNonce(index), chunk, nil)
}

// openChunk returns the plaintext in the space of buffer, or nil if sealed is not the chunk at index.
func (c *chunkCipher) openChunk(buffer []byte, index int, sealed []byte) []byte {
	chunk, _ := c.aead.Open(buffer[:0], c.getNonce(index), sealed, nil)
	return chunk
}
