package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// Store format 2 kept the archive in a bbolt file with one bucket, in which each value ends with the CRC-32C
// of its key and itself. This file reads its pages directly, because bbolt stops at the first damaged one.
//
// A page starts with its ID (8), flags (2), element count (2) and number of overflow pages (4). A branch
// element is a key offset (4), a key length (4) and a page ID (8). A leaf element is flags (4), a key offset
// (4), a key length (4) and a value length (4). Key offsets count from the element.
const (
	boltName        = "archive.db"
	boltHeaderBytes = 16 // of a page, an element and a bucket alike
	boltBranchPage  = 1
	boltLeafPage    = 2
	boltBucketFlag  = 1
	// Offsets in the two meta pages.
	boltPageSizeOffset, boltRootOffset, boltTransactionOffset, boltChecksumOffset = 24, 32, 64, 72
	minBoltPageBytes, maxBoltPageBytes                                            = 4 << 10, 64 << 10
)

// keyInterval is [first, end). An empty end is unbounded.
type keyInterval struct{ first, end string }

// boltImport copies the records of a bbolt file to an Archive.
type boltImport struct {
	archive              *Archive
	file                 files.File
	fileBytes, pageBytes int64
	visitedPages         map[uint64]bool
	// damaged holds the keys below the damaged pages.
	damaged []keyInterval
	// isSalvaging restricts the import to the keys of damaged that have no record yet.
	isSalvaging bool
	batch       map[string]entry.Entry
	batchBytes  int64
	err         error
}

// GetFormat2Bytes returns the size of the format 2 archive in fileSystem, or 0 if there is none.
func GetFormat2Bytes(fileSystem files.System) (sizeBytes int64, err error) {
	err = files.ReadUncached(fileSystem, boltName, func(file files.File) (err error) {
		sizeBytes, err = file.GetSize()
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	return sizeBytes, err
}

// RemovePartialConversion removes what a failed MigrateFormat2 has written, while no Archive is open. It does nothing
// once the format 2 archive is gone.
func RemovePartialConversion(fileSystem files.System) error {
	names, err := fileSystem.List()
	if err != nil || !slices.Contains(names, boltName) {
		return err
	}
	for _, name := range names {
		_, isData := files.ParseName(name, dataExtension)
		_, isIndex := files.ParseName(name, indexExtension)
		if isData || isIndex || slices.Contains(manifestNames[:], name) {
			err = errors.Join(err, fileSystem.Remove(name))
		}
	}
	return err
}

// MigrateFormat2 copies the records of a format 2 archive into a. The old file is unchanged until removeSource is
// called, and the next call starts again. removeSource is nil if there is no such archive.
func (a *Archive) MigrateFormat2() (removeSource func() error, _ error) {
	fileSystem := a.config.FileSystem
	names, err := fileSystem.List()
	if err != nil || !slices.Contains(names, boltName) {
		return nil, err
	}
	file, err := fileSystem.Open(boltName)
	if err != nil {
		return nil, err
	}
	b := boltImport{archive: a, file: file, pageBytes: minBoltPageBytes, visitedPages: map[uint64]bool{}, batch: map[string]entry.Entry{}}
	b.fileBytes, b.err = file.GetSize()
	b.importTree(b.readRootID(), keyInterval{})
	b.applyBatch()
	if len(b.damaged) > 0 {
		b.salvagePages()
	}
	err = errors.Join(b.err, file.Close())
	if err != nil {
		return nil, fmt.Errorf("convert %s, which needs up to %d bytes of free disk space: %w", boltName, b.fileBytes+a.config.FileBytes, err)
	}
	if len(b.damaged) > 0 {
		a.reportLoss(fmt.Sprintf("%s was damaged, and is kept as %[1]s.damaged", boltName))
		return func() error { return errors.Join(fileSystem.Rename(boltName, boltName+".damaged"), fileSystem.Sync()) }, nil
	}
	return func() error { return errors.Join(fileSystem.Remove(boltName), fileSystem.Sync()) }, nil
}

func (b *boltImport) readBytes(offset, length int64) []byte {
	data := make([]byte, length)
	if b.err == nil {
		b.err = files.ReadPadded(b.file, data, offset)
	}
	return data
}

// readRootID returns the root page of the newest intact meta page. The second one is at the page size.
func (b *boltImport) readRootID() (rootID uint64) {
	var newestTransaction uint64
	intactCount := 0
	for offset := int64(0); offset <= maxBoltPageBytes && intactCount < 2; offset = max(2*offset, minBoltPageBytes) {
		meta, hash := b.readBytes(offset, boltChecksumOffset+8), fnv.New64a()
		hash.Write(meta[boltHeaderBytes:boltChecksumOffset])
		if hash.Sum64() != binary.LittleEndian.Uint64(meta[boltChecksumOffset:]) {
			continue
		}
		intactCount++
		if transaction := binary.LittleEndian.Uint64(meta[boltTransactionOffset:]); transaction >= newestTransaction {
			newestTransaction, rootID = transaction, binary.LittleEndian.Uint64(meta[boltRootOffset:])
			b.pageBytes = readUint32(meta[boltPageSizeOffset:])
		}
	}
	if intactCount < 2 {
		b.damaged = append(b.damaged, keyInterval{})
	}
	return rootID
}

func readUint32(data []byte) int64 { return int64(binary.LittleEndian.Uint32(data)) }

// readPage returns the page id with its overflow pages, or nil if its header is damaged.
func (b *boltImport) readPage(id uint64) []byte {
	if id >= uint64(b.fileBytes/b.pageBytes) {
		return nil
	}
	offset := int64(id) * b.pageBytes
	header := b.readBytes(offset, boltHeaderBytes)
	if binary.LittleEndian.Uint64(header) != id {
		return nil
	}
	return b.readBytes(offset, min((1+readUint32(header[12:]))*b.pageBytes, b.fileBytes-offset))
}

// boltElement is a child of a branch page, or a key and value of a leaf page.
type boltElement struct {
	key      string
	value    []byte
	childID  uint64
	isBucket bool
}

// decodePage returns the elements of page that lie within it, and whether that is all of them.
func decodePage(page []byte) (elements []boltElement, isIntact bool) {
	if len(page) < boltHeaderBytes {
		return nil, false
	}
	flags, count := binary.LittleEndian.Uint16(page[8:]), int(binary.LittleEndian.Uint16(page[10:]))
	if flags != boltBranchPage && flags != boltLeafPage || (1+count)*boltHeaderBytes > len(page) {
		return nil, false
	}
	for position := range count {
		data := page[(1+position)*boltHeaderBytes:]
		element := boltElement{childID: binary.LittleEndian.Uint64(data[8:])}
		start, keyBytes, valueBytes := readUint32(data), readUint32(data[4:]), int64(0)
		if flags == boltLeafPage {
			element = boltElement{isBucket: readUint32(data) == boltBucketFlag}
			start, keyBytes, valueBytes = readUint32(data[4:]), readUint32(data[8:]), readUint32(data[12:])
		}
		if keyBytes > 0 && start+keyBytes+valueBytes <= int64(len(data)) {
			element.key, element.value = string(data[start:][:keyBytes]), data[start+keyBytes:][:valueBytes]
			elements = append(elements, element)
		}
	}
	return elements, len(elements) == count
}

// importTree imports the records below the page id, which holds keys.
func (b *boltImport) importTree(id uint64, keys keyInterval) {
	var page []byte
	if !b.visitedPages[id] {
		b.visitedPages[id], page = true, b.readPage(id)
	}
	b.importPage(page, keys)
}

func (b *boltImport) importPage(page []byte, keys keyInterval) {
	elements, isIntact := decodePage(page)
	for position, element := range elements {
		switch {
		case element.childID != 0:
			childKeys := keyInterval{element.key, keys.end}
			if position+1 < len(elements) {
				childKeys.end = elements[position+1].key
			}
			b.importTree(element.childID, childKeys)
		case !element.isBucket || len(element.value) < boltHeaderBytes:
			isIntact = b.importRecord(element) && isIntact
		case binary.LittleEndian.Uint64(element.value) == 0: // a small bucket holds its page inline
			b.importPage(element.value[boltHeaderBytes:], keyInterval{})
		default:
			b.importTree(binary.LittleEndian.Uint64(element.value), keyInterval{})
		}
	}
	if !isIntact {
		b.damaged = append(b.damaged, keys)
	}
}

// importRecord reports whether element has an intact record.
func (b *boltImport) importRecord(element boltElement) bool {
	length := len(element.value) - checksumBytes
	keyChecksum := files.UpdateChecksum(0, []byte(element.key))
	if length < 0 || files.UpdateChecksum(keyChecksum, element.value[:length]) != binary.LittleEndian.Uint32(element.value[length:]) {
		return false
	}
	b.addEntry(entry.Entry{Key: element.key, Value: element.value[:length]})
	return true
}

// salvagePages searches the pages that the tree did not reach for the keys of its damaged parts. The first
// key of such a part is known from its parent; if that is not found, it is stored as lost.
func (b *boltImport) salvagePages() {
	b.isSalvaging = true
	for id := uint64(b.fileBytes / b.pageBytes); id > 1; id-- {
		if !b.visitedPages[id] {
			elements, _ := decodePage(b.readPage(id))
			for _, element := range elements {
				b.importRecord(element)
			}
		}
	}
	for _, keys := range b.damaged {
		if keys.first != "" {
			b.addEntry(entry.Entry{Key: keys.first, Kind: entry.Lost})
		}
	}
	b.applyBatch()
}

func (b *boltImport) isMissing(key string) bool {
	_, isBatched := b.batch[key]
	isDamaged := slices.ContainsFunc(b.damaged, func(keys keyInterval) bool { return key >= keys.first && (keys.end == "" || key < keys.end) })
	if isBatched || !isDamaged {
		return false
	}
	var stored entry.Entry
	stored, b.err = b.archive.Get(key)
	return stored.Kind == entry.Deletion
}

func (b *boltImport) addEntry(added entry.Entry) {
	if b.err != nil || b.isSalvaging && !b.isMissing(added.Key) {
		return
	}
	b.batch[added.Key] = added
	b.batchBytes += added.GetSizeBytes()
	if b.batchBytes >= b.archive.config.FileBytes {
		b.applyBatch()
	}
}

func (b *boltImport) applyBatch() {
	var sorted []entry.Entry
	for _, key := range slices.Sorted(maps.Keys(b.batch)) {
		sorted = append(sorted, b.batch[key])
	}
	if b.err == nil {
		b.err = b.archive.Apply(sorted, 0)
	}
	clear(b.batch)
	b.batchBytes = 0
}
