package channel

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Transmission is a packet that has passed its sender's budgets.
type Transmission struct {
	Source mesh.NodeID
	// Receivers are the nodes that had a link to Source when it sent the packet, in ascending order.
	Receivers []mesh.NodeID
	// Departure is the end of the packet's airtime at the sender.
	Departure    time.Duration
	ControlBytes int
	Data         []byte
}

type queuedTransmission struct {
	Transmission
	sender *Port
}

// Shaper applies the radio model to the nodes of one process. Its owner carries each Transmission
// from Release to Port.Accept of the receivers, in memory or through a socket.
type Shaper struct {
	// ObserveDelivery, if not nil, receives the time at which each delivered packet was due.
	ObserveDelivery func(due time.Duration)

	model            *Model
	now              func() time.Duration
	outbound         timedQueue[*queuedTransmission]
	transmissionPool pool[queuedTransmission]
	receptionPool    pool[reception]
}

// NewShaper returns a shaper without nodes. now returns the run time.
func NewShaper(model *Model, now func() time.Duration) *Shaper {
	return &Shaper{model: model, now: now}
}

// GetNextDeparture returns the time of the next transmission, or math.MaxInt64.
func (s *Shaper) GetNextDeparture() time.Duration { return s.outbound.getNextTime() }

// Release passes the transmissions that depart no later than until to emit, in departure order.
// A transmission is valid only during the call.
func (s *Shaper) Release(until time.Duration, emit func(*Transmission)) {
	for s.outbound.isDue(until) {
		_, queued := s.outbound.pop()
		if !queued.sender.isClosed {
			emit(&queued.Transmission)
		}
		s.transmissionPool.put(queued)
	}
}

func (s *Shaper) enqueuePacket(sender *Port, departure time.Duration, data []byte, controlBytes int) *queuedTransmission {
	queued := s.transmissionPool.get()
	queued.sender = sender
	queued.Transmission = Transmission{sender.id, queued.Receivers[:0], departure, min(max(controlBytes, 0), len(data)), append(queued.Data[:0], data...)}
	s.outbound.push(departure, queued)
	return queued
}
