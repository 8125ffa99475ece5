package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

func TestItemOfALaterFormatIsRefusedAndCostsNoOtherRecord(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	var offerRecord []byte
	s.Filter = func(datagram harness.Datagram) bool {
		if offerRecord == nil && datagram.Payload[0] == typeOffer {
			offerRecord = append(offerRecord, datagram.Payload...)
		}
		return false
	}
	_, err := s.drones[0].Add(s.newItem(itemID, 0))
	require.NoError(t, err)
	require.True(t, s.RunUntil(time.Second, func() bool { return offerRecord != nil }))

	// The envelope begins with the ID and the protocol.
	later := append(wire.Buffer{typeOffer}.Text("late").Byte(0x43), offerRecord[len(wire.Buffer{typeOffer}.Text(itemID))+1:]...)
	var answers [][]byte
	s.Filter = func(datagram harness.Datagram) bool {
		answers = append(answers, append([]byte{}, datagram.Payload...))
		return false
	}
	receiver := s.drones[1]
	s.Deliver(harness.Datagram{Origin: s.drones[0].Environment.Self, Destination: mesh.DroneID(1), Protocol: mesh.ProtocolCustody, Payload: append(later, offerRecord...)}, 0)
	s.Run(100 * time.Millisecond)
	require.Nil(t, receiver.Get("late"))
	require.NotNil(t, receiver.Get(itemID))
	require.Equal(t, mesh.Counters{"custody_unknown_formats": 1}, receiver.Environment.Unreadable)
	var absences []absence
	for _, answer := range answers {
		if reader := wire.NewReader(answer); reader.Byte() == typeAbsence {
			absences = append(absences, readAbsence(reader))
		}
	}
	require.Equal(t, []absence{{"late", firstAssignment.generation, causeRefused}}, absences)
}

func TestOutdatedDroneAdmitsOnlyFrozenItems(t *testing.T) {
	s := newTestSwarm(t, 2, Tuning{})
	drone := s.drones[0]
	drone.Environment.Versions = mesh.Versions{Mission: 2, Oldest: 1, Newest: 1}
	require.ErrorIs(t, drone.CheckAdmission(&Item{Protocol: mesh.ProtocolJob}, 100), ErrOutdated)
	require.ErrorIs(t, drone.CheckAdmission(&Item{Protocol: mesh.ProtocolAttachment}, 100), ErrOutdated)
	require.Zero(t, drone.GetFreeBytes())
	s.addItem()
}
