// Package backup reads and writes the archive of swarmnet backup: a stream of a node's files and records.
//
// The stream begins with magic, and continues with frames:
//
//	type (1) | payload length (4, little-endian) | payload | SHA-256 of all earlier bytes of the stream (32)
//
// A reader thus verifies each frame before it uses it. The first frame has typeHeader, and the last typeEnd.
package backup

import "time"

const (
	// magic ends with the version of the stream.
	magic = "swarmnet-backup-1\n"
	// frameBytes is the payload at which a writer ends a frame.
	frameBytes = 1 << 20
	// maxFrameBytes bounds what a damaged length can allocate. The largest record is a job's input of 16 MiB.
	maxFrameBytes    = 64 << 20
	framePrefixBytes = 5
)

const (
	typeHeader  byte = iota + 1 // Header as JSON
	typeFile                    // a path, and bytes to append to that file
	typeStore                   // the name of the store that the following records belong to
	typeRecords                 // for each record: key, whether it is archived, whether it is lost, value
	typeFailure                 // the writer's error, in place of the rest
	typeEnd                     // nothing, or a list of SkippedFile as JSON
)

// SkippedFile is an entry of the data directory that a backup lacks. The backup may have its beginning.
type SkippedFile struct {
	Path  string `json:"path"`
	Cause string `json:"cause"`
}

// Header describes a backup.
type Header struct {
	// StoreNames holds the directories of the stores within the data directory. Each names a mission and a device.
	StoreNames []string  `json:"store_names"`
	CreatedAt  time.Time `json:"created_at"`
	// StoreVersion is the format of the records; see store.FormatVersion.
	StoreVersion int `json:"store_version"`
	// EstimatedBytes is about the size of the stream, for a display of progress.
	EstimatedBytes int64 `json:"estimated_bytes"`
}
