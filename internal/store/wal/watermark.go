package wal

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/vuhara/swarmnet/internal/store/files"
)

// The watermark file holds the number (8) of the latest synced frame with items, and its checksum (4). It is written
// after that sync, and synced by the next PlanWatermarkSync, so it may lag, but is never ahead of an intact log. Without it, a log that
// has lost its end would look like one that a crash has interrupted. Its name sorts first, so that a copy of a running
// store in name order does not have it ahead either. A second such record holds the number of the last frame at the latest Close.
// The next start clears that record with a sync before its first frame, so it cannot precede later commits in one history.
// The record is not intact until that sync has succeeded, so a start after a kill, which reads the page cache, repeats it.
const (
	watermarkName  = "0.watermark"
	watermarkBytes = 12
)

// ErrMixedBackup reports a log whose watermark is that of a closed log, and whose later frames would cause a loss.
var ErrMixedBackup = errors.New("the directory has a copy of a stopped node and newer log files: give an unmixed copy to swarmnet restore, or " +
	"this directory to swarmnet restore --accept-loss")

// ForgetClose makes Replay take a directory with ErrMixedBackup. The watermark stays, so the loss is still reported.
func ForgetClose(fileSystem files.System) error {
	file, err := fileSystem.Open(watermarkName)
	if err != nil {
		return err
	}
	return errors.Join(files.WriteAndSync(file, encodeWatermark(0), watermarkBytes), file.Close())
}

// watermark is that file. The log works without it, so only lowerTo returns an error.
type watermark struct {
	file           files.File // nil if it could not be created
	number         uint64     // of the latest synced frame with items
	isClearPending bool       // the sync of clearClosedNumber has failed
}

// readWatermark returns the number in the record at offset, and whether that is intact.
func readWatermark(fileSystem files.System, offset int64) (number uint64, isIntact bool) {
	var data [watermarkBytes]byte
	file, err := fileSystem.Open(watermarkName)
	if err != nil {
		return 0, false
	}
	err = errors.Join(files.ReadPadded(file, data[:], offset), file.Close())
	if err != nil || computeChecksum(data[:8]) != binary.LittleEndian.Uint32(data[8:]) {
		return 0, false
	}
	return binary.LittleEndian.Uint64(data[:]), true
}

func encodeWatermark(number uint64) []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, watermarkBytes), number)
	return binary.LittleEndian.AppendUint32(data, computeChecksum(data))
}

// openWatermark replaces a file that is not intact, because it may have a bad sector.
func openWatermark(config Config, isIntact bool) watermark {
	fileSystem := config.FileSystem
	if !isIntact {
		_ = fileSystem.Remove(watermarkName) // It may not exist.
	}
	file, err := fileSystem.Open(watermarkName)
	if err != nil {
		return watermark{}
	}
	if !isIntact {
		_, _ = file.WriteAt(files.PadToBlock(bytes.Repeat(encodeWatermark(0), 2), 0, config.BlockBytes), 0) // The disk may be full.
	}
	return watermark{file: file}
}

func (w *watermark) raiseTo(number uint64) {
	w.number = number
	w.writeRecord(number, 0)
	if w.isClearPending {
		w.clearClosedNumber()
	}
}

func (w *watermark) writeRecord(number uint64, offset int64) {
	if w.file != nil {
		_, _ = w.file.WriteAt(encodeWatermark(number), offset) // After an error, it lags or is not intact.
	}
}

// clearClosedNumber precedes the first frame after a Close. After an error, each raiseTo repeats it.
func (w *watermark) clearClosedNumber() {
	if w.file == nil {
		return
	}
	invalidRecord := make([]byte, watermarkBytes) // its checksum is wrong
	if w.isClearPending = files.WriteAndSync(w.file, invalidRecord, watermarkBytes) != nil; !w.isClearPending {
		w.writeRecord(0, watermarkBytes)
	}
}

// PlanWatermarkSync returns a function that syncs the watermark on any goroutine, if a commit has raised it since the previous call.
func (l *Log) PlanWatermarkSync() func() {
	file, isDue := l.watermark.file, l.isWatermarkUnsynced
	l.isWatermarkUnsynced = false
	return func() {
		if isDue && file != nil {
			_ = file.Sync() // After an error, it lags.
		}
	}
}

// lowerTo follows a loss, after which the numbers are used again.
func (w *watermark) lowerTo(number uint64) error {
	if w.file == nil {
		return nil
	}
	return files.WriteAndSync(w.file, encodeWatermark(number), 0)
}

// replaceIfRemoved runs during Close. It creates the file again if another program has removed or replaced it.
func (w *watermark) replaceIfRemoved(config Config) {
	if w.file == nil || files.ListPresent(config.FileSystem)(watermarkName) {
		return
	}
	_ = w.file.Close() // Its data is unreachable.
	w.file = openWatermark(config, false).file
	w.writeRecord(w.number, 0)
}

func (w *watermark) closeFile() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}
