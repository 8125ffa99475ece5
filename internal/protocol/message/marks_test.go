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

// buildAddressedID returns a message of a stream that streamNumber identifies.
func buildAddressedID(streamNumber int, sequence uint64) (ID, mesh.NodeID) {
	senderIndex := streamNumber / 300
	sender := mesh.Peer{ID: mesh.HandheldID(senderIndex / 2), Incarnation: mesh.Incarnation(uint64(senderIndex+1) * 0x9e3779b97f4a7c15)}
	return ID{sender, sequence}, mesh.HandheldID(streamNumber % 300)
}

// buildMark returns the arguments of markTable.raiseMark that name a whole stream up to sequence.
func buildMark(streamNumber int, sequence uint64) (streamID, span) {
	id, recipient := buildAddressedID(streamNumber, sequence)
	return streamID{id.Sender, recipient}, span{0, sequence}
}

// keptMarkCount is the size of the mark table of earlier releases, and half of the present one.
const keptMarkCount = 1 << 16

func getPageNumber(streamNumber int) uint64 {
	id, recipient := buildAddressedID(streamNumber, 1)
	return streamID{id.Sender, recipient}.getPageNumber()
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
	if !f.isDelivered(buildAddressedID(streamNumber, expected)) || f.isDelivered(buildAddressedID(streamNumber, expected+1)) {
		t.Fatalf("the mark of stream %d is not the expected %d", streamNumber, expected)
	}
}

func TestMostRecentMarksAreKeptAcrossRestarts(t *testing.T) {
	const streamCount = 4 * keptMarkCount
	f, random := newMarkFixture(), rand.New(rand.NewPCG(1, 1))
	var recent ordered.Map[int, uint64]
	for range 4 {
		for range keptMarkCount {
			streamNumber, sequence := random.IntN(streamCount), 1+random.Uint64N(1000)
			f.raiseMark(buildMark(streamNumber, sequence))
			if sequence > recent.Get(streamNumber) {
				recent.Delete(streamNumber)
				recent.Set(streamNumber, sequence)
				recent.Trim(maxMarkCount, nil)
			}
		}
		f.syncAndRestart()
		for streamNumber := range streamCount {
			f.requireSequence(t, streamNumber, recent.Get(streamNumber))
		}
	}
	require.Equal(t, maxMarkCount, recent.Len())
	require.Equal(t, markPageCount, f.countRecords(""))
}

func TestFullMarkTableTakesLessThan3MiB(t *testing.T) {
	f := newMarkFixture()
	initialBytes := measureHeapBytes()
	f.markTable = loadMarks(f.node.Store)
	for streamNumber := range 4 * maxMarkCount {
		f.raiseMark(buildMark(streamNumber, 1))
	}
	require.Less(t, measureHeapBytes()-initialBytes, 3<<20)
	runtime.KeepAlive(f)
}

func TestSingleMarkRecordsAreConvertedToPages(t *testing.T) {
	const streamCount = 3*legacyMarkSetSize + 1
	f := newMarkFixture()
	for streamNumber := range streamCount {
		id, recipient := buildAddressedID(streamNumber, uint64(streamNumber+1))
		f.node.Store.Write(nil, store.Operation{Key: string(wire.Buffer("m/k/").Peer(id.Sender).Node(recipient)), Value: wire.Buffer{1}.Uint(id.Sequence)})
	}
	for range 2 {
		f.syncAndRestart()
		for streamNumber := range streamCount {
			f.requireSequence(t, streamNumber, uint64(streamNumber+1))
		}
		require.Zero(t, f.countRecords(legacyMarkPrefix))
	}
}

func TestLostMarkPageCostsOnlyItsMarks(t *testing.T) {
	const streamCount = 3 * markPageCount
	f := newMarkFixture()
	for streamNumber := range streamCount {
		f.raiseMark(buildMark(streamNumber, 1))
	}
	f.writeDirtyPages()
	f.node.Store.Write(nil, store.Operation{Key: formatKey(markPagePrefix, getPageNumber(1)), Delete: true})
	f.syncAndRestart()
	for streamNumber := range streamCount {
		if getPageNumber(streamNumber) == getPageNumber(1) {
			f.requireSequence(t, streamNumber, 0)
		} else {
			f.requireSequence(t, streamNumber, 1)
		}
	}
}

// BenchmarkRaiseInFullMarkTable raises new streams, each of which replaces the oldest mark.
func BenchmarkRaiseInFullMarkTable(b *testing.B) {
	f, streamNumber := newMarkFixture(), 0
	for ; streamNumber < maxMarkCount; streamNumber++ {
		f.raiseMark(buildMark(streamNumber, 1))
	}
	for ; b.Loop(); streamNumber++ {
		f.raiseMark(buildMark(streamNumber, 1))
	}
}

func TestPagesOfEarlierReleasesAreConverted(t *testing.T) {
	for prefix, streamCount := range map[string]int{legacyMarkPagePrefix: 64, legacyMarkSlotPrefix: 8, legacyMarkSetPrefix: 16, legacyMarkListPrefix: 16} {
		f := newMarkFixture()
		for pageNumber, sequence := range []uint64{4, 5, 3} { // a lost write could leave a stream in several pages
			page := beginRecord()
			for streamNumber := range streamCount {
				id, recipient := buildAddressedID(streamNumber, sequence)
				switch prefix {
				case legacyMarkSetPrefix:
					page = appendID(page, id).Node(recipient)
				case legacyMarkListPrefix:
					page = appendID(page, id).Node(recipient).Size(streamNumber)
				default:
					page = page.Peer(id.Sender).Node(recipient).Uint(id.Sequence).Size(streamNumber)
				}
			}
			f.node.Store.Write(nil, store.Operation{Key: formatKey(prefix, uint64(pageNumber)), Value: page})
		}
		for range 2 {
			f.syncAndRestart()
			for streamNumber := range streamCount {
				f.requireSequence(t, streamNumber, 5)
			}
			require.Zero(t, f.countRecords(prefix))
		}
	}
}
