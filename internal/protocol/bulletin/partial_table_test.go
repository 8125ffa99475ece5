package bulletin_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func (f *fixture) publishEntries(t *testing.T, epoch int, ids ...mesh.NodeID) {
	for _, id := range ids {
		member, _ := f.getStack(d(0)).Keyring.GetCertificate(id)
		bulletins, err := f.authority.RotateGroupKey(epoch, []identity.Certificate{member})
		require.NoError(t, err)
		f.publishBulletin(t, d(0), bulletins[0])
	}
	f.Run(3 * time.Second)
}

func TestMessageToAllHandsIsReadableWithAPartOfTheNewKeyTable(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f := newFixture(t)
		f.publishBulletin(t, d(0), f.authority.Revoke(h(1)))
		f.publishEntries(t, 1, h(0), h(2))
		f.publishEntries(t, 2, h(0))
		if restarts {
			f.Kill(h(0), h(2))
			f.Restart(scenario.DiskSame, h(0), h(2))
			f.Run(3 * time.Second)
		}
		require.Equal(t, 1, f.getStack(h(0)).Keyring.GetSealingEpoch(), "the revoked handheld has only epoch 0")
		_, err := f.GetHandheld(h(0)).Messages.Send(message.Request{Content: message.Content{Channel: message.AllHands, Body: []byte("trapped")}})
		require.NoError(t, err)
		require.True(t, f.RunUntil(10*time.Second, func() bool { return len(f.GetHandheld(h(2)).Messages.ReadInbox(0, 10)) == 1 }), "restarts %v", restarts)

		f.publishEntries(t, 2, h(2))
		require.Equal(t, 2, f.getStack(h(0)).Keyring.GetSealingEpoch())
	}
}

func TestRevocationNeverArrivesWithoutTheEnrollmentOfItsReplacement(t *testing.T) {
	f := newFixture(t)
	f.Kill(h(0))
	lost, _ := f.getStack(d(0)).Keyring.GetCertificate(h(1))
	_, enrollment, err := f.authority.Enroll(identity.Device{ID: h(3), Role: lost.Role, Callsign: lost.Callsign}, rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	f.publishBulletin(t, d(0), f.authority.Revoke(h(1)))
	f.publishBulletin(t, d(0), enrollment)
	var members []identity.Certificate
	for index := range 640 {
		lost.ID = h(10 + index)
		members = append(members, lost)
	}
	tables, err := f.authority.RotateGroupKey(1, members)
	require.NoError(t, err)
	for revision := range 300 {
		tables = append(tables, f.authority.ChangeTeam(h(2), revision+1, "north"))
	}
	for _, signed := range tables {
		f.publishBulletin(t, d(0), signed)
	}
	f.Run(3 * time.Second)
	f.Restart(scenario.DiskSame, h(0))
	keyring := f.getStack(h(0)).Keyring
	require.True(t, f.RunUntil(10*time.Second, func() bool { return keyring.IsRevoked(h(1)) }))
	require.True(t, keyring.IsMember(h(3)))
}
