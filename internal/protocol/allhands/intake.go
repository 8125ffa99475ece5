package allhands

import (
	"bytes"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// Each delivery costs a signature check and several writes, and no sender's rate limit bounds their sum. The invariant is that
// deliveries never starve the event loop, which must also keep the links up and send this handheld's own mayday.
// See journal/mass-mayday-on-real-processes.md.
const (
	// An intake passes maxIntakeCount deliveries to the inbox in each interval. That lasts intakeLagFactor times the loop's
	// sustained lag, at least one tick and at most maxIntakeInterval.
	maxIntakeCount, intakeLagFactor = 8, 16
	maxIntakeInterval               = time.Second
	// maxDeferredBytes and maxDeferredOfferCount bound an intake. The drone offers again what exceeds them.
	maxDeferredBytes, maxDeferredOfferCount = 1 << 20, 4 * offersPerPage
)

type deferredDelivery struct {
	Delivery
	drone     mesh.NodeID
	arrivedAt time.Duration
}

// intake paces either the urgent or the ordinary deliveries of an Endpoint. It answers offers only while no delivery is
// deferred, because an offer that overtook the delivery of its entry would request that again.
type intake struct {
	endpoint *Endpoint
	isUrgent bool

	deliveries    []deferredDelivery
	deferredBytes int
	offers        ordered.Map[ID, mesh.NodeID] // the drone that has made the latest

	// passedCount counts the deliveries of the interval that ends at intervalEnd.
	passedCount int
	intervalEnd time.Duration
	timer       timer.Timer
}

func newIntake(endpoint *Endpoint, isUrgent bool) *intake {
	i := &intake{endpoint: endpoint, isUrgent: isUrgent, intervalEnd: endpoint.config.Environment.Clock.Now()}
	i.timer.Fire = i.handleDeferred
	return i
}

// reserveDelivery reports whether the present interval permits one more delivery. If not, it schedules handleDeferred.
func (i *intake) reserveDelivery() bool {
	environment := i.endpoint.config.Environment
	now := environment.Clock.Now()
	if now >= i.intervalEnd {
		// Half of mesh.TickInterval ends in the next tick, even if that is slightly early.
		i.passedCount, i.intervalEnd = 0, now+min(max(intakeLagFactor*environment.GetSustainedLag(), mesh.TickInterval/2), maxIntakeInterval)
	}
	if i.passedCount == maxIntakeCount {
		i.endpoint.timers.ScheduleWithin(&i.timer, i.intervalEnd-now)
		return false
	}
	i.passedCount++
	return true
}

func (i *intake) handleDelivery(drone mesh.NodeID, delivery Delivery) {
	switch config := &i.endpoint.config; {
	case len(i.deliveries) == 0 && i.reserveDelivery():
		config.Inbox.HandleDelivery(drone, delivery)
	case i.deferredBytes < maxDeferredBytes:
		config.Environment.Counters["all_hands_deferred_deliveries"]++
		delivery.Data = bytes.Clone(delivery.Data)
		i.deliveries = append(i.deliveries, deferredDelivery{delivery, drone, config.Environment.Clock.Now()})
		i.deferredBytes += len(delivery.Data)
	default:
		config.Environment.Counters["all_hands_dropped_deliveries"]++
	}
}

func (i *intake) handleOffer(drone mesh.NodeID, id ID) {
	if len(i.deliveries) > 0 {
		if i.offers.Len() < maxDeferredOfferCount {
			i.offers.Set(id, drone)
		}
	} else if i.endpoint.config.Inbox.HandleOffer(drone, id, i.isUrgent) {
		i.endpoint.sendRecord(drone, mesh.ClassRepair, &record{kind: kindRequest, Entry: Entry{ID: id}}, 0)
	}
}

func (i *intake) handleDeferred() {
	config := &i.endpoint.config
	for len(i.deliveries) > 0 {
		if !i.reserveDelivery() {
			return
		}
		next := i.deliveries[0]
		i.deliveries, i.deferredBytes = i.deliveries[1:], i.deferredBytes-len(next.Data)
		next.Age.Duration += config.Environment.Clock.Now() - next.arrivedAt
		config.Inbox.HandleDelivery(next.drone, next.Delivery)
	}
	offers := i.offers
	i.deliveries, i.offers = nil, ordered.Map[ID, mesh.NodeID]{}
	for id, drone := range offers.All() {
		i.handleOffer(drone, id)
	}
}
