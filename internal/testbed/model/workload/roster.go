package workload

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const commandPostCallsign = "command-post"

// ListDevices returns the roster of a scenario. Ten consecutive handhelds of a group form a team, and
// the handheld nearest to the command post at time 0 has that role.
func ListDevices(s *scenario.Scenario, getPosition PositionFunc) []identity.Device {
	devices := identity.ListDevices(s.GetDroneCount(), 0)
	for _, group := range s.Handhelds {
		for index, id := range s.GetHandheldMembers(group.Name) {
			devices = append(devices, identity.Device{ID: id, Role: identity.RoleHandheld, Team: fmt.Sprintf("team-%d", (id - mesh.NodeID(index%TeamSize)).Index())})
		}
	}
	if id := s.FindCommandPost(getPosition); id != 0 {
		commandPost := &devices[s.GetDroneCount()+id.Index()]
		commandPost.Role, commandPost.Callsign = identity.RoleCommandPost, commandPostCallsign
	}
	return devices
}
