package autopilot

import (
	"slices"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
)

type flightMode uint8

const (
	modeOther   flightMode = iota
	modeMission            // follows the stored mission
	modeReturn             // returns to launch, or lands
)

// HEARTBEAT.custom_mode is specific to the firmware. The ArduPilot values are the enumerations
// COPTER_MODE and PLANE_MODE of ardupilotmega.xml. The PX4 values are from px4_custom_mode.h: the
// main mode is in bits 16 to 23 and the submode in bits 24 to 31.
var (
	copterModes = map[uint32]flightMode{
		3: modeMission,                                               // AUTO
		6: modeReturn, 9: modeReturn, 21: modeReturn, 27: modeReturn, // RTL, LAND, SMART_RTL, AUTO_RTL
	}
	planeModes = map[uint32]flightMode{
		10: modeMission,                                                                // AUTO
		11: modeReturn, 20: modeReturn, 21: modeReturn, 25: modeReturn, 26: modeReturn, // RTL, QLAND, QRTL, LOITER_ALT_QLAND, AUTOLAND
	}
	px4AutoModes = map[uint32]flightMode{
		4: modeMission,                              // AUTO_MISSION
		5: modeReturn, 6: modeReturn, 9: modeReturn, // AUTO_RTL, AUTO_LAND, AUTO_PRECLAND
	}
)

const px4MainModeAuto = 4

// nonVehicleTypes must send MAV_AUTOPILOT_INVALID, but some send MAV_AUTOPILOT_GENERIC.
var nonVehicleTypes = []common.MAV_TYPE{
	common.MAV_TYPE_GCS, common.MAV_TYPE_ANTENNA_TRACKER, common.MAV_TYPE_ONBOARD_CONTROLLER, common.MAV_TYPE_GIMBAL, common.MAV_TYPE_ADSB,
	common.MAV_TYPE_CAMERA, common.MAV_TYPE_CHARGING_STATION, common.MAV_TYPE_FLARM, common.MAV_TYPE_SERVO, common.MAV_TYPE_ODID,
	common.MAV_TYPE_BATTERY, common.MAV_TYPE_PARACHUTE, common.MAV_TYPE_LOG, common.MAV_TYPE_OSD, common.MAV_TYPE_IMU, common.MAV_TYPE_GPS, common.MAV_TYPE_WINCH,
}

func isAutopilot(heartbeat *common.MessageHeartbeat) bool {
	return heartbeat.Autopilot != common.MAV_AUTOPILOT_INVALID && !slices.Contains(nonVehicleTypes, heartbeat.Type)
}

func decodeFlightMode(heartbeat *common.MessageHeartbeat) flightMode {
	mode, vehicleType := heartbeat.CustomMode, heartbeat.Type
	switch {
	case heartbeat.Autopilot == common.MAV_AUTOPILOT_PX4 && mode>>16&0xff == px4MainModeAuto:
		return px4AutoModes[mode>>24]
	case heartbeat.Autopilot != common.MAV_AUTOPILOT_ARDUPILOTMEGA:
		return modeOther
	case vehicleType == common.MAV_TYPE_FIXED_WING, vehicleType == common.MAV_TYPE_VTOL_GYRODYNE,
		vehicleType >= common.MAV_TYPE_VTOL_TAILSITTER_DUOROTOR && vehicleType <= common.MAV_TYPE_VTOL_RESERVED5:
		return planeModes[mode]
	case vehicleType == common.MAV_TYPE_GROUND_ROVER, vehicleType == common.MAV_TYPE_SURFACE_BOAT, vehicleType == common.MAV_TYPE_SUBMARINE:
		return modeOther
	}
	return copterModes[mode]
}
