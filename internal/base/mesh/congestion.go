package mesh

import "time"

// A deferral grows with the swarm, so that the deferred work of all nodes keeps one rate. It is bounded, so that a lasting
// congestion stops no recovery.
const deferralPerDrone, maxDeferral = 400 * time.Millisecond, time.Minute

// The flags are the lowest StatusFlagCount bits of the first byte of a drone's Link.Status.
const (
	StatusIsCongested    = 1 << iota // its Environment.Deferral is not 0
	StatusHasWaitingJobs             // an upload waits for its grant
	StatusFlagCount      = iota
)

// HasStatusFlag reports whether the drone at the other end of l advertises flag.
func (l *Link) HasStatusFlag(flag byte) bool { return len(l.Status) > 0 && l.Status[0]&flag != 0 }

// GetDeferral returns Environment.Deferral for a congested mesh of droneCount drones.
func GetDeferral(droneCount int) time.Duration {
	return min(time.Duration(max(droneCount, 1))*deferralPerDrone, maxDeferral)
}
