package attachment

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/duplicate"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestThirdCopiesReachAnAbsentSenderAndOutlastItsRestart(t *testing.T) {
	const pictureCount = 3 * maxAnnouncedCount
	f := newFixture(t, 1, nil)
	f.Isolate(recipient)
	var references []Reference
	for index := range pictureCount + 1 {
		references = append(references, f.sendPicture(index, 160, PriorityNormal, recipient))
	}
	f.waitUntilStored()
	datagramCount := 0
	f.Filter = func(datagram harness.Datagram) bool {
		if datagram.Destination == sender && datagram.Protocol == mesh.ProtocolAttachment {
			datagramCount++
			return false
		}
		return true
	}
	for _, custodian := range f.custodians {
		for _, held := range custodian.held.All() {
			if held.copy.IsPrimary() && held.id != references[pictureCount].ID {
				custodian.HandleThirdCopy(held.copy)
			}
		}
	}
	f.Run(5 * time.Minute)
	require.Less(t, datagramCount, 20*droneCount)
	require.False(t, f.endpoints[sender].HasThirdCopy(references[0].ID))
	f.Filter = nil
	f.Run(2 * maxNoticeInterval)
	f.nodes[sender].Crash()
	f.restartNode(sender)
	for index, reference := range references {
		require.Equal(t, index < pictureCount, f.endpoints[sender].HasThirdCopy(reference.ID))
	}
	for _, custodian := range f.custodians {
		require.Empty(t, custodian.notices)
	}
}

func TestDuplicateKeyWithholdsTheReceiptsOfAttachments(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.nodes[recipient].Environment.SetFault(duplicate.FaultName, "two devices")
	f.waitForAttachment(recipient, f.sendPicture(0, 1600, PriorityNormal, recipient), 10*time.Second)
	f.Run(time.Minute)
	require.Equal(t, 2, f.countCopies())
	f.nodes[recipient].Environment.SetFault(duplicate.FaultName, "")
	f.waitUntilReleased()
}
