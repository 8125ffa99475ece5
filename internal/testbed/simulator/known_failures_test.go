package simulator

// These tests reproduce kinds of failure that other systems have reported; journal/evidence.md lists
// them. "Acknowledged before stored" is TestCrashBetweenEveryTwoCustodySteps.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func (f *fixture) listDrones() (ids []mesh.NodeID) {
	for _, current := range f.drones {
		ids = append(ids, current.id)
	}
	return ids
}

func TestPowerCutEverywhereRightAfterAcknowledgement(t *testing.T) {
	for wipedIndex := range 2 {
		f := newFixture(t, 2, "")
		for _, current := range f.drones {
			current.machine.extraSyncLatency = 100 * time.Millisecond
		}
		sent := f.storeOrphanedMessages(1)
		f.Restart(scenario.DiskSame, f.listDrones()...)
		f.Restart(scenario.DiskEmpty, sent[0].Drones[wipedIndex])
		f.finish()
		f.requireDeliveredOnce(sent...)
	}
}

func TestBadReplicaDoesNotSpreadLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	flipBits := func(f *fixture, target mesh.NodeID) {
		for range 100 {
			f.GetDisk(target).FlipBit(random)
		}
	}
	for _, damage := range []struct {
		name  string
		apply func(f *fixture, target mesh.NodeID)
	}{
		{"corrupt while running", flipBits},
		{"corrupt", func(f *fixture, target mesh.NodeID) {
			flipBits(f, target)
			f.Restart(scenario.DiskSame, target)
		}},
		{"truncate", func(f *fixture, target mesh.NodeID) {
			f.Kill(target)
			f.GetDisk(target).TruncateFile(random)
			f.Restart(scenario.DiskSame, target)
		}},
		{"wipe", func(f *fixture, target mesh.NodeID) { f.Restart(scenario.DiskEmpty, target) }},
		{"roll back", func(f *fixture, target mesh.NodeID) { f.Restart(scenario.DiskStale, target) }},
	} {
		f := newFixture(t, 3, "")
		f.isOffline[recipient] = true
		sent := f.storeMessages(20)
		target, peer := sent[0].Drones[0], sent[0].Drones[1]
		f.SnapshotDisk(target)
		sent = append(sent, f.storeOrphanedMessages(20)...)
		damage.apply(f, target)
		f.Run(RepairLimit)
		f.CheckRedundancy()
		f.Kill(peer)
		f.finish(damage.name)
		f.requireDeliveredOnce(sent...)
	}
}

func TestRebootWithOldPacketsInFlightCausesNoStorm(t *testing.T) {
	f := newFixture(t, 3, "tuning: {link: {disable_idle_beacons: true}}") // the baseline would have fewer beacons
	rebooted := mesh.DroneID(2)
	f.Run(5 * time.Second)
	baseline := f.measureControlBytes(10 * time.Second)
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		if receiver == rebooted || mesh.NodeID(packet.Source) == rebooted {
			f.InjectPacket(receiver, packet, 2*time.Second)
			f.InjectPacket(receiver, packet, 6*time.Second)
		}
		return true
	}
	f.Restart(scenario.DiskSame, rebooted)
	f.Run(time.Second)
	f.storeMessages(10)
	f.FilterPacket = nil
	f.Restart(scenario.DiskSame, rebooted)
	require.Less(t, f.measureControlBytes(10*time.Second), 1.5*baseline)
	f.requireService()
}

func TestVeryOldCopyIsNotDeliveredAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, "tuning: {message: {inbox_retention_messages: 10}}")
	inbox := f.GetHandheld(recipient).Messages
	inbox.ObserveInbox(func(delivery message.Delivery) { inbox.Acknowledge("", delivery.Cursor) })
	f.isOffline[recipient] = true
	old := f.storeMessages(1)[0]
	f.SnapshotDisk(old.Drones[0])
	f.finish()
	for range 20 {
		for range 100 {
			f.sendText(100)
		}
		f.Run(time.Minute)
	}
	f.Restart(scenario.DiskSame, recipient)
	f.Restart(scenario.DiskStale, old.Drones[0])
	require.Equal(t, old.Drones[:1], f.FindCopies(old.ID))
	f.finish()
	f.requireDeliveredOnce(old)
}

// The checker reports an ID that is submitted twice.
func TestManySendsInOneTickGetDistinctIDs(t *testing.T) {
	f := newFixture(t, 2, "")
	var sent []*history.Message
	for range 2 {
		for range 20 {
			f.SubmitJob(sender, 100, 3*time.Second, false)
		}
		for range 500 {
			sent = append(sent, f.sendText(100))
		}
		f.finish()
		f.Restart(scenario.DiskEmpty, sender)
	}
	require.Len(t, f.Index.Jobs, 40)
	f.requireDeliveredOnce(sent...)
}

func TestHolderPausedPastTakeoverDoesNotContinue(t *testing.T) {
	f := newFixture(t, 3, neverSplit)
	record, holder, standby := f.startJob(time.Second, 10*time.Second, false)
	f.Apply(scenario.Event{Kind: scenario.EventPause, ForS: 0.9}, holder)
	f.finish()
	f.requireOutcome(record, job.Succeeded)
	starts := findRecords(record, audit.Started)
	require.Len(t, starts, 2)
	require.Equal(t, standby, starts[1].Drone)
	require.Equal(t, 1, countCompletions(record))
}

func TestFullStoreRefusesAndRecoversAutomatically(t *testing.T) {
	f := newFixture(t, 2, "")
	f.isOffline[recipient] = true
	for _, id := range f.listDrones() {
		f.GetDisk(id).LimitBytes = f.GetDisk(id).GetSizeBytes()
	}
	var sent []*history.Message
	for range 200 {
		sent = append(sent, f.sendText(4000))
		f.Run(20 * time.Millisecond)
	}
	f.waitUntil(time.Minute, "full swarm", func() bool {
		hasRoom := slices.DeleteFunc(slices.Clone(f.drones), func(current *node) bool { return current.machine.log.GetFreeBytes() == 0 })
		return len(hasRoom) < 2
	})
	refused := f.SubmitJob(sender, 1000, 3*time.Second, false)
	f.Run(3 * time.Second)
	require.NotEqual(t, history.Never, sent[0].AcknowledgedAt)
	require.Equal(t, history.Never, sent[len(sent)-1].AcknowledgedAt)
	f.requireOutcome(refused, job.Refused)
	f.finish()
	f.requireDeliveredOnce(sent...)
	f.Run(2 * time.Second)
	f.requireService()
}

func TestRebootWithClockSetBack(t *testing.T) {
	f := newFixture(t, 2, "")
	f.requireService()
	for _, id := range append(f.listDrones(), sender, recipient) {
		f.Apply(scenario.Event{Kind: scenario.EventClockSkew, OffsetS: -600 * scenario.Seconds(1+id%3)}, id)
		f.Restart(scenario.DiskSame, id)
		f.Run(2 * time.Second)
		f.requireService()
	}
}

func TestCentralDroneKilledLeavesNoStaleRoutes(t *testing.T) {
	f := newFixture(t, 5, "")
	f.requireService()
	for _, central := range []mesh.NodeID{mesh.DroneID(4), mesh.DroneID(5)} {
		f.Kill(central)
		sent := f.sendText(100)
		f.waitUntil(RepairLimit, "delivery", func() bool { return len(sent.Deliveries) > 0 })
		f.Restart(scenario.DiskSame, central)
		f.Run(2 * time.Second)
	}
	f.finish()
	require.Zero(t, f.GetCounters()["route_dropped_no_progress"])
}

const backgroundMessages = "messages: {recipients: {team: 0, nearby: 0, anywhere: 1, command_post: 0}, phases: [{from_s: 0, per_s: 50}]}"

// runStorms flips 30% of the links every second.
func (f *fixture) runStorms() {
	for range 10 {
		f.Apply(scenario.Event{Kind: scenario.EventLinkStorm, Fraction: 0.3, WindowS: 1, ForS: 1})
		f.Run(time.Second)
	}
}

func TestControlBudgetHoldsUnderBadInputAndLinkFlips(t *testing.T) {
	const controlBudget = 0.05
	f, random := newFixture(t, 5, backgroundMessages), rand.New(rand.NewPCG(1, 1))
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		packet.Data = slices.Clone(packet.Data)
		if random.IntN(4) == 0 {
			packet.Data[random.IntN(len(packet.Data))] ^= 1 << random.IntN(8)
			packet.Data = packet.Data[:len(packet.Data)-random.IntN(2)*random.IntN(len(packet.Data))]
			f.InjectPacket(receiver, packet, 0)
		}
		return true
	}
	f.runStorms()
	f.finish()
	require.Positive(t, f.GetCounters()["link_rejected_packets"])
	require.Less(t, f.GetTraffic().MaxControlFraction, controlBudget)
}

func TestControlStateStaysFlatOverManyRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3, "")
	describeState := func() (state string) {
		for _, current := range f.drones {
			droneCount, handheldCount := current.drone.Router.GetDirectorySize()
			state += fmt.Sprintln(droneCount, handheldCount, len(current.drone.Link.GetNeighbors()), current.machine.log.GetUsedBytes())
		}
		return state
	}
	f.Run(20 * time.Second)
	baseline, initialState := f.measureControlBytes(20*time.Second), describeState()
	nodes := append(f.listDrones(), sender, recipient)
	for round := range 400 {
		f.Restart(scenario.DiskSame, nodes[round%len(nodes)])
		f.Run(500 * time.Millisecond)
	}
	f.Run(20 * time.Second)
	require.Less(t, f.measureControlBytes(20*time.Second), 1.2*baseline)
	require.Equal(t, initialState, describeState())
	f.requireService()
}

func TestNothingExpiresSilently(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, "")
	f.isOffline[recipient] = true
	sent := f.storeMessages(1)
	expiring, _, _ := f.startJob(time.Second, 3*time.Second, false)
	late, _, _ := f.startJob(time.Second, 3*time.Second, true)
	f.isOffline[sender] = true
	f.Run(20 * time.Minute)
	f.CheckRedundancy()
	f.finish()
	f.requireDeliveredOnce(sent...)
	f.requireOutcome(expiring, job.Failed)
	f.requireOutcome(late, job.Succeeded)
}

func TestForwardingLoopsStayRareAndEndUnderChurn(t *testing.T) {
	f := newFixture(t, 6, backgroundMessages)
	f.runStorms()
	f.finish()
	f.Run(5 * time.Second)
	counters := f.GetCounters()
	require.Positive(t, counters["route_rerouted"])
	require.Less(t, counters["route_dropped_no_progress"], counters["route_forwarded"]/1000)
	// Only the mission log's periodic comparison, and its answer, may still be forwarded.
	const step, maxRepairTime = 100 * time.Millisecond, 500 * time.Millisecond
	for quietTime, repairedAt := time.Duration(0), f.Now(); quietTime < 5*time.Second; counters = f.GetCounters() {
		if f.Run(step); f.GetCounters()["mission_repairs"] != counters["mission_repairs"] {
			repairedAt = f.Now()
		} else if f.Now()-repairedAt > maxRepairTime {
			require.Equal(t, counters["route_forwarded"], f.GetCounters()["route_forwarded"])
			quietTime += step
		}
	}
}
