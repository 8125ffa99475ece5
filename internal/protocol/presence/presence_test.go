package presence

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

type fixedNavigator struct{ geo.Navigator }

func (fixedNavigator) GetFix() geo.Fix {
	return geo.Fix{Valid: true, Position: geo.Point{X: 7, Y: -8.5}}
}

func startTable(node *harness.Node) *Table {
	table := NewTable(Config{Environment: node.Environment, Network: node.Network, Navigator: fixedNavigator{}})
	table.SetAudience([]mesh.NodeID{mesh.HandheldID(0), mesh.HandheldID(1)})
	node.OnTick = table.Tick
	return table
}

func startPair() (world *harness.World, publisherNode *harness.Node, publisher, subscriber *Table) {
	world = harness.NewWorld(1)
	world.AddNode(mesh.DroneID(0))
	publisherNode = world.AddNode(mesh.HandheldID(0))
	publisher, subscriber = startTable(publisherNode), startTable(world.AddNode(mesh.HandheldID(1)))
	world.ConnectAll()
	return world, publisherNode, publisher, subscriber
}

func TestOnlyTheLatestReportIsSentAndKept(t *testing.T) {
	world, _, publisher, subscriber := startPair()
	var sent []harness.Datagram
	world.Filter = func(datagram harness.Datagram) bool {
		sent = append(sent, datagram)
		return true
	}
	for x := range 40 {
		require.NoError(t, publisher.Publish(Report{Position: geo.Point{X: float64(x)}, HasPosition: true}))
		world.Run(100 * time.Millisecond)
	}
	world.Run(2 * time.Second)
	require.Len(t, sent, 2)
	world.Deliver(sent[0], 0)
	world.Run(time.Second)
	reports := subscriber.List()
	require.Len(t, reports, 1)
	require.Equal(t, geo.Point{X: 39}, reports[0].Position)
	require.InDelta(t, 3.1, reports[0].Age.Seconds(), 0.05)
}

func TestRefreshReachesAReturningSubscriberWithTheTrueAgeAndThenEnds(t *testing.T) {
	world, _, publisher, subscriber := startPair()
	world.Isolate(mesh.HandheldID(1))
	require.NoError(t, publisher.Publish(Report{Callsign: "Alpha"}))
	world.Run(40 * time.Second)
	world.ConnectAll()
	require.Empty(t, subscriber.List())
	world.Run(21 * time.Second)
	reports := subscriber.List()
	require.Len(t, reports, 1)
	require.InDelta(t, 61, reports[0].Age.Seconds(), 0.05)
	require.NotZero(t, reports[0].Incarnation)
	reports[0].Age, reports[0].Incarnation = 0, 0
	require.Equal(t, Report{Node: mesh.HandheldID(0), Position: geo.Point{X: 7, Y: -8.5}, HasPosition: true, Callsign: "Alpha", Sequence: 1}, reports[0])
	world.Run(maxRefreshAge)
	world.Filter = func(harness.Datagram) bool {
		t.Error("an expired report was refreshed")
		return false
	}
	world.Run(2 * refreshInterval)
}

func TestRestartedPublisherReplacesItsReport(t *testing.T) {
	world, node, publisher, subscriber := startPair()
	for range 3 {
		require.NoError(t, publisher.Publish(Report{Callsign: "before"}))
	}
	world.Run(time.Second)
	require.NoError(t, startTable(node.Restart()).Publish(Report{Callsign: "after"}))
	world.Run(time.Second)
	require.Equal(t, "after", subscriber.List()[0].Callsign)
}

func TestInvalidReportsAreRejected(t *testing.T) {
	_, node, publisher, subscriber := startPair()
	require.ErrorIs(t, publisher.Publish(Report{Callsign: strings.Repeat("x", MaxNameBytes+1)}), ErrInvalidReport)
	require.ErrorIs(t, publisher.Publish(Report{Position: geo.Point{X: math.NaN()}, HasPosition: true}), ErrInvalidReport)
	subscriber.handleDatagram(node.Environment.Self, []byte{formatVersion, 1})
	require.Empty(t, subscriber.List())
}

func TestReportCarriesThePhones(t *testing.T) {
	world, _, publisher, subscriber := startPair()
	phones := []Phone{{Callsign: "Maria", Position: geo.Point{X: 3, Y: -1}, HasPosition: true, UncertaintyM: 12, Age: time.Second}, {Callsign: "Ngozi"}}
	for range 2 {
		require.NoError(t, publisher.Publish(Report{Phones: phones}))
		world.Run(2 * minInterval)
	}
	require.Equal(t, phones, subscriber.List()[0].Phones)
	require.Equal(t, 1, subscriber.GetPhoneChangeCount())
	require.ErrorIs(t, publisher.Publish(Report{Phones: make([]Phone, MaxPhoneCount+1)}), ErrInvalidReport)
}
