package simulator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// diskNone stands for a node that never comes back.
const diskNone scenario.Disk = "none"

// A step of custody takes at least a tick, so a crash after each tick falls between every two steps.
func TestCrashBetweenEveryTwoCustodySteps(t *testing.T) {
	startWork := func(t *testing.T) (*fixture, *history.Job, *history.Message) {
		f := newFixture(t, 2, "")
		return f, f.SubmitJob(sender, 400, 3*time.Second, false), f.sendText(100)
	}
	reference, referenceJob, referenceMessage := startWork(t)
	reference.waitUntil(time.Second, "release", func() bool {
		openCount, copyCount := reference.countOpenWork()
		return openCount+copyCount == 0
	})
	targets := map[mesh.NodeID][]scenario.Disk{sender: {scenario.DiskSame}, recipient: {scenario.DiskSame}}
	for _, custodian := range append(referenceJob.Accepted.Drones, referenceMessage.Drones...) {
		targets[custodian] = []scenario.Disk{scenario.DiskSame, scenario.DiskEmpty, diskNone}
	}
	for target, disks := range targets {
		t.Run(target.String(), func(t *testing.T) {
			t.Parallel()
			for delay := mesh.TickInterval; delay <= reference.Now(); delay += mesh.TickInterval {
				for _, disk := range disks {
					f, submitted, sent := startWork(t)
					f.Run(delay)
					f.Kill(target)
					if disk != diskNone {
						f.Run(100 * time.Millisecond)
						f.Restart(disk, target)
					}
					context := fmt.Sprintf("crash after %v, disk %s", delay, disk)
					f.finish(context)
					if target != sender {
						f.requireOutcome(submitted, job.Succeeded, context)
						f.requireDeliveredOnce(sent)
					}
				}
			}
		})
	}
}

func TestSenderDestroyedRightAfterItsAcknowledgement(t *testing.T) {
	f := newFixture(t, 3, "")
	sent := f.storeOrphanedMessages(20)
	f.Run(10 * time.Second)
	f.finish()
	f.requireDeliveredOnce(sent...)
}

func TestCustodiansLostOneAfterAnotherWhileRecipientIsAway(t *testing.T) {
	f := newFixture(t, 3, "")
	sent := f.storeOrphanedMessages(5)
	for round := range 8 {
		custodian := f.FindCopies(sent[0].ID)[round%2]
		f.Kill(custodian)
		f.Run(RepairLimit)
		f.CheckRedundancy()
		f.Restart(scenario.DiskEmpty, custodian)
	}
	f.finish()
	f.requireDeliveredOnce(sent...)
}

// The wiped drone is back before any timeout, so only its new incarnation reveals the loss.
func TestCustodianWipedAndBackIn200MillisecondsThenItsPeerKilled(t *testing.T) {
	for wipedIndex := range 2 {
		f := newFixture(t, 3, "")
		sent := f.storeOrphanedMessages(1)
		f.Run(70 * time.Second) // Routine verification has become rare by now.
		wiped, peer := sent[0].Drones[wipedIndex], sent[0].Drones[1-wipedIndex]
		f.Kill(wiped)
		f.Run(200 * time.Millisecond)
		f.Restart(scenario.DiskEmpty, wiped)
		f.Run(RepairLimit)
		f.Kill(peer)
		f.finish()
		f.requireDeliveredOnce(sent...)
	}
}

func TestDrainedCustodiansHandOverBeforeTheyLeave(t *testing.T) {
	f := newFixture(t, 3, "")
	sent := f.storeOrphanedMessages(5)
	for _, custodian := range sent[0].Drones {
		f.Apply(scenario.Event{Kind: scenario.EventDrain}, custodian)
		f.waitUntil(RepairLimit, "departure", func() bool {
			f.CheckRedundancy()
			return !f.IsRunning(custodian)
		})
	}
	// The two custodians may be a whole column of the ladder, without which it is partitioned.
	f.Restart(scenario.DiskEmpty, sent[0].Drones[:]...)
	f.finish()
	f.requireDeliveredOnce(sent...)
}

func TestSenderBackWithEmptyOrStaleDisk(t *testing.T) {
	for _, disk := range []scenario.Disk{scenario.DiskEmpty, scenario.DiskStale} {
		f := newFixture(t, 3, "")
		f.isOffline[recipient] = true
		sent := f.storeMessages(3)
		f.SnapshotDisk(sender)
		sent = append(sent, f.storeMessages(3)...)
		f.Restart(disk, sender)
		sent = append(sent, f.storeMessages(3)...)
		f.finish(disk)
		f.requireDeliveredOnce(sent...)
	}
}

// The recipient must neither wait for a message that was released nor skip one that is in custody.
func TestRecipientBackWithEmptyOrStaleDisk(t *testing.T) {
	for _, disk := range []scenario.Disk{scenario.DiskEmpty, scenario.DiskStale} {
		f := newFixture(t, 3, "")
		f.storeMessages(3)
		f.Run(time.Second)
		f.SnapshotDisk(recipient)
		f.storeMessages(3)
		f.Run(time.Second)
		sent := f.storeOrphanedMessages(3)
		f.Restart(disk, recipient)
		f.finish(disk)
		f.requireDeliveredOnce(sent...)
	}
}

// Two simultaneous losses are beyond the promises. The checks must notice them.
func TestLossOfBothCustodiansIsDetected(t *testing.T) {
	f := newFixture(t, 3, "")
	sent := f.storeOrphanedMessages(1)
	f.Run(4 * time.Second) // P3 excuses the loss of a younger message
	f.Restart(scenario.DiskEmpty, f.FindCopies(sent[0].ID)...)
	f.Run(RepairLimit)
	f.CheckRedundancy()
	clear(f.isOffline)
	violations := f.CheckCompletion()
	require.Len(t, violations, 2)
	require.Contains(t, violations[0], "only the drones [] have a copy")
	require.Contains(t, violations[1], "never delivered")
}

func TestLateDatagramsOfDeadCustodianDoNotDelayRepair(t *testing.T) {
	f := newFixture(t, 3, "")
	f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
		for delay := time.Second; datagram.Protocol == mesh.ProtocolCustody && delay < 2*RepairLimit; delay += time.Second {
			f.InjectDatagram(receiver, datagram, delay)
		}
		return true
	}
	sent := f.storeOrphanedMessages(1)
	f.FilterDatagram = nil
	f.Kill(sent[0].Drones[0])
	f.Run(RepairLimit)
	f.CheckRedundancy()
	f.finish()
}

func TestLargeBacklogIsRepairedInTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, "")
	f.isOffline[recipient] = true
	for range 60 {
		f.storeMessages(64)
	}
	f.Kill(sender)
	fullest := slices.MaxFunc(f.drones, func(a, b *node) int { return a.drone.GetSnapshot().CopyCount - b.drone.GetSnapshot().CopyCount })
	require.Greater(t, fullest.drone.GetSnapshot().CopyCount, 1900)
	f.Kill(fullest.id)
	f.Run(RepairLimit)
	f.CheckRedundancy()
	f.finish()
}

// A custodian that died long ago had chosen its partner anew. That offer outranks the repaired pair.
func TestLateOfferOfDeadCustodianReleasesNoCopy(t *testing.T) {
	f := newFixture(t, 2, "")
	sent := f.storeOrphanedMessages(1)
	survivor, lost := min(sent[0].Drones[0], sent[0].Drones[1]), max(sent[0].Drones[0], sent[0].Drones[1])
	f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
		if datagram.Origin.ID == lost && datagram.Protocol == mesh.ProtocolCustody {
			f.InjectDatagram(survivor, datagram, 2*RepairLimit)
		}
		return datagram.Origin.ID != lost && receiver != lost
	}
	f.Run(RepairLimit)
	f.FilterDatagram = nil
	f.Kill(lost)
	require.False(t, f.RunUntil(3*RepairLimit, func() bool { return len(f.FindCopies(sent[0].ID)) < 2 }))
	f.finish()
}

// The late packets keep the link up and make it look slow and busy, but none of them answers a recent question.
func TestLatePacketsOfDeadCustodianDoNotDelayRepair(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, 2, ""), rand.New(rand.NewPCG(seed, 0))
			f.isOffline[recipient] = true
			lost, isReachable := f.storeMessages(1)[0].Drones[seed%2], f.FilterPacket
			lateShare, maxDelay := random.Float64(), time.Second+time.Duration(random.Int64N(int64(2*RepairLimit)))
			f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
				isLate := mesh.NodeID(packet.Source) == lost && receiver.IsDrone() && random.Float64() < lateShare
				if isLate {
					f.InjectPacket(receiver, packet, time.Duration(random.Int64N(int64(maxDelay))))
				}
				return !isLate && isReachable(receiver, packet)
			}
			for end := f.Now() + 2*time.Second; f.Now() < end; f.Run(20 * time.Millisecond) {
				f.sendText(100)
			}
			f.Kill(lost)
			f.Run(RepairLimit)
			f.CheckRedundancy()
			f.finish()
		})
	}
}
