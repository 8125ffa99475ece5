package route

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestDistancesEqualThoseOfRepeatedRelaxation(t *testing.T) {
	const droneCount, source, excluded = 40, 1, 2
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		g := linkGraph{lists: make([]linkList, droneCount+1)}
		for id := 1; id <= droneCount; id++ {
			for range random.IntN(6) {
				g.lists[id].links = append(g.lists[id].links, listedLink{uint16(1 + random.IntN(droneCount)), uint16(hopDistance + random.IntN(60))})
			}
		}
		expected := make([]metric, droneCount+1)
		expected[source].isValid = true
		for range droneCount {
			for id, l := range g.lists {
				for _, listed := range l.links {
					m, distance := &expected[listed.id], expected[id].distance+listed.distance
					if expected[id].isValid && listed.id != excluded && (!m.isValid || distance < m.distance) {
						*m = metric{distance: distance, isValid: true}
					}
				}
			}
		}
		require.Equal(t, expected, g.computeDistances(nil, source, []mesh.NodeID{excluded}, nil))
	}
}

// FuzzUpdates passes two updates of a neighbor, with a break of the link between them. The receiver must then route.
func FuzzUpdates(f *testing.F) {
	encodeUpdate := func(origin mesh.NodeID, l linkList) []byte {
		l.encode(origin)
		return append([]byte{flagWanted | flagListsRequest}, l.encoded...)
	}
	valid := encodeUpdate(mesh.DroneID(0), linkList{sequence: 1, links: []listedLink{{uint16(mesh.DroneID(2)), hopDistance}}})
	f.Add(valid, encodeUpdate(mesh.DroneID(1), linkList{sequence: 1 << 62}))
	f.Add(valid[:len(valid)-1], encodeUpdate(mesh.HandheldID(0), linkList{sequence: 1}))
	f.Add([]byte{}, encodeUpdate(mesh.DroneID(0), linkList{sequence: 1, links: []listedLink{{uint16(mesh.MaxDroneID), maxListedDistance}}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		receiver := newOfflineRouter(t, mesh.DroneID(1))
		handler, from := (*linkHandler)(receiver.Router), receiver.addLink(t, mesh.DroneID(0))
		for _, update := range [][]byte{first, second} {
			handler.HandleDatagram(from, mesh.ClassControl, append([]byte{kindUpdate}, update...))
			receiver.scheduler.Advance(time.Second)
			receiver.Tick()
			receiver.Send(mesh.DroneID(2), mesh.ProtocolJob, mesh.ClassMessage, nil)
			handler.HandleLinkDown(from)
			handler.HandleLinkUp(from)
		}
		for _, id := range receiver.ListReachableDrones() {
			require.True(t, receiver.drone.routes.isMember(id), id)
		}
		requireValidBeacon(t, receiver)
	})
}
