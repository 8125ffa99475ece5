package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

const overheardInputBytes = 100_000

// newOverhearingFixture returns a swarm on two radios over a square of sideM, whose handhelds have their links.
func newOverhearingFixture(t *testing.T, sideM int, drones, handhelds, extraKeys string) *fixture {
	parsed, err := scenario.Parse(fmt.Sprintf(`
seed: 1
duration_s: 120
area: {width_m: %d, height_m: %[1]d}
drones: [%s]
handhelds: [%s]
radio: {wifi: {profile: two_radio}}
%s`, sideM, drones, handhelds, extraKeys))
	require.NoError(t, err)
	f := startFixture(t, Config{Scenario: parsed})
	f.Run(5 * time.Second)
	return f
}

// newRegionFixture returns four drones and a handheld within one region of the channel map.
func newRegionFixture(t *testing.T, extraKeys string) *fixture {
	return newOverhearingFixture(t, 700, "{name: fleet, count: 4, speed_mps: [0, 0]}", "{name: team, count: 1}", extraKeys)
}

func TestSecondCopyIsOverheardOrElseForwarded(t *testing.T) {
	t.Parallel()
	const jobCount = 10
	for name, c := range map[string]struct {
		extraKeys                  string
		isDeaf                     bool // the drivers deliver no packet for another node
		minForwarded, maxForwarded float64
	}{
		"by default":         {"", false, 0, 0.4},
		"disabled":           {"tuning: {wifi: {disable_overhearing: true}}", false, 1, 1.1},
		"without monitoring": {"", true, 1, 1.1},
	} {
		f, forwardedBytes := newRegionFixture(t, c.extraKeys), 0
		f.FilterPacket = func(_ mesh.NodeID, packet radio.Packet) bool { return !c.isDeaf || packet.Overheard == 0 }
		f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
			if datagram.Protocol == mesh.ProtocolTransfer && datagram.Origin.ID.IsDrone() && receiver.IsDrone() {
				forwardedBytes += len(datagram.Payload)
			}
			return true
		}
		for range jobCount {
			submitted := f.SubmitJob(sender, overheardInputBytes, standardDeadline, false)
			f.Run(500 * time.Millisecond)
			f.requireOutcome(submitted, job.Succeeded, name)
		}
		f.finish(name)
		share := float64(forwardedBytes) / (jobCount * overheardInputBytes)
		assert.True(t, share >= c.minForwarded && share <= c.maxForwarded, "%s: %g of the inputs was forwarded", name, share)
	}
}

func TestStandbyComputesTheResultFromAnOverheardInput(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, "")
	anchor := f.findDroneOf(sender)
	submitted := f.SubmitJob(sender, 4*overheardInputBytes, 20*time.Second, false)
	f.waitUntil(2*time.Second, "acceptance", func() bool { return submitted.Accepted != nil })
	require.Nil(t, submitted.GetOutcome())
	require.Positive(t, f.GetCounters()["transfer_overheard_chunks"])
	f.Kill(anchor)
	f.isOffline[sender] = true // so that it cannot upload the input again
	f.waitUntil(10*time.Second, "execution", func() bool { return countCompletions(submitted) > 0 })
	f.finish()
	f.requireOutcome(submitted, job.Succeeded)
}

func TestJobOutlivesTheCrashOfEitherDroneDuringAnOverheardUpload(t *testing.T) {
	t.Parallel()
	for _, isAnchorKilled := range []bool{true, false} {
		for _, delay := range []time.Duration{0, 4, 10, 20, 40} {
			f := newRegionFixture(t, "")
			submitted, listener := f.SubmitJob(sender, overheardInputBytes, standardDeadline, true), mesh.NodeID(0)
			f.FilterDatagram = func(receiver mesh.NodeID, datagram Datagram) bool {
				if listener == 0 && datagram.Protocol == mesh.ProtocolCustody {
					listener = receiver
				}
				return true
			}
			f.waitUntil(time.Second, "offer", func() bool { return listener != 0 })
			f.Run(delay * time.Millisecond)
			require.Positive(t, f.GetCounters()["transfer_overhearable_chunks"])
			f.Kill(map[bool]mesh.NodeID{true: f.findDroneOf(sender), false: listener}[isAnchorKilled])
			f.waitUntil(10*time.Second, "result", func() bool { return submitted.GetOutcome() != nil })
			f.finish(isAnchorKilled, delay)
			f.requireOutcome(submitted, job.Succeeded, isAnchorKilled, delay)
		}
	}
}

func TestHandheldsFollowTheirDronesAcrossTheChannelMap(t *testing.T) {
	t.Parallel()
	f := newOverhearingFixture(t, 2500, movingDrones, "{name: team, count: 20}", "")
	const interval = 50 * time.Millisecond
	initialChangeCount := f.GetCounters()["access_channel_changes"]
	channels, followerCount := map[mesh.NodeID]uint16{}, 0
	var checkDrones func()
	checkDrones = func() {
		for _, drone := range f.drones {
			previous, present := channels[drone.id], f.getAccessChannel(drone.id)
			if channels[drone.id] = present; previous == 0 || previous == present {
				continue
			}
			for _, handheld := range f.handhelds {
				if f.findDroneOf(handheld.id) != drone.id {
					continue
				}
				followerCount++
				f.After(interval, func() { // long before it would give the drone up
					serving := f.findDroneOf(handheld.id)
					assert.True(t, f.getAccessChannel(handheld.id) == present || serving != drone.id && serving != 0, "%s has stayed behind %s", handheld.id, drone.id)
				})
			}
		}
		f.After(interval, checkDrones)
	}
	checkDrones()
	f.requireSuccesses(f.submitStandardJobs(40, time.Second, standardDeadline))
	assert.GreaterOrEqual(t, f.GetCounters()["access_channel_changes"]-initialChangeCount, uint64(5))
	assert.GreaterOrEqual(t, followerCount, 5)
}

func TestCopiesTakeTheAccessChannelAndFallBackToTheMesh(t *testing.T) {
	t.Parallel()
	f := newRegionFixture(t, "")
	var receivedBytes [radio.RoleCount]int
	isPathBlocked := false
	f.FilterPacket = func(receiver mesh.NodeID, packet radio.Packet) bool {
		if packet.Overheard != 0 || !receiver.IsDrone() || !mesh.NodeID(packet.Source).IsDrone() {
			return packet.Overheard == 0
		}
		receivedBytes[packet.Role] += len(packet.Data)
		return !isPathBlocked || packet.Role != radio.RoleAccess
	}
	runJobs := func() {
		clear(receivedBytes[:])
		for range 5 {
			submitted := f.SubmitJob(sender, overheardInputBytes, standardDeadline, false)
			f.Run(time.Second)
			f.requireOutcome(submitted, job.Succeeded)
		}
	}
	runJobs()
	assert.Greater(t, receivedBytes[radio.RoleAccess], 5*overheardInputBytes)
	assert.Less(t, receivedBytes[radio.RoleMesh], overheardInputBytes)
	isPathBlocked = true
	runJobs()
	assert.Greater(t, receivedBytes[radio.RoleMesh], 5*overheardInputBytes)

	// The restarted drones answer the packets of their old sessions with solicitations, and those start no session on the access radio.
	isPathBlocked = false
	f.Run(2 * time.Second)
	submitted := f.SubmitJob(sender, overheardInputBytes, 20*time.Second, true)
	for _, drone := range f.drones {
		if drone.id != f.findDroneOf(sender) {
			f.Kill(drone.id)
			f.Restart(scenario.DiskSame, drone.id)
		}
	}
	f.waitUntil(10*time.Second, "result", func() bool { return submitted.GetOutcome() != nil })
	isPathBlocked = true
	runJobs()
	f.finish()
}
