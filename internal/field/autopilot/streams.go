package autopilot

import (
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
)

// A missing message is requested with MAV_CMD_SET_MESSAGE_INTERVAL, which ArduPilot and PX4 apply to one
// port until their next boot. ArduPlane would save a REQUEST_DATA_STREAM in its parameters, and PX4 ignores it.
const (
	heartbeatInterval = time.Second
	// streamTimeout is the silence after which a message is requested, so one that already arrives keeps its rate.
	streamTimeout = 2500 * time.Millisecond
	// maxRequestDoublings bounds the backoff for a message that the autopilot does not send.
	maxRequestDoublings = 4
	streamFaultTimeout  = 15 * time.Second
	batteryStream       = 0
	attitudeStream      = 4
	gimbalStream        = 5
)

var streamIntervals = [...]struct {
	message  message.Message
	interval time.Duration
}{
	batteryStream: {&common.MessageSysStatus{}, time.Second},
	{&common.MessageGlobalPositionInt{}, 250 * time.Millisecond},
	{&common.MessageGpsRawInt{}, time.Second},
	{&common.MessageMissionCurrent{}, time.Second},
	attitudeStream: {&common.MessageAttitude{}, 100 * time.Millisecond},
	gimbalStream:   {&common.MessageGimbalDeviceAttitudeStatus{}, 100 * time.Millisecond},
}

// stream is the state of one entry of streamIntervals.
type stream struct {
	receiveTime, nextRequestTime time.Duration
	requestCount                 int // since receiveTime
}

func (v *Vehicle) recordStream(messageID uint32) {
	for index, expected := range streamIntervals {
		if expected.message.GetID() == messageID {
			v.streams[index] = stream{receiveTime: v.clock.Now()}
		}
	}
}

// takeHeartbeat returns this computer's heartbeat if it is due.
func (v *Vehicle) takeHeartbeat() []message.Message {
	now := v.clock.Now()
	if now < v.nextHeartbeatTime {
		return nil
	}
	v.nextHeartbeatTime = now + heartbeatInterval - pollInterval/2
	return []message.Message{&common.MessageHeartbeat{
		Type: common.MAV_TYPE_ONBOARD_CONTROLLER, Autopilot: common.MAV_AUTOPILOT_INVALID,
		SystemStatus: common.MAV_STATE_ACTIVE, MavlinkVersion: uint8(common.Dialect.Version),
	}}
}

// TakeMessages returns the messages that are due, to be sent under the vehicle's system ID.
func (v *Vehicle) TakeMessages() (due []message.Message) {
	now := v.clock.Now()
	if !v.IsConnected() || v.config.SystemID == 0 && v.heartbeatTime-v.selectionTime < confirmationTime {
		return nil
	}
	if due = v.takeHeartbeat(); due != nil {
		due = append(due, v.timeSync.createRequest(now))
	}
	for index, expected := range streamIntervals {
		if index == attitudeStream && !v.needsAttitude || index == gimbalStream && !v.needsGimbal {
			continue
		}
		if s := &v.streams[index]; now-s.receiveTime >= streamTimeout && now >= s.nextRequestTime {
			s.nextRequestTime, s.requestCount = now+streamTimeout<<min(s.requestCount, maxRequestDoublings), s.requestCount+1
			due = append(due, &common.MessageCommandLong{
				TargetSystem: v.systemID, TargetComponent: v.componentID, Command: common.MAV_CMD_SET_MESSAGE_INTERVAL,
				Param1: float32(expected.message.GetID()), Param2: float32(expected.interval.Microseconds()),
			})
		}
	}
	request := v.takeMissionRequest()
	if request != nil {
		due = append(due, request)
	}
	return due
}
