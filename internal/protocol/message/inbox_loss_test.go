package message

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestFirstDeliveryAfterALostDiskIsInTheList(t *testing.T) {
	for _, recipientIndexes := range [][]int{{1}, nil} {
		s := newSwarm(t, 1, 2, 2)
		s.waitForRun(1)
		s.handhelds[1].Crash()
		s.Run(25 * time.Second)
		s.waitForState(s.sendText(0, "order", recipientIndexes...), Stored)
		s.handhelds[0].Crash()
		s.isReachable = func(id mesh.NodeID) bool { return id != mesh.HandheldID(0) }
		s.Run(5 * time.Second)
		s.restartHandheld(1, virtual.NewDisk())
		s.waitUntilIdle()
		require.Equal(t, []string{"order"}, s.readBodies(1))
	}
}

// No holder learns of the first delivery, so each has the same state as after a message to a handheld that is switched off.
func TestRepeatWhoseReceiptWasLostWithTheDiskIsLabelled(t *testing.T) {
	for restartCount := range 2 {
		s := newSwarm(t, 1, 3, 2)
		s.Run(time.Second)
		s.Filter = func(d harness.Datagram) bool { return d.Origin.ID != mesh.HandheldID(1) }
		s.waitForState(s.sendText(0, "first", 1), Stored)
		s.waitUntil("the recipient has it", func() bool { return len(s.readBodies(1)) > 0 })
		s.Filter = func(d harness.Datagram) bool { return getKind(d) != kindDeliver }
		s.restartHandheld(1, virtual.NewDisk())
		for range restartCount {
			s.Run(time.Second)
			s.restartHandheld(1, nil)
		}
		s.Filter = nil
		s.waitUntilIdle()
		s.waitForState(s.sendText(0, "second", 1), Delivered)
		require.Equal(t, [][]any{{"first", Flag(""), true, restartCount == 0}, {"second", Flag(""), false, false}}, s.describeEntries())
	}
}

// The mayday's predecessor is behind a partition, so the recipient adds a repeat to each of its disks.
func TestLocalRepeatOfAMaydayAfterALostDiskIsLabelled(t *testing.T) {
	s, _, mayday := storeMaydayBehindAPartition(t, 1)
	s.handhelds[0].Crash()
	s.Connect(mesh.HandheldID(1), mesh.DroneID(3))
	for _, isDiskLost := range []bool{false, true} {
		if isDiskLost {
			s.restartHandheld(1, virtual.NewDisk())
		}
		s.waitUntil("the recipient has the repeat", func() bool { return len(s.readBodies(1)) > 0 })
		require.Equal(t, [][]any{{"repeat of " + mayday.String(), Flag(""), isDiskLost, false}}, s.describeEntries())
	}
}

// No drone shows the lost disk's run, and the new holder delivers the message before its source has told it of the receipt.
func TestRepeatFromARepairedCopyIsLabelledWithoutEvidenceOfTheLoss(t *testing.T) {
	s, newHolder := newSwarm(t, 1, 3, 3), mesh.DroneID(2)
	s.Run(time.Second)
	s.Isolate(newHolder)
	s.handhelds[2].Crash()
	id := s.waitForState(s.sendText(0, "order", 1, 2), Stored).ID
	s.Run(5 * time.Second)
	require.Equal(t, []string{"order"}, s.readBodies(1))
	s.Filter = func(d harness.Datagram) bool {
		return getKind(d) != kindRun && (d.Destination != newHolder || getKind(d) == 0 || d.Origin.ID == mesh.HandheldID(1))
	}
	s.restartHandheld(1, virtual.NewDisk())
	s.Isolate(mesh.HandheldID(1))
	s.Run(time.Second)
	s.drones[1].Crash()
	s.Connect(mesh.DroneID(0), newHolder)
	s.waitUntil("the copy is repaired", func() bool { return s.hasSynced(newHolder, id) })
	s.Connect(newHolder, mesh.HandheldID(1))
	s.waitUntil("the message has arrived again", func() bool { return len(s.readBodies(1)) > 0 })
	require.False(t, s.handhelds[1].receiver.hasLostDisk())
	require.True(t, s.handhelds[1].ReadInbox(0, 1)[0].MayBeRepeat)
}

// The lost disk has listed a later message. No node remembers that, but the holders of the earlier one have seen the lost disk's run.
func TestMessageThatOnlyALostDiskHasPassedIsLabelled(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	s.Run(time.Second)
	s.storeOutOfReach(1)
	s.restartHandheld(0, virtual.NewDisk())
	s.sendText(0, "later", 1)
	s.connectThroughOtherDrones()
	require.Equal(t, []string{"later"}, s.readBodies(1))
	s.restartDrone(2, virtual.NewDisk())
	s.restartDrone(3, virtual.NewDisk())
	s.restartHandheld(1, virtual.NewDisk())
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, [][]any{{"0", Flag(""), true, true}}, s.describeEntries())
}

// Links fail in one direction, nodes restart and drones are isolated, before and after the recipient loses its disk. Its drones have seen its run.
func TestRandomDiskLossesLabelEveryRepeatAndListEveryFirstDelivery(t *testing.T) {
	for seed := range uint64(40) {
		s, random := newSwarm(t, seed, 4, 2), rand.New(rand.NewPCG(seed, 629))
		var ids []ID
		applyFaults := func() {
			for range 8 {
				switch random.IntN(8) {
				case 0:
					s.Filter = func(d harness.Datagram) bool { return d.Origin.ID != mesh.HandheldID(1) }
				case 1:
					s.Isolate(mesh.DroneID(random.IntN(len(s.drones))))
				case 2:
					s.Isolate(mesh.HandheldID(random.IntN(2)))
				case 3:
					s.restartHandheld(random.IntN(2), nil)
				case 4:
					s.restartDrone(random.IntN(len(s.drones)), nil)
				default:
					request := buildRequest(fmt.Sprint(len(ids)), [][]int{{1}, {1}, nil}[random.IntN(3)]...)
					request.Urgent = random.IntN(4) == 0
					ids = append(ids, s.sendRequest(0, request))
				}
				s.Run(time.Duration(50+random.IntN(3000)) * time.Millisecond)
			}
		}
		s.Run(time.Second)
		applyFaults()
		s.handhelds[1].Crash()
		s.restartHandheld(1, nil) // an entry can be synced before the endpoint shows it
		lostEntries := map[ID]bool{}
		for _, entry := range s.handhelds[1].ReadInbox(0, 100) {
			lostEntries[entry.ID] = true
		}
		s.Filter = nil
		s.restartHandheld(1, virtual.NewDisk())
		s.ConnectAll()
		s.waitUntil("the loss is known", s.handhelds[1].receiver.hasLostDisk)
		s.Run(100 * time.Millisecond)
		applyFaults()
		s.Filter = nil
		s.ConnectAll()
		s.waitUntilIdle()
		listed := map[ID]bool{}
		for _, entry := range s.handhelds[1].ReadInbox(0, 100) {
			listed[entry.ID] = listed[entry.ID] || entry.Flag == ""
			require.False(t, lostEntries[entry.ID] && !entry.MayBeRepeat && entry.Flag != FlagMaybeRepeat, "seed %d: %s is a repeat without a label", seed, entry.Body)
		}
		for index, id := range ids {
			require.True(t, lostEntries[id] || listed[id], "seed %d: no disk has listed message %d", seed, index)
		}
	}
}

// The datagram has the age that its message had when it was sent, so that seems younger than the message of the sender's next run.
func TestDelayedDeliveryOfAnEarlierRunIsNotListedAfterALaterMessage(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Run(time.Second)
	var delayed harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) == kindDeliver {
			delayed, delayed.Payload = d, slices.Clone(d.Payload)
		}
		return true
	}
	s.waitForState(s.sendText(0, "first", 1), Delivered)
	s.Filter = nil
	s.restartHandheld(0, nil)
	s.restartHandheld(1, virtual.NewDisk())
	s.waitForState(s.sendText(0, "second", 1), Delivered)
	s.Run(15 * time.Second)
	s.handhelds[1].handleDatagram(delayed.Origin, delayed.Payload)
	s.Run(5 * time.Second)
	require.Equal(t, [][]any{{"second", Flag(""), false, false}, {"first", FlagLate, true, false}}, s.describeEntries())
}

// The image has the counter of the run that it interrupts, and no holder has the receipt. A crash before the delivery looks the same.
func TestKnownIssueRepeatAfterAnImageOfTheSameRunHasNoLabel(t *testing.T) {
	knownissue.Expect(t, "an image that is put back by hand looks like a crash")
	s := newSwarm(t, 1, 2, 2)
	s.Run(2 * time.Second)
	image := s.handhelds[1].Disk.Clone()
	s.Filter = func(d harness.Datagram) bool { return d.Origin.ID != mesh.HandheldID(1) }
	s.waitForState(s.sendText(0, "first", 1), Stored)
	s.waitUntil("the recipient has it", func() bool { return len(s.readBodies(1)) > 0 })
	s.restartHandheld(1, image)
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, [][]any{{"first", Flag(""), true, false}}, s.describeEntries())
}

// The entry of the log names the direct message, about which the log knows nothing. Only the marks of its two drones show its delivery.
func TestMessageToAllHandsSkipsADirectPredecessorThatALostDiskHad(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.waitForRun(1)
	s.Isolate(mesh.HandheldID(1))
	direct := s.waitForState(s.sendText(0, "direct", 1), Stored).ID
	s.Isolate(mesh.HandheldID(0))
	s.Connect(mesh.HandheldID(1), mesh.DroneID(0))
	s.waitUntil("the recipient has it", func() bool { return len(s.readBodies(1)) > 0 })
	s.Run(time.Second)
	s.handhelds[1].Crash()
	notice := s.sendText(0, "notice")
	s.Run(time.Second)
	s.ConnectAll()
	s.waitForState(notice, Stored)
	s.waitForState(direct, Delivered)
	s.restartHandheld(1, virtual.NewDisk())
	s.sendText(0, "order", 1)
	s.Run(firstInquiryDelay)
	require.Equal(t, []string{"notice", "order"}, s.readBodies(1))
}
