package simulator

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	stationaryDrones = "{name: fleet, count: 9, speed_mps: [0, 0]}"
	movingDrones     = "{name: fleet, count: 9, pattern: waypoint, speed_mps: [40, 40]}"
	tenHandhelds     = "{name: team, count: 10}"
)

// newAccessFixture returns a swarm on three radios over a square of sideM, without load.
func newAccessFixture(t *testing.T, sideM int, drones, handhelds string, wrapNavigator func(mesh.NodeID, geo.Navigator) geo.Navigator) *fixture {
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: 1
duration_s: 120
area: {width_m: %d, height_m: %[1]d}
drones: [%s]
handhelds: [%s]
radio: {wifi: {profile: three_radio}}`, sideM, drones, handhelds))
	require.NoError(t, err)
	return startFixture(t, Config{Scenario: parsed, WrapNavigator: wrapNavigator})
}

// findDroneOf returns the drone to which handheld has its link, or 0.
func (f *fixture) findDroneOf(handheld mesh.NodeID) mesh.NodeID {
	links := f.GetStack(handheld).Router.GetDroneLinks()
	require.LessOrEqual(f.t, len(links), 1)
	if len(links) == 0 {
		return 0
	}
	return links[0].Peer.ID
}

// countClients returns the number of handhelds by their drone, and under 0 those without one.
func (f *fixture) countClients() map[mesh.NodeID]int {
	counts := map[mesh.NodeID]int{}
	for _, handheld := range f.handhelds {
		counts[f.findDroneOf(handheld.id)]++
	}
	return counts
}

func (f *fixture) getAccessChannel(id mesh.NodeID) uint16 {
	return f.getNode(id).port.ListDevices()[0].Survey().ID
}

func TestHandheldsJoinADroneNearBy(t *testing.T) {
	for name, c := range map[string]struct {
		wrapNavigator func(mesh.NodeID, geo.Navigator) geo.Navigator
		rank          int // among the handhelds, by their distance from their drone
		maxDistanceM  float64
	}{"with GPS": {nil, 29, 900}, "without GPS": {RemoveFix, 20, 1100}} {
		f := newAccessFixture(t, 2400, stationaryDrones, "{name: team, count: 30}", c.wrapNavigator)
		f.Run(5 * time.Second)
		f.waitUntil(2*time.Second, "link of every handheld", func() bool {
			return !slices.ContainsFunc(f.handhelds, func(handheld *node) bool { // the drone's end comes up last
				drone := f.findDroneOf(handheld.id)
				return drone == 0 || f.GetStack(drone).Link.GetNeighbor(handheld.id) == nil
			})
		})
		channels, clientCount := map[uint16]bool{}, 0
		for _, drone := range f.drones {
			channels[f.getAccessChannel(drone.id)] = true
			clientCount += len(drone.drone.Router.GetHandheldLinks())
		}
		assert.Len(t, channels, len(f.drones), name)
		assert.Equal(t, len(f.handhelds), clientCount, "%s: a drone has no link to another's handhelds", name)
		var distancesM []float64
		for _, handheld := range f.handhelds {
			distancesM = append(distancesM, f.GetPosition(handheld.id).Distance(f.GetPosition(f.findDroneOf(handheld.id))))
		}
		slices.Sort(distancesM)
		assert.Less(t, distancesM[c.rank], c.maxDistanceM, name)
	}
}

func TestHandoversLoseNoDatagram(t *testing.T) {
	const datagramCount, interval, marker = 600, 50 * time.Millisecond, 0xee
	f := newAccessFixture(t, 2000, movingDrones, "{name: team, count: 20}", nil)
	f.Run(5 * time.Second)
	type key struct {
		receiver mesh.NodeID
		number   uint16
	}
	pending, startCount := map[key]bool{}, f.GetCounters()["access_handovers"]
	f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
		isOfTest := datagram.Protocol == mesh.ProtocolPresence && len(datagram.Payload) == 3 && datagram.Payload[0] == marker
		if isOfTest {
			delete(pending, key{receiver, binary.BigEndian.Uint16(datagram.Payload[1:])})
		}
		return !isOfTest
	}
	for number := range uint16(datagramCount) {
		for index, handheld := range f.handhelds {
			receiver := f.handhelds[(index+1)%len(f.handhelds)].id
			pending[key{receiver, number}] = true
			require.True(t, handheld.handheld.Router.Send(receiver, mesh.ProtocolPresence, mesh.ClassMessage, binary.BigEndian.AppendUint16([]byte{marker}, number)))
		}
		f.Run(interval)
	}
	f.Run(2 * time.Second)
	require.GreaterOrEqual(t, f.GetCounters()["access_handovers"]-startCount, uint64(8))
	assert.Empty(t, pending)
}

func TestPostponedHandoverWaitsForAtMostTenSeconds(t *testing.T) {
	f := newAccessFixture(t, 2000, movingDrones, "{name: team, count: 20}", nil)
	f.Run(5 * time.Second)
	f.waitUntil(2*time.Second, "link of every handheld", func() bool {
		return !slices.ContainsFunc(f.handhelds, func(n *node) bool { return n.handheld.Router.IsHandingOver() })
	})
	startCount := f.GetCounters()["access_handovers"]
	for _, handheld := range f.handhelds {
		handheld.handheld.Router.PostponeHandover(time.Hour)
	}
	f.Run(9 * time.Second)
	assert.Equal(t, startCount, f.GetCounters()["access_handovers"])
	f.Run(30 * time.Second)
	assert.Greater(t, f.GetCounters()["access_handovers"], startCount)
}

func TestHandheldReachesAnotherDroneSoonAfterItsDroneFails(t *testing.T) {
	f := newAccessFixture(t, 1800, stationaryDrones, tenHandhelds, nil)
	f.Run(5 * time.Second)
	failed := f.findDroneOf(sender)
	f.Kill(failed)
	f.waitUntil(1300*time.Millisecond, "link to another drone", func() bool { counts := f.countClients(); return counts[0]+counts[failed] == 0 })
	f.storeMessages(1)
}

func TestHandheldLeavesADroneThatHasLostTheMesh(t *testing.T) {
	f := newAccessFixture(t, 1800, stationaryDrones, tenHandhelds, nil)
	f.Run(5 * time.Second)
	isolated := f.findDroneOf(sender)
	dropMeshPackets := func(receiver mesh.NodeID, packet radio.Packet) bool {
		source := mesh.NodeID(packet.Source)
		return !receiver.IsDrone() || !source.IsDrone() || receiver != isolated && source != isolated
	}
	f.FilterPacket = dropMeshPackets
	f.waitUntil(15*time.Second, "link to another drone", func() bool { counts := f.countClients(); return counts[0]+counts[isolated] == 0 })
	f.Run(10 * time.Second)
	assert.Zero(t, f.countClients()[isolated])

	f.Kill(sender)
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool { // the restarted handheld hears the isolated drone first
		source := mesh.NodeID(packet.Source)
		return dropMeshPackets(receiver, packet) && (receiver != sender || source == isolated)
	}
	f.Restart(scenario.DiskSame, sender)
	f.waitUntil(15*time.Second, "link to the isolated drone", func() bool { return f.findDroneOf(sender) == isolated })
	f.FilterPacket = dropMeshPackets
	f.waitUntil(30*time.Second, "link to another drone", func() bool { return !slices.Contains([]mesh.NodeID{0, isolated}, f.findDroneOf(sender)) })
}

func TestHandheldsLeaveADroneThatRefusesWork(t *testing.T) {
	for name, refuseWork := range map[string]func(*fixture, mesh.NodeID){
		"draining":     func(f *fixture, drone mesh.NodeID) { f.GetDrone(drone).Drain() },
		"failing disk": func(f *fixture, drone mesh.NodeID) { f.GetDisk(drone).IsFailing = true },
	} {
		f := newAccessFixture(t, 1800, stationaryDrones, tenHandhelds, nil)
		f.Run(5 * time.Second)
		refusing := f.findDroneOf(sender)
		refuseWork(f, refusing)
		f.sendText(100)
		timeout := map[string]time.Duration{"draining": 3 * time.Second, "failing disk": 5 * time.Second}[name]
		f.waitUntil(timeout, name+": link to another drone", func() bool { counts := f.countClients(); return counts[0]+counts[refusing] == 0 })
	}
}

func TestDistantHandheldFindsADroneThatHasReducedItsPower(t *testing.T) {
	// Drones 0 to 2 are on 2.4 GHz, and 7 to 10 on channels with radar detection.
	for firstIndex, distanceM := range map[int]int{0: 2350, 7: 2100} {
		f := newAccessFixture(t, 3000, "{name: fleet, count: 11, speed_mps: [0, 0], region: [0, 0, 100, 100]}",
			fmt.Sprintf("{name: distant, count: 1, placement: {kind: point, at: [%d, 50], radius_m: 1}}", distanceM), nil)
		f.Kill(sender)
		for index, drone := range f.drones {
			if index < firstIndex || index >= firstIndex+4 {
				f.Kill(drone.id)
			}
		}
		f.Run(2 * time.Minute) // until its link has expired
		f.Restart(scenario.DiskSame, sender)
		f.waitUntil(15*time.Second, fmt.Sprintf("link to a drone from index %d", firstIndex), func() bool { return f.findDroneOf(sender) != 0 })
	}
}

func TestHandheldWithAWrongPositionUploads(t *testing.T) {
	f := newAccessFixture(t, 3000, "{name: fleet, count: 4, speed_mps: [0, 0], region: [0, 0, 200, 200]}",
		"{name: distant, count: 1, placement: {kind: point, at: [1100, 100], radius_m: 1}}",
		func(id mesh.NodeID, navigator geo.Navigator) geo.Navigator {
			if id.IsDrone() {
				return navigator
			}
			return displacedNavigator{navigator, func() geo.Point { return geo.Point{X: -1000} }}
		})
	f.Run(5 * time.Second)
	f.requireSuccesses(f.submitStandardJobs(3, time.Second, standardDeadline))
}

func TestBeaconsOfAnotherMissionCauseNoHandover(t *testing.T) {
	f := newAccessFixture(t, 3600, stationaryDrones, "{name: team, count: 1, placement: {kind: point, at: [10, 10], radius_m: 1}}", nil)
	f.Run(10 * time.Second)
	drone, before := f.findDroneOf(sender), f.GetCounters()
	var beacon []byte
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		if receiver == sender && len(packet.Data) > 5 && mesh.NodeID(binary.LittleEndian.Uint32(packet.Data[1:])) == drone {
			beacon = slices.Clone(packet.Data)
		}
		return true
	}
	f.waitUntil(time.Second, "beacon", func() bool { return beacon != nil })
	f.FilterPacket = nil
	for index := range 1000 {
		if id := mesh.DroneID(index % 200); id != drone {
			binary.LittleEndian.PutUint32(beacon[1:], uint32(id))
			f.InjectPacket(sender, radio.Packet{Source: 999, HasSignal: true, SignalDBm: -40, Data: slices.Clone(beacon)}, 0)
		}
		f.Run(10 * time.Millisecond)
	}
	assert.Equal(t, drone, f.findDroneOf(sender))
	assert.Equal(t, before["access_handovers"], f.GetCounters()["access_handovers"])
}

func TestCrowdSpreadsOverSeveralDrones(t *testing.T) {
	f := newAccessFixture(t, 2400, stationaryDrones, "{name: crowd, count: 300, placement: {kind: point, at: [1200, 1200], radius_m: 50}}", nil)
	f.Run(15 * time.Second)
	startCount := f.GetCounters()["access_handovers"]
	f.Run(10 * time.Second)
	counts := f.countClients()
	assert.Less(t, slices.Max(slices.Collect(maps.Values(counts))), 128, "a radio's peers: %v", counts)
	assert.Less(t, counts[0], 5)
	assert.Less(t, f.GetCounters()["access_handovers"]-startCount, uint64(60), "the crowd does not oscillate")

	failed := f.drones[4].id
	stranded := slices.DeleteFunc(slices.Clone(f.handhelds), func(n *node) bool { return f.findDroneOf(n.id) != failed })
	f.Kill(failed)
	killedAt := f.Now()
	f.waitUntil(1600*time.Millisecond, "link of nine in ten of its handhelds", func() bool {
		stranded = slices.DeleteFunc(stranded, func(n *node) bool { return !slices.Contains([]mesh.NodeID{0, failed}, f.findDroneOf(n.id)) })
		return len(stranded) < counts[failed]/10
	})
	f.Run(killedAt + 1600*time.Millisecond - f.Now())
	after := f.countClients()
	assert.Less(t, after[0]+after[failed], counts[failed]/10, "%v, and then %v", counts, after)
	assert.Less(t, slices.Max(slices.Collect(maps.Values(after))), 100, "%v, and then %v", counts, after)
}

func TestHandheldsFollowADroneThatLeavesARadarChannel(t *testing.T) {
	const firstRadarFrequencyMHz = 5260
	f := newAccessFixture(t, 2400, stationaryDrones, "{name: team, count: 40}", nil)
	f.Run(5 * time.Second)
	drone := f.drones[7].id
	require.GreaterOrEqual(t, f.getAccessChannel(drone), uint16(firstRadarFrequencyMHz))
	clientCount, before := f.countClients()[drone], f.GetCounters()
	require.Positive(t, clientCount)
	f.Apply(scenario.Event{Kind: scenario.EventRadar, Center: scenario.Position{1200, 1200}, RadiusM: 5000, ForS: 30})
	f.Run(1600 * time.Millisecond)
	assert.NotZero(t, f.getAccessChannel(drone))
	assert.Less(t, f.getAccessChannel(drone), uint16(firstRadarFrequencyMHz))
	assert.InDelta(t, clientCount, f.countClients()[drone], 1)
	assert.Equal(t, before["access_drones_lost"], f.GetCounters()["access_drones_lost"])
}
