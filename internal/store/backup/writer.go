package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash"
	"io"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// Writer writes one backup. After an error of its output, every method returns that error.
type Writer struct {
	output io.Writer
	digest hash.Hash
	err    error
}

// NewWriter begins a backup, and sets header.StoreVersion.
func NewWriter(output io.Writer, header Header) *Writer {
	w := &Writer{output: output, digest: sha256.New()}
	header.StoreVersion = store.FormatVersion
	payload, _ := json.Marshal(header) // the type always encodes
	w.writeBytes([]byte(magic))
	_ = w.writeFrame(typeHeader, payload) // the next call returns the error
	return w
}

func (w *Writer) writeBytes(data []byte) {
	if w.err == nil {
		w.digest.Write(data)
		_, w.err = w.output.Write(data)
	}
}

func (w *Writer) writeFrame(frameType byte, payload []byte) error {
	w.writeBytes(binary.LittleEndian.AppendUint32([]byte{frameType}, uint32(len(payload))))
	w.writeBytes(payload)
	w.writeBytes(w.digest.Sum(nil))
	return w.err
}

// WriteFile adds the file with path, which is relative to the data directory.
func (w *Writer) WriteFile(path string, content io.Reader) error {
	payload := make(wire.Buffer, 0, frameBytes).Text(path)
	for {
		count, err := io.ReadFull(content, payload[len(payload):frameBytes])
		isLast := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		if err == nil || isLast {
			err = w.writeFrame(typeFile, payload[:len(payload)+count])
		}
		if err != nil || isLast {
			return err
		}
	}
}

// WriteStore adds the records of snapshot, as the store with name.
func (w *Writer) WriteStore(name string, snapshot *store.Snapshot) error {
	_ = w.writeFrame(typeStore, []byte(name)) // the next frame returns the error
	var payload wire.Buffer
	err := snapshot.VisitRecords(func(record store.SnapshotRecord) (err error) {
		payload = payload.Text(record.Key).Bool(record.IsArchived).Bool(record.IsLost).Bytes(record.Value)
		if len(payload) >= frameBytes {
			err, payload = w.writeFrame(typeRecords, payload), payload[:0]
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.writeFrame(typeRecords, payload)
}

// GetError returns the error of the output, or nil.
func (w *Writer) GetError() error { return w.err }

// Finish completes the backup, which lacks the files skipped, if failure is nil. Otherwise a Reader will return the text of failure, and so does Finish.
func (w *Writer) Finish(failure error, skipped ...SkippedFile) error {
	if failure != nil {
		_ = w.writeFrame(typeFailure, []byte(failure.Error())) // without this frame, the backup reads as truncated
		return failure
	}
	var payload []byte
	if len(skipped) > 0 {
		payload, _ = json.Marshal(skipped) // the type always encodes
	}
	return w.writeFrame(typeEnd, payload)
}
