package message

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// formatVersion is the first byte of every envelope and stored record.
	formatVersion = 1
	// storeRetryDelay follows a read or a write that failed.
	storeRetryDelay = time.Second
	// maxScanBytes bounds what one turn of the event loop reads from the disk. Each record counts scanOverheadBytes more.
	maxScanBytes      = 2 << 20
	scanOverheadBytes = 2 << 10
)

func beginRecord() wire.Buffer { return make(wire.Buffer, 0, 64).Byte(formatVersion) }

// openRecord returns a reader of the fields after the version byte.
func openRecord(data []byte) *wire.Reader {
	reader := wire.NewReader(data)
	if reader.Byte() != formatVersion {
		reader.Fail()
	}
	return reader
}

// formatKey returns a store key that sorts by number within prefix.
func formatKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// parseKeyNumber returns the number of a key from formatKey.
func parseKeyNumber(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[len(key)-8:])) }

// readResident yields the intact resident records with prefix. The store reports the lost ones as its fault.
func readResident(disk store.Store, prefix string) iter.Seq[store.Record] {
	return func(yield func(store.Record) bool) {
		for record, err := range disk.Read(store.KeyRange{Prefix: prefix, IsResidentOnly: true}) {
			if err == nil && !yield(record) {
				return
			}
		}
	}
}

// scanBudget counts the records that one turn of the event loop has read.
type scanBudget struct{ spentBytes int }

// chargeRecord reports whether record is still within maxScanBytes. The first one always is.
func (b *scanBudget) chargeRecord(record store.Record) bool {
	b.spentBytes += len(record.Value) + scanOverheadBytes
	return b.spentBytes <= maxScanBytes
}
