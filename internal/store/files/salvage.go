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

func newAlignedPage() []byte {
	buffer := make([]byte, 2*PageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%PageBytes:][:PageBytes]
}

// WithSalvage returns a view of system whose reads tell bad pages from a disk that fails for a while. The former
// give a *BadPagesError, and the latter its own error. A read that fails at first increments failureCount, even
// if a retry succeeds. See journal/storage-engine.md.
func WithSalvage(system System, failureCount *atomic.Uint64) System {
	return &salvagingSystem{System: system, failureCount: failureCount}
}

type salvagingSystem struct {
	System
	failureCount *atomic.Uint64
	probeMutex   sync.Mutex
}

func (s *salvagingSystem) Open(name string) (File, error) {
	file, err := s.System.Open(name)
	if err != nil {
		return nil, err
	}
	return salvagingFile{file, s}, nil
}

// probeDisk writes a page, syncs it and reads it back.
func (s *salvagingSystem) probeDisk() error {
	s.probeMutex.Lock()
	defer s.probeMutex.Unlock()
	file, err := s.System.Open(ProbeName)
	if err != nil {
		return err
	}
	page := newAlignedPage()
	writeErr := WriteAndSync(file, page, 0)
	_, readErr := file.ReadAt(page, 0)
	return errors.Join(writeErr, readErr, file.Close(), s.Remove(ProbeName))
}

type salvagingFile struct {
	File
	system *salvagingSystem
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
		if len(badOffsets) > 0 && !f.passesProbe(sizeBytes) {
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
func (f salvagingFile) passesProbe(sizeBytes int64) bool {
	_, err := f.File.ReadAt(make([]byte, 1), AlignUp(sizeBytes, PageBytes))
	return !isReadFailure(err) && f.system.probeDisk() == nil
}
