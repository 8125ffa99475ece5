package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/noise"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

const (
	// sensitivityDBm is the signal level at a margin of 0 dB. Nodes are not told.
	sensitivityDBm = -87
	// maxJitterFraction is the largest jitter relative to the delay.
	maxJitterFraction = 0.5
	// maxOverduePackets bounds the queue of a node that has stopped polling.
	maxOverduePackets = 4096
	// broadcastTolerance is the backlog up to which a link takes a broadcast together with the idle links.
	broadcastTolerance = time.Millisecond
)

// band is one radio of a node. A handheld's direct links share the radio of its access links.
type band struct {
	total    budget
	linkMbit float64
}

// portLink is one end's state of a link that has carried traffic.
type portLink struct {
	history *trace.Link
	band    *band
	channel *scenario.Channel
	mbit    float64 // without a link_change
	budget  budget
	control controlMeter
	// slowdown is the factor by which the margin lengthens the airtime, as of the latest updateLink.
	slowdown float64
	// marginDB caches the margin of marginStep.
	marginStep trace.Step
	marginDB   float64
	// lastArrival and lastDue belong to the latest packet, which jitter must not let the next one pass.
	lastArrival, lastDue time.Duration
}

type reception struct {
	source    mesh.NodeID
	signalDBm float64
	data      []byte
}

// Port is the radio of one node. It implements radio.Radio; a node's address is its ID.
type Port struct {
	inbound timedQueue[*reception]
	shaper  *Shaper
	id      mesh.NodeID
	// histories, peers and links are parallel; the first meshLinkCount elements are mesh links.
	histories            []trace.Link
	peers                []mesh.NodeID
	links                []*portLink
	meshLinkCount        int
	meshBand, accessBand band
	reached              []*portLink // scratch space of Send
	randomKey            uint64
	isClosed             bool
	statistics           Statistics
}

// NewPort returns the radio of id, whose links the model's trace must have loaded.
func (s *Shaper) NewPort(id mesh.NodeID) *Port {
	t, limits := s.model.Trace, s.model.Scenario.GetRadioRates()
	p := &Port{
		shaper: s, id: id, histories: t.GetLinks(id),
		meshBand:   band{newBudget(limits.MeshTotalMbit), limits.MeshLinkMbit},
		accessBand: band{newBudget(limits.AccessTotalMbit), min(limits.DeviceMbit, limits.AccessTotalMbit)},
		randomKey:  noise.Hash(noise.DeriveKey(t.Seed, noise.StreamReception, uint64(id)), uint64(s.now())),
	}
	if id.IsHandheld() {
		p.accessBand.total = newBudget(limits.DeviceMbit)
	}
	p.peers, p.links = make([]mesh.NodeID, len(p.histories)), make([]*portLink, len(p.histories))
	for index, history := range p.histories {
		p.peers[index] = history.Peer
		if id.IsDrone() && history.Peer.IsDrone() {
			p.meshLinkCount++
		}
	}
	return p
}

// Close discards the packets that have not departed, as a power loss does, and all later ones.
func (p *Port) Close() { p.isClosed, p.inbound.entries = true, nil }

// GetStatistics returns the counts since NewPort.
func (p *Port) GetStatistics() Statistics { return p.statistics }

// GetTrafficTotals returns the packets that the node has sent or received since NewPort, and their bytes.
func (p *Port) GetTrafficTotals() (packetCount, byteCount uint64) {
	return p.statistics.SentPackets + p.statistics.DeliveredPackets, p.statistics.SentBytes + p.statistics.DeliveredBytes
}

func (p *Port) getBand(isMesh bool) *band {
	if isMesh {
		return &p.meshBand
	}
	return &p.accessBand
}

func (p *Port) getLink(index int) *portLink {
	if p.links[index] == nil {
		band, model := p.getBand(index < p.meshLinkCount), p.shaper.model
		mbit := band.linkMbit
		if direct := model.Scenario.Radio.Direct; p.id.IsHandheld() && p.peers[index].IsHandheld() {
			mbit = min(direct.RateMbit, direct.DeviceMbit)
		}
		p.links[index] = &portLink{
			history: &p.histories[index], band: band, channel: model.Trace.GetChannel(p.id, p.peers[index]), mbit: mbit, budget: newBudget(mbit), marginStep: -1,
		}
	}
	return p.links[index]
}

// updateLink returns a link that is up, with the rate that it has under condition.
func (p *Port) updateLink(index int, condition linkCondition, step trace.Step) *portLink {
	link := p.getLink(index)
	link.budget.nanosecondsPerByte, link.slowdown = getNanosecondsPerByte(*cmp.Or(condition.rateMbit, &link.mbit)), 1
	if edgeRate := link.channel.EdgeRateFraction; edgeRate < 1 {
		link.slowdown = 1 / (1 - (1-edgeRate)*getEdgeFraction(p.getMargin(link, condition, step)))
	}
	return link
}

func (p *Port) getMargin(link *portLink, condition linkCondition, step trace.Step) float64 {
	if condition.isRaisedByStorm {
		return stormMarginDB
	}
	if link.marginStep != step {
		link.marginStep, link.marginDB = step, p.shaper.model.Trace.GetMargin(p.id, link.history.Peer, step)
	}
	return link.marginDB
}

// findLink returns the link to peer, or nil if it is down.
func (p *Port) findLink(peer mesh.NodeID, at time.Duration, step trace.Step) (*portLink, linkCondition) {
	if index, exists := slices.BinarySearch(p.peers, peer); exists {
		if condition := p.shaper.model.getCondition(p.id, &p.histories[index], at, step); condition.isUp {
			return p.updateLink(index, condition, step), condition
		}
	}
	return nil, linkCondition{}
}

// Send implements radio.Radio. A packet to a node without a link still costs the sender airtime.
func (p *Port) Send(destination radio.Address, data []byte, marking radio.Marking) {
	if len(data) > radio.MTU {
		p.statistics.OversizeDrops++
		return
	}
	now := p.shaper.now()
	step := p.shaper.model.Trace.GetStep(now)
	isBroadcast := destination == radio.BroadcastMesh || destination == radio.BroadcastAccess
	peer := mesh.NodeID(destination)
	isMesh := p.id.IsDrone() && (destination == radio.BroadcastMesh || !isBroadcast && peer.IsDrone())
	links := p.reached[:0]
	if isBroadcast {
		links = p.appendUpLinks(links, isMesh, now, step)
	} else if link, _ := p.findLink(peer, now, step); link != nil && radio.Address(peer) == destination {
		links = append(links, link)
	}
	p.reached = links
	band := p.getBand(isMesh)
	if band.total.isFull(now) || !isBroadcast && len(links) > 0 && links[0].budget.isFull(now) {
		p.statistics.SendQueueDrops++
		return
	}
	// A broadcast takes the sender as long as its slowest receiver needs.
	slowdown := 1.0
	for _, link := range links {
		slowdown = max(slowdown, link.slowdown)
	}
	departure, controlCost := band.total.chargeFrom(now, len(data), slowdown), getControlCost(marking.ControlBytes, len(data))
	p.statistics.SentPackets++
	p.statistics.SentBytes += uint64(len(data) + radio.PacketOverheadBytes)
	p.statistics.ControlBytes += uint64(controlCost)
	if !isBroadcast && len(links) == 0 {
		p.statistics.LinkDownDrops++
	}
	var queued *queuedTransmission
	for _, link := range links {
		if link.budget.isFull(now) {
			p.statistics.SendQueueDrops++
			continue
		}
		linkDeparture := max(departure, link.budget.chargeFrom(now, len(data), link.slowdown))
		p.meterControl(link, linkDeparture, controlCost)
		// The receivers of a broadcast share one transmission, except behind a backlog on their link.
		if queued == nil || (linkDeparture-queued.Departure).Abs() > broadcastTolerance {
			queued = p.shaper.enqueuePacket(p, linkDeparture, data, marking.ControlBytes)
		}
		queued.Receivers = append(queued.Receivers, link.history.Peer)
	}
}

// appendUpLinks appends the mesh links that are up, or the access links and direct links.
func (p *Port) appendUpLinks(links []*portLink, isMesh bool, at time.Duration, step trace.Step) []*portLink {
	first, end := p.meshLinkCount, len(p.links)
	if isMesh {
		first, end = 0, p.meshLinkCount
	}
	for index := first; index < end; index++ {
		if condition := p.shaper.model.getCondition(p.id, &p.histories[index], at, step); condition.isUp {
			links = append(links, p.updateLink(index, condition, step))
		}
	}
	return links
}

func (p *Port) meterControl(link *portLink, at time.Duration, controlCost int) {
	if controlCost > 0 {
		fraction := float64(link.control.addBytes(at, controlCost)) * link.budget.nanosecondsPerByte / float64(time.Second)
		p.statistics.MaxControlFraction = max(p.statistics.MaxControlFraction, fraction)
	}
}

// Accept applies the receiver's part of the model to a transmission: link state, budgets, loss and
// delay. It copies the data and ignores Receivers.
func (p *Port) Accept(transmission *Transmission) {
	if p.isClosed {
		return
	}
	t, departure, length := p.shaper.model.Trace, transmission.Departure, len(transmission.Data)
	step := t.GetStep(departure)
	link, condition := p.findLink(transmission.Source, departure, step)
	if link == nil {
		p.statistics.LinkDownDrops++
		return
	}
	band := link.band
	if band.total.isFull(departure) || link.budget.isFull(departure) || len(p.inbound.entries) >= maxOverduePackets && p.inbound.isDue(departure-QueueDepth) {
		p.statistics.ReceiveQueueDrops++
		return
	}
	arrival := max(band.total.chargeUntil(departure, length, link.slowdown), link.budget.chargeUntil(departure, length, link.slowdown))
	p.meterControl(link, departure, getControlCost(transmission.ControlBytes, length))

	marginDB := p.getMargin(link, condition, step)
	p.randomKey = noise.Hash(p.randomKey, 0)
	if noise.GetUniform(p.randomKey) < max(getLoss(link.channel.Loss, marginDB), condition.jamLoss) {
		p.statistics.LostPackets++
		return
	}
	delayMS := *cmp.Or(condition.delayMS, &link.channel.DelayMS) * (1 + maxJitterFraction*noise.GetUniform(noise.Hash(p.randomKey, 1)))
	due := arrival + time.Duration(delayMS*float64(time.Millisecond))
	if arrival >= link.lastArrival {
		due = max(due, link.lastDue)
		link.lastArrival, link.lastDue = arrival, due
	}
	packet := p.shaper.receptionPool.get()
	signalDBm := sensitivityDBm + marginDB + link.channel.SignalNoiseDB*noise.GetNormal(noise.Hash(p.randomKey, 2))
	*packet = reception{transmission.Source, signalDBm, append(packet.data[:0], transmission.Data...)}
	p.inbound.push(due, packet)
}

// GetNextDelivery returns when the next packet is due, or math.MaxInt64.
func (p *Port) GetNextDelivery() time.Duration { return p.inbound.getNextTime() }

// HasPackets reports whether Poll would deliver a packet.
func (p *Port) HasPackets() bool {
	return len(p.inbound.entries) > 0 && p.inbound.isDue(p.shaper.now())
}

// Poll implements radio.Radio.
func (p *Port) Poll(receive func(radio.Packet)) {
	if len(p.inbound.entries) == 0 {
		return
	}
	for now := p.shaper.now(); p.inbound.isDue(now); {
		due, packet := p.inbound.pop()
		p.statistics.DeliveredPackets++
		p.statistics.DeliveredBytes += uint64(len(packet.data) + radio.PacketOverheadBytes)
		if p.shaper.ObserveDelivery != nil {
			p.shaper.ObserveDelivery(due)
		}
		receive(radio.Packet{Source: radio.Address(packet.source), HasSignal: true, SignalDBm: packet.signalDBm, Data: packet.data})
		p.shaper.receptionPool.put(packet)
	}
}
