package autopilot

import (
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestTelemetryThatStaysLateKeepsItsSendTime(t *testing.T) {
	var clock senderClock
	for sentAt := time.Second; sentAt < time.Hour; sentAt += 100 * time.Millisecond {
		delay := min(max(sentAt-10*time.Second, 0), 3*time.Second)
		require.InDelta(t, sentAt.Seconds(), clock.getSendTime(uint32(sentAt.Milliseconds()), sentAt+delay).Seconds(), 0.5)
	}
}

func TestRebootDuringAPauseAndAConstantTimestampAreNoLastingDelay(t *testing.T) {
	var rebooted, constant senderClock
	rebooted.getSendTime(10_000, 10*time.Second)
	for now := 70 * time.Second; now < 90*time.Second; now += time.Second {
		sendTimes := []time.Duration{rebooted.getSendTime(uint32(now.Milliseconds()-40_000), now), constant.getSendTime(1, now)}
		if now >= 80*time.Second {
			require.Equal(t, []time.Duration{now, now}, sendTimes)
		}
	}
}

func TestLateTelemetryGivesThePoseADelayAndThenAFault(t *testing.T) {
	f := newFixture(testOrigin)
	sentAt := time.Duration(0)
	for _, delay := range []time.Duration{0, time.Second, 3 * time.Second} {
		for range 200 {
			sentAt += 100 * time.Millisecond
			f.now = sentAt + delay
			timeBootMS := uint32((time.Hour + sentAt).Milliseconds())
			f.receiveMessages(makeCopterHeartbeat(5), &common.MessageSysStatus{BatteryRemaining: 90},
				&common.MessageGlobalPositionInt{TimeBootMs: timeBootMS}, &common.MessageAttitude{TimeBootMs: timeBootMS})
		}
		require.InDelta(t, (delay + maxUnmeasuredDelay).Seconds(), f.GetPose().Delay.Seconds(), 0.05)
		require.Equal(t, delay < attitudeTimeout, f.GetPose().Attitude != nil)
		require.Equal(t, delay < attitudeTimeout, f.GetFault() == "")
	}
}

// runTimeSyncLink runs an autopilot with a gimbal for two minutes. It answers TIMESYNC, and its messages arrive in order.
func runTimeSyncLink(getDelay, getClockLag func(now time.Duration) time.Duration) *fixture {
	type delivery struct {
		dueTime  time.Duration
		messages []message.Message
	}
	var queue []delivery
	f := newFixture(testOrigin)
	for ; f.now < 2*time.Minute; f.now += 100 * time.Millisecond {
		uptime := time.Hour + f.now - getClockLag(f.now)
		timeBootMS := uint32(uptime.Milliseconds())
		messages := []message.Message{
			makeCopterHeartbeat(5), &common.MessageSysStatus{BatteryRemaining: 90}, &common.MessageGlobalPositionInt{TimeBootMs: timeBootMS, Lat: 1, Lon: 1},
			&common.MessageAttitude{TimeBootMs: timeBootMS}, &common.MessageGimbalDeviceAttitudeStatus{TimeBootMs: timeBootMS, Q: [4]float32{1}},
			&common.MessageTimesync{Tc1: 1, Ts1: (f.now + time.Hour).Nanoseconds()}, // for a ground station
		}
		for _, sent := range f.TakeMessages() {
			if request, isRequest := sent.(*common.MessageTimesync); isRequest {
				messages = append(messages, &common.MessageTimesync{Tc1: uptime.Nanoseconds(), Ts1: request.Ts1})
			}
		}
		for queue = append(queue, delivery{f.now + getDelay(f.now), messages}); len(queue) > 0 && queue[0].dueTime <= f.now; queue = queue[1:] {
			f.receiveMessages(queue[0].messages...)
		}
	}
	return f
}

func TestRoundTripBoundsADelayThatExistsFromTheStart(t *testing.T) {
	f := runTimeSyncLink(func(time.Duration) time.Duration { return 3 * time.Second }, func(time.Duration) time.Duration { return 0 })
	require.Equal(t, 3*time.Second, f.GetPose().Delay)
}

func TestRoundTripTellsASlewedClockFromAGrowingDelay(t *testing.T) {
	getZero := func(time.Duration) time.Duration { return 0 }
	getRamp := func(now time.Duration) time.Duration { return min(max(now-10*time.Second, 0)/12, 6*time.Second) }
	slewed := runTimeSyncLink(getZero, getRamp)
	require.True(t, slewed.GetFix().Valid)
	require.NotNil(t, slewed.GetPose().Attitude)
	require.NotNil(t, slewed.GetPose().Gimbal)
	require.Less(t, slewed.GetPose().Delay, maxTimelyDelay)
	require.Empty(t, slewed.GetFault())

	delayed := runTimeSyncLink(getRamp, getZero)
	require.False(t, delayed.GetFix().Valid)
	require.GreaterOrEqual(t, delayed.GetPose().Delay, 6*time.Second)
	require.Contains(t, delayed.GetFault(), "late")
}

func TestGimbalWithASlowClockKeepsItsDirectionOrRaisesAFault(t *testing.T) {
	for percent, hasDirection := range map[time.Duration]bool{99: true, 97: true, 90: false} {
		f := newFixture(testOrigin)
		f.RequestPose(PoseNeeds{Attitude: true, Gimbal: true})
		for ; f.now < 10*time.Minute; f.now += 100 * time.Millisecond {
			uptime := time.Hour + f.now
			timeBootMS := uint32(uptime.Milliseconds())
			f.receiveMessages(makeCopterHeartbeat(5), &common.MessageSysStatus{BatteryRemaining: 90},
				&common.MessageGlobalPositionInt{TimeBootMs: timeBootMS}, &common.MessageAttitude{TimeBootMs: timeBootMS},
				&common.MessageGimbalDeviceAttitudeStatus{TimeBootMs: uint32((uptime * percent / 100).Milliseconds()), Q: [4]float32{1}})
		}
		require.Equal(t, hasDirection, f.GetPose().Gimbal != nil, "at %d%%", percent)
		require.Equal(t, hasDirection, f.GetFault() == "", "at %d%%", percent)
	}
}

func TestDelayThatOnlyTheRoundTripShowsRemovesTheDirectionAndThenThePosition(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 3 * time.Second, 6 * time.Second} {
		f := runTimeSyncLink(func(time.Duration) time.Duration { return delay }, func(time.Duration) time.Duration { return 0 })
		require.Equal(t, delay < attitudeTimeout, f.GetPose().Attitude != nil, delay)
		require.Equal(t, delay < attitudeTimeout, f.GetPose().Gimbal != nil, delay)
		require.Equal(t, delay < attitudeTimeout, f.GetFault() == "", delay)
		require.Equal(t, delay < staleTimeout, f.GetFix().Valid, delay)
	}
}

// runReceiveOnlyLink runs an autopilot that answers no TIMESYNC for five minutes. Its gimbal's clock runs at gimbalRate.
func runReceiveOnlyLink(gimbalRate float64, getDelay func(sentAt time.Duration) time.Duration) *fixture {
	f := newFixture(testOrigin)
	f.RequestPose(PoseNeeds{Attitude: true, Gimbal: true})
	for sentAt := time.Duration(0); sentAt < 5*time.Minute; sentAt += 100 * time.Millisecond {
		f.now = max(f.now, sentAt+getDelay(sentAt))
		timeBootMS := uint32((time.Hour + sentAt).Milliseconds())
		f.receiveMessages(makeCopterHeartbeat(5), &common.MessageSysStatus{BatteryRemaining: 90},
			&common.MessageGimbalDeviceAttitudeStatus{TimeBootMs: uint32(float64(timeBootMS) * gimbalRate), Q: [4]float32{1}},
			&common.MessageGlobalPositionInt{TimeBootMs: timeBootMS}, &common.MessageAttitude{TimeBootMs: timeBootMS})
	}
	return f
}

func TestSlowGimbalHasItsDirectionOnlyAfterACongestion(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 3 * time.Second} {
		for _, end := range []time.Duration{20 * time.Second, 4 * time.Minute, time.Hour} {
			f := runReceiveOnlyLink(0.975, func(sentAt time.Duration) time.Duration {
				if sentAt < 5*time.Second || sentAt > end {
					return 0
				}
				return delay
			})
			hasDirection := delay < attitudeTimeout || end < time.Hour
			require.Equal(t, hasDirection, f.GetPose().Gimbal != nil, "%v until %v", delay, end)
			require.Equal(t, hasDirection, f.GetFault() == "", "%v until %v", delay, end)
		}
	}
}

func TestDelayWithoutTimeSyncIsCoveredAndMarked(t *testing.T) {
	f := runReceiveOnlyLink(1, func(time.Duration) time.Duration { return 3 * time.Second })
	require.True(t, f.GetPose().Gimbal == nil || f.GetPose().Delay >= 3*time.Second)
	require.True(t, f.GetPose().IsDelayUnmeasured)
}

func TestKnownIssueSlowGimbalStaysLateAfterItsOwnDelay(t *testing.T) {
	knownissue.Expect(t, "while only a gimbal's messages are late, nothing tells the drift of its clock from a growing delay")
	clock := senderClock{driftDivisor: gimbalDriftDivisor}
	for sentAt := time.Duration(0); sentAt < 2*time.Minute; sentAt += time.Second {
		now := sentAt
		if sentAt > 5*time.Second && sentAt < 20*time.Second {
			now += 400 * time.Millisecond
		}
		clock.getSendTime(uint32((time.Hour + sentAt*975/1000).Milliseconds()), now)
	}
	require.Less(t, clock.getDelay(), attitudeTimeout)
}

func TestExtrapolationErrorCoversBrakingWithoutPositionMessages(t *testing.T) {
	getZero := func(time.Duration) time.Duration { return 0 }
	f := runTimeSyncLink(getZero, getZero)
	require.Zero(t, f.GetPose().ExtrapolationErrorM)
	f.now += 4 * time.Second
	require.True(t, f.GetFix().Valid)
	require.Greater(t, f.GetPose().ExtrapolationErrorM, 60.0, "a vehicle at 15 m/s that stops at once is this far from its extrapolation")
}
