package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/allhands"
)

// A mark query goes out within markQueryDelay if the recipient has restarted, because it may have lost its disk.
// Otherwise a partition is the likelier cause, and every drone would be asking.
const markQueryDelay, slowMarkQueryDelay = time.Second, 20 * time.Second

// maxFloodedQueries summaries of different streams fit into the 8 KiB of a flood.
const maxFloodedQueries = 384

// listMarks returns, as receipts, the marks of the streams of summaries that do not end before them.
func (t *markTable) listMarks(summaries []summary) (receipts []summary) {
	for index, s := range summaries {
		if index > 0 && s.hasSameStream(&summaries[index-1]) && s.id.Sequence >= summaries[index-1].id.Sequence {
			continue
		}
		for delivered := range t.selectSpans(s.getStream()) {
			if delivered.last >= s.id.Sequence {
				receipts = append(receipts, buildReceipt(s.getStream(), delivered))
			}
		}
	}
	return receipts
}

func (c *Custodian) handleMarkQuery(peer mesh.Peer, queries []summary) {
	origin := peer.ID
	if len(queries) > 0 && queries[0].recipient == origin {
		c.dispatcher.recordAnswer(origin)
		c.showWitnessedRun(peer)
	}
	replies := c.marks.listMarks(queries)
	for _, query := range queries {
		t := c.dispatcher.findTask(query.recipient, query.id)
		if t == nil || origin != query.recipient && (origin != query.id.Sender.ID || c.held[query.id] == nil) {
			continue
		}
		replies = append(replies, query.buildReply(verdictHeld))
		if origin == query.recipient && query.isUrgent { // an urgent message on other drones waits for it
			for _, earlier := range t.destination.listStream(t.id.Sender) {
				if earlier.id.Sequence <= t.id.Sequence {
					earlier.escalatePriority()
				}
			}
		}
	}
	c.sendSummaries(origin, kindReply, replies)
}

// sendMarksToPartner sends, for each recipient that lacks the message, the mark of its predecessor's stream.
// Even a mark below the predecessor is sent: an earlier message on other drones may depend on it.
func (h *heldMessage) sendMarksToPartner() {
	var streams []summary
	for _, t := range h.tasks {
		if predecessor := h.getSlot(t.recipient).predecessor; predecessor != (ID{}) && len(streams) < maxSealedSlots {
			streams = append(streams, summary{recipient: t.recipient, id: ID{predecessor.Sender, 1}})
		}
	}
	h.custodian.sendSummaries(h.copy.GetPartner(), kindReply, h.custodian.marks.listMarks(streams))
}

// handleBlocked prepares a query for the predecessor that a recipient lacks. That is normally on its way from
// another drone. If a mark shows that it was delivered, the recipient has lost its disk.
func (c *Custodian) handleBlocked(reply summary) {
	c.blocked.Set(addressedID{reply.id, reply.recipient}, struct{}{})
	c.blocked.Trim(maxSummaryCount, nil)
	if reply.verdict == verdictBlockedAfterRestart {
		c.timers.ScheduleWithin(&c.queryTimer, markQueryDelay)
	} else if !c.queryTimer.IsScheduled() {
		c.timers.ScheduleAfter(&c.queryTimer, slowMarkQueryDelay/2+c.drawDelay(slowMarkQueryDelay))
	}
}

// queryBlocked asks every drone about the predecessors of the blocked messages that are still undelivered.
func (c *Custodian) queryBlocked() {
	var queries []summary
	for blocked := range c.blocked.All() {
		c.blocked.Delete(blocked)
		if t := c.dispatcher.findTask(blocked.recipient, blocked.ID); t != nil {
			if predecessor := t.payload.getPredecessor(); predecessor != (ID{}) && c.held[predecessor] == nil {
				queries = append(queries, summary{recipient: t.recipient, id: predecessor})
			}
		}
	}
	c.floodMarkQuery(queries)
}

func (p *port) floodMarkQuery(queries []summary) {
	for part := range slices.Chunk(queries, maxFloodedQueries) {
		p.Counters["message_mark_queries"]++
		p.floodSummaries(kindMarkQuery, part)
	}
}

func (p *port) floodSummaries(kind byte, summaries []summary) (isSent bool) {
	return p.network.FloodDrones(mesh.ProtocolMessage, mesh.ClassMessage, appendSummaries(p.beginDatagram(kind), summaries))
}

// findPredecessor returns the predecessor of e for recipient, or the zero ID if that is known to be delivered.
func (t *markTable) findPredecessor(e *envelope, recipient mesh.NodeID) ID {
	if predecessor := e.getSlot(recipient).predecessor; !t.isDelivered(predecessor, recipient) && !t.log.IsDelivered(allhands.ID(predecessor), recipient) {
		return predecessor
	}
	return ID{}
}
