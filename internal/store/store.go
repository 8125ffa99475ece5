// Package store is a node's durable key-value state: a log with group commit (package wal), and an archive
// for the records that are kept for the mission (package archive).
package store

import (
	"errors"
	"iter"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/internal/store/entry"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

var (
	// ErrFull reports that a write was refused because the store or its disk has no space.
	ErrFull = errors.New("store is full")
	// ErrNotFound reports that a key has no value.
	ErrNotFound = errors.New("key not found")
	// ErrCorrupt reports a lost record: it was stored, and its value fails its checksum. The key keeps this
	// state until it is written or deleted.
	ErrCorrupt = errors.New("record is corrupt")
	// ErrUnreadable reports a read that failed with an I/O error, or that timed out. It says nothing about the record, and a
	// later read may succeed.
	ErrUnreadable = files.ErrUnreadable
	// ErrUnknownVersion reports a store that was written in a later format. Open leaves it untouched.
	ErrUnknownVersion = wal.ErrUnknownVersion
	// ErrMixedBackup reports a directory with the files of a stopped store and newer ones. Open leaves it untouched.
	ErrMixedBackup = wal.ErrMixedBackup
)

// FormatVersion is the version of the files and of the records in them.
const FormatVersion = wal.FormatVersion

// MaxUrgentBytes is the payload that each operation with IsUrgent lets its write take from the urgent reserve: 4 KiB
// of text and its headers. The write may take urgentOverheadBytes more for keys and the records that accompany it.
const (
	MaxUrgentBytes      = 4<<10 + 512
	urgentOverheadBytes = 768
)

// BackupMarker is a part of the key of each record that repeats another one. The store keeps such values on pages
// of their own, so one bad sector cannot cost both.
const BackupMarker = entry.BackupMarker

// Record is a key and its value, which the reader must not modify.
type Record struct {
	Key   string
	Value []byte
}

// Operation sets or deletes one key.
type Operation struct {
	Key    string
	Value  []byte // must not be modified after Write
	Delete bool
	// Archive keeps the record out of memory; without it the record is resident. It replaces a resident
	// record of the same key. Every later operation on the key must set it, deletions too.
	Archive bool
	// UseReserve lets the whole write use the completion reserve of a full store, which no other write can take. It is
	// meant for the records that finish accepted work, such as an outcome or a read cursor.
	UseReserve bool
	// IsUrgent lets the whole write use the urgent reserve, which no other write can take, if it adds at
	// most MaxUrgentBytes for each such operation.
	IsUrgent bool
	// IsIncoming keeps an urgent write out of the last quarter of that reserve, so that other nodes cannot take the space
	// for this node's own mayday.
	IsIncoming bool
	// LeavesMaydayReserve keeps an urgent write out of the last half of that reserve, which leaves a quarter to incoming maydays.
	LeavesMaydayReserve bool
	// IsOwnText keeps an urgent write out of the last three eighths of that reserve, which leaves an eighth to incoming maydays.
	IsOwnText bool
	// StartsSync makes the whole write start a sync although it has no callback.
	StartsSync bool
	// SyncNow is StartsSync that does not wait for Config.SyncInterval. It costs a sync of its own.
	SyncNow bool
	// IsLazy makes the whole write start no sync of its own, although it has a callback.
	IsLazy bool
	isLost bool // see SnapshotRecord
}

// KeyRange selects the keys with Prefix, in key order.
type KeyRange struct {
	Prefix string
	// Start is a whole key. If it is not empty, the range begins there, inclusively.
	Start        string
	IsDescending bool
	// IsSyncedOnly hides the writes that are not yet synced.
	IsSyncedOnly bool
	// IsResidentOnly skips archived records, so the read cannot fail with ErrUnreadable.
	IsResidentOnly bool
	// IsOnLoop must be set if and only if the iterator runs on the event loop. A stalled read then ends it with ErrUnreadable.
	IsOnLoop bool
}

// lastKeySuffix sorts after the suffix of every key.
var lastKeySuffix = strings.Repeat("\xff", 32)

// getFirstKey returns the bound at which a visit of the range begins. No key of the range precedes it.
func (r KeyRange) getFirstKey() string {
	switch {
	case !r.IsDescending:
		return max(r.Prefix, r.Start)
	case r.Start == "":
		return r.Prefix + lastKeySuffix
	}
	return min(r.Prefix+lastKeySuffix, r.Start)
}

// contains reports whether key is in the range.
func (r KeyRange) contains(key string) bool {
	return strings.HasPrefix(key, r.Prefix) && (r.Start == "" || r.compare(r.Start, key) <= 0)
}

// compare orders keys as the range visits them.
func (r KeyRange) compare(a, b string) int {
	if r.IsDescending {
		a, b = b, a
	}
	return strings.Compare(a, b)
}

// Store is the interface that protocol packages use. All methods and callbacks run on the event loop.
type Store interface {
	// Write applies operations atomically and after all earlier writes. It does not block.
	//
	// done is called later, never from within Write, and in write order: with nil once the operations
	// are synced to disk, or with an error if they were not applied. A write with a nil done starts no
	// sync of its own and becomes durable within about a second. Deletions succeed on a full store.
	//
	// If a write with UseReserve and a nil done is refused, the store repeats it every second, without the keys that
	// later writes have replaced. Any other write with a nil done must be one whose loss does no harm. A done that
	// is not nil takes over that duty, so it must handle the error; see Operation.StartsSync.
	Write(done func(error), operations ...Operation)
	// WriteBlocking is Write for a Migration: it blocks until operations are synced or refused, and ignores the
	// capacity. It is called only while a node starts. After an error, that start must fail.
	WriteBlocking(operations ...Operation) error
	// Get returns the value of the latest write to key, synced or not, which the caller must not modify.
	// Only ErrNotFound means that there is none; the other errors are ErrCorrupt and ErrUnreadable.
	// Outside Prefetch it may block the loop for a read, but only briefly if the disk is stalled.
	Get(key string) ([]byte, error)
	// GetSynced is Get without the writes that a power loss or a refusal can still undo. It is for what a client or a peer sees.
	GetSynced(key string) ([]byte, error)
	// Read returns the records of keys in order, resident and archived alike, as they are now or later.
	// It does not access the disk; the iterator does, and may run on any goroutine.
	//
	// A lost record is yielded at its position, with its Key and ErrCorrupt, and the iteration continues.
	// Any other error is ErrUnreadable and ends the iteration before the end of the range.
	Read(keys KeyRange) iter.Seq2[Record, error]
	// Prefetch keeps the disk reads of Get off the event loop. It calls probe, which must change nothing,
	// and in which Get fails for a value that is not in memory. It loads those values and repeats probe
	// until none is missing. Then it calls done in the same turn of the loop, possibly before it returns.
	// In done, the keys that probe has read cost no disk access, also in a further call of Prefetch.
	// A value that the disk has not delivered within 2 s reads as ErrUnreadable. Calls may finish in any order.
	Prefetch(probe, done func())
	// GetSyncDelay returns how long a sync takes at present. It grows while the disk is stalled.
	GetSyncDelay() time.Duration
	// GetFault describes what is wrong with the store or its disk, or returns "".
	GetFault() string
	// HasLostWrites reports whether the start of this run, or a failed start before it, found a loss in the log or the archive.
	// Synced writes may then be missing together with their keys, so that no read yields ErrCorrupt for them.
	HasLostWrites() bool
	// GetRestoreID identifies the latest restore of this store from a backup, or is nil. See FindPendingRestore.
	GetRestoreID() []byte
	// GetFreeBytes returns how many more bytes of values the store would accept. It is 0 while the disk is
	// failing or stalled, so it must not decide what is deleted.
	GetFreeBytes() int64
	// GetUnusedBytes returns the space that is left in the capacity and on the disk, whether or not it can be
	// written at present. The space of a deleted archived record follows within a few seconds if space is scarce.
	GetUnusedBytes() int64
}
