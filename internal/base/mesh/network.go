package mesh

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// Class is the transmission priority of a datagram.
type Class uint8

// The classes, up to ClassBackground in descending priority. ClassMessage and ClassBulk share a link by weight.
// Custody records contain these values.
const (
	ClassControl Class = iota // routing, directory, load and leases; limited by the control budget
	ClassUrgent               // urgent messages, offers, results and their receipts
	ClassMessage
	ClassBulk
	ClassBackground // takes what the other classes leave of a link and of both ends' radios, and at least 1/16
	// ClassRepair restores the second copy of acknowledged data. It has its own queue within the share of
	// ClassMessage, so no backlog of messages, bulk or background data excludes it. It keeps 1/8 against a standing
	// queue of ClassUrgent.
	ClassRepair
	// ClassDeferred is ClassMessage, with which it shares its queue, for datagrams that nobody awaits. On a contended
	// access channel it waits for up to half a second for another frame to its neighbor.
	ClassDeferred
	ClassCount
)

// Protocol selects the handler of a datagram at its destination.
type Protocol uint8

// The protocols above the network layer.
const (
	ProtocolCustody Protocol = iota + 1
	ProtocolTransfer
	ProtocolJob
	ProtocolMessage
	ProtocolPresence
	ProtocolTelemetry
	ProtocolBulletin
	ProtocolAttachment
	ProtocolDuplicate
	ProtocolMissionLog
	ProtocolAllHands
	ProtocolCorrection // only marks custody items; their datagrams use ProtocolJob
	// ProtocolDelivery is relayed without an end-to-end seal, which saves 27 bytes on each hop and a key agreement at both ends. Relays can
	// read it, any drone can forge its origin, and the origin's Incarnation may be 0. It suits only what every drone may send anyway.
	// The network changes the last byte of its payload; see EncodePathLoad.
	ProtocolDelivery
	ProtocolRelay
	ProtocolCourier
	ProtocolVersions
	ProtocolCount
)

const (
	// MaxPayloadBytes is the largest payload that Network.Send accepts.
	MaxPayloadBytes = 64 << 10
	// PacketPayloadBytes is the largest payload that reaches a neighbor in one radio packet.
	PacketPayloadBytes = 1356
	// MaxStatusBytes is the largest value that Network.SetStatus accepts.
	MaxStatusBytes = 32
)

// Handler receives a datagram. The origin is authenticated. The payload is valid only during the call.
type Handler func(origin Peer, payload []byte)

// Link describes a working link from this node to a neighbor. All its rates and times are measured.
//
// A neighbor is gone only if it has no Link. While it has one, however slow, the link layer retransmits
// what was sent to it, so a second copy from an upper layer only adds load.
type Link struct {
	Peer     Peer
	Position geo.Point     // zero if the neighbor has no fix
	Silence  time.Duration // time since the neighbor was last heard
	Loss     float64       // estimated packet loss, 0 to 1
	// BytesPerSecond is the payload rate that one bulk transfer would get on the otherwise idle link.
	BytesPerSecond float64
	// GrantedBytesPerSecond is the part of BytesPerSecond that other transfers leave on both ends' radios now.
	GrantedBytesPerSecond float64
	// RadioBytesPerSecond is the payload rate that all links of this node's radio share, in both directions.
	RadioBytesPerSecond float64
	// RoundTrip is the smoothed time from a transmission to its acknowledgement, with the radios' queues.
	RoundTrip time.Duration
	// QueueDelay is how long a ClassMessage datagram would wait now for its first transmission.
	QueueDelay time.Duration
	// Hold is the part of QueueDelay in which the datagram waits to share a frame. It is 0 unless the channel is contended.
	Hold time.Duration
	// BusyShare is the part of the recent time in which this node has sensed a carrier on the channel of ClassMessage.
	// It is 0 without a survey, and on a radio that bulk data may fill. On an access link it leaves out a share for uploads.
	BusyShare float64
	// NarrowBusyShare is the part of the recent time in which this drone has sensed a carrier on a mesh channel of 20 MHz, whichever
	// radio the link takes. It is 0 on any other mesh, and on an access link.
	NarrowBusyShare float64
	// SwarmLoad is the least load of a link between drones in a large swarm on a shared mesh, whichever radio it takes. It is otherwise 0.
	SwarmLoad float64
	// ReachableDroneCount is the number of drones that a neighboring drone reaches, with itself.
	ReachableDroneCount int
	// Timeout bounds the time from sending a ClassUrgent datagram to the neighbor's immediate answer,
	// with retransmissions and either end's usual processor delay. Add QueueDelay for other classes.
	Timeout time.Duration
	// UpTime is the Clock time of the link-up. Datagrams that were sent before it may have been lost.
	UpTime time.Duration
	// AnsweredTime is the Clock time of the newest transmission that Peer has acknowledged. Peer was alive
	// after it, which a received packet does not prove, because packets can be late.
	AnsweredTime time.Duration
	// HasNoTransfers reports that this node's radio has lately carried neither ClassBulk nor ClassBackground.
	HasNoTransfers bool
	// HasBulkRadio reports that ClassBulk now takes a radio of its own, whose channel GetChannel does not survey.
	HasBulkRadio bool
	// HasThirdRadio reports that this drone has a third radio that is on, whichever radio the link takes.
	HasThirdRadio bool
	// IsBusy reports that the neighbor is alive, but that its link or processor is saturated.
	IsBusy bool
	// IsSuspect reports that the neighbor has stopped answering, so that a break is likely but not proven.
	IsSuspect bool
	// Status is the latest value that the neighbor passed to SetStatus. It must not be modified.
	Status []byte
}

// HasPosition reports whether the neighbor has a GPS fix.
func (l *Link) HasPosition() bool { return l.Position != geo.Point{} }

// GetAirtime returns the time that sizeBytes of payload take on the otherwise idle link.
func (l *Link) GetAirtime(sizeBytes int) time.Duration {
	return time.Duration(float64(sizeBytes) / max(l.BytesPerSecond, 1) * float64(time.Second))
}

// Channel is a survey of the radio channel on which a node transmits to a neighbor. Its times are
// cumulative, so only the differences between two surveys with one ID have a meaning.
type Channel struct {
	// ID is equal for the neighbors that share the channel. It is 0 if the radio gives no survey.
	ID uint16
	// SampledAt is the time of the survey on the radio's own clock, which is not the node's Clock.
	SampledAt time.Duration
	// BusyTime is how long this node has sensed a carrier, and TransmitTime the part that was its own.
	BusyTime, TransmitTime time.Duration
}

// Liveness is the verdict of the failure detector on a neighbor.
type Liveness uint8

// The verdicts. A neighbor that is slow or saturated is alive.
const (
	LivenessFailed  Liveness = iota // it has no link, or has restarted
	LivenessSuspect                 // several probes are unanswered; give it no new work
	LivenessAlive
)

// Network delivers datagrams between any two nodes of a mission.
//
// Each hop retransmits and reroutes, so loss is rare, but a datagram may still be lost, duplicated,
// reordered or delayed without bound. Except for ProtocolDelivery, datagrams are confidential and authenticated end to end.
// Handlers are never called from within Send.
type Network interface {
	// Handle registers the handler of protocol.
	Handle(protocol Protocol, handler Handler)
	// Send copies payload and queues it. It returns false if there is no next hop or its queue is
	// full. A destination that is a neighbor over a usable link is reached directly.
	Send(destination NodeID, protocol Protocol, class Class, payload []byte) bool
	// GetBacklog returns the bytes of class that await their first transmission on the next hop
	// toward destination. Bulk senders keep it small.
	GetBacklog(destination NodeID, class Class) int
	// HasUnacknowledged reports whether destination as a neighbor, or the next hop toward it, has yet to
	// acknowledge a datagram of class that was sent at the Clock time sentBy or earlier.
	HasUnacknowledged(destination NodeID, class Class, sentBy time.Duration) bool
	// CancelDatagrams ends the transmissions and retransmissions of the datagrams of protocol and class to neighbor whose payload
	// matches. Those that the radio or a relay already has may still arrive. It must not be called from a Handler.
	CancelDatagrams(neighbor NodeID, protocol Protocol, class Class, matches func(payload []byte) bool)
	// GetDroneLinks returns the working links to drones in ascending ID order. The slice is valid
	// until the next Tick and must not be modified.
	GetDroneLinks() []Link
	// ListLinkedDrones returns the IDs of GetDroneLinks, and has its rules. It measures nothing, so it may be called in every tick.
	ListLinkedDrones() []NodeID
	// GetHeldDelay returns the package's GetHeldDelay of GetDroneLinks.
	GetHeldDelay() time.Duration
	// GetLink returns the working link to a drone or a handheld.
	GetLink(neighbor NodeID) (Link, bool)
	// MonitorNeighbor returns the failure detector's verdict on peer; an Incarnation of 0 matches any. If
	// peer has been silent for maxSilence, the link layer probes it, so that a crash gives LivenessFailed
	// about 100 ms later on a fast link. Call it at least once per maxSilence while work depends on peer.
	MonitorNeighbor(peer Peer, maxSilence time.Duration) Liveness
	// GetChannel returns the latest survey of the channel toward neighbor. While it is called every
	// tick, the survey is at most about 5 ms old. The ID of any handheld, linked or not, selects a drone's access channel.
	GetChannel(neighbor NodeID) Channel
	// PredictSurvival returns the probability that the link to neighbor works throughout the next
	// horizon, or 0 if there is no such link.
	PredictSurvival(neighbor NodeID, horizon time.Duration) float64
	// PostponeHandover keeps a handheld with its present drone for duration, unless the link fails or a better
	// drone has waited for 10 s. Unacknowledged urgent or bulk data does so too.
	PostponeHandover(duration time.Duration)
	// IsHandingOver reports whether a handheld is between two drones, so that a missing link is no lack of coverage.
	IsHandingOver() bool
	// IsInBroadcastBurst reports that datagrams to all nodes, as in a mass mayday, are filling a shared channel.
	IsInBroadcastBurst() bool
	// SetStatus replaces the value that this drone's beacons carry to its neighbors.
	SetStatus(status []byte)
}
