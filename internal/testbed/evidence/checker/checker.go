// Package checker tests a run's evidence against the promises P1 to P5 and the lease rules. It uses
// only the client history and the drones' audit logs, and its time is linear in their size.
package checker

import (
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The values of Violation.Promise.
const (
	P1       = "P1"       // two copies before the acknowledgement, and an outcome for every job
	P2       = "P2"       // exactly one outcome, and a correct one
	P3       = "P3"       // messages: two copies, order, no duplicate, no loss
	P4       = "P4"       // prompt refusal instead of a missed deadline
	P5       = "P5"       // 99% of standard jobs within 3 s on stable links
	Lease    = "lease"    // no execution starts without a valid lease
	Evidence = "evidence" // the evidence is malformed or incomplete, so the promises are unproven
)

// maxViolationsPerPromise bounds the violations that are listed one by one.
const maxViolationsPerPromise = 50

// Violation is one broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
	// OmittedCount is set on the entry that stands for the violations of Promise that are not listed.
	OmittedCount int `json:"omitted_count,omitempty"`
}

// CountViolations returns the number of violations of each promise, including those that are not listed.
func CountViolations(violations []Violation) (countByPromise map[string]int, total int) {
	countByPromise = map[string]int{}
	for _, violation := range violations {
		countByPromise[violation.Promise] += max(violation.OmittedCount, 1)
		total += max(violation.OmittedCount, 1)
	}
	return countByPromise, total
}

// Config describes the run under check.
type Config struct {
	// SafetyOnly is for a run in progress: it skips the rules that require work to have finished.
	SafetyOnly bool
	// SkipTiming skips P4 and P5, for runs that pause handhelds or distort their clocks and disks.
	SkipTiming bool
	// LeasesDisabled skips the lease rules.
	LeasesDisabled bool
	// HasRandomOutputs is for a job kind whose executions never agree. A job that must run again after a
	// rollback of its requester's disk may then give other bytes.
	HasRandomOutputs bool
	// ClockTolerance is the largest error between the times that two processes record.
	ClockTolerance history.Micros
	DroneCount     int
	// Jobs is the scheduled job load. P5 applies while its work per drone is at most the peak's.
	Jobs scenario.Jobs
	// ScheduledCounts holds the number of scheduled jobs and messages, by handheld index. It may be nil.
	ScheduledCounts []int
	// IsStable reports whether the requester's links were stable when it submitted. Nil skips P5.
	IsStable func(*history.Job) bool
	// IsAuditLost reports whether the audit log that drone kept at the given time was destroyed with its
	// machine, so that a copy on it can be neither confirmed nor refuted. It may be nil.
	IsAuditLost func(drone mesh.NodeID, at history.Micros) bool
	// WasInReach reports whether handheld had a working path to drone, and drone a working disk, while handheld
	// recovered from its restart at restartedAt. Nil means that it always had.
	WasInReach func(handheld, drone mesh.NodeID, restartedAt history.Micros) bool
	// Paced is the scenario whose pace the drones had to keep. Nil skips the rules of paced compute.
	Paced *scenario.Scenario
}

type checker struct {
	Config
	index          *history.Index
	timeline       *history.Timeline
	violations     []Violation
	countByPromise map[string]int
}

// Check returns the violations that index proves. The result is never nil.
func Check(index *history.Index, config Config) []Violation {
	c := &checker{Config: config, index: index, timeline: index.NewTimeline(), violations: []Violation{}, countByPromise: map[string]int{}}
	for _, event := range index.Malformed {
		c.addViolation(Evidence, "%q event of handheld %q at time_us %d is of unknown kind, lacks a required field or repeats a submitted ID", event.Kind, event.Handheld, event.Time)
	}
	for _, record := range index.Jobs {
		c.checkJob(record)
	}
	if !c.SkipTiming && !c.SafetyOnly {
		c.checkAdmission()
		c.checkStableLatency()
	}
	for _, message := range index.Messages {
		c.checkMessage(message)
	}
	c.checkInboxes()
	c.checkReports()
	c.checkExclusions()
	if c.Paced != nil {
		c.checkWork()
	}
	if !c.SafetyOnly {
		c.checkOfferedLoad()
	}
	for _, promise := range []string{P1, P2, P3, P4, P5, Lease, Evidence} {
		if omitted := c.countByPromise[promise] - maxViolationsPerPromise; omitted > 0 {
			c.violations = append(c.violations, Violation{promise, fmt.Sprintf("%d further violations are not listed", omitted), omitted})
		}
	}
	return c.violations
}

func (c *checker) addViolation(promise, format string, arguments ...any) {
	c.countByPromise[promise]++
	if c.countByPromise[promise] <= maxViolationsPerPromise {
		c.violations = append(c.violations, Violation{Promise: promise, Detail: fmt.Sprintf(format, arguments...)})
	}
}

// checkCopies requires that drones names two distinct drones, each of which synced item before its
// acknowledgement.
func (c *checker) checkCopies(promise, item string, drones []mesh.NodeID, acknowledgedAt history.Micros, copies []history.Copy) {
	if len(drones) != 2 || drones[0] == drones[1] || !drones[0].IsDrone() || !drones[1].IsDrone() {
		c.addViolation(promise, "%s was acknowledged with drones %v; expected two distinct drones", item, drones)
		return
	}
	for _, drone := range drones {
		syncedAt := history.Never
		for _, stored := range copies {
			if stored.Drone == drone {
				syncedAt = min(syncedAt, stored.Time)
			}
		}
		switch {
		case syncedAt <= acknowledgedAt+c.ClockTolerance:
		case c.IsAuditLost != nil && c.IsAuditLost(drone, acknowledgedAt):
		case syncedAt == history.Never:
			c.addViolation(promise, "%s was acknowledged at %v, but the audit log of %s has no synced record for it", item, acknowledgedAt.Duration(), drone)
		default:
			c.addViolation(promise, "%s was acknowledged at %v, before %s synced it at %v", item, acknowledgedAt.Duration(), drone, syncedAt.Duration())
		}
	}
}
