package simulator

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// maxStreamPause exceeds the time after which a recipient stops waiting for a missing message.
const maxStreamPause = 50 * time.Second

// outboxKeyPrefixes precede the sequence number in the keys of a sent message.
var outboxKeyPrefixes = []string{"m/s/", "m/p/"}

// streamFaults disturbs the messages from one handheld to another with faults that are longer and more numerous than those of an episode.
// Either the sender or the drones may lose messages, but not both, so every acknowledged one must still arrive.
type streamFaults struct {
	*trial
	sender, recipient mesh.NodeID
	canSenderLoseData bool
	sent              []*history.Message
}

var streamOperations = []struct {
	name  string
	apply func(*streamFaults)
}{
	{"send", (*streamFaults).sendMessages},
	{"send", (*streamFaults).sendMessages},
	{"split_stream", (*streamFaults).splitStream},
	{"hide_holders", (*streamFaults).hideHolders},
	{"hide_handheld", func(f *streamFaults) { f.setOffline(drawChoice(f.random, f.sender, f.recipient), time.Hour) }},
	{"reveal_node", func(f *streamFaults) {
		delete(f.network.offlineUntil, drawChoice(f.random, f.sender, f.recipient, f.drawDrone()))
	}},
	{"reveal_all", func(f *streamFaults) { clear(f.network.offlineUntil) }},
	{"pause", func(f *streamFaults) { f.Run(f.drawDuration(0, maxStreamPause)) }},
	{"restart", func(f *streamFaults) { f.Restart(scenario.DiskSame, drawChoice(f.random, f.sender, f.recipient)) }},
	{"snapshot", func(f *streamFaults) { f.SnapshotDisk(drawChoice(f.random, f.sender, f.recipient)) }},
	{"lose_recipient_disk", func(f *streamFaults) { f.loseDisk(f.recipient) }},
	{"lose_marks", func(f *streamFaults) {
		f.wipeDrones(func(drone *node) bool { return drone.drone.GetSnapshot().CopyCount == 0 })
	}},
	{"lose_messages", (*streamFaults).loseMessages},
}

// runStreamFaults starts and ends with a swarm that has no open work.
func (t *trial) runStreamFaults() []string {
	t.Run(maxDisorderDelay) // A delayed datagram may revive the copy of a job.
	f := &streamFaults{trial: t, sender: t.handhelds[0].id, recipient: t.handhelds[1].id, canSenderLoseData: t.random.IntN(2) == 0}
	t.SnapshotDisk(f.sender) // An image from an episode would lack the outcomes of jobs whose tombstones are wiped here.
	t.SnapshotDisk(f.recipient)
	for range 8 + t.random.IntN(16) {
		operation := drawChoice(t.random, streamOperations...)
		t.logLine("stream operation %s", operation.name)
		t.counters["trial_fault_stream_"+operation.name]++
		operation.apply(f)
		t.Run(t.drawDuration(0, 3*time.Second))
	}
	clear(t.network.offlineUntil)
	t.Run(maxStreamPause)
	return t.CheckCompletion()
}

func (f *streamFaults) sendMessages() {
	for range 1 + f.random.IntN(3) {
		request := message.Request{Recipients: []mesh.NodeID{f.recipient, drawChoice(f.random, f.recipient, f.drawHandheld())}, Content: message.Content{Urgent: f.random.IntN(6) == 0}}
		if record := f.SendMessage(f.sender, request); record != nil {
			f.sent = append(f.sent, record)
		}
	}
	f.Run(time.Second)
}

// splitStream lets the recipient meet later messages while it cannot get an earlier one from its drones, and mostly not from the sender.
func (f *streamFaults) splitStream() {
	clear(f.network.offlineUntil)
	f.setOffline(f.recipient, time.Hour)
	f.sendMessages()
	f.hideHolders()
	if f.random.IntN(2) == 0 {
		f.loseMessages()
	}
	f.Run(RepairLimit)
	f.sendMessages()
	if f.random.IntN(2) == 0 {
		f.setOffline(f.sender, time.Hour)
	}
	delete(f.network.offlineUntil, f.recipient)
	f.Run(f.drawDuration(maxStreamPause/2, maxStreamPause))
}

// drawStored returns an acknowledged message that a recipient lacks, or nil.
func (f *streamFaults) drawStored() *history.Message {
	stored := slices.DeleteFunc(slices.Clone(f.sent), func(sent *history.Message) bool {
		return sent.AcknowledgedAt == history.Never || sent.GetLatency() != history.Never
	})
	if len(stored) == 0 {
		return nil
	}
	return drawChoice(f.random, stored...)
}

// hideHolders isolates all drones with a copy of one message, or one of them.
func (f *streamFaults) hideHolders() {
	if stored := f.drawStored(); stored != nil {
		holders := f.FindCopies(stored.ID)
		for _, drone := range holders[:min(len(holders), drawChoice(f.random, 1, len(holders)))] {
			f.setOffline(drone, time.Hour)
		}
	}
}

func (f *streamFaults) loseDisk(id mesh.NodeID) {
	f.Restart(drawChoice(f.random, scenario.DiskEmpty, scenario.DiskStale), id)
}

func (f *streamFaults) wipeDrones(isSelected func(*node) bool) {
	for _, drone := range f.drones {
		if isSelected(drone) {
			f.Restart(scenario.DiskEmpty, drone.id)
		}
	}
}

// loseMessages takes away the sender's disk, its records of one message, or every drone's copy of that message.
func (f *streamFaults) loseMessages() {
	switch stored := f.drawStored(); {
	case f.canSenderLoseData && (stored == nil || f.random.IntN(2) == 0):
		f.loseDisk(f.sender)
	case f.canSenderLoseData:
		id, _ := message.ParseID(stored.ID) // The history has only valid IDs.
		for _, prefix := range outboxKeyPrefixes[:1+f.random.IntN(2)] {
			key := binary.BigEndian.AppendUint64([]byte(f.sender.String()+"/"+prefix), id.Sequence)
			f.getNode(f.sender).machine.log.Write(nil, store.Operation{Key: string(key), Delete: true, SyncNow: true})
		}
		f.Run(100 * time.Millisecond)
		f.SnapshotDisk(f.sender)
		f.Restart(scenario.DiskStale, f.sender)
	case stored != nil:
		holders := f.FindCopies(stored.ID)
		f.wipeDrones(func(drone *node) bool { return slices.Contains(holders, drone.id) })
	}
}
