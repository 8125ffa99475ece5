package message

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A processor is congested beyond maxLag, where it begins to shed jobs. Ordinary messages then keep
	// guaranteedSubmissionsPerSecond on each drone, which is 1.5 times their peak load.
	maxLag                         = 40 * time.Millisecond
	guaranteedSubmissionsPerSecond = 50
	// A radio is congested when a new upload would get less than minGrantedShare of its link. Submissions then
	// keep maxRadioShare of it, which a busy command post needs. With their deliveries and receipts they take about
	// four times that. The share falls to minRadioShare as their wait at the sender rises to backlogAge,
	// because a backlog is late at either share, and jobs need the rest.
	minGrantedShare              = 0.25
	minRadioShare, maxRadioShare = 0.05, 0.1
	backlogAge                   = time.Second
	maxThrottleInterval          = 2 * time.Second
	// On a radio without transfers, the messages themselves hold the grants, and a lower share would leave it idle.
	// At exclusiveRadioShare, submissions fill it together with their deliveries and receipts.
	exclusiveRadioShare = 0.25
	// From fullShedShare of shed job offers on, submissions and their headers keep only minRadioShare of each congested radio.
	fullShedShare = 0.25
	// Throttled senders would release their backlogs together when a congestion ends, and renew it. A radio therefore counts as
	// congested for radioHoldTime longer, which spans the gaps between uploads. After lagRiseTime of lag, the rate doubles only in each lagHalfLife.
	radioHoldTime            = 2 * time.Second
	lagRiseTime, lagHalfLife = 5 * time.Second, 8 * time.Second
	// throttleBurstCount messages are not slowed, so a person who types never notices the interval.
	throttleBurstCount = 4
)

// leakyBucket holds work, measured in time, that drains as the clock advances.
type leakyBucket struct{ level, updatedAt time.Duration }

// addWork adds cost, which may be 0, and returns the new level.
func (b *leakyBucket) addWork(now, cost time.Duration) time.Duration {
	b.level, b.updatedAt = max(b.level-max(now-b.updatedAt, 0), 0)+cost, now
	return b.level
}

// throttle is a drone's virtual queue of the ordinary submissions that meet congestion. It drains at their
// guaranteed rate, and its length is the interval that the drone asks of each sender. The senders together
// thus converge on that rate, in equal shares, and the excess waits on their disks.
type throttle struct {
	queue leakyBucket
	// lagWeight is the share of its cost under lag that a submission still has after the lag has ended.
	lagWeight           float64
	submittedAt         time.Duration
	radioCongestedUntil time.Duration
	shedShare           float64 // see updateShedShare
}

// updateShedShare returns the recent maximum of shedShare, which halves in each radioHoldTime. It precedes recordSubmission.
func (t *throttle) updateShedShare(now time.Duration, shedShare float64) float64 {
	t.shedShare = max(shedShare, t.shedShare*math.Exp2(-max(now-t.submittedAt, 0).Seconds()/radioHoldTime.Seconds()))
	return t.shedShare
}

func isCongested(link *mesh.Link) bool {
	return link.GrantedBytesPerSecond < minGrantedShare*link.BytesPerSecond
}

// getRadioCost returns the seconds that sizeBytes take at share of the radio of link.
func getRadioCost(sizeBytes int, share float64, link *mesh.Link) float64 {
	if link.RadioBytesPerSecond == 0 {
		return 0
	}
	return float64(sizeBytes) / (share * link.RadioBytesPerSecond)
}

// getSheddingCost returns the least cost, in seconds, of a submission to a drone that sheds shedShare of its job
// offers. Each message on a congested link then displaces a job. However slow meshLink is, submissions keep
// guaranteedSubmissionsPerSecond or minRadioShare of the radio of access.
func getSheddingCost(sizeBytes int, shedShare float64, access, meshLink *mesh.Link) (costSeconds float64) {
	for _, link := range [...]*mesh.Link{access, meshLink} {
		if isCongested(link) {
			costSeconds = max(costSeconds, getRadioCost(sizeBytes+summaryBytes, minRadioShare, link))
		}
	}
	costSeconds = min(costSeconds, max(1.0/guaranteedSubmissionsPerSecond, getRadioCost(sizeBytes+summaryBytes, minRadioShare, access)))
	return costSeconds * min(1, shedShare/fullShedShare)
}

// recordSubmission counts an ordinary submission over link, which has waited for waitTime at its sender and costs
// at least minCostSeconds. lag is the greater of its sender's and this drone's.
func (t *throttle) recordSubmission(now time.Duration, sizeBytes int, lag, waitTime time.Duration, link *mesh.Link, minCostSeconds float64) {
	elapsed, weight := now-t.submittedAt, 1.0
	t.submittedAt, t.lagWeight = now, t.lagWeight*math.Exp2(-max(elapsed, 0).Seconds()/lagHalfLife.Seconds())
	if lag > maxLag {
		t.lagWeight = min(1, t.lagWeight+min(max(elapsed, 0), lag).Seconds()/lagRiseTime.Seconds())
	} else {
		weight = t.lagWeight
	}
	costSeconds := max(minCostSeconds, weight/guaranteedSubmissionsPerSecond)
	if isCongested(link) {
		t.radioCongestedUntil = now + radioHoldTime
	}
	if now < t.radioCongestedUntil {
		share := maxRadioShare - (maxRadioShare-minRadioShare)*min(max(waitTime.Seconds()/backlogAge.Seconds(), 0), 1)
		if link.HasNoTransfers {
			share = exclusiveRadioShare
		}
		costSeconds = max(costSeconds, getRadioCost(sizeBytes, share, link))
	}
	t.queue.level = min(t.queue.addWork(now, time.Duration(costSeconds*float64(time.Second))), maxThrottleInterval)
}

// throttleSubmission passes an ordinary submission of the message id to the throttle. Successive messages sample
// the mesh links in turn, because their partners and routes are not yet known.
func (c *Custodian) throttleSubmission(id ID, sizeBytes int, senderLag, waitTime time.Duration) {
	access, _ := c.network.GetLink(id.Sender.ID) // a rerouted submission has none
	var minCostSeconds float64
	if shedShare := c.throttle.updateShedShare(c.Clock.Now(), c.JobShedShare); shedShare > 0 {
		if links := c.network.GetDroneLinks(); len(links) > 0 {
			minCostSeconds = getSheddingCost(sizeBytes, shedShare, &access, &links[id.Sequence%uint64(len(links))])
		}
	}
	c.throttle.recordSubmission(c.Clock.Now(), sizeBytes, max(senderLag, c.GetSustainedLag()), waitTime, &access, minCostSeconds)
}

// getInterval returns 0 for a queue that a burst of throttleBurstCount explains.
func (t *throttle) getInterval(now time.Duration) time.Duration {
	return max(t.queue.addWork(now, 0)-throttleBurstCount*time.Second/guaranteedSubmissionsPerSecond, 0)
}

// pacer applies the interval of a throttle at the sender.
type pacer struct {
	interval  time.Duration
	debt      float64 // submissions that the elapsed intervals have not yet paid for
	updatedAt time.Duration
	heardAt   time.Duration
}

// isActive reports whether a drone has lately asked for an interval.
func (p *pacer) isActive(now time.Duration) bool {
	return p.interval > 0 && now-p.heardAt < 2*maxThrottleInterval
}

// acquireToken counts a submission and returns 0, or returns how long it must wait.
func (p *pacer) acquireToken(now time.Duration) time.Duration {
	if !p.isActive(now) {
		p.debt, p.updatedAt = 0, now
		return 0
	}
	p.debt, p.updatedAt = max(p.debt-float64(now-p.updatedAt)/float64(p.interval), 0), now
	if excess := p.debt + 1 - throttleBurstCount; excess > 0 {
		return time.Duration(excess*float64(p.interval)) + 1
	}
	p.debt++
	return 0
}

// setInterval takes the interval of an acknowledgement. A recent one falls only gradually, because the sender's drones
// may disagree, and each acknowledgement would otherwise release a whole window. It also falls with time, because a long
// interval leaves few acknowledgements.
func (p *pacer) setInterval(now, interval time.Duration) {
	if p.isActive(now) {
		interval = max(interval, min(p.interval*7/8, p.interval-(now-p.heardAt)/2).Truncate(time.Millisecond))
	}
	p.interval, p.heardAt = min(interval, maxThrottleInterval), now
}
