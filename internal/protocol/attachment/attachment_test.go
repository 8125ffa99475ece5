package attachment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestOnlyTheReferenceOpensAnAttachment(t *testing.T) {
	f, parts := newFixture(t, 1, nil), [][]byte{newPicture(1, 64), {}, newPicture(2, 64)}
	sealAs := func(handheld mesh.NodeID, scope string) Sealed {
		sealed, err := f.endpoints[handheld].SealParts(scope, Addressing{Priority: PriorityHigh, Recipients: []mesh.NodeID{recipient}}, parts...)
		require.NoError(t, err)
		return sealed
	}
	sealed := sealAs(sender, "key")
	require.False(t, bytes.Contains(sealed.Ciphertext, []byte("picture")))
	f.restartNode(sender)
	require.Equal(t, sealed, sealAs(sender, "key"))

	parsed, err := ParseReference(sealed.String())
	require.NoError(t, err)
	opened, err := parsed.OpenParts(sealed.Ciphertext)
	require.NoError(t, err)
	require.Equal(t, parts, opened)
	for _, other := range []Sealed{sealAs(sender, "other key"), sealAs(bystander, "key")} {
		_, err = other.OpenParts(sealed.Ciphertext)
		require.ErrorContains(t, err, "does not decrypt")
	}
	_, err = ParseReference(sealed.String()[:20])
	require.ErrorContains(t, err, "invalid attachment reference")
	_, err = f.endpoints[sender].SealParts("", Addressing{}, make([]byte, MaxContentBytes+1))
	require.ErrorContains(t, err, "expected at most")
}

func TestStoredAttachmentSurvivesItsSenderAndAnyDrone(t *testing.T) {
	for index := range droneCount {
		f := newFixture(t, 1, nil)
		f.Isolate(recipient)
		reference := f.sendPicture(0, MaxContentBytes, PriorityLow, recipient)
		f.waitUntilStored()
		f.nodes[sender].Crash()
		f.nodes[mesh.DroneID(index)].Crash()
		f.Run(30 * time.Second)
		f.ConnectAll()
		f.waitForAttachment(recipient, reference, 15*time.Second)
		f.waitUntilReleased()
		require.False(t, f.hasAttachment(bystander, reference))
	}
}

func TestAttachmentsArriveDespiteLossDisorderAndRestarts(t *testing.T) {
	for seed := range uint64(28) {
		f := newFixture(t, seed, func(f *fixture) { f.Loss, f.Duplication, f.Jitter = 0.1, 0.1, 40*time.Millisecond })
		var references []Reference
		for index := range 80 {
			references = append(references, f.sendPicture(index, 2000, PriorityHigh+Priority(index%3), recipient, bystander))
		}
		f.Run(time.Duration(20+40*seed) * time.Millisecond)
		f.restartNode([]mesh.NodeID{sender, recipient, bystander, 1, 2, 3, 4}[seed%7])
		f.After(20*time.Second, func() { f.Loss = 0 }) // custody repeats a lost release only once a minute
		f.waitUntilStored()
		f.waitUntilReleased()
		f.restartNode(recipient) // a receipt must follow the sync
		for _, reference := range references {
			require.True(t, f.hasAttachment(recipient, reference) && f.hasAttachment(bystander, reference), "seed %d", seed)
		}
	}
}

func TestOpenedAttachmentGoesFirstAndThenEachPriority(t *testing.T) {
	f := newFixture(t, 1, func(f *fixture) { f.Delay = 50 * time.Millisecond })
	f.Isolate(recipient)
	priorities, opened := map[ID]Priority{}, Reference{}
	for index := range 150 {
		priority := PriorityHigh + Priority(index%3)
		opened = f.sendPicture(index, 8000, priority, recipient)
		priorities[opened.ID] = priority
	}
	f.waitUntilStored()
	f.ConnectAll()
	require.True(t, f.RunUntil(time.Minute, func() bool { return len(f.received[recipient]) > 0 }))
	f.endpoints[recipient].Fetch(opened, nil, time.Second)
	f.waitForAttachment(recipient, opened, 300*time.Millisecond)
	require.Less(t, len(f.received[recipient]), 20)
	f.waitUntilReleased()
	others := slices.DeleteFunc(f.received[recipient], func(id ID) bool { return id == opened.ID })
	require.Len(t, others, 149)
	var order []int
	for _, id := range others {
		order = append(order, int(priorities[id]))
	}
	require.IsNonDecreasing(t, order, order)
}

// The router tells the custodians of the recipient's return, here 50 ms apart.
func TestPrioritiesHoldAcrossCustodiansAfterALongAbsence(t *testing.T) {
	const custodianCount, countPerCustodian = 3, 51
	for seed := range uint64(10) {
		f := newFixture(t, seed, func(f *fixture) { f.Delay = 50 * time.Millisecond })
		f.Isolate(recipient)
		priorities := map[ID]Priority{}
		for index := range custodianCount * countPerCustodian {
			if index%countPerCustodian == 0 {
				f.waitUntilStored()
				f.Isolate(sender)
				f.Connect(sender, mesh.DroneID(index/countPerCustodian))
			}
			priority := PriorityHigh + Priority(index%3)
			priorities[f.sendPicture(index, 8000, priority, recipient).ID] = priority
		}
		f.waitUntilStored()
		f.Run(time.Minute)
		f.ConnectAll()
		for index := range custodianCount {
			f.custodians[mesh.DroneID(index)].HandleReachable(recipient)
			f.Run(50 * time.Millisecond)
		}
		f.waitUntilReleased()
		var order []int
		for _, id := range f.received[recipient] {
			order = append(order, int(priorities[id]))
		}
		require.Len(t, order, len(priorities))
		require.IsNonDecreasing(t, order, "seed %d: %v", seed, order)
	}
}

func TestBystanderFetchesFromWhoeverStillHasTheAttachment(t *testing.T) {
	for source, lose := range map[string]func(*fixture){
		"sender":    func(f *fixture) { f.ConnectAll(); f.waitUntilReleased(); f.nodes[recipient].Crash() },
		"recipient": func(f *fixture) { f.ConnectAll(); f.waitUntilReleased(); f.nodes[sender].Crash() },
		"drone":     func(f *fixture) { f.nodes[sender].Crash() },
	} {
		t.Run(source, func(t *testing.T) {
			f := newFixture(t, 1, nil)
			f.Isolate(recipient)
			reference := f.sendPicture(0, 20_000, PriorityNormal, recipient)
			f.waitUntilStored()
			lose(f)
			f.endpoints[bystander].Fetch(reference, []mesh.NodeID{recipient}, 10*time.Second)
			f.waitForAttachment(bystander, reference, 2*time.Second)
		})
	}
}

func TestFetchOfAMissingAttachmentEnds(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.endpoints[bystander].Fetch(Reference{Sender: sender}, nil, 10*time.Second)
	f.Run(25 * time.Second)
	require.Zero(t, f.endpoints[bystander].GetOpenCount())
	require.InDelta(t, 25, f.nodes[bystander].Environment.Counters["attachment_requests"], 20)
}

func TestAbsentRecipientDelaysNobodyAndTakesNoSpaceFromMessages(t *testing.T) {
	f := newFixture(t, 1, func(f *fixture) { f.custodyTuning.CapacityBytes = 1 << 20 })
	freeBytes := f.managers[1].GetFreeBytes()
	f.Isolate(bystander)
	var last Reference
	for index := range 100 {
		last = f.sendPicture(index, 20_000, PriorityNormal, recipient, bystander)
	}
	require.True(t, f.RunUntil(5*time.Second, func() bool { return len(f.received[recipient]) >= 100 }))
	isQueued, detail := f.endpoints[sender].IsQueued(last.ID)
	require.True(t, isQueued)
	require.Contains(t, detail, "custody")
	for _, manager := range f.managers {
		require.Equal(t, freeBytes, manager.GetFreeBytes())
	}
	f.ConnectAll()
	f.waitUntilStored()
	f.waitForAttachment(bystander, last, time.Minute)
}

func TestRevocationReleasesTheCopies(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.Isolate(recipient)
	f.sendPicture(0, 100, PriorityNormal, recipient)
	f.waitUntilStored()
	require.Equal(t, 2, f.countCopies())
	f.revoked = recipient
	f.waitUntilReleased()
}

func TestSubstituteGetsAnAttachmentOnlyIfNoRecipientHadIt(t *testing.T) {
	absent := mesh.HandheldID(handheldCount)
	for _, recipients := range [][]mesh.NodeID{{absent}, {absent, recipient}, nil} {
		f := newFixture(t, 1, nil)
		sealed, err := f.endpoints[sender].SealParts("", Addressing{PriorityNormal, recipients, []mesh.NodeID{mesh.HandheldID(handheldCount + 1), bystander}}, newPicture(0, 100))
		require.NoError(t, err)
		require.NoError(t, f.endpoints[sender].Send(sealed))
		f.waitUntilStored()
		f.Isolate(sender)
		for index := range droneCount {
			f.restartNode(mesh.DroneID(index))
		}
		f.Run(time.Minute)
		require.Equal(t, recipients == nil, f.hasAttachment(bystander, sealed.Reference))
		f.revoked = absent
		f.waitUntilReleased()
		require.Equal(t, len(recipients) < 2, f.hasAttachment(bystander, sealed.Reference))
	}
}

func TestOldestAttachmentsAreDeletedButNoQueuedOne(t *testing.T) {
	for name, configure := range map[string]func(*fixture){
		"retention":   func(f *fixture) { f.tuning.RetentionBytes = 500_000 },
		"small store": func(f *fixture) { f.CapacityBytes = 1 << 20 },
	} {
		f := newFixture(t, 1, configure)
		f.Filter = func(datagram harness.Datagram) bool { return len(datagram.Payload) < 40_000 }
		queued := f.sendPicture(0, 40_000, PriorityNormal, bystander)
		var references []Reference
		for index := range 200 {
			references = append(references, f.sendPicture(index, 20_000, PriorityNormal, recipient))
			f.waitForAttachment(recipient, references[index], 5*time.Second)
			f.Run(20 * time.Millisecond)
			if index == 100 {
				f.restartNode(recipient)
			}
		}
		for _, handheld := range []mesh.NodeID{sender, recipient} {
			require.False(t, slices.ContainsFunc(references[:170], func(old Reference) bool { return f.hasAttachment(handheld, old) }), name)
			require.True(t, f.hasAttachment(handheld, references[190]), name)
		}
		require.True(t, f.hasAttachment(sender, queued), name)
	}
}

func TestAttachmentsAreDeletedAfterTheUsageRecordIsLost(t *testing.T) {
	f := newFixture(t, 1, func(f *fixture) { f.tuning.RetentionBytes = 200_000 })
	var references []Reference
	for index := range 30 {
		references = append(references, f.sendPicture(index, 20_000, PriorityNormal, recipient))
		f.waitForAttachment(recipient, references[index], 5*time.Second)
		if index == 15 {
			f.Run(time.Second)
			f.nodes[recipient].Store.Write(nil, store.Operation{Key: usageKey, Delete: true})
			f.Run(time.Second)
			f.restartNode(recipient)
		}
	}
	require.False(t, slices.ContainsFunc(references[:19], func(old Reference) bool { return f.hasAttachment(recipient, old) }))
	require.True(t, f.hasAttachment(recipient, references[22]))
}

func TestQueuedAttachmentsNeverFillTheStore(t *testing.T) {
	f := newFixture(t, 1, func(f *fixture) { f.CapacityBytes = 1 << 20 })
	f.Isolate(sender)
	var sendErr error
	for index := 0; sendErr == nil && index < 100; index++ {
		sealed, err := f.endpoints[sender].SealParts("", Addressing{Priority: PriorityLow, Recipients: []mesh.NodeID{recipient}}, newPicture(index, 20_000))
		require.NoError(t, err)
		sendErr = f.endpoints[sender].Send(sealed)
		f.Run(20 * time.Millisecond)
	}
	require.ErrorIs(t, sendErr, ErrQueueFull)
	require.Greater(t, f.nodes[sender].Store.GetFreeBytes(), int64(400_000))
}

func TestAttachmentThatTheDiskLostIsNeverCalledStored(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.Isolate(sender)
	reference := f.sendPicture(0, 100, PriorityNormal, recipient)
	f.nodes[sender].Store.Write(nil, store.Operation{Key: getContentKey(reference.ID), Delete: true, Archive: true})
	f.Run(3 * time.Second)
	f.restartNode(sender)
	f.ConnectAll()
	f.Run(5 * time.Second)
	isQueued, detail := f.endpoints[sender].IsQueued(reference.ID)
	require.Equal(t, []any{true, "the handheld's disk has lost the picture", 0}, []any{isQueued, detail, f.endpoints[sender].GetOpenCount()})
}

func TestNearSourceDoesNotHoldBackTheWindowOfAFarOne(t *testing.T) {
	var window requestWindow
	var near, far baseline
	addSamples := func(queueDelay time.Duration) {
		for range 500 {
			window.addSample(&near, 0, 10*time.Millisecond+queueDelay, 3000, true)
			window.addSample(&far, 0, 300*time.Millisecond+queueDelay, 3000, true)
		}
	}
	addSamples(0)
	require.Equal(t, maxWindowBytes, window.getLimitBytes())
	addSamples(500 * time.Millisecond)
	require.Equal(t, minWindowBytes, window.getLimitBytes())
}

func TestNoisyPathsDoNotCloseTheWindow(t *testing.T) {
	var window requestWindow
	sources, random := make([]baseline, 200), rand.New(rand.NewPCG(1, 1))
	for index := range 10_000 {
		latency := 100*time.Millisecond + time.Duration(random.ExpFloat64()*float64(200*time.Millisecond))
		window.addSample(&sources[index%len(sources)], 0, latency, 3000, true)
	}
	require.Greater(t, window.getLimitBytes(), maxWindowBytes*9/10)
}

func FuzzDatagram(fuzzer *testing.F) {
	content := []byte("content")
	for kind := range kindReceipt + 1 {
		fuzzer.Add([]byte(beginRecord(kind, computeID(content)).Bytes(Addressing{Priority: PriorityHigh, Recipients: []mesh.NodeID{recipient}}.encode()).Bytes(content)))
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		f := newFixture(t, 1, nil)
		reference := f.sendPicture(0, 100, PriorityNormal, recipient)
		for _, destination := range []mesh.NodeID{1, sender, recipient} {
			f.Deliver(harness.Datagram{Origin: f.nodes[bystander].Environment.Self, Destination: destination, Protocol: mesh.ProtocolAttachment, Payload: payload}, 0)
		}
		f.waitForAttachment(recipient, reference, 5*time.Second)
	})
}

func TestAttachmentsReturnHalfOfTheirSpaceToAStoreThatFillsAtOnce(t *testing.T) {
	const pictureCount = 40
	for _, remainingBytes := range []int64{0, 30_000} {
		f := newFixture(t, 1, func(f *fixture) { f.CapacityBytes = 2 << 20 })
		var references []Reference
		for index := range pictureCount {
			references = append(references, f.sendPicture(index, 20_000, PriorityNormal, recipient))
			f.waitForAttachment(recipient, references[index], 5*time.Second)
		}
		f.Run(time.Minute)
		disk := f.nodes[recipient].Store
		disk.Write(func(err error) { require.NoError(t, err) }, store.Operation{Key: "other", Value: make([]byte, disk.GetFreeBytes()-remainingBytes), UseReserve: true})
		f.Run(time.Minute)
		kept := slices.DeleteFunc(references, func(reference Reference) bool { return !f.hasAttachment(recipient, reference) })
		assert.InDelta(t, pictureCount/2, len(kept), 2, "remainingBytes %d", remainingBytes)
	}
}

func TestManyRecipientsDoNotKeepAFetchFromAskingTheDrones(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.Isolate(recipient)
	reference := f.sendPicture(0, 20_000, PriorityNormal, recipient)
	f.waitUntilStored()
	f.nodes[sender].Crash()
	var absent []mesh.NodeID
	for index := range maxSourceCount {
		absent = append(absent, mesh.HandheldID(handheldCount+index))
	}
	f.endpoints[bystander].Fetch(reference, absent, 10*time.Second)
	f.waitForAttachment(bystander, reference, 10*time.Second)
}
