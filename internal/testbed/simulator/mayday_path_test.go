package simulator

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/courier"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// The handhelds of newGraphFixture.
var pathPost, pathSender, pathCarrier, pathMedic = mesh.HandheldID(0), mesh.HandheldID(1), mesh.HandheldID(2), mesh.HandheldID(3)

// newGraphFixture has two drones and handheldCount handhelds in range of each other, of which h0 is the command post. See setGraph.
func newGraphFixture(t *testing.T, handheldCount int, graph string) *fixture {
	var handhelds []string
	for index := range handheldCount { // a group shares one process
		handhelds = append(handhelds, fmt.Sprintf("{name: team%d, count: 1, walk_mps: 0, placement: {kind: point, at: [%d, 300], radius_m: 1}}", index, 300+10*index))
	}
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: 1
duration_s: 600
area: {width_m: 600, height_m: 600}
command_post: {at: [300, 300]}
drones: [{name: fleet, count: 2, speed_mps: [0, 0]}]
handhelds: [%s]
radio: %s`, strings.Join(handhelds, ", "), directRadio))
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.setGraph(graph)
	f.Run(8 * time.Second)
	return f
}

// setGraph passes packets only between the nodes of one group. graph lists the groups, as in "h0-h1-d0 d0-d1".
func (f *fixture) setGraph(graph string) {
	isLinked := map[[2]string]bool{}
	for group := range strings.FieldsSeq(graph) {
		for first := range strings.SplitSeq(group, "-") {
			for second := range strings.SplitSeq(group, "-") {
				isLinked[[2]string{first, second}] = true
			}
		}
	}
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		return isLinked[[2]string{receiver.String(), mesh.NodeID(packet.Source).String()}]
	}
}

// abandonToCarrier waits until pathCarrier has each of sent, and then kills pathSender.
func (f *fixture) abandonToCarrier(sent ...*history.Message) {
	f.t.Helper()
	f.waitUntil(5*time.Second, "carrier", func() bool {
		return !slices.ContainsFunc(sent, func(record *history.Message) bool { return len(f.listCarriers(record)) == 0 })
	})
	f.Kill(pathSender)
}

func TestCarrierDeliversParcelsThatALoneDroneRefuses(t *testing.T) {
	t.Parallel()
	for _, graph := range []string{"h0-h2-d0", "h0-d0 h2-d0"} {
		f := newGraphFixture(t, 3, "h1-h2")
		urgent := f.sendBetween(pathSender, pathPost, true)
		f.abandonToCarrier(urgent)
		f.setGraph(graph)
		f.waitForDelivery(10*time.Second, urgent, pathPost)
		assert.Empty(t, f.CheckSafety(), graph)
	}
}

func TestCarrierGivesAMaydayToAllHandsToEachRescuerThatItMeets(t *testing.T) {
	t.Parallel()
	f := newGraphFixture(t, 5, "h1-h2")
	mayday := f.sendMayday(pathSender)
	f.abandonToCarrier(mayday)
	f.setGraph("h2-h3")
	f.waitForDelivery(5*time.Second, mayday, pathMedic)
	f.setGraph("h3-h4")
	f.waitForDelivery(15*time.Second, mayday, mesh.HandheldID(4))
	assert.Empty(t, f.CheckSafety())
}

func TestCarrierTakesUrgentMessagesBehindABacklog(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ ordinaryCount, urgentCount int }{{16, 1}, {100, 2}, {16, 60}} {
		f := newGraphFixture(t, 3, "h1-h2")
		for range test.ordinaryCount {
			f.sendBetween(pathSender, pathPost, false)
		}
		var urgent []*history.Message
		for range test.urgentCount {
			urgent = append(urgent, f.sendBetween(pathSender, pathPost, true))
			f.Run(400 * time.Millisecond)
		}
		f.abandonToCarrier(urgent...)
		f.setGraph("h0-h2-d0-d1")
		for _, sent := range urgent {
			f.waitForDelivery(45*time.Second, sent, pathPost)
		}
		assert.Empty(t, f.CheckSafety(), test)
	}
}

func TestCarriedMessageIsShownWithoutItsPredecessorOrADrone(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newGraphFixture(t, 3, "h1-h2")
		f.SendMessage(pathSender, message.Request{Recipients: []mesh.NodeID{pathPost}, Content: message.Content{Body: bytes.Repeat([]byte{'a'}, courier.MaxDataBytes+1)}})
		urgent := f.sendBetween(pathSender, pathPost, true)
		f.abandonToCarrier(urgent)
		f.setGraph("h0-h2")
		f.waitUntil(5*time.Second, "parcel at the post", func() bool { return f.GetHandheld(pathPost).Messages.GetCarriedCount() == 1 })
		if f.Run(time.Second); isRestarted {
			f.Restart(scenario.DiskSame, pathPost)
		}
		f.waitForDelivery(40*time.Second, urgent, pathPost)
		assert.EqualValues(t, message.FlagEarly, urgent.Deliveries[0].Flag)
		assert.Empty(t, f.CheckSafety())
	}
}

func TestMaydayFromBeyondTheLastRelayReachesThePost(t *testing.T) {
	t.Parallel()
	for _, radioKeys := range []string{directRadio, wifiRadio} {
		f := newTunnelFixture(t, direct.MaxRelayCount+1, radioKeys)
		lastRelayed, tooDeep := getTunnelHandheld(direct.MaxRelayCount), getTunnelHandheld(direct.MaxRelayCount+1)
		f.Kill(tooDeep)
		f.waitForUplink(time.Minute, lastRelayed)
		f.Run(10 * time.Second)
		f.Restart(scenario.DiskSame, tooDeep)
		f.waitForDelivery(20*time.Second, f.sendMayday(tooDeep), lastRelayed, farHandheld)
		assert.Empty(t, f.CheckSafety())
	}
}

func TestPictureReachesADirectPeerWithoutADrone(t *testing.T) {
	t.Parallel()
	f := newGraphFixture(t, 3, "h1-h2")
	pictures := f.GetHandheld(pathSender).Attachments
	sealed, err := pictures.SealParts("photo", attachment.Addressing{Recipients: []mesh.NodeID{pathCarrier}}, make([]byte, 50_000))
	require.NoError(t, err)
	require.NoError(t, pictures.Send(sealed))
	isReceived := false
	f.GetHandheld(pathCarrier).Attachments.Observe(func(_ attachment.ID, event attachment.Event) { isReceived = event == attachment.Received })
	f.waitUntil(5*time.Second, "picture and receipt", func() bool { return isReceived && pictures.GetQueuedCount() == 0 })
}

// newRidgeFixture has westCount drones behind a ridge, six before it, and a team that is equally far from a drone of each side.
// The team restarts, so that each of its handhelds joins the drone that it hears first.
func newRidgeFixture(t *testing.T, seed, westCount int, postPosition string) (f *fixture, team []mesh.NodeID) {
	const drone = "{name: drone%d, count: 1, speed_mps: [0, 0], region: [%d, %d, %[2]d, %[3]d]}"
	var drones []string
	for index := range westCount {
		drones = append(drones, fmt.Sprintf(drone, len(drones), 1250-500*(index%2), 1250+350*(index/2)))
	}
	for index := range 6 {
		drones = append(drones, fmt.Sprintf(drone, len(drones), 1750+600*(index%3), 1250+500*(index/3)))
	}
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: %d
duration_s: 300
area: {width_m: 4000, height_m: 2000}
command_post: {at: %s}
drones: [%s]
handhelds:
  - {name: post, count: 1, walk_mps: 0, placement: {kind: point, at: %[2]s, radius_m: 1}}
  - {name: team, count: 8, walk_mps: 0, placement: {kind: point, at: [1500, 940], radius_m: 20}}
events: [{at_s: 0, kind: partition, line: [[1500, 1000], [1500, 2000]]}]
radio: %[4]s`, seed, postPosition, strings.Join(drones, ", "), wifiRadio))
	require.NoError(t, err)
	f = startFixture(t, Config{Scenario: parsed})
	f.ScheduleEvents()
	f.Run(10 * time.Second)
	for index := range 8 {
		team = append(team, mesh.HandheldID(1+index))
	}
	f.Restart(scenario.DiskSame, team...)
	f.Run(3 * time.Second)
	return f, team
}

func TestMaydayReachesThePostInEitherPartition(t *testing.T) {
	t.Parallel()
	for seed, test := range []struct {
		westCount    int
		postPosition string
	}{{2, "[2900, 1300]"}, {6, "[2900, 1300]"}, {2, "[500, 1600]"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			f, team := newRidgeFixture(t, 1+seed, test.westCount, test.postPosition)
			var maydays []*history.Message
			for _, id := range team {
				maydays = append(maydays, f.sendMayday(id))
			}
			start := f.Now()
			for _, mayday := range maydays {
				f.waitForDelivery(start+time.Minute-f.Now(), mayday, pathPost)
			}
			t.Log("the post has all maydays after", f.Now()-start)
			assert.NotZero(t, f.GetCounters()["access_partition_scans"])
			assert.Empty(t, f.CheckSafety())
		})
	}
}

func TestIdleHandheldsLeaveASmallPartitionAndThenStopSearching(t *testing.T) {
	t.Parallel()
	const westCount = 2
	f, team := newRidgeFixture(t, 1, westCount, "[2900, 1300]")
	isOutside := func(id mesh.NodeID) bool { return f.findDroneOf(id) < mesh.DroneID(westCount) }
	require.True(t, slices.ContainsFunc(team, isOutside))
	f.waitUntil(40*time.Second, "handover to the large partition", func() bool { return !slices.ContainsFunc(team, isOutside) })
	scanCount := f.GetCounters()["access_partition_scans"]
	f.Run(20 * time.Second)
	assert.Equal(t, scanCount, f.GetCounters()["access_partition_scans"])
}

// Each seed draws a backlog, the urgent messages behind it, restarts of the carrier, and the path that the carrier finds to the post.
func TestRandomCarriedMessagesTakeAnyPathToThePost(t *testing.T) {
	t.Parallel()
	graphs := []string{"h0-h2", "h0-h3 h3-h2", "h0-h2-d0", "h0-d0 h2-d0", "h0-d0 d0-d1 d1-h2", "h0-d0 d0-h3 h3-h2", "h0-d1 d1-d0 d0-h3 h3-h2"}
	for seed := range uint64(3 * len(graphs)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := newGraphFixture(t, 4, "h1-h2")
			var urgent []*history.Message
			for range 1 + random.IntN(3) {
				for range drawChoice(random, 0, 3, 20) {
					body := fmt.Appendf(nil, "%0*d", drawChoice(random, 100, 100, courier.MaxDataBytes+1), len(f.Index.Messages))
					f.SendMessage(pathSender, message.Request{Recipients: []mesh.NodeID{pathPost}, Content: message.Content{Body: body}})
				}
				if random.IntN(2) == 0 {
					urgent = append(urgent, f.sendMayday(pathSender))
				} else {
					urgent = append(urgent, f.sendBetween(pathSender, pathPost, true))
				}
			}
			f.abandonToCarrier(urgent...)
			if random.IntN(2) == 0 {
				f.Restart(scenario.DiskSame, pathCarrier)
			}
			f.setGraph(graphs[int(seed)%len(graphs)])
			for _, sent := range urgent {
				f.waitForDelivery(2*time.Minute, sent, pathPost)
			}
			assert.Empty(t, f.CheckSafety())
		})
	}
}
