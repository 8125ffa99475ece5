package attachment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

// The second custodian's only neighbor is in the first pair, whose pairing is higher.
func TestSubmissionWhoseAnswerWasLostIsConfirmedThroughAnotherDrone(t *testing.T) {
	f := newFixture(t, 1, nil)
	first, partner, second := mesh.DroneID(2), mesh.DroneID(1), mesh.DroneID(0)
	for id := range f.nodes {
		f.Isolate(id)
	}
	f.Connect(sender, first)
	f.Connect(first, partner)
	f.Connect(partner, second)
	f.Filter = func(datagram harness.Datagram) bool {
		return datagram.Origin.ID != first || datagram.Destination != sender
	}
	f.sendPicture(0, 1000, 0, recipient)
	f.Run(500 * time.Millisecond)
	require.Equal(t, 2, f.countCopies())
	f.Disconnect(sender, first)
	f.Connect(sender, second)
	f.waitUntilStored()
	require.Equal(t, 2, f.countCopies())
}
