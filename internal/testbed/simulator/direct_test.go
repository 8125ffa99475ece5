package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const (
	directRadio = "{drone: {shadowing_sigma_db: 0, correlation_time_s: 13}, handheld: {shadowing_sigma_db: 0}, direct: {range_m: 200, shadowing_sigma_db: 0}}"
	// directLimit is the promised delay of a mayday from a basement, and of a message between handhelds without a drone.
	directLimit = 2 * time.Second
)

// In a tunnel, farHandheld is under the drones and hears no other handheld.
var farHandheld = mesh.HandheldID(0)

// getTunnelHandheld returns the handheld that is depth hops into the tunnel. That at depth 0 hears the drones.
func getTunnelHandheld(depth int) mesh.NodeID { return mesh.HandheldID(1 + depth) }

// newTunnelFixture has four drones, farHandheld, and a line of handhelds up to maxDepth, of which each hears only the next.
func newTunnelFixture(t *testing.T, maxDepth int, radioKeys string) *fixture {
	const handheld = "  - {name: group%d, count: 1, walk_mps: 0, drone_loss_db: %d, placement: {kind: point, at: [%d, %d], radius_m: 1}}\n"
	text := fmt.Sprintf("seed: 1\nduration_s: 200\narea: {width_m: 1500, height_m: 1500}\ncommand_post: {at: [1200, 1200]}\nradio: %s\n"+
		"drones: [{name: fleet, count: 4, speed_mps: [0, 0]}]\nhandhelds:\n"+handheld, radioKeys, 0, 0, 1200, 1200)
	for depth := range maxDepth + 1 {
		text += fmt.Sprintf(handheld, 1+depth, 100*min(depth, 1), 400+130*depth, 400)
	}
	parsed, err := scenario.Parse(text)
	require.NoError(t, err)
	return startFixture(t, Config{Scenario: parsed})
}

func (f *fixture) sendBetween(from, to mesh.NodeID, isUrgent bool) *history.Message {
	return f.SendMessage(from, message.Request{Recipients: []mesh.NodeID{to}, Content: message.Content{Body: fmt.Append(nil, len(f.Index.Messages)), Urgent: isUrgent}})
}

func (f *fixture) sendMayday(from mesh.NodeID) *history.Message {
	content := message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte(`{"text":"trapped"}`), Urgent: true}
	return f.SendMessage(from, message.Request{Content: content, BuildRepeatBody: func(message.ID) []byte { return content.Body }})
}

func (f *fixture) waitForDelivery(timeout time.Duration, sent *history.Message, recipients ...mesh.NodeID) {
	f.t.Helper()
	f.waitUntil(timeout, fmt.Sprintf("delivery of %s to %v", sent.ID, recipients), func() bool {
		return !slices.ContainsFunc(recipients, func(id mesh.NodeID) bool { return sent.GetDeliveryTime(id) == history.Never })
	})
}

func (f *fixture) countDirectLinkEnds() (count int) {
	for _, handheld := range f.handhelds {
		count += len(f.GetStack(handheld.id).Direct.GetNeighbors())
	}
	return count
}

func TestDirectLinksRelayOverFourHandheldsAndNoMore(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, direct.MaxRelayCount+1, directRadio)
	deepest, tooDeep := getTunnelHandheld(direct.MaxRelayCount), getTunnelHandheld(direct.MaxRelayCount+1)
	mayday, answer := f.sendMayday(deepest), f.sendBetween(farHandheld, deepest, false)
	f.waitForDelivery(directLimit, mayday, farHandheld, getTunnelHandheld(0), getTunnelHandheld(1))
	f.waitForDelivery(directLimit, answer, deepest)
	f.waitUntil(directLimit, "acknowledgement", func() bool { return mayday.AcknowledgedAt != history.Never })
	assert.Equal(t, direct.MaxRelayCount+1, f.GetStack(deepest).Router.GetUplink().HopCount)
	assert.Empty(t, f.GetStack(tooDeep).Router.GetDroneLinks())
	f.waitForDelivery(directLimit, f.sendBetween(tooDeep, getTunnelHandheld(0), false), getTunnelHandheld(0))
	assert.Empty(t, f.CheckSafety())
}

func TestDirectLinksCarryAJobThatFits(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 2, directRadio)
	record := f.SubmitJob(getTunnelHandheld(2), standardJobBytes, standardDeadline, false)
	f.finish()
	f.requireOutcome(record, job.Succeeded)
	assert.Less(t, record.GetLatency().Duration(), standardDeadline)
}

func TestDirectLinksDeliverInOrderWhileTheFleetIsDown(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, direct.MaxRelayCount, directRadio)
	first, last := getTunnelHandheld(0), getTunnelHandheld(direct.MaxRelayCount)
	f.Kill(f.listDrones()...)
	sent := []*history.Message{f.sendBetween(first, last, false)}
	for range 20 {
		sent = append(sent, f.SendMessage(first, message.Request{Content: message.Content{Channel: message.AllHands, Body: fmt.Append(nil, len(sent))}}))
	}
	sent = append(sent, f.sendBetween(first, last, false))
	f.waitForDelivery(directLimit, sent[len(sent)-1], last)
	f.waitForDelivery(directLimit, f.sendMayday(last), first, getTunnelHandheld(2))
	for _, record := range sent {
		assert.Equal(t, history.Never, record.AcknowledgedAt, "no drone has %s", record.ID)
	}
	f.Restart(scenario.DiskSame, f.listDrones()...)
	f.finish()
}

func TestDirectLinksRecoverFromARestartOfEachRelay(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 3, directRadio)
	for depth := range 3 {
		f.Kill(getTunnelHandheld(depth))
		up, down := f.sendBetween(getTunnelHandheld(3), farHandheld, true), f.sendBetween(farHandheld, getTunnelHandheld(3), true)
		f.Run(time.Duration(depth) * 3 * time.Second)
		f.Restart(scenario.DiskSame, getTunnelHandheld(depth))
		f.waitForDelivery(2*directLimit, up, farHandheld)
		f.waitForDelivery(2*directLimit, down, getTunnelHandheld(3))
	}
	f.finish()
}

func TestDirectLinksTakeARestartedHandheldAtOnce(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 1, directRadio)
	f.Run(10 * time.Second)
	f.Restart(scenario.DiskSame, getTunnelHandheld(1))
	f.waitForDelivery(directLimit, f.sendMayday(getTunnelHandheld(1)), farHandheld)
}

func TestDirectLinksExistOnlyOnNeed(t *testing.T) {
	t.Parallel()
	const crowdSize = 100
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: 1
duration_s: 60
area: {width_m: 1000, height_m: 1000}
drones: [{name: fleet, count: 2, speed_mps: [0, 0]}]
handhelds: [{name: crowd, count: %d, walk_mps: 0, placement: {kind: point, at: [500, 500], radius_m: 60}}]
radio: %s`, crowdSize, directRadio))
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.Run(3 * time.Second)
	assert.Zero(t, f.GetCounters()["direct_calls"])

	f.Kill(f.listDrones()...)
	f.waitForDelivery(directLimit, f.sendBetween(mesh.HandheldID(crowdSize-1), mesh.HandheldID(crowdSize-2), false), mesh.HandheldID(crowdSize-2))
	f.Run(5 * time.Second)
	assert.Len(t, f.GetStack(mesh.HandheldID(7)).Router.ListDirectPeers(), crowdSize-1)
	t.Log(f.countDirectLinkEnds()/2, "links")
	assert.Less(t, f.countDirectLinkEnds(), 8*crowdSize)

	f.Restart(scenario.DiskSame, f.listDrones()...)
	f.waitUntil(10*time.Second, "end of the links", func() bool { return f.countDirectLinkEnds() == 0 })
	callCount := f.GetCounters()["direct_calls"]
	f.Run(5 * time.Second)
	assert.Equal(t, callCount, f.GetCounters()["direct_calls"])
	assert.Zero(t, f.countDirectLinkEnds())
}

// isWithinHops reports whether a path of at most hopCount links between handhelds leads from one to another throughout the directLimit after start.
func (f *fixture) isWithinHops(from, to mesh.NodeID, hopCount int, start time.Duration) bool {
	start += f.loadStart
	reached := []mesh.NodeID{from}
	for frontier := reached; hopCount > 0; hopCount-- {
		previousCount := len(reached)
		for _, id := range frontier {
			for _, link := range f.Model.Trace.GetLinks(id) {
				if next := link.Peer; next.IsHandheld() && !slices.Contains(reached, next) && f.Model.Trace.IsLinkUpThroughout(id, next, start, start+directLimit) {
					reached = append(reached, next)
				}
			}
		}
		frontier = reached[previousCount:]
	}
	return slices.Contains(reached, to)
}

// BenchmarkBasement runs basement.yaml once for each of three seeds. It reports the slowest mayday at the command post, and the delays
// of the messages that were sent within four hops while the fleet was down.
func BenchmarkBasement(b *testing.B) {
	for _, seed := range []uint64{7201, 7202, 7203} {
		b.Run(fmt.Sprint(seed), func(b *testing.B) {
			parsed, err := scenario.Load("../../../scenarios/basement.yaml")
			require.NoError(b, err)
			parsed.Seed = seed
			swarm, err := NewSwarm(Config{Scenario: parsed})
			require.NoError(b, err)
			result, err := scenarioRun{swarm}.runScenario(b.Context(), func() {})
			require.NoError(b, err)
			require.Empty(b, result.Violations)
			f, killTime, restartTime := &fixture{Swarm: swarm}, parsed.Events[0].AtS.Duration(), parsed.Events[1].AtS.Duration()
			var delays []time.Duration
			for _, sent := range f.Index.Messages {
				if at := sent.SubmittedAt.Duration(); at >= killTime && at < restartTime && f.isWithinHops(sent.Sender, sent.Recipients[0], 4, at) {
					delays = append(delays, sent.GetLatency().Duration())
				}
			}
			slices.Sort(delays)
			onTimeCount, _ := slices.BinarySearch(delays, directLimit)
			b.ReportMetric(float64(result.Maydays.PostP99MS), "post-p99-ms")
			b.ReportMetric(float64(len(delays)), "messages")
			b.ReportMetric(float64(len(delays)-onTimeCount), "late")
			b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "p99-ms")
			b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), "max-ms")
		})
	}
}

func (f *fixture) listCarriers(sent *history.Message) []mesh.NodeID {
	status, err := f.GetHandheld(sent.Sender).Messages.ReadStatus(sent.ID)
	require.NoError(f.t, err)
	return status.Carriers
}

func TestCarrierTakesUrgentMessagesToADroneAfterTheirSenderIsLost(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 2, directRadio)
	carrier, victim := getTunnelHandheld(0), getTunnelHandheld(2)
	f.Kill(f.listDrones()...)
	earlier, urgent := f.sendBetween(victim, farHandheld, false), f.sendBetween(victim, farHandheld, true)
	mayday := f.sendMayday(victim)
	later := f.sendBetween(victim, farHandheld, false)
	f.waitUntil(directLimit, "carrier", func() bool { return len(f.listCarriers(mayday)) == 2 && len(f.listCarriers(earlier)) == 2 })
	assert.ElementsMatch(t, []mesh.NodeID{carrier, getTunnelHandheld(1)}, f.listCarriers(urgent))
	assert.Empty(t, f.listCarriers(later))
	assert.Equal(t, history.Never, mayday.AcknowledgedAt, "a carrier is no drone")

	f.Kill(victim, getTunnelHandheld(1), carrier)
	f.Restart(scenario.DiskSame, carrier)
	f.Restart(scenario.DiskSame, f.listDrones()...)
	for _, sent := range []*history.Message{earlier, urgent, mayday} {
		f.waitForDelivery(5*time.Second, sent, farHandheld)
		assert.Empty(t, sent.Deliveries[len(sent.Deliveries)-1].Flag)
	}
	f.waitUntil(5*time.Second, "release", func() bool { return f.GetHandheld(carrier).Messages.GetCarriedCount() == 0 })

	f.Restart(scenario.DiskSame, victim)
	f.Restart(scenario.DiskSame, getTunnelHandheld(1)) // submits its parcels again
	f.waitUntil(5*time.Second, "release", func() bool { return f.GetHandheld(getTunnelHandheld(1)).Messages.GetCarriedCount() == 0 })
	f.finish()
	f.requireDeliveredOnce(earlier, urgent, later)
	assert.Zero(t, f.GetHandheld(getTunnelHandheld(1)).Messages.GetCarriedCount())
}

func TestCarrierGivesAMaydayToACommandPostWithoutAnyDrone(t *testing.T) {
	t.Parallel()
	layout := Ladder{ColumnCount: 2, SpacingM: 900, HandheldCells: []int{0, 0, 0}, TunnelDepth: 2, ComputeFactor: 1}
	parsed, err := scenario.Parse(layout.FormatScenario())
	require.NoError(t, err)
	parsed.CommandPost.At = scenario.Position{400, 550} // only the first handheld is within 200 m
	f := startFixture(t, Config{Scenario: parsed})
	post, carrier, victim := mesh.HandheldID(0), mesh.HandheldID(1), mesh.HandheldID(2)
	f.Kill(f.listDrones()...)
	f.isOffline[post] = true
	mayday := f.sendMayday(victim)
	f.waitUntil(directLimit, "carrier", func() bool { return slices.Contains(f.listCarriers(mayday), carrier) })
	f.isOffline[post], f.isOffline[victim] = false, true
	f.waitForDelivery(2*directLimit, mayday, post)
	f.Restart(scenario.DiskSame, f.listDrones()...)
	f.finish()
}

func TestMissionLogIsRepairedBetweenHandheldsWithoutADrone(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 1, directRadio)
	author, reader := getTunnelHandheld(0), getTunnelHandheld(1)
	f.Kill(f.listDrones()...)
	const markerCount = 30
	hasAllEvents := func() bool { return f.GetEnvironment(reader).Counters["mission_events"] >= markerCount }
	for index := range markerCount {
		body := fmt.Appendf(nil, `{"uid":"%d","position":{"latitude":1,"longitude":1}}`, index)
		f.SendMessage(author, message.Request{Content: message.Content{Channel: message.AllHands, ContentType: client.ContentTypeMarker, Body: body}})
	}
	f.waitUntil(2*directLimit, "delivery", hasAllEvents)
	f.Run(time.Second) // the author gets the receipts
	f.Restart(scenario.DiskEmpty, reader)
	clear(f.GetEnvironment(reader).Counters)
	f.waitUntil(10*time.Second, "repair", hasAllEvents)
}

const wifiRadio = "{wifi: {profile: three_radio}}"

func (f *fixture) waitForUplink(timeout time.Duration, id mesh.NodeID) {
	f.t.Helper()
	start := f.Now()
	f.waitUntil(timeout, "path to a drone", func() bool { return len(f.GetStack(id).Router.GetDroneLinks()) > 0 })
	f.t.Log(id, "has a drone after", f.Now()-start)
}

func TestDirectLinksFindTheGatewaysChannelAndFollowItsHandovers(t *testing.T) {
	t.Parallel()
	parsed, err := scenario.Parse(`
seed: 1
duration_s: 150
area: {width_m: 3000, height_m: 3000}
command_post: {at: [2500, 2500]}
drones: [` + movingDrones + `]
handhelds:
  - {name: far, count: 1, walk_mps: 0, placement: {kind: point, at: [2500, 2500], radius_m: 1}}
  - {name: door, count: 1, walk_mps: 0, placement: {kind: point, at: [1000, 1000], radius_m: 1}}
  - {name: hall, count: 1, walk_mps: 0, drone_loss_db: 100, placement: {kind: point, at: [1130, 1000], radius_m: 1}}
  - {name: cellar, count: 1, walk_mps: 0, drone_loss_db: 100, placement: {kind: point, at: [1260, 1000], radius_m: 1}}
radio: ` + wifiRadio)
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	cellar := getTunnelHandheld(2)
	f.waitForUplink(20*time.Second, cellar)
	for range 80 {
		sent := f.sendBetween(cellar, farHandheld, true)
		f.waitForDelivery(directLimit, sent, farHandheld)
		f.Run(time.Second)
	}
	assert.GreaterOrEqual(t, f.GetCounters()["direct_moves_followed"], uint64(4))
	f.finish()
}

func TestDirectLinksMeetOnOneChannelAndScanTogether(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 3, wifiRadio)
	first, last := getTunnelHandheld(0), getTunnelHandheld(3)
	f.waitForUplink(30*time.Second, last)
	f.Kill(f.listDrones()...)
	start := f.Now()
	f.waitForDelivery(20*time.Second, f.sendBetween(first, last, false), last)
	t.Log("the handhelds have met after", f.Now()-start)
	f.Run(10 * time.Second)
	for range 30 { // several sweeps, of which a full one passes four channels on which no handheld may send
		f.waitForDelivery(2*directLimit, f.sendBetween(last, first, false), first)
		f.Run(time.Second)
	}
	f.Restart(scenario.DiskSame, f.listDrones()...)
	f.waitForUplink(30*time.Second, last)
	f.finish()
}

func TestRelayAndCarrierCannotReadOrAlterAMessage(t *testing.T) {
	t.Parallel()
	const secret = "a confidential text"
	f := newTunnelFixture(t, 1, directRadio)
	carrier, author := getTunnelHandheld(0), getTunnelHandheld(1)
	var parcel Datagram
	f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
		if receiver == carrier {
			assert.NotContains(t, string(datagram.Payload), secret)
			assert.Contains(t, []mesh.Protocol{mesh.ProtocolCourier, mesh.ProtocolMissionLog, mesh.ProtocolMessage}, datagram.Protocol)
		}
		if receiver == carrier && datagram.Origin.ID == author && datagram.Protocol == mesh.ProtocolCourier {
			parcel = Datagram{f.GetEnvironment(carrier).Self, datagram.Protocol, slices.Clone(datagram.Payload)}
		}
		return true
	}
	f.Kill(f.listDrones()...)
	sent := f.SendMessage(author, message.Request{Recipients: []mesh.NodeID{farHandheld}, Content: message.Content{Body: []byte(secret), Urgent: true}})
	f.waitUntil(directLimit, "carrier", func() bool { return len(f.listCarriers(sent)) == 1 })
	f.Kill(author, carrier)
	f.Restart(scenario.DiskSame, f.listDrones()...)
	f.Run(2 * time.Second)
	const ageBytes = 4 // at most; the signature does not cover it
	for index := range len(parcel.Payload) - ageBytes {
		altered := Datagram{parcel.Origin, parcel.Protocol, slices.Clone(parcel.Payload)}
		altered.Payload[index] ^= 1
		f.InjectDatagram(mesh.DroneID(0), altered, 0)
		f.InjectDatagram(farHandheld, altered, 0)
	}
	f.Run(2 * time.Second)
	assert.Zero(t, f.GetCounters()["courier_submissions"])
	assert.Empty(t, sent.Deliveries)
	f.InjectDatagram(mesh.DroneID(0), parcel, 0)
	f.waitForDelivery(directLimit, sent, farHandheld)
}

func TestRevokedHandheldGainsNothingFromRelaysOrCarriers(t *testing.T) {
	t.Parallel()
	f := newTunnelFixture(t, 2, directRadio)
	gateway, relay, revoked := getTunnelHandheld(0), getTunnelHandheld(1), getTunnelHandheld(2)
	f.isOffline[gateway] = true
	mayday := f.sendBetween(revoked, farHandheld, true)
	f.waitUntil(2*directLimit, "carrier", func() bool { return len(f.listCarriers(mayday)) == 1 })
	_, err := f.GetStack(farHandheld).Keyring.ApplyBulletin(f.mission.Authority.Revoke(revoked))
	require.NoError(t, err)
	f.Run(2 * time.Second)
	f.isOffline[gateway] = false
	f.waitUntil(10*time.Second, "revocation", func() bool { return f.GetStack(revoked).Keyring.IsRevoked(revoked) })
	f.Run(5 * time.Second)
	assert.Empty(t, mayday.Deliveries)
	assert.Zero(t, f.GetHandheld(relay).Messages.GetCarriedCount())
	assert.Empty(t, f.GetStack(revoked).Router.GetDroneLinks())
	assert.NotContains(t, f.GetStack(relay).Router.ListDirectPeers(), revoked)
	f.waitForDelivery(directLimit, f.sendBetween(relay, farHandheld, false), farHandheld)
}

func TestKnownIssueGatewayOnARadarChannelIsNotFound(t *testing.T) {
	knownissue.Expect(t, "a handheld that hears no drone may not send on a channel with radar detection")
	parsed, err := scenario.Parse(`
seed: 1
duration_s: 60
area: {width_m: 3000, height_m: 3000}
drones: [` + stationaryDrones + `]
handhelds:
  - {name: door, count: 1, walk_mps: 0, placement: {kind: point, at: [2500, 2500], radius_m: 1}}
  - {name: cellar, count: 1, walk_mps: 0, drone_loss_db: 100, placement: {kind: point, at: [2550, 2500], radius_m: 1}}
radio: ` + wifiRadio)
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.Run(10 * time.Second)
	f.Restart(scenario.DiskSame, mesh.HandheldID(1))
	f.Run(10 * time.Second)
	f.waitForUplink(30*time.Second, mesh.HandheldID(1))
}

func TestTeamMeetsWithinSecondsAfterTheFleetFails(t *testing.T) {
	t.Parallel()
	for _, position := range []string{"[400, 400]", "[1200, 1200]", "[1600, 2000]", "[2000, 800]"} { // under drones with and without radar detection
		f := newAccessFixture(t, 2400, stationaryDrones, "{name: team, count: 4, walk_mps: 0, placement: {kind: point, at: "+position+", radius_m: 40}}", nil)
		f.Run(12 * time.Second)
		f.Kill(f.listDrones()...)
		start := f.Now()
		f.waitForDelivery(5*time.Second, f.sendBetween(mesh.HandheldID(0), mesh.HandheldID(3), false), mesh.HandheldID(3))
		t.Log("the handhelds have met after", f.Now()-start)
		f.Restart(scenario.DiskSame, f.listDrones()...)
		f.waitForUplink(30*time.Second, mesh.HandheldID(3))
		f.finish()
	}
}
