package access

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Two handhelds hear each other only on one channel. One without a drone therefore calls on each channel that it scans, and stays where
// another gives it a path to a drone. After a sweep of all channels without either, it waits on the first, the meeting channel. The handhelds
// that meet there make the next sweep together, so their links last. See docs/direct-links.md.
const (
	// A handheld waits on the meeting channel for one to two times minMeetingTime, and for linkedMeetingFactor times that if it has links there.
	minMeetingTime, linkedMeetingFactor = time.Second, 3
	// maxSearchTime ends the first sweep after the loss of a drone, which attempts to join the advertised ones prolong.
	// silentSearchTime replaces it if the lost link was strong and no drone has been heard since, as indoors or after a landing of the fleet.
	maxSearchTime, silentSearchTime = 7 * time.Second, 2500 * time.Millisecond
	// moveDelay lets the announcement of a change of channel pass all relays.
	moveDelay = 100 * time.Millisecond
	// relayGrace is how long a handheld stays after its path to a drone has ended. It covers a handover of the gateway.
	relayGrace = 1200 * time.Millisecond
	// A relayed handheld asks the drones on its channel for more power every relayedSolicitationInterval.
	relayedSolicitationInterval = 5 * time.Second
)

// These stand for a channel in the announcement of a sweep. A handheld may send on a channel with radar detection only near a drone, so
// links break there. A short sweep ends before those channels, which come last, so linked handhelds prefer it. The first
// fullSweepPeriod sweeps after any sign of a drone are full, and then the last of each fullSweepPeriod.
const shortSweep, fullSweep, fullSweepPeriod = 0, 255, 3

// Companions are the links to other handhelds, as a Roamer drives them.
type Companions interface {
	// IsRelayed reports whether they give a path to a drone, and HasOffer whether a handheld has just offered one.
	IsRelayed() bool
	HasOffer() bool
	// HasLinks reports whether there is any link, and IsInUse whether there is one or a handheld has just asked for one.
	HasLinks() bool
	IsInUse() bool
	// CallSoon asks the handhelds on the present channel for a link.
	CallSoon()
	// AnnounceMove tells the linked handhelds that this one changes to channel after delay.
	AnnounceMove(channel uint8, delay time.Duration)
}

type noCompanions struct{}

func (noCompanions) IsRelayed() bool                   { return false }
func (noCompanions) HasOffer() bool                    { return false }
func (noCompanions) HasLinks() bool                    { return false }
func (noCompanions) IsInUse() bool                     { return false }
func (noCompanions) CallSoon()                         {}
func (noCompanions) AnnounceMove(uint8, time.Duration) {}

// meeting is the state of a Roamer that concerns other handhelds.
type meeting struct {
	companions Companions
	// calledCount is the number of channels on which the present sweep has called, and hasCalled covers the present channel.
	calledCount           int
	hasCalled, isExtended bool
	isMeeting             bool
	sweepCount            int           // since the latest beacon of a drone
	wasGateway            bool          // when it lost its drone. The handhelds behind it then make a sweep before they meet.
	stayTime              time.Duration // until which the handheld keeps its channel
	// meetingTime is the length of the present or the latest meeting without links, or 0 if there was none since the last path to a drone.
	meetingTime             time.Duration
	moveChannel             *radio.ChannelInfo // to which it follows its gateway at the deadline
	relayedSolicitationTime time.Duration
}

// SetCompanions registers the handheld's links to other handhelds.
func (r *Roamer) SetCompanions(companions Companions) { r.companions = companions }

// GetContact reports whether a handheld without a drone may call now, and whether it stays on its channel for longer than a scan.
func (r *Roamer) GetContact() (mayCall, isStaying bool) {
	now := r.environment.Clock.Now()
	isStaying = now < r.stayTime || len(r.radio.Channels) == 1
	return r.state == stateScanning && now >= r.listenTime && (r.hasCalled || isStaying), isStaying
}

// FollowMove takes the announcement of another handheld, and reports whether this one follows it.
func (r *Roamer) FollowMove(channel uint8, delay time.Duration) bool {
	target := r.radio.findChannel(channel)
	if r.state != stateScanning || r.search.isScanning || r.moveChannel != nil || target == nil && (channel != shortSweep && channel != fullSweep || !r.isMeeting && r.calledCount > 0) {
		return false
	}
	r.endMeeting(r.environment.Clock.Now()+delay, channel)
	if r.moveChannel = target; target != nil {
		r.calledCount = 0
	}
	return true
}

func (r *Roamer) endMeeting(endTime time.Duration, sweep uint8) {
	r.isMeeting, r.calledCount, r.scanIndex, r.stayTime, r.deadline = false, 1, 0, endTime, endTime
	r.sweepCount++
	for _, channel := range r.radio.Channels {
		if channel.HasRadarDetection && sweep == shortSweep {
			r.calledCount++
		}
	}
}

func (r *Roamer) callOnChannel() {
	r.links.SolicitLink(0, 0)
	if !r.hasCalled && !r.companions.IsRelayed() && !r.search.isScanning {
		r.hasCalled = true
		r.calledCount++
		r.companions.CallSoon()
	}
}

// announceMove returns the least delay of a change to channel that lets the relayed handhelds follow.
func (r *Roamer) announceMove(channel *radio.ChannelInfo, delay time.Duration) time.Duration {
	if channel == r.channel || !r.companions.HasLinks() {
		return delay
	}
	delay = max(delay, moveDelay)
	r.companions.AnnounceMove(uint8(channel.Number), delay)
	return delay
}

// mayJoin keeps a handheld that has or awaits companions from leaving them for a drone that it does not hear.
func (r *Roamer) mayJoin(c *candidate, now time.Duration) bool {
	isBound := r.companions.IsRelayed() || now < r.stayTime || r.companions.HasLinks() && r.meetingTime > 0
	return !isBound || r.moveChannel == nil && c.channel == r.channel && c.isHeard && c.heardTime >= now-maxSilence
}

// stayForCompanions listens on the present or the meeting channel in place of the next scan, and reports whether it does.
func (r *Roamer) stayForCompanions(now time.Duration) bool {
	r.solicitationTime = r.selectRelayedSolicitation(now)
	switch {
	case r.moveChannel != nil:
		r.changeChannel(r.moveChannel, now)
		r.moveChannel, r.stayTime = nil, r.listenTime+relayGrace
	case r.companions.IsRelayed():
		r.heardTime = now - maxHandoverTime // maxSearchTime counts from the end of this path, which is no handover
		r.meeting = meeting{companions: r.companions, stayTime: now + relayGrace, relayedSolicitationTime: r.relayedSolicitationTime}
	case now < r.stayTime:
	case r.companions.HasOffer() && !r.isExtended:
		r.isExtended, r.stayTime = true, now+dwellTime
	case r.isMeeting && r.companions.HasLinks() && !r.isExtended:
		r.isExtended, r.stayTime = true, now+(linkedMeetingFactor-1)*r.meetingTime
	case r.isMeeting || r.calledCount == 0 && r.companions.HasLinks(): // also when their path to a drone has ended
		sweep := uint8(fullSweep)
		isFullDue := r.isMeeting && (r.sweepCount < fullSweepPeriod || (r.sweepCount+1)%fullSweepPeriod == 0) // a lost gateway avoids radar channels
		if r.companions.HasLinks() && !isFullDue {
			sweep = shortSweep
		}
		r.companions.AnnounceMove(sweep, moveDelay)
		r.endMeeting(now+moveDelay, sweep)
	case r.calledCount >= len(r.radio.Channels) || r.meetingTime == 0 && r.latest != nil && now-r.heardTime >= r.getSearchTime():
		r.changeChannel(&r.radio.Channels[0], now)
		r.meetingTime = minMeetingTime + time.Duration(r.environment.Random.Int64N(int64(minMeetingTime)))
		r.isMeeting, r.stayTime, r.solicitationTime = true, max(now, r.listenTime)+r.meetingTime, max(now, r.listenTime)
	default:
		return false
	}
	r.state, r.deadline = stateScanning, min(r.stayTime, max(now, r.listenTime)+dwellTime)
	r.selectDrone(nil)
	return true
}

// getSearchTime returns for how long after the loss of r.latest the handheld looks only for drones.
func (r *Roamer) getSearchTime() time.Duration {
	if r.wasGateway || r.latest.snrDB < marginalSNRDB || slices.ContainsFunc(r.table.candidates, func(c *candidate) bool { return c.isHeard && c.heardTime > r.heardTime }) {
		return maxSearchTime
	}
	return silentSearchTime
}

func (r *Roamer) selectRelayedSolicitation(now time.Duration) time.Duration {
	if !r.companions.IsRelayed() || now < r.relayedSolicitationTime {
		return mesh.Never
	}
	r.relayedSolicitationTime = now + relayedSolicitationInterval
	return now
}
