// Package history defines the evidence of a run (client history and drone audit logs), reads and
// writes it as JSON lines, and indexes it by job and by message.
package history

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Kind names a history event.
type Kind string

// The history event kinds.
const (
	JobSubmitted        Kind = "job_submitted"
	JobAccepted         Kind = "job_accepted"
	JobFinished         Kind = "job_finished"
	MessageSubmitted    Kind = "message_submitted"
	MessageRejected     Kind = "message_rejected"
	MessageAcknowledged Kind = "message_acknowledged"
	MessageDelivered    Kind = "message_delivered"
	AttachmentStored    Kind = "attachment_stored"
	AttachmentOpened    Kind = "attachment_opened"
	AttachmentReceived  Kind = "attachment_received"
	Fault               Kind = "fault"
)

// Micros is a time since the start of load, or a duration, in microseconds.
type Micros int64

// Second is one second in Micros.
const Second Micros = 1_000_000

// ToMicros converts a duration.
func ToMicros(duration time.Duration) Micros { return Micros(duration.Microseconds()) }

// Duration is the inverse of ToMicros.
func (m Micros) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Event is one line of a history file. Kind determines which fields are set.
type Event struct {
	Kind     Kind        `json:"event"`
	Handheld mesh.NodeID `json:"handheld,omitempty"`
	Time     Micros      `json:"time_us"`

	Job         string    `json:"job,omitempty"`
	Group       string    `json:"group,omitempty"`
	SizeBytes   int       `json:"size_bytes,omitempty"`
	UploadBytes int       `json:"upload_bytes,omitempty"` // 0 if the job was refused before it reached the ledger
	InputDigest string    `json:"input_digest,omitempty"` // of the upload, as in audit.Event
	DeadlineMS  int64     `json:"deadline_ms,omitempty"`
	AllowLate   bool      `json:"allow_late,omitempty"`
	ImageSeed   uint64    `json:"image_seed,omitempty,string"` // regenerates the job's input
	Status      job.State `json:"status,omitempty"`
	Reason      *string   `json:"reason,omitempty"`
	Correct     *bool     `json:"correct,omitempty"` // of a job's result, or of the result that a survivor report summarizes
	// Report marks a submission that asks for a survivor report, and an outcome that warrants one. The
	// message_submitted of that report names the Job, and its message_delivered at a command post has Report too.
	Report  bool     `json:"report,omitempty"`
	Details *Details `json:"details,omitempty"`

	Message    string        `json:"message,omitempty"`
	Recipients []mesh.NodeID `json:"recipients,omitempty"`
	Sender     mesh.NodeID   `json:"sender,omitempty"`
	Digest     string        `json:"digest,omitempty"` // of a message's body, or of a job's outcome
	Urgent     *bool         `json:"urgent,omitempty"`
	Mayday     bool          `json:"mayday,omitempty"`
	Cursor     uint64        `json:"cursor,omitempty"`    // index of a delivered message in the inbox
	Flag       string        `json:"flag,omitempty"`      // of a delivery beside the ordered list
	WasEarly   bool          `json:"was_early,omitempty"` // of the delivery with which an early one joins the list
	RepeatOf   string        `json:"repeat_of,omitempty"` // the mayday that a delivery beside the list repeats

	MayBeRepeat bool `json:"maybe_repeat,omitempty"` // of a delivery that a lost disk may have had

	Attachment string `json:"attachment,omitempty"`
	// Attachments holds the thumbnail and the crops of a submitted report. Its SizeBytes includes them.
	Attachments []string `json:"attachments,omitempty"`

	Drones    []mesh.NodeID `json:"drones,omitzero"`
	FaultKind string        `json:"kind,omitempty"`
	Disk      string        `json:"disk,omitempty"`
	GrayFault string        `json:"fault,omitempty"`
	Handhelds []mesh.NodeID `json:"handhelds,omitempty"` // the handhelds that a fault hit
	For       Micros        `json:"for_us,omitempty"`    // duration of a temporary fault
}

// Details holds the requester's account of a finished job. Stage times count from the call to Submit.
type Details struct {
	Ingress        mesh.NodeID `json:"ingress,omitempty"`
	Holder         mesh.NodeID `json:"holder,omitempty"`
	Standby        mesh.NodeID `json:"standby,omitempty"`
	Attempts       int         `json:"attempts,omitempty"`
	FencedResults  int         `json:"fenced_results,omitempty"`
	Placed         Micros      `json:"placed_us,omitempty"`
	Uploaded       Micros      `json:"uploaded_us,omitempty"`
	Accepted       Micros      `json:"accepted_us,omitempty"`
	ResultReceived Micros      `json:"result_received_us,omitempty"`
	Committed      Micros      `json:"committed_us,omitempty"`
	Queued         Micros      `json:"queued_us,omitempty"`
	Executed       Micros      `json:"executed_us,omitempty"`
}

// GetDetails extracts the Details of status.
func GetDetails(status job.Status) *Details {
	timing := status.Timing
	return &Details{
		Ingress: status.Placement.Ingress, Holder: status.Placement.Holder, Standby: status.Placement.Standby,
		Attempts: status.Attempts, FencedResults: status.FencedResults,
		Placed: ToMicros(timing.Placed), Uploaded: ToMicros(timing.Uploaded), Accepted: ToMicros(timing.Accepted),
		ResultReceived: ToMicros(timing.ResultReceived), Committed: ToMicros(timing.Committed),
		Queued: ToMicros(timing.Queued), Executed: ToMicros(timing.Executed),
	}
}

// The fault kinds and disk states that the checker and the report interpret. Any other fault kind is
// kept, and counts as hitting its Drones.
const (
	FaultKill             = "kill"
	FaultPause            = "pause"
	FaultDrain            = "drain"
	FaultRestart          = "restart"
	FaultLinkStorm        = "link_storm"
	FaultKillHandhelds    = "kill_handhelds"    // Handhelds are down until FaultRestartHandhelds
	FaultRestartHandhelds = "restart_handhelds" // Disk is their disk's state

	DiskSame  = "same"
	DiskEmpty = "empty"
	DiskStale = "stale"
)

// AuditRecord is one line of a drone's audit log.
type AuditRecord struct {
	audit.Event
	Drone mesh.NodeID `json:"drone"`
	Time  Micros      `json:"time_us"`
}
