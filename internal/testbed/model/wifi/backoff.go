package wifi

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The timing of 802.11's enhanced distributed channel access.
const (
	baseSlotTime, coverageSlotTime = 9 * time.Microsecond, 3 * time.Microsecond
	shortInterframeSpace           = 16 * time.Microsecond
	// senseTime is how long after its arrival a radio notices a signal.
	senseTime = 4 * time.Microsecond
	// legacyPreambleTime is that of a control frame.
	legacyPreambleTime = 20 * time.Microsecond
	metersPerSecond    = 299_792_458

	never = time.Duration(math.MaxInt64)
)

// arbitrationSlots holds the slots that each category waits on an idle channel before its back-off counts down.
var arbitrationSlots = [radio.CategoryCount]int{radio.CategoryBackground: 7, radio.CategoryBestEffort: 3, radio.CategoryVideo: 2, radio.CategoryVoice: 2}

// categoriesByPriority decides between the queues of one radio whose back-offs end together.
var categoriesByPriority = [...]radio.Category{radio.CategoryVoice, radio.CategoryVideo, radio.CategoryBestEffort, radio.CategoryBackground}

// backoffState is what keeps a station from sending besides the signals on the air.
type backoffState struct {
	// reservedUntil is the network allocation vector, and errorUntil the end of the longer wait after a damaged frame.
	reservedUntil, errorUntil time.Duration
	// An RTS reserves the channel until requestedUntil only if another frame begins before reservedUntil.
	requestedUntil time.Duration
	// isCommitted is set if the back-off of committedCategory ends before the station can notice a signal that has begun.
	isCommitted       bool
	committedCategory radio.Category
}

func (s *station) getPropagationDelay(otherIndex int) time.Duration {
	return time.Duration(s.environment.GetDistanceM(s.index, otherIndex) / metersPerSecond * float64(time.Second))
}

// drawBackoff starts the back-off of a queue that has packets.
func (s *station) drawBackoff(category radio.Category) {
	q, window := &s.queues[category], s.Windows[category]
	q.slotCount, q.readyTime = s.random.IntN(min((int(window.Min)+1)<<q.failureCount, int(window.Max)+1)), s.now
}

// getCountdownStart returns when the back-off of category counts its first slot, if no further signal arrives.
func (s *station) getCountdownStart(category radio.Category) time.Duration {
	idleTime := max(s.heldUntil, s.reservedUntil, s.errorUntil, s.SendAt, s.queues[category].readyTime)
	return idleTime + shortInterframeSpace + time.Duration(arbitrationSlots[category])*s.slotTime
}

// findFirstBackoff returns the queue whose back-off ends first, and when. The time is never if all are empty.
func (s *station) findFirstBackoff() (first radio.Category, due time.Duration) {
	due = never
	for _, category := range categoriesByPriority {
		if q := &s.queues[category]; len(q.turns) > 0 {
			if end := s.getCountdownStart(category) + time.Duration(q.slotCount)*s.slotTime; end < due {
				first, due = category, end
			}
		}
	}
	return first, due
}

func (s *station) isContending() bool { return s.packetCount > 0 && !s.exchange.isActive }

// scheduleBackoff makes backoffTimer fire no later than the first back-off ends. A signal only postpones that
// end, so it need not move the timer.
func (s *station) scheduleBackoff() {
	if s.isContending() && !s.isLoud && !s.isCommitted {
		if _, due := s.findFirstBackoff(); !s.backoffTimer.IsScheduled() || due < s.events.GetDueTime(&s.backoffTimer) {
			s.events.Schedule(&s.backoffTimer, max(due, s.now))
		}
	}
}

func (s *station) endBackoff() {
	category, due := s.findFirstBackoff()
	switch {
	case s.isCommitted:
		s.startExchange(s.committedCategory)
	case s.isContending() && !s.isLoud && due <= s.now:
		s.startExchange(category)
	default:
		s.scheduleBackoff()
	}
}

// senseCarrier stops the back-offs, if the channel was idle until the signal of sender.
func (s *station) senseCarrier(sender *station) {
	if s.isLoud || s.heldUntil > s.now {
		return
	}
	if s.isContending() && !s.isCommitted {
		s.stopCountdown(sender)
	}
	s.busyTime, s.busySince, s.heldUntil = s.busyTime+s.heldUntil-s.busySince, s.now, s.now
}

func (s *station) stopCountdown(sender *station) {
	noticeTime := s.now
	if sender != s {
		noticeTime += senseTime + s.getPropagationDelay(sender.index)
	}
	if category, due := s.findFirstBackoff(); due <= noticeTime && sender != s {
		s.isCommitted, s.committedCategory = true, category
		s.events.Schedule(&s.backoffTimer, max(due, s.now))
	}
	s.countSlots(noticeTime)
}

// countSlots subtracts the idle slots that began by until from each back-off.
func (s *station) countSlots(until time.Duration) {
	for category := range radio.CategoryCount {
		if q := &s.queues[category]; len(q.turns) > 0 {
			if start := s.getCountdownStart(category); start <= until {
				q.slotCount = max(0, q.slotCount-int((until-start)/s.slotTime)-1)
			}
			q.readyTime = s.now
		}
	}
}

// senseSilence resumes the back-offs once the signals on the air have fallen below loudDBm.
func (s *station) senseSilence() {
	s.isLoud, s.heldUntil = false, max(s.heldUntil, s.now)
	s.scheduleBackoff()
}

// deferAfterFrame applies the reservation of a frame that has just ended, or the longer wait if it was damaged.
func (s *station) deferAfterFrame(heard *frame, isWhole bool) {
	s.errorUntil = 0
	switch {
	case !isWhole:
		s.errorUntil = s.now + shortInterframeSpace + acknowledgementTime
	case heard.receiver == s.index:
	case heard.frameType == frameRTS:
		s.requestedUntil = s.now + heard.reservation
		s.reservedUntil = max(s.reservedUntil, s.now+2*shortInterframeSpace+ctsTime+2*s.slotTime+legacyPreambleTime)
	default:
		s.reservedUntil = max(s.reservedUntil, s.now+heard.reservation)
	}
}

// confirmReservation notes the start of a frame, which shows that the latest RTS may have been answered.
func (s *station) confirmReservation() {
	if s.now <= s.reservedUntil {
		s.reservedUntil = max(s.reservedUntil, s.requestedUntil)
	}
	s.requestedUntil = 0
}
