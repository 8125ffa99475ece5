package link

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// Neighbor is the link to one node. It is retained across breaks and across restarts of that node. It joins
// the measurements, the failure detector and the scheduler to the current session.
type Neighbor struct {
	Peer    mesh.Peer
	Context any // for the Handler's use

	path
	failureDetector
	scheduler

	dueTime time.Duration // of the next transmitDuePackets; mesh.Never unless listed in localNode.active
	isUp    bool
	upTime  time.Duration
	session *session // nil until the first handshake completes

	addresses         addressList
	unansweredAddress *radio.Address // the destination of the latest initiation, until a response arrives

	answeredTime      time.Duration // the latest createdTime of an acknowledged segment
	beaconRenewalTime time.Duration // of the latest link-up, delivered beacon or flagBeaconRequest

	candidate  *session    // answered by this node and not yet used by the initiator
	retired    *session    // the index of the previous session, without its keys
	initiation *initiation // sent by this node and not yet answered
	expiry     timer.Timer
}

func newNeighbor(l *localNode, id mesh.NodeID, r *radioInterface) *Neighbor {
	n := &Neighbor{Peer: mesh.Peer{ID: id}, dueTime: mesh.Never, path: newPath(l, r)}
	n.failureDetector, n.scheduler = newFailureDetector(&n.path), newScheduler(&n.path, &n.failureDetector)
	n.incoming.neighbor, n.outgoing.neighbor = n, n
	return n
}

// serveBy makes Transmit serve the link at deadline or earlier.
func (n *Neighbor) serveBy(deadline time.Duration) {
	if deadline >= n.dueTime {
		return
	}
	l := n.local
	if n.dueTime == mesh.Never {
		l.active = append(l.active, n)
	}
	n.dueTime, l.serviceTime = deadline, min(l.serviceTime, deadline)
}

// Describe returns the measurements of the link, without Position and Status.
func (n *Neighbor) Describe(now time.Duration) mesh.Link {
	const timeoutAttemptCount = 4
	rate, silence := n.GetBytesPerSecond(), now-n.heardTime
	grant := min(n.radio.getGrant(&n.outgoing), n.getRemoteGrant())
	queueDelay := max(0, n.pace.getDelay(now), n.radio.airtime.getDelay(now)) +
		getAirtime(float64(n.GetBacklog(mesh.ClassUrgent)+n.getMessageBacklog()), max(rate, minRate))
	return mesh.Link{
		Peer: n.Peer, Silence: silence, Loss: n.loss, UpTime: n.upTime, AnsweredTime: n.answeredTime,
		BytesPerSecond: rate, GrantedBytesPerSecond: min(rate, grant*(1-n.loss)*payloadShare),
		RadioBytesPerSecond: max(n.radio.getCapacity(), n.radio.trialRate) * payloadShare,
		RoundTrip:           n.roundTrip.getMean(), QueueDelay: queueDelay,
		Timeout:        timeoutAttemptCount*n.getRetransmissionTimeout() + 2*n.getSpike(),
		HasNoTransfers: now >= n.radio.transferExpiryTime,
		IsBusy:         n.isRadioSaturated() || queueDelay+n.excessDelay-n.roundTrip.getJitter() > busyDelay || n.lag > busyDelay || n.stall > maxSpike,
		IsSuspect:      n.IsStalled() || silence > n.beaconInterval*13/4+n.getStall(),
	}
}

// recordPacket accounts for an authenticated packet that is not a replay, and was sent at timestamp.
func (n *Neighbor) recordPacket(packet *radio.Packet, timestamp uint16) {
	now, r := n.local.now, n.radio
	offset := encodeTimestamp(now) - timestamp
	if n.baseline.sampleTime <= r.rebaseTime {
		n.baseline = delayBaseline{}
	}
	window := baselineWindow
	if len(r.flows) > 1 {
		window = contendedBaselineWindow
	}
	if !n.local.mayHaveWrappedDelays {
		n.excessDelay = n.baseline.addSample(now, offset, window)
		n.roundTrip.observeOffset(now, offset)
	}
	if spike := min(n.excessDelay-n.roundTrip.getJitter(), maxSpike); spike > max(r.peakDelay.value, busyDelay/2) {
		r.peakDelay.addSample(now, spike, peakDelayHalfLife)
	}
	airBytes := getAirBytes(packet.Data)
	if len(r.flows) > 0 {
		r.sampler.recordDelay(n.heardTime, n.excessDelay, n.roundTrip.getJitter())
		n.incoming.recordDelay(n.excessDelay)
		r.sampler.recordDelivery(airBytes, n.loss)
	}
	n.heardTime, n.heardRunningTime, n.silentProbeCount = now, n.local.getRunningTime(), 0
	if packet.HasSignal {
		n.signalSum += packet.SignalDBm
		n.signalCount++
	}
}
