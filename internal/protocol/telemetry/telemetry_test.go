package telemetry

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/simulator/harness"
)

var commandPostID, rescuerID = mesh.HandheldID(0), mesh.HandheldID(1)

// testNode completes the fake network, and is the node's navigator.
type testNode struct {
	mesh.Network
	geo.Navigator
	node       *harness.Node
	droneCount int
}

func (n testNode) GetFix() geo.Fix {
	return geo.Fix{Valid: n.node.Position != geo.Point{}, Position: n.node.Position}
}

func (n testNode) FloodDrones(protocol mesh.Protocol, class mesh.Class, payload []byte) bool {
	for index := range n.droneCount {
		n.Send(mesh.DroneID(index), protocol, class, payload)
	}
	return true
}

func (n testNode) GetHandheldLinks() (links []mesh.Link) {
	for _, id := range []mesh.NodeID{commandPostID, rescuerID} {
		if link, found := n.GetLink(id); found {
			links = append(links, link)
		}
	}
	return links
}

func (n testNode) HasSingleDrone() bool       { return len(n.GetDroneLinks()) == 1 }
func (testNode) IsAnchorOf(mesh.NodeID) bool  { return false }
func (testNode) IsUnheardBy(mesh.NodeID) bool { return false }

// fixture is a chain of drones 1 km apart, with a command post at the first and a rescuer at the last.
type fixture struct {
	*harness.World
	t                          *testing.T
	mission                    *identity.Mission
	drones                     []*harness.Node
	rescuer                    testNode
	collector                  *Collector
	sampler                    *Sampler
	load                       Load
	health                     Health
	reportBytes, datagramCount int
}

func newFixture(t *testing.T, droneCount int, tuning Tuning) *fixture {
	devices := identity.ListDevices(droneCount, 2)
	devices[droneCount].Role = identity.RoleCommandPost
	mission, err := identity.GenerateMission(1, devices)
	require.NoError(t, err)
	f := &fixture{World: harness.NewWorld(1), t: t, mission: mission, drones: make([]*harness.Node, droneCount)}
	for index := range droneCount {
		f.startDrone(f.addNode(mesh.DroneID(index), float64(1000*index), mesh.DroneID(max(0, index-1))).node)
	}
	f.collector = f.startCollector(f.addNode(commandPostID, 100, mesh.DroneID(0)), tuning)
	f.rescuer = f.addNode(rescuerID, float64(1000*droneCount-1200), mesh.DroneID(droneCount-1))
	f.sampler = NewSampler(f.rescuer.node.Environment, f.rescuer)
	f.rescuer.node.OnTick = f.sampler.Tick
	f.Filter = func(datagram harness.Datagram) bool {
		f.datagramCount++
		if datagram.Payload[0] == kindReport {
			f.reportBytes += len(datagram.Payload) + datagramOverheadBytes
		}
		return true
	}
	return f
}

func (f *fixture) addNode(id mesh.NodeID, x float64, neighbor mesh.NodeID) testNode {
	node := f.AddNode(id)
	node.Position = geo.Point{X: x, Y: 40}
	f.Connect(id, neighbor)
	return testNode{Network: node.Network, node: node, droneCount: len(f.drones)}
}

func (f *fixture) getKeyring(node *harness.Node) *identity.Keyring {
	keyring, err := f.mission.NewKeyring(node.Environment.Self.ID)
	require.NoError(f.t, err)
	return keyring
}

func (f *fixture) startDrone(node *harness.Node) {
	wrapped := testNode{Network: node.Network, node: node}
	node.OnTick = NewReporter(ReporterConfig{node.Environment, wrapped, f.getKeyring(node), wrapped, func() Load { return f.load }, func() Health { return f.health }}).Tick
	f.drones[node.Environment.Self.ID.Index()] = node
}

func (f *fixture) startCollector(n testNode, tuning Tuning) *Collector {
	collector := NewCollector(CollectorConfig{n.node.Environment, n, f.getKeyring(n.node), n, tuning})
	n.node.OnTick = collector.Tick
	return collector
}

func TestPictureHoldsWhatWasReportedAndItsAge(t *testing.T) {
	f := newFixture(t, 3, Tuning{AlwaysOn: true})
	f.load = Load{Utilization: 0.25, HeldJobCount: 1, HeldMessageCount: 4}
	f.Connect(rescuerID, mesh.DroneID(1))
	f.SetSurvival(mesh.DroneID(1), mesh.DroneID(2), 0.4)
	f.Run(5 * time.Second)

	picture := f.collector.GetPicture()
	require.Len(t, picture.Drones, 3)
	middle := picture.Drones[1]
	require.Equal(t, geo.Point{X: 1000, Y: 40}, middle.Fix.Position)
	require.Equal(t, f.load, middle.Load)
	require.Equal(t, []Link{{mesh.DroneID(0), 40 * time.Second}, {mesh.DroneID(2), 0}}, middle.Links)
	require.Equal(t, 800.0, middle.ReachM)
	require.Empty(t, middle.Handhelds, "the rescuer is nearer to the last drone")
	require.Equal(t, []Handheld{{ID: rescuerID, Position: geo.Point{X: 1800, Y: 40}}}, picture.Drones[2].Handhelds)
	require.Len(t, picture.Handhelds, 2)
	require.Equal(t, 6, picture.Samples[len(picture.Samples)-1].HeldMessageCount)

	f.Disconnect(mesh.DroneID(0), mesh.DroneID(1))
	f.Run(20 * time.Second)
	picture = f.collector.GetPicture()
	require.Less(t, picture.Drones[0].Age, picture.SilenceLimit)
	require.GreaterOrEqual(t, picture.Drones[1].Age, 20*time.Second)
	require.Equal(t, 2, picture.Samples[len(picture.Samples)-1].HeldMessageCount)
}

func TestNeighborWithoutAFixHidesNoHandheldNearTheOrigin(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.drones[0].Position = geo.Point{}
	f.rescuer.node.Position = geo.Point{X: 200, Y: 40}
	f.Run(5 * time.Second)
	require.Equal(t, []Handheld{{ID: rescuerID, Position: geo.Point{X: 200, Y: 40}}}, f.collector.GetPicture().Drones[1].Handhelds)
}

func TestPauseOfTheCommandPostRestartsTheCollection(t *testing.T) {
	f := newFixture(t, 3, Tuning{})
	post := f.addNode(mesh.HandheldID(2), 100, mesh.DroneID(0))
	collector := NewCollector(CollectorConfig{post.node.Environment, post, f.getKeyring(f.rescuer.node), post, Tuning{AlwaysOn: true}})
	post.node.OnTick = collector.Tick
	f.Run(15 * time.Second)
	require.Greater(t, collector.GetPicture().SubscribedFor, collector.getSilenceLimit())
	post.node.OnTick = func() {}
	f.Run(15 * time.Second)
	require.Zero(t, collector.GetPicture().SubscribedFor)
}

func TestNothingIsSentWithoutAViewer(t *testing.T) {
	f := newFixture(t, 2, Tuning{})
	f.Connect(rescuerID, mesh.DroneID(0)) // a handheld with a single link tells its drone
	f.Run(10 * time.Second)
	require.Zero(t, f.datagramCount)
	f.collector.Watch()
	f.Run(watchLease + subscriptionLease + renewalInterval)
	require.Positive(t, f.reportBytes)
	f.datagramCount = 0
	f.Run(time.Minute)
	require.Zero(t, f.datagramCount)
}

func TestReportsStayWithinTheBudget(t *testing.T) {
	const budget = 500
	f := newFixture(t, 30, Tuning{BudgetBytesPerSecond: budget, AlwaysOn: true})
	f.Run(2 * time.Minute)
	require.LessOrEqual(t, f.reportBytes, 120*budget)
	require.Greater(t, f.reportBytes, 120*budget/2)
	require.Len(t, f.collector.GetPicture().Drones, 30)
}

func TestOnlyACommandPostMaySubscribe(t *testing.T) {
	f := newFixture(t, 2, Tuning{})
	f.startCollector(f.rescuer, Tuning{AlwaysOn: true})
	f.Run(10 * time.Second)
	require.Zero(t, f.reportBytes)
	require.Positive(t, f.drones[0].Environment.Counters["telemetry_subscriptions_refused"])
}

func TestEachOutcomeCountsOnceDespiteLostReportsAndRestarts(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	recordJobs := func() {
		f.Run(8 * time.Second)
		for range 99 {
			f.sampler.RecordJob(job.Status{State: job.Succeeded, Timing: job.Timing{Committed: 400 * time.Millisecond}})
		}
		f.sampler.RecordJob(job.Status{State: job.Succeeded, Timing: job.Timing{Committed: 2 * time.Second}, Late: true})
		f.sampler.RecordJob(job.Status{State: job.Accepted})
		f.sampler.RecordJob(job.Status{State: job.Refused, Reason: job.ReasonOverloaded})
		f.sampler.RecordJob(job.Status{State: job.Refused, Reason: job.ReasonNoCoverage})
	}
	recordJobs()
	f.Disconnect(mesh.DroneID(0), mesh.DroneID(1))
	f.Run(3500 * time.Millisecond)
	f.Connect(mesh.DroneID(0), mesh.DroneID(1))
	f.Run(3 * time.Second)
	require.Positive(t, f.collector.GetPicture().Drones[1].OverloadedPerSecond)
	f.startDrone(f.drones[1].Restart())
	recordJobs()
	f.Run(8 * time.Second)

	var total JobTotals
	for _, sample := range f.collector.GetPicture().Samples {
		total.addDifference(&sample.Jobs, &JobTotals{})
	}
	require.Equal(t, []uint64{200, 198, 4, 2}, []uint64{total.GetSucceededCount(), total.GetOnTimeCount(), total.RefusedCount, total.OverloadedCount})
	require.InEpsilon(t, 0.4, total.GetLatencyQuantile(0.99).Seconds(), 0.125)
	require.InEpsilon(t, 2, total.GetLatencyQuantile(1).Seconds(), 0.125)
}

func (f *fixture) getRescuer() HandheldState {
	handhelds := f.collector.GetPicture().Handhelds
	return handhelds[slices.IndexFunc(handhelds, func(handheld HandheldState) bool { return handheld.ID == rescuerID })]
}

func TestHealthAndFaultsOfEveryNodeReachTheCommandPostAndEnd(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.Connect(rescuerID, mesh.DroneID(0))
	f.health = Health{BatteryPercent: UnknownBattery, FreeStoreMiB: 900, CoreCount: 63, IsFixed: true, Version: "v1.2.3"}
	f.drones[1].Environment.SetFault("autopilot", strings.Repeat("é", 200))
	f.rescuer.node.Environment.SetFault("disk", "EIO")
	f.Run(14 * time.Second)
	drone := f.collector.GetPicture().Drones[1]
	require.Equal(t, f.health, drone.Health)
	require.Equal(t, []Fault{{"autopilot", strings.Repeat("é", 80) + "…"}}, drone.Faults)
	require.Equal(t, Condition{Faults: []Fault{{"disk", "EIO"}}}, f.getRescuer().Condition)

	f.drones[1].Environment.SetFault("autopilot", "")
	f.rescuer.node.Environment.SetFault("disk", "")
	f.Run(30 * time.Second)
	require.Empty(t, f.collector.GetPicture().Drones[1].Faults)
	require.Zero(t, f.getRescuer().Condition)
}

func TestHandheldThatOnlyAFartherDroneHearsIsReportedWithItsSingleLink(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.rescuer.node.Position = geo.Point{X: 200, Y: 40}
	f.Run(5 * time.Second)
	require.Equal(t, []mesh.NodeID{rescuerID}, f.collector.GetPicture().Unheard)
	f.Run(10 * time.Second)
	require.True(t, f.getRescuer().HasSingleLink)
}

func TestHandheldThatLosesItsFixStaysInContactAtItsLastPosition(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.Run(5 * time.Second)
	f.rescuer.node.Position = geo.Point{}
	f.Run(20 * time.Second)
	rescuer := f.getRescuer()
	require.Equal(t, geo.Point{X: 800, Y: 40}, rescuer.Position)
	require.Less(t, rescuer.Age, 3*time.Second)
	require.GreaterOrEqual(t, rescuer.PositionAge, 19*time.Second)
}

func TestOverloadRateEndsWithinTenSecondsOfTheLastRefusal(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.Run(5 * time.Second)
	for range 500 {
		f.sampler.RecordJob(job.Status{State: job.Refused, Reason: job.ReasonOverloaded})
	}
	f.Run(4 * time.Second)
	require.Positive(t, f.collector.GetPicture().Drones[1].OverloadedPerSecond)
	f.Run(6 * time.Second)
	require.Zero(t, f.collector.GetPicture().Drones[1].OverloadedPerSecond)
}

// FuzzReport checks that decoding never panics, and that the collections of a report stay bounded.
func FuzzReport(f *testing.F) {
	seed := Report{Links: []Link{{mesh.DroneID(3), 5 * time.Second}}, Handhelds: []Handheld{{rescuerID, geo.Point{X: 8}, Condition{true, []Fault{{"disk", "EIO"}}}}}}
	seed.Jobs.addLatency(time.Hour)
	f.Add([]byte(seed.appendTo(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		report := readReport(wire.NewReader(data))
		require.LessOrEqual(t, len(report.Links), maxReportedLinks)
		require.LessOrEqual(t, len(report.Handhelds), maxReportedHandhelds)
	})
}

func TestRevokedDevicesLeaveThePicture(t *testing.T) {
	f := newFixture(t, 2, Tuning{AlwaysOn: true})
	f.Run(5 * time.Second)
	require.Len(t, f.collector.GetPicture().Handhelds, 2)
	for _, id := range []mesh.NodeID{rescuerID, mesh.DroneID(1)} {
		_, err := f.collector.config.Keyring.ApplyBulletin(f.mission.Authority.Revoke(id))
		require.NoError(t, err)
	}
	picture := f.collector.GetPicture()
	require.Len(t, picture.Handhelds, 1)
	require.Len(t, picture.Drones, 1)
	require.Empty(t, picture.Unheard)
}
