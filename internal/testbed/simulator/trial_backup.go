package simulator

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/store/backup"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

// restoration is the start of a node from a backup.
type restoration struct {
	node mesh.NodeID
	at   time.Duration
}

// restoreBackup takes a snapshot of a running node, streams it after further writes, and later restores it.
func (t *trial) restoreBackup() {
	id := drawChoice(t.random, t.dataLossDrone, t.drawHandheld(), t.drawHandheld())
	if !t.IsRunning(id) {
		return
	}
	target := t.getNode(id).machine
	snapshot, process, savedJobs := target.log.TakeSnapshot(), target.process, maps.Collect(t.getNode(id).durableJobs.All())
	t.After(t.drawFaultDuration(), func() {
		if process.IsDead() {
			return
		}
		var archive bytes.Buffer
		writer := backup.NewWriter(&archive, backup.Header{})
		err := writer.Finish(writer.WriteStore(id.String(), snapshot))
		if _ = snapshot.Close(); err != nil { // either fails only on an injected disk fault
			return
		}
		disk, err := t.buildRestoredDisk(&archive)
		if err != nil {
			t.addError("the backup of %s cannot be restored: %v", id, err)
			return
		}
		t.After(t.drawFaultDuration(), func() {
			if t.isAlive(id) {
				t.counters["trial_restores"]++
				target.staleDisk, t.getNode(id).staleJobs = disk, savedJobs
				t.restartNode(id, scenario.DiskStale)
				t.restorations = append(t.restorations, restoration{id, t.Now()})
			}
		})
	})
}

func (t *trial) buildRestoredDisk(archive *bytes.Buffer) (*virtual.Disk, error) {
	reader, err := backup.NewReader(archive)
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	for index := range seed {
		seed[index] = byte(t.random.Uint32())
	}
	disk, config := virtual.NewDisk(), t.Store
	config.FileSystem, config.Entropy = disk, rand.NewChaCha8(seed)
	_, err = reader.RestoreStores(func(string) (store.Config, error) { return config, nil }, nil)
	return disk, err
}

// checkRestorations requires that a restored disk gives each job of its backup an earlier outcome, or job.Unknown, and that it
// labels each message that a lost disk had.
func (t *trial) checkRestorations() {
	timeline := t.Index.NewTimeline()
	for _, restored := range t.restorations {
		restoredAt := history.Micros(restored.at.Microseconds())
		generation := timeline.GetDiskGeneration(restored.node, restoredAt)
		for _, delivery := range t.Index.Deliveries {
			isRepeat := delivery.Previous != nil && delivery.Previous.Time < restoredAt && !delivery.WasEarly
			if isRepeat && delivery.Recipient == restored.node && timeline.GetDiskGeneration(restored.node, delivery.Time) == generation &&
				!delivery.MayBeRepeat && delivery.Flag != string(message.FlagMaybeRepeat) && !t.hasSkewedClock(delivery.Time, delivery.Sender, restored.node) {
				t.addError("%s reached %s again without a label after the restore at %v", delivery.Message.ID, restored.node, restored.at)
			}
		}
		for _, record := range t.Index.Jobs {
			if record.Submitted.Handheld != restored.node || record.Submitted.Time >= restoredAt {
				continue
			}
			for index, outcome := range record.Outcomes {
				isSame := func(earlier history.Event) bool {
					return earlier.Status == outcome.Status && earlier.Digest == outcome.Digest
				}
				if outcome.Time > restoredAt && timeline.GetDiskGeneration(restored.node, outcome.Time) == generation &&
					outcome.Status != job.Unknown && !slices.ContainsFunc(record.Outcomes[:index], isSame) {
					t.addError("%s was decided as %s after the restore at %v", record.ID, outcome.Status, restored.at)
				}
			}
		}
	}
}

// hasSkewedClock reports whether the time of day of one of handhelds has been wrong before the time end. The label of a repeat may depend on it; see docs/messages.md.
func (t *trial) hasSkewedClock(end history.Micros, handhelds ...mesh.NodeID) bool {
	return slices.ContainsFunc(t.Index.Faults, func(fault history.Event) bool {
		return fault.FaultKind == string(scenario.EventClockSkew) && fault.Time < end &&
			slices.ContainsFunc(fault.Handhelds, func(id mesh.NodeID) bool { return slices.Contains(handhelds, id) })
	})
}
