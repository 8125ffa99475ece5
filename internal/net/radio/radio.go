// Package radio defines the packet interface between a node and its radio.
package radio

import "github.com/vuhara/swarmnet/internal/base/mesh"

const (
	// MTU is the largest packet in bytes.
	MTU = 1400
	// PacketOverheadBytes is the airtime that a packet costs in addition to its length.
	PacketOverheadBytes = 60
)

// Address is an opaque, unauthenticated link-layer address.
type Address uint64

// The broadcast addresses.
const (
	// BroadcastMesh reaches the drones in range of a drone.
	BroadcastMesh Address = 1<<64 - 1 - iota
	// BroadcastAccess reaches the handhelds in range of a drone, or the drones in range of a handheld.
	BroadcastAccess
	// BroadcastThird reaches the drones in range of a drone's third Device.
	BroadcastThird
)

// Packet is a received packet.
type Packet struct {
	// Source names one radio of the sender. A packet to it leaves by the radio that received this one.
	Source Address
	// Overheard is the destination of a packet for another node, which only a monitoring Device delivers. It is 0 otherwise.
	Overheard Address
	// Role is that of the Device that received the packet. Radios without Devices leave it 0.
	Role      Role
	HasSignal bool
	SignalDBm float64 // noisy; the level at which a link fails is not known to the node
	// IsFailureReport marks a report without Data: a Device has dropped unicasts to Source after their last retry.
	// See Settings.ReportsFailures.
	IsFailureReport bool
	// Data is valid only during the receive callback, which may modify it in place.
	Data []byte
}

// Radio sends and receives unreliable packets. It reports no link state.
type Radio interface {
	// Send copies data and queues it for transmission, or drops it.
	Send(destination Address, data []byte, marking Marking)
	// Poll calls receive for each packet that has arrived since the previous call. It does not block.
	Poll(receive func(Packet))
}

// Surveyor is a Radio that measures how busy its channels are.
type Surveyor interface {
	// SurveyChannel returns the latest survey of the channel toward destination. It does not block.
	SurveyChannel(destination Address) mesh.Channel
}

// Limits are a radio's nominal rates in Mbit/s, both directions together. They are hints, from which
// the link layer starts its measurements. Zero is unknown.
type Limits struct {
	MeshLinkMbit    float64 `yaml:"mesh_link_mbit" json:"mesh_link_mbit"`       // one drone-to-drone link
	MeshTotalMbit   float64 `yaml:"mesh_total_mbit" json:"mesh_total_mbit"`     // all mesh links of one drone
	AccessTotalMbit float64 `yaml:"access_total_mbit" json:"access_total_mbit"` // all handhelds of one drone
	DeviceMbit      float64 `yaml:"device_mbit" json:"device_mbit"`             // one handheld
}
