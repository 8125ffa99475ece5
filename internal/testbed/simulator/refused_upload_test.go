package simulator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

func TestRefusedJobSendsNoFurtherChunks(t *testing.T) {
	t.Parallel()
	const minChunkPacketBytes = 400 // a link that loses large packets sends them in three pieces
	for name, isCopyLost := range map[string]bool{"upload": false, "second copy": true} {
		f, lostCount := newRegionFixture(t, "tuning: {wifi: {disable_overhearing: true}}"), 0
		f.FilterPacket = func(_ mesh.NodeID, packet radio.Packet) bool {
			isLost := len(packet.Data) >= minChunkPacketBytes && mesh.NodeID(packet.Source).IsDrone() == isCopyLost
			if isLost {
				lostCount++
			}
			return !isLost
		}
		submitted := f.SubmitJob(sender, overheardInputBytes, standardDeadline, false)
		f.Run(2 * time.Second)
		f.requireOutcome(submitted, job.Refused, name)
		require.Positive(t, lostCount, name)

		lostCount = 0
		f.Run(5 * time.Second)
		assert.Zero(t, lostCount, "%s: packets with chunks after the refusal", name)
		f.FilterPacket = nil
		f.finish(name)
	}
}
