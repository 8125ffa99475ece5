package route

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// captureWave returns the data that origin broadcasts for payload.
func captureWave(t testing.TB, origin offlineRouter, payload string) []byte {
	origin.radio.peer, origin.isShared = &pairedRadio{}, true
	require.True(t, origin.Broadcast(mesh.ProtocolAllHands, []byte(payload)))
	return origin.radio.peer.packets[0].Data[1:]
}

// newWaveReceiver returns a router, and the payloads that it has delivered.
func newWaveReceiver(t testing.TB, id mesh.NodeID) (offlineRouter, *[]string) {
	r, received := newOfflineRouter(t, id), new([]string)
	r.Handle(mesh.ProtocolAllHands, func(_ mesh.Peer, payload []byte) { *received = append(*received, string(payload)) })
	return r, received
}

func TestWaveIsEncryptedAndDeliveredOnceOnlyIfItIsIntact(t *testing.T) {
	for _, id := range []mesh.NodeID{mesh.DroneID(1), mesh.HandheldID(0)} {
		data := captureWave(t, newOfflineRouter(t, mesh.DroneID(0)), "a mayday")
		require.NotContains(t, string(data), "mayday")
		receiver, received := newWaveReceiver(t, id)
		for index := range data {
			modified := slices.Clone(data)
			modified[index] ^= 1
			require.False(t, receiver.handleBroadcast(link.InterfaceMesh, modified, -60), index)
			require.False(t, receiver.handleBroadcast(link.InterfaceMesh, data[:index], -60), index)
		}
		for range 2 {
			require.True(t, receiver.handleBroadcast(link.InterfaceMesh, data, -60))
		}
		require.Equal(t, []string{"a mayday"}, *received)
	}
}

func TestWaveIsRejectedUnlessItsOriginHasSignedItLately(t *testing.T) {
	otherMission, err := identity.GenerateMission(2, identity.ListDevices(3, 1))
	require.NoError(t, err)
	foreignKeyring, err := otherMission.NewKeyring(mesh.DroneID(0))
	require.NoError(t, err)
	for name, prepare := range map[string]func(origin, receiver offlineRouter){
		"another mission": func(origin, _ offlineRouter) { origin.sealer.keyring = foreignKeyring },
		"another member":  func(origin, _ offlineRouter) { origin.environment.Self.ID = mesh.DroneID(2) },
		"a replay":        func(_, receiver offlineRouter) { receiver.scheduler.Advance(maxWaveClockError + time.Second) },
	} {
		origin := newOfflineRouter(t, mesh.DroneID(0))
		receiver, received := newWaveReceiver(t, mesh.DroneID(1))
		prepare(origin, receiver)
		receiver.handleBroadcast(link.InterfaceMesh, captureWave(t, origin, "a mayday"), -60)
		require.Empty(t, *received, name)
		require.Empty(t, receiver.waiting, name)
	}
}

func TestBroadcastNeedsASharedChannelAndOnePacket(t *testing.T) {
	r := newOfflineRouter(t, mesh.DroneID(0))
	require.False(t, r.Broadcast(mesh.ProtocolAllHands, nil))
	r.isShared = true
	require.False(t, r.Broadcast(mesh.ProtocolAllHands, make([]byte, link.MaxBroadcastBytes)))
}

func TestWavesOfAllOriginsShareOneRate(t *testing.T) {
	origin, other := newOfflineRouter(t, mesh.DroneID(0)), newOfflineRouter(t, mesh.DroneID(1))
	other.radio.peer, other.isShared = &pairedRadio{}, true
	for range maxWaveBurst + 1 {
		require.True(t, other.handleBroadcast(link.InterfaceMesh, captureWave(t, origin, "a mayday"), -60))
	}
	require.False(t, other.Broadcast(mesh.ProtocolAllHands, nil))
	require.False(t, other.waiting[frugalWaveCount-1].isFrugal)
	require.True(t, other.waiting[frugalWaveCount].isFrugal)
	other.scheduler.Advance(other.getWaveInterval())
	require.True(t, other.Broadcast(mesh.ProtocolAllHands, nil))
}

func TestOnlyTheHandheldsOfACellTakeItsBroadcast(t *testing.T) {
	origin := newOfflineRouter(t, mesh.DroneID(0))
	origin.isShared = true
	require.True(t, origin.BroadcastToCell(mesh.ProtocolAllHands, []byte("a mayday")))
	for _, test := range []struct {
		receiver, linked mesh.NodeID
		expectedCount    int
	}{{mesh.HandheldID(0), mesh.DroneID(0), 1}, {mesh.HandheldID(0), mesh.DroneID(1), 0}, {mesh.DroneID(1), mesh.DroneID(0), 0}} {
		receiver, received := newWaveReceiver(t, test.receiver)
		receiver.addLink(t, test.linked)
		receiver.handleBroadcast(link.InterfaceAccess, origin.waiting[0].packet, -60)
		require.Len(t, *received, test.expectedCount, test)
		require.Empty(t, receiver.waiting, test)
	}
}
