package backup

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

var (
	// ErrDamaged is wrapped by the error for a stream that differs from what a Writer has written.
	ErrDamaged = errors.New("the backup is damaged")
	// ErrTruncated is wrapped by the error for a stream that lacks its end.
	ErrTruncated = errors.New("the backup is truncated")
)

// Reader reads one backup.
type Reader struct {
	Header Header
	input  io.Reader
	digest hash.Hash
	offset int64
}

// Sink receives the verified parts of a backup, and may keep them. A nil function discards its parts.
type Sink struct {
	AppendToFile func(path string, data []byte) error
	BeginStore   func(name string) error
	AddRecord    func(store.SnapshotRecord) error // to the latest store
}

// Summary counts the contents of a backup.
type Summary struct {
	FileCount   int `json:"file_count"`
	RecordCount int `json:"record_count"`
	// LostRecordCount of those records had been damaged on the node's disk.
	LostRecordCount int `json:"lost_record_count"`
	// SkippedFiles could not be read. A Sink may have been given their beginnings.
	SkippedFiles []SkippedFile `json:"skipped_files,omitempty"`
}

// AddRecord counts record.
func (s *Summary) AddRecord(record store.SnapshotRecord) {
	s.RecordCount++
	if record.IsLost {
		s.LostRecordCount++
	}
}

// countFiles takes the paths of the frames of typeFile, and the payload of typeEnd.
func (s *Summary) countFiles(paths []string, end []byte) error {
	if len(end) > 0 && json.Unmarshal(end, &s.SkippedFiles) != nil || slices.ContainsFunc(s.SkippedFiles, func(file SkippedFile) bool { return !isLocalPath(file.Path) }) {
		return fmt.Errorf("%w: its list of skipped files is invalid", ErrDamaged)
	}
	s.FileCount = len(slices.DeleteFunc(paths, func(path string) bool {
		return slices.ContainsFunc(s.SkippedFiles, func(file SkippedFile) bool { return file.Path == path })
	}))
	return nil
}

// NewReader reads the header of the backup in input.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: input, digest: sha256.New()}
	start, err := r.readBytes(len(magic))
	switch {
	case !strings.HasPrefix(magic, string(start)):
		return nil, fmt.Errorf("the file is not an archive of this release's swarmnet backup, or its beginning is damaged: it starts with %q instead of %q", start, magic)
	case err != nil:
		return nil, err
	}
	frameType, payload, err := r.readFrame()
	switch {
	case err != nil:
		return nil, err
	case frameType != typeHeader || json.Unmarshal(payload, &r.Header) != nil:
		return nil, fmt.Errorf("%w: its header is invalid", ErrDamaged)
	case r.Header.StoreVersion > store.FormatVersion:
		return nil, fmt.Errorf("%w %d: a later release has made this backup", store.ErrUnknownVersion, r.Header.StoreVersion)
	}
	return r, nil
}

func isLocalPath(path string) bool { return filepath.IsLocal(path) && filepath.Clean(path) != "." }

func (r *Reader) readBytes(length int) ([]byte, error) {
	data := make([]byte, length)
	count, err := io.ReadFull(r.input, data)
	r.offset += int64(count)
	r.digest.Write(data[:count])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: it ends after %d bytes", ErrTruncated, r.offset)
	}
	return data[:count], err
}

func (r *Reader) readFrame() (frameType byte, payload []byte, _ error) {
	start := r.offset
	prefix, err := r.readBytes(framePrefixBytes)
	if err != nil {
		return 0, nil, err
	}
	length := binary.LittleEndian.Uint32(prefix[1:])
	if length > maxFrameBytes {
		return 0, nil, fmt.Errorf("%w: the frame at byte %d has the length %d", ErrDamaged, start, length)
	}
	payload, err = r.readBytes(int(length))
	if err != nil {
		return 0, nil, err
	}
	expected := r.digest.Sum(nil)
	actual, err := r.readBytes(sha256.Size)
	if err == nil && !bytes.Equal(expected, actual) {
		err = fmt.Errorf("%w: bytes %d to %d fail their checksum", ErrDamaged, start, r.offset)
	}
	return prefix[0], payload, err
}

// ReadContents passes the rest of the backup to sink. Only a nil error shows that the backup was complete.
func (r *Reader) ReadContents(sink Sink) (summary Summary, _ error) {
	var paths []string
	for storeName := ""; ; {
		frameType, payload, err := r.readFrame()
		if err != nil {
			return summary, err
		}
		switch reader := wire.NewReader(payload); frameType {
		case typeFile:
			path := reader.Text()
			if !isLocalPath(path) {
				return summary, fmt.Errorf("%w: the path %q is not within the data directory", ErrDamaged, path)
			}
			if directory, _, isNested := strings.Cut(path, "/"); isNested && slices.Contains(r.Header.StoreNames, directory) {
				continue // the sixth release also copied the live files of a camera's store
			}
			if len(paths) == 0 || path != paths[len(paths)-1] {
				paths = append(paths, path)
			}
			if sink.AppendToFile != nil {
				err = sink.AppendToFile(path, reader.Rest())
			}
		case typeStore:
			if storeName = string(payload); !isLocalPath(storeName) {
				return summary, fmt.Errorf("%w: the store %q is not within the data directory", ErrDamaged, storeName)
			}
			if sink.BeginStore != nil {
				err = sink.BeginStore(storeName)
			}
		case typeRecords:
			if storeName == "" {
				return summary, fmt.Errorf("%w: records precede the name of their store", ErrDamaged)
			}
			err = readRecords(reader, sink, &summary)
		case typeFailure:
			err = fmt.Errorf("the node could not complete the backup: %q", payload)
		case typeEnd:
			err = cmp.Or(summary.countFiles(paths, payload), r.checkEnd())
			return summary, err
		default:
			err = fmt.Errorf("%w: a frame has the unknown type %d", ErrDamaged, frameType)
		}
		if err != nil {
			return summary, err
		}
	}
}

func readRecords(reader *wire.Reader, sink Sink, summary *Summary) (err error) {
	for reader.More() && err == nil {
		var record store.SnapshotRecord
		record.Key, record.IsArchived, record.IsLost, record.Value = reader.Text(), reader.Bool(), reader.Bool(), reader.Bytes()
		if reader.Err() != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, reader.Err())
		}
		summary.AddRecord(record)
		if sink.AddRecord != nil {
			err = sink.AddRecord(record)
		}
	}
	return err
}

func (r *Reader) checkEnd() error {
	extra, err := r.readBytes(1)
	switch {
	case len(extra) > 0:
		return fmt.Errorf("%w: more data follows its end at byte %d", ErrDamaged, r.offset-1)
	case errors.Is(err, ErrTruncated):
		return nil
	}
	return err
}
