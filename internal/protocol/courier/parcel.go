// Package courier lets handhelds carry the urgent messages of a sender that has no drone. See docs/direct-links.md.
//
// The sender signs each as a parcel, and gives it to the handhelds that it reaches (sender.go). Such a carrier keeps it on its disk
// (carrier.go) until a drone answers that two drones have the message (receiver.go). A parcel only adds a copy: the sender keeps the
// message, and no state of it depends on a carrier.
package courier

import (
	"crypto/ed25519"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

// The first byte of a datagram. An ID follows, which is also how a parcel begins.
const (
	kindParcel   = iota + 1 // to a carrier or a drone: a signed parcel and its age
	kindCarried             // carrier to the node that sent the parcel: it is synced
	kindReleased            // drone to a carrier: two drones have the message, or no drone will ever take it
)

const (
	// MaxDataBytes is the largest Parcel.Data.
	MaxDataBytes = 8 << 10
	// UnknownAge is the age of a parcel that was read from a disk.
	UnknownAge = 365 * 24 * time.Hour

	maxRecipientCount = 128
	formatVersion     = 1
	signaturePrefix   = "swarmnet parcel 1"
)

// ID is the ID of a message.
type ID struct {
	Sender   mesh.Peer
	Sequence uint64
}

// Parcel is a sealed message as a carrier sees it.
type Parcel struct {
	ID       ID
	IsMayday bool
	// Recipients is empty for a message to all hands.
	Recipients []mesh.NodeID
	// Data is opaque to this package. It must not be modified.
	Data []byte
}

func appendID(buffer wire.Buffer, id ID) wire.Buffer { return buffer.Peer(id.Sender).Uint(id.Sequence) }

func readID(reader *wire.Reader) ID { return ID{reader.Peer(), reader.Uint()} }

// signParcel returns the form of p that is sent and stored.
func signParcel(keyring *identity.Keyring, p *Parcel) []byte {
	content := appendID(wire.Buffer(signaturePrefix), p.ID).Bool(p.IsMayday).Size(len(p.Recipients))
	for _, recipient := range p.Recipients {
		content = content.Node(recipient)
	}
	content = content.Bytes(p.Data)
	return append(content, keyring.Sign(content)...)[len(signaturePrefix):]
}

// decodeParcel does not check the signature. The result aliases signed.
func decodeParcel(signed []byte) (p Parcel, isValid bool) {
	reader := wire.NewReader(signed)
	p.ID, p.IsMayday = readID(reader), reader.Bool()
	for range reader.Count(maxRecipientCount) {
		p.Recipients = append(p.Recipients, reader.Node())
	}
	p.Data = reader.Raw(reader.Count(MaxDataBytes))
	return p, reader.Err() == nil && reader.GetRemainingBytes() == ed25519.SignatureSize && p.ID.Sender.ID.IsHandheld()
}

// isAuthentic reports whether a present member, the sender of p, has signed the decoded parcel.
func isAuthentic(keyring *identity.Keyring, p *Parcel, signed []byte) bool {
	length := len(signed) - ed25519.SignatureSize
	return keyring.IsMember(p.ID.Sender.ID) && keyring.Verify(p.ID.Sender.ID, append([]byte(signaturePrefix), signed[:length]...), signed[length:])
}

func sendParcel(network mesh.Network, destination mesh.NodeID, signed []byte, age time.Duration) {
	network.Send(destination, mesh.ProtocolCourier, mesh.ClassUrgent, wire.Buffer{kindParcel}.Bytes(signed).Duration(age))
}

func readParcel(reader *wire.Reader) (p Parcel, signed []byte, age time.Duration) {
	signed, age = reader.Bytes(), min(max(reader.Duration(), 0), UnknownAge)
	p, isValid := decodeParcel(signed)
	if !isValid {
		reader.Fail()
	}
	return p, signed, age
}

func sendAnswer(network mesh.Network, destination mesh.NodeID, kind byte, id ID) {
	network.Send(destination, mesh.ProtocolCourier, mesh.ClassUrgent, appendID(wire.Buffer{kind}, id))
}
