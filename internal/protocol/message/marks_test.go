package message

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// buildReceipt returns the arguments of markTable.raise for a stream that streamNumber identifies.
func buildReceipt(streamNumber int, sequence uint64) (ID, mesh.NodeID) {
	senderIndex := streamNumber / 300
	sender := mesh.Peer{ID: mesh.HandheldID(senderIndex / 2), Incarnation: mesh.Incarnation(uint64(senderIndex+1) * 0x9e3779b97f4a7c15)}
	return ID{sender, sequence}, mesh.HandheldID(streamNumber % 300)
}

// markFixture is a markTable on the virtual disk of one drone.
type markFixture struct {
	*markTable
	world *harness.World
	node  *harness.Node
}

func newMarkFixture() *markFixture {
	f := &markFixture{world: harness.NewWorld(1)}
	f.node = f.world.AddNode(mesh.DroneID(0))
	f.markTable = loadMarks(f.node.Store)
	return f
}

func (f *markFixture) syncAndRestart() {
	f.writeDirtyPages()
	f.world.Run(5 * time.Second)
	f.node = restartNode(f.node, nil)
	f.markTable = loadMarks(f.node.Store)
}

func (f *markFixture) countRecords(prefix string) (recordCount int) {
	return len(slices.Collect(readResident(f.node.Store, prefix)))
}

func (f *markFixture) requireSequence(t *testing.T, streamNumber int, expected uint64) {
	t.Helper()
	if !f.isDelivered(buildReceipt(streamNumber, expected)) || f.isDelivered(buildReceipt(streamNumber, expected+1)) {
		t.Fatalf("the mark of stream %d is not the expected %d", streamNumber, expected)
	}
}

func TestMostRecentMarksAreKeptAcrossRestarts(t *testing.T) {
	const streamCount = 2 * maxMarks
	f, random := newMarkFixture(), rand.New(rand.NewPCG(1, 1))
	var expected ordered.Map[int, uint64]
	for range 4 {
		for range maxMarks / 2 {
			streamNumber, sequence := random.IntN(streamCount), 1+random.Uint64N(1000)
			f.raiseMark(buildReceipt(streamNumber, sequence))
			if sequence > expected.Get(streamNumber) {
				expected.Delete(streamNumber)
				expected.Set(streamNumber, sequence)
				expected.Trim(maxMarks, nil)
			}
		}
		f.syncAndRestart()
		for streamNumber := range streamCount {
			f.requireSequence(t, streamNumber, expected.Get(streamNumber))
		}
	}
	require.Equal(t, maxMarks, expected.Len())
	require.Equal(t, maxMarks/marksPerPage, f.countRecords(""))
}

func TestFullMarkTableTakesLessThan48BytesPerMark(t *testing.T) {
	f := newMarkFixture()
	initialBytes := measureHeapBytes()
	for streamNumber := range maxMarks + 1000 {
		f.raiseMark(buildReceipt(streamNumber, 1))
	}
	require.Less(t, measureHeapBytes()-initialBytes, 48*maxMarks)
	runtime.KeepAlive(f)
}

func TestSingleMarkRecordsAreConvertedToPages(t *testing.T) {
	const streamCount = 3*marksPerPage + 1
	f := newMarkFixture()
	for streamNumber := range streamCount {
		id, recipient := buildReceipt(streamNumber, uint64(streamNumber+1))
		f.node.Store.Write(nil, store.Operation{Key: string(wire.Buffer("m/k/").Peer(id.Sender).Node(recipient)), Value: wire.Buffer{1}.Uint(id.Sequence)})
	}
	for range 2 {
		f.syncAndRestart()
		for streamNumber := range streamCount {
			f.requireSequence(t, streamNumber, uint64(streamNumber+1))
		}
		require.Equal(t, 4, f.countRecords(""))
	}
}

func TestLostMarkPageCostsOnlyItsMarksAndItsSlotsAreReused(t *testing.T) {
	f := newMarkFixture()
	for streamNumber := range 3 * marksPerPage {
		f.raiseMark(buildReceipt(streamNumber, 1))
	}
	f.writeDirtyPages()
	f.node.Store.Write(nil, store.Operation{Key: formatKey(markPagePrefix, 1), Delete: true})
	f.syncAndRestart()
	for streamNumber := range marksPerPage {
		f.raiseMark(buildReceipt(3*marksPerPage+streamNumber, 1))
	}
	f.syncAndRestart()
	for streamNumber := range 4 * marksPerPage {
		if streamNumber/marksPerPage == 1 {
			f.requireSequence(t, streamNumber, 0)
		} else {
			f.requireSequence(t, streamNumber, 1)
		}
	}
	require.Equal(t, 3, f.countRecords(""))
}

func TestStreamInTwoPagesKeepsItsHigherMark(t *testing.T) {
	for stalePage := range uint64(2) {
		f := newMarkFixture()
		for index, page := range []uint64{stalePage, 1 - stalePage} {
			f.raiseMark(buildReceipt(0, uint64(5+index)))
			f.node.Store.Write(nil, store.Operation{Key: formatKey(markPagePrefix, page), Value: f.encodePage(0)})
		}
		f.dirtyPages = nil
		f.syncAndRestart()
		f.requireSequence(t, 0, 6)
	}
}

// BenchmarkRaiseInFullMarkTable raises new streams, each of which replaces the oldest mark.
func BenchmarkRaiseInFullMarkTable(b *testing.B) {
	f, streamNumber := newMarkFixture(), 0
	for ; streamNumber < maxMarks; streamNumber++ {
		f.raiseMark(buildReceipt(streamNumber, 1))
	}
	for ; b.Loop(); streamNumber++ {
		f.raiseMark(buildReceipt(streamNumber, 1))
	}
}

func TestLargePagesOfAnEarlierReleaseAreConverted(t *testing.T) {
	f, page := newMarkFixture(), beginRecord()
	for streamNumber := range 64 {
		id, recipient := buildReceipt(streamNumber, 5)
		page = page.Peer(id.Sender).Node(recipient).Uint(id.Sequence).Size(streamNumber)
	}
	f.node.Store.Write(nil, store.Operation{Key: formatKey(legacyMarkPagePrefix, 3), Value: page})
	for range 2 {
		f.syncAndRestart()
		for streamNumber := range 64 {
			f.requireSequence(t, streamNumber, 5)
		}
		require.Zero(t, f.countRecords(legacyMarkPagePrefix))
	}
}
