package checker

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// checkExclusions requires that a drone stops taking jobs only if a fault has corrupted its scans.
func (c *checker) checkExclusions() {
	for _, exclusion := range c.index.Exclusions {
		if !slices.ContainsFunc(c.index.Faults, func(fault history.Event) bool {
			return scenario.GrayFault(fault.GrayFault).CorruptsScans() && slices.Contains(fault.Drones, exclusion.Drone) && fault.Time <= exclusion.Time+c.ClockTolerance
		}) {
			c.addViolation(P2, "%s was excluded as faulty at %v, but no fault had corrupted its scans", exclusion.Drone, exclusion.Time.Duration())
		}
	}
}
