package bulletin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// publishGroupKey gives d0 one key bulletin of epoch 1 for each of ids.
func (f *fixture) publishGroupKey(t *testing.T, ids ...mesh.NodeID) {
	for _, id := range ids {
		member, _ := f.getStack(d(0)).Keyring.GetCertificate(id)
		bulletins, err := f.authority.RotateGroupKey(1, []identity.Certificate{member})
		require.NoError(t, err)
		f.publishBulletin(t, d(0), bulletins[0])
	}
}

func TestHandheldBringsTheGroupKeyOfItsRecipientsToDronesThatLackIt(t *testing.T) {
	f := newFixture(t)
	f.Kill(h(1), h(2))
	f.publishBulletin(t, d(0), f.authority.Revoke(h(1)))
	f.publishGroupKey(t, h(0), h(2))
	f.Run(3 * time.Second)
	drones := f.ids[:20]
	f.Kill(drones...)
	f.Restart(scenario.DiskEmpty, drones...)
	f.Restart(scenario.DiskSame, h(2))
	f.Run(5 * time.Second)

	_, err := f.GetHandheld(h(0)).Messages.Send(message.Request{Content: message.Content{Channel: message.AllHands, Body: []byte("trapped")}})
	require.NoError(t, err)
	require.True(t, f.RunUntil(30*time.Second, func() bool { return len(f.GetHandheld(h(2)).Messages.ReadInbox(0, 10)) == 1 }))
}

func TestHandheldWithoutTheLatestGroupKeyHasAFault(t *testing.T) {
	f := newFixture(t)
	f.publishBulletin(t, d(0), f.authority.Revoke(h(1)))
	f.publishGroupKey(t, h(0))
	f.Run(15 * time.Second)
	for _, id := range f.ids {
		_, hasFault := f.GetEnvironment(id).Faults["group_key"]
		require.Equal(t, id == h(2), hasFault, "%s", id)
	}
	f.publishGroupKey(t, h(2))
	f.Run(3 * time.Second)
	require.NotContains(t, f.GetEnvironment(h(2)).Faults, "group_key")
}

func TestGroupKeySpreadsInAMissionWithMoreBulletinsThanOneInventoryLists(t *testing.T) {
	f := newFixture(t)
	f.Kill(f.ids[2:20]...)
	f.Kill(h(1), h(2))
	for revision := range identity.MaxBulletinCount + 200 {
		signed := f.authority.ChangeTeam(h(2), revision+1, "north")
		for _, id := range []mesh.NodeID{d(0), d(1), h(0)} {
			f.publishBulletin(t, id, signed)
		}
	}
	f.Run(time.Second)
	f.publishGroupKey(t, h(0))
	require.True(t, f.RunUntil(5*time.Second, func() bool {
		epoch, _ := f.getStack(h(0)).Keyring.GetKeyBulletins()
		return epoch == 1
	}))
	f.Run(2 * time.Second)
	f.getStack(d(1)).Router.Handle(mesh.ProtocolBulletin, func(mesh.Peer, []byte) { t.Error("datagram after convergence") })
	f.Run(2 * time.Second)
}

func TestRevocationAndItsGroupKeyOvertakeABacklogOfLaterBulletins(t *testing.T) {
	f := newFixture(t)
	f.Kill(f.ids[2:20]...)
	f.publishBulletin(t, d(0), f.authority.Revoke(h(1)))
	keys, err := f.authority.RotateGroupKey(1, slices.Collect(f.getStack(d(0)).Keyring.All()))
	require.NoError(t, err)
	f.publishBulletin(t, d(0), keys[0])
	for revision := range 2500 {
		f.publishBulletin(t, d(0), f.authority.ChangeTeam(h(2), revision+1, "north"))
	}
	f.Run(2 * time.Second)
	epoch, _ := f.getStack(h(0)).Keyring.GetKeyBulletins()
	require.Equal(t, 1, epoch)
	require.True(t, f.getStack(h(0)).Keyring.IsRevoked(h(1)))
}
