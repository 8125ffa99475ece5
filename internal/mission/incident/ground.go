package incident

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/mission/coverage"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/mission/replica"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
)

// PageSidePixels is the maxSide of DrawCoverage for the pages.
const PageSidePixels = 1024

// storedGround is the searched ground of one event.
type storedGround struct {
	fold.Sender
	client.Coverage
}

// groundMap draws the searched ground. A command post stores a record of each event's ground. A rescuer's handheld has
// only its team's ground, and reads the events themselves, because it evicts those and nothing would delete a record.
type groundMap struct {
	// shown lacks the ground that drawGround has yet to read, and never has any that was withdrawn.
	shown                   *coverage.Map
	footprintCount          int
	redrawRequests, redrawn chan struct{}
	// withdrawnJobs holds those of the stored ground, as far as drawGround has read it.
	withdrawnJobs jobSet
	// isViewed is set by the first DrawCoverage. A rescuer's handheld reads no stored event for the map before that.
	isViewed atomic.Bool
}

func (l *Log) storesGround() bool { return l.handheld.GetContact().IsCommandPost }

// jobSet holds job IDs, each with the address of the handheld that named it.
type jobSet map[[2]string]bool

// addJobs reports whether any of the jobs that ground withdraws was absent.
func (s jobSet) addJobs(ground storedGround) (hasGrown bool) {
	for _, id := range ground.WithdrawnJobIDs {
		key := [2]string{ground.Address, id}
		hasGrown, s[key] = hasGrown || !s[key], true
	}
	return hasGrown
}

func (s jobSet) hasScan(sender fold.Sender, scan client.CoveredScan) bool {
	return s[[2]string{sender.Address, scan.JobID}]
}

// groundChange adds or withdraws the ground of one event.
type groundChange struct {
	key         string
	ground      storedGround
	isWithdrawn bool
}

func (r *refold) readGroundChanges() (changes []groundChange, _ error) {
	var keys []string
	for _, ground := range fold.ListGround(r.viewpoint.Roster, slices.Collect(maps.Values(r.events))) {
		key := groundPrefix + ground.ID.String()
		keys, changes = append(keys, key), append(changes, groundChange{key, storedGround{ground.Sender, ground.Coverage}, ground.IsWithdrawn})
	}
	if !r.storesGround() { // drawing a scan again changes nothing
		return changes, nil
	}
	values, err := r.readValues(r.ctx, keys)
	var index int
	return slices.DeleteFunc(changes, func(change groundChange) bool {
		index++
		return (values[index-1] == nil) == change.isWithdrawn
	}), err
}

// storeGround needs the mutex.
func (l *Log) storeGround(changes []groundChange) {
	for _, change := range changes {
		l.index.changeCount++
		if l.storesGround() {
			l.writeGroundRecord(change)
		}
		if change.isWithdrawn {
			l.ground.shown = &coverage.Map{}
			signalChannel(l.ground.redrawRequests)
			continue
		}
		l.withdrawJobs(change.ground)
		for _, scan := range change.ground.Scans {
			if !l.ground.withdrawnJobs.hasScan(change.ground.Sender, scan) {
				l.ground.shown.AddScan(l.viewpoint.Roster.Origin, scan)
			}
		}
	}
}

// writeGroundRecord needs the mutex.
func (l *Log) writeGroundRecord(change groundChange) {
	if counts := l.rebuilder.changedScanCounts; counts != nil {
		if counts[change.key] = len(change.ground.Scans); change.isWithdrawn {
			counts[change.key] = 0
		}
	}
	if change.isWithdrawn {
		l.delete(change.key)
		l.ground.footprintCount -= len(change.ground.Scans)
		return
	}
	encoded, _ := json.Marshal(change.ground) // the fold admits only valid positions and times
	l.put(change.key, encoded)
	l.ground.footprintCount += len(change.ground.Scans)
}

// withdrawJobs needs the mutex.
func (l *Log) withdrawJobs(ground storedGround) {
	if l.ground.withdrawnJobs.addJobs(ground) {
		l.ground.shown = &coverage.Map{}
		signalChannel(l.ground.redrawRequests)
	}
}

// drawGround draws the stored ground after a start and after each withdrawal, so that no incident waits for it. It runs until ctx ends.
func (l *Log) drawGround(ctx context.Context) {
	for origin := l.handheld.GetRoster().Origin; ctx.Err() == nil; {
		l.mutex.RLock()
		drawn, scanCount := l.ground.shown, 0
		l.mutex.RUnlock()
		visitGround := l.visitGround
		if !l.storesGround() {
			visitGround = l.visitGroundEvents
		}
		err := visitGround(ctx, func(ground storedGround) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.withdrawJobs(ground)
			for _, scan := range ground.Scans {
				if !l.ground.withdrawnJobs.hasScan(ground.Sender, scan) {
					drawn.AddScan(origin, scan)
				}
				scanCount++
			}
		})
		if err != nil {
			realtime.Sleep(ctx, retryDelay)
			continue
		}
		if scanCount > 0 {
			signalChannel(l.ground.redrawn)
		}
		select {
		case <-l.ground.redrawRequests:
		case <-ctx.Done():
		}
	}
}

// DrawCoverage returns an image that contains bounds and has at most about maxSide pixels on each side. It is empty
// while the log is full, because such a log also defers the withdrawals of searched ground.
func (l *Log) DrawCoverage(bounds Bounds, maxSide int) coverage.View {
	if !l.storesGround() && !l.ground.isViewed.Swap(true) {
		signalChannel(l.ground.redrawRequests)
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.status.IsFull && !l.storesGround() {
		return (&coverage.Map{}).Draw(coverage.Bounds(bounds), maxSide)
	}
	return l.ground.shown.Draw(coverage.Bounds(bounds), maxSide)
}

// VisitFootprints calls visit with each scan whose job is not withdrawn.
func (l *Log) VisitFootprints(ctx context.Context, visit func(fold.Sender, client.CoveredScan)) error {
	withdrawnJobs := jobSet{}
	if err := l.visitGround(ctx, func(ground storedGround) { withdrawnJobs.addJobs(ground) }); err != nil {
		return err
	}
	return l.visitGround(ctx, func(ground storedGround) {
		for _, scan := range ground.Scans {
			if !withdrawnJobs.hasScan(ground.Sender, scan) {
				visit(ground.Sender, scan)
			}
		}
	})
}

// visitGroundEvents is visitGround for a handheld that stores no record of the ground.
func (l *Log) visitGroundEvents(ctx context.Context, visit func(storedGround)) error {
	if !l.ground.isViewed.Load() {
		return nil
	}
	var ids []message.ID
	_ = l.handheld.FlushEvents(ctx) // the ground of an event that the disk refuses shows as unsearched
	err := l.handheld.VisitRecords(ctx, replica.EventPrefix, func(stored service.Record) error {
		if id, isGround := replica.MatchKind(stored.Value, event.KindGround); isGround {
			ids = append(ids, id)
		}
		return checkReadable(stored)
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(ids, maxFoldedCount) {
		records, err := l.handheld.ReadEvents(ctx, batch)
		if err != nil {
			return err
		}
		for _, ground := range fold.ListGround(l.handheld.GetRoster(), records) {
			if !ground.IsWithdrawn {
				visit(storedGround{ground.Sender, ground.Coverage})
			}
		}
	}
	return nil
}

// visitGround calls visit with each record, written or not. A rebuild restores the damaged ones.
func (l *Log) visitGround(ctx context.Context, visit func(storedGround)) error {
	visitValue := func(value []byte) {
		var ground storedGround
		if json.Unmarshal(value, &ground) == nil {
			visit(ground)
		}
	}
	unwritten := map[string][]byte{}
	l.mutex.RLock()
	for key, operation := range l.unwritten {
		if strings.HasPrefix(key, groundPrefix) {
			unwritten[key] = operation.Value
		}
	}
	l.mutex.RUnlock()
	err := l.handheld.VisitRecords(ctx, groundPrefix, func(stored service.Record) error {
		if _, isUnwritten := unwritten[stored.Key]; !isUnwritten {
			if visitValue(stored.Value); errors.Is(stored.Err, store.ErrCorrupt) {
				l.requestRebuild()
			}
		}
		return checkReadable(stored)
	})
	for _, key := range slices.Sorted(maps.Keys(unwritten)) {
		visitValue(unwritten[key])
	}
	return err
}
