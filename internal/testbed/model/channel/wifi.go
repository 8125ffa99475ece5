package channel

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// wifiStormRangeM is the distance within which a link storm affects a pair of drones in the Wi-Fi model.
const wifiStormRangeM = 2000

// GetFaultLoss returns the share of the packets between a and b that events and blockages destroy in the
// Wi-Fi model, in which the air decides whether the two hear each other.
func (m *Model) GetFaultLoss(a, b mesh.NodeID, at time.Duration) float64 {
	condition := m.applyFaults(linkCondition{isUp: true}, a, b, nil, at)
	if !condition.isUp {
		return 1
	}
	return condition.jamLoss
}

// IsUnderRadar reports whether the node id is within the circle of a radar event.
func (m *Model) IsUnderRadar(id mesh.NodeID, at time.Duration) bool {
	return slices.ContainsFunc(m.getActiveFaults(at), func(fault *injectedFault) bool {
		return fault.Event.Kind == scenario.EventRadar && m.Trace.GetPosition(id, at).Distance(fault.Event.Center.Point()) <= fault.Event.RadiusM
	})
}
