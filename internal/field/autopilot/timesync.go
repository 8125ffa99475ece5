package autopilot

import (
	"math"
	"slices"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
)

// maxOpenRequestCount bounds the requests that await a response, and so the longest round trip in heartbeat intervals.
const maxOpenRequestCount = 64

// timeSync measures round trips to the autopilot with TIMESYNC. Timestamps alone show no delay that exists from the first message on,
// and cannot tell a later one from a clock that a time daemon has slewed.
type timeSync struct {
	openRequestTimes []time.Duration // in ascending order
	latest           syncPoint
	roundTripTimes   [2]time.Duration // the latest ones
	// isLatestPending is set from a response until the next position. hasOffsetBounds is set from the first such position on.
	isLatestPending, hasOffsetBounds bool
	// minOffset is the least true offset of the position's clock that the latest response allows. A slew voids the bounds of earlier ones.
	minOffset time.Duration
}

// syncPoint says that a message that follows a response, and has at least the response's uptime, was sent after requestTime.
type syncPoint struct{ requestTime, uptime time.Duration }

// getMinOffset bounds the true offset of a senderClock whose message with messageUptime followed the response.
func (p syncPoint) getMinOffset(messageUptime time.Duration) time.Duration {
	return p.requestTime - max(p.uptime, messageUptime)
}

func (s *timeSync) createRequest(now time.Duration) *common.MessageTimesync {
	s.openRequestTimes = append(s.openRequestTimes[max(0, len(s.openRequestTimes)+1-maxOpenRequestCount):], now)
	return &common.MessageTimesync{Ts1: now.Nanoseconds()}
}

// handleResponse knows a response to this computer by its ts1, because many autopilots name no target.
func (s *timeSync) handleResponse(response *common.MessageTimesync, now time.Duration) {
	requestTime, uptime := time.Duration(response.Ts1), time.Duration(response.Tc1)
	index := slices.Index(s.openRequestTimes, requestTime)
	if index < 0 || uptime <= 0 {
		return
	}
	if uptime > math.MaxUint32*time.Millisecond { // MAVLink also allows Unix time
		uptime = 0
	}
	s.openRequestTimes, s.latest = s.openRequestTimes[index+1:], syncPoint{requestTime, uptime}
	s.roundTripTimes = [2]time.Duration{now - requestTime, s.roundTripTimes[0]}
	s.isLatestPending = true
}

// updateOffsetBounds must be called after clock has dated a position.
func (s *timeSync) updateOffsetBounds(clock *senderClock) {
	if !s.isLatestPending {
		return
	}
	s.minOffset = s.latest.getMinOffset(clock.uptime)
	s.isLatestPending, s.hasOffsetBounds = false, true
}

// getMaxDelay bounds the delay of clock's latest position. A round trip alone overstates it if the link has recovered since.
func (s *timeSync) getMaxDelay(clock *senderClock) time.Duration {
	delay := s.getRoundTripTime()
	if s.hasOffsetBounds {
		delay = min(delay, clock.getDelay()+clock.offset-s.minOffset)
	}
	return max(delay, clock.getDelay())
}

// getRoundTripTime ignores a single slow response. It is zero until the second one.
func (s *timeSync) getRoundTripTime() time.Duration { return slices.Min(s.roundTripTimes[:]) }
