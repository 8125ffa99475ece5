package link

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

const (
	// A radio's survey is read at most once per surveyInterval, and averaged over contentionMemory.
	surveyInterval, contentionMemory = 100 * time.Millisecond, 500 * time.Millisecond
	// minFreeShare is what a radio wins on a channel that is never idle.
	minFreeShare = 0.1
	// A blockage is one loss event, however many packets it takes.
	lossEventWeight, collapsedLossShare, collapsedBusyShare = 1.0 / 16, 0.11, 0.3
	// lossEventHalfLife ends a collapse although its small windows leave few acknowledgements.
	lossEventHalfLife = 3 * time.Second
)

// wait grows from zero at a busy share of idleShare to maximum at saturatedShare.
type wait struct {
	idleShare, saturatedShare float64
	maximum                   time.Duration
}

// holdPolicy says how long the links of one interface wait so that datagrams and acknowledgements share frames.
type holdPolicy struct {
	hold, bulkHold, deferral, ackDelay, urgentAckDelay, bulkAckDelay wait
	// signalAckDelay is added to urgentAckDelay; see Neighbor.DeferAcknowledgement.
	signalAckDelay wait
	// A batch leaves before its hold has passed once its datagrams have together waited for holdsPerFrame holds, or
	// once it has fullBatchBytes. On an access link that one also takes a faster lane. On the mesh, the narrower window
	// would add collisions just when the channel is full.
	holdsPerFrame, fullBatchBytes int
}

// holdPolicies is indexed by Interface. A late acknowledgement delays the detection of a blocked mesh link. A handheld
// has no other route, and so little traffic that only a long wait lets its acknowledgements share a frame. It senses
// none of the other handhelds, so a small busy share already shows a loaded cell.
var holdPolicies = [interfaceCount]holdPolicy{
	InterfaceMesh: {
		hold: wait{0.1, 0.4, 400 * time.Millisecond}, bulkHold: wait{0.15, 0.65, 20 * time.Millisecond},
		deferral: wait{0.05, 0.35, time.Second}, ackDelay: wait{0.05, 0.4, 700 * time.Millisecond},
		urgentAckDelay: wait{0.1, 0.4, 80 * time.Millisecond}, bulkAckDelay: wait{0.15, 0.4, 100 * time.Millisecond},
		signalAckDelay: wait{0.3, 0.45, 170 * time.Millisecond}, holdsPerFrame: 10, fullBatchBytes: 24 << 10,
	},
	InterfaceAccess: {
		hold: wait{0.15, 0.6, 300 * time.Millisecond}, bulkHold: wait{0.05, 0.35, 20 * time.Millisecond},
		deferral: wait{0.002, 0.02, 500 * time.Millisecond}, ackDelay: wait{0.002, 0.02, time.Second},
		urgentAckDelay: wait{0.05, 0.35, 100 * time.Millisecond}, bulkAckDelay: wait{0.05, 0.35, 100 * time.Millisecond},
		signalAckDelay: wait{0, 1, 0}, holdsPerFrame: 4, fullBatchBytes: 12 << 10,
	},
}

// narrowBulkFactor multiplies the share of a narrow mesh that other nodes take from bulk. The survey omits their reservations.
// See journal/narrow-mesh.md.
const narrowBulkFactor = 1.5

func (r *radioInterface) isNarrowMesh() bool {
	return r.kind == InterfaceMesh && r.local.widthsMHz[radio.RoleMesh] == baseWidthMHz
}

// getHoldPolicy returns the policy of r. A narrow mesh is full at a smaller busy share, which omits its reservations and hidden senders.
func (r *radioInterface) getHoldPolicy() *holdPolicy {
	policy := holdPolicies[r.kind]
	if r.isNarrowMesh() {
		policy.hold.saturatedShare, policy.ackDelay.saturatedShare = 0.3, 0.25
	}
	return &policy
}

// GetAccessWindows returns the value of radio.Settings.Windows that suits the link layer's use of an access radio's categories.
func GetAccessWindows() [radio.CategoryCount]radio.ContentionWindow {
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
	usualShare            float64 // see Layer.GetSurgeShare
	cellShare             float64 // see Layer.SetCellBusyShare
}

// readSurvey updates the shares from the channel toward address, if a reading is due.
func (m *contentionMeter) readSurvey(l *localNode, address radio.Address) {
	if l.now < m.surveyTime {
		return
	}
	previous := m.survey
	m.survey, m.surveyTime = l.surveyChannel(address), l.now+surveyInterval
	elapsed, busyTime := m.survey.SampledAt-previous.SampledAt, m.survey.BusyTime-previous.BusyTime
	if m.survey.ID != previous.ID || previous.SampledAt == 0 || elapsed <= 0 || busyTime < 0 {
		return
	}
	weight := float64(elapsed) / float64(elapsed+contentionMemory)
	otherTime := max(0, busyTime-(m.survey.TransmitTime-previous.TransmitTime))
	m.busyShare += (min(1, float64(busyTime)/float64(elapsed)) - m.busyShare) * weight
	m.otherShare += (min(1, float64(otherTime)/float64(elapsed)) - m.otherShare) * weight
	m.updateUsualShare(elapsed)
}

// getWait returns the value of w at the present load.
func (m *contentionMeter) getWait(w wait) time.Duration {
	return time.Duration(float64(w.maximum) * min(max((max(m.busyShare, m.cellShare)-w.idleShare)/(w.saturatedShare-w.idleShare), 0), 1))
}

// getFreeShare returns the part of the time that other nodes leave to this radio.
func (m *contentionMeter) getFreeShare() float64 { return max(1-m.otherShare, minFreeShare) }

// recordLossEvent takes an acknowledgement of a batch or a burst, and whether it has revealed a loss.
func (r *radioInterface) recordLossEvent(hasLoss bool) {
	r.lossEventShare, r.lossEventTime = r.getLossEventShare()*(1-lossEventWeight), r.local.now
	if hasLoss {
		r.lossEventShare += lossEventWeight
	}
}

func (r *radioInterface) getLossEventShare() float64 {
	return r.lossEventShare * math.Exp2(float64(r.lossEventTime-r.local.now)/float64(lossEventHalfLife))
}

// isCollapsed reports that the mesh radio often gives up packets on a busy channel, which would carry more if it were offered less.
func (r *radioInterface) isCollapsed() bool {
	return r.kind == InterfaceMesh && r.contention.busyShare > collapsedBusyShare && r.getLossEventShare() > collapsedLossShare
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
