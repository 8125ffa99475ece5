package incident

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/mission/coverage"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/service"
)

// storedGround is the searched ground of one event.
type storedGround struct {
	fold.Sender
	client.Coverage
}

// groundMap draws the searched ground on a command post.
type groundMap struct {
	// shown lacks the ground that drawGround has yet to read, and never has any that was withdrawn.
	shown                   *coverage.Map
	footprintCount          int
	redrawRequests, redrawn chan struct{}
}

// groundChange adds or withdraws the ground of one event.
type groundChange struct {
	key         string
	ground      storedGround
	isWithdrawn bool
}

func (r *refold) readGroundChanges() (changes []groundChange, _ error) {
	if !r.viewpoint.Roster.GetContact(r.viewpoint.Self).IsCommandPost {
		return nil, nil
	}
	var keys []string
	for _, ground := range fold.ListGround(r.viewpoint.Roster, slices.Collect(maps.Values(r.events))) {
		key := groundPrefix + ground.ID.String()
		keys, changes = append(keys, key), append(changes, groundChange{key, storedGround{ground.Sender, ground.Coverage}, ground.IsWithdrawn})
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
		if change.isWithdrawn {
			l.delete(change.key)
			l.ground.shown, l.ground.footprintCount = &coverage.Map{}, l.ground.footprintCount-len(change.ground.Scans)
			signalChannel(l.ground.redrawRequests)
			continue
		}
		encoded, _ := json.Marshal(change.ground) // the fold admits only valid positions and times
		l.put(change.key, encoded)
		l.ground.footprintCount += len(change.ground.Scans)
		for _, scan := range change.ground.Scans {
			l.ground.shown.AddScan(l.viewpoint.Roster.Origin, scan)
		}
	}
}

// drawGround draws the stored ground after a start and after each withdrawal, so that no incident waits for it. It runs until ctx ends.
func (l *Log) drawGround(ctx context.Context) {
	for origin := l.handheld.GetRoster().Origin; ctx.Err() == nil; {
		l.mutex.RLock()
		drawn, scanCount := l.ground.shown, 0
		l.mutex.RUnlock()
		err := l.VisitFootprints(ctx, func(_ fold.Sender, scan client.CoveredScan) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			drawn.AddScan(origin, scan)
			scanCount++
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

// DrawCoverage returns an image that contains bounds and has at most about maxSide pixels on each side.
func (l *Log) DrawCoverage(bounds Bounds, maxSide int) coverage.View {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.ground.shown.Draw(coverage.Bounds(bounds), maxSide)
}

// VisitFootprints calls visit with each scan, written or not. It skips damaged records, whose ground then shows as unsearched.
func (l *Log) VisitFootprints(ctx context.Context, visit func(fold.Sender, client.CoveredScan)) error {
	visitValue := func(value []byte) {
		var ground storedGround
		if json.Unmarshal(value, &ground) == nil {
			for _, scan := range ground.Scans {
				visit(ground.Sender, scan)
			}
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
			visitValue(stored.Value)
		}
		return checkReadable(stored)
	})
	for _, key := range slices.Sorted(maps.Keys(unwritten)) {
		visitValue(unwritten[key])
	}
	return err
}
