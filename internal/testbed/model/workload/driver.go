package workload

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

// Client is the entry of one handheld, on its event loop.
type Client interface {
	GetContact() roster.Contact
	GetOpenCount() int
	GetRoster() *roster.Roster
	StartFetch(attachment.Reference, time.Duration)
	StartJob(service.JobRequest) (job.Status, error)
	StartMessage(message.Request) (message.Status, error)
}

// NewClient returns the Client of handheld.
func NewClient(handheld *service.Handheld) Client {
	return struct {
		*service.Handheld
		*service.Submitter
		*service.Outbox
		*service.AttachmentStore
	}{handheld, handheld.Submitter, handheld.Outbox, handheld.Attachments}
}

// DriverConfig configures a Driver.
type DriverConfig struct {
	Handheld mesh.NodeID
	Plan     *Plan
	Inputs   Inputs
	Imaging  *service.Imaging     // that of the handheld's service
	Now      func() time.Duration // time since the start of load, unaffected by clock faults; safe on any goroutine
	// Record receives each history event. The history neither loses nor invents evidence in a crash
	// if the recorded events outlive the process by the time that the handheld next transmits or
	// writes to its disk. With nil, the driver only offers load and keeps no state.
	Record func(history.Event)
}

// trackedJob is what the history says about a job of this handheld.
type trackedJob struct {
	seed          uint64
	sizeBytes     int
	isAccepted    bool
	asksForReport bool
	refusedAt     *atomic.Pointer[time.Duration] // see offeredJob
	outcomeDigest *string                        // nil until the job has finished
	// finishedInStart is the value of Driver.startCount when the outcome was recorded.
	finishedInStart int
	// unseenRefusal is a committed refusal that a waiting client does not have yet; see runJobClient.
	unseenRefusal   *job.Status
	isClientWaiting bool
}

// Driver offers the load of one handheld and records its history. All methods run on the event loop.
type Driver struct {
	DriverConfig
	// Schedule is set by Start.
	Schedule *Schedule

	client         Client
	runtime        Runtime
	preparingCount int
	startCount     int
	jobs           ordered.Map[string, *trackedJob]
	unacknowledged ordered.Map[string, struct{}]
	automaticIDs   ordered.Map[string, struct{}] // of the recorded reports and notices, which a restarted handheld may name again
	inboxCursor    uint64
	isCommandPost  bool
	nextOpenAt     time.Duration
}

// NewDriver returns a driver that offers nothing until Start.
func NewDriver(config DriverConfig) *Driver { return &Driver{DriverConfig: config} }

// Restore updates the driver's state with an event that an earlier process recorded for this handheld.
func (d *Driver) Restore(event history.Event) {
	tracked := d.jobs.Get(event.Job)
	switch {
	case event.Kind == history.JobSubmitted:
		d.jobs.Set(event.Job, &trackedJob{seed: event.ImageSeed, sizeBytes: event.SizeBytes, asksForReport: event.Report})
	case event.Kind == history.JobAccepted && tracked != nil:
		tracked.isAccepted = true
	case event.Kind == history.JobFinished && tracked != nil:
		tracked.outcomeDigest = new(event.Digest)
		tracked.finishedInStart = d.startCount
	case event.Kind == history.MessageSubmitted:
		d.unacknowledged.Set(event.Message, struct{}{})
		if tracked != nil || slices.Equal(event.Recipients, []mesh.NodeID{d.Handheld}) {
			d.automaticIDs.Set(event.Message, struct{}{})
		}
	case event.Kind == history.MessageAcknowledged, event.Kind == history.MessageRejected:
		d.unacknowledged.Delete(event.Message)
	case event.Kind == history.MessageDelivered:
		d.inboxCursor = event.Cursor
	}
}

func (d *Driver) recordEvent(event history.Event, at time.Duration) {
	if d.Record == nil {
		return
	}
	event.Handheld, event.Time = d.Handheld, history.ToMicros(at)
	d.Restore(event)
	d.Record(event)
}

// Ledger is the durable state of a handheld that has just started.
type Ledger struct {
	GetJob     func(id string) (job.Status, error)
	GetMessage func(id string) (message.Status, error)
	ReadInbox  func(after uint64, limit int) []message.Delivery
}

// Start connects the driver to a new incarnation of its handheld, before that one's first tick. It
// records what the previous incarnation committed but did not report, and every outcome that has changed
// since it was recorded. It offers the operations that are scheduled at or after from, even those that are
// already overdue.
func (d *Driver) Start(handheld Client, runtime Runtime, ledger Ledger, from time.Duration) {
	d.runtime, d.preparingCount = runtime, 0
	d.isCommandPost = handheld.GetContact().IsCommandPost
	d.client, d.Schedule = handheld, d.Plan.NewSchedule(d.Handheld, from)
	d.startCount++
	if d.Record == nil {
		return
	}
	for id := range d.jobs.All() {
		if status, err := ledger.GetJob(id); err == nil {
			d.ObserveJob(status)
		}
	}
	for id := range d.unacknowledged.All() {
		status, err := ledger.GetMessage(id)
		if err == nil {
			d.ObserveSent(status)
		}
	}
	for {
		deliveries := ledger.ReadInbox(d.inboxCursor, 1000)
		if len(deliveries) == 0 {
			return
		}
		for _, delivery := range deliveries {
			d.ObserveDelivery(delivery)
		}
	}
}

// Tick offers every operation that is scheduled at or before now, whatever is still outstanding.
func (d *Driver) Tick(now time.Duration) {
	for d.Schedule.GetNextTime() <= now {
		switch operation := d.Schedule.Next(); {
		case operation.IsJob:
			d.submitScheduledJob(operation)
		case operation.IsMayday:
			d.sendMayday(operation)
		default:
			d.sendScheduledMessage(operation)
		}
	}
}

func (d *Driver) sendScheduledMessage(operation Operation) {
	request := message.Request{Content: message.Content{Body: generateBody(operation.Seed, operation.SizeBytes), Urgent: operation.Urgent}}
	switch {
	case len(operation.Team) > 0:
		request.Channel, request.Recipients = "team", operation.Team
	case operation.Recipient == 0:
		request.Channel = message.AllHands
	default:
		request.Recipients = []mesh.NodeID{operation.Recipient}
	}
	d.SendMessage(request, operation.At)
}

// SendMessage offers a message.
func (d *Driver) SendMessage(request message.Request, scheduledAt time.Duration) {
	status, err := d.client.StartMessage(request)
	event := history.Event{Kind: history.MessageRejected, Recipients: request.Recipients, Urgent: new(request.Urgent), Mayday: isMayday(request)}
	if request.Channel == message.AllHands {
		event.Recipients = slices.DeleteFunc(slices.Sorted(slices.Values(d.Plan.ranking)), func(id mesh.NodeID) bool { return id == d.Handheld })
	}
	if err != nil {
		event.Reason = getReason(err)
	} else {
		if event.Mayday { // the handheld adds fields to the body
			request.Body = status.Body
		}
		event.Kind, event.Message, event.Digest = history.MessageSubmitted, status.ID.String(), getDigest(request.Body)
	}
	d.recordEvent(event, scheduledAt)
}

// ObserveJob records a change of a job that the driver submitted, and ignores other jobs. An outcome
// that a later incarnation repeats byte for byte is the same commit, and is not recorded again.
func (d *Driver) ObserveJob(status job.Status) {
	id := status.ID.String()
	tracked := d.jobs.Get(id)
	if tracked == nil {
		return
	}
	if !tracked.isAccepted && (status.State == job.Accepted || status.State != job.Pending && status.Drones[0] != 0) {
		d.recordEvent(history.Event{Kind: history.JobAccepted, Job: id, Drones: slices.Clone(status.Drones[:])}, d.Now())
	}
	if !status.State.IsFinal() {
		return
	}
	if status.State == job.Refused && tracked.isClientWaiting && tracked.unseenRefusal == nil {
		tracked.unseenRefusal = &status
		return
	}
	digest := getDigest(fmt.Appendf(nil, "%s %s %s", status.State, status.Reason, status.Output))
	if earlier := tracked.outcomeDigest; earlier != nil && tracked.finishedInStart != d.startCount {
		// A restart refuses a withdrawn job whose record had reached the disk.
		if *earlier == digest || *earlier == "" && status.State == job.Refused {
			return
		}
	}
	event := history.Event{
		Kind: history.JobFinished, Job: id, Status: status.State, Reason: new(string(status.Reason)), Details: history.GetDetails(status),
		Digest: digest, Report: tracked.asksForReport && d.isReportDue(status),
	}
	if status.State == job.Succeeded {
		event.Correct = new(d.Inputs.Check(tracked.seed, tracked.sizeBytes, status.Output) == nil)
	}
	finishedAt := d.Now()
	if status.State == job.Refused {
		finishedAt = getRefusalTime(tracked.refusedAt, finishedAt)
	}
	tracked.refusedAt = nil
	d.recordEvent(event, finishedAt)
}

// ObserveSent records the acknowledgement of a message that the driver sent, and the submission of a notice.
func (d *Driver) ObserveSent(status message.Status) {
	d.observeNotice(status)
	if status.State == message.Pending || status.State == message.Queued {
		return
	}
	id := status.ID.String()
	if d.unacknowledged.Has(id) && (status.State == message.Stored || status.Drones[0] != 0) {
		d.recordEvent(history.Event{Kind: history.MessageAcknowledged, Message: id, Drones: slices.Clone(status.Drones[:])}, d.Now())
	} else if d.unacknowledged.Has(id) && status.State == message.Rejected {
		d.recordEvent(history.Event{Kind: history.MessageRejected, Message: id, Reason: new(status.Detail)}, d.Now())
	}
	d.unacknowledged.Delete(id)
}

// observeNotice records a message that the handheld writes to its own inbox, such as the notice of a lost message.
func (d *Driver) observeNotice(status message.Status) {
	isNotice := strings.HasPrefix(status.IdempotencyKey, service.AutomaticKeyPrefix) && slices.Equal(status.Recipients, []mesh.NodeID{d.Handheld}) &&
		!strings.HasPrefix(status.ContentType, client.ContentTypeInternalPrefix) && !status.IsRepeat
	if isNotice && !d.automaticIDs.Has(status.ID.String()) {
		d.recordEvent(history.Event{
			Kind: history.MessageSubmitted, Message: status.ID.String(), Recipients: status.Recipients, Digest: getDigest(status.Body), Urgent: new(status.Urgent),
		}, d.Now())
	}
}

// ObserveDelivery records an entry of the handheld's inbox, unless it is an internal message, which no client sends or reads.
func (d *Driver) ObserveDelivery(delivery message.Delivery) {
	if strings.HasPrefix(delivery.ContentType, client.ContentTypeInternalPrefix) {
		d.inboxCursor = delivery.Cursor
		return
	}
	isFinding := d.isCommandPost && delivery.ContentType == client.ContentTypeSurvivor && !delivery.WasEarly
	d.recordEvent(history.Event{
		Kind: history.MessageDelivered, Message: delivery.ID.String(), Sender: delivery.ID.Sender.ID,
		Digest: getDigest(delivery.Body), Cursor: delivery.Cursor, Report: isFinding, Flag: string(delivery.Flag), WasEarly: delivery.WasEarly,
		RepeatOf: getRepeatedID(delivery), MayBeRepeat: delivery.MayBeRepeat,
	}, d.Now())
	if isFinding {
		d.openFinding(delivery)
	}
}

// getReason returns the machine-readable cause of an immediate refusal.
func getReason(err error) *string {
	switch {
	case errors.Is(err, service.ErrOverloaded):
		return new(string(job.ReasonOverloaded))
	case errors.Is(err, job.ErrTooManyJobs):
		return new("too_many_jobs")
	case errors.Is(err, message.ErrOutboxFull):
		return new("outbox_full")
	}
	return new(err.Error())
}

// generateBody returns printable text that is determined by seed.
func generateBody(seed uint64, sizeBytes int) []byte {
	const alphabet = "abcdefghijklmnopqrstuvwxyz      "
	random, body := rand.NewPCG(seed, seed), make([]byte, sizeBytes)
	for index := range body {
		body[index] = alphabet[random.Uint64()%uint64(len(alphabet))]
	}
	return body
}

// getDigest returns the first 64 bits of the SHA-256 of body, in hexadecimal.
func getDigest(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:8])
}
