package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// An idle link sends nothing: it expires when its neighbor's beacons stop, and the next beacon revives it.
// On a link in use, a missing acknowledgement starts a series of probes. It is broken if nothing at all
// is heard for so many probes that loss is an implausible cause, and for so long that delay is one too.
// Probes are counted as well as timed, and expiry counts only running time, so a pause of this node ends no link.
const (
	// stallProbeCount is the number of silent probes after which bulk is held.
	stallProbeCount = 4
	// segmentProbeCount is how many probes of a series may be retransmissions of the overdue segment.
	segmentProbeCount = 2
	// The accepted chances that loss alone defeats a series of probes, or of beacons.
	falseBreakProbability, falseExpiryProbability = 1e-5, 1e-4
	// lossMargin covers a loss estimate that is noisy, and lags behind a fading link.
	lossMargin                            = 0.1
	maxLossProbeCount, maxLossBeaconCount = 60, 16
	// The bound on how long a radio with carrier sense may defer and retry one frame. The radio learns the
	// delay from answers that come after a link has seemed stalled.
	maxChannelAccessDelay = 150 * time.Millisecond
	accessDelayHalfLife   = 10 * time.Second
	// maxCleanLoss is the loss up to which two missed beacons are worth a probe.
	maxCleanLoss = 0.04
	// oneWayTimeout is how long a neighbor that is heard may leave all probes unanswered.
	oneWayTimeout = 2 * time.Second
	// maxProbesPerSecond is shared by the links of a radio. Many silent links at once suggest a busy channel.
	maxProbesPerSecond = 500
	maxProbeInterval   = 200 * time.Millisecond

	// resumeProbeCount is the length of a series that tries to bring a link up, before one probe for each
	// further address of the neighbor. maxResumeDelay is the longest pause between two series.
	resumeProbeCount, maxResumeDelay = 3, time.Second
	// revivalWindow is the silence up to which an expired link is assumed still to work in both directions.
	revivalWindow = 30 * time.Second
)

// probeSeries is the state of the probes since the latest acknowledgement.
type probeSeries struct {
	isProbing        bool
	probeCount       int
	silentProbeCount int           // since the latest packet of any type
	seriesTime       time.Duration // of the first probe
	probeTime        time.Duration // of the next probe
}

// failureDetector decides when a link is probed, and when it is broken.
type failureDetector struct {
	*path
	probeSeries
	isExpired   bool // the link went down while idle
	resumeCount int  // unanswered series since the link went down
	resumeTime  time.Duration
}

func newFailureDetector(p *path) failureDetector {
	return failureDetector{path: p, resumeTime: p.local.now}
}

// hasSilentProbes reports that several consecutive probes are unanswered, so that a break is likely.
func (d *failureDetector) hasSilentProbes() bool {
	return d.silentProbeCount >= stallProbeCount && d.local.now-d.seriesTime >= d.getTolerance()
}

// getSilenceTimeout returns the silence after which the link expires.
func (d *failureDetector) getSilenceTimeout() time.Duration {
	beaconCount := min(math.Log(falseExpiryProbability)/math.Log(d.getAssumedLoss()), maxLossBeaconCount)
	return time.Duration(float64(d.beaconInterval)*beaconCount) + 2*d.getTolerance()
}

// getExpiryTime returns when the link expires without a further packet. A pause of this node does not count as
// silence, because the neighbor may have shared it.
func (d *failureDetector) getExpiryTime() time.Duration {
	silence := d.local.getRunningTime() - d.heardRunningTime
	return d.local.now + d.getSilenceTimeout() - silence
}

func (d *failureDetector) getRequiredProbeCount() int {
	delivery := 1 - d.getAssumedLoss() - min(d.loss, lossMargin)
	lossCount := min(math.Log(falseBreakProbability)/math.Log(1-delivery*delivery), maxLossProbeCount)
	return max(d.local.tuning.BreakProbeCount, int(lossCount)+1)
}

// scheduleProbe sends the required probes quickly, but no more than five in a long round trip, and backs off after them.
func (d *failureDetector) scheduleProbe() {
	now, requiredCount := d.local.now, d.getRequiredProbeCount()
	d.radio.probes.charge(now, 1, maxProbesPerSecond)
	switch {
	case !d.roundTrip.hasSample:
		d.probeTime = now + min(handshakeRetryInterval*time.Duration(d.probeCount), maxProbeInterval)
	case d.probeCount < segmentProbeCount:
		d.probeTime = now + d.roundTrip.getBase() + mesh.TickInterval + 2*d.lag + d.getContentionMargin()
	case d.silentProbeCount < requiredCount && d.probeCount < 2*requiredCount:
		// Probes that are closer than a few packets would share the fate of one full queue.
		spread := max((d.roundTrip.getBase()-2*initialRoundTripTime)/3, (d.getBreakTolerance()-busyDelay/2)/time.Duration(requiredCount), getAirtime(2*fullPacketAirBytes, d.window.rate))
		d.probeTime = max(now+spread+(d.getContentionMargin()+d.lag)/2, d.radio.probes.idleTime-mesh.TickInterval)
	default:
		d.probeTime = now + max(d.getQueueTimeout()+d.roundTrip.getJitter(), min((now-d.seriesTime)/8, maxProbeInterval))
	}
}

// getBreakTolerance is getTolerance for the verdict. A saturated radio's queue can fill faster than beacons
// announce it. The narrower the radio, the lower its least grant, and the longer it stays full.
func (d *failureDetector) getBreakTolerance() time.Duration {
	if !d.isRadioSaturated() {
		return d.getTolerance()
	}
	grantTime := getAirtime(fullPacketAirBytes/2, min(d.announcedGrant, d.radio.getSpareRate()))
	return max(d.getTolerance(), min(2*busyDelay+grantTime, 2*maxSpike))
}

// hasFailedProbes reports that the answer to the last required probe is overdue.
func (d *failureDetector) hasFailedProbes() bool {
	elapsed, requiredCount := d.local.now-d.seriesTime-2*d.getBreakTolerance(), d.getRequiredProbeCount()
	isSilent := d.silentProbeCount >= requiredCount && d.local.now >= d.probeTime && elapsed >= 0
	return isSilent || d.probeCount >= 2*requiredCount && elapsed >= oneWayTimeout
}
