package allhands

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const testFloodBytesPerSecond = 20_000

// relayedHandheld exists only in a line of over 18 handhelds.
var relayedHandheld = h(18)

// lineBroadcaster passes a broadcast at once to the nodes of a line for which isReached holds.
type lineBroadcaster struct {
	swarm     *swarm
	self      mesh.Peer
	isReached func(mesh.NodeID) bool // nil refuses every broadcast
	rate      *waveRate              // nil is no limit
	edge      mesh.NodeID            // for which IsAtCellEdge holds
}

// waveRate allows all drones together one broadcast per interval, after a burst that is worth burstDuration.
type waveRate struct{ interval, burstDuration, nextAt time.Duration }

func (b lineBroadcaster) GetWaveDelay(int) time.Duration {
	if b.isReached == nil {
		return mesh.Never
	}
	if b.rate == nil {
		return 0
	}
	return max(0, b.rate.nextAt-b.swarm.Now())
}

func (b lineBroadcaster) Broadcast(_ mesh.Protocol, payload []byte) bool {
	if b.GetWaveDelay(len(payload)) > 0 {
		return false
	}
	if b.rate != nil {
		b.rate.nextAt = max(b.rate.nextAt, b.swarm.Now()-b.rate.burstDuration) + b.rate.interval
	}
	for index, drone := range b.swarm.drones {
		if d(index) != b.self.ID && b.isReached(d(index)) {
			drone.Process.After(0, func() { drone.handleDatagram(b.self, slices.Clone(payload)) })
		}
	}
	for index, handheld := range b.swarm.handhelds {
		if b.isReached(h(index)) {
			handheld.Process.After(0, func() { handheld.HandleDatagram(b.self, slices.Clone(payload)) })
		}
	}
	return true
}

func (lineBroadcaster) BroadcastToCell(mesh.Protocol, []byte) bool { return false }

func (lineBroadcaster) IsInCell(id mesh.NodeID) bool { return id != relayedHandheld }

func (b lineBroadcaster) IsAtCellEdge(id mesh.NodeID) bool { return id == b.edge }

func (lineBroadcaster) GetFloodBytesPerSecond() float64 { return testFloodBytesPerSecond }

func (lineBroadcaster) IsFloodLink(mesh.NodeID) bool { return true }

func (b lineBroadcaster) GetNextDrone(id mesh.NodeID) mesh.NodeID {
	if id > b.self.ID {
		return b.self.ID + 1
	}
	return b.self.ID - 1
}

func newBroadcastingLine(t *testing.T, isReached func(mesh.NodeID) bool) *swarm {
	s := newLine(t, 6, 18, 0)
	s.Hold = 200 * time.Millisecond
	for _, drone := range s.drones {
		drone.broadcaster = lineBroadcaster{swarm: s, self: drone.environment.Self, isReached: isReached}
	}
	return s
}

func TestBroadcastEntryIsSentAgainOnlyForItsSecondCopy(t *testing.T) {
	const sizeBytes = 600
	s := newBroadcastingLine(t, func(mesh.NodeID) bool { return true })
	var receivers []mesh.NodeID
	s.Filter = func(datagram harness.Datagram) bool {
		if len(datagram.Payload) > sizeBytes {
			receivers = append(receivers, datagram.Destination)
		}
		return true
	}
	sent := s.publishEntry(0, PriorityMayday, sizeBytes, false)
	s.waitUntil(10*time.Second, "the sender has every receipt", func() bool { return len(sent.pending) == 0 })
	require.True(t, sent.isStored())
	require.Equal(t, []mesh.NodeID{d(0), d(1)}, receivers)
}

func TestEveryNodeGetsABroadcastEntryWhateverTheLosses(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := newBroadcastingLine(t, func(mesh.NodeID) bool { return random.Uint64N(12) < seed })
		sent := s.publishEntry(random.IntN(len(s.handhelds)), PriorityMayday, 200, true)
		s.waitUntil(time.Second, "every drone has it", func() bool { return s.countCopies(sent.ID) == len(s.drones) })
		s.waitUntil(2*time.Second, "every recipient has it", func() bool {
			return !slices.ContainsFunc(s.handhelds, func(n *testHandheld) bool { return len(n.sent) == 0 && !n.hasReceived(sent.ID) })
		})
		s.waitUntil(10*time.Second, "the sender has every receipt", func() bool { return sent.pending.countHandhelds() == 1 })
	}
}

func TestHandheldWithoutThePredecessorRequestsABroadcastEntry(t *testing.T) {
	s := newBroadcastingLine(t, func(mesh.NodeID) bool { return true })
	first := s.publishEntry(0, PriorityMayday, 200, false)
	s.waitUntil(10*time.Second, "the sender has every receipt", func() bool { return len(first.pending) == 0 })
	s.handhelds[5].received = nil // as after the loss of its disk
	second := s.publishEntry(0, PriorityMayday, 200, false)
	second.Predecessor = first.ID
	s.waitUntil(100*time.Millisecond, "the handheld has it", func() bool { return s.handhelds[5].hasReceived(second.ID) })
	require.Equal(t, uint64(1), s.sumCounter("all_hands_deliveries"))
}

// In a mass mayday, each drone's traffic to other drones stays within its budget, and everything still arrives.
func TestBurstOfEntriesStaysWithinTheBudget(t *testing.T) {
	const entryCount, sizeBytes = 200, 700
	for name, isReached := range map[string]func(mesh.NodeID) bool{"flooded": nil, "broadcast": func(id mesh.NodeID) bool { return id != d(4) }} {
		s, sentBytes, urgentBytes := newBroadcastingLine(t, isReached), 0, 0
		start := s.drones[3].environment.Clock.Now()
		s.Filter = func(datagram harness.Datagram) bool {
			if datagram.Origin.ID == d(3) && datagram.Destination.IsDrone() {
				sentBytes += len(datagram.Payload)
				if datagram.Class == mesh.ClassUrgent {
					urgentBytes += len(datagram.Payload)
				}
				elapsed := s.drones[3].environment.Clock.Now() - start
				require.LessOrEqual(t, float64(sentBytes), 2*maxBudgetBytes+testFloodBytesPerSecond*elapsed.Seconds(), name)
			}
			return true
		}
		var sent []*sentEntry
		for index := range entryCount {
			sent = append(sent, s.publishEntry(index%3*len(s.drones), PriorityMayday, sizeBytes, false)) // the clients of the first drone
			s.Run(10 * time.Millisecond)
		}
		s.waitUntil(2*time.Minute, "the senders have every receipt", func() bool {
			return !slices.ContainsFunc(sent, func(e *sentEntry) bool { return len(e.pending) > 0 })
		})
		require.Less(t, urgentBytes, maxBudgetBytes/4, name)
	}
}

func TestRelayedHandheldGetsABroadcastEntryInAUnicastAtOnce(t *testing.T) {
	s := newLine(t, 2, relayedHandheld.Index()+1, 0)
	for _, drone := range s.drones {
		drone.broadcaster = lineBroadcaster{swarm: s, self: drone.environment.Self, isReached: func(id mesh.NodeID) bool { return id != relayedHandheld }}
	}
	sent := s.publishEntry(1, PriorityMayday, 200, false)
	s.waitUntil(100*time.Millisecond, "the handheld has it", func() bool { return s.handhelds[relayedHandheld.Index()].hasReceived(sent.ID) })
	require.Equal(t, uint64(1), s.sumCounter("all_hands_deliveries"))
}

func TestHandheldAtTheCellEdgeGetsABroadcastEntryInAUnicastAtOnce(t *testing.T) {
	edge := h(9)
	s := newLine(t, 6, 18, 0)
	for _, drone := range s.drones {
		drone.broadcaster = lineBroadcaster{swarm: s, self: drone.environment.Self, isReached: func(id mesh.NodeID) bool { return id != edge }, edge: edge}
	}
	sent := s.publishEntry(1, PriorityMayday, 200, false)
	s.waitUntil(100*time.Millisecond, "the handheld has it", func() bool { return s.handhelds[edge.Index()].hasReceived(sent.ID) })
	require.Equal(t, uint64(1), s.sumCounter("all_hands_deliveries"))
}

type weakCellBroadcaster struct{ lineBroadcaster }

func (weakCellBroadcaster) IsAtCellEdge(mesh.NodeID) bool { return true }

func TestCellOfWeakHandheldsGetsNoUnicasts(t *testing.T) {
	s := newLine(t, 6, 18, 0)
	for _, drone := range s.drones {
		drone.broadcaster = weakCellBroadcaster{lineBroadcaster{swarm: s, self: drone.environment.Self, isReached: func(mesh.NodeID) bool { return true }}}
	}
	sent := s.publishEntry(1, PriorityMayday, 200, false)
	s.waitUntil(100*time.Millisecond, "the handheld has it", func() bool { return s.handhelds[9].hasReceived(sent.ID) })
	require.Zero(t, s.sumCounter("all_hands_deliveries"))
}
