package store

import (
	"math"

	"github.com/vuhara/swarmnet/internal/store/archive"
	"github.com/vuhara/swarmnet/internal/store/wal"
)

const (
	// maxQueuedBytes bounds the memory of the writes that wait for a stalled disk, and maxUnarchivedBytes that
	// of the records that wait for a failing archive.
	maxQueuedBytes     = 64 << 20
	maxUnarchivedBytes = 32 << 20
	// Overwrites and deletions take no capacity. They are refused once maxQueuedCount writes, or twice
	// maxQueuedBytes, wait for a stalled disk. Deletions and writes with a reserve may go twice as far.
	maxQueuedCount = 1 << 15
	// The completion reserve and the urgent reserve are each 1/capacityReserveDivisor of the capacity, and on
	// a full disk 1/diskReserveDivisor of a segment.
	capacityReserveDivisor = 32
	diskReserveDivisor     = 4
	// overheadSegmentCount segments of disk space take no ordinary data: the log's reserve, its head, which
	// also holds the two reserves above, and one data file for the archive's compaction.
	overheadSegmentCount = wal.ReserveSegmentCount + 2
)

// spaceBudget decides which writes fit the capacity and the disk.
type spaceBudget struct {
	engine       *Engine
	archiveUsage archive.Usage
	// poolBytes is the disk space that the log has or could get, at the latest sample.
	poolBytes int64
	// exhaustedAtBytes is the lowest GetUsedBytes since the disk last had space. The reserves count from it.
	exhaustedAtBytes int64
	// isImporting selects admitsImport. The records of a backup had all been admitted, some to the reserves.
	isImporting bool

	diskReserves, capacityReserves reserves
}

// takeSample returns the disk's free space. It may run on any goroutine.
func (b *spaceBudget) takeSample() int64 {
	freeBytes, err := b.engine.config.FileSystem.GetFreeBytes()
	if err != nil {
		return math.MaxInt64 / 2 // a failed write still reveals a full disk
	}
	return freeBytes
}

func (b *spaceBudget) recordSample(freeBytes int64) {
	b.poolBytes = freeBytes + b.engine.log.GetFileBytes()
}

// getUnallocatedBytes returns the disk's free space, without that in the log's files.
func (b *spaceBudget) getUnallocatedBytes() int64 { return b.poolBytes - b.engine.log.GetFileBytes() }

// getDiskSpace returns how many more bytes of records the disk can hold. A quarter is added to each for
// garbage and padding. A remainder that is too small for a job's input counts as none.
func (b *spaceBudget) getDiskSpace() int64 {
	e := b.engine
	spaceBytes := (b.poolBytes-overheadSegmentCount*e.config.SegmentBytes)/5*4 - e.log.GetLiveBytes() - e.queue.growthBytes
	if e.log.IsDiskFull() && !e.log.IsGrowthFailing() || spaceBytes < e.config.SegmentBytes/diskReserveDivisor {
		return 0
	}
	return spaceBytes
}

// isBlocked reports whether the log cannot keep up with any more data at present.
func (b *spaceBudget) isBlocked() bool {
	e := b.engine
	return e.log.IsDiskFull() || e.committer.isFailing || e.queue.commitBytes >= maxQueuedBytes
}

// getWritableBytes is getDiskSpace, or 0 while the log or the archive is too far behind.
func (b *spaceBudget) getWritableBytes() int64 {
	if b.isBlocked() || b.engine.log.GetArchivedBytes() >= maxUnarchivedBytes {
		return 0
	}
	return b.getDiskSpace()
}

func (b *spaceBudget) getFreeCapacity() int64 {
	return b.engine.config.CapacityBytes - b.engine.GetUsedBytes()
}

// admitsImport reports whether the log can take next, and the disk then still has space for the log's head and its reserve.
func (b *spaceBudget) admitsImport(next *write) bool {
	e := b.engine
	limitBytes := b.poolBytes + b.archiveUsage.FileBytes - (wal.ReserveSegmentCount+1)*e.config.SegmentBytes
	return e.GetUsedBytes()+next.growthBytes <= limitBytes && (!e.log.IsDiskFull() || e.log.LeavesSpare(next.items))
}

// admitsWrite reports whether next, whose values have valueBytes, fits. If so, it charges next to its reserve.
func (b *spaceBudget) admitsWrite(next *write, valueBytes int64) bool {
	if b.isImporting && b.admitsImport(next) {
		return true
	}
	config, usedBytes, writableBytes := &b.engine.config, b.engine.GetUsedBytes(), b.getWritableBytes()
	b.exhaustedAtBytes = min(b.exhaustedAtBytes, usedBytes)
	if writableBytes > 0 {
		b.exhaustedAtBytes = usedBytes + writableBytes
	}
	b.diskReserves.setLevel(b.exhaustedAtBytes, usedBytes, config.SegmentBytes/diskReserveDivisor)
	b.capacityReserves.setLevel(config.CapacityBytes, usedBytes, config.CapacityBytes/capacityReserveDivisor)
	// An overwrite adds nothing, but needs space in the log.
	isTooLarge := b.isBlocked() && valueBytes > config.SegmentBytes/8 || b.engine.log.IsDiskFull() && next.commitBytes > config.SegmentBytes ||
		next.commitBytes > b.engine.log.GetCommitLimit() && valueBytes > 0 && !b.engine.log.CanPlace(next.items, b.getUnallocatedBytes)
	if isTooLarge || b.isQueueFull(next.usesReserve || next.urgentCount > 0 || valueBytes == 0) ||
		!b.diskReserves.admitsWrite(next) || !next.isBlocking && !b.capacityReserves.admitsWrite(next) {
		return false
	}
	b.diskReserves.chargeWrite(next)
	b.capacityReserves.chargeWrite(next)
	return true
}

func (b *spaceBudget) isQueueFull(hasPriority bool) bool {
	e, factor := b.engine, 1
	if hasPriority {
		factor = 2
	}
	return (len(e.queue.writes) >= factor*maxQueuedCount || e.queue.commitBytes >= int64(factor)*2*maxQueuedBytes) &&
		(b.isBlocked() || e.GetSyncDelay() > stallThreshold)
}

// isScarce reports whether dead space should be reclaimed without delay.
func (b *spaceBudget) isScarce() bool {
	return min(b.getDiskSpace(), b.getFreeCapacity()) < b.engine.GetUsedBytes()
}

// GetFreeBytes implements Store. It returns 0 while the disk is full, failing or stalled.
func (e *Engine) GetFreeBytes() int64 {
	return max(0, min(e.space.getWritableBytes(), e.space.getFreeCapacity()))
}

// GetUnusedBytes implements Store.
func (e *Engine) GetUnusedBytes() int64 {
	return max(0, min(e.space.getDiskSpace(), e.space.getFreeCapacity()))
}
