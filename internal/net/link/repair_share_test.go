package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// saturateClasses keeps a backlog in classes from d0 to d1, and sends a small urgent datagram every 100 ms. It
// returns each class's part of the received bytes, and the latencies of those datagrams.
func saturateClasses(t *testing.T, classes ...mesh.Class) (shares [mesh.ClassCount]float64, latencies []time.Duration) {
	const urgentBytes = 200
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	source := f.getNode(d(0))
	for end := f.now + 5*time.Second; f.now < end; f.runTick() {
		for _, class := range classes {
			for source.GetNeighbor(d(1)).GetBacklog(class) < 100_000 {
				require.True(t, source.sendTo(d(1), class, make([]byte, 10_000)))
			}
		}
		if f.now%(100*millisecond) == 0 {
			source.sendTo(d(1), mesh.ClassUrgent, makeNumberedDatagram(int(f.now/millisecond), urgentBytes))
		}
	}
	totalBytes := 0
	for _, datagram := range f.getNode(d(1)).received {
		totalBytes += len(datagram.data)
		shares[datagram.class] += float64(len(datagram.data))
		if len(datagram.data) == urgentBytes {
			latencies = append(latencies, datagram.time-time.Duration(readNumber(datagram.data))*millisecond)
		}
	}
	for class := range shares {
		shares[class] /= float64(totalBytes)
	}
	t.Logf("%d bytes, shares %.2f, worst urgent latency %v", totalBytes, shares, getPercentile(latencies, 1))
	return shares, latencies
}

func TestRepairSharesASaturatedLinkAndYieldsToUrgentDatagrams(t *testing.T) {
	for _, competitors := range [][]mesh.Class{
		{}, {mesh.ClassMessage}, {mesh.ClassBulk}, {mesh.ClassBackground}, {mesh.ClassMessage, mesh.ClassBulk, mesh.ClassBackground},
	} {
		t.Run(fmt.Sprintf("classes %d", competitors), func(t *testing.T) {
			shares, latencies := saturateClasses(t, append(competitors, mesh.ClassRepair)...)
			require.Greater(t, shares[mesh.ClassRepair], 1.0/3)
			for _, class := range competitors {
				require.Greater(t, shares[class], 0.05, "class %d", class)
			}
			_, referenceLatencies := saturateClasses(t, append(competitors, mesh.ClassMessage)...)
			require.LessOrEqual(t, getPercentile(latencies, 0.9), getPercentile(referenceLatencies, 0.9)+mesh.TickInterval)
		})
	}
}

func TestRepairKeepsAnEighthOfALinkAgainstAnUrgentFlood(t *testing.T) {
	for _, competitors := range [][]mesh.Class{{}, {mesh.ClassMessage, mesh.ClassBulk}} {
		shares, _ := saturateClasses(t, append(competitors, mesh.ClassUrgent, mesh.ClassRepair)...)
		require.InDelta(t, 1.0/8, shares[mesh.ClassRepair], 0.01, "competitors %d", competitors)
	}
}

// Each repair is sent only after the previous one has left the queue, so repairs have no standing backlog.
func TestSingleRepairsPassAnUrgentFlood(t *testing.T) {
	for _, test := range []struct {
		mbit        float64
		floodedID   mesh.NodeID
		repairBytes int
	}{{2, d(1), 3000}, {2, d(1), mesh.MaxPayloadBytes}, {0.256, d(1), mesh.MaxPayloadBytes}, {2, d(2), 3000}, {2, d(2), MaxDatagramBytes}, {20, d(2), MaxDatagramBytes}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := newConnectedFixture(t, fixtureOptions{
				droneCount: 3, loss: 0.02, radioKeys: fmt.Sprint("rate_mbit: ", test.mbit), limits: radio.Limits{MeshLinkMbit: test.mbit, MeshTotalMbit: test.mbit},
			})
			source, start := f.getNode(d(0)), f.now
			const floodBytes = 4 << 20
			duration := getAirtime(floodBytes, test.mbit*1e6/8)
			var receivedBytes int
			for ; f.now < start+duration; f.runTick() {
				for source.GetNeighbor(test.floodedID).GetBacklog(mesh.ClassUrgent) < 100_000 {
					require.True(t, source.sendTo(test.floodedID, mesh.ClassUrgent, make([]byte, 40_000)))
				}
				for _, datagram := range f.getNode(d(1)).received {
					if datagram.class == mesh.ClassRepair {
						receivedBytes += len(datagram.data)
					}
				}
				f.getNode(d(1)).received = nil
				if source.GetNeighbor(d(1)).GetBacklog(mesh.ClassRepair) == 0 {
					require.True(t, source.sendTo(d(1), mesh.ClassRepair, make([]byte, test.repairBytes)))
				}
			}
			t.Logf("repairs got %.3f of the nominal rate", float64(receivedBytes)/floodBytes)
			require.Greater(t, receivedBytes, floodBytes/16)
		})
	}
}

func TestNoRepairOvertakesALoneMaydayAfterAnUrgentFlood(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, radioKeys: "rate_mbit: 2"})
	source := f.getNode(d(0))
	neighbor := source.GetNeighbor(d(1))
	sendDatagrams := func(class mesh.Class, count int) {
		for range count {
			require.True(t, source.sendTo(d(1), class, make([]byte, mesh.MaxPayloadBytes-4<<10)))
		}
	}
	sendDatagrams(mesh.ClassUrgent, 4)
	for end := f.now + 3*time.Second; f.now < end; {
		f.runTick()
	}
	sendDatagrams(mesh.ClassUrgent, 2) // the copy and the delivery of the largest message
	sendDatagrams(mesh.ClassRepair, 2)
	for backlogBytes := neighbor.GetBacklog(mesh.ClassRepair); neighbor.GetBacklog(mesh.ClassUrgent) > 0; f.runTick() {
		require.Equal(t, backlogBytes, neighbor.GetBacklog(mesh.ClassRepair))
	}
}

func TestDatagramIsUnacknowledgedUntilItsRetransmissionArrives(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	source := f.getNode(d(0))
	neighbor, sentAt := source.GetNeighbor(d(1)), f.now
	require.False(t, neighbor.HasUnacknowledged(mesh.ClassRepair, sentAt))
	f.dropAllPackets()
	require.True(t, source.sendTo(d(1), mesh.ClassRepair, make([]byte, 2000)))
	require.True(t, neighbor.HasUnacknowledged(mesh.ClassRepair, sentAt), "queued")
	f.run(20 * time.Millisecond)
	require.Zero(t, neighbor.GetBacklog(mesh.ClassRepair))
	require.True(t, neighbor.HasUnacknowledged(mesh.ClassRepair, sentAt), "in flight")
	require.False(t, neighbor.HasUnacknowledged(mesh.ClassRepair, sentAt-time.Second))
	require.False(t, neighbor.HasUnacknowledged(mesh.ClassMessage, sentAt))
	f.filter = nil
	f.runUntil(time.Second, func() bool { return !neighbor.HasUnacknowledged(mesh.ClassRepair, sentAt) })
	require.NotEmpty(t, f.getNode(d(1)).received)
}
