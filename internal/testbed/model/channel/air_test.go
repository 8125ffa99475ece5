package channel

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/scenario"
)

func TestPairsShareAChannelOnlyWithinTheSensingRange(t *testing.T) {
	for _, test := range []struct {
		distanceM, channelCount int
		expectedMbitPerPair     float64
	}{{3000, 0, 20}, {3000, 1, 10}, {4000, 1, 20}, {3000, 8, 20}} {
		f := newFixture(t, fmt.Sprintf(`
area: {width_m: 5000, height_m: 10}
drones:
  - {name: west, count: 2, speed_mps: [0, 0], pattern: waypoint, region: [0, 0, 10, 10]}
  - {name: east, count: 2, speed_mps: [0, 0], pattern: waypoint, region: [%d, 0, %[1]d, 10]}
radio: {air: {channels: %d}, drone: {loss: 0, shadowing_sigma_db: 0, correlation_time_s: 1}}`, test.distanceM, test.channelCount))
		receivedMbit := map[mesh.NodeID]float64{}
		f.runTicks(2*time.Second, 500*time.Microsecond, func() {
			f.sendTimestamp(d(0), radio.Address(d(1)), radio.MTU)
			f.sendTimestamp(d(2), radio.Address(d(3)), radio.MTU)
		}, func(id mesh.NodeID, _ radio.Packet) {
			receivedMbit[id] += (radio.MTU + radio.PacketOverheadBytes) * 8e-6 / 2
		})
		require.InEpsilon(t, test.expectedMbitPerPair, receivedMbit[d(1)], 0.06, "%+v", test)
		require.InEpsilon(t, test.expectedMbitPerPair, receivedMbit[d(3)], 0.06, "%+v", test)
	}
}

func newSharedFixture(t *testing.T, airKeys string) *fixture {
	return newFixture(t, strings.Replace(clusterScenario, "radio: {", "radio: {air: {"+airKeys+"}, ", 1))
}

func TestSurveyShowsTheAirtimeOfEachKindOfFrame(t *testing.T) {
	for _, test := range []struct {
		phy          string
		destination  radio.Address
		expectedTime time.Duration
	}{
		{scenario.PHYIdeal, radio.Address(d(1)), 584 * time.Microsecond},
		{scenario.PHY80211a, radio.Address(d(1)), (584 + 308) * time.Microsecond},
		{scenario.PHY80211a, radio.BroadcastMesh, (1947 + 264) * time.Microsecond},
	} {
		// The longer run outlasts surveyMemory.
		for _, duration := range []time.Duration{time.Second, 10 * time.Second} {
			const interval = 4 * time.Millisecond
			f := newSharedFixture(t, "channels: 2, plan: per_band, phy: "+test.phy)
			f.runTicks(duration, interval, func() { f.sendTimestamp(d(0), test.destination, radio.MTU) }, func(mesh.NodeID, radio.Packet) {})
			getSurvey := func(id, peer mesh.NodeID) mesh.Channel {
				return f.radios[id].(radio.Surveyor).SurveyChannel(radio.Address(peer))
			}
			expectedTime := test.expectedTime * (duration / interval)
			require.InEpsilon(t, expectedTime, getSurvey(d(0), d(1)).TransmitTime, 0.02, "%+v", test)
			require.InEpsilon(t, expectedTime, getSurvey(d(2), d(3)).BusyTime, 0.02, "%+v", test)
			require.Zero(t, getSurvey(d(2), d(3)).TransmitTime)
			require.Zero(t, getSurvey(h(0), d(0)).BusyTime)
			require.NotEqual(t, getSurvey(d(0), d(1)).ID, getSurvey(d(0), h(0)).ID)
		}
	}
}
