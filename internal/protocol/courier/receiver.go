package courier

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

// Custodian is the owner of a drone's messages.
type Custodian interface {
	// IsParcelStored reports whether two drones have synced the message of p, or every recipient has. It changes nothing,
	// because p is not yet authenticated.
	IsParcelStored(p *Parcel) bool
	// SubmitParcel takes an authentic parcel as a submission of its sender, and reports whether its Data is valid.
	SubmitParcel(p *Parcel, age time.Duration) (isValid bool)
}

// RegisterReceiver makes a drone take parcels. It keeps no state: a carrier asks until it is released.
func RegisterReceiver(environment *mesh.Environment, network mesh.Network, keyring *identity.Keyring, custodian Custodian) {
	network.Handle(mesh.ProtocolCourier, func(carrier mesh.Peer, payload []byte) {
		reader := wire.NewReader(payload)
		kind := reader.Byte()
		p, signed, age := readParcel(reader)
		switch sender := p.ID.Sender.ID; {
		case reader.Err() != nil || kind != kindParcel:
			environment.CountUnreadable("courier_malformed")
		case custodian.IsParcelStored(&p) || keyring.IsRevoked(sender):
			sendAnswer(network, carrier.ID, kindReleased, p.ID)
		case !keyring.IsMember(sender): // its enrollment is still on the way
		case !isAuthentic(keyring, &p, signed):
			environment.CountUnreadable("courier_malformed")
			sendAnswer(network, carrier.ID, kindReleased, p.ID)
		case custodian.SubmitParcel(&p, age):
			environment.Counters["courier_submissions"]++
		default: // the carrier keeps it for a drone that can read it
			environment.CountUnreadable("courier_malformed")
		}
	})
}
