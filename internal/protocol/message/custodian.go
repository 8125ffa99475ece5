package message

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/courier"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
)

// maxCustodyDeliveries bounds a drone's undelivered (message, recipient) pairs of messages with an audience, whose
// memory the custody quota does not count. Urgent messages, and an ID.Sender with few pairs, may exceed it up to twofold.
const maxCustodyDeliveries = 1 << 18

// The causes of a refusal besides the errors of custody.Manager.Add.
const (
	causeOpenDeliveries = "the drone is at its limit of open deliveries"
	causeCopyDropped    = "the drone could not keep the copy"
)

// CustodianConfig holds the dependencies of a Custodian.
type CustodianConfig struct {
	Environment *mesh.Environment
	Network     Network
	Topology    Topology
	Navigator   geo.Navigator
	Keyring     *identity.Keyring
	Custody     *custody.Manager
	Store       store.Store
	Log         *allhands.Log
}

// Custodian takes messages into two-copy custody and delivers them. Delivery starts in parallel with
// replication; only the acknowledgement to the sender waits for both disks.
type Custodian struct {
	*port
	custody    *custody.Manager
	marks      *markTable
	dispatcher *dispatcher
	loader     *loader
	ferry      *ferry
	held       map[ID]*heldMessage
	blocked    ordered.Map[addressedID, struct{}] // the messages of the next mark query
	queryTimer timer.Timer
	flow       flowWindow
	lagging    laggingSenders
	queue      admissionQueue

	acknowledgedCount uint64
	deliveryCount     int               // of the tasks of the held messages with an audience
	deliveryCounts    map[mesh.Peer]int // the same by ID.Sender
}

// NewCustodian registers a Custodian with config.Network and config.Custody.
func NewCustodian(config CustodianConfig) *Custodian {
	p := newPort(config.Environment, config.Network, config.Keyring)
	p.topology = config.Topology
	c := &Custodian{port: p, custody: config.Custody, marks: loadMarks(config.Store), dispatcher: &dispatcher{port: p, onRevoked: (*destination).abandonTasks}, held: map[ID]*heldMessage{}, deliveryCounts: map[mesh.Peer]int{}}
	c.loader, c.ferry = newLoader(c.dispatcher, config.Topology, config.Navigator), newFerry(c.dispatcher, c.marks, config.Topology)
	c.marks.log = config.Log
	c.flow, c.lagging, c.queue.waiting = newFlowWindow(c.Clock.Now()), newLaggingSenders(c.Clock.Now()), map[string]*pendingSubmission{}
	c.queue.reviewTimer.Fire, c.queue.admitTimer.Fire = c.reviewFlow, c.admitWaiting
	c.dispatcher.isReachable, c.dispatcher.onProbeSkipped = config.Topology.IsReachable, func() {}
	c.dispatcher.onProbe, c.queryTimer.Fire = c.loader.handleSilence, c.queryBlocked
	config.Custody.Register(mesh.ProtocolMessage, c)
	config.Network.Handle(mesh.ProtocolMessage, c.handleDatagram)
	config.Network.Handle(mesh.ProtocolDelivery, p.acceptOnly(kindReceipt, c.handleDatagram))
	courier.RegisterReceiver(config.Environment, config.Network, config.Keyring, c)
	config.Network.ObserveReachable(c.dispatcher.handleReachable)
	return c
}

// Tick runs due transmissions and retries, and writes the marks that were raised.
func (c *Custodian) Tick() {
	if c.pollRevocations() {
		c.dispatcher.abandonRevoked()
	}
	c.reviewCongestion()
	c.timers.Tick()
	c.loader.poll.sampleMotion()
	c.marks.writeDirtyPages()
}

// GetHeldCount returns the number of messages that this drone holds a copy of.
func (c *Custodian) GetHeldCount() int { return len(c.held) }

// GetAcknowledgedCount returns the number of messages that this incarnation has acknowledged to their senders.
func (c *Custodian) GetAcknowledgedCount() uint64 { return c.acknowledgedCount }

func (c *Custodian) handleDatagram(peer mesh.Peer, payload []byte) {
	origin, reader := peer.ID, wire.NewReader(payload)
	switch kind := reader.Byte(); {
	case kind == kindSubmit:
		c.handleSubmit(origin, reader)
	case kind == kindReceipt:
		receipts, feedback := readReceipts(reader, origin)
		c.handleFeedback(origin, feedback)
		c.handleReply(origin, receipts)
	case kind == kindReply:
		c.handleReply(origin, readSummaries(reader))
	case kind == kindProgress:
		c.handleProgress(origin, readReport(reader))
	case kind == kindThirdCopy:
		c.held[readID(reader)].cancelThirdCopyNotice()
	case kind == kindMarkQuery:
		c.handleMarkQuery(peer, readSummaries(reader))
	case kind == kindRun:
		c.handleRun(peer, reader)
	case kind == kindDirectoryQuery:
		c.handleDirectoryQuery(origin, reader)
	case !origin.IsDrone():
		reader.Fail()
	case kind == kindAnnouncement:
		c.ferry.handleAnnouncement(origin, readSummaries(reader))
	case kind == kindProgressQuery:
		c.acknowledgeWhenConfirmed(readID(reader))
	case kind == kindFerryCopy:
		c.ferry.handleCopy(origin, reader)
	case kind == kindRecall:
		c.ferry.handleRecall(origin, reader.Node())
	default:
		c.loader.poll.handleDatagram(origin, kind, reader)
	}
	if reader.Err() != nil {
		c.CountUnreadable("message_malformed")
	}
}

func (c *Custodian) handleReply(origin mesh.NodeID, summaries []summary) {
	for _, reply := range c.dispatcher.handleReply(origin, summaries) {
		switch {
		case reply.verdict == verdictDelivered:
			c.marks.raiseMark(reply.getStream(), reply.getSpan())
		case reply.verdict == verdictHeld || reply.verdict == verdictWithheld:
		case reply.verdict >= verdictBlocked:
			c.handleBlocked(reply)
		case origin.IsDrone():
			c.loader.handleReply(origin, reply)
		}
	}
}

func (c *Custodian) handleProgress(origin mesh.NodeID, progress report) {
	if h := c.held[progress.id]; h != nil && (origin.IsDrone() || origin == progress.id.Sender.ID) {
		h.recordDeliveries(progress.delivered.Has)
	}
}

func (c *Custodian) handleSubmit(sender mesh.NodeID, reader *wire.Reader) {
	item := custody.Item{Protocol: mesh.ProtocolMessage, Origin: sender}
	senderLag, waitTime, flags := reader.Duration(), reader.Duration(), reader.Byte()
	for range reader.Count(custody.MaxPredecessors) {
		item.Predecessors = append(item.Predecessors, readID(reader).String())
	}
	item.Body = bytes.Clone(reader.Rest())
	e, err := decodeEnvelope(item.Body)
	if err != nil || e.id.Sender.ID != sender {
		reader.Fail()
		return
	}
	item.ID, item.Class, item.IsUrgent = e.id.String(), selectClass(e.urgent && fitsUrgentClass(len(item.Body))), e.urgent
	if !e.hasAudience() && len(e.slots) == 1 {
		item.Destination = e.slots[0].recipient
	} else {
		item.Recipients = e.listRecipients()
	}
	submitted := &pendingSubmission{
		envelope: e, item: &item, queuedAt: c.Clock.Now() - min(waitTime, maxOfferAge), arrivedAt: c.Clock.Now(),
		isFromSharedChannel: flags&submitIsShared != 0, isReported: flags&submitExpectsWait != 0,
	}
	if e.urgent {
		c.acceptSubmission(submitted)
		return
	}
	c.sampleResources(submitted, senderLag)
	if flags&submitHasPriority != 0 {
		submitted.slot = slotPriority
	} else if c.isNear(submitted) {
		submitted.slot = slotNear
	}
	c.queueSubmission(submitted)
}

// takeCustody takes a submission, which its sender had queued at the Clock time queuedAt.
func (c *Custodian) takeCustody(e *envelope, item *custody.Item, queuedAt time.Duration) {
	for _, id := range item.Predecessors {
		if earlier := c.findPostponed(id); earlier != nil {
			earlier.createCopy()
		}
	}
	if e.urgent { // the sender may have escalated copies that this drone took as ordinary
		for _, id := range append([]string{item.ID}, item.Predecessors...) {
			c.custody.EscalateItem(id)
		}
	}
	if h := c.held[e.id]; (h == nil || h.copy == nil) && !c.addCopy(e, item, queuedAt) {
		if h != nil {
			h.dropMessage()
		}
		return
	}
	if e.isMayday {
		c.custody.RequestDistantHolder(item.ID)
	}
	c.acknowledgeWhenConfirmed(e.id)
}

// addCopy reports false if the submission is refused, or waits for a predecessor.
func (c *Custodian) addCopy(e *envelope, item *custody.Item, queuedAt time.Duration) bool {
	if len(item.Predecessors) > 0 && c.custody.AwaitPredecessors(item, func() { c.takeCustody(e, item, queuedAt) }) {
		return false
	}
	if e.hasAudience() && !c.hasDeliveryCapacity(e) {
		c.sendRefusal(e, causeOpenDeliveries)
		return false
	}
	if _, err := c.custody.Add(*item); err != nil { // calls HandleCopy
		c.sendRefusal(e, err.Error())
		return false
	}
	if h := c.held[e.id]; h != nil {
		h.provenance = provenance{queuedAt, true}
	}
	return true
}

// acknowledgeWhenConfirmed reports to the sender of id once two drones have it. It does nothing without a decodable copy.
func (c *Custodian) acknowledgeWhenConfirmed(id ID) {
	if h := c.held[id]; h != nil && h.copy != nil {
		h.isSenderWaiting = true
		if h.copy.IsConfirmed() {
			c.timers.ScheduleAfter(&h.reportTimer, 0)
		}
	}
}

// hasDeliveryCapacity reports whether the recipients of e fit within the bounds of maxCustodyDeliveries.
func (c *Custodian) hasDeliveryCapacity(e *envelope) bool {
	quarterCount := 4
	switch hasFewPairs := c.deliveryCounts[e.id.Sender] <= maxCustodyDeliveries/32; {
	case e.urgent && hasFewPairs:
		quarterCount = 8
	case e.urgent:
		quarterCount = 6
	case hasFewPairs:
		quarterCount = 5
	}
	return c.deliveryCount+len(e.listRecipients()) <= maxCustodyDeliveries/4*quarterCount
}

func (c *Custodian) sendRefusal(e *envelope, cause string) {
	c.Counters["message_refusals"]++
	c.sendDatagram(e.id.Sender.ID, e.urgent, appendID(c.beginDatagram(kindRefusal), e.id).Text(cause))
}

// HandleCopy implements custody.Owner.
func (c *Custodian) HandleCopy(added *custody.Copy) {
	switch e, err := decodeEnvelope(added.Body); {
	case err != nil: // the copy is kept: a later version of the program may have written it
		c.CountUnreadable("message_malformed")
	case c.held[e.id] != nil:
		c.held[e.id].copy, c.held[e.id].postponed = added, nil
	default:
		c.holdMessage(added, e)
	}
}

func (c *Custodian) findHeld(stored *custody.Copy) *heldMessage {
	id, _ := ParseID(stored.ID) // no heldMessage has the zero ID
	if h := c.held[id]; h != nil && h.copy != nil {
		return h
	}
	return nil
}

// HandleConfirmed implements custody.Owner.
func (c *Custodian) HandleConfirmed(confirmed *custody.Copy) {
	if h := c.findHeld(confirmed); h != nil {
		h.handleConfirmed(confirmed)
	}
}

// HandleRemoved implements custody.Owner.
func (c *Custodian) HandleRemoved(removed *custody.Copy, receipt []byte) {
	if h := c.findHeld(removed); h != nil {
		h.handleRemoved(bytes.Equal(receipt, []byte{receiptDelivered}))
	}
}

// IsPredecessorAwaited implements custody.SequenceOwner.
func (c *Custodian) IsPredecessorAwaited(successor *custody.Copy, id string) bool {
	e, err := decodeEnvelope(successor.Body)
	return err == nil && slices.ContainsFunc(e.listRecipients(), func(recipient mesh.NodeID) bool { return c.marks.findPredecessor(e, recipient).String() == id })
}
