package message

import (
	"bytes"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
	"github.com/vuhara/swarmnet/internal/protocol/courier"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
)

// The data of a parcel is an envelope, or for a message to all hands the form of allhands.EncodeSubmission.

// minParcelAge lets a message reach its recipients directly, or a drone after a short gap, before carriers get it.
const minParcelAge = 300 * time.Millisecond

// courierMessages is an Endpoint as package courier sees it.
type courierMessages Endpoint

// ListUnstored implements courier.Messages. Beyond urgentLimit it keeps the latest, because carriers have had the earlier ones for longer.
func (e *courierMessages) ListUnstored(urgentLimit, predecessorLimit int) []courier.ID {
	var maydays, urgent, predecessors []courier.ID
	now := e.port.Clock.Now()
	for _, m := range e.outbox.open.All() {
		// Every handheld has the key of a message to a large team, so a carrier could read it.
		isPrivate := m.isAllHands() || !m.hasAudience()
		switch {
		case !m.isUrgent || m.state != Queued || m.isContentLost || !isPrivate || now-m.queuedAt < minParcelAge || m.countUndelivered() == 0:
		case len(m.Body) > courier.MaxDataBytes:
		case m.isMayday():
			maydays = append(maydays, courier.ID(m.id))
		case m.Urgent:
			urgent = append(urgent, courier.ID(m.id))
		case len(predecessors) < predecessorLimit:
			predecessors = append(predecessors, courier.ID(m.id))
		}
	}
	maydays = maydays[max(len(maydays)-urgentLimit, 0):]
	return slices.Concat(maydays, urgent[max(len(maydays)+len(urgent)-urgentLimit, 0):], predecessors)
}

// BuildParcel implements courier.Messages.
func (e *courierMessages) BuildParcel(id courier.ID) (courier.Parcel, time.Duration) {
	m := e.sender.findOpen(ID(id))
	parcel := courier.Parcel{ID: id, IsMayday: m.isMayday()}
	if m.isAllHands() {
		entry, _, pending := e.sender.BuildEntry(allhands.ID(id))
		parcel.Data = allhands.EncodeSubmission(entry, pending)
	} else {
		parcel.Recipients, parcel.Data = m.recipients, e.sender.getEnvelope(m).appendTo(nil)
	}
	return parcel, e.sender.getOffer(m).age
}

// decodeParcel returns the envelope of p, or nil if that is malformed or of another message.
func decodeParcel(p *courier.Parcel) *envelope {
	data := p.Data
	if len(p.Recipients) == 0 {
		entry, _, _ := allhands.DecodeSubmission(data)
		if data = entry.Data; entry.ID != allhands.ID(p.ID) {
			return nil
		}
	}
	if e, err := decodeEnvelope(data); err == nil && e.id == ID(p.ID) && e.hasAudience() == (len(p.Recipients) == 0) {
		return e
	}
	return nil
}

// OpenParcel implements courier.Messages. The receipt goes to the sender, if that is in reach.
func (e *courierMessages) OpenParcel(p *courier.Parcel, age time.Duration) (isPending bool) {
	r, sealed := e.receiver, decodeParcel(p)
	if sealed == nil || r.inbox.contains(sealed.id) {
		return false
	}
	// A parcel shows that its sender had no drone. Without a drone here either, a predecessor that no carrier has is behind a partition.
	if blocked := r.arrivals.findArrival(sealed.id); blocked != nil && !r.canReach(sealed.id.Sender.ID) &&
		!r.isNext(blocked) && r.arrivals.findArrival(blocked.predecessor) == nil {
		blocked.blockedTime += r.Clock.Now() - blocked.heardAt
	}
	origin := replyTarget{id: p.ID.Sender.ID, isLog: len(p.Recipients) == 0}
	err := r.takeEnvelope(origin, sealed, offer{age: age, isAgeExact: age < courier.UnknownAge, isStale: true}, false)
	// The key of a message to all hands may still be on its way. A handheld that was enrolled after the message is no recipient, and only carries it.
	return err == nil || sealed.hasAudience() && sealed.isAddressedTo(r.Self.ID)
}

// GetCarriedCount returns the number of other handhelds' urgent messages that this one carries to a drone.
func (e *Endpoint) GetCarriedCount() int { return e.port.courier.GetCarriedCount() }

// IsParcelStored implements courier.Custodian.
func (c *Custodian) IsParcelStored(p *courier.Parcel) bool {
	if len(p.Recipients) == 0 {
		return c.marks.log.IsStored(allhands.ID(p.ID))
	}
	if h := c.held[ID(p.ID)]; h != nil && h.isConfirmed() {
		return true
	}
	return !slices.ContainsFunc(p.Recipients, func(id mesh.NodeID) bool { return !c.marks.isDelivered(ID(p.ID), id) && !c.keyring.IsRevoked(id) })
}

// SubmitParcel implements courier.Custodian. It names no predecessor, because another carrier may have left that with another drone.
// The sender still shows the message as Stored only after its predecessors.
func (c *Custodian) SubmitParcel(p *courier.Parcel, age time.Duration) (isValid bool) {
	owned := *p
	owned.Data = bytes.Clone(p.Data)
	e := decodeParcel(&owned)
	if e == nil {
		return false
	}
	if len(p.Recipients) == 0 {
		entry, pending, _ := allhands.DecodeSubmission(owned.Data)
		c.marks.log.Submit(entry, allhands.Age{Duration: age, IsExact: age < courier.UnknownAge}, pending)
		return true
	}
	item := custody.Item{Protocol: mesh.ProtocolMessage, Origin: e.id.Sender.ID, ID: e.id.String(), Body: owned.Data, Class: mesh.ClassUrgent, IsUrgent: true}
	if len(e.slots) == 1 {
		item.Destination = e.slots[0].recipient
	}
	wasHeld := c.held[e.id] != nil
	c.takeCustody(e, &item, c.Clock.Now()-min(age, maxOfferAge))
	if h := c.held[e.id]; h != nil && !wasHeld {
		h.isCarried, h.isAgeExact = true, age < courier.UnknownAge
	}
	return true
}
