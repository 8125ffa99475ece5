package message

import (
	"bytes"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// partnerDelay plus two timeouts is how long the second custodian waits for the first one's receipt.
	partnerDelay = 700 * time.Millisecond
	// allHandsDelay is how long custodians leave an all-hands message to its sender's flood.
	allHandsDelay = 5 * time.Second
	// spreadPerRecipient spreads the first transmissions of an all-hands message over time.
	spreadPerRecipient = time.Millisecond
	// progressInterval limits the reports about a partly delivered message.
	progressInterval = 250 * time.Millisecond
	// confirmationTimeout is how long a delivered copy is kept so that its sender can be acknowledged.
	confirmationTimeout = 2 * time.Second
	// maxCustodyDeliveries bounds the undelivered (message, recipient) pairs up to which a drone accepts an
	// all-hands message, and twice as many an urgent one. The custody quota does not count their memory.
	maxCustodyDeliveries = 1 << 18
)

// The receipts that release a partner's copy.
const (
	receiptDelivered byte = iota + 1 // every recipient has the message
	receiptRevoked                   // those that lack it are revoked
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
	states     map[ID]*deliveryState
	queries    ordered.Map[markQuery, struct{}]
	queryTimer timer.Timer
	throttle   throttle

	acknowledgedCount uint64
	deliveryCount     int // sum of undeliveredCount over states
}

// deliveryState is the progress of one copy toward its recipients. After a restart it is rebuilt from the copy and the marks.
type deliveryState struct {
	copy *custody.Copy
	*envelope
	recipients        idRanges
	tasks             sparseSlice[task] // by recipient index; nil once delivered
	delivered         wire.Bitmap       // by recipient index
	undeliveredCount  int
	isSenderWaiting   bool // the sender submitted the message here and has not been acknowledged
	isReleaseDeferred bool // confirmationTimeout has started
	reportTimer       timer.Timer
}

// NewCustodian registers a Custodian with config.Network and config.Custody.
func NewCustodian(config CustodianConfig) *Custodian {
	p := newPort(config.Environment, config.Network, config.Keyring)
	c := &Custodian{
		port:    p,
		custody: config.Custody,
		marks:   loadMarks(config.Store),
		states:  map[ID]*deliveryState{},
	}
	c.dispatcher, c.queryTimer.Fire = newDispatcher(p, c), c.floodMarkQueries
	c.loader, c.ferry = newLoader(c.dispatcher, config.Topology, config.Navigator), newFerry(c.dispatcher, c.marks)
	config.Custody.Register(mesh.ProtocolMessage, c)
	config.Network.Handle(mesh.ProtocolMessage, c.handleDatagram)
	config.Network.ObserveReachable(c.dispatcher.handleReachable)
	return c
}

// Tick runs due transmissions and retries, and writes the marks that were raised.
func (c *Custodian) Tick() {
	if c.pollRevocations() {
		c.dispatcher.abandonRevoked()
	}
	c.timers.Tick()
	c.loader.poll.sampleMotion()
	c.marks.rewriteAfterFault(c.marks.store.GetFault())
	c.marks.writeDirtyPages()
}

// GetHeldCount returns the number of messages that this drone holds a copy of.
func (c *Custodian) GetHeldCount() int { return len(c.states) }

// GetAcknowledgedCount returns the number of messages that this incarnation has acknowledged to their senders.
func (c *Custodian) GetAcknowledgedCount() uint64 { return c.acknowledgedCount }

func (c *Custodian) handleDatagram(origin mesh.Peer, payload []byte) {
	reader := wire.NewReader(payload)
	switch kind := reader.Byte(); kind {
	case kindSubmit:
		c.handleSubmit(origin.ID, reader)
	case kindAnnouncement:
		c.ferry.handleAnnouncement(origin.ID, reader)
	case kindRequest:
		c.dispatcher.handleRequest(origin.ID, reader)
	case kindReceipt:
		c.dispatcher.handleReceipts(origin.ID, reader)
	case kindBlocked:
		id, predecessor, hasRestarted := readID(reader), readID(reader), reader.Bool()
		if reader.Err() == nil {
			c.handleBlocked(origin.ID, id, predecessor, hasRestarted)
		}
	case kindProgress:
		id, _, delivered := readID(reader), reader.Node(), reader.Bytes()
		if reader.Err() == nil {
			c.handleProgress(origin.ID, id, delivered)
		}
	case kindMarkQuery:
		c.handleMarkQueries(reader)
	case kindPartnerMarks:
		c.handlePartnerMarks(origin.ID, reader)
	case kindFlood:
	default:
		c.handleFerryDatagram(origin.ID, kind, reader)
	}
	if reader.Err() != nil {
		c.Counters["message_malformed"]++
	}
}

func (c *Custodian) handleFerryDatagram(origin mesh.NodeID, kind byte, reader *wire.Reader) {
	if !origin.IsDrone() {
		kind = 0
	}
	switch kind {
	case kindItineraryQuery:
		c.loader.poll.handleQuery(origin)
	case kindItinerary:
		c.loader.poll.handleAnswer(origin, reader)
	case kindFerries:
		c.loader.poll.handleResult(reader)
	case kindFerryRequest:
		c.loader.handleRequest(origin, reader.Node(), reader)
	case kindFerryCopy:
		c.ferry.handleFerryCopy(origin, reader)
	case kindRecall:
		c.ferry.handleRecall(origin, reader.Node())
	default:
		reader.Fail()
	}
}

func (c *Custodian) handleSubmit(sender mesh.NodeID, reader *wire.Reader) {
	item, senderLag := custody.Item{Protocol: mesh.ProtocolMessage, Origin: sender}, reader.Duration()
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
	}
	if !e.urgent {
		link, _ := c.network.GetLink(sender) // a rerouted submission has none
		c.throttle.recordSubmission(c.Clock.Now(), len(item.Body), max(senderLag, c.GetSustainedLag()), &link)
	}
	c.takeCustody(e, &item)
}

func (c *Custodian) takeCustody(e *envelope, item *custody.Item) {
	if c.states[e.id] == nil {
		if len(item.Predecessors) > 0 && c.custody.AwaitPredecessors(item, func() { c.takeCustody(e, item) }) {
			return
		}
		limit := maxCustodyDeliveries
		if e.urgent {
			limit *= 2
		}
		if e.hasAudience() && c.deliveryCount+e.audience.countIDs() > limit {
			c.sendRefusal(e, "the drone is at its limit of open deliveries")
			return
		}
		if _, err := c.custody.Add(*item); err != nil { // calls HandleCopy
			c.sendRefusal(e, err.Error())
			return
		}
	}
	if state := c.states[e.id]; state != nil { // nil if the existing copy is undecodable
		state.isSenderWaiting = true
		if state.copy.IsConfirmed() {
			c.timers.ScheduleAfter(&state.reportTimer, 0)
		}
	}
}

func (c *Custodian) sendRefusal(e *envelope, cause string) {
	c.Counters["message_refusals"]++
	c.sendDatagram(e.id.Sender.ID, e.urgent, appendID(c.beginDatagram(kindRefusal), e.id).Text(cause))
}

// HandleCopy implements custody.Owner.
func (c *Custodian) HandleCopy(held *custody.Copy) {
	e, err := decodeEnvelope(held.Body)
	if err != nil {
		// The copy is kept: a later version of the program may have written it.
		c.Counters["message_malformed"]++
		return
	}
	if state := c.states[e.id]; state != nil {
		state.copy = held
		return
	}
	recipients := e.getRecipients()
	recipientCount := recipients.countIDs()
	state := &deliveryState{copy: held, envelope: e, recipients: recipients, delivered: wire.NewBitmap(recipientCount), undeliveredCount: recipientCount}
	c.deliveryCount += recipientCount
	state.reportTimer.Fire = func() { c.reportProgress(state) }
	c.states[e.id] = state
	c.assignTasks(state)
}

// assignTasks gives every undelivered recipient a task that fits this drone's role in the pair.
func (c *Custodian) assignTasks(state *deliveryState) {
	isBackup, delay := !state.copy.IsPrimary(), time.Duration(0)
	if isBackup {
		delay = partnerDelay + 2*c.dispatcher.getTimeout()
	}
	if state.isAllHands() {
		delay = allHandsDelay + 5*delay
	}
	for index, recipient := range state.recipients.iterateIDs() {
		switch existing := state.tasks.getValue(index); {
		case state.delivered.Has(index):
		case existing != nil && isBackup:
			existing.isBackup = true
		case existing != nil:
			existing.takeResponsibility(delay)
		case c.marks.isDelivered(state.id, recipient):
			c.recordDelivery(state, index, recipient)
		default:
			added, spread := &task{id: state.id, payload: state, index: index, isUrgent: state.urgent, isBackup: isBackup, isFlooded: state.isAllHands()}, time.Duration(0)
			if added.isFlooded {
				spread = c.drawDelay(time.Duration(state.undeliveredCount) * spreadPerRecipient)
			}
			state.tasks.setValue(index, c.dispatcher.addTask(recipient, delay+spread, added))
		}
	}
}

func (state *deliveryState) cancelTask(index int) {
	state.tasks.getValue(index).cancel()
	state.tasks.deleteValue(index)
}

// recordReceipt implements dispatcherOwner.
func (c *Custodian) recordReceipt(t *task) {
	if state, isInCustody := t.payload.(*deliveryState); isInCustody {
		c.recordDelivery(state, t.index, t.destination.id)
		return
	}
	c.marks.raiseMark(t.id, t.destination.id)
	c.ferry.removeTask(t)
}

// abandonTask implements dispatcherOwner.
func (c *Custodian) abandonTask(t *task) {
	if state, isInCustody := t.payload.(*deliveryState); isInCustody {
		state.cancelTask(t.index)
		c.timers.ScheduleWithin(&state.reportTimer, progressInterval)
		return
	}
	c.ferry.removeTask(t)
}

// handleProbe implements dispatcherOwner.
func (c *Custodian) handleProbe(*task) { c.loader.handleSilence() }

func (c *Custodian) findState(held *custody.Copy) *deliveryState {
	id, _ := ParseID(held.ID) // no deliveryState has the zero ID
	return c.states[id]
}

// HandleConfirmed implements custody.Owner.
func (c *Custodian) HandleConfirmed(held *custody.Copy) {
	if state := c.findState(held); state != nil {
		state.copy = held
		c.assignTasks(state)
		if state.isSenderWaiting {
			c.timers.ScheduleAfter(&state.reportTimer, 0)
		} else if state.undeliveredCount > 0 && state.undeliveredCount < state.recipients.countIDs() {
			c.sendProgress(state.copy.GetPartner(), false, state.id, 0, state.delivered, c.throttle.getInterval(c.Clock.Now()))
		}
		c.sendMarksToPartner(state)
	}
}

// HandleRemoved implements custody.Owner.
func (c *Custodian) HandleRemoved(held *custody.Copy, receipt []byte) {
	state := c.findState(held)
	if state == nil {
		return
	}
	if bytes.Equal(receipt, []byte{receiptDelivered}) {
		for index, recipient := range state.recipients.iterateIDs() {
			c.recordDelivery(state, index, recipient)
		}
		if state.isSenderWaiting {
			c.sendProgress(state.id.Sender.ID, state.urgent, state.id, 0, state.delivered, c.throttle.getInterval(c.Clock.Now()))
		}
	} else if state.isSenderWaiting {
		c.sendRefusal(state.envelope, "the drone could not keep the copy")
	}
	c.dropState(state)
}

func (c *Custodian) dropState(state *deliveryState) {
	c.marks.writeDirtyPages()
	for t := range state.tasks.iterateValues() {
		t.cancel()
	}
	c.timers.Cancel(&state.reportTimer)
	delete(c.states, state.id)
	c.deliveryCount -= state.undeliveredCount
}

func (c *Custodian) handleProgress(origin mesh.NodeID, id ID, delivered wire.Bitmap) {
	if state := c.states[id]; state != nil && (origin.IsDrone() || origin == id.Sender.ID) {
		for index, recipient := range state.recipients.iterateIDs() {
			if delivered.Has(index) {
				c.recordDelivery(state, index, recipient)
			}
		}
	}
}

func (c *Custodian) recordDelivery(state *deliveryState, index int, recipient mesh.NodeID) {
	if state.delivered.Has(index) {
		return
	}
	c.marks.raiseMark(state.id, recipient)
	state.delivered.Add(index)
	state.cancelTask(index)
	state.undeliveredCount--
	c.deliveryCount--
	if state.undeliveredCount > 0 {
		c.timers.ScheduleWithin(&state.reportTimer, progressInterval)
	} else {
		c.timers.ScheduleAfter(&state.reportTimer, 0)
	}
}

// reportProgress tells the sender what is stored and delivered, and releases a fully delivered copy.
func (c *Custodian) reportProgress(state *deliveryState) {
	e := state.envelope
	var partner mesh.NodeID
	if state.copy.IsConfirmed() {
		if state.isSenderWaiting {
			c.acknowledgedCount++
		}
		partner, state.isSenderWaiting = state.copy.GetPartner(), false
	}
	if state.undeliveredCount == 0 && state.isSenderWaiting && !state.isReleaseDeferred {
		state.isReleaseDeferred = true
		c.timers.ScheduleAfter(&state.reportTimer, confirmationTimeout)
		return
	}
	c.sendProgress(e.id.Sender.ID, e.urgent, e.id, partner, state.delivered, c.throttle.getInterval(c.Clock.Now()))
	if state.undeliveredCount == 0 {
		c.releaseCopy(state, receiptDelivered)
		return
	}
	if partner != 0 && state.undeliveredCount < state.recipients.countIDs() && state.copy.IsPrimary() {
		c.sendProgress(partner, false, e.id, 0, state.delivered, c.throttle.getInterval(c.Clock.Now()))
	}
	for index, recipient := range state.recipients.iterateIDs() {
		if !state.delivered.Has(index) && !c.keyring.IsRevoked(recipient) {
			return
		}
	}
	c.Counters["message_released_for_revocation"]++
	c.releaseCopy(state, receiptRevoked)
}

func (c *Custodian) releaseCopy(state *deliveryState, receipt byte) {
	c.dropState(state)
	c.custody.Release(state.copy.ID, []byte{receipt})
}
