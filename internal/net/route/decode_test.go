package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// copyRecords copies all records of one directory to another, at each one's local time.
func copyRecords(from, to *directory, fromTime, toTime time.Duration) {
	for index := range from.records {
		to.readRecords(wire.NewReader(from.appendRecord(nil, mesh.HandheldID(index), fromTime)), kindNews, from.routes.self, toTime)
	}
}

func newTestDirectory(t testing.TB) *directory {
	return &newOfflineRouter(t, mesh.DroneID(0)).drone.directory
}

func newLocation(anchor mesh.NodeID, position geo.Point, now time.Duration) location {
	return location{time: toLocationTime(now), cell: newCell(position), anchor: uint16(anchor), hasPosition: true}
}

func TestNewerLocationWinsWhateverTheClockOffset(t *testing.T) {
	const ahead, behind = 100 * time.Hour, time.Second
	id, moved := mesh.HandheldID(0), geo.Point{X: -8000, Y: 3200}
	old, restarted := newTestDirectory(t), newTestDirectory(t)
	old.observeLocation(id, newLocation(1, geo.Point{}, ahead-time.Minute))
	restarted.observeLocation(id, newLocation(2, moved, behind))
	copyRecords(old, restarted, ahead, behind)
	copyRecords(restarted, old, behind, ahead)
	for _, d := range []*directory{old, restarted} {
		known := d.getLocation(id)
		require.Equal(t, moved, known.cell.getPoint())
		require.EqualValues(t, 2, known.anchor)
	}
}

func TestCirculatingRecordNeverBecomesNewer(t *testing.T) {
	const offset = 37 * time.Millisecond
	id, a, b := mesh.HandheldID(0), newTestDirectory(t), newTestDirectory(t)
	a.observeLocation(id, newLocation(1, geo.Point{}, 0))
	for now := time.Duration(0); now < time.Minute; now += 70 * time.Millisecond {
		copyRecords(a, b, now, now+offset+5*time.Millisecond)
		copyRecords(b, a, now+offset+10*time.Millisecond, now+15*time.Millisecond)
	}
	known := a.getLocation(id)
	require.NotZero(t, known.anchor)
	require.Zero(t, known.time)
}

func TestRelayCannotReadOrAlterABody(t *testing.T) {
	origin, relay, destination := newOfflineRouter(t, mesh.DroneID(0)), newOfflineRouter(t, mesh.DroneID(1)), newOfflineRouter(t, mesh.HandheldID(0))
	sealed, err := origin.sealer.sealEnvelope(destination.sealer.self.ID, mesh.ProtocolJob, []byte("confidential"))
	require.NoError(t, err)
	require.NotContains(t, string(sealed.body), "confidential")
	openCopy := func(r offlineRouter, flippedIndex int) ([]byte, error) {
		data := append(sealed.appendHeader(nil, 0)[1:], sealed.body...)
		if flippedIndex >= 0 {
			data[len(data)-1-flippedIndex] ^= 1
		}
		e, err := readEnvelope(data, nil, 0)
		if err != nil {
			return nil, err
		}
		return r.sealer.openEnvelope(&e)
	}
	payload, err := openCopy(destination, -1)
	require.NoError(t, err)
	require.Equal(t, "confidential", string(payload))
	_, err = openCopy(relay, -1)
	require.Error(t, err)
	for index := range sealed.body {
		_, err = openCopy(destination, index)
		require.Error(t, err, "byte %d from the end", index)
	}
}

func TestOnlyADronePassesOnAnotherNodesUnsealedDatagram(t *testing.T) {
	drone, handheld := mesh.DroneID(0), mesh.HandheldID(0)
	for ids, expectedCount := range map[[2]mesh.NodeID]int{{handheld, drone}: 1, {handheld, handheld}: 1, {drone, handheld}: 0} {
		originID, fromID := ids[0], ids[1]
		origin, receiver, count := newOfflineRouter(t, originID), newOfflineRouter(t, mesh.DroneID(1)), 0
		receiver.Handle(mesh.ProtocolDelivery, func(sender mesh.Peer, payload []byte) {
			require.Equal(t, []any{originID, "receipt"}, []any{sender.ID, string(payload)})
			count++
		})
		e, err := origin.sealer.sealEnvelope(mesh.DroneID(1), mesh.ProtocolDelivery, []byte("receipt"))
		require.NoError(t, err)
		(*linkHandler)(receiver.Router).HandleDatagram(receiver.addLink(t, fromID), mesh.ClassMessage, append(e.appendHeader(nil, 0), e.body...))
		require.Equal(t, expectedCount, count, "origin %v, from %v", originID, fromID)
	}
}

// FuzzDecoders passes data from a drone or a handheld as a beacon and as a datagram, and then requires
// the receiver to produce a beacon that its neighbors accept.
func FuzzDecoders(f *testing.F) {
	sender := newOfflineRouter(f, mesh.DroneID(0))
	fillTables(f, sender)
	f.Add(makeBeacon(sender), true)
	for _, destination := range []mesh.NodeID{mesh.DroneID(1), mesh.HandheldID(0)} {
		sealed, err := sender.sealer.sealEnvelope(destination, mesh.ProtocolJob, []byte("payload"))
		require.NoError(f, err)
		f.Add([]byte(append(sealed.appendHeader(nil, 0), sealed.body...)), true)
	}
	f.Add(makeBeacon(newOfflineRouter(f, mesh.HandheldID(0))), false)
	f.Add([]byte(wire.Buffer{kindFlood, 1}.Peer(sender.environment.Self).Uint(1).Byte(1)), true)
	f.Fuzz(func(t *testing.T, data []byte, isFromDrone bool) {
		receiver, senderID := newOfflineRouter(t, mesh.DroneID(1)), mesh.HandheldID(0)
		if isFromDrone {
			senderID = mesh.DroneID(0)
		}
		handler, from := (*linkHandler)(receiver.Router), receiver.addLink(t, senderID)
		handler.HandleBeacon(from, data)
		handler.HandleDatagram(from, mesh.ClassMessage, append([]byte(nil), data...))
		receiver.Tick()
		receiver.Send(mesh.HandheldID(0), mesh.ProtocolJob, mesh.ClassMessage, nil)
		requireValidBeacon(t, receiver)
	})
}

// FuzzBeaconSequence covers the state that one beacon leaves for the next. Between two beacons time passes,
// and the link may break. Then the receiver must route, and produce a valid beacon of the allowed length.
func FuzzBeaconSequence(f *testing.F) {
	sender := newOfflineRouter(f, mesh.DroneID(0))
	first := makeBeacon(sender)
	fillTables(f, sender)
	f.Add(first, makeBeacon(sender), uint16(100), false)
	f.Fuzz(func(t *testing.T, first, second []byte, gapMS uint16, isBroken bool) {
		receiver := newOfflineRouter(t, mesh.DroneID(1))
		handler, from := (*linkHandler)(receiver.Router), receiver.addLink(t, mesh.DroneID(0))
		for _, beacon := range [][]byte{first, second} {
			handler.HandleBeacon(from, beacon)
			if isBroken {
				handler.HandleLinkDown(from)
				handler.HandleLinkUp(from)
			}
			receiver.scheduler.Advance(time.Duration(gapMS) * time.Millisecond)
			receiver.Tick()
			for _, destination := range []mesh.NodeID{mesh.DroneID(2), mesh.HandheldID(0)} {
				receiver.Send(destination, mesh.ProtocolJob, mesh.ClassMessage, nil)
			}
			requireValidBeacon(t, receiver)
		}
	})
}

func requireValidBeacon(t *testing.T, sender offlineRouter) {
	beacon := makeBeacon(sender)
	require.LessOrEqual(t, len(beacon), link.MaxBeaconBytes)
	receiver := newOfflineRouter(t, mesh.DroneID(2))
	(*linkHandler)(receiver.Router).HandleBeacon(receiver.addLink(t, sender.environment.Self.ID), beacon)
	require.Zero(t, receiver.environment.Counters["route_malformed"])
}

func makeBeacon(sender offlineRouter) []byte {
	return (*linkHandler)(sender.Router).AppendBeacon(nil, link.InterfaceMesh)
}

// fillTables gives a drone a neighbor, a route and a record.
func fillTables(t testing.TB, r offlineRouter) {
	up := r.addLink(t, mesh.DroneID(2))
	r.drone.routes.acceptMetric(up.Context.(*neighbor), up.Peer.ID, metric{0, 1, true})
	r.drone.directory.observeLocation(mesh.HandheldID(0), newLocation(up.Peer.ID, geo.Point{X: 900}, 0))
}
