package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// An index file is a sequence of blocks in key order, and then a root block. A block is a sequence of
// (key, address, size) as varints, and ends with their CRC-32C. The root has the first key, the offset and
// the size of each other block.
const (
	indexExtension  = ".index"
	indexBlockBytes = 4000
	checksumBytes   = 4
)

var errDamagedBlock = errors.New("index block fails its checksum")

// indexFile is the state of one index in a version.
type indexFile struct {
	number uint64
	// The index has every live record from firstAddress to lastAddress.
	firstAddress, lastAddress address
	entryCount, liveCount     int64
	rootOffset, sizeBytes     int64
	source                    *indexSource // shared by all versions
}

// indexSource gives the contents of an index: those of its file, or a rebuilt copy in memory.
type indexSource struct {
	contents     atomic.Pointer[indexContents]
	rebuildMutex sync.Mutex
}

type indexContents struct {
	reader     io.ReaderAt
	blocks     []reference // the address of each is its offset in reader
	isInMemory bool
}

func newIndexSource(contents *indexContents) *indexSource {
	source := &indexSource{}
	source.contents.Store(contents)
	return source
}

// readVerified returns the bytes of block without their checksum, errDamagedBlock or files.ErrUnreadable. It uses buffer
// if that is large enough.
func readVerified(file io.ReaderAt, block reference, buffer []byte) ([]byte, error) {
	data := slices.Grow(buffer[:0], int(block.sizeBytes))[:block.sizeBytes]
	err := files.ReadPadded(file, data, int64(block.address))
	if err != nil {
		return nil, err
	}
	end := len(data) - checksumBytes
	if end <= 0 || files.UpdateChecksum(0, data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, errDamagedBlock
	}
	return data[:end], nil
}

// decodeReference returns the fields of the reference at offset in a verified block, and the offset of the next one.
func decodeReference(data []byte, offset int) (keyStart, keyEnd int, at address, sizeBytes int64, nextOffset int) {
	keyLength, length := binary.Uvarint(data[offset:])
	keyStart = offset + length
	keyEnd = keyStart + int(keyLength)
	rawAddress, addressLength := binary.Uvarint(data[keyEnd:])
	rawSize, sizeLength := binary.Uvarint(data[keyEnd+addressLength:])
	return keyStart, keyEnd, address(rawAddress), int64(rawSize), keyEnd + addressLength + sizeLength
}

// readBlock returns the references of block, errDamagedBlock or files.ErrUnreadable.
func readBlock(file io.ReaderAt, block reference) ([]reference, error) {
	data, err := readVerified(file, block, nil)
	if err != nil {
		return nil, err
	}
	text, references := string(data), make([]reference, 0, len(data)/24) // The keys share one allocation.
	for offset := 0; offset < len(data); {
		keyStart, keyEnd, at, sizeBytes, nextOffset := decodeReference(data, offset)
		references, offset = append(references, reference{text[keyStart:keyEnd], at, sizeBytes}), nextOffset
	}
	return references, nil
}

var lookupBuffers = sync.Pool{New: func() any { return new([2 * indexBlockBytes]byte) }}

// findReference searches the one block that may have key. It allocates nothing, because each new event of the mission log
// looks up several absent keys in every index.
func (c *indexContents) findReference(key string) (_ reference, isFound bool, _ error) {
	blockIndex := findFloor(c.blocks, key)
	if blockIndex < 0 {
		return reference{}, false, nil
	}
	buffer := lookupBuffers.Get().(*[2 * indexBlockBytes]byte)
	defer lookupBuffers.Put(buffer)
	data, err := readVerified(c.reader, c.blocks[blockIndex], buffer[:])
	for offset := 0; offset < len(data); {
		keyStart, keyEnd, at, sizeBytes, nextOffset := decodeReference(data, offset)
		if string(data[keyStart:keyEnd]) >= key {
			return reference{key, at, sizeBytes}, string(data[keyStart:keyEnd]) == key, nil
		}
		offset = nextOffset
	}
	return reference{}, false, err
}

// indexWriter encodes references, which must be added in key order.
type indexWriter struct {
	chunkWriter
	block      wire.Buffer
	blocks     []reference
	entryCount int64
}

func (r reference) appendTo(block wire.Buffer) wire.Buffer {
	return block.Text(r.key).Uint(uint64(r.address)).Uint(uint64(r.sizeBytes))
}

func (w *indexWriter) addReference(next reference) {
	if len(w.block) >= indexBlockBytes {
		w.finishBlock()
	}
	if len(w.block) == 0 {
		// The copy keeps the root from retaining the block that the key was read from.
		w.blocks = append(w.blocks, reference{key: string([]byte(next.key)), address: address(w.getOffset())})
	}
	w.block = next.appendTo(w.block)
	w.blocks[len(w.blocks)-1].sizeBytes = int64(len(w.block) + checksumBytes)
	w.entryCount++
}

func (w *indexWriter) finishBlock() {
	w.buffer = binary.LittleEndian.AppendUint32(append(w.buffer, w.block...), files.UpdateChecksum(0, w.block))
	w.block = w.block[:0]
	w.flushFullChunk()
}

// appendRoot ends the index.
func (w *indexWriter) appendRoot() (rootOffset int64) {
	w.finishBlock()
	rootOffset = w.getOffset()
	for _, block := range w.blocks {
		w.block = block.appendTo(w.block)
	}
	w.finishBlock()
	return rootOffset
}

func (f *indexFile) getRoot() reference {
	return reference{address: address(f.rootOffset), sizeBytes: f.sizeBytes - f.rootOffset}
}

// loadRoot sets the source of index, whose blocks are in file.
func (a *Archive) loadRoot(index *indexFile, file files.File) error {
	blocks, err := readBlock(file, index.getRoot())
	contents := &indexContents{reader: file, blocks: blocks}
	index.source = newIndexSource(contents)
	if err != nil {
		return a.rebuildIndex(index, contents)
	}
	return nil
}

// rebuildIndex replaces the damaged or unreadable contents of index with a copy in memory, made of its intact
// blocks and of the keys in the data files. The next change of the archive writes it to a new file.
func (a *Archive) rebuildIndex(index *indexFile, damaged *indexContents) error {
	index.source.rebuildMutex.Lock()
	defer index.source.rebuildMutex.Unlock()
	if index.source.contents.Load() != damaged {
		return nil
	}
	var references []reference
	var readErr error
	for _, block := range damaged.blocks {
		intact, err := readBlock(damaged.reader, block)
		if errors.Is(err, files.ErrUnreadable) {
			readErr = err
		}
		references = append(references, intact...)
	}
	for _, file := range a.current.dataFiles {
		if file.number < index.firstAddress.getFileNumber() || file.number > index.lastAddress.getFileNumber() {
			continue
		}
		records, isComplete, err := a.readLiveRecords(file)
		// An unreadable block may hold the only copy of a damaged record's key.
		if err != nil || !isComplete && readErr != nil {
			return cmp.Or(err, readErr)
		}
		for _, record := range records {
			references = append(references, record.getReference())
		}
	}
	references = slices.DeleteFunc(references, func(candidate reference) bool {
		return candidate.address < index.firstAddress || candidate.address > index.lastAddress || !a.current.isLive(candidate.address)
	})
	a.countIncident(errDamagedBlock)
	index.source.contents.Store(buildInMemory(selectNewest(references)))
	return nil
}

// selectNewest sorts references by key, and keeps the one with the highest address of each key.
func selectNewest(references []reference) []reference {
	slices.SortFunc(references, func(a, b reference) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(b.address, a.address)) })
	return slices.CompactFunc(references, func(a, b reference) bool { return a.key == b.key })
}

func buildInMemory(sorted []reference) *indexContents {
	var writer indexWriter
	for _, next := range sorted {
		writer.addReference(next)
	}
	writer.finishBlock()
	return &indexContents{reader: bytes.NewReader(writer.buffer), blocks: writer.blocks, isInMemory: true}
}

// newMemoryIndex returns an index of sorted, which must not be empty. It has no file until it is merged.
func newMemoryIndex(sorted []reference) indexFile {
	index := indexFile{firstAddress: sorted[0].address, entryCount: int64(len(sorted)), liveCount: int64(len(sorted))}
	for _, next := range sorted {
		index.firstAddress, index.lastAddress = min(index.firstAddress, next.address), max(index.lastAddress, next.address)
	}
	contents := buildInMemory(sorted)
	for _, block := range contents.blocks {
		index.sizeBytes += block.sizeBytes
	}
	index.rootOffset, index.source = index.sizeBytes, newIndexSource(contents)
	return index
}
