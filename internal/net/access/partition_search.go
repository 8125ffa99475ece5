package access

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// A drone advertises only the drones that it reaches, so only a scan finds another partition. A handheld searches while its drone
// reaches less than half of the fleet, and while an urgent message is unanswered and any drone is unreachable. A search scans each
// channel once. The handheld returns to its drone after each, so that no gap outlasts the parking of its datagrams.
const (
	// The first search of a small partition starts after minorityDelay. Later ones wait for searchBackoffFactor times as long as
	// the partition has lasted, because the missing drones may be on the ground.
	minorityDelay, searchBackoffFactor, maxSearchInterval = 8 * time.Second, 3, 5 * time.Minute
	// These are the least intervals between the searches for a mayday, and for another urgent message.
	maydaySearchInterval, urgentSearchInterval = 10 * time.Second, time.Minute
	// unansweredLifetime covers the time after a scan, in which a sender has yet to find its recipients silent again.
	unansweredLifetime = 5 * time.Second
	// partitionTrialTime keeps a handheld with a drone that a search has found, until its messages have been repeated there.
	partitionTrialTime = 8 * time.Second
	// gatewayScanInterval separates the scans of a handheld with direct links. Consecutive gaps would outlast the relayGrace of its peers.
	gatewayScanInterval = 3 * time.Second
)

// Unanswered describes a handheld's urgent messages whose recipients are silent. The zero value is none.
type Unanswered struct {
	// Age is that of the latest one.
	Age       time.Duration
	HasMayday bool
}

// partitionSearch is the state of a Roamer that concerns other partitions.
type partitionSearch struct {
	getFleetSize  func() int
	getUnanswered func() Unanswered
	// minorityTime is since when the handheld's drones have reached less than half of the fleet, or mesh.Never.
	minorityTime time.Duration
	// endTime is that of the latest search, and resumeTime the earliest of the next scan.
	endTime, resumeTime time.Duration
	remainingCount      int        // of the channels of the present search
	isScanning          bool       // from the notice to the drone until the end of one scan
	found               *candidate // the drone that the latest scan has chosen, until the next review
	unanswered          Unanswered // the latest that was not zero
	unansweredUntil     time.Duration
	isForMessage        bool
}

func newPartitionSearch(now time.Duration) partitionSearch {
	return partitionSearch{
		getFleetSize: func() int { return 0 }, getUnanswered: func() Unanswered { return Unanswered{} },
		minorityTime: mesh.Never, endTime: now - maxSearchInterval, resumeTime: now, unansweredUntil: now,
	}
}

// SetFleetSize registers the source of the number of enrolled drones.
func (r *Roamer) SetFleetSize(getFleetSize func() int) { r.search.getFleetSize = getFleetSize }

// SetUnanswered registers the source of the handheld's unanswered messages.
func (r *Roamer) SetUnanswered(getUnanswered func() Unanswered) {
	r.search.getUnanswered = getUnanswered
}

// updateSearch starts or ends a search, for a drone that reaches reachableCount drones. If isGateway is set, only a mayday counts as
// unanswered, because the trial of another drone interrupts the maydays of the relayed handhelds.
func (s *partitionSearch) updateSearch(reachableCount, channelCount int, isGateway bool, now time.Duration) {
	fleetSize, unanswered := s.getFleetSize(), Unanswered{}
	if 2*reachableCount < fleetSize {
		s.minorityTime = min(s.minorityTime, now)
	} else {
		s.minorityTime = mesh.Never
	}
	if reachableCount < fleetSize {
		if current := s.getUnanswered(); current != (Unanswered{}) {
			s.unanswered, s.unansweredUntil = current, now+unansweredLifetime
		}
		if now < s.unansweredUntil && (s.unanswered.HasMayday || !isGateway) {
			unanswered = s.unanswered
		}
	}
	interval := mesh.Never
	if s.minorityTime <= now-minorityDelay {
		interval = min(searchBackoffFactor*(s.endTime-s.minorityTime), maxSearchInterval)
	}
	if s.isForMessage = unanswered != (Unanswered{}); unanswered.HasMayday {
		interval = min(interval, maydaySearchInterval)
	} else if s.isForMessage {
		interval = min(interval, max(unanswered.Age, urgentSearchInterval), maxSearchInterval)
	}
	if interval == mesh.Never {
		s.remainingCount = 0
	} else if s.remainingCount == 0 && now-s.endTime >= interval {
		s.remainingCount = channelCount
	}
}

// advanceSearch leaves the present drone for the next channel of a search, or starts the trial of a found one. It reports whether that ends the review.
func (r *Roamer) advanceSearch(isBusy bool, now time.Duration) bool {
	s := &r.search
	if r.selected.reachableCount == 0 {
		return false
	}
	found := s.found
	if s.found = nil; found == r.selected {
		s.resumeTime = now + partitionTrialTime
		if s.isForMessage {
			r.PostponeHandover(partitionTrialTime)
			return true
		}
	}
	s.updateSearch(r.selected.reachableCount, len(r.radio.Channels), r.companions.HasLinks(), now)
	if s.remainingCount == 0 || now < s.resumeTime || isBusy && now-max(s.resumeTime, s.endTime) < maxPostponement {
		return false
	}
	s.remainingCount, s.endTime = s.remainingCount-1, now
	if r.companions.HasLinks() {
		s.resumeTime = now + gatewayScanInterval
	}
	r.next = nil
	if r.radio.Channels[s.remainingCount] != *r.channel {
		s.isScanning = true
	} else if r.next = r.selectForeignDrone(now); r.next == nil {
		return false
	}
	r.state, r.deadline = stateLeaving, now+leaveTime
	r.links.AnnounceLeave(r.selected.Drone)
	return true
}

// scanForPartition listens on the next channel of the search.
func (r *Roamer) scanForPartition(now time.Duration) {
	r.environment.Counters["access_partition_scans"]++
	r.scanIndex = r.search.remainingCount + len(r.radio.Channels) - 1 // scanChannel takes the next
	r.scanChannel(now)
}

// endPartitionScan joins a drone of another partition, or else the previous one.
func (r *Roamer) endPartitionScan(now time.Duration) {
	r.search.isScanning, r.scanIndex = false, -1
	if foreign := r.selectForeignDrone(now); foreign != nil {
		r.startJoin(foreign, now)
	} else if slices.Contains(r.table.candidates, r.latest) {
		r.startJoin(r.latest, now)
	} else {
		r.findDrone(now)
	}
}

// selectForeignDrone returns the best drone on the present channel that no drone has lately advertised, or nil.
func (r *Roamer) selectForeignDrone(now time.Duration) *candidate {
	if r.channel.HasRadarDetection && r.companions.HasLinks() && !r.search.isForMessage { // the relayed handhelds could not send there
		return nil
	}
	best, _ := r.table.selectBest(r.latest, 0, now, func(c *candidate) bool {
		return c != r.latest && c.channel == r.channel && c.isHeard && now-c.heardTime < maxSilence && c.snrDB >= minUsableSNRDB &&
			(!c.isAdvertised() || now-c.Time > cellLifetime)
	})
	r.search.found = best
	return best
}
