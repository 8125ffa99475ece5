package virtual

import (
	"bytes"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

const blockBytes = 16 << 10

// content holds the written bytes of a file. All but the block of the latest write are compressed, because a store's
// files are mostly padding and generated images. The zero value is empty.
type content struct {
	length int
	// blocks never change in place, so clones share them. A missing or nil block is all zeros.
	blocks [][]byte
	// openBlock, unless nil, replaces blocks[openIndex].
	openBlock []byte
	openIndex int
}

// scratchPool holds buffers that fit a block in either form.
var scratchPool = sync.Pool{New: func() any { return new(make([]byte, s2.MaxEncodedLen(blockBytes))) }}

func (c *content) clone() content {
	return content{c.length, slices.Clone(c.blocks), slices.Clone(c.openBlock), c.openIndex}
}

// decodeBlock fills target, which has blockBytes, with a block that is not open.
func (c *content) decodeBlock(index int, target []byte) {
	if index >= len(c.blocks) || c.blocks[index] == nil {
		clear(target)
	} else if _, err := s2.Decode(target, c.blocks[index]); err != nil {
		panic("virtual: a block that storeBlock encoded is invalid: " + err.Error())
	}
}

func (c *content) storeBlock(index int, block []byte) {
	scratch := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	c.blocks = append(c.blocks, make([][]byte, max(0, index+1-len(c.blocks)))...)
	c.blocks[index] = bytes.Clone(s2.Encode(*scratch, block)) //nolint:staticcheck // its successor would be a further dependency, and no block is kept
}

// readAt fills buffer. The bytes beyond length are zeros.
func (c *content) readAt(buffer []byte, offset int) {
	for len(buffer) > 0 {
		index, start := offset/blockBytes, offset%blockBytes
		target := buffer[:min(len(buffer), blockBytes-start)]
		switch {
		case c.openBlock != nil && index == c.openIndex:
			copy(target, c.openBlock[start:])
		case len(target) == blockBytes:
			c.decodeBlock(index, target)
		default:
			scratch := scratchPool.Get().(*[]byte)
			c.decodeBlock(index, (*scratch)[:blockBytes])
			copy(target, (*scratch)[start:])
			scratchPool.Put(scratch)
		}
		buffer, offset = buffer[len(target):], offset+len(target)
	}
}

func (c *content) readAll() []byte {
	data := make([]byte, c.length)
	c.readAt(data, 0)
	return data
}

func (c *content) writeAt(data []byte, offset int) {
	c.length = max(c.length, offset+len(data))
	for len(data) > 0 {
		index, start := offset/blockBytes, offset%blockBytes
		source := data[:min(len(data), blockBytes-start)]
		switch {
		case c.openBlock != nil && index == c.openIndex:
			copy(c.openBlock[start:], source)
		case len(source) == blockBytes:
			c.storeBlock(index, source)
		default:
			c.moveOpenBlock(index)
			copy(c.openBlock[start:], source)
		}
		data, offset = data[len(source):], offset+len(source)
	}
}

func (c *content) moveOpenBlock(index int) {
	if c.openBlock == nil {
		c.openBlock = make([]byte, blockBytes)
	} else {
		c.storeBlock(c.openIndex, c.openBlock)
	}
	c.openIndex = index
	c.decodeBlock(index, c.openBlock)
}

// truncate removes the bytes from length on, if there are any.
func (c *content) truncate(length int) {
	if length < c.length {
		c.writeAt(make([]byte, c.length-length), length)
		c.length = length
	}
}
