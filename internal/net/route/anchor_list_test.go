package route

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// newOpenDirectory returns a directory that accepts every handheld.
func newOpenDirectory(t testing.TB) *directory {
	d := newTestDirectory(t)
	d.routes.isMember = func(mesh.NodeID) bool { return true }
	return d
}

func TestAnchorListsTakeTwoBytesForEachHandheld(t *testing.T) {
	const handheldCount, droneCount = 2500, 150
	from, to, random := newOpenDirectory(t), newOpenDirectory(t), rand.New(rand.NewPCG(1, 0))
	var ids []mesh.NodeID
	for _, index := range random.Perm(handheldCount) {
		ids = append(ids, mesh.HandheldID(index))
		from.observeLocation(mesh.HandheldID(index), location{anchor: uint16(mesh.DroneID(random.IntN(droneCount)))})
	}
	encoded := from.appendAnchorLists(nil, ids)
	require.LessOrEqual(t, len(encoded), listedRecordBytes*handheldCount)
	reader := wire.NewReader(encoded)
	to.readAnchorLists(reader, mesh.DroneID(1), 0)
	require.NoError(t, reader.Err())
	for _, id := range ids {
		require.Equal(t, from.getLocation(id).anchor, to.getLocation(id).anchor, id)
	}
}

func TestAnchorListReplacesNoRecordAndIsAnsweredWithADifferentOne(t *testing.T) {
	const now = time.Hour
	id, source, listed := mesh.HandheldID(0), mesh.DroneID(1), location{anchor: 2}
	from := newOpenDirectory(t)
	from.observeLocation(id, listed)
	for known, isAnswerExpected := range map[location]bool{listed: false, {anchor: 3}: true, {anchor: 2, isAbsent: true}: true} {
		to := newOpenDirectory(t)
		to.observeLocation(id, known)
		to.readAnchorLists(wire.NewReader(from.appendAnchorLists(nil, []mesh.NodeID{id})), source, now)
		require.Equal(t, known, to.getLocation(id))
		require.Equal(t, isAnswerExpected, to.outboxes.Has(source) && to.outboxes.Get(source).news.Get(id) == detailRecord, known)
	}
}

func TestRecordFromAnAnchorListYieldsToADelayedOneOfAnyEpoch(t *testing.T) {
	const now, delay = time.Hour, 20 * time.Second
	for _, epoch := range []uint16{0, 1, 0xffff} {
		id, d := mesh.HandheldID(0), newOpenDirectory(t)
		d.readAnchorLists(wire.NewReader(wire.Buffer(nil).Node(2).Size(1).Size(id.Index())), mesh.DroneID(1), now)
		d.observeLocation(id, location{anchor: 3, epoch: epoch, time: toLocationTime(now - delay)})
		require.Equal(t, uint16(3), d.getLocation(id).anchor, epoch)
	}
}

func FuzzDirectoryDatagrams(f *testing.F) {
	f.Add([]byte(wire.Buffer{kindAnchorLists}.Node(2).Size(2).Size(0).Size(7)))
	f.Add([]byte(appendLocation(registrationProgress{9, true}.appendTo(wire.Buffer{kindRegistrations}.Node(3)).Size(0), location{anchor: 2, isAbsent: true}, 0)))
	f.Add([]byte(wire.Buffer{kindCopyRequest}.Bool(true)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		r := newOfflineRouter(t, mesh.DroneID(0))
		fillTables(t, r)
		r.directory.handleDatagram(mesh.Peer{ID: mesh.DroneID(2)}, payload)
		r.scheduler.Advance(maxRecordDelay)
		r.Tick()
		require.LessOrEqual(t, r.directory.count, 1, "the mission has one handheld")
	})
}
