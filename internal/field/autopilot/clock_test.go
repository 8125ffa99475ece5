package autopilot

import (
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"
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
		require.InDelta(t, delay.Seconds(), f.GetPose().Delay.Seconds(), 0.05)
		require.Equal(t, delay < attitudeTimeout, f.GetPose().Attitude != nil)
		require.Equal(t, delay < attitudeTimeout, f.GetFault() == "")
	}
}
