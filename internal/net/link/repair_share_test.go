package link

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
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

func TestKnownIssueUrgentFloodSuspendsRepairs(t *testing.T) {
	knownissue.Expect(t, "urgent datagrams that fill a link leave nothing to repairs")
	shares, _ := saturateClasses(t, mesh.ClassUrgent, mesh.ClassRepair)
	require.Greater(t, shares[mesh.ClassRepair], 0.05)
}
