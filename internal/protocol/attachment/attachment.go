// Package attachment moves pictures between handhelds outside the message order, most needed first.
// Endpoint is the handheld's side and Custodian is the drone's side.
//
// A message names an attachment by its Reference, which holds the key, so drones see only ciphertext. The
// sender submits the attachment to custody. Whoever is responsible for it announces it to its recipients,
// which request it when their window has room, and release it with a receipt once it is on their disks. Any
// other handheld that has the reference fetches the attachment on demand.
package attachment

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// MaxContentBytes bounds the parts of an attachment together, so that it travels as one datagram.
	MaxContentBytes = 58 << 10
	// MaxPartCount bounds the number of parts.
	MaxPartCount = 64
	// MaxRecipientCount bounds the handhelds that get an attachment without asking for it.
	MaxRecipientCount = 256
)

// ErrQueueFull reports that too many attachments of the handheld are not yet stored.
var ErrQueueFull = errors.New("too many pictures wait to be stored on drones")

// Priority orders the attachments that wait for a link. A lower value goes first.
type Priority uint8

// The priorities.
const (
	priorityOpened Priority = iota // a user waits for it; see Endpoint.Fetch
	PriorityHigh
	PriorityNormal
	PriorityLow
	priorityCount
)

// Addressing says who gets an attachment without asking for it, and how soon.
type Addressing struct {
	Priority   Priority
	Recipients []mesh.NodeID
	// Substitutes become the recipients if all of those are revoked before one has the attachment. The first receipt
	// of a substitute then releases it.
	Substitutes []mesh.NodeID
}

// encode puts the node 0 before any substitutes.
func (a Addressing) encode() []byte {
	encoded := wire.Buffer{}.Byte(byte(a.Priority))
	nodes := a.Recipients
	if len(a.Substitutes) > 0 {
		nodes = slices.Concat(nodes, []mesh.NodeID{0}, a.Substitutes)
	}
	for _, recipient := range nodes {
		encoded = encoded.Node(recipient)
	}
	return encoded
}

func decodeAddressing(encoded []byte) (Addressing, error) {
	reader := wire.NewReader(encoded)
	decoded := Addressing{Priority: readPriority(reader)}
	for nodes := &decoded.Recipients; reader.More(); {
		recipient := reader.Node()
		if recipient == 0 && nodes == &decoded.Recipients {
			nodes = &decoded.Substitutes
			continue
		}
		*nodes = append(*nodes, recipient)
		if !recipient.IsHandheld() || len(*nodes) > MaxRecipientCount {
			reader.Fail()
		}
	}
	return decoded, reader.Err()
}

func readPriority(reader *wire.Reader) Priority {
	return max(PriorityHigh, Priority(reader.Count(int(priorityCount)-1)))
}

// Delivery selects how attachments reach their recipients. The default announces each, and lets the recipient
// request all of them in the order of their priority. The others exist only for comparison in the testbed;
// journal/attachments.md has the figures.
type Delivery string

// The deliveries other than the default.
const (
	// DeliveryPush sends each attachment unrequested. It saves a round trip, but nothing orders or paces them.
	DeliveryPush Delivery = "push"
	// DeliveryPushThumbnails is DeliveryPush for PriorityHigh only.
	DeliveryPushThumbnails Delivery = "push_thumbnails"
	// DeliveryOnDemand requests only PriorityHigh and what a user opens. It saves airtime, but the rest stays on the drones.
	DeliveryOnDemand Delivery = "on_demand"
)

func (d Delivery) isPushed(priority Priority) bool {
	return d == DeliveryPush || d == DeliveryPushThumbnails && priority == PriorityHigh
}

// Tuning adjusts the protocol. The zero value is the default.
type Tuning struct {
	// RetentionBytes bounds the attachments that a handheld keeps once they are stored or received. The default is 2 GiB.
	RetentionBytes int64    `yaml:"retention_bytes"`
	Delivery       Delivery `yaml:"delivery"`
}

// Validate reports an out-of-range value.
func (t Tuning) Validate() error {
	if t.RetentionBytes < 0 {
		return fmt.Errorf("tuning.attachment.retention_bytes is %d: expected a positive number", t.RetentionBytes)
	}
	deliveries := []Delivery{DeliveryPush, DeliveryPushThumbnails, DeliveryOnDemand}
	if t.Delivery != "" && !slices.Contains(deliveries, t.Delivery) {
		return fmt.Errorf("tuning.attachment.delivery is %q: expected one of %q", t.Delivery, deliveries)
	}
	return nil
}
