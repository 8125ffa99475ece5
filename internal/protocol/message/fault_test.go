package message

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/virtual"
)

func TestSenderDestroyedRightAfterAcknowledgement(t *testing.T) {
	s := newSwarm(t, 1, 4, 2)
	s.Loss = 0.1
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 20)
	status := s.waitForState(last, Stored)
	s.handhelds[0].Crash()
	s.drones[status.Drones[0].Index()].Crash()
	s.Run(30 * time.Second)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestSenderDestroyedAtAnyStepLeavesNoUndeliverableCopy(t *testing.T) {
	for step := range 40 {
		s := newSwarm(t, uint64(step), 3, 2)
		s.Loss = 0.2
		bodies, _ := s.sendNumbered(0, 1, 5)
		s.Run(time.Duration(step) * 3 * mesh.TickInterval)
		s.handhelds[0].Crash()
		s.Run(time.Second)
		s.waitUntilIdle()
		inbox := s.readBodies(1)
		require.Equal(t, bodies[:len(inbox)], append([]string{}, inbox...), "step %d", step)
	}
}

func TestPowerLossOfAnyNodeAtAnyStep(t *testing.T) {
	for step := range 20 {
		for restartedIndex := range 4 {
			s := newSwarm(t, uint64(step), 2, 2)
			bodies, last := s.sendNumbered(0, 1, 2)
			s.waitForState(last, Queued)
			s.Run(time.Duration(step) * mesh.TickInterval)
			if restartedIndex < 2 {
				s.restartDrone(restartedIndex, nil)
			} else {
				s.restartHandheld(restartedIndex-2, nil)
			}
			s.sendText(0, "after", 1)
			s.waitUntilIdle()
			require.Equal(t, append(bodies, "after"), s.readBodies(1), "step %d, restartedIndex %d", step, restartedIndex)
		}
	}
}

func TestCustodiansLostOneAfterAnotherWhileRecipientIsAway(t *testing.T) {
	s := newSwarm(t, 1, 6, 2)
	s.Isolate(mesh.HandheldID(1))
	id := s.sendText(0, "kept", 1)
	s.waitForState(id, Stored)
	s.handhelds[0].Crash()
	for range 4 {
		holders := s.listHolders(id)
		require.Len(t, holders, 2)
		s.drones[holders[0]].Crash()
		s.Run(5 * time.Second)
	}
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"kept"}, s.readBodies(1))
}

func TestAbsentRecipientCostsOnlyProbes(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 200)
	s.waitForState(last, Stored)
	s.Run(10 * time.Second)
	before := s.drones[0].Counters["message_transmissions"] + s.drones[1].Counters["message_transmissions"]
	s.Run(60 * time.Second)
	require.Equal(t, before, s.drones[0].Counters["message_transmissions"]+s.drones[1].Counters["message_transmissions"])
	require.Less(t, s.drones[0].Counters["message_probes"], uint64(70))
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestUnansweredTrafficDoesNotGrowWithTheBacklog(t *testing.T) {
	const handheldCount = 40
	s := newSwarm(t, 1, 2, handheldCount)
	datagramCount := 0
	s.Filter = func(datagram harness.Datagram) bool {
		if kind := getKind(datagram); (kind == kindDeliver || kind == kindAnnouncement) && datagram.Origin.ID != datagram.Destination {
			datagramCount++
			return false
		}
		return true
	}
	for sender := range handheldCount {
		for recipient := range handheldCount {
			s.sendText(sender, "backlog", recipient)
		}
	}
	s.Run(10 * time.Second)
	datagramCount = 0
	s.Run(10 * time.Second)
	require.Less(t, datagramCount, 920)
	s.Filter = nil
	s.waitUntilIdle()
	require.Len(t, s.readBodies(0), handheldCount)
}

func TestBacklogDrainsUnderContinuingLoadWhenEveryReplyIsLate(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Delay, s.Jitter = 50*time.Millisecond, 100*time.Millisecond
	var bodies []string
	sendFor := func(duration time.Duration) {
		for end := s.Now() + duration; s.Now() < end; s.Run(25 * time.Millisecond) {
			bodies = append(bodies, fmt.Sprint(len(bodies)))
			s.sendText(0, bodies[len(bodies)-1], 1)
		}
	}
	s.Isolate(mesh.HandheldID(0))
	sendFor(3 * time.Second)
	backlogCount := s.handhelds[0].GetOpenCount()
	s.ConnectAll()
	sendFor(15 * time.Second)
	require.Less(t, s.handhelds[0].GetOpenCount(), backlogCount/2)
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestRevocationReleasesCopiesWithoutClaimingDelivery(t *testing.T) {
	s := newSwarm(t, 1, 2, 3)
	s.Isolate(mesh.HandheldID(1))
	direct, allHands := s.sendText(0, "direct", 1), s.sendText(0, "all hands")
	s.Run(10 * time.Second)
	s.applyRevocation(1, s.drones[0].port)
	s.waitUntil("the copies are released", func() bool { return len(s.listHolders(direct))+s.drones[0].allHands.GetEntryCount() == 0 })
	require.Equal(t, 1, s.drones[1].allHands.GetEntryCount(), "a drone deletes an entry only for a revocation that it has verified")
	s.applyRevocation(1, s.drones[1].port)
	s.waitUntil("both logs are empty", func() bool { return s.drones[1].allHands.GetEntryCount() == 0 })
	require.Equal(t, []State{Stored, Stored}, []State{s.getStatus(direct).State, s.getStatus(allHands).State})
	s.applyRevocation(1, s.handhelds[0].port)
	s.waitUntilIdle()
	s.Run(2 * time.Second)
	s.restartHandheld(0, nil)
	require.Zero(t, s.handhelds[0].GetOpenCount())
	require.Equal(t, Rejected, s.getStatus(direct).State)
	status := s.getStatus(allHands)
	require.Equal(t, []any{Delivered, 1, "1 of 2 recipients were revoked before they confirmed delivery"}, []any{status.State, status.RecipientCount, status.Detail})
}

func TestOrderHoldsAcrossSenderRestart(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	first := s.sendText(0, "before", 1)
	s.Filter = func(datagram harness.Datagram) bool { return getEnvelopeID(datagram) != first }
	s.waitForState(first, Stored)
	s.restartHandheld(0, nil)
	s.waitForState(s.sendText(0, "after", 1), Stored)
	s.Run(5 * time.Second)
	require.Empty(t, s.readBodies(1))
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"before", "after"}, s.readBodies(1))
}

// forEachLostDisk runs test with a function that captures the disk that a handheld will restart on.
func forEachLostDisk(t *testing.T, test func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk)) {
	t.Run("empty", func(t *testing.T) { test(t, func(*testHandheld) *virtual.Disk { return virtual.NewDisk() }) })
	t.Run("stale", func(t *testing.T) { test(t, func(h *testHandheld) *virtual.Disk { return h.Disk.Clone() }) })
}

func TestSenderBackWithLostDiskLosesNoAcknowledgedMessage(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		s := newSwarm(t, 1, 3, 2)
		first := s.sendText(0, "delivered", 1)
		s.waitForState(first, Queued)
		disk := captureDisk(s.handhelds[0])
		s.waitForState(first, Delivered)
		second := s.sendText(0, "in custody", 1)
		s.Filter = func(datagram harness.Datagram) bool { return getEnvelopeID(datagram) != second }
		s.waitForState(second, Stored)
		s.restartHandheld(0, disk)
		s.waitForState(s.sendText(0, "new incarnation", 1), Delivered)
		s.Filter = nil
		s.waitUntilIdle()
		require.Equal(t, []string{"delivered", "new incarnation", "in custody (late)"}, s.readBodies(1))
	})
}

func TestRecipientBackWithLostDiskNeitherWaitsNorSkips(t *testing.T) {
	forEachLostDisk(t, func(t *testing.T, captureDisk func(*testHandheld) *virtual.Disk) {
		s := newSwarm(t, 1, 4, 2)
		disk := captureDisk(s.handhelds[1])
		s.Isolate(mesh.HandheldID(1))
		// The first message and the later ones are held by disjoint pairs.
		s.Isolate(mesh.DroneID(2))
		s.Isolate(mesh.DroneID(3))
		released := s.sendText(0, "released", 1)
		s.waitForState(released, Stored)
		s.Isolate(mesh.HandheldID(0))
		s.Connect(mesh.DroneID(2), mesh.DroneID(3))
		s.Connect(mesh.DroneID(2), mesh.HandheldID(0))
		delayed := s.sendText(0, "delayed", 1)
		s.waitForState(s.sendText(0, "last", 1), Stored)
		s.handhelds[0].Crash()
		s.Filter = func(datagram harness.Datagram) bool { return getEnvelopeID(datagram) != delayed }
		s.ConnectAll()
		s.waitUntil("the first message is released", func() bool { return len(s.listHolders(released)) == 0 })
		cursor := s.handhelds[1].ReadInbox(0, 1)[0].Cursor
		s.Run(2 * time.Second)
		s.restartDrone(0, nil) // the marks must be on disk
		s.restartDrone(1, nil)

		s.restartHandheld(1, disk)
		s.Run(30 * time.Second)
		require.Empty(t, s.readBodies(1))
		s.Filter = nil
		s.waitUntilIdle()
		require.Equal(t, []string{"delayed", "last"}, s.readBodies(1))
		require.Equal(t, 2, s.countEntriesAfter(cursor), "a cursor from the lost disk must not hide new entries")
	})
}

func TestMarkMovesWithTheCopyThatDependsOnIt(t *testing.T) {
	for _, recipientIndices := range [][]int{{1}, {1, 2}} {
		s := newSwarm(t, 1, 2, 3)
		s.Isolate(mesh.HandheldID(1))
		released, successor := s.sendText(0, "released", recipientIndices...), s.sendText(0, "successor", recipientIndices...)
		s.waitForState(successor, Stored)
		s.handhelds[0].Crash()
		s.Filter = func(datagram harness.Datagram) bool {
			return getEnvelopeID(datagram) != successor || datagram.Destination != mesh.HandheldID(1)
		}
		s.ConnectAll()
		s.waitUntil("the first message is released", func() bool { return len(s.listHolders(released)) == 0 })
		for index := range s.drones {
			s.Run(10 * time.Second)
			s.restartDrone(index, virtual.NewDisk())
		}
		s.Run(10 * time.Second)
		s.restartHandheld(1, virtual.NewDisk())
		s.restartHandheld(2, virtual.NewDisk())
		s.Filter = nil
		s.waitUntilIdle()
		require.Equal(t, []string{"successor"}, s.readBodies(1))
	}
}

// The message with the mark and its direct successor have no drone in common. Only the drones of a later
// message can pass the mark on before both of its own drones lose their disks.
func TestMarkMovesWithALaterCopyOfItsStream(t *testing.T) {
	s, sender, recipient := newSwarm(t, 1, 4, 2), mesh.HandheldID(0), mesh.HandheldID(1)
	storeOnPair := func(body string, primary, partner int) ID {
		for _, drone := range []int{primary, partner} {
			s.Isolate(mesh.DroneID(drone))
		}
		s.Isolate(sender)
		s.Connect(sender, mesh.DroneID(primary))
		s.Connect(mesh.DroneID(primary), mesh.DroneID(partner))
		id := s.sendText(0, body, 1)
		s.waitForState(id, Stored)
		require.ElementsMatch(t, []int{primary, partner}, s.listHolders(id))
		return id
	}
	s.Isolate(recipient)
	released := storeOnPair("released", 0, 1)
	s.Isolate(sender)
	s.Connect(recipient, mesh.DroneID(0))
	s.waitUntil("the first message is released", func() bool { return len(s.listHolders(released)) == 0 })
	s.Isolate(recipient)
	storeOnPair("successor", 2, 3)
	storeOnPair("later", 1, 2)
	s.handhelds[0].Crash()
	s.Run(100 * time.Millisecond)

	s.ConnectAll()
	s.Isolate(recipient)
	for _, index := range []int{0, 1} {
		s.restartDrone(index, virtual.NewDisk())
		s.Run(10 * time.Second)
	}
	s.restartHandheld(1, virtual.NewDisk())
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, []string{"successor", "later"}, s.readBodies(1))
}

func TestSenderRedeliversWhenBothCustodiansAreLost(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	s.Isolate(mesh.HandheldID(1))
	id := s.sendText(0, "kept by the sender", 1)
	for _, drone := range s.waitForState(id, Stored).Drones {
		s.drones[drone.Index()].Crash()
	}
	s.ConnectAll()
	s.waitForState(id, Delivered)
	require.Equal(t, []string{"kept by the sender"}, s.readBodies(1))
}

// fillStore leaves less than 1,000 bytes free and returns a function that frees the space.
func fillStore(s *swarm, disk store.Store) (free func()) {
	var deletions []store.Operation
	for disk.GetFreeBytes() >= 1000 {
		key := fmt.Sprint("filler/", len(deletions))
		disk.Write(func(error) {}, store.Operation{Key: key, Value: make([]byte, min(disk.GetFreeBytes()-800, 16<<10))})
		deletions = append(deletions, store.Operation{Key: key, Delete: true})
		s.Run(20 * time.Millisecond)
	}
	return func() { disk.Write(func(error) {}, deletions...) }
}

func TestFullSenderDiskRejectsWithoutBlockingTheStream(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.CapacityBytes = 1 << 20 })
	fillStore(s, s.handhelds[0].Store)
	request := buildRequest(strings.Repeat("x", 2000), 1)
	request.IdempotencyKey = "key"
	rejected := s.sendRequest(0, request)
	s.waitForState(s.sendText(0, "small", 1), Delivered)
	require.Equal(t, []State{Rejected}, s.handhelds[0].states[rejected])
	require.Equal(t, store.ErrFull.Error(), s.getStatus(rejected).Detail)
	require.NotEqual(t, rejected, s.sendRequest(0, request))
	require.Equal(t, []string{"small"}, s.readBodies(1))
}

func TestFullRecipientDiskDelaysWithoutLossOrReordering(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.CapacityBytes = 1 << 20 })
	free := fillStore(s, s.handhelds[1].Store)
	large := strings.Repeat("x", 2000)
	s.sendText(0, large, 1)
	last := s.sendText(0, "small", 1)
	s.Run(10 * time.Second)
	require.Empty(t, s.readBodies(1))
	require.Equal(t, Stored, s.getStatus(last).State)
	free()
	s.waitUntilIdle()
	require.Equal(t, []string{large, "small"}, s.readBodies(1))
}

func TestCustodyQuotaDelaysOnlyTheAbsentRecipient(t *testing.T) {
	s := newSwarm(t, 1, 2, 3, func(s *swarm) { s.custodyTuning.CapacityBytes = 64 << 10 })
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 50)
	s.Run(10 * time.Second)
	require.Equal(t, Queued, s.getStatus(last).State)
	other := s.sendText(2, "unaffected", 0)
	s.waitForState(other, Delivered)
	require.Contains(t, s.handhelds[2].states[other], Stored)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, bodies, s.readBodies(1))
}

func TestRandomFaultsKeepOrderWithoutLossOrDuplicates(t *testing.T) {
	for seed := range uint64(randomSeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomFaults(t, seed, 0, 0, "") })
		t.Run(fmt.Sprint("contended channel, seed ", seed), func(t *testing.T) { runRandomFaults(t, seed, testHold, 0, "") })
		t.Run(fmt.Sprint("phones and backlogs, seed ", seed), func(t *testing.T) { runRandomFaults(t, seed, 0, 20, "", "Anna") })
	}
}

const randomSeedCount = 20

func runRandomFaults(t *testing.T, seed uint64, hold time.Duration, maxOutboxMessages int, phones ...string) {
	const droneCount, handheldCount = 4, 4
	random := rand.New(rand.NewPCG(seed, 1))
	s := newSwarm(t, seed, droneCount, handheldCount, func(s *swarm) { s.tuning.MaxOutboxMessages, s.Hold = maxOutboxMessages, hold })
	s.Loss, s.Duplication, s.Jitter = random.Float64()*0.3, 0.1, time.Duration(random.IntN(100))*time.Millisecond
	s.Filter = func(datagram harness.Datagram) bool {
		if random.IntN(50) == 0 {
			s.Deliver(datagram, time.Duration(random.IntN(20_000))*time.Millisecond)
		}
		return true
	}
	var sent []ID
	for number := range 300 {
		switch handheld := random.IntN(handheldCount); random.IntN(40) {
		case 0:
			s.restartHandheld(handheld, nil)
		case 1:
			s.restartDrone(random.IntN(droneCount), nil)
		case 2:
			s.restartDrone(random.IntN(droneCount), virtual.NewDisk())
		case 3:
			s.Isolate(mesh.HandheldID(handheld))
		case 4:
			s.Isolate(mesh.DroneID(random.IntN(droneCount)))
		case 5:
			s.ConnectAll()
		default:
			s.ChannelWait = hold * time.Duration(number/100%2*10) // congestion in the middle third
			request := buildRequest(fmt.Sprint(number), random.Perm(handheldCount)[:[]int{0, 1, 1, 1, 1, 1, 2, 3}[random.IntN(8)]]...)
			request.Urgent = random.IntN(10) == 0
			request.SenderPhone = phones[number%len(phones)]
			status, err := s.handhelds[handheld].Send(request)
			if maxOutboxMessages == 0 || !errors.Is(err, ErrOutboxFull) {
				require.NoError(t, err)
				sent = append(sent, status.ID)
			}
		}
		s.Run(time.Duration(random.IntN(40)) * time.Millisecond)
	}
	s.Loss = 0
	s.ConnectAll()
	s.waitUntilIdle()

	expected, actual := map[string][]ID{}, map[string][]ID{}
	for _, id := range sent {
		status, sender := s.getStatus(id), id.Sender.ID.Index() // no status if a crash preceded its sync
		for recipient := range handheldCount {
			if status.Channel == AllHands && recipient != sender || slices.Contains(status.Recipients, mesh.HandheldID(recipient)) {
				key := fmt.Sprint(sender, recipient, status.SenderPhone)
				expected[key] = append(expected[key], id)
			}
		}
	}
	for recipient, handheld := range s.handhelds {
		for _, delivery := range handheld.ReadInbox(0, len(sent)*2) {
			key := fmt.Sprint(delivery.ID.Sender.ID.Index(), recipient, delivery.SenderPhone)
			actual[key] = append(actual[key], delivery.ID)
		}
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, actual)
}

func TestMaydayTakesALongBacklogIntoAFullInboxAfterItsCustodiansRestart(t *testing.T) {
	s := newSwarm(t, 1, 2, 2, func(s *swarm) { s.tuning.InboxRetentionMessages = 4 })
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 2*maxArrivalsPerSender)
	s.waitForState(last, Stored)
	s.waitForState(s.sendMayday(0, 1), Stored)
	s.handhelds[0].Crash()
	s.restartDrone(0, nil)
	s.restartDrone(1, nil)
	s.ConnectAll()
	s.waitUntilIdle()
	require.Equal(t, append(bodies, "mayday"), s.readBodies(1))
}

func TestRestartedCustodianRepairsNoMessageBeforeItsPredecessor(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	s.Isolate(mesh.HandheldID(1))
	isFirstOfferLost, areOffersLost := true, true
	_, second := s.sendNumbered(0, 1, 2)
	first := ID{second.Sender, 1}
	s.Filter = func(d harness.Datagram) bool {
		const typeOffer = 1
		isOffer := d.Protocol == mesh.ProtocolCustody && d.Payload[0] == typeOffer
		return !isOffer || !areOffersLost && (!isFirstOfferLost || bytes.Contains(d.Payload, []byte(second.String())))
	}
	s.Run(100 * time.Millisecond)
	s.handhelds[0].Crash()
	custodian := s.listHolders(first)
	require.Len(t, custodian, 1)
	s.restartDrone(custodian[0], nil)
	areOffersLost = false
	s.Run(2 * time.Second)
	require.Equal(t, custodian, s.listHolders(second))
	isFirstOfferLost = false
	s.waitUntil("both are repaired", func() bool { return len(s.listHolders(first))+len(s.listHolders(second)) == 4 })
}

func TestRestartedCustodianRepairsALongStreamInTime(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 3000)
	s.Isolate(mesh.DroneID(2))
	s.waitForState(last, Stored)
	s.handhelds[0].Crash()
	s.drones[1].Crash()
	s.restartDrone(0, nil)
	s.Connect(mesh.DroneID(0), mesh.DroneID(2))
	s.Run(5 * time.Second)
	require.Equal(t, len(bodies), s.drones[2].GetHeldCount())
}

func TestSenderThatWasAwayLearnsOfAllDeliveriesAtOnce(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	bodies, last := s.sendNumbered(0, 1, 100)
	s.waitForState(last, Stored)
	s.ConnectAll()
	s.Isolate(mesh.HandheldID(0))
	s.waitUntil("the copies are released", func() bool { return len(s.listHolders(last)) == 0 })
	require.Equal(t, bodies, s.readBodies(1))
	s.ConnectAll()
	require.True(t, s.RunUntil(5*time.Second, func() bool { return s.handhelds[0].GetOpenCount() == 0 }))
}

func TestRestartedCustodianCopiesNoNewMessageBeforeItsRecoveredPredecessor(t *testing.T) {
	s := newSwarm(t, 1, 3, 2)
	s.Isolate(mesh.HandheldID(1))
	s.waitForRun(0)
	first := s.sendText(0, "first", 1)
	s.Filter = func(d harness.Datagram) bool {
		const typeOffer = 1
		isOffer := d.Protocol == mesh.ProtocolCustody && d.Payload[0] == typeOffer
		return !isOffer || bytes.Contains(d.Payload, []byte(ID{first.Sender, first.Sequence + 1}.String()))
	}
	s.Run(60 * time.Millisecond)
	custodian := s.listHolders(first)
	require.Len(t, custodian, 1)
	s.restartDrone(custodian[0], nil)
	second := s.sendText(0, "second", 1)
	s.Run(50 * time.Millisecond)
	require.Equal(t, custodian, s.listHolders(second))
}

func TestSenderThatLearnsOfCustodyAfterARestartStillCollectsTheReceipt(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	s.Isolate(mesh.HandheldID(1))
	var acknowledgement harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		if getKind(d) == kindProgress {
			acknowledgement = d
		}
		return getKind(d) != kindProgress
	}
	id := s.sendText(0, "text", 1)
	s.waitUntil("the message is acknowledged", func() bool { return acknowledgement.Payload != nil })
	s.restartHandheld(0, nil)
	s.handhelds[0].handleDatagram(acknowledgement.Origin, acknowledgement.Payload)
	s.Run(4 * s.SyncLatency)
	require.Equal(t, Stored, s.getStatus(id).State)
	s.ConnectAll()
	s.waitForState(id, Delivered)
}

// The sender's push names a predecessor that is delivered before the drones get their copy, which names none.
// The push arrives after the recipient has lost its disk, and no drone has a mark.
func TestDelayedPushWithAnObsoletePredecessorDoesNotBlockTheStoredCopy(t *testing.T) {
	s := newSwarm(t, 1, 2, 2)
	first, second := s.sendMayday(0, 1), s.sendMayday(0, 1)
	var delayed harness.Datagram
	s.Filter = func(d harness.Datagram) bool {
		isSecond := getKind(d) == kindDeliver && getEnvelopeID(d) == second
		if isSecond && delayed.Payload == nil {
			delayed = d
		}
		return delayed.Payload != nil && !isSecond && getKind(d) != kindSubmit
	}
	s.waitForState(first, Delivered)
	s.Isolate(mesh.HandheldID(1))
	s.Filter = nil
	s.waitForState(second, Stored)
	s.handhelds[0].Crash()

	s.restartHandheld(1, virtual.NewDisk())
	s.ConnectAll()
	s.Deliver(delayed, 0)
	s.Filter = func(d harness.Datagram) bool { return getKind(d) != kindDeliver } // the drones' pushes are lost
	s.Run(2 * time.Second)
	s.Filter = nil
	s.waitUntilIdle()
	require.Equal(t, []string{"mayday"}, s.readBodies(1))
}
