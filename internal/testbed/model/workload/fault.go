package workload

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// NewFaultEvent returns the history event of a fault that hit targets at a time since the start of
// load. A restart of handhelds becomes history.FaultRestartHandhelds. The duration of a link storm is
// its window.
func NewFaultEvent(event scenario.Event, targets []mesh.NodeID, at time.Duration) history.Event {
	fault := history.Event{
		Kind: history.Fault, Time: history.ToMicros(at), FaultKind: string(event.Kind), Disk: string(event.Disk), GrayFault: string(event.Fault),
		Drones: []mesh.NodeID{}, For: history.ToMicros(event.ForS.Duration()),
	}
	for _, target := range targets {
		if target.IsDrone() {
			fault.Drones = append(fault.Drones, target)
		} else {
			fault.Handhelds = append(fault.Handhelds, target)
		}
	}
	switch {
	case event.Kind == scenario.EventLinkStorm:
		fault.For = history.ToMicros(event.WindowS.Duration())
	case event.Kind == scenario.EventRestart && len(fault.Handhelds) > 0:
		fault.FaultKind = history.FaultRestartHandhelds
	}
	return fault
}
