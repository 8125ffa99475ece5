package direct

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/net/link"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

const rangeM, packetLoss = 100, 0.05

type testGroup struct {
	t         testing.TB
	world     *harness.World
	mission   *identity.Mission
	random    *rand.Rand
	handhelds []*testHandheld // the index is the radio address
}

// testHandheld is a Network with its radio and its Host.
type testHandheld struct {
	*harness.Node
	*Network
	group    *testGroup
	access   *link.Layer
	position geo.Point
	drone    mesh.NodeID
	packets  []radio.Packet
	received []string
}

type testRadio struct{ *testHandheld }

func (r testRadio) Send(destination radio.Address, data []byte, _ radio.Marking) {
	for index, receiver := range r.group.handhelds {
		if (destination == radio.BroadcastAccess || destination == radio.Address(index)) && r.hears(receiver) && r.group.random.Float64() >= packetLoss {
			receiver.packets = append(receiver.packets, radio.Packet{Source: radio.Address(r.getID().Index()), Data: bytes.Clone(data)})
		}
	}
}

func (r testRadio) Poll(receive func(radio.Packet)) {
	packets := r.packets
	r.packets = nil
	for _, packet := range packets {
		receive(packet)
	}
}

func (h *testHandheld) getID() mesh.NodeID { return h.Environment.Self.ID }

func (h *testHandheld) hears(other *testHandheld) bool {
	return other != nil && other != h && h.position.Distance(other.position) <= rangeM
}

func (h *testHandheld) GetDrone() mesh.NodeID              { return h.drone }
func (h *testHandheld) ProbeDrones() bool                  { return true }
func (*testHandheld) GetContact() (bool, bool)             { return true, true }
func (*testHandheld) FollowMove(uint8, time.Duration) bool { return false }

func (h *testHandheld) HandleDatagram(_ mesh.Class, data []byte) {
	h.received = append(h.received, string(data))
}

func newTestGroup(t testing.TB, seed uint64, count int) *testGroup {
	mission, err := identity.GenerateMission(seed, identity.ListDevices(1, count))
	require.NoError(t, err)
	g := &testGroup{t: t, world: harness.NewWorld(seed), mission: mission, random: rand.New(rand.NewPCG(seed, 1)), handhelds: make([]*testHandheld, count)}
	for index := range count {
		g.startHandheld(index, geo.Point{})
	}
	return g
}

func (g *testGroup) startHandheld(index int, position geo.Point) {
	keyring, err := g.mission.NewKeyring(mesh.HandheldID(index))
	require.NoError(g.t, err)
	h := &testHandheld{Node: g.world.AddNode(mesh.HandheldID(index)), group: g, position: position}
	config := link.Config{Environment: h.Environment, Keyring: keyring, Radio: testRadio{h}}
	h.access, err = link.New(config)
	require.NoError(g.t, err)
	h.Network = New(config, h.access)
	h.SetHost(h)
	g.handhelds[index] = h
}

func (g *testGroup) runUntil(timeout time.Duration, condition func() bool) bool {
	return g.world.RunUntil(timeout, func() bool {
		for _, h := range g.handhelds {
			h.access.Receive()
			h.Receive()
			h.Transmit()
		}
		return condition()
	})
}

// countRadioHops returns the least number of radio hops from start to each handheld that it can reach.
func (g *testGroup) countRadioHops(start *testHandheld) map[*testHandheld]int {
	hopCounts := map[*testHandheld]int{start: 0}
	for queue := []*testHandheld{start}; len(queue) > 0; queue = queue[1:] {
		for _, next := range g.handhelds {
			if _, isReached := hopCounts[next]; !isReached && queue[0].hears(next) {
				hopCounts[next], queue = hopCounts[queue[0]]+1, append(queue, next)
			}
		}
	}
	return hopCounts
}

// requireService sends a datagram from each handheld to a drone, or without any drone to each handheld within four hops, until it arrives.
func (g *testGroup) requireService(context ...any) {
	type request struct {
		from *testHandheld
		to   mesh.NodeID
	}
	var open []request
	hasDrones := slices.ContainsFunc(g.handhelds, func(h *testHandheld) bool { return h.drone != 0 })
	for _, from := range g.handhelds {
		from.received = nil
		hopCounts := g.countRadioHops(from)
		for _, to := range g.handhelds {
			switch hopCount := hopCounts[to]; {
			case hopCount == 0 || hopCount > MaxRelayCount || from.drone != 0:
			case !hasDrones:
				open = append(open, request{from, to.getID()})
			case to.drone != 0:
				open = append(open, request{from, AnyDrone})
			}
		}
	}
	format := func(r request) string { return r.from.getID().String() + ">" + r.to.String() }
	for attempt := 0; attempt < 20 && len(open) > 0; attempt++ {
		for _, r := range open {
			r.from.Send(r.to, mesh.ClassMessage, nil, []byte(format(r)))
		}
		g.runUntil(250*time.Millisecond, func() bool { return false })
		open = slices.DeleteFunc(open, func(r request) bool {
			return slices.ContainsFunc(g.handhelds, func(h *testHandheld) bool {
				return (h.getID() == r.to || r.to == AnyDrone && h.drone != 0) && slices.Contains(h.received, format(r))
			})
		})
	}
	for _, r := range open {
		require.Fail(g.t, "no path "+format(r), context...)
	}
}

func TestHandheldsWithinFourHopsAreReachedAfterRandomChanges(t *testing.T) {
	const count = 16
	for seed := range uint64(12) {
		g := newTestGroup(t, seed, count)
		drawPosition := func() geo.Point { return geo.Point{X: 500 * g.random.Float64(), Y: 120 * g.random.Float64()} }
		for _, h := range g.handhelds {
			h.position = drawPosition()
		}
		for round := range 5 {
			for range 1 + g.random.IntN(4) {
				switch index := g.random.IntN(count); g.random.IntN(5) {
				case 0:
					g.startHandheld(index, g.handhelds[index].position)
				case 1:
					g.handhelds[index].drone = mesh.DroneID(0)
				case 2:
					for _, h := range g.handhelds {
						h.drone = 0
					}
				default:
					g.handhelds[index].position = drawPosition()
				}
				g.runUntil(time.Duration(g.random.IntN(500))*time.Millisecond, func() bool { return false })
			}
			g.requireService("seed %d, round %d", seed, round)
		}
	}
}

func TestRevokedHandheldGetsNoLinkAndLearnsOfItsRevocation(t *testing.T) {
	g := newTestGroup(t, 1, 3)
	g.requireService()
	revoked := g.handhelds[2]
	for _, h := range g.handhelds[:2] {
		_, err := h.keyring.ApplyBulletin(g.mission.Authority.Revoke(revoked.getID()))
		require.NoError(t, err)
	}
	require.True(t, g.runUntil(5*time.Second, func() bool { return revoked.keyring.IsRevoked(revoked.getID()) }))
	g.runUntil(5*time.Second, func() bool { return false })
	require.Equal(t, []mesh.NodeID{g.handhelds[1].getID()}, g.handhelds[0].ListReachable())
}

// FuzzDecoders passes data to a handheld as a packet and as a datagram of a peer, and then requires its own updates to be valid.
func FuzzDecoders(f *testing.F) {
	f.Add([]byte(wire.Buffer{packetCall}.Node(mesh.HandheldID(1)).Size(gatewayCost).Bool(false)))
	f.Add([]byte(wire.Buffer{kindUpdate}.Bool(true).Node(1).Node(mesh.HandheldID(1)).Size(1).Size(gatewayCost).Node(mesh.HandheldID(7)).Size(maxHopCount - 1)))
	f.Add([]byte(wire.Buffer{kindData}.Size(1).Node(mesh.HandheldID(2))))
	f.Add([]byte(wire.Buffer{kindMove, 6}.Duration(time.Second)))
	f.Fuzz(func(t *testing.T, data []byte) {
		g := newTestGroup(t, 1, 3)
		target := g.handhelds[0]
		require.True(t, g.runUntil(5*time.Second, func() bool { return len(target.ListReachable()) == 2 }))
		(*linkHandler)(target.Network).HandleDatagram(target.peers[0].link, mesh.ClassMessage, bytes.Clone(data))
		target.packets = append(target.packets, radio.Packet{Source: 1, Data: bytes.Clone(data)})
		g.runUntil(100*time.Millisecond, func() bool { return false })
		for _, other := range g.handhelds[1:] {
			require.Zero(t, other.Environment.Counters["direct_malformed"])
		}
	})
}
