package wifi

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// maxQueuedPackets bounds the four queues of a radio together. A further packet is dropped.
	maxQueuedPackets = 1000
	// maxPeerCount bounds the nodes with which a radio exchanges unicasts. A new one replaces a peer that
	// has been idle for peerIdleTime, and is otherwise neither sent to nor answered.
	maxPeerCount, peerIdleTime = 128, time.Second
)

// packet is a Record that waits for its time, and then a packet in a queue.
type packet struct {
	Record
	apply        func()
	attemptCount int
	// receiver is set once the destination has decoded the packet, with signalDBm.
	receiver  *station
	signalDBm int8
	// isFinished is set once the packet is acknowledged or has used its attempts.
	isFinished, isDelivered, isOverheard bool
}

func (m *Medium) newPacket(record *Record) *packet {
	if len(m.freePackets) == 0 {
		added := &packet{}
		added.apply = func() { m.applyRequest(added) }
		m.freePackets = append(m.freePackets, added)
	}
	p := m.freePackets[len(m.freePackets)-1]
	m.freePackets = m.freePackets[:len(m.freePackets)-1]
	data := append(p.Data[:0], record.Data...)
	*p = packet{Record: *record, apply: p.apply}
	p.Data = data
	return p
}

func (m *Medium) freePacket(p *packet) { m.freePackets = append(m.freePackets, p) }

func (p *packet) getAirBytes() int { return len(p.Data) + hardware.HeaderBytes }

// queue is the state of one access category. Its packets are in peer.packets.
type queue struct {
	// turns lists the peers that have packets, in the order in which they are served.
	turns []*peer
	// failureCount is the number of consecutive exchanges without an answer, each of which doubles the window.
	// dataFailureCount is the number of data frames that the first of turns has left unanswered.
	failureCount, dataFailureCount int
	// slotCount is the rest of the back-off, which counts no slot before readyTime.
	slotCount int
	readyTime time.Duration
}

// peer is what a station keeps about one destination.
type peer struct {
	index    int // -1 for broadcasts and for a node that does not exist
	packets  [radio.CategoryCount][]*packet
	usedTime time.Duration
	rates    rateControl
	// failureReportTime is that of the latest report that scheduleFailureReport has scheduled.
	failureReportTime time.Duration
}

func (p *peer) hasPackets() bool {
	return slices.ContainsFunc(p.packets[:], func(packets []*packet) bool { return len(packets) > 0 })
}

// usePeer returns the entry of the node id, or nil if the table has no room for it.
func (s *station) usePeer(id mesh.NodeID) *peer {
	used := s.peers[id]
	if used == nil {
		if len(s.peers) == maxPeerCount && !s.removeIdlePeer() {
			s.statistics.PeerTableDrops++
			return nil
		}
		used = &peer{index: s.environment.GetIndex(id)}
		s.peers[id] = used
	}
	used.usedTime = s.now
	return used
}

// removeIdlePeer removes the least recently used peer, if that is idle, and reports whether it did.
func (s *station) removeIdlePeer() bool {
	if s.now < s.peerFreeTime {
		return false
	}
	var oldestID mesh.NodeID
	oldestTime := s.now
	for id, candidate := range s.peers {
		if (candidate.usedTime < oldestTime || candidate.usedTime == oldestTime && id < oldestID) && !candidate.hasPackets() {
			oldestID, oldestTime = id, candidate.usedTime
		}
	}
	if s.peerFreeTime = oldestTime + peerIdleTime; s.now < s.peerFreeTime {
		return false
	}
	delete(s.peers, oldestID)
	return true
}

// hasDroneToFollow reports whether a drone that may send on the channel is within the station's range.
func (s *station) hasDroneToFollow() bool {
	for _, index := range s.members { // the drones come first
		if other := s.stations[index]; !other.id.IsDrone() {
			break
		} else if s.now >= other.SendAt && s.levels.perMilliwatt*hardware.ToRatio(other.PowerDBm)*s.environment.GetGain(s.index, other.index) >= minPreambleSINR*noiseLevel {
			return true
		}
	}
	return false
}

func (s *station) enqueuePacket(p *packet) {
	destination := &s.broadcasts
	if s.packetCount == maxQueuedPackets || s.channel.HasRadarDetection && s.id.IsHandheld() && !s.hasDroneToFollow() {
		s.getUsage(p.Marking.Kind).QueueDrops++
		destination = nil
	} else if p.Peer != 0 {
		destination = s.usePeer(p.Peer)
	}
	if destination == nil {
		s.freePacket(p)
		return
	}
	category := p.Marking.Category
	q := &s.queues[category]
	s.packetCount++
	destination.packets[category] = append(destination.packets[category], p)
	if len(destination.packets[category]) == 1 {
		if q.turns = append(q.turns, destination); len(q.turns) == 1 {
			s.drawBackoff(category)
			s.scheduleBackoff()
		}
	}
}

// deliverInOrder passes the received packets of the present exchange's peer to its node, as a reordering buffer
// does: up to the first one that is missing and will be sent again.
func (s *station) deliverInOrder() {
	for _, p := range s.exchange.peer.packets[s.exchange.category] {
		if p.receiver == nil && !p.isFinished {
			return
		}
		if p.receiver != nil && !p.isDelivered && !p.receiver.hasLeft {
			p.isDelivered = true
			s.deliverPacket(p.receiver, p, p.signalDBm, 0)
		}
	}
}

// endTurn removes the leading finished packets of the present exchange's peer, and moves that to the end of the turns.
func (s *station) endTurn() {
	served, category := s.exchange.peer, s.exchange.category
	packets, q := served.packets[category], &s.queues[category]
	count := 0
	for ; count < len(packets) && packets[count].isFinished; count++ {
		s.countFinishedPacket(packets[count])
		s.freePacket(packets[count])
	}
	served.packets[category], served.usedTime, s.packetCount = slices.Delete(packets, 0, count), s.now, s.packetCount-count
	q.turns, q.dataFailureCount = slices.Delete(q.turns, 0, 1), 0
	if count < len(packets) {
		q.turns = append(q.turns, served)
	}
}
