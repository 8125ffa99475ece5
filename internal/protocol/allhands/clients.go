package allhands

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

// A drone pushes each new entry to its clients, the handhelds whose anchor it is. It only *offers* an entry that a client has
// not acknowledged, or that is older than the client's arrival, because the client may have it from another drone.
// The passes of offers to one client are between these intervals apart. Each without a receipt doubles the interval.
const minOfferInterval, maxOfferInterval = 500 * time.Millisecond, 8 * time.Second

type client struct {
	peer      mesh.Peer
	arrivedAt time.Duration
	remaining []*entry // of the present pass
	interval  time.Duration
	// hasProgress reports that a receipt has come since the last page.
	hasProgress bool
	offerWindow
	timer timer.Timer
}

func (l *Log) updateClients() {
	l.anchored = l.network.AppendAnchored(l.anchored[:0])
	for id, current := range l.clients.All() {
		if !slices.Contains(l.anchored, current.peer) {
			l.timers.Cancel(&current.timer)
			l.clients.Delete(id)
		}
	}
	for _, peer := range l.anchored {
		if !l.clients.Has(peer.ID) {
			added := &client{peer: peer, arrivedAt: l.environment.Clock.Now()}
			added.timer.Fire = func() { l.offerPage(added) }
			l.clients.Set(peer.ID, added)
			l.pushExpedited(peer.ID)
			if l.entries.Len() > 0 {
				l.timers.ScheduleAfter(&added.timer, 0)
			}
		}
	}
}

// pushToClients delivers the new entry e, unless this drone broadcasts it to them, and schedules the offers that repair a loss.
func (l *Log) pushToClients(e *entry, isBroadcast bool) {
	var weakest []mesh.NodeID
	if isBroadcast && l.broadcaster != nil && l.isExpeditedEntry(e) {
		weakest = l.listWeakestClients()
	}
	for id, current := range l.clients.All() {
		if e.pending.Has(id) {
			if !isBroadcast || l.broadcaster == nil || !l.broadcaster.IsInCell(id) || slices.Contains(weakest, id) {
				l.queueEntry(id, e, 0)
			}
			if len(current.remaining) == 0 {
				current.interval = 0
				l.timers.ScheduleWithin(&current.timer, 2*minOfferInterval)
			} else if e.isUrgent() { // the repair of a lost push must not wait for the end of the pass
				current.remaining = slices.Insert(current.remaining, 0, e)
			}
		}
	}
}

// listWeakestClients returns the few clients at the cell's edge, which would often wait a second for the offer.
// The radio repeats a unicast. Where most clients are weak, as in ruins, all drones' unicasts would collide, so it returns none. See journal/urgent-tail.md.
func (l *Log) listWeakestClients() (weakest []mesh.NodeID) {
	const maxWeakCount, minWeakCellCount = 8, 2
	var links []mesh.Link
	for id := range l.clients.All() {
		if link, isLinked := l.network.GetLink(id); isLinked && l.broadcaster.IsAtCellEdge(id) {
			links = append(links, link)
		}
	}
	if len(links) > minWeakCellCount && 2*len(links) > l.clients.Len() {
		return nil
	}
	slices.SortStableFunc(links, func(a, b mesh.Link) int { return cmp.Compare(a.BytesPerSecond, b.BytesPerSecond) })
	for _, link := range links[:min(len(links), maxWeakCount)] {
		weakest = append(weakest, link.Peer.ID)
	}
	return weakest
}

// offerPage continues or begins a pass. A pass ends early if a page brought no receipt, as when the client's inbox is full.
func (l *Log) offerPage(c *client) {
	handheld, now := c.peer.ID, l.environment.Clock.Now()
	if current := l.feeds.Get(handheld); current != nil && current.hasRequests {
		l.timers.ScheduleAfter(&c.timer, minOfferInterval)
		return
	}
	if repeated, isFull := c.review(handheld, now); isFull {
		l.sendOffers(handheld, repeated)
		l.timers.ScheduleAfter(&c.timer, minOfferInterval)
		return
	}
	isContinued := len(c.remaining) > 0
	if c.hasProgress {
		c.interval = 0
	}
	if isContinued && !c.hasProgress && c.remaining[0].Priority == PriorityOrdinary && l.environment.Random.IntN(2) == 0 {
		c.remaining = nil // Half of such passes go on, because a later entry may be what the others wait for.
	}
	c.hasProgress = false
	hasPending := isContinued
	if !isContinued {
		c.offerWindow = offerWindow{expiresAt: now + pageTimeout}
		for _, e := range l.entries.All() {
			// The receipt of a pushed entry needs up to one batch interval, a sync and a round trip.
			if e.pending.Has(handheld) {
				if hasPending = true; e.arrivedAt < c.arrivedAt || now-e.arrivedAt >= 2*minOfferInterval {
					c.remaining = append(c.remaining, e)
				}
			}
		}
		sortOffers(c.remaining)
	}
	page := c.remaining[:countPageEntries(c.remaining)]
	l.sendOffers(handheld, page)
	c.offered = append(c.offered, page...)
	if c.remaining = c.remaining[len(page):]; len(c.remaining) > 0 {
		l.timers.ScheduleAfter(&c.timer, minOfferInterval)
	} else if c.remaining = nil; hasPending {
		c.interval = min(max(2*c.interval, minOfferInterval), maxOfferInterval)
		l.timers.ScheduleAfter(&c.timer, c.interval)
	}
}

func (l *Log) sendOffers(handheld mesh.NodeID, entries []*entry) {
	urgentCount := 0
	for _, e := range entries {
		if e.isUrgent() {
			urgentCount++
		}
	}
	urgentClass := l.selectRepairClass(handheld, urgentCount)
	for _, e := range entries {
		if !e.isDeleted && e.pending.Has(handheld) {
			class := mesh.ClassRepair
			if e.isUrgent() {
				class = urgentClass
			}
			l.environment.Counters["all_hands_offers"]++
			l.sendRecord(handheld, class, &record{kind: kindOffer, flags: selectFlag(e.isUrgent(), flagUrgent), Entry: e.Entry})
		}
	}
}
