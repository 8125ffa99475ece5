// Package entry defines the state of one key, as the log and the archive store it.
package entry

import "strings"

// Kind says what an Entry holds. The values are part of the disk format.
type Kind byte

// The kinds of Entry.
const (
	Value Kind = iota
	Deletion
	// Lost marks a key whose value failed its checksum.
	Lost
)

// overheadBytes is about what the log or the archive stores for an entry beside its value and two copies of its key.
const overheadBytes = 24

// Entry is the state of one key.
type Entry struct {
	Key   string
	Value []byte // nil unless Kind is Value
	Kind  Kind
}

// GetSizeBytes returns the space that e takes on disk.
func (e *Entry) GetSizeBytes() int64 { return int64(2*len(e.Key)+len(e.Value)) + overheadBytes }

// BackupMarker is a part of the key of each record that repeats another one. No page holds both a value with such a
// key and one without, so one bad sector cannot cost both.
const BackupMarker = "backup/"

// IsBackup reports whether the key has BackupMarker.
func (e *Entry) IsBackup() bool { return strings.Contains(e.Key, BackupMarker) }
