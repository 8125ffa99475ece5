package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// A radio's survey is read at most once per surveyInterval, and averaged over contentionMemory.
	surveyInterval, contentionMemory = 100 * time.Millisecond, 500 * time.Millisecond
)

// holdPolicy says how long the links of one interface wait so that datagrams and acknowledgements share frames.
type holdPolicy struct {
	// The waits grow from zero at a busy share of idleShare to their maxima at saturatedShare.
	idleShare, saturatedShare         float64
	maxHold, maxDeferral, maxAckDelay time.Duration
}

// holdPolicies is indexed by Interface. A late acknowledgement delays the detection of a blocked mesh link. A handheld
// has no other route, and so little traffic that only a long wait lets its acknowledgements share a frame.
var holdPolicies = [interfaceCount]holdPolicy{
	InterfaceMesh:   {idleShare: 0.15, saturatedShare: 0.65, maxHold: 250 * time.Millisecond, maxDeferral: time.Second, maxAckDelay: 400 * time.Millisecond},
	InterfaceAccess: {idleShare: 0.05, saturatedShare: 0.35, maxHold: 60 * time.Millisecond, maxDeferral: 500 * time.Millisecond, maxAckDelay: 600 * time.Millisecond},
}

// GetContentionWindows returns the value of radio.Settings.Windows that suits the link layer's use of the access categories.
func GetContentionWindows(role radio.Role) [radio.CategoryCount]radio.ContentionWindow {
	if role == radio.RoleMesh {
		return [...]radio.ContentionWindow{
			radio.CategoryVoice: {Min: 15, Max: 63}, radio.CategoryVideo: {Min: 31, Max: 255},
			radio.CategoryBestEffort: {Min: 127, Max: 1023}, radio.CategoryBackground: {Min: 63, Max: 1023},
		}
	}
	return [...]radio.ContentionWindow{
		radio.CategoryVoice: {Min: 7, Max: 63}, radio.CategoryVideo: {Min: 15, Max: 255},
		radio.CategoryBestEffort: {Min: 15, Max: 1023}, radio.CategoryBackground: {Min: 15, Max: 1023},
	}
}

// contentionMeter follows the load of a radio's shared channel.
type contentionMeter struct {
	survey     mesh.Channel
	surveyTime time.Duration // of the next reading
	// busyShare is the part of the time in which the radio senses a carrier, and otherShare the part that is not its own.
	busyShare, otherShare float64
	delays                [laneCount]delayEstimator // of all links
}

// readSurvey updates the shares from the channel toward p, if a reading is due.
func (m *contentionMeter) readSurvey(p *path) {
	if p.local.now < m.surveyTime {
		return
	}
	previous := m.survey
	m.survey, m.surveyTime = p.GetChannel(), p.local.now+surveyInterval
	elapsed, busyTime := m.survey.SampledAt-previous.SampledAt, m.survey.BusyTime-previous.BusyTime
	if m.survey.ID != previous.ID || previous.SampledAt == 0 || elapsed <= 0 || busyTime < 0 {
		return
	}
	weight := float64(elapsed) / float64(elapsed+contentionMemory)
	otherTime := max(0, busyTime-(m.survey.TransmitTime-previous.TransmitTime))
	m.busyShare += (min(1, float64(busyTime)/float64(elapsed)) - m.busyShare) * weight
	m.otherShare += (min(1, float64(otherTime)/float64(elapsed)) - m.otherShare) * weight
}

// scaleByContention returns the part of maximum that the load of the channel calls for.
func (r *radioInterface) scaleByContention(maximum time.Duration) time.Duration {
	policy := &holdPolicies[r.kind]
	level := (r.contention.busyShare - policy.idleShare) / (policy.saturatedShare - policy.idleShare)
	return time.Duration(float64(maximum) * min(max(level, 0), 1))
}

// getHold returns the longest time for which a datagram waits for others.
func (r *radioInterface) getHold() time.Duration {
	return r.scaleByContention(holdPolicies[r.kind].maxHold)
}

// delayEstimator averages the round trips of one lane, without the time for which acknowledgements were held.
type delayEstimator struct{ mean, deviation time.Duration }

func (e *delayEstimator) addSample(sample time.Duration, weightInverse time.Duration) {
	sample = min(max(sample, mesh.TickInterval), maxRoundTripTime)
	if e.mean == 0 {
		e.mean, e.deviation = sample, sample/2
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / weightInverse
	e.mean += (sample - e.mean) / weightInverse
}

func (e *delayEstimator) getTimeout() time.Duration { return e.mean + 4*e.deviation }
