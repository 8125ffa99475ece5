// Package files defines the disk access of a store, which the host and the simulator implement.
package files

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

var (
	// ErrUnreadable reports a read that failed with an I/O error.
	ErrUnreadable = errors.New("disk read failed")
	// ErrNoSpace reports a write that was not started because the disk has too little space.
	ErrNoSpace = errors.New("the disk is full")
)

// System is the flat directory that holds the files of one store. Its methods may be called concurrently.
type System interface {
	// List returns the file names in ascending order.
	List() ([]string, error)
	// Open opens a file for reading and writing, and creates it if it does not exist.
	Open(name string) (File, error)
	// OpenUncached opens an existing file for reads that bypass the page cache, which can hide damage to the medium
	// and still has the data of a failed sync. A missing file gives fs.ErrNotExist.
	OpenUncached(name string) (File, error)
	// Rename changes the name of a file, which may be open.
	Rename(oldName, newName string) error
	// Remove deletes a file.
	Remove(name string) error
	// Sync makes earlier creations, renames and removals durable.
	Sync() error
	// GetFreeBytes returns the space that the disk has left for this process.
	GetFreeBytes() (int64, error)
	// IsNoSpaceError reports whether err, from the directory or one of its files, means that the disk or the quota is full.
	IsNoSpaceError(err error) bool
	// Close releases the directory.
	Close() error
}

// File is an open file. ReadAt may be called concurrently with the other methods.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// GetSize returns the length of the file in bytes.
	GetSize() (int64, error)
	// Sync makes earlier writes durable.
	Sync() error
}

// ReadUncached calls read with the file of System.OpenUncached.
func ReadUncached(system System, name string, read func(File) error) error {
	file, err := system.OpenUncached(name)
	if err != nil {
		return err
	}
	return errors.Join(read(file), file.Close())
}

// ReadAllUncached is ReadAll for the file of System.OpenUncached.
func ReadAllUncached(system System, name string) (data []byte, badPageOffsets []int64, err error) {
	err = ReadUncached(system, name, func(file File) (err error) {
		data, badPageOffsets, err = ReadAll(file)
		return err
	})
	return data, badPageOffsets, err
}

// ListPresent returns a function that reports whether system has a file now. If the directory cannot be read, every
// file counts as present.
func ListPresent(system System) (isPresent func(name string) bool) {
	names, err := system.List()
	return func(name string) bool {
		_, isListed := slices.BinarySearch(names, name)
		return isListed || err != nil && !errors.Is(err, fs.ErrNotExist)
	}
}

// RemoveIfPresent is System.Remove, for which a missing file is no error.
func RemoveIfPresent(system System, name string) error {
	err := system.Remove(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// IsDiskFull reports whether err means that system lacks space.
func IsDiskFull(system System, err error) bool {
	return errors.Is(err, ErrNoSpace) || system.IsNoSpaceError(err)
}

// ReadPadded fills buffer from offset, with zeros for bad pages and beyond the end of the file. Both
// thus show as a checksum mismatch, and the only error is ErrUnreadable.
func ReadPadded(file io.ReaderAt, buffer []byte, offset int64) error {
	_, err := readPadded(file, buffer, offset)
	return err
}

func readPadded(file io.ReaderAt, buffer []byte, offset int64) (badPageOffsets []int64, err error) {
	count, err := file.ReadAt(buffer, offset)
	clear(buffer[count:])
	if badPages, isPermanent := errors.AsType[*BadPagesError](err); isPermanent {
		return badPages.Offsets, nil
	}
	if isReadFailure(err) {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return nil, nil
}

// ReadAll returns the contents of file as ReadPadded does, and the offsets of its bad pages.
func ReadAll(file File) (data []byte, badPageOffsets []int64, err error) {
	sizeBytes, err := file.GetSize()
	if err != nil {
		return nil, nil, err
	}
	return ReadPrefix(file, sizeBytes)
}

// ReadPrefix is ReadAll for the first sizeBytes of file.
func ReadPrefix(file File, sizeBytes int64) (data []byte, badPageOffsets []int64, err error) {
	data = make([]byte, sizeBytes)
	badPageOffsets, err = readPadded(file, data, 0)
	return data, badPageOffsets, err
}

// WriteAndSync writes data at offset and makes it durable.
func WriteAndSync(file File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if err != nil {
		return err
	}
	return file.Sync()
}

// FormatName returns the name of the file with number and extension.
func FormatName(number uint64, extension string) string {
	return fmt.Sprintf("%08d%s", number, extension)
}

// ParseName is the inverse of FormatName.
func ParseName(name, extension string) (number uint64, isValid bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, extension), 10, 32)
	return number, err == nil && name == FormatName(number, extension)
}

// AlignUp rounds sizeBytes up to a multiple of blockBytes.
func AlignUp(sizeBytes, blockBytes int64) int64 {
	return (sizeBytes + blockBytes - 1) / blockBytes * blockBytes
}

// PadToBlock appends zeros to data, which belongs at offset, up to a multiple of blockBytes in the file. A write of a
// part of a page must read the page first, so it fails on a bad sector, which a write of the whole page replaces.
func PadToBlock(data []byte, offset, blockBytes int64) []byte {
	end := offset + int64(len(data))
	return append(data, make([]byte, AlignUp(end, blockBytes)-end)...)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum extends the CRC-32C checksum, which starts at 0, by data.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoli, data)
}
