package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestFrozenRecords(t *testing.T) {
	holders := assignment{generation: 300, primary: 2, partner: 200, distant: 3}
	frozen.CheckCodec(t, "state", state{id: "m-1", class: mesh.ClassRepair, revision: 1, assignment: holders, flags: flagQuery | flagAsk | flagStranded, nonce: 0x0102030405060708},
		func(s state) wire.Buffer { return s.appendTo(nil) },
		func(reader *wire.Reader) state {
			require.Equal(t, typeState, reader.Byte())
			return readState(reader)
		})

	s := newTestSwarm(t, 2, Tuning{})
	var sent []byte
	s.Filter = func(datagram harness.Datagram) bool {
		sent = append([]byte{}, datagram.Payload...)
		return false
	}
	drone, other := s.drones[0], mesh.DroneID(1)
	item := Item{
		ID: "m-2", Protocol: mesh.ProtocolMessage, Origin: mesh.HandheldID(0), Destination: mesh.HandheldID(1), Class: mesh.ClassUrgent, IsUrgent: true,
		Header: []byte("header"), Body: []byte("envelope"),
	}
	added, err := drone.Add(item)
	require.NoError(t, err)
	added.Predecessors = []string{"m-1"}
	drone.sendOffer(added, added.findHolder(other), 0)
	reader := wire.NewReader(frozen.CheckBytes(t, "offer", sent))
	require.Equal(t, typeOffer, reader.Byte())
	require.Equal(t, item.Body, readOffer(reader).Body, frozen.Advice)
	drone.sendAbsence(other, mesh.ClassUrgent, absence{"m-1", 300, causeDamaged})
	frozen.CheckBytes(t, "absence", sent)
	drone.sendRelease(other, mesh.ClassUrgent, "m-1", []byte("receipt"))
	frozen.CheckBytes(t, "release", sent)
}
