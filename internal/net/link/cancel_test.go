package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

func TestCancelledDatagramsAreNeitherSentNorRepeated(t *testing.T) {
	const datagramCount, keptInterval = 300, 10
	for _, hasSurvey := range []bool{true, false} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: 1, hasSurvey: hasSurvey})
		f.run(time.Second)
		sender, receiver := f.getNode(h(0)), f.getNode(d(0))
		neighbor := sender.GetNeighbor(d(0))
		f.filter = func(_ mesh.NodeID, packet radio.Packet) bool { return len(packet.Data) < 1000 }
		var expected, actual []int
		for number := range datagramCount {
			require.True(t, sender.sendTo(d(0), mesh.ClassBulk, makeNumberedDatagram(number, 1200)))
			if number%keptInterval == 0 {
				expected = append(expected, number)
			}
		}
		f.run(10 * millisecond)
		require.NotEmpty(t, neighbor.session.sender.window)
		require.Positive(t, neighbor.GetBacklog(mesh.ClassBulk))

		neighbor.CancelDatagrams(mesh.ClassMessage, func([]byte) bool { return true })
		neighbor.CancelDatagrams(mesh.ClassBulk, func(data []byte) bool { return readNumber(data)%keptInterval != 0 })
		f.run(100 * millisecond) // the radio's own queue drains
		f.filter = func(mesh.NodeID, radio.Packet) bool { return true }
		f.runUntil(2*time.Second, func() bool {
			return len(neighbor.session.sender.window) == 0 && neighbor.GetBacklog(mesh.ClassBulk) == 0
		})
		for _, received := range receiver.received {
			actual = append(actual, readNumber(received.data))
		}
		assert.ElementsMatch(t, expected, actual, "hasSurvey %v", hasSurvey)
		assert.Zero(t, neighbor.session.sender.inFlightBytes)
	}
}
