package bulletin_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
	"github.com/vuhara/swarmnet/internal/testbed/simulator"
)

const (
	wifiHandheldCount, wifiTableCount = 320, 5
	packetBulletin                    = 118
)

// newWiFiFixture returns 12 drones along 6 km, and so many handhelds that their key table is broadcast.
func newWiFiFixture(t *testing.T) *fixture {
	s, err := scenario.Parse(`
seed: 7
area: {width_m: 6000, height_m: 1200}
drones: [{name: fleet, count: 12, pattern: patrol}]
handhelds: [{name: searchers, count: 320, placement: {kind: uniform}}]
radio: {wifi: {profile: three_radio}}`)
	require.NoError(t, err)
	swarm, err := simulator.NewSwarm(simulator.Config{Scenario: s, WorkerCount: 1})
	require.NoError(t, err)
	swarm.StartLoad()
	return &fixture{Swarm: swarm, ids: swarm.ListNodes()}
}

// revokeAndAwaitKeyTable revokes h1 at h0, and waits until every other node has the revocation and the whole table.
func (f *fixture) revokeAndAwaitKeyTable(t *testing.T) {
	f.PublishRevocation(h(0), h(1))
	require.True(t, f.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(f.ids, func(id mesh.NodeID) bool {
			keyring := f.getStack(id).Keyring
			_, tables := keyring.GetKeyBulletins()
			return id != h(1) && (len(tables) < wifiTableCount || !keyring.IsRevoked(h(1)))
		})
	}))
}

func TestLargeKeyTableReachesHandheldsOnWiFiMostlyAsBroadcasts(t *testing.T) {
	f, unicastBytes := newWiFiFixture(t), 0
	f.FilterDatagram = func(_ mesh.NodeID, datagram simulator.Datagram) bool {
		if datagram.Protocol == mesh.ProtocolBulletin && datagram.Payload[0] == kindBulletins {
			unicastBytes += len(datagram.Payload)
		}
		return true
	}
	f.revokeAndAwaitKeyTable(t)
	_, tables := f.getStack(h(0)).Keyring.GetKeyBulletins()
	require.Less(t, unicastBytes, 2*len(tables[0].Signed)*len(f.ids), "each node needs one bulletin as a unicast, and few repairs")

	sender := h(wifiHandheldCount - 1)
	require.Equal(t, 1, f.getStack(sender).Keyring.GetSealingEpoch())
	_, err := f.GetHandheld(sender).Messages.Send(message.Request{Content: message.Content{Channel: message.AllHands, Urgent: true, Body: []byte("trapped")}})
	require.NoError(t, err)
	require.True(t, f.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(f.ids, func(id mesh.NodeID) bool {
			return id.IsHandheld() && id != h(1) && id != sender && len(f.GetHandheld(id).Messages.ReadInbox(0, 1)) == 0
		})
	}))
	require.Empty(t, f.GetHandheld(h(1)).Messages.ReadInbox(0, 1))
}

func TestComparisonsReplaceTheLostBroadcastsOfAKeyTable(t *testing.T) {
	f := newWiFiFixture(t)
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return packet.Data[0] != packetBulletin || receiver.IsDrone() && packet.Data[len(packet.Data)-1]%2 == 0
	}
	f.revokeAndAwaitKeyTable(t)
	require.NotZero(t, f.GetCounters()["bulletin_access_broadcasts"])
}

func TestHandheldThatUsesANewKeyBringsItToADroneThatHasMissedIt(t *testing.T) {
	f, sender := newWiFiFixture(t), h(0)
	mission, err := identity.GenerateMission(7, nil)
	require.NoError(t, err)
	f.publishBulletin(t, sender, mission.Authority.Revoke(h(1)))
	f.Run(35 * time.Second)
	tables, err := mission.Authority.RotateGroupKey(1, slices.Collect(f.getStack(sender).Keyring.All()))
	require.NoError(t, err)
	for _, signed := range tables { // as overheard from a drone of another partition
		f.InjectPacket(sender, radio.Packet{Data: append([]byte{packetBulletin}, signed...)}, 0)
	}
	require.True(t, f.RunUntil(time.Second, func() bool { return f.getStack(sender).Keyring.GetSealingEpoch() == 1 }))
	f.SendMayday(sender)
	anchor := f.getStack(sender).Link.GetNeighbors()[0].Peer.ID
	require.True(t, f.RunUntil(400*time.Millisecond, func() bool {
		_, received := f.getStack(anchor).Keyring.GetKeyBulletins()
		return len(received) == wifiTableCount
	}))
}
