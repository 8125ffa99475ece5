package archive

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// A data file is a sequence of records, with zeros after each batch up to a block boundary:
//
//	header checksum (4) | body checksum (4) | value length (4) | kind (1) | key length (3) | key | value
//
// Integers are little-endian and checksums are CRC-32C. The header checksum starts from the record's
// address, so a search after damage does not take a copy of a record inside a value for a record.
const (
	dataExtension     = ".data"
	recordHeaderBytes = 16
)

// dataFile is the state of one data file in a version.
type dataFile struct {
	number    uint64
	sizeBytes int64    // what lies beyond it was never committed
	dead      []extent // sorted and disjoint
	deadBytes int64
	file      files.File
	isDamaged *atomic.Bool // shared by all versions
}

// locatedEntry is a record of a data file.
type locatedEntry struct {
	entry.Entry
	address address
}

func (e *locatedEntry) getReference() reference {
	return reference{e.Key, e.address, int64(recordHeaderBytes + len(e.Key) + len(e.Value))}
}

func computeHeaderChecksum(record []byte, at address) uint32 {
	return files.UpdateChecksum(uint32(at>>32)<<24^uint32(at), record[4:recordHeaderBytes])
}

func (e *locatedEntry) appendTo(data []byte) []byte {
	start := len(data)
	data = append(append(append(data, make([]byte, recordHeaderBytes)...), e.Key...), e.Value...)
	record := data[start:]
	binary.LittleEndian.PutUint32(record[4:], files.UpdateChecksum(0, record[recordHeaderBytes:]))
	binary.LittleEndian.PutUint32(record[8:], uint32(len(e.Value)))
	binary.LittleEndian.PutUint32(record[12:], uint32(len(e.Key))<<8|uint32(e.Kind))
	binary.LittleEndian.PutUint32(record, computeHeaderChecksum(record, e.address))
	return data
}

// decodeRecord decodes the record at the start of data, and reports whether it is intact.
func decodeRecord(data []byte, at address) (locatedEntry, bool) {
	if len(data) < recordHeaderBytes || binary.LittleEndian.Uint64(data) == 0 || binary.LittleEndian.Uint32(data) != computeHeaderChecksum(data, at) {
		return locatedEntry{}, false
	}
	keyEnd := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[12:])>>8)
	end := keyEnd + int64(binary.LittleEndian.Uint32(data[8:]))
	if end > int64(len(data)) || binary.LittleEndian.Uint32(data[4:]) != files.UpdateChecksum(0, data[recordHeaderBytes:end]) {
		return locatedEntry{}, false
	}
	return locatedEntry{entry.Entry{Key: string(data[recordHeaderBytes:keyEnd]), Value: data[keyEnd:end:end], Kind: entry.Kind(data[12])}, at}, true
}

func (a *Archive) reportDamage(file *dataFile) {
	file.isDamaged.Store(true)
	a.reportLoss(fmt.Sprintf("the archive file %s is damaged", files.FormatName(file.number, dataExtension)))
}

// readRecord returns the live record of target, which has the kind Lost if it is damaged.
func (a *Archive) readRecord(target reference) (_ entry.Entry, isIntact bool, _ error) {
	file, data := a.current.findDataFile(target.address.getFileNumber()), make([]byte, target.sizeBytes)
	err := files.ReadPadded(file.file, data, target.address.getOffset())
	if err != nil {
		return entry.Entry{}, false, err
	}
	record, isIntact := decodeRecord(data, target.address)
	if !isIntact || record.Key != target.key {
		a.reportDamage(file)
		return entry.Entry{Key: target.key, Kind: entry.Lost}, false, nil
	}
	return record.Entry, true, nil
}

// readLiveRecords returns the intact live records of file, and whether they are all of its live records.
func (a *Archive) readLiveRecords(file dataFile) (records []locatedEntry, isComplete bool, err error) {
	data, err := file.readContents(file.file)
	if err != nil {
		return nil, false, err
	}
	records, isComplete = file.decodeLiveRecords(data)
	if !isComplete {
		a.reportDamage(&file)
	}
	return records, isComplete, nil
}

// readContents returns the committed bytes of f from source.
func (f *dataFile) readContents(source files.File) ([]byte, error) {
	data := make([]byte, f.sizeBytes)
	return data, files.ReadPadded(source, data, 0)
}

// decodeRecords yields the intact records in data, the contents of the data file with number.
func decodeRecords(number uint64, data []byte) iter.Seq[locatedEntry] {
	return func(yield func(locatedEntry) bool) {
		for offset := int64(0); offset < int64(len(data)); {
			record, isIntact := decodeRecord(data[offset:], newAddress(number, offset))
			if !isIntact {
				offset++
				continue
			}
			if !yield(record) {
				return
			}
			offset += record.getReference().sizeBytes
		}
	}
}

// decodeLiveRecords is readLiveRecords for data, the contents of f, without a report.
func (f *dataFile) decodeLiveRecords(data []byte) (records []locatedEntry, isComplete bool) {
	missingBytes := f.getLiveBytes()
	for record := range decodeRecords(f.number, data) {
		if f.isLive(record.address.getOffset()) {
			records, missingBytes = append(records, record), missingBytes-record.getReference().sizeBytes
		}
	}
	return records, missingBytes == 0
}

// appendSorted is appendRecords with the backups in blocks of their own. The references are sorted too.
func (a *Archive) appendSorted(next *version, sorted []entry.Entry) (references []reference, _ error) {
	for _, isBackup := range []bool{false, true} {
		selected := slices.DeleteFunc(slices.Clone(sorted), func(candidate entry.Entry) bool { return candidate.IsBackup() != isBackup })
		added, err := a.appendRecords(next, selected)
		if err != nil {
			return nil, err
		}
		references = append(references, added...)
	}
	return selectNewest(references), nil
}

// appendRecords writes entries to the newest data file of next, and to new ones, and syncs them.
func (a *Archive) appendRecords(next *version, entries []entry.Entry) (references []reference, err error) {
	for len(entries) > 0 {
		target, err := a.openTail(next)
		if err != nil {
			return nil, err
		}
		writer := chunkWriter{file: target.file, flushedBytes: target.sizeBytes}
		for ; len(entries) > 0 && writer.getOffset() < a.config.FileBytes; entries = entries[1:] {
			record := locatedEntry{entries[0], newAddress(target.number, writer.getOffset())}
			writer.buffer, references = record.appendTo(writer.buffer), append(references, record.getReference())
			writer.flushFullChunk()
		}
		padding := extent{writer.getOffset(), files.AlignUp(writer.getOffset(), a.config.BlockBytes)}
		target.sizeBytes = padding.end
		target.markDead(padding)
		writer.buffer = files.PadToBlock(writer.buffer, writer.flushedBytes, a.config.BlockBytes)
		err = writer.flushChunk()
		if err != nil {
			if !files.IsDiskFull(a.config.FileSystem, err) {
				a.unwritableFile = target.number
			}
			return nil, err
		}
	}
	return references, nil
}

// openTail returns the data file that takes the next record, which it adds to next if necessary.
func (a *Archive) openTail(next *version) (*dataFile, error) {
	if count := len(next.dataFiles); count > 0 {
		tail := &next.dataFiles[count-1]
		// After a newer file was deleted, an append to this one would fall into the addresses of an index.
		isNewest := len(next.indexes) == 0 || next.indexes[len(next.indexes)-1].lastAddress < newAddress(tail.number, tail.sizeBytes)
		if isNewest && tail.sizeBytes < a.config.FileBytes && tail.getLiveBytes() > 0 && !tail.isDamaged.Load() && tail.number != a.unwritableFile {
			return tail, nil
		}
	}
	number, file, err := a.createFile(dataExtension)
	if err != nil {
		return nil, err
	}
	next.dataFiles = append(next.dataFiles, dataFile{number: number, file: file, isDamaged: new(atomic.Bool)})
	return &next.dataFiles[len(next.dataFiles)-1], nil
}
