package simulator

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/checker"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	// RepairLimit is the time in which a connected swarm must restore two copies of every item.
	RepairLimit = 5 * time.Second

	// The store keys of copies on a drone, and of job inputs on a handheld.
	copyKeyPrefix    = "custody/"
	custodyKeyPrefix = "custody" // of copies and of their pieces
	inputKeyPrefix   = "job-input/"
)

// FindCopies returns the live drones whose store holds an intact copy of item.
func (s *Swarm) FindCopies(item string) (drones []mesh.NodeID) {
	id, _ := message.ParseID(item) // no entry has the zero ID
	for _, current := range s.drones {
		if current.machine.process.IsDead() {
			continue
		}
		if _, err := current.machine.log.Get(copyKeyPrefix + item); err == nil {
			drones = append(drones, current.id)
		} else if _, err := current.machine.log.Get(allhands.GetStoreKey(allhands.ID(id))); err == nil {
			drones = append(drones, current.id)
		}
	}
	return drones
}

// CheckRedundancy requires two copies of every acknowledged job, message and attachment that is still open. It
// applies once the drones have been free of faults for RepairLimit.
func (s *Swarm) CheckRedundancy() {
	checkItem := func(item string) {
		if drones := s.FindCopies(item); len(drones) < 2 {
			s.addError("%s is acknowledged and open, but only the drones %v have a copy", item, drones)
		}
	}
	timeline := s.Index.NewTimeline()
	for _, record := range s.Index.Jobs {
		if record.Accepted != nil && record.GetOutcome() == nil && !timeline.IsLedgerLost(record) {
			checkItem(record.ID)
		}
	}
	for _, record := range s.Index.Messages {
		if record.AcknowledgedAt != history.Never && record.GetLatency() == history.Never {
			checkItem(record.ID)
		}
	}
	for _, record := range s.listUnreceivedAttachments() {
		checkItem(record.ID)
	}
}

// listUnreceivedAttachments returns the stored pictures that the command post lacks of other handhelds' findings.
func (s *Swarm) listUnreceivedAttachments() (unreceived []*history.Attachment) {
	for _, delivery := range s.Index.Deliveries {
		for _, record := range delivery.Message.Attachments {
			if delivery.IsFinding && delivery.Sender != delivery.Recipient && record.StoredAt != history.Never && record.ReceivedAt == history.Never {
				unreceived = append(unreceived, record)
			}
		}
	}
	return unreceived
}

// CheckSafety returns the violations so far, without the rules that need work to have finished.
func (s *Swarm) CheckSafety() []string {
	return s.listViolations(checker.Config{SafetyOnly: true})
}

// CheckCompletion lets a swarm without faults finish its work, and returns all violations. Besides the
// promises P1 to P3 it requires that the stores empty, and that no accepted allow_late job fails unless
// four of its executions ended with their drones.
func (s *Swarm) CheckCompletion() []string {
	if s.Settle(scenario.DrainLimit) || s.hasRecoveringJob() && s.Settle(scenario.DrainLimit) || s.awaitsOnlyUnknownReceipts() && s.Settle(RepairLimit) {
		s.checkStoresAreEmpty()
	} else {
		s.reportOpenWork()
	}
	s.checkInboxesAreDistinct()
	for _, record := range s.listUnreceivedAttachments() {
		s.addError("%s was stored at %v and never reached the command post", record.ID, record.StoredAt.Duration())
	}
	timeline := s.Index.NewTimeline()
	for _, record := range s.Index.Jobs {
		if outcome := record.GetOutcome(); outcome != nil && outcome.Status == job.Failed && record.Submitted.AllowLate && !timeline.IsLedgerLost(record) &&
			(*outcome.Reason != string(job.ReasonExecutorCrashed) || timeline.CountCrashedExecutions(record, outcome.Time) < 4) {
			s.addError("%s allows a late result but failed: %s", record.ID, *outcome.Reason)
		}
	}
	return s.listViolations(checker.Config{})
}

// hasRecoveringJob reports whether a job waits for an answer of the drones, which may take 60 s of coverage after a start.
func (s *Swarm) hasRecoveringJob() bool {
	for _, current := range s.handhelds {
		for status := range current.handheld.Jobs.GetOpenJobs() {
			if status.IsRecovering {
				return true
			}
		}
	}
	return false
}

// awaitsOnlyUnknownReceipts reports whether all open work consists of the copies of jobs that have become unknown so
// recently that their drones may lack the receipt, and of those jobs' recovered results.
func (s *Swarm) awaitsOnlyUnknownReceipts() bool {
	openCount, copyCount := s.countOpenWork()
	for _, record := range s.Index.Jobs {
		if s.hasJustBecomeUnknown(record) {
			copyCount -= s.countJobCopies(record.ID)
		}
	}
	return openCount == 0 && copyCount <= 0
}

func (s *Swarm) hasJustBecomeUnknown(record *history.Job) bool {
	return slices.ContainsFunc(record.Outcomes, func(outcome history.Event) bool {
		return outcome.Status == job.Unknown && outcome.Time.Duration() > s.Now()-RepairLimit
	})
}

// countJobCopies counts the stored copies of the job id and of its corrections on the live drones.
func (s *Swarm) countJobCopies(id string) int {
	copyCount := len(s.FindCopies(id))
	for _, current := range s.drones {
		if !current.machine.process.IsDead() {
			for _, err := range current.machine.log.Read(store.KeyRange{Prefix: copyKeyPrefix + id + "/", IsResidentOnly: true}) {
				if err == nil {
					copyCount++
				}
			}
		}
	}
	return copyCount
}

// checkInboxesAreDistinct finds the repeat of a message that a stale disk still had, which the history
// cannot tell from the permitted repeat of one that it lacked.
func (s *Swarm) checkInboxesAreDistinct() {
	for _, current := range s.handhelds {
		if current.machine.process.IsDead() {
			continue
		}
		latestFlags := map[message.ID]message.Flag{}
		for _, delivery := range current.handheld.Messages.ReadInbox(0, math.MaxInt) {
			flag, isPresent := latestFlags[delivery.ID]
			if joinsList := flag == message.FlagEarly && delivery.WasEarly && delivery.Flag == ""; isPresent && !joinsList {
				s.addError("the inbox of %s has %s twice", current.id, delivery.ID)
			}
			latestFlags[delivery.ID] = delivery.Flag
		}
	}
}

func (s *Swarm) checkStoresAreEmpty() {
	for _, current := range slices.Concat(s.drones, s.handhelds) {
		prefix := custodyKeyPrefix
		if current.id.IsHandheld() {
			prefix = current.id.String() + "/" + inputKeyPrefix
		}
		if !current.machine.process.IsDead() {
			for record, err := range current.machine.log.Read(store.KeyRange{Prefix: prefix, IsResidentOnly: true}) {
				s.addError("the store of %s still has the key %q (read error: %v)", current.id, record.Key, err)
			}
		}
	}
}

func (s *Swarm) reportOpenWork() {
	openCount, copyCount := s.countOpenWork()
	s.addError("%d jobs or messages are open and %d copies remain %v after the last fault", openCount, copyCount, scenario.DrainLimit)
	s.checkStoresAreEmpty()
	for _, current := range s.handhelds {
		jobCount, messageCount := current.handheld.Jobs.GetOpenCount(), current.handheld.Messages.GetOpenCount()
		if jobCount+messageCount > 0 && !current.machine.process.IsDead() {
			s.addError("%s has %d open jobs and %d undelivered messages", current.id, jobCount, messageCount)
		}
	}
}

func (s *Swarm) listViolations(config checker.Config) []string {
	config.SkipTiming, config.LeasesDisabled, config.Paced = true, s.tuning.Job.DisableLeases, s.Scenario
	config.HasRandomOutputs, config.WasInReach = true, s.wasInReach
	violations := slices.Clone(s.errors)
	for _, violation := range checker.Check(s.Index, config) {
		violations = append(violations, violation.Promise+": "+violation.Detail)
	}
	return violations
}

// observeJob requires that a committed outcome never changes, not even in the bytes of its result,
// which the history does not record.
func (n *node) observeJob(status job.Status) {
	id := status.ID.String()
	switch previous := n.durableJobs.Get(id); {
	case !previous.State.IsFinal():
		n.durableJobs.Set(id, job.Status{State: status.State, Output: status.Output})
	case previous.State != status.State || !bytes.Equal(previous.Output, status.Output):
		n.addError("the committed outcome of %s changed from %s to a different %s", id, previous.State, status.State)
	}
}

// checkRecoveredLedger requires that a restart loses nothing that the ledger had shown as durable.
func (n *node) checkRecoveredLedger() {
	for id := range n.durableJobs.All() {
		if status, err := n.handheld.Jobs.Find(id); err == nil {
			n.observeJob(status)
		} else {
			n.addError("%s was durable, but the restarted ledger lacks it", id)
		}
	}
}

func (n *node) addError(format string, arguments ...any) {
	owner := n.machine.shard
	batch := owner.getEvidence()
	batch.errors = append(batch.errors, formatError(owner.getLoadTime(), format, arguments...))
}

func (s *Swarm) addError(format string, arguments ...any) {
	s.errors = append(s.errors, formatError(s.Now(), format, arguments...))
}

func formatError(now time.Duration, format string, arguments ...any) string {
	return fmt.Sprintf("at %v: %s", now, fmt.Sprintf(format, arguments...))
}
