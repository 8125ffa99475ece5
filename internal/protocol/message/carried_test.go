package message

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/courier"
)

func TestParcelThatPrecedesItsGroupKeyIsOpenedOnceTheKeyArrives(t *testing.T) {
	const handheldCount, revokedIndex = 3, 2
	s := newSwarm(t, 1, 2, handheldCount)
	for index := range handheldCount {
		s.Isolate(mesh.HandheldID(index))
	}
	sender, recipient := s.handhelds[0], s.handhelds[1]
	s.applyRevocation(revokedIndex, sender.port, recipient.port)
	tables, err := s.mission.Authority.RotateGroupKey(1, slices.Collect(sender.port.keyring.All()))
	require.NoError(t, err)
	applyKeys := func(node *port) {
		for _, table := range tables {
			_, err := node.keyring.ApplyBulletin(table)
			require.NoError(t, err)
		}
	}
	applyKeys(sender.port)
	request := buildRequest("leave the building")
	request.Urgent = true
	s.sendRequest(0, request)
	s.Run(time.Second)
	outgoing, incoming := (*courierMessages)(sender.Endpoint), (*courierMessages)(recipient.Endpoint)
	ids := outgoing.ListUnstored(1, 0)
	require.Len(t, ids, 1)
	parcel, age := outgoing.BuildParcel(ids[0])
	openParcel := func() (isPending bool) {
		return incoming.OpenParcel(&courier.Parcel{ID: parcel.ID, Data: slices.Clone(parcel.Data)}, age)
	}

	require.True(t, openParcel(), "the carrier must repeat a parcel whose key it lacks")
	require.Empty(t, s.readBodies(1))
	applyKeys(recipient.port)
	openParcel()
	s.Run(5 * time.Second)
	require.Equal(t, []string{"leave the building"}, s.readBodies(1))
	require.False(t, openParcel())
}
