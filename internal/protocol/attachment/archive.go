package attachment

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// contentPrefix and an ID hold the ciphertext.
	contentPrefix = "attachment/content/"
	// orderPrefix and a sequence number hold the ID and the size of an attachment that may be deleted.
	orderPrefix = "attachment/order/"
	// usageKey holds the range of those sequence numbers and the sum of the sizes.
	usageKey = "attachment/usage"

	defaultRetentionBytes = 2 << 30
	evictionBatchLength   = 16
	evictionInterval      = time.Second
	// limitLifetime exceeds the time until the store shows the space of a deletion as unused.
	limitLifetime = 3 * time.Second
)

// archive keeps a handheld's attachments on its disk, and none in memory. Beyond the retention limit, or once
// they take more than the store has free, it deletes the oldest, so that they never fill the store.
type archive struct {
	*port
	store          store.Store
	retentionBytes int64
	isPinned       func(ID) bool

	firstSequence, nextSequence uint64
	totalBytes                  int64
	limitBytes                  int64 // for totalBytes, until limitExpiresAt
	limitExpiresAt              time.Duration
	isEvicting                  bool
	evictionTimer               timer.Timer
}

func newArchive(p *port, disk store.Store, retentionBytes int64) *archive {
	a := &archive{port: p, store: disk, retentionBytes: retentionBytes, limitExpiresAt: p.Clock.Now()}
	a.evictionTimer.Fire = a.evictOldest
	usage, err := disk.Get(usageKey)
	if err == nil && !disk.HasLostWrites() {
		reader := wire.NewReader(usage)
		a.firstSequence, a.nextSequence, a.totalBytes = reader.Uint(), reader.Uint(), reader.Int()
	} else {
		a.rebuildUsage()
	}
	if a.firstSequence < a.nextSequence {
		a.timers.ScheduleAfter(&a.evictionTimer, evictionInterval)
	}
	return a
}

// rebuildUsage derives the value of usageKey from the order records.
func (a *archive) rebuildUsage() {
	for record, err := range a.store.Read(store.KeyRange{Prefix: orderPrefix, IsOnLoop: true}) {
		if errors.Is(err, store.ErrUnreadable) {
			a.Logger.Warn("some earlier attachments will not be deleted", "error", err)
			return
		}
		sequence, reader := binary.BigEndian.Uint64([]byte(record.Key[len(orderPrefix):])), wire.NewReader(record.Value)
		if a.nextSequence == 0 {
			a.firstSequence = sequence
		}
		readID(reader)
		a.nextSequence, a.totalBytes = sequence+1, a.totalBytes+int64(reader.Size())
	}
}

func getContentKey(id ID) string { return contentPrefix + string(id[:]) }

func getOrderKey(sequence uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(orderPrefix), sequence))
}

// loadContent reads the ciphertext of id outside the event loop.
func (a *archive) loadContent(id ID, done func(ciphertext []byte, err error)) {
	var ciphertext []byte
	var err error
	a.store.Prefetch(func() { ciphertext, err = a.store.Get(getContentKey(id)) }, func() { done(ciphertext, err) })
}

// retainContent applies operation, and in the same write makes the attachment subject to eviction.
func (a *archive) retainContent(retained descriptor, operation store.Operation, done func(error)) {
	order := store.Operation{Key: getOrderKey(a.nextSequence), Value: append(wire.Buffer{}, retained.id[:]...).Size(retained.sizeBytes), Archive: true}
	a.nextSequence++
	a.totalBytes += int64(retained.sizeBytes)
	a.store.Write(func(err error) {
		if err != nil {
			a.totalBytes -= int64(retained.sizeBytes)
		}
		done(err)
		a.evictOldest()
	}, operation, order, a.encodeUsage())
}

func (a *archive) encodeUsage() store.Operation {
	return store.Operation{Key: usageKey, Value: wire.Buffer{}.Uint(a.firstSequence).Uint(a.nextSequence).Int(a.totalBytes)}
}

// updateLimit lets the attachments take half of the space that other records leave.
func (a *archive) updateLimit() {
	if now := a.Clock.Now(); now >= a.limitExpiresAt {
		a.limitBytes, a.limitExpiresAt = min(a.retentionBytes, (a.totalBytes+a.store.GetUnusedBytes())/2), now+limitLifetime
	}
}

func (a *archive) isOverLimit() bool {
	return a.firstSequence < a.nextSequence && a.totalBytes > a.limitBytes
}

func (a *archive) evictOldest() {
	a.timers.ScheduleWithin(&a.evictionTimer, evictionInterval)
	a.updateLimit()
	if a.isEvicting || !a.isOverLimit() {
		return
	}
	a.isEvicting = true
	count := min(evictionBatchLength, a.nextSequence-a.firstSequence)
	values, readErrors := make([][]byte, count), make([]error, count)
	a.store.Prefetch(func() {
		for index := range count {
			values[index], readErrors[index] = a.store.Get(getOrderKey(a.firstSequence + index))
		}
	}, func() {
		var deletions []store.Operation
		for index, value := range values {
			if !a.isOverLimit() || errors.Is(readErrors[index], store.ErrUnreadable) {
				break
			}
			deletions = append(deletions, a.removeOldest(value)...)
		}
		a.isEvicting = false
		if len(deletions) > 0 {
			a.store.Write(nil, deletions...)
			a.store.Write(nil, a.encodeUsage())
			a.timers.ScheduleAfter(&a.evictionTimer, 0)
		}
	})
}

// removeOldest returns the deletions for the first order record, whose value is nil if it is lost.
func (a *archive) removeOldest(value []byte) []store.Operation {
	reader := wire.NewReader(value)
	id, sizeBytes := readID(reader), reader.Size()
	deletions := []store.Operation{{Key: getOrderKey(a.firstSequence), Delete: true, Archive: true}}
	a.firstSequence++
	a.totalBytes -= int64(sizeBytes)
	if a.firstSequence == a.nextSequence {
		a.totalBytes = 0
	}
	if reader.Err() != nil || a.isPinned(id) {
		return deletions
	}
	a.Counters["attachment_evictions"]++
	return append(deletions, store.Operation{Key: getContentKey(id), Delete: true, Archive: true}, store.Operation{Key: getThirdCopyKey(id), Delete: true, Archive: true})
}
