package radio

import "github.com/vuhara/swarmnet/internal/base/mesh"

// Marking is what a sender says about a packet besides its destination. Only Category affects the transmission.
type Marking struct {
	Category Category
	Kind     Kind
	// ControlBytes is the part of the packet that is beacon, routing, directory, load or lease traffic.
	ControlBytes int
}

// Category is an 802.11 access category: one of a Device's four queues, each with its own back-off.
type Category uint8

// The access categories.
const (
	CategoryBestEffort Category = iota
	CategoryBackground
	CategoryVideo
	// CategoryVoice is for urgent and control traffic.
	CategoryVoice
	CategoryCount
)

// Kind names the content of a packet, for the accounting of airtime.
type Kind uint8

// The kinds of packet.
const (
	KindMessage Kind = iota
	KindBulk
	KindBackground
	KindUrgent
	KindControl
	KindBeacon
	KindHandshake
	KindAcknowledgement // of the link layer, with no other content
	KindCount
)

func (k Kind) String() string {
	return [KindCount]string{"message", "bulk", "background", "urgent", "control", "beacon", "handshake", "acknowledgement"}[k]
}

// GetKind returns the kind of a packet that carries datagrams of class.
func GetKind(class mesh.Class) Kind {
	return [mesh.ClassCount]Kind{
		mesh.ClassControl: KindControl, mesh.ClassUrgent: KindUrgent, mesh.ClassMessage: KindMessage,
		mesh.ClassBulk: KindBulk, mesh.ClassBackground: KindBackground, mesh.ClassRepair: KindMessage, mesh.ClassDeferred: KindMessage,
	}[class]
}
