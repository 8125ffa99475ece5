package link

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// recordPackets returns copies of all packets that arrive from now on, by destination.
func (f *fixture) recordPackets() map[mesh.NodeID][]radio.Packet {
	recorded := map[mesh.NodeID][]radio.Packet{}
	f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
		packet.Data = bytes.Clone(packet.Data)
		recorded[destination] = append(recorded[destination], packet)
		return true
	}
	return recorded
}

func (n *testNode) injectPackets(packets ...radio.Packet) {
	for _, packet := range packets {
		packet.Data = bytes.Clone(packet.Data)
		n.injected = append(n.injected, packet)
	}
}

func TestPacketsContainNoPlaintext(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 2})
	recorded := f.recordPackets()
	f.nodes[0].beaconPayload = "confidential position"
	f.runUntil(time.Second, f.isConnected)
	f.nodes[0].sendTo(d(1), mesh.ClassMessage, []byte("confidential message"))
	f.run(time.Second)
	require.Len(t, f.nodes[1].received, 1)
	require.Equal(t, "confidential position", f.nodes[1].beacons[d(0)])
	for _, packet := range recorded[d(1)] {
		require.NotContains(t, string(packet.Data), "confidential")
	}
}

func TestDeviceOfAnotherMissionCannotJoin(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 3, handheldCount: 1})
	other, err := identity.GenerateMission(2, identity.ListDevices(3, 1))
	require.NoError(t, err)
	keyring, err := other.NewKeyring(d(1)) // initiates toward d0 and responds to d2 and h0
	require.NoError(t, err)
	outsider := f.startNode(keyring)
	f.run(5 * time.Second)
	require.Empty(t, outsider.events)
	require.Empty(t, outsider.beacons)
	for _, id := range []mesh.NodeID{d(0), d(2), h(0)} {
		require.Len(t, f.getNode(id).events, 2)
		require.Nil(t, f.getNode(id).GetNeighbor(d(1)))
	}
}

func TestReplayedPacketsHaveNoEffect(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 2})
	recorded := f.recordPackets()
	exchangeDatagrams := func(text string) {
		f.runUntil(time.Second, f.isConnected)
		for index := range 2 {
			f.getNode(d(index)).beaconPayload = text
			require.True(t, f.getNode(d(index)).sendTo(d(1-index), mesh.ClassMessage, []byte(text)))
		}
		f.run(time.Second)
	}
	exchangeDatagrams("first incarnation")
	f.restartNode(d(1))
	f.run(200 * millisecond)
	exchangeDatagrams("second incarnation")
	f.filter = nil
	exchangeDatagrams("not recorded")
	for _, n := range f.nodes {
		n.received, n.events = nil, nil
		n.beaconPayload = "not recorded"
	}
	for index := range max(len(recorded[d(0)]), len(recorded[d(1)])) {
		for _, n := range f.nodes {
			n.injectPackets(recorded[n.self][index%len(recorded[n.self])])
		}
		f.runTick()
		require.Equal(t, "not recorded", f.getNode(d(0)).beacons[d(1)])
		require.Equal(t, "not recorded", f.getNode(d(1)).beacons[d(0)])
		f.run(20 * millisecond)
	}
	exchangeDatagrams("after the replay")
	for _, n := range f.nodes {
		require.Empty(t, n.events)
		require.Len(t, n.received, 1)
	}
}

func TestModifiedPacketsAreRejected(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 2})
	f.nodes[0].beaconPayload = "original"
	f.runUntil(time.Second, func() bool { return f.isConnected() && f.nodes[1].beacons[d(0)] != "" })
	modifiedCount := 0
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool {
		if f.random.IntN(5) == 0 {
			packet.Data[f.random.IntN(len(packet.Data))] ^= 1 << f.random.IntN(8)
			modifiedCount++
		}
		return true
	}
	for number := range 1000 {
		require.True(t, f.nodes[0].sendTo(d(1), mesh.ClassMessage, makeNumberedDatagram(number, 100)))
		f.run(10 * millisecond)
		require.Equal(t, "original", f.nodes[1].beacons[d(0)])
	}
	f.run(time.Second)
	require.Greater(t, modifiedCount, 200)
	numbers := map[int]bool{}
	for _, datagram := range f.nodes[1].received {
		require.Equal(t, makeNumberedDatagram(readNumber(datagram.data), 100), datagram.data)
		numbers[readNumber(datagram.data)] = true
	}
	require.Len(t, numbers, 1000)
}

func TestPacketsOfAnotherVersionAreIgnored(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 2})
	recorded := f.recordPackets()
	f.runUntil(time.Second, f.isConnected)
	f.run(200 * millisecond)
	f.dropAllPackets()
	for version := range byte(16) {
		for _, id := range []mesh.NodeID{d(0), d(1)} {
			n := f.restartNode(id)
			n.injectPackets(recorded[id]...)
			for _, packet := range n.injected {
				packet.Data[0] = version<<4 | packet.Data[0]&0x0f
			}
			clear(f.counters)
			f.runTick()
			if version == packetData>>4 {
				require.NotEmpty(t, n.table.neighbors)
				continue
			}
			require.Empty(t, n.table.neighbors, "version %d", version)
			require.EqualValues(t, len(recorded[id]), f.counters["link_rejected_packets"], "version %d", version)
		}
	}
}

// countingReader counts the reads of a node's entropy. A key agreement needs one, for its ephemeral key.
type countingReader struct {
	io.Reader
	readCount int
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	r.readCount++
	return r.Reader.Read(buffer)
}

func TestKeyAgreementsAreRateLimited(t *testing.T) {
	const limitPerSecond, burstCount = 1000, 50
	f := newFixture(t, fixtureOptions{droneCount: 2})
	recorded := f.recordPackets()
	for range 2 { // a repetition of the latest initiation needs no key agreement
		f.restartNode(d(0))
		f.restartNode(d(1))
		f.runUntil(time.Second, f.isConnected)
	}
	f.dropAllPackets()
	recorded[d(1)] = append(recorded[d(1)], radio.Packet{Source: radio.Address(d(0)), Data: appendSenderHeader(nil, packetSolicitation, d(0))})
	for _, id := range []mesh.NodeID{d(0), d(1)} {
		packets := slices.DeleteFunc(recorded[id], func(packet radio.Packet) bool { return packet.Data[0] < packetInitiation })
		n := f.restartNode(id)
		entropy := &countingReader{Reader: n.environment.Entropy}
		n.environment.Entropy = entropy
		for range time.Second / mesh.TickInterval {
			n.injectPackets(slices.Repeat(packets, 4)...)
			f.runTick()
		}
		require.Positive(t, entropy.readCount, id)
		require.LessOrEqual(t, entropy.readCount, limitPerSecond+burstCount, id)
	}
	f.filter = nil
	f.runUntil(5*time.Second, f.isConnected)
}

func TestRevokedDeviceLosesItsLinksAndTheBeaconKeys(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 3, handheldCount: 1})
	revoked, members := f.getNode(d(1)), []mesh.NodeID{d(0), d(2), h(0)}
	for _, id := range members {
		_, err := f.getNode(id).keyring.ApplyBulletin(f.mission.Authority.Revoke(d(1)))
		require.NoError(t, err)
		f.getNode(id).events = nil
	}
	f.run(200 * millisecond)
	for _, id := range members {
		f.getNode(id).beaconPayload = "after the revocation"
	}
	f.run(5 * time.Second)
	require.Empty(t, revoked.GetNeighbors())
	for _, id := range members {
		require.Equal(t, []linkEvent{{revoked.environment.Self, false}}, f.getNode(id).events)
		require.NotEqual(t, revoked.table.neighbors[id].session.beacon.keyID, f.getNode(id).getInterface(d(1)).beacon.keyID)
	}
	require.Equal(t, "after the revocation", f.getNode(d(0)).beacons[d(2)])
	require.Equal(t, "after the revocation", f.getNode(d(0)).beacons[h(0)])
	require.Equal(t, "after the revocation", f.getNode(h(0)).beacons[d(0)])
}

func TestDevicesEnrolledInMidMissionJoin(t *testing.T) {
	f := newFixture(t, fixtureOptions{droneCount: 3, handheldCount: 1, loss: 0.05})
	var err error
	f.mission, err = identity.GenerateMission(3, []identity.Device{{ID: d(1)}})
	require.NoError(t, err)
	f.restartNode(d(1))
	entropy := rand.NewChaCha8([32]byte{})
	for _, id := range []mesh.NodeID{d(0), d(2), h(0)} { // none knows of the others
		credential, bulletin, err := f.mission.Authority.Enroll(identity.Device{ID: id}, entropy)
		require.NoError(t, err)
		keyring, err := identity.NewKeyring(f.mission.Roster, credential, bulletin)
		require.NoError(t, err)
		f.startNode(keyring)
	}
	f.runUntil(5*time.Second, f.isConnected)
}

func TestSessionIsReplacedBeforeItsNoncesRunOut(t *testing.T) {
	for index := range 2 {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
		neighbor := f.getNode(d(index)).GetNeighbor(d(1 - index))
		neighbor.session.packetNumber = rekeyPacketCount - 100
		f.measureUpload(d(index), d(1-index), imageBytes)
		require.Less(t, neighbor.session.packetNumber, uint32(1000))
		require.Len(t, f.getNode(d(index)).events, 1)
	}
}

// FuzzReceive passes its input to a connected node as a raw packet and as the body of an authentic packet.
func FuzzReceive(f *testing.F) {
	f.Add([]byte{packetInitiation, 2, 0, 0, 0, 1, 2, 3})
	f.Add([]byte{packetMeshBeacon, 2, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte{packetBulletin, 1, 2})
	f.Add([]byte{flagFloor | flagAck | flagAckNow, 0, 0, 0xff, 0x7f, 9, 0, 0, 0, 3, 0, 0, 0, 2, 0, 0xaa, 0x55})
	f.Add([]byte{flagRate | flagSegment, 0, 0, 200, 0, 200, 0, 5, 0, 8, frameFragment >> 8, 1, 0, 0, 0, 1, 2, 'a', 'b', 4, frameBeacon >> 8, 9, 9, 9, 9})
	fixture := newConnectedFixture(f, fixtureOptions{droneCount: 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		fixture.TB = t
		sender, receiver := fixture.restartNode(d(1)), fixture.restartNode(d(0))
		fixture.runUntil(time.Second, fixture.isConnected)
		receiver.startUpload(d(1), 20_000)
		sender.startUpload(d(0), 20_000)
		fixture.run(6 * millisecond)

		s := sender.GetNeighbor(d(0)).session
		s.packetNumber++
		header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, s.remoteIndex<<8|packetData), s.packetNumber)
		sealed := s.sealer.Seal(bytes.Clone(header), sender.makeNonce(s.packetNumber), data, header)
		receiver.injectPackets(radio.Packet{Source: radio.Address(d(1)), Data: data}, radio.Packet{Source: radio.Address(d(1)), Data: sealed})
		fixture.run(100 * millisecond)
		state := &receiver.table.neighbors[d(1)].session.receiver
		require.LessOrEqual(t, state.end-state.next, uint16(windowSegments))
		require.LessOrEqual(t, state.partialBytes, maxReassemblyBytes)
	})
}

func TestRevocationChangesOnlyTheBeaconKeysThatTheDeviceHasHad(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, handheldCount: 1})
	drone := f.getNode(d(0))
	f.run(time.Second)
	drone.table.removeNeighbor(drone.table.neighbors[h(0)]) // a former neighbor still has the key
	meshKey, accessKey := drone.interfaces[InterfaceMesh].beacon.key, drone.interfaces[InterfaceAccess].beacon.key
	_, err := drone.keyring.ApplyBulletin(f.mission.Authority.Revoke(h(0)))
	require.NoError(t, err)
	f.run(time.Second)
	require.Equal(t, meshKey, drone.interfaces[InterfaceMesh].beacon.key)
	require.NotEqual(t, accessKey, drone.interfaces[InterfaceAccess].beacon.key)
}
