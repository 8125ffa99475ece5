package files

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// PageBytes is the unit in which a disk's contents become unreadable, and the alignment of direct I/O.
	PageBytes = 4096
	// salvageRoundCount is the number of rounds in which a page must fail while the disk passes a probe.
	salvageRoundCount = 4
	// The probes of the last two rounds need strictReadCount successful reads in a row. If reads fail at random, at any
	// rate, a page is thus taken for a bad one with a probability below 1e-10.
	strictReadCount = 32
	// maxProbedFileCount bounds the files that are read on a full disk, since each is a further chance to pass.
	maxProbedFileCount = 3
	// ProbeName is a temporary file that a System should access with direct I/O, so that no cache hides a failing disk.
	ProbeName = "disk.probe"
)

// BadPagesError reports a read that is complete except for permanently unreadable pages, which read as zeros.
type BadPagesError struct {
	Offsets []int64 // in the file, ascending
}

func (e *BadPagesError) Error() string {
	return fmt.Sprintf("%d pages are unreadable, the first at offset %d", len(e.Offsets), e.Offsets[0])
}

// NewAlignedBuffer returns a buffer that direct I/O accepts.
func NewAlignedBuffer(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes+PageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%PageBytes:][:sizeBytes]
}

// WithSalvage returns a view of system whose reads tell bad pages from a disk that fails for a while. The former
// give a *BadPagesError, and the latter its own error. A read that fails at first increments failureCount, even
// if a retry succeeds. See journal/storage-engine.md.
func WithSalvage(system System, failureCount *atomic.Uint64) *SalvagingSystem {
	return &SalvagingSystem{System: system, failureCount: failureCount}
}

// SalvagingSystem is the result of WithSalvage.
type SalvagingSystem struct {
	System
	failureCount *atomic.Uint64
	probeMutex   sync.Mutex
}

// Open implements System.
func (s *SalvagingSystem) Open(name string) (File, error) {
	return s.wrapFile(s.System.Open, name)
}

// OpenUncached implements System.
func (s *SalvagingSystem) OpenUncached(name string) (File, error) {
	return s.wrapFile(s.System.OpenUncached, name)
}

func (s *SalvagingSystem) wrapFile(open func(string) (File, error), name string) (File, error) {
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return salvagingFile{file, s, name}, nil
}

// isDiskWorking tests the disk apart from the file suspectName, with readCount reads. A full disk cannot take the
// probe, so the first page of another file is read instead.
func (s *SalvagingSystem) isDiskWorking(suspectName string, readCount int) bool {
	err := s.runProbe(readCount)
	if !s.IsNoSpaceError(err) {
		return err == nil
	}
	names, _ := s.List() // without names, the test fails
	failedCount := 0
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == suspectName }) {
		err = ReadUncached(s.System, name, func(file File) error { return repeatRead(file, make([]byte, 1), readCount) })
		if isReadFailure(err) {
			failedCount++
		}
		if err == nil || failedCount == maxProbedFileCount {
			break
		}
	}
	return err == nil
}

// repeatRead fills buffer from the start of file readCount times, and returns the first error.
func repeatRead(file File, buffer []byte, readCount int) (err error) {
	for ; readCount > 0 && err == nil; readCount-- {
		_, err = file.ReadAt(buffer, 0)
	}
	return err
}

// ProbeDisk writes a page, syncs it and reads it back.
func (s *SalvagingSystem) ProbeDisk() error { return s.runProbe(1) }

func (s *SalvagingSystem) runProbe(readCount int) error {
	s.probeMutex.Lock()
	defer s.probeMutex.Unlock()
	file, err := s.System.Open(ProbeName)
	if err != nil {
		return err
	}
	page := NewAlignedBuffer(PageBytes)
	writeErr := WriteAndSync(file, page, 0)
	readErr := repeatRead(file, page, readCount)
	return errors.Join(writeErr, readErr, file.Close(), s.Remove(ProbeName))
}

type salvagingFile struct {
	File
	system *SalvagingSystem
	name   string
}

func isReadFailure(err error) bool { return err != nil && !errors.Is(err, io.EOF) }

func (f salvagingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !isReadFailure(err) {
		return count, err
	}
	f.system.failureCount.Add(1)
	sizeBytes, sizeErr := f.GetSize()
	if sizeErr != nil {
		return count, err
	}
	end := max(offset, min(offset+int64(len(buffer)), sizeBytes))
	var badOffsets []int64
	for pageOffset := offset - offset%PageBytes; pageOffset < end; pageOffset += PageBytes {
		badOffsets = append(badOffsets, pageOffset)
	}
	readPage := func(pageOffset int64) bool {
		start := max(pageOffset, offset)
		page := buffer[start-offset : min(pageOffset+PageBytes, end)-offset]
		_, pageErr := f.File.ReadAt(page, start)
		if pageErr != nil {
			clear(page)
		}
		return pageErr == nil
	}
	for round := 0; round <= salvageRoundCount && len(badOffsets) > 0; round++ {
		// Each round has one more attempt, so that no periodic failure spares every probe.
		for range round {
			badOffsets = slices.DeleteFunc(badOffsets, readPage)
		}
		readCount := 1
		if round >= salvageRoundCount-1 {
			readCount = strictReadCount
		}
		if len(badOffsets) > 0 && !f.passesProbe(sizeBytes, readCount) {
			return 0, err
		}
	}
	count, err = int(end-offset), nil
	if len(badOffsets) > 0 {
		err = &BadPagesError{badOffsets}
	} else if count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// passesProbe reports whether the disk works, and the file answers a read that needs none of its pages.
func (f salvagingFile) passesProbe(sizeBytes int64, readCount int) bool {
	_, err := f.File.ReadAt(make([]byte, 1), AlignUp(sizeBytes, PageBytes))
	return !isReadFailure(err) && f.system.isDiskWorking(f.name, readCount)
}
