package autopilot

import (
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

// linkPhase describes 30 s of the link to an autopilot. The downlink carries the telemetry.
type linkPhase struct {
	uplinkDelay, downlinkDelay time.Duration
	dropsRequests, hasReboot   bool
	// clockGain is how much the autopilot's clock gains in each tick of 100 ms.
	clockGain time.Duration
}

func runLinkPhases(phases ...linkPhase) *fixture {
	const tickInterval = 100 * time.Millisecond
	type delivery struct {
		dueTime  time.Duration
		messages []message.Message
	}
	var uplink, downlink []delivery
	f, uptime := newFixture(testOrigin), time.Hour
	for _, phase := range phases {
		if phase.hasReboot {
			uptime = time.Second
		}
		for end := f.now + 30*time.Second; f.now < end; f.now += tickInterval {
			uptime += tickInterval + phase.clockGain
			timeBootMS := uint32(uptime.Milliseconds())
			messages := []message.Message{
				makeCopterHeartbeat(5), &common.MessageSysStatus{BatteryRemaining: 90},
				&common.MessageGlobalPositionInt{TimeBootMs: timeBootMS, Lat: 1, Lon: 1}, &common.MessageAttitude{TimeBootMs: timeBootMS},
			}
			for uplink = append(uplink, delivery{f.now + phase.uplinkDelay, f.TakeMessages()}); len(uplink) > 0 && uplink[0].dueTime <= f.now; uplink = uplink[1:] {
				for _, sent := range uplink[0].messages {
					if request, isRequest := sent.(*common.MessageTimesync); isRequest && !phase.dropsRequests {
						messages = append(messages, &common.MessageTimesync{Tc1: uptime.Nanoseconds(), Ts1: request.Ts1})
					}
				}
			}
			for downlink = append(downlink, delivery{f.now + phase.downlinkDelay, messages}); len(downlink) > 0 && downlink[0].dueTime <= f.now; downlink = downlink[1:] {
				f.receiveMessages(downlink[0].messages...)
			}
		}
	}
	return f
}

func TestSlowRoundTripKeepsThePoseOfTimelyTelemetry(t *testing.T) {
	late, unanswered := linkPhase{downlinkDelay: 6 * time.Second}, linkPhase{dropsRequests: true}
	symmetric := linkPhase{uplinkDelay: 800 * time.Millisecond, downlinkDelay: 800 * time.Millisecond}
	for name, test := range map[string]struct {
		phases        []linkPhase
		expectedDelay time.Duration
	}{
		"no response after a congestion":     {[]linkPhase{{}, late, unanswered}, 0},
		"no response after an initial delay": {[]linkPhase{late, unanswered}, 0},
		"no response after a reboot":         {[]linkPhase{late, unanswered, {dropsRequests: true, hasReboot: true}}, 0},
		"symmetric congestion":               {[]linkPhase{{}, symmetric}, 1600 * time.Millisecond},
		"symmetric initial delay":            {[]linkPhase{symmetric}, 1600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			f := runLinkPhases(test.phases...)
			require.True(t, f.GetFix().Valid)
			require.NotNil(t, f.GetPose().Attitude)
			require.Empty(t, f.GetFault())
			require.GreaterOrEqual(t, f.GetPose().Delay, test.expectedDelay)
			require.Less(t, f.GetPose().Delay, test.expectedDelay+maxTimelyDelay)
		})
	}
}

func TestPoseCoversAnInitialDelayForAsLongAsItLasts(t *testing.T) {
	const delay = 4 * time.Second
	for _, phase := range []linkPhase{{dropsRequests: true}, {hasReboot: true}, {dropsRequests: true, hasReboot: true}, {clockGain: 8 * time.Millisecond}, {clockGain: -8 * time.Millisecond}} {
		phase.downlinkDelay = delay
		f := runLinkPhases(linkPhase{downlinkDelay: delay}, phase)
		require.InDelta(t, delay.Seconds(), f.GetPose().Delay.Seconds(), 0.2, "%+v", phase)
		require.Nil(t, f.GetPose().Attitude, "%+v", phase)
	}
}

func TestTimelyRoundTripsBeforeARebootHideNoLaterDelay(t *testing.T) {
	f := runLinkPhases(linkPhase{}, linkPhase{downlinkDelay: 4 * time.Second, hasReboot: true})
	require.Equal(t, 4*time.Second, f.GetPose().Delay)
}

func TestClockSlewDuringACongestionHidesNoDelay(t *testing.T) {
	const delay = 4 * time.Second
	slewed := linkPhase{downlinkDelay: delay, clockGain: delay / 600}
	f := runLinkPhases(linkPhase{}, slewed, slewed, linkPhase{downlinkDelay: delay})
	require.InDelta(t, delay.Seconds(), f.GetPose().Delay.Seconds(), 0.2)
	require.Nil(t, f.GetPose().Attitude)
	require.NotEmpty(t, f.GetFault())
}

func TestKnownIssueCongestedUplinkWidensTheUncertainty(t *testing.T) {
	knownissue.Expect(t, "a congestion in both directions counts with its whole round trip")
	const delay = 800 * time.Millisecond
	f := runLinkPhases(linkPhase{}, linkPhase{uplinkDelay: delay, downlinkDelay: delay})
	require.Less(t, f.GetPose().Delay, delay+maxTimelyDelay)
}

func TestKnownIssueCongestedUplinkRemovesPositions(t *testing.T) {
	knownissue.Expect(t, "a slow uplink gives the same timestamps as a slow downlink after a clock slew")
	f := runLinkPhases(linkPhase{}, linkPhase{uplinkDelay: 6 * time.Second})
	require.True(t, f.GetFix().Valid)
	require.NotNil(t, f.GetPose().Attitude)
	require.Empty(t, f.GetFault())
	require.Less(t, f.GetPose().Delay, maxTimelyDelay)
}

func TestKnownIssueInitialUplinkDelayRemovesPositions(t *testing.T) {
	knownissue.Expect(t, "if no round trip has been fast, nothing shows which direction of the link is slow")
	require.True(t, runLinkPhases(linkPhase{uplinkDelay: 6 * time.Second}).GetFix().Valid)
}
