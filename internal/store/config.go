package store

import (
	"cmp"
	"io"
	"log/slog"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store/files"
)

// Scheduler is the event loop that an Engine runs on.
type Scheduler interface {
	// Now returns monotonic time.
	Now() time.Duration
	// After calls callback on the event loop once delay has passed.
	After(delay time.Duration, callback func())
	// Offload runs work off the event loop and then calls done on it.
	Offload(work, done func())
	// OffloadRead is Offload for a read of the disk, which first blocks the loop for up to timeout. If work ends
	// meanwhile, it returns true and does not call done.
	OffloadRead(work, done func(), timeout time.Duration) (hasEnded bool)
}

// Config holds the dependencies and limits of an Engine. A zero limit selects its default.
type Config struct {
	FileSystem files.System
	Scheduler  Scheduler
	Entropy    io.Reader     // source of segment salts
	Counters   mesh.Counters // optional
	Logger     *slog.Logger  // optional
	// CapacityBytes bounds the live keys and values, archived ones included. The files take up to about twice as much.
	CapacityBytes int64
	// SegmentBytes is the size of a segment of the log, and of a data file of the archive.
	SegmentBytes int64
	// BlockBytes aligns writes, so that none touches a disk block that holds synced data.
	BlockBytes int64
	// SyncInterval is the least time between the starts of two group commits. See journal/store.md.
	SyncInterval time.Duration
	// ArchiveInterval is the longest time between two moves of archived records from the log to the archive. A
	// move starts earlier once they fill half a segment, or if it would free scarce space.
	ArchiveInterval time.Duration
}

// The defaults of Config.
const (
	DefaultCapacityBytes   = 4 << 30
	DefaultSegmentBytes    = 2 << 20
	DefaultBlockBytes      = 4096
	DefaultSyncInterval    = 16 * time.Millisecond
	DefaultArchiveInterval = 30 * time.Second
)

// MaxOffloadCount bounds the offloaded calls that an Engine has in flight: one each for the log, the archive and the
// background check, and the reads. Only a stalled disk has more than one of those.
const MaxOffloadCount = 3 + maxReadWorkerCount

func (c Config) applyDefaults() Config {
	c.CapacityBytes = cmp.Or(c.CapacityBytes, DefaultCapacityBytes)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, DefaultSegmentBytes)
	c.BlockBytes = cmp.Or(c.BlockBytes, DefaultBlockBytes)
	c.SyncInterval = cmp.Or(c.SyncInterval, DefaultSyncInterval)
	c.ArchiveInterval = cmp.Or(c.ArchiveInterval, DefaultArchiveInterval)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Counters == nil {
		c.Counters = mesh.Counters{}
	}
	return c
}
