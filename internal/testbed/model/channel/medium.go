package channel

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// Medium connects radios in memory, on the caller's clock. It is not safe for concurrent use.
type Medium struct {
	Model *Model

	shaper            *Shaper
	drones, handhelds []mediumSlot // by node index
}

type mediumSlot struct {
	port            *Port // nil while the node is detached
	earlierAttached Statistics
}

// NewMedium returns a medium without radios. now returns the run time.
func NewMedium(model *Model, now func() time.Duration) *Medium {
	return &Medium{
		Model: model, shaper: NewShaper(model, now),
		drones: make([]mediumSlot, model.Trace.DroneCount), handhelds: make([]mediumSlot, model.Trace.HandheldCount),
	}
}

// NewMediumFromText generates the trace of a scenario in YAML and returns its medium.
func NewMediumFromText(text string, now func() time.Duration) (*Medium, error) {
	s, err := scenario.Parse(text)
	if err != nil {
		return nil, err
	}
	t, err := trace.Generate(s)
	if err != nil {
		return nil, err
	}
	return NewMedium(NewModel(s, t), now), nil
}

func (m *Medium) getSlot(id mesh.NodeID) *mediumSlot {
	if id.IsDrone() {
		return &m.drones[id.Index()]
	}
	return &m.handhelds[id.Index()]
}

// Attach returns a new radio for id and detaches its previous one.
func (m *Medium) Attach(id mesh.NodeID) radio.Radio {
	m.Detach(id)
	port := m.shaper.NewPort(id)
	m.getSlot(id).port = port
	return &mediumRadio{port, m}
}

// Detach turns the radio of id off and discards its queues.
func (m *Medium) Detach(id mesh.NodeID) {
	m.propagatePackets()
	if slot := m.getSlot(id); slot.port != nil {
		slot.port.Close()
		*slot = mediumSlot{earlierAttached: slot.getStatistics()}
	}
}

func (s *mediumSlot) getStatistics() Statistics {
	statistics := s.earlierAttached
	if s.port != nil {
		statistics.Merge(s.port.statistics)
	}
	return statistics
}

// GetNodeStatistics returns the counts of all radios that id has had.
func (m *Medium) GetNodeStatistics(id mesh.NodeID) Statistics { return m.getSlot(id).getStatistics() }

// GetStatistics returns the counts of all nodes.
func (m *Medium) GetStatistics() (statistics Statistics) {
	for _, slots := range [][]mediumSlot{m.drones, m.handhelds} {
		for i := range slots {
			statistics.Merge(slots[i].getStatistics())
		}
	}
	return statistics
}

func (m *Medium) propagatePackets() {
	if now := m.shaper.now(); m.shaper.outbound.isDue(now) {
		m.shaper.Release(now, m.deliverTransmission)
	}
}

func (m *Medium) deliverTransmission(transmission *Transmission) {
	for _, receiver := range transmission.Receivers {
		if port := m.getSlot(receiver).port; port != nil {
			port.Accept(transmission)
		}
	}
}

type mediumRadio struct {
	*Port
	medium *Medium
}

func (r *mediumRadio) Poll(receive func(radio.Packet)) {
	r.medium.propagatePackets()
	r.Port.Poll(receive)
}
