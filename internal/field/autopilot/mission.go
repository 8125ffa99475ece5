package autopilot

import (
	"slices"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/bluenviron/gomavlib/v3/pkg/message"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/flight"
)

const (
	// missionRefreshInterval is the period of downloads for an autopilot that reports no mission ID.
	missionRefreshInterval = time.Minute
	requestTimeout         = 1500 * time.Millisecond
	// maxRequestCount is how often one item is requested before the download is abandoned.
	maxRequestCount = 5
	// maxPlanSteps bounds the items that AppendPlan visits, because jumps can form a cycle.
	maxPlanSteps = 64
)

// The navigation commands of ardupilotmega.xml that lie above MAV_CMD_NAV_LAST.
const (
	commandScriptTime   common.MAV_CMD = 42702
	commandAttitudeTime common.MAV_CMD = 42703
)

type missionItem struct {
	isKnown, isFresh bool // isFresh: received during the latest download
	command          common.MAV_CMD
	parameters       [2]float32
	position         geo.Point
	hasPosition      bool
}

// missionState is the stored mission and its download (https://mavlink.io/en/services/mission.html).
// Items that the autopilot sends to a ground station are used too.
type missionState struct {
	items   []missionItem
	current int
	// id and total are the autopilot's description of its mission; a change starts a download.
	id    uint32
	total uint16

	isDownloading bool
	nextIndex     int // no earlier item is missing
	requestCount  int
	requestTime   time.Duration // of the next request
	refreshTime   time.Duration
}

func (v *Vehicle) handleMissionMessage(received message.Message) {
	s := &v.mission
	switch m := received.(type) {
	case *common.MessageMissionCurrent:
		s.current = int(m.Seq)
		if m.MissionId != s.id || m.Total != s.total {
			*s = missionState{current: s.current, id: m.MissionId, total: m.Total}
		}
	case *common.MessageMissionCount:
		if m.MissionType != common.MAV_MISSION_TYPE_MISSION {
			return
		}
		if s.items == nil || len(s.items) != int(m.Count) {
			s.items = make([]missionItem, m.Count)
		}
		for index := range s.items {
			s.items[index].isFresh = false
		}
		s.nextIndex, s.requestCount, s.requestTime = 0, 0, 0
		// PX4 warns the pilot of every request or acknowledgement that is not from the transfer's partner.
		isOwnComponent := m.TargetComponent == v.config.ComponentID || m.TargetComponent == 0
		s.isDownloading = m.TargetSystem == v.systemID && isOwnComponent || m.TargetSystem == 0
		if !s.isDownloading {
			s.refreshTime = v.clock.Now() + missionRefreshInterval
		}
	case *common.MessageMissionItemInt:
		v.storeItem(m.MissionType, m.Seq, m.Frame, float64(m.X)/1e7, float64(m.Y)/1e7, missionItem{command: m.Command, parameters: [2]float32{m.Param1, m.Param2}})
	case *common.MessageMissionItem:
		v.storeItem(m.MissionType, m.Seq, m.Frame, float64(m.X), float64(m.Y), missionItem{command: m.Command, parameters: [2]float32{m.Param1, m.Param2}})
	}
}

func (v *Vehicle) storeItem(missionType common.MAV_MISSION_TYPE, index uint16, frame common.MAV_FRAME, latitude, longitude float64, item missionItem) {
	s := &v.mission
	if missionType != common.MAV_MISSION_TYPE_MISSION || int(index) >= len(s.items) {
		return
	}
	item.position, item.hasPosition = v.projectCoordinate(latitude, longitude)
	item.hasPosition = item.hasPosition && flight.IsGlobalFrame(frame)
	item.isKnown, item.isFresh = true, true
	s.items[index] = item
	for s.nextIndex < len(s.items) && s.items[s.nextIndex].isFresh {
		s.nextIndex, s.requestCount, s.requestTime = s.nextIndex+1, 0, 0
	}
}

// takeMissionRequest returns the message of the mission protocol that is due, or nil.
func (v *Vehicle) takeMissionRequest() message.Message {
	s, now := &v.mission, v.clock.Now()
	isComplete := s.items != nil && s.nextIndex == len(s.items)
	// A mission with an ID is downloaded once, because PX4 ignores the pilot's mission commands meanwhile.
	if now < s.requestTime || !s.isDownloading && (now < s.refreshTime || isComplete && s.id != 0) {
		return nil
	}
	s.requestTime = now + requestTimeout
	s.requestCount++
	wasDownloading := s.isDownloading
	if wasDownloading && isComplete || s.requestCount > maxRequestCount {
		s.isDownloading, s.requestCount, s.refreshTime = false, 0, now+missionRefreshInterval
	}
	switch {
	case wasDownloading && isComplete:
		return &common.MessageMissionAck{TargetSystem: v.systemID, TargetComponent: v.componentID, Type: common.MAV_MISSION_ACCEPTED}
	case s.isDownloading:
		return &common.MessageMissionRequestInt{TargetSystem: v.systemID, TargetComponent: v.componentID, Seq: uint16(s.nextIndex)}
	case wasDownloading:
		return &common.MessageMissionAck{TargetSystem: v.systemID, TargetComponent: v.componentID, Type: common.MAV_MISSION_OPERATION_CANCELLED}
	case now < s.refreshTime:
		return nil
	}
	return &common.MessageMissionRequestList{TargetSystem: v.systemID, TargetComponent: v.componentID}
}

// getItems returns the autopilot's mission, or the filed plan while it has reported none.
func (v *Vehicle) getItems() []missionItem {
	if v.mission.items == nil {
		return v.filedItems
	}
	return v.mission.items
}

// SetFiledPlan sets the mission that is used while the autopilot has reported none.
func (v *Vehicle) SetFiledPlan(plan *flight.Plan) {
	v.filedItems = nil
	for _, item := range plan.Items {
		v.filedItems = append(v.filedItems, missionItem{
			isKnown: true, command: item.Command, parameters: [2]float32{float32(item.Parameters[0]), float32(item.Parameters[1])},
			position: v.config.Origin.Project(item.Latitude, item.Longitude), hasPosition: item.HasPosition,
		})
	}
}

// AppendPlan implements geo.Navigator. The plan starts at the present position and is flown at the
// recent cruise speed. It ends at the first item whose duration is unknown, such as a loiter.
func (v *Vehicle) AppendPlan(waypoints []geo.Waypoint, horizon time.Duration) []geo.Waypoint {
	fix, s := v.GetFix(), &v.mission
	if !fix.Valid || !v.IsConnected() || v.mode != modeMission || fix.Velocity.Length() < minCruiseSpeed {
		return waypoints
	}
	items := v.getItems()
	last, index := geo.Waypoint{Position: fix.Position}, s.current
	for step := 0; step < maxPlanSteps && index >= 0 && index < len(items) && last.DueIn <= horizon; step++ {
		item := items[index]
		index++
		isWaypoint := item.command == common.MAV_CMD_NAV_WAYPOINT || item.command == common.MAV_CMD_NAV_SPLINE_WAYPOINT
		switch {
		case !item.isKnown, item.command == commandScriptTime, item.command == commandAttitudeTime:
			return waypoints
		case item.command == common.MAV_CMD_DO_JUMP && item.parameters[1] != 0: // the remaining repeat count is not reported
			index = int(item.parameters[0])
		case item.command == common.MAV_CMD_DO_JUMP_TAG && item.parameters[1] != 0:
			index = slices.IndexFunc(items, func(target missionItem) bool {
				return target.command == common.MAV_CMD_JUMP_TAG && target.parameters[0] == item.parameters[0]
			})
		case item.command > common.MAV_CMD_NAV_LAST, item.command == common.MAV_CMD_NAV_ROI: // does not move the vehicle
		case !item.hasPosition:
			return waypoints
		default:
			last = geo.Waypoint{Position: item.position, DueIn: last.DueIn + time.Duration(item.position.Distance(last.Position)/v.cruiseSpeed*float64(time.Second))}
			waypoints = append(waypoints, last)
			if !isWaypoint || item.parameters[0] > 0 { // the first parameter of a waypoint is its hold time
				return waypoints
			}
		}
	}
	return waypoints
}
