package link

import (
	"bytes"
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// accessPathBand marks the address of a drone's access radio. The other radios have their roles as bands.
const accessPathBand = radio.Address(radio.RoleCount)

// rolePort delivers at once on a drone's radios, and counts the bulk packets of each.
type rolePort struct {
	node *testNode
	*roleAir
}

type roleAir struct {
	isThirdSilent bool
	signalDBm     float64
	bulkCounts    [radio.RoleCount]int
}

func (p rolePort) Send(destination radio.Address, data []byte, marking radio.Marking) {
	role := radio.RoleMesh
	if destination == radio.BroadcastThird || radio.Role(destination>>bandShift) == radio.RoleThird {
		role = radio.RoleThird
	}
	isAccessBeacon := destination == radio.BroadcastAccess && data[0] != packetCall
	if destination == radio.BroadcastAccess || destination>>bandShift == accessPathBand {
		role = radio.RoleAccess
	}
	if marking.Kind == radio.KindBulk {
		p.bulkCounts[role]++
	}
	for _, receiver := range p.node.fixture.nodes {
		if receiver != p.node && !isAccessBeacon && (role == radio.RoleMesh || !p.isThirdSilent) {
			source := cmp.Or(radio.Address(role), accessPathBand)<<bandShift | radio.Address(p.node.self)
			receiver.injectPackets(radio.Packet{Source: source, Role: role, HasSignal: true, SignalDBm: p.signalDBm, Data: bytes.Clone(data)})
		}
	}
}

func (rolePort) Poll(func(radio.Packet)) {}

func newThirdRadioFixture(t *testing.T) (*fixture, *roleAir) {
	f, air := newFixture(t, fixtureOptions{droneCount: 2, hasSurvey: true, hasNoHints: true}), &roleAir{signalDBm: -60}
	for _, n := range f.nodes {
		n.port, n.widthsMHz = rolePort{n, air}, [...]int{20, 80, 80}
	}
	f.runUntil(5*time.Second, f.isConnected)
	f.run(time.Second)
	return f, air
}

func TestBulkTakesTheThirdRadioAndFallsBackWhileThatFails(t *testing.T) {
	f, air := newThirdRadioFixture(t)
	upload := func() time.Duration {
		air.bulkCounts = [radio.RoleCount]int{}
		return f.measureUpload(d(0), d(1), 60_000)
	}
	upload() // it discovers the neighbor's third radio
	f.run(100 * millisecond)
	upload()
	assert.Zero(t, air.bulkCounts[radio.RoleMesh])

	f.run(100 * millisecond)
	air.isThirdSilent = true
	assert.Less(t, upload(), 250*millisecond)
	f.run(100 * millisecond)
	assert.Less(t, upload(), 20*millisecond)
	assert.Zero(t, air.bulkCounts[radio.RoleThird])

	air.isThirdSilent = false
	f.run(thirdCallInterval)
	upload()
	f.run(100 * millisecond)
	upload()
	assert.Zero(t, air.bulkCounts[radio.RoleMesh])
	assert.Equal(t, 6*60_000, f.getNode(d(1)).bulkBytes[d(0)])
	assert.Zero(t, f.counters["link_stalls"]+f.counters["link_breaks"])
}

func TestLinkSelectsItsRadioBySignalAndBusyShares(t *testing.T) {
	f, air := newThirdRadioFixture(t)
	var roles [radio.KindCount]radio.Role
	f.observeSend = func(source mesh.NodeID, destination radio.Address, _ []byte, marking radio.Marking) {
		if source == d(0) {
			roles[marking.Kind] = radio.Role(destination >> bandShift)
		}
	}
	for _, c := range []struct {
		signalDBm, meshShare, thirdShare float64
		batchRole, bulkRole              radio.Role
	}{
		{-62, 0.5, 0.5, radio.RoleThird, radio.RoleThird},
		{-68, 0.5, 0.5, radio.RoleMesh, radio.RoleThird},
		{-73, 0.5, 0.5, radio.RoleMesh, radio.RoleMesh},
		{-73, 0.8, 0.1, radio.RoleThird, radio.RoleThird},
		{-62, 0.1, 0.8, radio.RoleMesh, radio.RoleMesh},
	} {
		air.signalDBm, f.otherBusyShare, f.thirdBusyShare = c.signalDBm, c.meshShare, c.thirdShare
		for range 20 {
			f.run(200 * millisecond)
			f.measureUpload(d(0), d(1), 20_000)
		}
		f.measureDatagram(d(0), d(1), mesh.ClassMessage)
		f.measureDatagram(d(0), d(1), mesh.ClassUrgent)
		assert.Equal(t, []radio.Role{c.batchRole, c.batchRole, c.bulkRole}, []radio.Role{roles[radio.KindMessage], roles[radio.KindUrgent], roles[radio.KindBulk]}, "%+v", c)
	}
}

func TestAccessPathCarriesOnlyBulkBesideAThirdRadio(t *testing.T) {
	for _, c := range []struct {
		thirdWidthMHz       int
		hasPaths            [2]bool
		bulkRole, batchRole radio.Role
	}{
		{80, [2]bool{true, true}, radio.RoleAccess, radio.RoleMesh},
		{0, [2]bool{true, true}, radio.RoleAccess, radio.RoleAccess},
		{80, [2]bool{true, false}, radio.RoleMesh, radio.RoleMesh},
		{80, [2]bool{false, true}, radio.RoleThird, radio.RoleThird}, // it had found the third radio before
		{80, [2]bool{false, false}, radio.RoleThird, radio.RoleThird},
	} {
		f, air := newThirdRadioFixture(t)
		for index, n := range f.nodes {
			n.widthsMHz[radio.RoleThird] = c.thirdWidthMHz
			n.GetNeighbor(d(1 - index)).SetAccessPath(c.hasPaths[index])
		}
		f.run(thirdCallInterval)
		f.measureUpload(d(0), d(1), 20_000) // it discovers the neighbor's radio
		f.run(100 * millisecond)
		air.bulkCounts = [radio.RoleCount]int{}
		f.measureUpload(d(0), d(1), 20_000)
		assert.Positive(t, air.bulkCounts[c.bulkRole], "%+v", c)
		assert.Equal(t, air.bulkCounts[c.bulkRole], air.bulkCounts[0]+air.bulkCounts[1]+air.bulkCounts[2], "%+v", c)

		batchRole := radio.RoleCount
		f.observeSend = func(source mesh.NodeID, destination radio.Address, _ []byte, marking radio.Marking) {
			if source == d(0) && marking.Kind == radio.KindMessage {
				batchRole = radio.Role(destination >> bandShift % accessPathBand)
			}
		}
		f.measureDatagram(d(0), d(1), mesh.ClassMessage)
		assert.Equal(t, c.batchRole, batchRole, "%+v", c)
	}
}

func TestRateOfAnUnusedSharedLinkFollowsItsSignal(t *testing.T) {
	f, air := newThirdRadioFixture(t)
	for signalDBm, mbit := range map[float64]float64{-50: 260, -73: 143, -83: 26} {
		air.signalDBm = signalDBm
		f.run(20 * time.Second)
		assert.InEpsilon(t, mbit*frameEfficiency*payloadShare*1e6/8, f.getNode(d(0)).GetNeighbor(d(1)).GetBytesPerSecond(), 0.05)
	}
}

func TestRateFallsWhileABurstDoesNotArrive(t *testing.T) {
	f, _ := newContendedFixture(t, 0)
	neighbor := f.getNode(d(0)).GetNeighbor(d(1))
	idleRate := neighbor.GetBytesPerSecond()
	f.filter = func(_ mesh.NodeID, packet radio.Packet) bool { return len(packet.Data) < PacketDatagramBytes }
	f.getNode(d(0)).startUpload(d(1), 10*PacketDatagramBytes)
	f.run(500 * millisecond)
	assert.Less(t, neighbor.GetBytesPerSecond(), idleRate/5)
	assert.False(t, neighbor.IsStalled(), "it answers probes")
}

func TestBlockedLinkOffersItsDatagramsAndResumesWithoutABreak(t *testing.T) {
	for class, maxDetectionTime := range map[mesh.Class]time.Duration{mesh.ClassUrgent: 200 * millisecond, mesh.ClassMessage: 1250 * millisecond} {
		f, _ := newContendedFixture(t, 0.9)
		sender, receiver := f.getNode(d(0)), f.getNode(d(1))
		f.measureDatagram(d(0), d(1), mesh.ClassUrgent)
		f.run(100 * millisecond)
		receiver.received, sender.events = nil, nil
		sender.canReroute = func(data []byte) bool { return string(data) == "rerouted" }
		f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
			return destination.IsHandheld() || mesh.NodeID(packet.Source).IsHandheld()
		}
		sender.sendTo(d(1), class, []byte("rerouted"))
		sender.sendTo(d(1), class, []byte("kept"))
		f.runUntil(maxDetectionTime, func() bool { return len(sender.undelivered) > 0 })
		assert.True(t, sender.GetNeighbor(d(1)).Describe(f.now).IsSuspect)

		f.observeSend = func(source mesh.NodeID, destination radio.Address, _ []byte, _ radio.Marking) {
			assert.False(t, source == d(0) && destination == radio.Address(d(1)), "a stalled link gets no unicast")
		}
		sender.sendTo(d(1), class, []byte("queued"))
		f.run(300 * millisecond)
		f.filter, f.observeSend = nil, nil
		f.runUntil(stalledProbeInterval+60*millisecond, func() bool { return len(receiver.received) == 2 })
		f.run(time.Second)
		assert.Len(t, receiver.received, 2)
		assert.Len(t, sender.undelivered, 1)
		assert.Empty(t, sender.events)
	}
}

// The responder drops the packets of an unconfirmed session on the third radio.
func TestNewSessionIsConfirmedOnTheMeshRadio(t *testing.T) {
	f, _ := newThirdRadioFixture(t)
	f.otherBusyShare, f.thirdBusyShare = 0.8, 0.1
	f.run(4 * time.Second)
	f.measureDatagram(d(1), d(0), mesh.ClassMessage) // it discovers the neighbor's third radio
	f.measureDatagram(d(1), d(0), mesh.ClassMessage)
	f.run(2 * time.Second)
	initiator, responder := f.getNode(d(1)).table.neighbors[d(0)], f.getNode(d(0)).table.neighbors[d(1)]
	oldSession, droppedCount := responder.session, 0
	f.observeSend = func(source mesh.NodeID, destination radio.Address, _ []byte, _ radio.Marking) {
		if source == d(1) && responder.session == oldSession && radio.Role(destination>>bandShift) == radio.RoleThird {
			droppedCount++
		}
	}
	initiator.local.handshaker.requestHandshake(d(0), initiator.address)
	f.runUntil(5*time.Second, func() bool { return responder.session != oldSession })
	assert.Zero(t, droppedCount)
}

func TestLinkReportsAThirdRadioWhicheverRadioItTakes(t *testing.T) {
	f, air := newThirdRadioFixture(t)
	air.signalDBm = -80
	for range 20 {
		f.run(200 * millisecond)
		f.measureUpload(d(0), d(1), 20_000)
	}
	described := f.getNode(d(0)).GetNeighbor(d(1)).Describe(f.now)
	assert.Equal(t, []bool{true, false}, []bool{described.HasThirdRadio, described.HasBulkRadio})

	f, _ = newContendedFixture(t, 0)
	f.measureUpload(d(0), d(1), 20_000)
	assert.False(t, f.getNode(d(0)).GetNeighbor(d(1)).Describe(f.now).HasThirdRadio)
}
