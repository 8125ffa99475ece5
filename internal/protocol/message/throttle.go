package message

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// A processor is congested beyond maxLag, where it sheds many jobs. A lower value delays normal traffic by seconds.
	maxLag = 35 * time.Millisecond
	// A throttle that has been active for minBacklogTime has caused a backlog. That drains only below
	// maxBacklogLag, where no job is shed, so that an overload does not cost jobs after its end.
	minBacklogTime, maxBacklogLag = 5 * time.Second, 15 * time.Millisecond
	// A radio is congested when a new upload would get less than minGrantedShare of its link, and submissions
	// take more than maxRadioShare. With their deliveries and receipts, messages take about three times that.
	minGrantedShare, maxRadioShare = 0.25, 0.12
	// A drone that sheds more than minJobShedShare asks for fairInterval from fairRadioShare on. That slows only the fastest senders.
	minJobShedShare, fairRadioShare, fairInterval = 0.6, 0.03, 30 * time.Millisecond
	// A drone adapts its interval once per throttlePeriod.
	throttlePeriod = 100 * time.Millisecond
	// minSubmissionsPerSecond is the share of a congested drone that ordinary messages keep.
	minSubmissionsPerSecond = 45
	// The bounds of an interval that is not 0.
	minThrottleInterval, maxThrottleInterval = 4 * time.Millisecond, 2 * time.Second
	// throttleBurstCount messages are not slowed, so a person who types never notices the interval.
	throttleBurstCount = 4
)

// throttle is a drone's control of the least interval between the ordinary submissions of each sender. The
// excess then waits on the senders' disks, where it costs neither airtime nor processor time. The interval
// travels in each acknowledgement, and is 0 without congestion.
type throttle struct {
	interval                        time.Duration
	activeTime                      time.Duration // for which interval has exceeded fairInterval
	periodStart                     time.Duration
	submissionCount, submittedBytes int
	laggingCount, saturatedCount    int // submissions that met a congested processor, and a saturated radio
}

// recordSubmission counts an ordinary submission over link. lag is the greater of its sender's and this drone's.
func (t *throttle) recordSubmission(now time.Duration, sizeBytes int, lag time.Duration, link *mesh.Link, jobShedShare float64) {
	t.submissionCount, t.submittedBytes = t.submissionCount+1, t.submittedBytes+sizeBytes
	if lag > maxLag || lag > maxBacklogLag && t.activeTime > minBacklogTime {
		t.laggingCount++
	}
	if link.GrantedBytesPerSecond < minGrantedShare*link.BytesPerSecond {
		t.saturatedCount++
	}
	elapsed := now - t.periodStart
	if elapsed < throttlePeriod {
		return
	}
	radioShare := 0.0
	if 2*t.saturatedCount > t.submissionCount {
		radioShare = float64(t.submittedBytes) / (link.RadioBytesPerSecond*elapsed.Seconds() + 1)
	}
	interval := t.interval - t.interval*min(elapsed/throttlePeriod, 16)/16
	if (radioShare > maxRadioShare || 2*t.laggingCount > t.submissionCount) && float64(t.submissionCount) > minSubmissionsPerSecond*elapsed.Seconds() {
		interval = min(max(2*t.interval, minThrottleInterval), maxThrottleInterval)
	} else if radioShare > fairRadioShare && jobShedShare > minJobShedShare {
		interval = max(interval, fairInterval)
	} else if interval < minThrottleInterval {
		interval = 0
	}
	activeTime := t.activeTime + elapsed
	if min(interval, t.interval) <= fairInterval {
		activeTime = 0
	}
	*t = throttle{interval: interval, activeTime: activeTime, periodStart: now}
}

// pacer applies the interval of a throttle at the sender.
type pacer struct {
	interval  time.Duration
	debt      float64 // submissions that the elapsed intervals have not yet paid for
	updatedAt time.Duration
	heardAt   time.Duration
}

// getInterval returns 0 once no drone has confirmed the interval for a while.
func (p *pacer) getInterval(now time.Duration) time.Duration {
	if now-p.heardAt > 2*maxThrottleInterval {
		p.interval = 0
	}
	return p.interval
}

// acquireToken counts a submission and returns 0, or returns how long it must wait.
func (p *pacer) acquireToken(now time.Duration) time.Duration {
	if p.getInterval(now) == 0 {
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

// setInterval takes the interval of an acknowledgement. It falls only gradually, because the sender's drones
// may disagree, and each acknowledgement would otherwise release a whole window.
func (p *pacer) setInterval(now, interval time.Duration) {
	p.interval, p.heardAt = min(max(interval, (p.getInterval(now)*7/8).Truncate(time.Millisecond)), maxThrottleInterval), now
}
