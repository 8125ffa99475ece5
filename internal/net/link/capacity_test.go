package link

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

// linkSetting is the physics of a mesh link.
type linkSetting struct{ mbit, delayMS float64 }

// changeMeshLinks applies setting from now on, without notice to the nodes.
func (f *fixture) changeMeshLinks(setting linkSetting, duration time.Duration) {
	f.medium.Model.Inject(channel.Fault{Start: f.now, Event: scenario.Event{
		Kind: scenario.EventLinkChange, Links: scenario.LinksMesh, RateMbit: &setting.mbit, DelayMS: &setting.delayMS, ForS: scenario.Seconds(duration.Seconds()),
	}})
}

// getPayloadRate returns the bytes per second that a link of mbit carries at loss.
func getPayloadRate(mbit, loss float64) float64 { return mbit * 1e6 / 8 * payloadShare * (1 - loss) }

var linkSettings = []linkSetting{{1, 1}, {1, 100}, {4, 15}, {20, 2}, {20, 50}, {50, 1}, {50, 100}}

func TestLinkCostsOnlyItsPhysicsThreeSecondsAfterAChange(t *testing.T) {
	const loss, settlingTime, observation = 0.02, 3 * time.Second, 4 * time.Second
	const settlingRoundTrips = 20 // a rate can rise only once per round trip; this exceeds settlingTime at 100 ms of delay
	for _, before := range linkSettings {
		for _, after := range linkSettings {
			t.Run(fmt.Sprint(before, after), func(t *testing.T) {
				t.Parallel()
				f := newConnectedFixture(t, fixtureOptions{droneCount: 2, loss: loss, hasNoHints: true})
				sender, receiver := f.nodes[0], f.nodes[1]
				f.changeMeshLinks(before, settlingTime)
				sender.startUpload(d(1), 1<<30)
				f.run(settlingTime)
				f.changeMeshLinks(after, time.Minute)
				f.run(max(settlingTime, time.Duration(settlingRoundTrips*2.5*after.delayMS)*millisecond))

				clear(receiver.bulkBytes)
				breakCount, end := f.counters["link_breaks"], f.now+observation
				latencies := f.measureMessageLatency(d(0), d(1), func() bool { return f.now >= end })
				// The messages and their packets take 15 KB/s.
				rate, expectedRate := float64(receiver.bulkBytes[d(0)])/observation.Seconds()+15e3, getPayloadRate(after.mbit, loss)
				link := sender.GetNeighbor(d(1)).Describe(f.now)
				t.Logf("%v to %v: goodput %.2f, estimate %.2f, message median %v, round trip %v, %v", before, after, rate/expectedRate, link.BytesPerSecond/expectedRate, getPercentile(latencies, 0.5), link.RoundTrip, f.counters)
				assert.Greater(t, rate, 0.8*expectedRate)
				assert.InEpsilon(t, expectedRate, link.BytesPerSecond, 0.3)
				assert.Less(t, getPercentile(latencies, 0.5), time.Duration(1.5*after.delayMS+60/after.mbit+25)*millisecond)
				assert.Equal(t, breakCount, f.counters["link_breaks"])
			})
		}
	}
}

func TestLinkThatIsFasterThanItsHintIsTriedAndThenUsed(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2, limits: radio.Limits{MeshLinkMbit: 1, MeshTotalMbit: 1}})
	f.run(3 * time.Second)
	link := f.nodes[0].GetNeighbor(d(1)).Describe(f.now)
	require.Less(t, link.GetAirtime(imageBytes), 1500*millisecond)
	require.Less(t, f.measureUpload(d(0), d(1), imageBytes), 1500*millisecond)
	f.run(time.Second)
	require.Less(t, f.measureUpload(d(0), d(1), imageBytes), imageAirtime*3/2)
}

func TestIdleLinkFollowsAChangeOfDelay(t *testing.T) {
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	for _, delay := range []time.Duration{50 * millisecond, 2 * millisecond, 100 * millisecond} {
		f.changeMeshLinks(linkSetting{20, delay.Seconds() * 1000}, 4*time.Second)
		f.run(3 * time.Second)
		require.InDelta(t, 5*delay/2, f.nodes[0].GetNeighbor(d(1)).Describe(f.now).RoundTrip, float64(delay+10*millisecond))
		f.nodes[0].sendTo(d(1), mesh.ClassUrgent, []byte("text"))
		f.run(time.Second)
	}
	require.Len(t, f.nodes[1].received, 3)
	require.Zero(t, f.counters["link_breaks"]+f.counters["link_expiries"])
}

func TestUnknownRadioCapacityIsMeasuredAndShared(t *testing.T) {
	const uploadCount, observation = 8, 4 * time.Second
	for _, mbit := range []float64{2, 6, 18, 50, 120} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: uploadCount + 10, loss: 0.02, radioKeys: fmt.Sprint("rate_mbit: ", mbit), hasNoHints: true})
		drone := f.getNode(d(0))
		for index := range uploadCount {
			f.getNode(h(index)).startUpload(d(0), 1<<30)
		}
		f.run(3 * time.Second)
		clear(drone.bulkBytes)
		breakCount, end := f.counters["link_breaks"], f.now+observation
		latencies := f.measureMessageLatency(h(uploadCount), d(0), func() bool { return f.now >= end })
		rate, expectedRate := 20e3, getPayloadRate(mbit, 0.02)
		for _, byteCount := range drone.bulkBytes {
			rate += float64(byteCount) / observation.Seconds()
		}
		estimate := drone.GetNeighbor(h(0)).Describe(f.now).RadioBytesPerSecond
		t.Logf("%v Mbit/s: goodput %.2f, estimate %.2f, message median %v, %v", mbit, rate/expectedRate, estimate/expectedRate, getPercentile(latencies, 0.5), f.counters)
		assert.Greater(t, rate, 0.8*expectedRate)
		assert.InEpsilon(t, expectedRate, estimate, 0.3)
		assert.Less(t, getPercentile(latencies, 0.5), time.Duration(60/mbit+25)*millisecond)
		assert.Equal(t, breakCount, f.counters["link_breaks"])
	}
}

// A batch uploads to several drones at once, so no link is ever measured alone.
func TestUnknownRadioCapacityIsMeasuredByOverlappingUploads(t *testing.T) {
	const droneCount, observation = 4, 4 * time.Second
	for _, mbit := range []float64{6, 20, 40, 100} {
		radioKeys := fmt.Sprintf("rate_mbit: %v", mbit)
		f := newConnectedFixture(t, fixtureOptions{droneCount: droneCount, handheldCount: 1, radioKeys: radioKeys, deviceMbit: mbit, hasNoHints: true})
		handheld := f.getNode(h(0))
		measureRate := func(duration time.Duration) (rate float64) {
			for index := range droneCount {
				clear(f.getNode(d(index)).bulkBytes)
			}
			for end := f.now + duration; f.now < end; f.runTick() {
				for index := range droneCount {
					if !slices.ContainsFunc(handheld.uploads, func(u *upload) bool { return u.destination == d(index) }) {
						handheld.startUpload(d(index), 200_000)
					}
				}
			}
			for index := range droneCount {
				rate += float64(f.getNode(d(index)).bulkBytes[h(0)]) / duration.Seconds()
			}
			return rate
		}
		measureRate(4 * time.Second)
		share := measureRate(observation) / getPayloadRate(mbit, 0)
		t.Logf("%v Mbit/s: goodput %.2f, %v", mbit, share, f.counters)
		assert.Greater(t, share, 0.95, "%v Mbit/s", mbit)
	}
}

func TestNarrowRadioIsMeasuredBehindALongDelay(t *testing.T) {
	const uploadCount, mbit = 8, 3
	f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: uploadCount + 10, loss: 0.02, radioKeys: fmt.Sprint("delay_ms: 100, rate_mbit: ", mbit), hasNoHints: true})
	for end := f.now + 12*time.Second; f.now < end; f.runTick() {
		for index := range uploadCount {
			if n := f.getNode(h(index)); len(n.uploads) == 0 {
				n.startUpload(d(0), 60_000)
			}
		}
	}
	// The default hint is 17 times the rate, and the jitter hides all but the drops of the queue.
	require.Less(t, f.getNode(d(0)).GetNeighbors()[0].Describe(f.now).RadioBytesPerSecond, 5*getPayloadRate(mbit, 0.02))
}

func TestSmallRiseOfDelayCostsARadioNoCapacity(t *testing.T) {
	const uploadCount, mbit, observation = 8, 50, 2 * time.Second
	for _, delayMS := range []float64{8, 12, 15, 20, 30} {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: uploadCount, loss: 0.02})
		drone, expectedRate := f.getNode(d(0)), getPayloadRate(mbit, 0.02)
		for index := range uploadCount {
			f.getNode(h(index)).startUpload(d(0), 1<<30)
		}
		f.run(2 * time.Second)
		f.medium.Model.Inject(channel.Fault{Start: f.now, Event: scenario.Event{Kind: scenario.EventLinkChange, Links: scenario.LinksAccess, DelayMS: &delayMS, ForS: 60}})
		lowestEstimate := expectedRate
		for end := f.now + 3*time.Second; f.now < end; f.run(100 * millisecond) {
			lowestEstimate = min(lowestEstimate, drone.GetNeighbors()[0].Describe(f.now).RadioBytesPerSecond)
		}
		clear(drone.bulkBytes)
		f.run(observation)
		rate := 0.0
		for _, byteCount := range drone.bulkBytes {
			rate += float64(byteCount) / observation.Seconds()
		}
		t.Logf("%v ms: lowest estimate %.2f, goodput %.2f", delayMS, lowestEstimate/expectedRate, rate/expectedRate)
		assert.Greater(t, lowestEstimate, 0.7*expectedRate)
		assert.Greater(t, rate, 0.8*expectedRate)
	}
}

func TestOverflowingRadioDoesNotReturnToItsHint(t *testing.T) {
	const senderCount, mbit = 6, 2
	for seed := uint64(101); seed <= 124; seed++ {
		f := newConnectedFixture(t, fixtureOptions{droneCount: 1, handheldCount: senderCount, loss: 0.1, radioKeys: fmt.Sprint("rate_mbit: ", mbit), hasNoHints: true, seed: seed})
		for start := f.now; f.now < start+8*time.Second; f.run(20 * millisecond) {
			for index := range senderCount {
				for f.getNode(h(index)).sendTo(d(0), mesh.ClassMessage, make([]byte, 4000)) {
				}
			}
			if f.now > start+time.Second {
				capacityMbit := f.getNode(d(0)).interfaces[InterfaceAccess].getCapacity() * 8 / 1e6
				require.Less(t, capacityMbit, defaultAccessTotalMbit/2.0, "seed %d at %v", seed, f.now)
			}
		}
	}
}

func TestDelayOfOnlyTheAcknowledgementsEnlargesTheWindowOnlyIfItLasts(t *testing.T) {
	const ackDelay, observation = 200 * millisecond, 4 * time.Second
	f := newConnectedFixture(t, fixtureOptions{droneCount: 2})
	sender, receiver := f.nodes[0], f.nodes[1]
	sender.startUpload(d(1), 1<<30)
	f.run(time.Second)
	delayedPackets := map[time.Duration][]radio.Packet{}
	f.filter = func(destination mesh.NodeID, packet radio.Packet) bool {
		if destination == d(0) {
			packet.Data = bytes.Clone(packet.Data)
			delayedPackets[f.now+ackDelay] = append(delayedPackets[f.now+ackDelay], packet)
		}
		return destination != d(0)
	}
	runWithDelay := func(duration time.Duration) {
		for end := f.now + duration; f.now < end; f.runTick() {
			sender.injectPackets(delayedPackets[f.now]...)
		}
	}
	runWithDelay(2 * time.Second)
	assert.Less(t, sender.GetNeighbor(d(1)).roundTrip.getBase(), ackDelay/3)
	runWithDelay(10 * time.Second)
	clear(receiver.bulkBytes)
	runWithDelay(observation)
	assert.Greater(t, float64(receiver.bulkBytes[d(0)])/observation.Seconds(), 0.8*getPayloadRate(20, 0))
}

// A packet that waits in the socket for over half a timestamp period seems to have a negative delay.
func TestDelayedLinkRegainsItsRateAfterAPauseOfAnyLength(t *testing.T) {
	checkRateAfterPauses(t, *seed, 3000, 4200, 4400, 4600, 6000, 8000, 8300, 8400, 8500, 8600, 8800, 15000)
}

// These pauses make an acknowledgement seem early by less than the round trip.
func TestPauseOfAlmostOneTimestampPeriodLowersNoBaseline(t *testing.T) {
	for _, seed := range []uint64{6002, 6026, 6031} {
		checkRateAfterPauses(t, seed, 8300, 8400, 8500)
	}
}

func checkRateAfterPauses(t *testing.T, seed uint64, pausesMS ...time.Duration) {
	const settlingTime, observation = 5 * time.Second, 4 * time.Second
	for _, pauseMS := range pausesMS {
		for pausedIndex := range 2 {
			t.Run(fmt.Sprint(pauseMS*millisecond, d(pausedIndex)), func(t *testing.T) {
				t.Parallel()
				f := newConnectedFixture(t, fixtureOptions{droneCount: 2, radioKeys: "delay_ms: 100", seed: seed})
				sender, receiver := f.nodes[0], f.nodes[1]
				sender.startUpload(d(1), 1<<30)
				f.run(settlingTime)
				f.nodes[pausedIndex].isPaused = true
				f.run(pauseMS * millisecond)
				f.nodes[pausedIndex].isPaused = false
				f.run(settlingTime)
				clear(receiver.bulkBytes)
				f.run(observation)
				assert.Greater(t, float64(receiver.bulkBytes[d(0)])/observation.Seconds()/getPayloadRate(20, 0), 0.8)
			})
		}
	}
}
