package incident

import (
	"context"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/coverage"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// storedCoverage is a client.Coverage with its sender.
type storedCoverage struct {
	Sender
	client.Coverage
}

// coverageMap draws the footprints of the scans.
type coverageMap struct {
	coverage.Map
	footprintCount int
	// lastSequences holds the highest message sequence of each sender, so that a later message needs no lookup on disk.
	lastSequences map[mesh.Peer]uint64
}

func (t *transaction) applyCoverage(cause input, coverage client.Coverage) {
	if t.self.IsCommandPost {
		t.addCoverage([]coverageMessage{{cause.ID.String(), coverage}})
	}
}

// addCoverage stores and draws those of messages that the log lacks.
func (t *transaction) addCoverage(messages []coverageMessage) {
	isStored := t.findStoredCoverage(messages)
	for _, added := range messages {
		added.Scans = slices.DeleteFunc(added.Scans, func(scan client.CoveredScan) bool {
			return len(scan.Footprint) < 3 || slices.ContainsFunc(scan.Footprint, func(corner client.Position) bool { return corner.Validate() != nil })
		})
		for index, scan := range added.Scans {
			added.Scans[index].CapturedAt = getValidTime(scan.CapturedAt)
		}
		if key := coveragePrefix + added.MessageID; len(added.Scans) > 0 && !isStored[key] && t.err == nil {
			id, _ := message.ParseID(added.MessageID) // the callers have checked it
			t.log.otherWrites = t.log.appendJSONWrite(t.log.otherWrites, key, storedCoverage{newSender(t.roster.GetContact(id.Sender.ID)), added.Coverage})
			t.addFootprints(id, added.Scans)
		}
	}
}

// findStoredCoverage returns a set that includes the keys of those of messages that are intact on disk, or unwritten.
func (t *transaction) findStoredCoverage(messages []coverageMessage) map[string]bool {
	var keys []string
	for _, candidate := range messages {
		if id, _ := message.ParseID(candidate.MessageID); id.Sequence <= t.log.coverage.lastSequences[id.Sender] {
			keys = append(keys, coveragePrefix+candidate.MessageID)
		}
	}
	if len(keys) == 0 || t.err != nil {
		return nil
	}
	isStored := map[string]bool{}
	var records []service.Record
	records, t.err = t.log.handheld.ReadRecords(t.ctx, keys)
	for _, record := range records {
		isStored[record.Key] = record.Err == nil // writing an unreadable one again repairs it
	}
	for _, operation := range t.log.otherWrites {
		isStored[operation.Key] = true
	}
	return isStored
}

func (t *transaction) addFootprints(id message.ID, scans []client.CoveredScan) {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	t.log.coverage.lastSequences[id.Sender] = max(t.log.coverage.lastSequences[id.Sender], id.Sequence)
	for _, scan := range scans {
		t.log.coverage.AddScan(t.roster.Origin, scan)
		t.log.coverage.footprintCount++
	}
}

// DrawCoverage returns an image that contains bounds and has at most about maxSide pixels on each side.
func (l *Log) DrawCoverage(bounds Bounds, maxSide int) coverage.View {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.coverage.Draw(coverage.Bounds(bounds), maxSide)
}

// VisitFootprints calls visit with each scan that is on disk. It skips damaged records, which Progress.Faults counts.
func (l *Log) VisitFootprints(ctx context.Context, visit func(Sender, client.CoveredScan)) error {
	return l.handheld.VisitRecords(ctx, coveragePrefix, func(record service.Record) error {
		coverage, err := decodeRecord[storedCoverage](record)
		if coverage != nil {
			for _, scan := range coverage.Scans {
				visit(coverage.Sender, scan)
			}
		}
		return err
	})
}
