package message

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/courier"
	"github.com/vuhara/swarmnet/internal/store"
)

// EndpointConfig holds the dependencies of an Endpoint.
type EndpointConfig struct {
	Environment *mesh.Environment
	Network     Network
	Keyring     *identity.Keyring
	Store       store.Store
	Tuning      Tuning
	// PriorityContentType selects the messages that rank between the urgent and the ordinary ones. Empty selects none.
	PriorityContentType string
	// MayLackGroupKey, if not nil, reports whether the recipients may never get the key that seals a message to all hands now.
	MayLackGroupKey func() bool
	// FindOriginal returns the mayday or cancellation that the body of a repeat or a copy names. If it is nil, no entry has IsSuperseded.
	FindOriginal func(body []byte) (ID, bool)
}

// Endpoint is a handheld's outbox and inbox. All methods and observers run on the event loop.
//
// A message is synced to the sender's disk before it is transmitted, and to the recipient's disk
// before it is shown or a receipt is sent.
type Endpoint struct {
	port     *port
	outbox   *outbox
	inbox    *inbox
	sender   *sender
	receiver *receiver

	reclaimedAt time.Duration
}

// NewEndpoint recovers the outbox and the inbox from config.Store and registers with config.Network.
func NewEndpoint(config EndpointConfig) (*Endpoint, error) {
	if err := config.Tuning.Validate(); err != nil {
		return nil, err
	}
	tuning := config.Tuning.applyDefaults()
	p := newPort(config.Environment, config.Network, config.Keyring)
	p.mayLackGroupKey = config.MayLackGroupKey
	if err := migrateEndpoint(config.Store); err != nil {
		return nil, err
	}
	origin := loadDiskOrigin(p, config.Store)
	sent, outboxErr := loadOutbox(p, config.Store, tuning)
	received, inboxErr := loadInbox(p, config.Store, tuning)
	if err := errors.Join(outboxErr, inboxErr); err != nil {
		return nil, err
	}
	sent.lineage, received.findOriginal = origin.lineage, config.FindOriginal
	e := &Endpoint{port: p, outbox: sent, inbox: received, sender: newSender(p, sent, received), receiver: newReceiver(p, received), reclaimedAt: p.Clock.Now()}
	p.log = allhands.NewEndpoint(allhands.EndpointConfig{Environment: config.Environment, Network: config.Network, Inbox: e.receiver, Outbox: e.sender})
	p.courier = courier.NewEndpoint(courier.Config{Environment: config.Environment, Network: config.Network, Keyring: config.Keyring, Store: config.Store, Messages: (*courierMessages)(e)})
	e.sender.priorityContentType = config.PriorityContentType
	e.sender.startRecovered()
	config.Network.Handle(mesh.ProtocolAllHands, func(origin mesh.Peer, payload []byte) {
		if !e.isRevoked() {
			p.log.HandleDatagram(origin, payload)
		}
	})
	e.receiver.loadDiskLoss(origin)
	config.Network.Handle(mesh.ProtocolMessage, e.handleDatagram)
	config.Network.Handle(mesh.ProtocolDelivery, p.acceptOnly(kindDeliver, e.handleDatagram))
	return e, nil
}

// Tick runs due transmissions and retries.
func (e *Endpoint) Tick() {
	e.port.adoptCongestion()
	if e.port.pollRevocations() {
		if e.isRevoked() {
			e.port.SetFault("revoked", ErrRevoked.Error())
			e.sender.handleOwnRevocation()
		}
		e.sender.abandonBacklogs()
		e.sender.dispatcher.abandonRevoked()
		e.port.log.PollAll()
	}
	if now := e.port.Clock.Now(); now-e.reclaimedAt >= reclaimInterval {
		e.reclaimedAt = now
		e.outbox.deleteOldest()
		e.inbox.reclaimSpace(e.receiver.arrivals.arrivalCount > 0)
		e.receiver.arrivals.expireArrivals(now)
		e.receiver.retryBuffered()
		e.receiver.repeatBlockedMaydays()
		e.receiver.advanceBlockedTimes(reclaimInterval)
	}
	e.receiver.saveDiskLoss()
	e.sender.runs.announceRun()
	e.sender.deliverDirectly()
	e.port.timers.Tick()
	e.port.log.Tick()
	e.port.courier.Tick()
}

func (e *Endpoint) isRevoked() bool { return e.port.keyring.IsRevoked(e.port.Self.ID) }

// Send returns at once with a Pending message, or with the existing message of request.IdempotencyKey.
// It fails with ErrInvalidRequest, ErrKeyConflict, ErrOutboxFull, ErrRevoked, ErrRecipientRevoked or store.ErrUnreadable.
func (e *Endpoint) Send(request Request) (Status, error) {
	request, err := normalizeRequest(request)
	if err != nil {
		return Status{}, err
	}
	switch existing, err := e.outbox.findByKey(request.IdempotencyKey); {
	case err != nil && (!request.MayDuplicate || !errors.Is(err, store.ErrUnreadable)):
		return Status{}, err
	case existing != nil && !isSameRequest(existing.Request, request):
		return Status{}, ErrKeyConflict
	case existing != nil:
		return e.outbox.getStatus(existing), nil
	case e.isRevoked():
		return Status{}, ErrRevoked
	}
	recipients, err := resolveRecipients(request, e.port.keyring)
	if err != nil {
		return Status{}, err
	}
	m, err := e.outbox.addMessage(request, recipients, e.sender.handleWritten)
	if err != nil {
		return Status{}, err
	}
	return e.outbox.getStatus(m), nil
}

// ReadStatus returns the status of a message of this handheld, or an error of store.Store.Get.
func (e *Endpoint) ReadStatus(id string) (Status, error) {
	parsed, _ := ParseID(id) // no message has the zero ID
	m, err := e.outbox.findMessage(parsed.Sequence)
	if err != nil || m.id != parsed {
		return Status{}, cmp.Or(err, store.ErrNotFound)
	}
	status := e.outbox.getStatus(m)
	if status.State == Queued {
		status.Carriers = e.port.courier.ListCarriers(courier.ID(m.id))
	}
	return status, nil
}

// GetByKey returns the status of the message with an idempotency key, if it is readable. Only Send tells
// an unused key from a failed read.
func (e *Endpoint) GetByKey(key string) (Status, bool) {
	if m, _ := e.outbox.findByKey(key); m != nil {
		return e.outbox.getStatus(m), true
	}
	return Status{}, false
}

// SelectSent returns the messages whose ID.Sequence is below sequence, newest first. The iterator reads the
// disk and may run on any goroutine. A status that is not final may be outdated; ReadStatus has the present one.
func (e *Endpoint) SelectSent(sequence uint64) iter.Seq2[Status, error] {
	return e.outbox.selectSent(sequence)
}

// GetOpenCount returns the number of messages that are not yet Delivered or Rejected. A backlog counts as one.
func (e *Endpoint) GetOpenCount() int {
	count := e.outbox.open.Len() + e.outbox.finished.Len()
	for _, queue := range e.outbox.backlogs.All() {
		if queue.isActive() && !e.port.keyring.IsRevoked(queue.recipient) || queue.isWriting {
			count++
		}
	}
	return count
}

// SetNoticeBuilder sets the source of the notices about revoked recipients. It must precede the first Tick.
func (e *Endpoint) SetNoticeBuilder(buildNotice NoticeBuilder) { e.sender.buildNotice = buildNotice }

// SetLossNoticeBuilder is SetNoticeBuilder for the messages that neither this handheld nor any drone in their recipient's reach still has.
func (e *Endpoint) SetLossNoticeBuilder(buildNotice NoticeBuilder) {
	e.sender.buildLossNotice = buildNotice
}

// SetRepeatBuilder sets the source of the repeats of the messages that an earlier run queued or another handheld sent.
// It must precede the first Tick.
func (e *Endpoint) SetRepeatBuilder(buildBody RepeatBuilder) {
	e.sender.buildRepeatBody, e.receiver.buildRepeatBody = buildBody, buildBody
}

// Observe adds an observer that is called once for each state after Pending, in order, when that is synced.
func (e *Endpoint) Observe(observer func(Status)) {
	e.outbox.observers = append(e.outbox.observers, observer)
}

// ObserveInbox adds an observer that is called once for each new inbox entry, in order, after its sync.
// An entry that was synced just before a crash is available only from ReadInbox.
func (e *Endpoint) ObserveInbox(observer func(Delivery)) {
	e.inbox.observers = append(e.inbox.observers, observer)
}

// SelectInbox returns the synced entries from the cursor start on, inclusively. The iterator reads the disk
// and may run once, on any goroutine. In place of lost entries it yields store.ErrCorrupt with the Cursor
// of the last of them, and continues. Any other error ends it early.
func (e *Endpoint) SelectInbox(start uint64, isDescending bool) iter.Seq2[Delivery, error] {
	return e.inbox.selectEntries(start, isDescending)
}

// ReadInbox returns up to limit intact entries whose Cursor is above after, in order. It stops at a failed read.
func (e *Endpoint) ReadInbox(after uint64, limit int) (deliveries []Delivery) {
	for delivery, err := range e.SelectInbox(min(after, math.MaxUint64-1)+1, false) {
		if len(deliveries) == limit {
			break
		}
		if err == nil {
			deliveries = append(deliveries, delivery)
		}
	}
	return deliveries
}

// ResolveCursor returns the cursor after which a reader continues that has had the entries up to after.
// hasGap reports that after does not continue this inbox: entries were deleted, or it comes from a disk
// that the handheld no longer has.
func (e *Endpoint) ResolveCursor(reader string, after uint64) (cursor uint64, hasGap bool) {
	return e.inbox.resolveCursor(reader, after)
}

// IsCursorIssued reports whether cursor belongs to this disk, even if entries after it are deleted. Only such a cursor may be acknowledged.
func (e *Endpoint) IsCursorIssued(cursor uint64) bool { return e.inbox.isIssued(cursor) }

// SetReaders sets the function that names the readers of an entry, and is called again whenever its results
// change. A full inbox deletes an entry once all of them have acknowledged it. The default is one reader, "".
func (e *Endpoint) SetReaders(listReaders func(Delivery) []string) {
	e.inbox.listReaders = listReaders
	e.inbox.scannedCursor, e.inbox.frontierCursor, e.inbox.purgedCursor = 0, 0, 0
}

// Acknowledge records that reader has had its entries up to cursor. A reader from NameReader acknowledges for its person too.
// It ignores a cursor beyond the newest entry. A crash may undo it, so it is for a reader that recognizes repeated entries.
func (e *Endpoint) Acknowledge(reader string, cursor uint64) {
	e.inbox.acknowledgeCursor(reader, cursor)
	e.receiver.retryBuffered()
}

// AcknowledgeDurably is Acknowledge for a client. It takes effect when it is synced, and then calls done. After an error nothing has changed.
func (e *Endpoint) AcknowledgeDurably(reader string, cursor uint64, done func(error)) {
	e.inbox.acknowledgeDurably(reader, cursor, func(err error) {
		e.receiver.retryBuffered()
		done(err)
	})
}

// GetReadCursor returns the highest cursor that reader has acknowledged, or 0.
func (e *Endpoint) GetReadCursor(reader string) uint64 { return e.inbox.readCursors[reader] }

// GetInboxRange returns the highest cursor that retention has deleted and the newest cursor. Each is 0
// if there is none.
func (e *Endpoint) GetInboxRange() (evicted, last uint64) {
	return e.inbox.evictedCursor, e.inbox.lastCursor
}

func (e *Endpoint) handleDatagram(origin mesh.Peer, payload []byte) {
	if e.isRevoked() {
		return
	}
	reader := wire.NewReader(payload)
	switch kind := reader.Byte(); kind {
	case kindDeliver:
		if e.receiver.handleDelivery(replyTarget{id: origin.ID}, reader) != nil {
			reader.Fail()
		}
	case kindThirdCopy:
		if id := readID(reader); reader.Err() == nil {
			e.sender.handleThirdCopy(origin.ID, id)
		}
	case kindProgress:
		e.sender.handleProgress(origin.ID, readReport(reader))
	case kindWait:
		if id, grant, timeout := readID(reader), readCreditGrant(reader), readFeedbackTimeout(reader); reader.Err() == nil {
			e.port.adoptFeedbackTimeout(origin.ID, timeout)
			e.sender.handleWait(origin.ID, id, grant)
		}
	case kindRefusal:
		id, cause := readID(reader), reader.Text()
		if reader.Err() == nil {
			e.sender.handleRefusal(origin.ID, id, cause)
		}
	case kindReceipt:
		receipts, _ := readReceipts(reader, origin.ID)
		e.sender.dispatcher.handleReply(origin.ID, receipts)
	case kindReply:
		replies := readSummaries(reader)
		e.receiver.handleInquiryAnswers(origin.ID, replies)
		e.receiver.skipLostPredecessors(origin.ID, replies)
		replies = e.sender.dispatcher.handleReply(origin.ID, replies)
		e.sender.answerInquiries(origin.ID, replies)
		e.receiver.handleMarks(origin.ID, replies)
		e.sender.recordHolder(origin.ID, replies)
		e.sender.handleVerdicts(origin.ID, replies)
	case kindRun:
		if shown := reader.Run(); origin.ID.IsDrone() && reader.Err() == nil {
			e.port.RaiseRun(shown)
		}
	case kindDirectoryReply:
		e.sender.handleDirectoryReply(origin.ID, readRanges(reader))
	case kindAnnouncement:
		e.receiver.handleAnnouncement(origin.ID, readSummaries(reader))
	default:
		reader.Fail()
	}
	if reader.Err() != nil {
		e.port.CountUnreadable("message_malformed")
	}
}
