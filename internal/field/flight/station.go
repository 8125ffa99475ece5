package flight

import (
	"encoding/json"
	"math"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// An aircraft flies out levelSpacingM below the stations, and home as far below that, so that it passes under those that hover.
const levelSpacingM = 20

// maxLegM is below 900 m, the default of MIS_DIST_WPS, beyond which PX4 rejects a mission in the releases that have that parameter.
const maxLegM = 850

// Autopilots holds the firmwares for which a StationFlight can be written, by name.
var Autopilots = map[string]common.MAV_AUTOPILOT{"ardupilot": common.MAV_AUTOPILOT_ARDUPILOTMEGA, "px4": common.MAV_AUTOPILOT_PX4}

// StationFlight is the flight of a multirotor that hovers at Station for HoldTime, and then returns to Home.
type StationFlight struct {
	Autopilot     common.MAV_AUTOPILOT
	Home, Station geo.Origin
	// HeightM is relative to Home.
	HeightM, SpeedMPS float64
	HoldTime          time.Duration
}

// EncodePlan returns the flight as a .plan file of QGroundControl.
func (f StationFlight) EncodePlan() ([]byte, error) {
	type object = map[string]any
	const relativeAltitudeMode, groundSpeed, unchanged = 1, 1, -1
	var items []object
	addCommand := func(command common.MAV_CMD, parameters ...any) object {
		items = append(items, object{
			"type": "SimpleItem", "autoContinue": true, "doJumpId": len(items) + 1, "command": int(command), "frame": int(common.MAV_FRAME_MISSION), "params": parameters,
		})
		return items[len(items)-1]
	}
	addDestination := func(command common.MAV_CMD, holdS float64, at geo.Origin, heightM float64) {
		var heading any // null becomes NaN, which keeps the heading
		if command == common.MAV_CMD_NAV_LOITER_TIME && f.Autopilot == common.MAV_AUTOPILOT_ARDUPILOTMEGA {
			heading = 0 // ArduPilot has another parameter there, and rejects NaN
		}
		item := addCommand(command, holdS, 0, 0, heading, at.Latitude, at.Longitude, heightM)
		item["frame"], item["Altitude"], item["AltitudeMode"], item["AMSLAltAboveTerrain"] = int(common.MAV_FRAME_GLOBAL_RELATIVE_ALT), heightM, relativeAltitudeMode, nil
	}
	addWaypoints := func(from, to geo.Origin, heightM float64) {
		offset := from.Project(to.Latitude, to.Longitude)
		legCount := math.Ceil(offset.Length() / maxLegM)
		for leg := 1.0; leg < legCount; leg++ {
			latitude, longitude := from.Unproject(offset.Scale(leg / legCount))
			addDestination(common.MAV_CMD_NAV_WAYPOINT, 0, geo.Origin{Latitude: latitude, Longitude: longitude}, heightM)
		}
		addDestination(common.MAV_CMD_NAV_WAYPOINT, 0, to, heightM)
	}
	addDestination(common.MAV_CMD_NAV_TAKEOFF, 0, f.Home, f.HeightM-levelSpacingM)
	addCommand(common.MAV_CMD_DO_CHANGE_SPEED, groundSpeed, f.SpeedMPS, unchanged, 0, 0, 0, 0)
	addWaypoints(f.Home, f.Station, f.HeightM-levelSpacingM)
	addDestination(common.MAV_CMD_NAV_LOITER_TIME, math.Floor(f.HoldTime.Seconds()), f.Station, f.HeightM)
	addDestination(common.MAV_CMD_NAV_WAYPOINT, 0, f.Station, f.HeightM-2*levelSpacingM)
	addWaypoints(f.Station, f.Home, f.HeightM-2*levelSpacingM) // a return to launch would ignore SpeedMPS
	addCommand(common.MAV_CMD_NAV_RETURN_TO_LAUNCH, 0, 0, 0, 0, 0, 0, 0)
	return json.MarshalIndent(object{
		"fileType": "Plan", "version": 1, "groundStation": "swarmnet",
		"geoFence":    object{"version": 2, "circles": []any{}, "polygons": []any{}},
		"rallyPoints": object{"version": 2, "points": []any{}},
		"mission": object{
			"version": 2, "firmwareType": int(f.Autopilot), "vehicleType": int(common.MAV_TYPE_QUADROTOR), "globalPlanAltitudeMode": relativeAltitudeMode,
			"cruiseSpeed": f.SpeedMPS, "hoverSpeed": f.SpeedMPS, "plannedHomePosition": []float64{f.Home.Latitude, f.Home.Longitude, 0}, "items": items,
		},
	}, "", "  ")
}
