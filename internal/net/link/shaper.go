package link

import (
	"math"
	"time"
)

// getAirtime returns the time that byteCount bytes take at bytesPerSecond.
func getAirtime(byteCount, bytesPerSecond float64) time.Duration {
	return time.Duration(byteCount / bytesPerSecond * float64(time.Second))
}

// shaper models a queue that drains at a given rate. It needs no periodic refill.
type shaper struct {
	idleTime time.Duration // when the queue is empty
}

func newShaper(now time.Duration) shaper { return shaper{idleTime: now} }

// getDelay returns the length of the queue in time. It is negative if the queue is empty.
func (s *shaper) getDelay(now time.Duration) time.Duration { return s.idleTime - now }

func (s *shaper) charge(now time.Duration, unitCount int, unitsPerSecond float64) {
	s.idleTime = max(s.idleTime, now) + getAirtime(float64(unitCount), unitsPerSecond)
}

// tryCharge charges one unit unless the delay has reached burst.
func (s *shaper) tryCharge(now, burst time.Duration, unitsPerSecond float64) bool {
	if s.getDelay(now) >= burst {
		return false
	}
	s.charge(now, 1, unitsPerSecond)
	return true
}

func (s *shaper) limitDelay(now, limit time.Duration) { s.idleTime = min(s.idleTime, now+limit) }

// scaleDelay applies a change of rate to the units that are already queued.
func (s *shaper) scaleDelay(now time.Duration, factor float64) {
	if delay := s.getDelay(now); delay > 0 {
		s.idleTime = now + time.Duration(float64(delay)*factor)
	}
}

// meterTimeConstant is the memory of a rateMeter.
const meterTimeConstant = 20 * time.Millisecond

// rateMeter measures a byte rate with exponential decay.
type rateMeter struct {
	rate       float64 // bytes per second at updateTime
	updateTime time.Duration
}

func (m *rateMeter) getRate(now time.Duration) float64 {
	if now > m.updateTime {
		m.rate *= math.Exp(float64(m.updateTime-now) / float64(meterTimeConstant))
	}
	m.updateTime = now
	return m.rate
}

func (m *rateMeter) addBytes(now time.Duration, byteCount int) {
	m.rate = m.getRate(now) + float64(byteCount)/meterTimeConstant.Seconds()
}
