package job

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// State is a job's position in pending → refused, or pending → accepted → succeeded | failed.
type State string

// The job states.
const (
	Pending   State = "pending"
	Accepted  State = "accepted"
	Succeeded State = "succeeded"
	Failed    State = "failed"
	Refused   State = "refused"
	// Unknown ends a job that was open at a start, if the drones neither send its tombstone nor answer for it.
	Unknown State = "unknown"
)

// IsFinal reports whether the state is a committed outcome.
func (s State) IsFinal() bool { return s == Succeeded || s == Failed || s == Refused || s == Unknown }

// Reason is the machine-readable cause of a refusal or a failure.
type Reason string

// The reasons.
const (
	ReasonNoCoverage      Reason = "no_coverage"       // no drone answered
	ReasonNoStandby       Reason = "no_standby"        // no drone in range has a neighbor for the second copy
	ReasonOverloaded      Reason = "overloaded"        // no drone can finish before the deadline
	ReasonUnstablePath    Reason = "unstable_path"     // no path is likely to outlast the job
	ReasonUnknownKind     Reason = "unknown_kind"      // no drone in reach offers the kind
	ReasonStoreFull       Reason = "store_full"        // no drone in reach can store the input
	ReasonOutdated        Reason = "outdated"          // see mesh.Versions.IsOutdated
	ReasonUploadTimeout   Reason = "upload_timeout"    // the input did not reach two drones in time
	ReasonDeadline        Reason = "deadline_exceeded" // no result arrived before the deadline
	ReasonExecutionFailed Reason = "execution_failed"  // the job kind reported an error
	ReasonExecutorCrashed Reason = "executor_crashed"  // its executions crashed repeatedly
	ReasonOutcomeUnknown  Reason = "outcome_unknown"   // see Unknown
	// ReasonRestarted refuses a job that was pending at a start. It names no cause, because a client may have seen a
	// refusal that this disk lacks, and any stored cause could contradict that one.
	ReasonRestarted Reason = "restarted"
)

var reasonDetails = map[Reason]string{
	ReasonNoCoverage:      "no drone is in radio range",
	ReasonNoStandby:       "no drone in range has a neighbor that can keep the second copy",
	ReasonOverloaded:      "no drone in reach can finish the job before its deadline",
	ReasonUnstablePath:    "every link to a drone is likely to break before the job finishes",
	ReasonUnknownKind:     "no drone in reach offers this job kind",
	ReasonStoreFull:       "no drone in reach can store the input",
	ReasonOutdated:        "this handheld needs an upgrade before the swarm can scan for it",
	ReasonUploadTimeout:   "the input did not reach two drones in time",
	ReasonRestarted:       "the handheld restarted before the job was accepted",
	ReasonDeadline:        "no result arrived before the deadline",
	ReasonExecutorCrashed: "the job repeatedly crashed its executor or its drone",
}

// Placement explains where a job was sent.
type Placement struct {
	Ingress, Holder, Standby mesh.NodeID
	PredictedFinish          time.Duration // from submission
	PathSurvival             float64       // probability that the path outlasts the job
}

// Timing holds the time from submission to each stage, or zero for a stage that was not reached.
type Timing struct {
	Placed, Uploaded, Accepted, ResultReceived, Committed time.Duration
	// Queued and Executed are the holder's measurements of the time from a complete input to the result:
	// the wait for the processor, and the execution that did not overlap the upload.
	Queued, Executed time.Duration
}

// Status is a snapshot of a job in the requester's ledger.
type Status struct {
	ID             ID
	IdempotencyKey string
	Kind           string
	SizeBytes      int
	Deadline       time.Duration
	AllowLate      bool
	Urgent         bool
	SubmittedAt    time.Time
	State          State
	Drones         [2]mesh.NodeID // the drones that synced the input; set from Accepted on
	HasThirdCopy   bool           // a distant drone has synced the input or the result too
	Placement      Placement
	Attempts       int
	FencedResults  int  // results that the ledger rejected because of a stale token
	Late           bool // the deadline passed before the outcome
	Output         []byte
	Reason         Reason
	Detail         string
	RetryAfter     time.Duration // set on a refusal
	Timing         Timing
	Annotation     []byte
	// IsRecovering reports that the job was open at a restart, and that the handheld is asking the drones
	// whether it has an outcome already. State may be out of date.
	IsRecovering bool
	// IsOverdue reports that the deadline has passed, and that the outcome waits for the drones or for the disk.
	IsOverdue bool
	// Ticket is set while the job may still be refused for lack of time.
	Ticket *Ticket
	// isRefusalPostponed reports that a restarted handheld is still asking for the outcome of a job that it would refuse.
	isRefusalPostponed bool
}

// IsLocal reports whether the requester has executed the job itself; see Request.Local.
func (s *Status) IsLocal() bool {
	return s.Placement.Holder == s.ID.Requester.ID && s.Placement.Holder != 0
}
