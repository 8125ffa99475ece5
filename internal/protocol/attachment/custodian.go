package attachment

import (
	"bytes"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/transfer"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// reviewInterval is how often a node looks for revoked recipients, and a drone for copies that it must take over.
const reviewInterval = 2 * time.Second

// custodyReceipt tells the partner that every recipient has the attachment.
var custodyReceipt = []byte{1}

// CustodianConfig holds a Custodian's dependencies.
type CustodianConfig struct {
	Environment *mesh.Environment
	Network     mesh.Network
	Transfers   *transfer.Manager
	Custody     *custody.Manager
	IsRevoked   func(mesh.NodeID) bool
	Tuning      Tuning
}

// Custodian delivers the attachments in a drone's custody. The primary of a pair announces them, and both
// drones answer requests.
type Custodian struct {
	*announcer
	config      CustodianConfig
	held        ordered.Map[string, *heldAttachment] // by the ID of the custody item
	notices     map[mesh.NodeID]*thirdCopyNotices    // by sender
	reviewTimer timer.Timer
}

type heldAttachment struct {
	obligation
	copy *custody.Copy
	// isAnswerDue is set while the sender awaits the answer to its submission from this drone.
	isAnswerDue bool
}

// NewCustodian registers a Custodian for mesh.ProtocolAttachment.
func NewCustodian(config CustodianConfig) *Custodian {
	c := &Custodian{announcer: newAnnouncer(newPort(config.Environment, config.Network, config.Transfers)), config: config}
	c.reviewTimer.Fire, c.notices = c.reviewAttachments, map[mesh.NodeID]*thirdCopyNotices{}
	c.handlers[kindNoticeAnswer] = c.handleNoticeAnswer
	c.handlers[kindSubmission], c.handlers[kindRequest], c.handlers[kindReceipt] = c.handleSubmission, c.handleRequest, c.handleReceipt
	config.Custody.Register(mesh.ProtocolAttachment, c)
	return c
}

// Tick runs the timers.
func (c *Custodian) Tick() { c.timers.Tick() }

// HandleReachable ends the backoff toward a handheld that has returned.
func (c *Custodian) HandleReachable(recipient mesh.NodeID) {
	c.resumeNotices(recipient)
	if backlog := c.backlogs[recipient]; backlog != nil && backlog.timeoutCount > 0 {
		backlog.timeoutCount = 0
		c.timers.ScheduleWithin(&backlog.timer, sharingDelay)
	}
}

func (c *Custodian) handleSubmission(sender mesh.NodeID, id ID, reader *wire.Reader) {
	header, ciphertext := reader.Bytes(), reader.Bytes()
	addressing, err := decodeAddressing(header)
	if err != nil || len(addressing.Recipients)+len(addressing.Substitutes) == 0 || computeID(ciphertext) != id {
		reader.Fail()
		return
	}
	item := custody.Item{
		ID: id.String(), Protocol: mesh.ProtocolAttachment, Origin: sender, Class: transferClass, Header: bytes.Clone(header), Body: bytes.Clone(ciphertext),
	}
	if len(addressing.Recipients) == 1 {
		item.Destination = addressing.Recipients[0]
	}
	added, err := c.config.Custody.Add(item)
	if err != nil {
		c.queueRecord(sender, beginRecord(kindRefusal, id).Text(err.Error()), 0)
		return
	}
	if held := c.held.Get(item.ID); held != nil {
		held.isAnswerDue = true
	}
	if added.IsConfirmed() {
		c.HandleConfirmed(added)
	}
}

// HandleCopy implements custody.Owner.
func (c *Custodian) HandleCopy(added *custody.Copy) {
	if c.held.Has(added.ID) {
		return
	}
	addressing, _ := decodeAddressing(added.Header) // handleSubmission has validated it
	held := &heldAttachment{copy: added, obligation: obligation{
		descriptor: descriptor{computeID(added.Body), len(added.Body), addressing.Priority}, recipients: addressing.Recipients, substitutes: addressing.Substitutes,
	}}
	c.held.Set(added.ID, held)
	c.timers.ScheduleWithin(&c.reviewTimer, reviewInterval)
	if !c.config.Tuning.Delivery.isPushed(held.priority) {
		c.setAnnounced(&held.obligation, added.IsPrimary())
	} else if added.IsPrimary() {
		for _, recipient := range held.recipients {
			c.answerRequest(recipient, held.id, false, added.Body, 0)
		}
	}
}

// HandleConfirmed implements custody.Owner.
func (c *Custodian) HandleConfirmed(confirmed *custody.Copy) {
	if held := c.held.Get(confirmed.ID); held != nil {
		c.setAnnounced(&held.obligation, held.isAnnounced && confirmed.IsPrimary())
		c.answerSubmission(held, beginRecord(kindStored, held.id))
	}
}

// HandleRemoved implements custody.Owner.
func (c *Custodian) HandleRemoved(removed *custody.Copy, receipt []byte) {
	held := c.held.Get(removed.ID)
	if held == nil {
		return
	}
	c.setAnnounced(&held.obligation, false)
	c.held.Delete(removed.ID)
	c.removeNotice(removed.Origin, held.id)
	if receipt != nil || removed.IsSuperseded() { // the other pair does not repeat an answer that was lost
		c.answerSubmission(held, beginRecord(kindStored, held.id))
	} else {
		c.answerSubmission(held, beginRecord(kindRefusal, held.id).Text("the drone could not keep its copy"))
	}
}

func (c *Custodian) answerSubmission(held *heldAttachment, answer wire.Buffer) {
	if held.isAnswerDue {
		held.isAnswerDue = false
		c.queueRecord(held.copy.Origin, answer, 0)
	}
}

func (c *Custodian) handleRequest(requester mesh.NodeID, id ID, reader *wire.Reader) {
	var ciphertext []byte
	if held := c.held.Get(id.String()); held != nil {
		ciphertext = held.copy.Body
	}
	isOpened := reader.Bool()
	if reader.Err() == nil {
		c.answerRequest(requester, id, isOpened, ciphertext, 0)
	}
}

func (c *Custodian) handleReceipt(origin mesh.NodeID, id ID, _ *wire.Reader) {
	if held := c.held.Get(id.String()); held != nil {
		c.recordReceipt(&held.obligation, origin)
		c.releaseIfDone(held)
	}
}

// releaseIfDone releases held unless a recipient or substitute that is not revoked still needs it.
func (c *Custodian) releaseIfDone(held *heldAttachment) {
	c.removeRevoked(&held.obligation, c.config.IsRevoked)
	if len(held.recipients) == 0 {
		c.HandleRemoved(held.copy, custodyReceipt)
		c.config.Custody.Release(held.copy.ID, custodyReceipt)
	}
}

func (c *Custodian) reviewAttachments() {
	for _, held := range c.held.All() {
		c.setAnnounced(&held.obligation, held.copy.IsPrimary() || !held.copy.IsConfirmed())
		c.releaseIfDone(held)
	}
	if c.held.Len() > 0 {
		c.timers.ScheduleAfter(&c.reviewTimer, reviewInterval)
	}
}
