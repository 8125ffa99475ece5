package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestBreakReturnsUnacknowledgedDatagramsAndLinkResumesWithoutHandshake(t *testing.T) {
	for _, source := range []mesh.NodeID{d(1), h(0)} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1, loss: 0.02})
		sender, receiver, handshakeCount := f.getNode(source), f.getNode(d(0)), f.counters["link_handshakes"]
		var detectionTimes []time.Duration
		for round := range 40 {
			receiver.received, sender.undelivered = nil, nil
			datagramCount := 1 + round%2*60
			for number := range datagramCount {
				require.True(t, sender.sendTo(d(0), mesh.ClassMessage+mesh.Class(round%2), makeNumberedDatagram(number, 3000)))
			}
			f.run(time.Duration(round%2*30) * millisecond)
			f.dropAllPackets()
			detectionTimes = append(detectionTimes, f.runUntil(time.Second, func() bool { return sender.GetNeighbor(d(0)) == nil }))
			numbers := map[int]bool{}
			for _, datagram := range append(receiver.received, sender.undelivered...) {
				require.Equal(t, makeNumberedDatagram(readNumber(datagram.data), 3000), datagram.data)
				numbers[readNumber(datagram.data)] = true
			}
			require.Len(t, numbers, datagramCount)

			f.run(time.Duration(round) * 50 * millisecond)
			f.filter = nil
			f.runUntil(2*time.Second, f.isConnected)
			f.measureUpload(source, d(0), 2*imageBytes) // more than a window, so the abandoned segments must be skipped
			f.run(100 * millisecond)
		}
		t.Log("break detection: median", getPercentile(detectionTimes, 0.5), "maximum", getPercentile(detectionTimes, 1))
		require.LessOrEqual(t, getPercentile(detectionTimes, 1), 100*millisecond)
		require.Equal(t, handshakeCount, f.counters["link_handshakes"])
	}
}

func TestRandomLossCausesNoBreak(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 4, handheldCount: 4, loss: 0.25})
	for range 3000 {
		for _, n := range f.nodes {
			n.sendTo(d(f.random.IntN(4)), mesh.ClassMessage, make([]byte, 200))
		}
		f.run(40 * millisecond)
	}
	require.Zero(t, f.counters["link_breaks"])
	require.Greater(t, f.counters["link_timeout_retransmissions"], uint64(5000))
}

func TestIdleLinkBreaksWhenBeaconsStop(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1})
	f.dropAllPackets()
	f.run(400 * millisecond)
	require.Nil(t, f.getNode(d(0)).GetNeighbor(d(1)))
	f.run(400 * millisecond)
	require.Empty(t, f.getNode(h(0)).GetNeighbors())
	f.run(1700 * millisecond)
	require.Empty(t, f.getNode(d(0)).GetNeighbors())

	clear(f.counters)
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		require.Contains(t, []byte{packetMeshBeacon, packetAccessBeacon}, packet.Data[0])
		return true
	}
	f.runUntil(1200*millisecond, f.isConnected)
	require.Zero(t, f.counters["link_probes"])
}

func TestLossyIdleLinkExpiresAndRevivesWithoutAnyPacketButBeacons(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1, loss: 0.2})
	f.run(time.Minute)
	f.runUntil(5*time.Second, f.isConnected)
	f.dropAllPackets()
	clear(f.counters)
	f.runUntil(maxLossBeaconCount*time.Second, func() bool { return len(f.getNode(d(0)).GetNeighbors()) == 0 })
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		require.Contains(t, []byte{packetMeshBeacon, packetAccessBeacon}, packet.Data[0])
		return true
	}
	f.runUntil(5*time.Second, f.isConnected)
	require.Zero(t, f.counters["link_probes"])
}

func TestIdleNodeTicksOnlyForBeacons(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1})
	f.run(time.Second)
	handheld := f.getNode(h(0))
	handheld.tickCount = 0
	f.run(10 * time.Second)
	require.LessOrEqual(t, handheld.tickCount, int(10*time.Second/mesh.IdleTickInterval)+10*(4+1))
}

func TestStateOfASilentNeighborIsRemoved(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1})
	f.dropAllPackets()
	f.run(neighborLifetime + time.Second)
	require.Empty(t, f.getNode(d(0)).table.neighbors)
	require.Empty(t, f.getNode(d(0)).handshaker.sessions)
	f.filter = nil
	f.runUntil(time.Second, f.isConnected)
}

func TestOneWayLinkStaysDown(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	f.filter = func(destination mesh.NodeID, _ radio.Packet) bool { return destination == d(0) }
	f.getNode(d(0)).sendTo(d(1), mesh.ClassMessage, []byte("lost"))
	f.run(10 * time.Second)
	for _, n := range f.nodes {
		require.Len(t, n.events, 2)
		require.Empty(t, n.GetNeighbors())
	}
	require.Len(t, f.getNode(d(0)).undelivered, 1)
}

func TestRestartIsReportedAsNewIncarnation(t *testing.T) {
	for _, pair := range [][2]mesh.NodeID{{d(0), d(1)}, {d(1), d(0)}, {h(0), d(0)}, {d(0), h(0)}} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1})
		observer, previous := f.getNode(pair[0]), f.getNode(pair[1]).environment.Self
		observer.events = nil
		restarted := f.restartNode(pair[1])
		observer.sendTo(pair[1], mesh.ClassMessage, []byte("for the previous incarnation"))
		f.runUntil(50*millisecond, func() bool { return len(observer.events) == 2 })
		require.Equal(t, []linkEvent{{previous, false}, {restarted.environment.Self, true}}, observer.events)
		require.Len(t, observer.undelivered, 1)
		f.run(100 * millisecond)
		require.Empty(t, restarted.received)
	}
}

func TestPausedNodeResumes(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, loss: 0.01})
	for _, pause := range []time.Duration{60 * millisecond, time.Second, 20 * time.Second} {
		f.nodes[0].startUpload(d(1), imageBytes/4)
		f.run(20 * millisecond)
		f.nodes[1].isPaused = true
		f.run(pause)
		f.nodes[1].isPaused = false
		f.runUntil(200*millisecond, f.isConnected)
		f.run(time.Second)
		require.Less(t, f.measureUpload(d(0), d(1), imageBytes), imageAirtime*13/10)
	}
}

func TestOnePauseDoesNotLengthenTimeoutsForLong(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	f.nodes[1].isPaused = true
	f.run(1300 * millisecond)
	f.nodes[1].isPaused = false
	f.run(time.Second)
	for index, n := range f.nodes {
		require.Less(t, n.GetNeighbor(d(1-index)).Describe(f.now).Timeout, 600*millisecond)
	}
}

func TestRepeatedStallsOfAProcessBreakItsLinksOnlyOnce(t *testing.T) {
	for _, isDisabled := range []bool{false, true} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 2, tuning: Tuning{DisableStallTolerance: isDisabled}})
		for range 20 {
			f.nodes[1].isPaused = true
			f.nodes[0].sendTo(d(1), mesh.ClassMessage, []byte("text"))
			f.run(300 * millisecond)
			f.nodes[1].isPaused = false
			f.run(700 * millisecond)
		}
		require.Equal(t, map[bool]uint64{false: 1, true: 20}[isDisabled], f.counters["link_breaks"])

		f.run(12 * time.Second)
		f.dropAllPackets()
		f.nodes[0].sendTo(d(1), mesh.ClassMessage, []byte("text"))
		f.runUntil(100*millisecond, func() bool { return f.nodes[0].GetNeighbor(d(1)) == nil })
	}
}

func TestSimultaneousBootStaysWithinControlBudget(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 5, handheldCount: 400, loss: 0.1})
	for _, n := range f.nodes {
		n.beaconPayload = string(make([]byte, 80))
	}
	t.Log("connected after", f.runUntil(5*time.Second, f.isConnected))
	require.Less(t, f.medium.GetStatistics().MaxControlFraction, 0.03)
}

func TestMonitoredNeighborStaysAliveUntilItCrashes(t *testing.T) {
	const maxSilence = 50 * millisecond
	f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1, loss: 0.02})
	drone := f.getNode(d(0))
	isFailed := func() bool {
		neighbor := drone.GetNeighbor(h(0))
		if neighbor != nil {
			neighbor.Monitor(maxSilence)
			drone.hasInput = true
		}
		return neighbor == nil
	}
	for range 2000 {
		require.False(t, isFailed())
		f.runTick()
	}
	f.dropAllPackets()
	f.runUntil(maxSilence+100*millisecond, isFailed)
}

func TestLinkThatLosesOnlyBroadcastsStillDeliversNewBeacons(t *testing.T) {
	for _, isInUse := range []bool{false, true} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1})
		drone, handheld := f.getNode(d(0)), f.getNode(h(0))
		f.filter = func(_ mesh.NodeID, packet radio.Packet) bool { return packet.Data[0] != packetAccessBeacon }
		for _, position := range []string{"first position", "second position"} {
			drone.beaconPayload, handheld.beaconPayload = position, position
			for range 100 {
				if isInUse {
					require.True(t, handheld.sendTo(d(0), mesh.ClassMessage, []byte("text")))
				}
				f.run(100 * millisecond)
			}
			require.Equal(t, position, drone.beacons[h(0)])
			require.Equal(t, position, handheld.beacons[d(0)])
		}
	}
}

func TestPauseOfAllNodesEndsNoLink(t *testing.T) {
	for _, loss := range []float64{0, 0.1} {
		for _, pause := range []time.Duration{1500 * millisecond, 5 * time.Second, neighborLifetime + time.Second} {
			f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1, loss: loss})
			f.run(5 * time.Second)
			require.True(t, f.getNode(d(0)).sendTo(d(1), mesh.ClassMessage, []byte("text")))
			for _, n := range f.nodes {
				n.isPaused, n.events = true, nil
			}
			f.run(pause)
			// The first node to resume drains its radio, and then hears nothing until the next one resumes.
			for _, n := range f.nodes {
				n.isPaused = false
				f.run(50 * millisecond)
			}
			f.run(2 * time.Second)
			for _, n := range f.nodes {
				require.Empty(t, n.events, "loss %v, pause %v", loss, pause)
			}
			require.Len(t, f.getNode(d(1)).received, 1)
		}
	}
}

func TestIdleLinkOfARepeatedlyPausedNodeExpires(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, hasSurvey: true}) // no probes on a shared channel
	f.dropAllPackets()
	n := f.getNode(d(0))
	for range 60 {
		n.isPaused = true
		f.run(300 * millisecond)
		n.isPaused = false
		f.runTick()
	}
	require.Empty(t, n.GetNeighbors())
}
