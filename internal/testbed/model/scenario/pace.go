package scenario

import (
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
)

// GetPace returns the emulated speed of drone.
func (s *Scenario) GetPace(drone mesh.NodeID) workmodel.Pace {
	group := s.GetDroneGroup(drone)
	return workmodel.Pace{
		ComputeFactor: group.ComputeFactor, CoreCount: group.Cores, Spread: s.Jobs.ComputeSpread, Seed: s.Seed, FixedWork: Seconds(s.Jobs.WorkMS / 1000).Duration(),
	}
}
