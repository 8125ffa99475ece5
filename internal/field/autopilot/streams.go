package autopilot

import (
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"
)

// A missing or slow message is requested with MAV_CMD_SET_MESSAGE_INTERVAL, which ArduPilot and PX4 apply to one
// port until their next boot. ArduPlane would save a REQUEST_DATA_STREAM in its parameters, and PX4 ignores it.
const (
	heartbeatInterval = time.Second
	// streamTimeout is the silence after which a message is requested.
	streamTimeout = 2500 * time.Millisecond
	// A message is slow after minSlowCount consecutive intervals of slowFactor times the requested one. A faster one keeps its rate.
	minSlowCount, slowFactor = 3, 3
	// maxRequestDoublings bounds the backoff for a message that the autopilot does not send.
	maxRequestDoublings = 4
	streamFaultTimeout  = 15 * time.Second
	batteryStream       = 0
	attitudeStream      = 4
	gimbalStream        = 5
	fovStream           = 6
	secondGPSStream     = 7
)

var streamIntervals = [...]struct {
	message  message.Message
	interval time.Duration
}{
	batteryStream: {&common.MessageSysStatus{}, time.Second},
	{&common.MessageGlobalPositionInt{}, 250 * time.Millisecond},
	{&common.MessageGpsRawInt{}, time.Second},
	{&common.MessageMissionCurrent{}, time.Second},
	attitudeStream:  {&common.MessageAttitude{}, 100 * time.Millisecond},
	gimbalStream:    {&common.MessageGimbalDeviceAttitudeStatus{}, 100 * time.Millisecond},
	fovStream:       {&common.MessageCameraFovStatus{}, time.Second},
	secondGPSStream: {&common.MessageGps2Raw{}, time.Second},
}

// stream is the state of one entry of streamIntervals.
type stream struct {
	receiveTime, nextRequestTime time.Duration
	requestCount                 int // since the latest timely message
	slowCount                    int
	senderID                     byte
}

func (v *Vehicle) recordStream(componentID byte, messageID uint32) {
	for index, expected := range streamIntervals {
		s, now := &v.streams[index], v.clock.Now()
		switch {
		case expected.message.GetID() != messageID || now == s.receiveTime:
		case now-s.receiveTime < slowFactor*expected.interval || index == fovStream:
			*s = stream{receiveTime: now}
		default:
			s.receiveTime, s.slowCount, s.senderID = now, s.slowCount+1, componentID
		}
	}
}

func (v *Vehicle) needsStream(index int) bool {
	switch index {
	case attitudeStream:
		return v.needs.Attitude
	case gimbalStream:
		return v.needs.Gimbal
	case fovStream:
		return v.needs.FieldOfView
	case secondGPSStream:
		return v.lacksFirstFix()
	}
	return true
}

// takeStreamRequest returns the request for an entry of streamIntervals if one is due, or else nil.
func (v *Vehicle) takeStreamRequest(index int) *common.MessageCommandLong {
	s, expected, now, timeout := &v.streams[index], streamIntervals[index], v.clock.Now(), streamTimeout
	request := &common.MessageCommandLong{
		TargetSystem: v.systemID, TargetComponent: v.componentID, Command: common.MAV_CMD_SET_MESSAGE_INTERVAL,
		Param1: float32(expected.message.GetID()), Param2: float32(expected.interval.Microseconds()),
	}
	if index == fovStream { // a camera, which is any component, sends it only once for each request
		request.TargetComponent, request.Command, request.Param2, timeout = byte(common.MAV_COMP_ID_ALL), common.MAV_CMD_REQUEST_MESSAGE, 0, expected.interval
	}
	switch {
	case !v.needsStream(index) || now < s.nextRequestTime:
		return nil
	case now-s.receiveTime >= timeout:
	case s.slowCount >= minSlowCount:
		request.TargetComponent = s.senderID
	default:
		return nil
	}
	s.nextRequestTime, s.requestCount = now+timeout<<min(s.requestCount, maxRequestDoublings), s.requestCount+1
	return request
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
	for index := range streamIntervals {
		if request := v.takeStreamRequest(index); request != nil {
			due = append(due, request)
		}
	}
	request := v.takeMissionRequest()
	if request != nil {
		due = append(due, request)
	}
	return due
}
