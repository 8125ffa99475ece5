package simulator

import (
	"io"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/formats"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/versions"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/laterformats"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestRandomUpgradeTrials(t *testing.T) {
	t.Parallel()
	counters := mesh.Counters{}
	hasWiFi := func(seed uint64) bool { return seed%4 == 1 }
	runTrial := func(seed uint64, log io.Writer) TrialResult { return RunUpgradeTrial(seed, log, hasWiFi(seed)) }
	RunTrials(t.Context(), 0, 24, runtime.GOMAXPROCS(0), runTrial, func(result TrialResult) {
		if flags := []string{"--upgrade"}; len(result.Violations) > 0 {
			if hasWiFi(result.Seed) {
				flags = append(flags, "--wifi")
			}
			t.Error(result.FormatFailure(flags...))
		}
		counters.Add(result.Counters)
	})
	for _, name := range []string{"trial_upgrades", "outdated_faults", "route_unknown_formats", "trial_survey_answers", "trial_jobs_succeeded"} {
		require.Positive(t, counters[name], name)
	}
}

// upgradeFixture is a ladder whose nodes start with this release.
type upgradeFixture struct {
	*fixture
	isUpgraded map[mesh.NodeID]bool
}

func newUpgradeFixture(t *testing.T, ladder Ladder, extraKeys string) *upgradeFixture {
	parsed, err := scenario.Parse(ladder.FormatScenario() + "seed: 1\nduration_s: 120\n" + extraKeys)
	require.NoError(t, err)
	f := &upgradeFixture{isUpgraded: map[mesh.NodeID]bool{}}
	f.fixture = startFixture(t, Config{Scenario: parsed, GetFormats: func(id mesh.NodeID) *formats.Table {
		if f.isUpgraded[id] {
			return laterformats.Table
		}
		return formats.Release
	}})
	return f
}

// upgradeNodes upgrades one after the other, as docs/deployment.md says.
func (f *upgradeFixture) upgradeNodes(ids ...mesh.NodeID) {
	for _, id := range ids {
		if id.IsDrone() {
			f.Apply(scenario.Event{Kind: scenario.EventDrain}, id)
			f.waitUntil(15*time.Second, "departure", func() bool { return !f.IsRunning(id) })
		}
		f.isUpgraded[id] = true
		f.Restart(scenario.DiskSame, id)
		f.waitUntil(15*time.Second, "readiness", f.IsReady)
		f.Run(500 * time.Millisecond)
	}
}

func (f *upgradeFixture) setVersion(revision, version int) {
	f.PublishVersion(sender, revision, version)
	f.waitUntil(10*time.Second, "spread of the bulletin", func() bool {
		return !slices.ContainsFunc(f.ListNodes(), func(id mesh.NodeID) bool { return f.GetEnvironment(id).Versions.Mission != version })
	})
}

func (f *upgradeFixture) runJob(requester mesh.NodeID) *history.Job {
	record := f.SubmitJob(requester, 1000, 3*time.Second, false)
	f.waitUntil(4*time.Second, "outcome", func() bool { return record.GetOutcome() != nil })
	return record
}

func TestRollingUpgradeUnderLoadFailsNoJobAndLosesNoMessage(t *testing.T) {
	const load = `jobs: {deadline_s: 3, report_fraction: 0.2, size_kb: [{value: 12, share: 1}], phases: [{from_s: 0, per_s: 4}]}
messages: {recipients: {team: 0, nearby: 0, anywhere: 1, command_post: 0}, phases: [{from_s: 0, per_s: 20}], maydays: [{from_s: 0, per_s: 0.5}]}
`
	for _, profile := range []string{"", "two_radio"} {
		t.Run("radio "+profile, func(t *testing.T) {
			t.Parallel()
			f := newUpgradeFixture(t, Ladder{ColumnCount: 4, SpacingM: 900, HandheldCells: []int{0, 2, 1, 0}, ComputeFactor: 0.3, WiFiProfile: profile}, load)
			f.upgradeNodes(f.ListNodes()...)
			upgradedJobCount := len(f.Index.Jobs)
			f.setVersion(1, laterformats.Version)
			f.Run(10 * time.Second)
			f.StopLoad()
			f.finish()

			require.Greater(t, len(f.Index.Jobs), upgradedJobCount+20)
			succeededCount := 0
			for index, record := range f.Index.Jobs {
				status := record.GetOutcome().Status
				// A restart refuses the jobs that are pending on its handheld. The change of formats disturbs none.
				assert.True(t, status == job.Succeeded || status == job.Refused && index < upgradedJobCount, "%s is %s", record.ID, status)
				if status == job.Succeeded {
					succeededCount++
				}
			}
			t.Logf("%d of %d jobs succeeded, and %d messages were delivered", succeededCount, len(f.Index.Jobs), len(f.Index.Messages))
			assert.Greater(t, succeededCount, len(f.Index.Jobs)*9/10)
			assert.Zero(t, f.GetCounters()["route_unknown_formats"]+f.GetCounters()["outdated_faults"])
		})
	}
}

func TestOutdatedNodesCarryMaydaysAndTextsAndTakeNoJob(t *testing.T) {
	t.Parallel()
	f := newUpgradeFixture(t, Ladder{ColumnCount: 6, SpacingM: 1100, HandheldCells: []int{0, 4}, ComputeFactor: 0.3}, "")
	// The sender's end of the ladder is upgraded, and the recipient and the drones at its end are not.
	isWestern := func(id mesh.NodeID) bool { return f.GetPosition(id).X < f.GetPosition(sender).X+2000 }
	f.upgradeNodes(slices.DeleteFunc(f.ListNodes(), func(id mesh.NodeID) bool { return !isWestern(id) })...)
	f.requireOutcome(f.runJob(sender), job.Succeeded)
	f.requireOutcome(f.runJob(recipient), job.Succeeded)

	f.setVersion(1, laterformats.Version)
	f.Run(time.Second)
	f.Kill(f.ListNodes()[:12]...)
	f.Restart(scenario.DiskSame, recipient)
	require.Equal(t, mesh.Versions{Mission: 2, Oldest: 1, Newest: 1}, f.GetEnvironment(recipient).Versions, "before its first packet")
	f.Restart(scenario.DiskSame, f.ListNodes()[:12]...)
	f.waitUntil(15*time.Second, "readiness", f.IsReady)
	f.Run(time.Second)
	for _, id := range f.ListNodes() {
		assert.Equal(t, isWestern(id), f.GetEnvironment(id).Faults[versions.FaultName] == "", id)
	}
	for _, pair := range [][2]mesh.NodeID{{sender, recipient}, {recipient, sender}} {
		f.waitForDelivery(time.Second, f.SendMayday(pair[0]), pair[1])
		f.waitForDelivery(time.Second, f.sendBetween(pair[0], pair[1], false), pair[1])
	}
	succeeded, refused := f.runJob(sender), f.runJob(recipient)
	f.requireOutcome(succeeded, job.Succeeded)
	assert.True(t, isWestern(succeeded.Accepted.Drones[0]) && isWestern(succeeded.Accepted.Drones[1]))
	f.requireOutcome(refused, job.Refused)
	assert.EqualValues(t, job.ReasonOutdated, *refused.GetOutcome().Reason)

	waiting := f.SubmitJob(recipient, 1000, 3*time.Second, true)
	f.Run(5 * time.Second)
	require.Nil(t, waiting.GetOutcome())
	f.setVersion(2, mesh.FirstVersion)
	assert.Empty(t, f.GetEnvironment(recipient).Faults)
	f.finish()
	f.requireOutcome(waiting, job.Succeeded)
}

// The drones cannot read the receipt, so they must keep the result until they can.
func TestJobOnDronesThatBecomeOutdatedFinishesOnce(t *testing.T) {
	t.Parallel()
	f := newUpgradeFixture(t, Ladder{ColumnCount: 2, SpacingM: 900, HandheldCells: []int{0, 0}, ComputeFactor: 0.01}, neverSplit)
	f.upgradeNodes(sender)
	record, holder, _ := f.startJob(2*time.Second, time.Minute, false)
	f.setVersion(1, laterformats.Version)
	f.waitUntil(10*time.Second, "outcome", func() bool { return record.GetOutcome() != nil })
	f.Run(5 * time.Second)
	assert.GreaterOrEqual(t, len(f.FindCopies(record.ID)), 2)
	assert.Positive(t, f.GetEnvironment(holder).Unreadable["route_unknown_formats"])
	for _, id := range f.listDrones() {
		f.upgradeNodes(id)
	}
	f.finish()
	f.requireOutcome(record, job.Succeeded)
}

func TestSurveyNamesEveryVersionAndEverySilentDevice(t *testing.T) {
	t.Parallel()
	f := newUpgradeFixture(t, Ladder{ColumnCount: 4, SpacingM: 900, HandheldCells: []int{0, 2, 1}, ComputeFactor: 0.3}, "")
	absent := mesh.HandheldID(2)
	f.upgradeNodes(mesh.DroneID(3), recipient)
	f.Kill(absent)
	agent := f.GetStack(sender).Versions
	agent.StartSurvey()
	f.waitUntil(10*time.Second, "end of the survey", func() bool { _, isRunning := agent.GetSurvey(); return !isRunning })
	devices, _ := agent.GetSurvey()
	require.Len(t, devices, len(f.ListNodes()))
	for index, id := range f.ListNodes() {
		device := devices[index]
		require.Equal(t, []any{id, id != absent, f.isUpgraded[id]}, []any{device.ID, device.HasAnswered, device.Supports(laterformats.Version)})
	}
}

func TestPacketsOfOtherVersionsAndUnknownTypesAreCountedAndIgnored(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, "")
	drone := mesh.DroneID(0)
	var captured radio.Packet
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		if receiver == drone && mesh.NodeID(packet.Source).IsDrone() {
			captured, captured.Data = packet, slices.Clone(packet.Data)
		}
		return true
	}
	f.Run(time.Second)
	handshakeCount := f.GetCounters()["link_handshakes"]
	for _, first := range []byte{0x40, 0x51, 0x53, 0x61, captured.Data[0] | 0x0e} {
		captured.Data[0] = first
		f.InjectPacket(drone, captured, 0)
	}
	f.Run(time.Second)
	assert.Equal(t, mesh.Counters{"link_other_version_packets": 4, "link_unknown_packets": 1}, f.GetEnvironment(drone).Unreadable)
	assert.Equal(t, handshakeCount, f.GetCounters()["link_handshakes"])
	assert.Empty(t, f.GetEnvironment(drone).Faults)
	f.requireService()
}

func TestDroneReleasesNoAuthenticParcelThatItCannotRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, "")
	const signaturePrefix, kindParcel = "swarmnet parcel 1", 1
	content := wire.Buffer(signaturePrefix).Peer(f.GetEnvironment(recipient).Self).Uint(1).Bool(true).Size(1).Node(sender).Bytes([]byte("an envelope of a later format"))
	signed := append(content, f.GetStack(recipient).Keyring.Sign(content)...)[len(signaturePrefix):]
	answerCount := 0
	f.FilterDatagram = func(_ mesh.NodeID, datagram Datagram) bool {
		if datagram.Protocol == mesh.ProtocolCourier {
			answerCount++
		}
		return true
	}
	drone := mesh.DroneID(0)
	submitParcel := func() {
		f.InjectDatagram(drone, Datagram{f.GetEnvironment(sender).Self, mesh.ProtocolCourier, wire.Buffer{kindParcel}.Bytes(signed).Duration(0)}, 0)
		f.Run(time.Second)
	}
	submitParcel()
	require.Equal(t, mesh.Counters{"courier_malformed": 1}, f.GetEnvironment(drone).Unreadable)
	require.Zero(t, answerCount)
	signed[len(signed)-1] ^= 1
	submitParcel()
	require.Equal(t, 1, answerCount, "a forged parcel is released")
}
