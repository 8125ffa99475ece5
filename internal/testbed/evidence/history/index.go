package history

import (
	"cmp"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// Never is the time of something that did not happen, and the latency of an infinitely late item.
const Never Micros = math.MaxInt64

// Job is everything that is recorded about one job.
type Job struct {
	ID        string
	Submitted *Event  // nil if only other events name the job
	Accepted  *Event  // the first job_accepted
	Outcomes  []Event // every job_finished; a correct run has one
	Audit     []AuditRecord
}

// GetOutcome returns the first final outcome, or nil.
func (j *Job) GetOutcome() *Event {
	if len(j.Outcomes) == 0 {
		return nil
	}
	return &j.Outcomes[0]
}

// GetFinishTime returns the time of the first final outcome, or Never.
func (j *Job) GetFinishTime() Micros {
	if outcome := j.GetOutcome(); outcome != nil {
		return outcome.Time
	}
	return Never
}

// IsWrongResult reports whether e is the outcome of a job that succeeded with a result that does not match its image.
func (e *Event) IsWrongResult() bool {
	return e.Status == job.Succeeded && (e.Correct == nil || !*e.Correct)
}

// GetLatency returns the time from the scheduled submission to the result, or Never if the job did
// not succeed or its result is wrong.
func (j *Job) GetLatency() Micros {
	if outcome := j.GetOutcome(); outcome != nil && outcome.Status == job.Succeeded && !outcome.IsWrongResult() {
		return outcome.Time - j.Submitted.Time
	}
	return Never
}

// GetDeadline returns the job's deadline as a duration from its submission.
func (j *Job) GetDeadline() Micros { return Micros(j.Submitted.DeadlineMS * 1000) }

// Copy is a drone's record that it synced an item.
type Copy struct {
	Drone mesh.NodeID
	Time  Micros
	// ReleasedAt is when the drone deleted its copy of a message, or Never.
	ReleasedAt Micros
}

// Message is everything that is recorded about one message.
type Message struct {
	ID             string
	Sender         mesh.NodeID   // zero if only other events name the message
	ReportedJob    string        // set for a survivor report
	Attachments    []*Attachment // of a survivor report: the thumbnail, then the crops
	SizeBytes      int           // of a survivor report with its attachments
	IsWrongReport  bool          // a survivor report that summarizes a wrong result
	Urgent         bool
	IsMayday       bool
	Recipients     []mesh.NodeID
	Digest         string
	SendOrder      int // increases in each sender's send order
	SubmittedAt    Micros
	AcknowledgedAt Micros // Never if unacknowledged
	Rejection      *Event // set if the sender rejected it after its submission
	Drones         []mesh.NodeID
	Copies         []Copy
	Deliveries     []*Delivery

	// latestByRecipient indexes Deliveries once there are more than maxScannedDeliveries.
	latestByRecipient map[mesh.NodeID]*Delivery
}

// maxScannedDeliveries keeps the checker linear in the deliveries of a message to all hands.
const maxScannedDeliveries = 16

func (m *Message) findLatestDelivery(recipient mesh.NodeID) *Delivery {
	if m.latestByRecipient != nil {
		return m.latestByRecipient[recipient]
	}
	for _, delivery := range slices.Backward(m.Deliveries) {
		if delivery.Recipient == recipient {
			return delivery
		}
	}
	return nil
}

func (m *Message) addDelivery(delivery *Delivery) {
	delivery.Previous = m.findLatestDelivery(delivery.Recipient)
	m.Deliveries = append(m.Deliveries, delivery)
	if m.latestByRecipient != nil {
		m.latestByRecipient[delivery.Recipient] = delivery
	} else if len(m.Deliveries) > maxScannedDeliveries {
		m.latestByRecipient = map[mesh.NodeID]*Delivery{}
		for _, earlier := range m.Deliveries {
			m.latestByRecipient[earlier.Recipient] = earlier
		}
	}
}

// GetDeliveryTime returns when the message first reached the inbox of recipient, or Never.
func (m *Message) GetDeliveryTime(recipient mesh.NodeID) Micros {
	deliveredAt := Never
	for delivery := m.findLatestDelivery(recipient); delivery != nil; delivery = delivery.Previous {
		deliveredAt = delivery.Time
	}
	return deliveredAt
}

// GetLatency returns the time from the scheduled send until the last recipient had the message, or Never.
func (m *Message) GetLatency() Micros {
	latest := m.SubmittedAt
	for _, recipient := range m.Recipients {
		latest = max(latest, m.GetDeliveryTime(recipient))
	}
	if latest == Never {
		return Never
	}
	return latest - m.SubmittedAt
}

// Delivery is one entry of a recipient's inbox.
type Delivery struct {
	Message           *Message
	Previous          *Delivery // the latest earlier delivery of Message to Recipient, or nil
	Recipient, Sender mesh.NodeID
	Digest            string
	Time              Micros
	IsFinding         bool // a survivor report at a command post
	WasEarly          bool
	MayBeRepeat       bool
	Flag              string
}

// Attachment is everything that is recorded about one attachment. A time is Never without its event.
type Attachment struct {
	ID                   string
	StoredAt             Micros
	OpenedAt, ReceivedAt Micros // the first at a command post
}

// Index groups a run's evidence by job and by message. The events of one handheld, and the audit
// records of one drone, must be added in their recorded order; sources may interleave in any way.
type Index struct {
	Jobs       []*Job      // in order of first mention
	Messages   []*Message  // in order of first mention
	Deliveries []*Delivery // the deliveries of one recipient are in inbox order
	Repeats    []Event     // the deliveries that have Event.RepeatOf, which are not among Deliveries
	Rejections []Event
	Faults     []Event       // in time order
	Exclusions []AuditRecord // of drones that have found themselves faulty
	// Malformed holds the events of unknown kind, those without a required field, and second
	// submissions of one ID.
	Malformed []Event

	jobByID        map[string]*Job
	messageByID    map[string]*Message
	attachmentByID map[string]*Attachment
	unclaimed      map[string][]AuditRecord // by item that no history event has named yet
	messageCount   int
}

// NewIndex returns an empty index.
func NewIndex() *Index {
	return &Index{jobByID: map[string]*Job{}, messageByID: map[string]*Message{}, attachmentByID: map[string]*Attachment{}, unclaimed: map[string][]AuditRecord{}}
}

// Add indexes a history event.
func (x *Index) Add(event Event) {
	if !x.addWellFormed(event) {
		x.Malformed = append(x.Malformed, event)
	}
}

func (x *Index) addWellFormed(event Event) bool {
	if event.Kind == Fault {
		index, _ := slices.BinarySearchFunc(x.Faults, event.Time+1, func(fault Event, at Micros) int { return cmp.Compare(fault.Time, at) })
		x.Faults = slices.Insert(x.Faults, index, event)
		return true
	}
	if !event.Handheld.IsHandheld() {
		return false
	}
	if event.Kind == MessageDelivered && event.RepeatOf != "" {
		x.Repeats = append(x.Repeats, event)
		return true
	}
	switch event.Kind {
	case JobSubmitted, JobAccepted, JobFinished:
		return event.Job != "" && x.addJobEvent(event)
	case MessageSubmitted, MessageAcknowledged, MessageDelivered:
		return event.Message != "" && x.addMessageEvent(event)
	case AttachmentStored, AttachmentOpened, AttachmentReceived:
		x.addAttachmentEvent(event)
		return event.Attachment != ""
	case MessageRejected:
		if event.Message != "" {
			return x.addMessageEvent(event)
		}
		x.Rejections = append(x.Rejections, event)
		return true
	}
	return false
}

func (x *Index) addJobEvent(event Event) bool {
	record := x.jobByID[event.Job]
	if record == nil {
		record = &Job{ID: event.Job, Audit: x.claimAuditRecords(event.Job)}
		x.jobByID[event.Job] = record
		x.Jobs = append(x.Jobs, record)
	}
	switch {
	case event.Kind == JobSubmitted && record.Submitted == nil:
		record.Submitted = &event
	case event.Kind == JobAccepted:
		record.Accepted = cmp.Or(record.Accepted, &event)
	case event.Kind == JobFinished && event.Status.IsFinal():
		record.Outcomes = append(record.Outcomes, event)
	default:
		return false
	}
	return true
}

func (x *Index) addMessageEvent(event Event) bool {
	record := x.messageByID[event.Message]
	if record == nil {
		record = &Message{ID: event.Message, AcknowledgedAt: Never}
		for _, unclaimed := range x.claimAuditRecords(event.Message) {
			record.addAudit(unclaimed)
		}
		x.messageByID[event.Message] = record
		x.Messages = append(x.Messages, record)
	}
	switch event.Kind {
	case MessageSubmitted:
		if record.Sender != 0 || len(event.Recipients) == 0 {
			return false
		}
		x.messageCount++
		record.ReportedJob, record.SizeBytes, record.IsMayday = event.Job, event.SizeBytes, event.Mayday
		record.IsWrongReport = event.Correct != nil && !*event.Correct
		for _, id := range event.Attachments {
			record.Attachments = append(record.Attachments, x.getAttachment(id))
		}
		record.Sender, record.Recipients, record.Digest = event.Handheld, event.Recipients, event.Digest
		record.Urgent, record.SubmittedAt, record.SendOrder = event.Urgent != nil && *event.Urgent, event.Time, x.messageCount
	case MessageRejected:
		record.Rejection = new(event)
	case MessageAcknowledged:
		if record.AcknowledgedAt == Never {
			record.AcknowledgedAt, record.Drones = event.Time, event.Drones
		}
	default:
		delivery := &Delivery{Message: record, Recipient: event.Handheld, Sender: event.Sender, Digest: event.Digest, Time: event.Time, IsFinding: event.Report,
			Flag: event.Flag, WasEarly: event.WasEarly, MayBeRepeat: event.MayBeRepeat}
		record.addDelivery(delivery)
		x.Deliveries = append(x.Deliveries, delivery)
	}
	return true
}

// FindMessage returns nil if no event names the message id.
func (x *Index) FindMessage(id string) *Message { return x.messageByID[id] }

func (x *Index) getAttachment(id string) *Attachment {
	if x.attachmentByID[id] == nil {
		x.attachmentByID[id] = &Attachment{ID: id, StoredAt: Never, OpenedAt: Never, ReceivedAt: Never}
	}
	return x.attachmentByID[id]
}

func (x *Index) addAttachmentEvent(event Event) {
	switch record := x.getAttachment(event.Attachment); event.Kind {
	case AttachmentStored:
		record.StoredAt = min(record.StoredAt, event.Time)
	case AttachmentOpened:
		record.OpenedAt = min(record.OpenedAt, event.Time)
	default:
		record.ReceivedAt = min(record.ReceivedAt, event.Time)
	}
}

// AddAudit indexes a drone's audit record.
func (x *Index) AddAudit(record AuditRecord) {
	if record.Kind == audit.Excluded {
		x.Exclusions = append(x.Exclusions, record)
	} else if message := x.messageByID[record.Item]; message != nil {
		message.addAudit(record)
	} else if audited := x.jobByID[record.Item]; audited != nil {
		audited.Audit = append(audited.Audit, record)
	} else {
		x.unclaimed[record.Item] = append(x.unclaimed[record.Item], record)
	}
}

func (m *Message) addAudit(record AuditRecord) {
	switch record.Kind {
	case audit.Synced:
		m.Copies = append(m.Copies, Copy{record.Drone, record.Time, Never})
	case audit.Released:
		for index := range m.Copies {
			if stored := &m.Copies[index]; stored.Drone == record.Drone {
				stored.ReleasedAt = min(stored.ReleasedAt, record.Time)
			}
		}
	}
}

func (x *Index) claimAuditRecords(item string) []AuditRecord {
	records := x.unclaimed[item]
	delete(x.unclaimed, item)
	return records
}
