package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestRecipientQuotaCoversSubmissionsAndOffersToSeveral(t *testing.T) {
	const capacityBytes = 16 << 20 // of which ordinary items may use 12 MiB
	absent, present := mesh.HandheldID(1), mesh.HandheldID(2)
	q := quotas{usage: newUsage(capacityBytes)}
	addBacklog := func(chargeBytes int64) {
		q.usage.setCharge(&Copy{Item: Item{Protocol: mesh.ProtocolMessage, Origin: mesh.HandheldID(3)}}, chargeBytes)
		q.ChargeRecipient(absent, chargeBytes)
	}
	heavy, light := mesh.HandheldID(0), mesh.HandheldID(5)
	q.usage.setCharge(&Copy{Item: Item{Protocol: mesh.ProtocolMessage, Origin: heavy}}, smallItemBytes)
	isOverQuota := func(origin, destination mesh.NodeID, recipients ...mesh.NodeID) bool {
		return q.usage.isOverQuota(&Item{Protocol: mesh.ProtocolMessage, Origin: origin, Destination: destination, Recipients: recipients})
	}
	listRefusals := func() []bool {
		require.False(t, isOverQuota(heavy, present) || isOverQuota(heavy, 0, present, mesh.HandheldID(4)))
		return []bool{isOverQuota(heavy, 0, absent, present), isOverQuota(light, 0, absent, present), isOverQuota(light, absent), isOverQuota(heavy, 0)}
	}
	addBacklog(5 << 20)
	require.Equal(t, []bool{false, false, false, false}, listRefusals())
	addBacklog(1 << 20)
	require.Equal(t, []bool{true, false, false, false}, listRefusals())
	addBacklog(3 << 20)
	require.Equal(t, []bool{true, true, true, true}, listRefusals())
}
