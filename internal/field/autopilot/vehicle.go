// Package autopilot reads a drone's position, battery and mission from its autopilot over MAVLink.
// It sends nothing that affects the flight or that the autopilot saves.
package autopilot

import (
	"cmp"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// staleTimeout is the age at which a position or a heartbeat no longer counts.
	staleTimeout = 5 * time.Second
	// lowBatteryDelay is how long the battery must read low, so that one voltage sag starts no hand-over.
	lowBatteryDelay = 3 * time.Second
	// batteryHysteresisPercent is how far above the threshold a low battery must read to count as replaced.
	batteryHysteresisPercent = 10
	// cruiseSpeedWeight is the weight of one position report in the cruise speed.
	cruiseSpeedWeight = 0.05
	minCruiseSpeed    = 2.0 // metres per second
)

// Config describes the vehicle that carries the drone's computer.
type Config struct {
	Origin geo.Origin
	// SystemID is the vehicle's MAVLink system ID. Zero selects the only autopilot that is heard.
	SystemID byte
	// ComponentID is this computer's ID within the vehicle. Zero selects MAV_COMP_ID_ONBOARD_COMPUTER.
	ComponentID byte
	// LowBatteryPercent is the charge at or below which the battery is low.
	LowBatteryPercent int
	// IsGroundTest keeps a vehicle that has not been armed from handing over.
	IsGroundTest bool
}

// Vehicle is the state of the drone's own autopilot. It implements geo.Navigator. It performs no I/O,
// and all its methods run on the event loop.
type Vehicle struct {
	clock      mesh.Clock
	config     Config
	startTime  time.Duration
	filedItems []missionItem
	// heartbeatTimes holds the latest heartbeat of each autopilot, by system ID.
	heartbeatTimes map[byte]time.Duration
	// establishedID is the first autopilot that was the only one for establishmentTime, or zero.
	establishedID byte
	isRival       [256]bool // by system ID
	// connectionProblem says why no heartbeat may be arriving.
	connectionProblem string
	needs             PoseNeeds

	telemetry
}

// telemetry is what one autopilot has reported. It is discarded when another one is selected.
type telemetry struct {
	systemID, componentID byte          // zero while none is selected
	selectionTime         time.Duration // of its first heartbeat
	heartbeatTime         time.Duration
	nextHeartbeatTime     time.Duration // of this computer
	mode                  flightMode
	isArmed               bool
	// hasLanded is set from a disarming until the next arming.
	hasLanded bool
	streams   [len(streamIntervals)]stream
	timeSync  timeSync

	fix         geo.Fix
	fixTime     time.Duration
	fixClock    senderClock
	receivers   [2]receiver
	cruiseSpeed float64

	batteryPercent int // -1 if unknown
	isBatteryLow   bool
	lowBatteryTime time.Duration // when isBatteryLow was set

	mission missionState
	pose    poseState
}

// NewVehicle returns a vehicle whose autopilot has not been heard yet.
func NewVehicle(clock mesh.Clock, config Config) *Vehicle {
	config.ComponentID = cmp.Or(config.ComponentID, byte(common.MAV_COMP_ID_ONBOARD_COMPUTER))
	return &Vehicle{clock: clock, config: config, startTime: clock.Now(), heartbeatTimes: map[byte]time.Duration{}}
}

// HandleMessage processes one message, and reports whether it came from the vehicle's autopilot. Those of
// ground stations and other vehicles are ignored.
func (v *Vehicle) HandleMessage(systemID, componentID byte, received message.Message) bool {
	if heartbeat, ok := received.(*common.MessageHeartbeat); ok && systemID != 0 && isAutopilot(heartbeat) {
		v.selectAutopilot(systemID, componentID)
	}
	if v.systemID == 0 || systemID != v.systemID {
		return false
	}
	v.handlePayloadMessage(componentID, received)
	if componentID != v.componentID {
		return false
	}
	v.recordStream(componentID, received.GetID())
	switch m := received.(type) {
	case *common.MessageHeartbeat:
		v.heartbeatTime, v.mode = v.clock.Now(), decodeFlightMode(m)
		isArmed := m.BaseMode&common.MAV_MODE_FLAG_SAFETY_ARMED != 0
		v.isArmed, v.hasLanded = isArmed, !isArmed && (v.isArmed || v.hasLanded)
	case *common.MessageGpsRawInt:
		v.receivers[0] = newReceiver(v.clock.Now(), m.FixType, m.HAcc)
	case *common.MessageGps2Raw:
		v.receivers[1] = newReceiver(v.clock.Now(), m.FixType, m.HAcc)
	case *common.MessageGlobalPositionInt:
		v.handlePosition(m)
	case *common.MessageAttitude:
		v.pose.attitude = m
		v.pose.attitudeClock.getSendTime(m.TimeBootMs, v.clock.Now())
		v.pose.attitudeClock.applySyncPoint(v.timeSync.latest)
	case *common.MessageTimesync:
		v.timeSync.handleResponse(m, v.clock.Now())
	case *common.MessageSysStatus:
		v.handleBattery(int(m.BatteryRemaining))
	default:
		v.handleMissionMessage(received)
	}
	return true
}

// projectCoordinate converts degrees to the local frame. An autopilot reports 0, 0 for "none".
func (v *Vehicle) projectCoordinate(latitude, longitude float64) (geo.Point, bool) {
	return v.config.Origin.Project(latitude, longitude), geo.IsPosition(latitude, longitude)
}

func (v *Vehicle) handlePosition(m *common.MessageGlobalPositionInt) {
	position, isValid := v.projectCoordinate(float64(m.Lat)/1e7, float64(m.Lon)/1e7)
	// MAVLink's X points north and its Y east, in cm/s.
	v.fix = geo.Fix{Valid: isValid, Position: position, Velocity: geo.Point{X: float64(m.Vy) / 100, Y: float64(m.Vx) / 100}}
	if time.Duration(m.TimeBootMs)*time.Millisecond < v.fixClock.uptime { // a reboot voids the offset bounds, so their result is kept
		v.timeSync.roundTripTimes[0] = min(v.timeSync.roundTripTimes[0], v.getLinkDelay())
	}
	v.fixTime, v.pose.heightM = v.fixClock.getSendTime(m.TimeBootMs, v.clock.Now()), float64(m.RelativeAlt)/1000
	correction := v.fixClock.applySyncPoint(v.timeSync.latest)
	v.fixTime += correction
	v.timeSync.updateOffsetBounds(&v.fixClock)
	for id, gimbal := range v.pose.gimbals { // a slew of this computer's clock shifts every offset alike
		gimbal.clock.offset += min(correction, gimbal.clock.getDelay())
		v.pose.gimbals[id] = gimbal
	}
	if speed := v.fix.Velocity.Length(); speed >= minCruiseSpeed && v.cruiseSpeed == 0 {
		v.cruiseSpeed = speed
	} else if speed >= minCruiseSpeed {
		v.cruiseSpeed += (speed - v.cruiseSpeed) * cruiseSpeedWeight
	}
}

func (v *Vehicle) handleBattery(percent int) {
	v.batteryPercent = percent
	switch {
	case percent < 0: // no estimate
	case percent <= v.config.LowBatteryPercent && !v.isBatteryLow:
		v.isBatteryLow, v.lowBatteryTime = true, v.clock.Now()
	case percent > v.config.LowBatteryPercent+batteryHysteresisPercent, percent > v.config.LowBatteryPercent && !v.hasLowBattery():
		v.isBatteryLow = false
	}
}

func (v *Vehicle) hasLowBattery() bool {
	return v.isBatteryLow && v.clock.Now()-v.lowBatteryTime >= lowBatteryDelay
}

// IsConnected reports whether the autopilot's heartbeat is current.
func (v *Vehicle) IsConnected() bool {
	return v.systemID != 0 && v.clock.Now()-v.heartbeatTime < staleTimeout
}

// GetBatteryPercent returns the remaining charge, or -1 if the autopilot is silent or does not estimate it.
func (v *Vehicle) GetBatteryPercent() int {
	if !v.IsConnected() {
		return -1
	}
	return v.batteryPercent
}

// GetFix implements geo.Navigator. It extrapolates the latest report to the present.
func (v *Vehicle) GetFix() geo.Fix {
	age := v.clock.Now() - v.fixTime
	if !v.fix.Valid || v.lacksFirstFix() && !v.hasSecondFix() || v.fixClock.getMaxAge(v.clock.Now(), v.getLinkDelay()) >= staleTimeout {
		return geo.Fix{}
	}
	return geo.Fix{Valid: true, Position: v.fix.Position.Add(v.fix.Velocity.Scale(age.Seconds())), Velocity: v.fix.Velocity}
}

// GetHandOverReason returns why the drone is about to leave the swarm, or "" if it is not.
func (v *Vehicle) GetHandOverReason() string {
	switch {
	case v.hasLowBattery():
		return "low battery"
	case v.mode == modeReturn:
		return "return or landing mode"
	case v.mode == modeMission && v.isReturning():
		return "return or landing item of the mission"
	case v.hasLanded:
		return "landed and disarmed"
	case v.IsConnected() && !v.isArmed && !v.config.IsGroundTest: // a silent autopilot may have been armed since
		return "not yet armed"
	}
	return ""
}
