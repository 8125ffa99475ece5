package wifi

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// maxUnreadBytes bounds the packets of a node that has stopped polling, as a socket's buffer does.
const maxUnreadBytes = 4 << 20

// voiceKinds may use radio.CategoryVoice.
var voiceKinds = []radio.Kind{radio.KindUrgent, radio.KindControl, radio.KindBeacon, radio.KindHandshake, radio.KindAcknowledgement}

// Hub holds the radios of the nodes of one process or shard. It is not safe for concurrent use.
type Hub struct {
	// Jitter is the longest delay of a node's records. Nodes that tick at the same times need it, or their
	// packets would collide more often than those of real nodes.
	Jitter time.Duration
	// ObserveDelivery, if not nil, receives the time at which each delivered packet was received from the air.
	ObserveDelivery func(due time.Duration)

	model   *channel.Model
	profile hardware.Profile
	now     func() time.Duration
	emit    func(channelIndex int, record *Record)
	ports   map[mesh.NodeID]*Port
	record  Record // scratch
	scratch []byte
}

// NewHub returns a hub without nodes. now returns the run time. emit receives the records for the Medium of each
// channel of the scenario's profile, each of which is valid only during the call.
func NewHub(model *channel.Model, now func() time.Duration, emit func(channelIndex int, record *Record)) *Hub {
	return &Hub{model: model, profile: model.Scenario.GetWiFiProfile(), now: now, emit: emit, ports: map[mesh.NodeID]*Port{}}
}

// Accept takes encoded records from the Medium of channelIndex, and reports whether they were well formed.
func (h *Hub) Accept(channelIndex int, records []byte) (isValid bool) {
	var record Record
	return visitRecords(records, &record, func() {
		if port := h.ports[record.Node]; port != nil {
			port.acceptRecord(channelIndex, &record)
		}
	})
}

// RepeatTunings sends the state of every radio again, for a transport that may lose records.
func (h *Hub) RepeatTunings() {
	for _, port := range h.ports {
		for _, d := range port.devices {
			if d != nil && d.isOn() {
				d.sendTuning()
			}
		}
	}
}

// Port is the radio.Radio of one node. An address holds the role of a radio above the ID of its node.
type Port struct {
	hub     *Hub
	id      mesh.NodeID
	devices [radio.RoleCount]*device // nil for a role that the node lacks
	// unread holds the encoded deliveries, each with the receiving role in place of its category.
	unread []byte
	// isStarted is set once the node has used the port, after which a radio no longer starts on its first channel.
	isStarted  bool
	recordTime time.Duration // of the latest record
	statistics channel.Statistics
}

func getAddress(id mesh.NodeID, role radio.Role) radio.Address {
	return radio.Address(role)<<32 | radio.Address(id)
}

// NewPort returns the radio of id, whose devices are off. The hub's previous port of id must be closed.
func (h *Hub) NewPort(id mesh.NodeID) *Port {
	p := &Port{hub: h, id: id}
	for role := range radio.RoleCount {
		if h.profile.FindRole(role) >= 0 && (id.IsDrone() || role == radio.RoleAccess) {
			p.devices[role] = newDevice(p, role)
		}
	}
	h.ports[id] = p
	return p
}

// ListDevices returns the node's radios.
func (p *Port) ListDevices() (devices []radio.Device) {
	for _, d := range p.devices {
		if d != nil {
			devices = append(devices, d)
		}
	}
	return devices
}

// Close turns the radios off, as a power loss does.
func (p *Port) Close() {
	for _, d := range p.devices {
		if d != nil {
			d.turnOff()
		}
	}
	p.unread = nil
	delete(p.hub.ports, p.id)
}

// GetStatistics returns the packets that have passed the port. The drops on the air are in Statistics.
func (p *Port) GetStatistics() channel.Statistics { return p.statistics }

// GetTrafficTotals returns the packets that the node has sent or received since NewPort, and their bytes.
func (p *Port) GetTrafficTotals() (packetCount, byteCount uint64) {
	return p.statistics.SentPackets + p.statistics.DeliveredPackets, p.statistics.SentBytes + p.statistics.DeliveredBytes
}

// getRecordTime returns when a record that the node issues now takes effect.
func (p *Port) getRecordTime() time.Duration {
	now := p.hub.now()
	if p.hub.Jitter > 0 {
		now += time.Duration(noise.Hash(noise.Hash(p.hub.model.Trace.Seed, uint64(p.id)), uint64(now/p.hub.Jitter)) % uint64(p.hub.Jitter))
	}
	p.recordTime = max(p.recordTime, now)
	return p.recordTime
}

// findDevice returns the radio that reaches destination, or nil, and the node, or 0 for a broadcast.
func (p *Port) findDevice(destination radio.Address) (*device, mesh.NodeID) {
	switch role := destination >> 32; {
	case destination == radio.BroadcastAccess:
		return p.devices[radio.RoleAccess], 0
	case destination == radio.BroadcastMesh:
		return p.devices[radio.RoleMesh], 0
	case destination == radio.BroadcastThird:
		return p.devices[radio.RoleThird], 0
	case role < radio.Address(radio.RoleCount) && mesh.NodeID(destination) != 0:
		return p.devices[role], mesh.NodeID(destination)
	}
	return nil, 0
}

// Send implements radio.Radio. A packet of radio.CategoryVoice that is neither urgent nor control traffic goes as radio.CategoryVideo.
func (p *Port) Send(destination radio.Address, data []byte, marking radio.Marking) {
	p.isStarted = true
	d, peer := p.findDevice(destination)
	switch {
	case len(data) > radio.MTU:
		p.statistics.OversizeDrops++
		return
	case d == nil || !d.isOn():
		p.statistics.LinkDownDrops++
		return
	}
	if marking.Category == radio.CategoryVoice && !slices.Contains(voiceKinds, marking.Kind) {
		marking.Category = radio.CategoryVideo
	}
	marking.ControlBytes = min(max(marking.ControlBytes, 0), len(data))
	airBytes := len(data) + hardware.HeaderBytes
	p.statistics.SentPackets++
	p.statistics.SentBytes += uint64(airBytes)
	p.statistics.ControlBytes += uint64(marking.ControlBytes * airBytes / max(1, len(data)))
	d.sendRecord(Record{Type: recordPacket, Peer: peer, Marking: marking, Data: data})
}

// SurveyChannel implements radio.Surveyor.
func (p *Port) SurveyChannel(destination radio.Address) mesh.Channel {
	if d, _ := p.findDevice(destination); d != nil {
		return d.Survey()
	}
	return mesh.Channel{}
}

func (p *Port) acceptRecord(channelIndex int, record *Record) {
	switch d := p.devices[p.hub.profile[channelIndex].Role]; {
	case d == nil || d.channelIndex != channelIndex:
	case record.Type == recordSurvey && len(record.Data) == surveyBytes:
		d.acceptSurvey(decodeSurvey((*[surveyBytes]byte)(record.Data)))
	case record.Type != recordDelivery && record.Type != recordFailure:
	case len(p.unread) >= maxUnreadBytes:
		p.statistics.ReceiveQueueDrops++
	default:
		record.Marking.Category = radio.Category(d.role)
		p.unread = record.AppendTo(p.unread)
	}
}

// HasPackets reports whether Poll would deliver a packet.
func (p *Port) HasPackets() bool { return len(p.unread) > 0 }

// GetNextDelivery returns the present time if Poll would deliver a packet, and otherwise math.MaxInt64.
func (p *Port) GetNextDelivery() time.Duration {
	if p.HasPackets() {
		return p.hub.now()
	}
	return never
}

// Poll implements radio.Radio.
func (p *Port) Poll(receive func(radio.Packet)) {
	p.isStarted = true
	for _, d := range p.devices {
		if d != nil && p.id.IsDrone() {
			d.detectRadar()
		}
	}
	var record Record
	visitRecords(p.unread, &record, func() {
		role := radio.Role(record.Marking.Category)
		if record.Type == recordFailure {
			receive(radio.Packet{Source: getAddress(record.Peer, role), Role: role, IsFailureReport: true})
			return
		}
		p.statistics.DeliveredPackets++
		p.statistics.DeliveredBytes += uint64(len(record.Data) + hardware.HeaderBytes)
		if p.hub.ObserveDelivery != nil {
			p.hub.ObserveDelivery(record.Time)
		}
		packet := radio.Packet{Source: getAddress(record.Peer, role), Role: role, HasSignal: true, SignalDBm: float64(record.SignalDBm), Data: record.Data}
		if record.Overheard != 0 {
			packet.Overheard = getAddress(record.Overheard, role)
		}
		receive(packet)
	})
	p.unread = p.unread[:0]
}
