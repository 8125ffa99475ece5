package job

import (
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/transfer"
)

// Where neighbors share a channel, a requester listens before it uploads. The job waits at the handheld,
// and moves no byte, until a random backoff has passed on an idle channel. Second copies never wait, so jobs
// that have begun finish before new ones start. See journal/shared-air.md.
const (
	// senseInterval is the time between two surveys, and senseWindow the time constant of their average.
	senseInterval, senseWindow = 4 * time.Millisecond, 10 * time.Millisecond
	// An upload leaves gaps between its frames: minIdleShare of the time, plus yieldWeight of what others use.
	// Without gaps, two senders that do not hear each other starve the drones between them for seconds.
	minIdleShare, yieldWeight, maxIdleShare = 0.3, 0.8, 0.8
	// hiddenSpread is the difference between two radios' utilizations that proves such senders.
	hiddenSpread = 0.1
	// backoffUnit is the longest backoff on a channel that is half used. It grows with the utilization.
	backoffUnit = 18 * time.Millisecond
	// idleExponent slows the backoff on a partly busy channel, which may carry a transfer that others starve.
	idleExponent = 5
	// maxListenTime is the age at which a job stops waiting. A later upload could not be judged by RefusalTimeout.
	maxListenTime = 1150 * time.Millisecond
)

// channelMeter averages the surveys of one channel.
type channelMeter struct {
	survey    mesh.Channel
	busyShare float64 // by other nodes, since the previous survey or in about the last senseWindow
}

// addSurvey returns the time for which the channel was busy since the previous survey.
func (m *channelMeter) addSurvey(survey mesh.Channel) (busyTime time.Duration) {
	if elapsed := survey.SampledAt - m.survey.SampledAt; survey.ID == m.survey.ID && elapsed > 0 {
		busyTime = min(max(0, survey.BusyTime-m.survey.BusyTime), elapsed)
		share := float64(max(0, busyTime-(survey.TransmitTime-m.survey.TransmitTime))) / float64(elapsed)
		m.busyShare += (min(share, 1) - m.busyShare) * min(1, float64(elapsed)/float64(senseWindow))
	}
	m.survey = survey
	return busyTime
}

// senseChannel surveys the channel toward drone. It returns zero if the radio gives no survey.
func (r *Requester) senseChannel(drone mesh.NodeID) channelMeter {
	survey := r.network.GetChannel(drone)
	if survey.ID == 0 {
		return channelMeter{}
	}
	index := slices.IndexFunc(r.channels, func(m channelMeter) bool { return m.survey.ID == survey.ID })
	if index < 0 {
		index, r.channels = len(r.channels), append(r.channels, channelMeter{})
	}
	r.channels[index].addSurvey(survey)
	return r.channels[index]
}

// estimateHiddenLoad returns, from 0 to 1, how certain it is that senders who do not hear each other are
// uploading nearby. Radios that report the same utilization of a channel sense the same senders.
func estimateHiddenLoad(candidates []candidate) float64 {
	var radios []radioLoad
	spread, pressure := 0.0, 0.0
	for _, c := range candidates {
		radios, pressure = append(radios, c.load.access, c.load.mesh), max(pressure, c.load.uploadPressure)
	}
	for _, first := range radios {
		for _, second := range radios {
			if first.channel != 0 && first.channel == second.channel {
				spread = max(spread, first.utilization-second.utilization)
			}
		}
	}
	return min(1, pressure, spread/hiddenSpread)
}

// paceUploads makes the job's uploads yield to the other senders on their channels. Two uploads on different
// channels run at once, because each gets only a part of its channel.
func (r *Requester) paceUploads(job *openJob) {
	paceUpload := func(upload *transfer.Outgoing, drone mesh.NodeID) (channelID uint16) {
		channel := r.senseChannel(drone)
		upload.IdleShare = job.hiddenLoad * min(maxIdleShare, minIdleShare+yieldWeight*channel.busyShare)
		return channel.survey.ID
	}
	if job.hiddenLoad == 0 {
		return
	}
	channelID := paceUpload(job.upload, job.ingress)
	if job.secondUpload == nil {
		return
	}
	secondChannelID := paceUpload(job.secondUpload, job.Placement.Standby)
	if secondChannelID != channelID {
		job.secondUpload.RemovePredecessor()
	}
}

// getImpact returns, from 0 to 1, how much an upload of that airtime delays others, and so must defer to them.
func getImpact(airtime time.Duration) float64 {
	const fullImpactAirtime = 160 * time.Millisecond
	return min(1, float64(airtime)/float64(fullImpactAirtime))
}

// predictBusyTime returns the further wait of an upload of that airtime, whose channel has not been idle for
// maxListenTime. Only a large input with a long deadline can afford it, and none on a saturated channel.
func predictBusyTime(airtime time.Duration, utilization float64) time.Duration {
	return max(2*maxListenTime, scaleDuration(airtime, max(4, 1/(1.01-utilization))))
}

// channelBackoff is a job's wait for a shared channel. It is zero while the job does not wait.
type channelBackoff struct {
	startedAt, countedAt time.Duration
	remaining            time.Duration
}

// waitForChannel postpones the job's round until its backoff has passed, and reports whether it did.
func (r *Requester) waitForChannel(job *openJob, s *specification, candidates []candidate, now time.Duration) bool {
	if len(candidates) == 0 || !candidates[0].isShared || s.isUrgent || s.isAdmitted {
		return false
	}
	best, backoff := &candidates[0], &job.channelBackoff
	airtime := getTransferTime(s.sizeBytes, best.bytesPerSecond)
	if backoff.startedAt == 0 {
		utilization := best.load.access.utilization
		window := scaleDuration(backoffUnit, getImpact(airtime)*utilization/(1.05-utilization))
		*backoff = channelBackoff{now, now, senseInterval/2 + scaleDuration(window, r.environment.Random.Float64())}
	}
	// Other traffic than uploads need not end, so only a long upload waits before beacons have reported any.
	speed := math.Pow(1.01-best.busyShare, idleExponent*min(getImpact(airtime), max(best.load.uploadPressure, airtime.Seconds())))
	backoff.remaining -= scaleDuration(now-backoff.countedAt, speed)
	backoff.countedAt = now
	if backoff.remaining <= 0 || max(now-backoff.startedAt, RefusalTimeout-s.uploadWithin) >= maxListenTime {
		return false
	}
	job.phase, job.timerAt = phaseBackoff, now+senseInterval
	return true
}
