package message

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
)

// Whatever the reorder buffer drops is announced again, so its limits cost only time.
const (
	maxArrivalsPerSender = 4096
	// Beyond maxArrivals each sender keeps urgentPushRank, so that blocked senders cannot stop the others.
	maxArrivals = 4 * maxArrivalsPerSender
	// Maydays may exceed both limits, up to maxArrivalsWithMaydays.
	maxArrivalsWithMaydays = 4 * maxArrivals
	// maxBufferedBytes bounds the content. A message beyond it is kept as a summary and requested in its turn.
	maxBufferedBytes = 8 << 20
	arrivalTimeout   = 4 * maxRetryInterval
)

// arrival is a message that the recipient knows of and that is not yet in its inbox.
type arrival struct {
	summary
	isReceived        bool
	wasAnnounced      bool
	hasRepeat         bool          // the inbox is known to have a synced repeat of it
	lacksGroupKey     bool          // its latest delivery could not be opened, so the later ones do not wait for it
	sealedPredecessor ID            // that the envelope names
	spanStart         uint64        // that the envelope states
	blockedTime       time.Duration // see countBlockedTime
	deferredTime      time.Duration // that a congestion has kept out of blockedTime
	provenance                      // by the offers so far
	staleness
	delivery     Delivery    // authenticated; it has its body only while isReceived
	holder       mesh.NodeID // is asked for the message; 0 if none is known
	requestCount int         // since the latest announcement
	replyTargets []replyTarget
	firstHeardAt time.Duration
	heardAt      time.Duration
	request      flight // the latest one
}

// staleness sums up the latest offer.isStale of each holder.
type staleness struct {
	staleDrones                     []mesh.NodeID
	hasCurrentDrone, hasStaleSender bool
}

// isStale discounts the sender if a drone that is in touch with its partner still has the message.
func (s staleness) isStale() bool {
	return len(s.staleDrones) > 0 || s.hasStaleSender && !s.hasCurrentDrone
}

func (a *arrival) recordOffer(offered offer, holder mesh.NodeID, now time.Duration) {
	a.createdBy, a.isAgeExact = min(a.createdBy, now-offered.age), a.isAgeExact || offered.isAgeExact
	a.staleDrones = slices.DeleteFunc(a.staleDrones, func(drone mesh.NodeID) bool { return drone == holder })
	switch {
	case !holder.IsDrone():
		a.hasStaleSender = offered.isStale
	case offered.isStale:
		a.staleDrones = append(a.staleDrones, holder)
	default:
		a.hasCurrentDrone = true
	}
}

// replyTarget is a holder that is owed a receipt.
type replyTarget struct {
	id    mesh.NodeID
	isLog bool // the drone delivers from the all-hands log
}

// reorderBuffer holds the arrivals of each ID.Sender, ascending by sequence number. A predecessor always has
// the lower one.
type reorderBuffer struct {
	bySender      ordered.Map[mesh.Peer, []*arrival]
	arrivalCount  int
	bufferedBytes int
}

func (b *reorderBuffer) findIndex(id ID) (arrivals []*arrival, index int, found bool) {
	arrivals = b.bySender.Get(id.Sender)
	index, found = slices.BinarySearchFunc(arrivals, id.Sequence, func(a *arrival, sequence uint64) int { return cmp.Compare(a.id.Sequence, sequence) })
	return arrivals, index, found
}

// findArrival returns the arrival of id, or nil.
func (b *reorderBuffer) findArrival(id ID) *arrival {
	if arrivals, index, found := b.findIndex(id); found {
		return arrivals[index]
	}
	return nil
}

// recordArrival returns the arrival of described, which it adds if necessary, or nil if the buffer is full.
//
// A holder that names no predecessor knows it to be delivered, perhaps to a disk that is now lost. Its word
// outlasts that of the others.
func (b *reorderBuffer) recordArrival(described summary, origin replyTarget, now time.Duration) *arrival {
	arrivals, index, found := b.findIndex(described.id)
	if !found {
		var hasCapacity bool
		if arrivals, hasCapacity = b.reserveArrival(arrivals, index, described.isMayday); !hasCapacity {
			return nil
		}
		arrivals = slices.Insert(arrivals, index, &arrival{summary: described, firstHeardAt: now, provenance: provenance{createdBy: now}})
		b.bySender.Set(described.id.Sender, arrivals)
		b.arrivalCount++
	}
	recorded := arrivals[index]
	recorded.heardAt = now
	recorded.recordOffer(described.offer, origin.id, now)
	recorded.isMayday = recorded.isMayday || described.isMayday && !recorded.isReceived // a sender without the content does not set it
	if recorded.predecessor != (ID{}) {
		recorded.predecessor = described.predecessor
	}
	if !slices.Contains(recorded.replyTargets, origin) {
		recorded.replyTargets = append(recorded.replyTargets, origin)
	}
	if described.isUrgent || index+1 < len(arrivals) && arrivals[index+1].isUrgent {
		b.escalateThrough(described.id)
	}
	return recorded
}

// reserveArrival returns the arrivals of a stream, without the one that a new one at index displaces. The messages that are due
// first stay, or a buffer full of later ones would stall the stream. So do maydays, which get a repeat only while they are here.
func (b *reorderBuffer) reserveArrival(arrivals []*arrival, index int, isMayday bool) (_ []*arrival, hasCapacity bool) {
	if count := len(arrivals); count < maxArrivalsPerSender && (count < urgentPushRank || b.arrivalCount < maxArrivals) {
		return arrivals, true
	}
	for last := len(arrivals) - 1; last >= max(index, urgentPushRank-1); last-- {
		if !arrivals[last].isMayday {
			b.releaseArrival(arrivals[last])
			return slices.Delete(arrivals, last, last+1), true
		}
	}
	return arrivals, index < urgentPushRank || isMayday && b.arrivalCount < maxArrivalsWithMaydays
}

// escalateThrough makes the arrival of id and those that it waits for urgent, also in other streams of their sender.
func (b *reorderBuffer) escalateThrough(id ID) {
	arrivals, last, found := b.findIndex(id)
	for index := last; found && index >= 0 && (index == last || !arrivals[index].isUrgent); index-- {
		current := arrivals[index]
		current.isUrgent = true
		if earlier := b.findArrival(current.predecessor); earlier != nil && earlier.id.Sender != id.Sender && !earlier.isUrgent {
			b.escalateThrough(earlier.id)
		}
	}
}

// discardBody makes current wait for a request again.
func (b *reorderBuffer) discardBody(current *arrival) {
	b.bufferedBytes -= len(current.delivery.Body)
	current.isReceived, current.delivery.Body = false, nil
}

func (b *reorderBuffer) releaseArrival(removed *arrival) {
	b.arrivalCount--
	b.discardBody(removed)
}

// setArrivals stores what is left of the arrivals of sender after some were released.
func (b *reorderBuffer) setArrivals(sender mesh.Peer, arrivals []*arrival) {
	if len(arrivals) > 0 {
		b.bySender.Set(sender, arrivals)
	} else {
		b.bySender.Delete(sender)
	}
}

// expireArrivals removes the arrivals that no holder has mentioned lately.
func (b *reorderBuffer) expireArrivals(now time.Duration) {
	for sender, arrivals := range b.bySender.All() {
		b.setArrivals(sender, slices.DeleteFunc(arrivals, func(current *arrival) bool {
			isExpired := now-current.heardAt > arrivalTimeout
			if isExpired {
				b.releaseArrival(current)
			}
			return isExpired
		}))
	}
}
