package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Whatever the reorder buffer drops is announced again, so its limits cost only time.
const (
	maxArrivals          = 16384
	maxArrivalsPerSender = 4096
	// minArrivalsPerSender are admitted beyond maxArrivals, so that blocked senders cannot stop the others.
	minArrivalsPerSender = 8
	// maxBufferedBytes bounds the content. A message beyond it is kept as a summary and requested in its turn.
	maxBufferedBytes = 8 << 20
	arrivalTimeout   = 4 * maxRetryInterval
	maxReplyTargets  = 4
)

// arrivalState is how far a message has come: announced → requested → received. An unanswered request
// returns it to announced, and a pushed message starts as received.
type arrivalState uint8

const (
	arrivalAnnounced arrivalState = iota
	arrivalRequested
	arrivalReceived
)

// arrival is a message that the recipient knows of and that is not yet in its inbox.
type arrival struct {
	summary
	state           arrivalState
	delivery        Delivery    // authenticated; it has its body only in arrivalReceived
	holder          mesh.NodeID // is asked for the message; 0 if none is known
	requestCount    int         // since the latest announcement
	replyTargets    []replyTarget
	heardAt         time.Duration
	request         flight // the latest one
	isRequestUrgent bool
}

// replyTarget is a holder that is owed a receipt.
type replyTarget struct {
	id      mesh.NodeID
	isFlood bool
}

// reorderBuffer holds the arrivals of each ID.Sender, ascending by sequence number. A predecessor always has
// the lower one.
type reorderBuffer struct {
	bySender      map[mesh.Peer][]*arrival
	senders       map[mesh.NodeID][]mesh.Peer // the keys of bySender, by handheld
	arrivalCount  int
	bufferedBytes int
}

func newReorderBuffer() reorderBuffer {
	return reorderBuffer{bySender: map[mesh.Peer][]*arrival{}, senders: map[mesh.NodeID][]mesh.Peer{}}
}

func (b *reorderBuffer) findIndex(id ID) (index int, found bool) {
	return slices.BinarySearchFunc(b.bySender[id.Sender], id.Sequence, func(a *arrival, sequence uint64) int { return cmp.Compare(a.id.Sequence, sequence) })
}

// findArrival returns the arrival of id, or nil.
func (b *reorderBuffer) findArrival(id ID) *arrival {
	if index, found := b.findIndex(id); found {
		return b.bySender[id.Sender][index]
	}
	return nil
}

// recordArrival returns the arrival of described, which it adds if necessary, or nil if the buffer is full.
func (b *reorderBuffer) recordArrival(described summary, origin replyTarget, now time.Duration) *arrival {
	sender := described.id.Sender
	index, found := b.findIndex(described.id)
	arrivals := b.bySender[sender]
	if !found {
		if count := len(arrivals); count >= maxArrivalsPerSender || count >= minArrivalsPerSender && b.arrivalCount >= maxArrivals {
			if index == count {
				return nil
			}
			// Keep the messages that are due first, or a buffer full of later ones stalls the stream.
			b.releaseArrival(arrivals[count-1])
			arrivals = arrivals[:count-1]
		} else if count == 0 {
			b.senders[sender.ID] = append(b.senders[sender.ID], sender)
		}
		arrivals = slices.Insert(arrivals, index, &arrival{summary: described})
		b.bySender[sender], b.arrivalCount = arrivals, b.arrivalCount+1
	}
	recorded := arrivals[index]
	recorded.heardAt = now
	if len(recorded.replyTargets) < maxReplyTargets && !slices.Contains(recorded.replyTargets, origin) {
		recorded.replyTargets = append(recorded.replyTargets, origin)
	}
	if described.isUrgent || index+1 < len(arrivals) && arrivals[index+1].isUrgent {
		b.escalateThrough(described.id)
	}
	return recorded
}

// escalateThrough makes the arrival of id and those that it waits for urgent, also across a restart of their sender.
func (b *reorderBuffer) escalateThrough(id ID) {
	index, found := b.findIndex(id)
	if !found {
		return
	}
	arrivals := b.bySender[id.Sender]
	for arrivals[index].isUrgent = true; index > 0 && !arrivals[index-1].isUrgent; index-- {
		arrivals[index-1].isUrgent = true
	}
	b.escalateThrough(arrivals[0].predecessor)
}

// discardBody returns received to arrivalAnnounced, so that it is requested again.
func (b *reorderBuffer) discardBody(received *arrival) {
	b.bufferedBytes -= len(received.delivery.Body)
	received.state, received.delivery.Body = arrivalAnnounced, nil
}

func (b *reorderBuffer) releaseArrival(removed *arrival) {
	b.arrivalCount--
	b.bufferedBytes -= len(removed.delivery.Body)
}

// setArrivals stores what is left of the arrivals of sender after some were released.
func (b *reorderBuffer) setArrivals(sender mesh.Peer, arrivals []*arrival) {
	if len(arrivals) > 0 {
		b.bySender[sender] = arrivals
		return
	}
	delete(b.bySender, sender)
	// A caller may be iterating over the previous slice.
	b.senders[sender.ID] = slices.DeleteFunc(slices.Clone(b.senders[sender.ID]), func(listed mesh.Peer) bool { return listed == sender })
	if len(b.senders[sender.ID]) == 0 {
		delete(b.senders, sender.ID)
	}
}

// expireArrivals removes the arrivals that no holder has mentioned lately. The order of senders does not matter.
func (b *reorderBuffer) expireArrivals(now time.Duration) {
	for sender, arrivals := range b.bySender {
		b.setArrivals(sender, slices.DeleteFunc(arrivals, func(current *arrival) bool {
			isExpired := now-current.heardAt > arrivalTimeout
			if isExpired {
				b.releaseArrival(current)
			}
			return isExpired
		}))
	}
}
