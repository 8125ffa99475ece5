package autopilot

import (
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
)

// A telemetry network may bring the frames of other vehicles, and nothing in MAVLink marks the own one.
const (
	// rivalTimeout is how long after its last heartbeat an autopilot still counts as heard.
	rivalTimeout = 2500 * time.Millisecond
	// confirmationTime is how long an autopilot must be the only one heard before anything is sent to it.
	confirmationTime = 2500 * time.Millisecond
	// establishmentTime is the same before it is kept in spite of a second one.
	establishmentTime = 10 * time.Second
)

// listAutopilots returns the system IDs of the autopilots that are heard, in ascending order.
func (v *Vehicle) listAutopilots() (systemIDs []int) {
	for systemID, heartbeatTime := range v.heartbeatTimes {
		if v.clock.Now()-heartbeatTime < rivalTimeout {
			systemIDs = append(systemIDs, int(systemID))
		}
	}
	slices.Sort(systemIDs)
	return systemIDs
}

// selectAutopilot handles a heartbeat. Without Config.SystemID it selects the only autopilot that is heard.
// Among several it selects none, because a wrong position or battery level is worse than a missing one.
func (v *Vehicle) selectAutopilot(systemID, componentID byte) {
	now := v.clock.Now()
	v.heartbeatTimes[systemID] = now
	if v.config.SystemID == 0 {
		v.markRivals(systemID)
	}
	isOwn := systemID == v.config.SystemID || v.config.SystemID == 0 && len(v.listAutopilots()) == 1 && !v.isRival[systemID]
	isPreferredComponent := systemID == v.systemID && componentID != v.componentID && componentID == byte(common.MAV_COMP_ID_AUTOPILOT1)
	switch {
	case isOwn && systemID != v.systemID, isPreferredComponent:
		v.telemetry = telemetry{systemID: systemID, componentID: componentID, selectionTime: now, batteryPercent: -1}
		fallthrough
	case systemID == v.systemID && !v.IsConnected(): // a reboot has reset the autopilot's streams
		for index := range v.streams {
			v.streams[index] = stream{receiveTime: now}
		}
	case !isOwn && v.config.SystemID == 0 && v.heartbeatTime-v.selectionTime < establishmentTime:
		v.telemetry = telemetry{}
	}
}

// markRivals handles a heartbeat of systemID. Every autopilot that is heard beside the first established one is
// another vehicle's, and must not take its place during a dropout.
func (v *Vehicle) markRivals(systemID byte) {
	if v.establishedID == 0 && v.systemID != 0 && v.heartbeatTime-v.selectionTime >= establishmentTime {
		v.establishedID = v.systemID
	}
	if systemID != v.establishedID {
		return
	}
	for _, heardID := range v.listAutopilots() {
		v.isRival[heardID] = byte(heardID) != systemID
	}
	if v.isRival[v.systemID] {
		v.telemetry = telemetry{}
	}
}

// GetFault describes what is wrong with the connection to the autopilot, or returns "".
func (v *Vehicle) GetFault() string {
	now := v.clock.Now()
	switch heard := v.listAutopilots(); {
	case now-v.startTime < staleTimeout:
	case len(heard) > 1 && v.config.SystemID == 0:
		return fmt.Sprintf("the autopilots of systems %v are heard: set autopilot.system_id to this vehicle's", heard)
	case !v.IsConnected() && len(heard) > 0 && v.config.SystemID != 0:
		return fmt.Sprintf("no heartbeat from autopilot.system_id %d, only from systems %v", v.config.SystemID, heard)
	case !v.IsConnected() && len(heard) == 1 && v.isRival[heard[0]]:
		return fmt.Sprintf("no heartbeat from system %d, only from system %d: set autopilot.system_id to this vehicle's", v.establishedID, heard[0])
	case !v.IsConnected():
		return "no heartbeat from the autopilot: " + v.connectionProblem
	case now-v.streams[batteryStream].receiveTime >= streamFaultTimeout:
		return "the autopilot sends no SYS_STATUS, so a low battery starts no hand-over; check that it accepts this computer's requests"
	case max(v.estimateLinkDelay(), v.pose.attitudeClock.getDelay()) >= attitudeTimeout:
		return fmt.Sprintf("by their time_boot_ms or by TIMESYNC, the autopilot's messages arrive at least %v late, so images get no exact position: raise the link's rate, or lower that of its messages; "+
			"if the autopilot does not answer TIMESYNC and this computer's clock was adjusted, restart this service", attitudeTimeout)
	case v.needs.Gimbal && v.pose.hasLateGimbal() && v.GetPose().Gimbal == nil:
		return fmt.Sprintf("by their time_boot_ms, a gimbal's messages arrive at least %v late, so images get no ground position: check its link, or restart this service", attitudeTimeout)
	case v.needs.Gimbal && len(v.pose.gimbals) > 1 && v.GetPose().Gimbal == nil:
		return "several gimbals report different directions, or one has stopped reporting, so an image without angles of its own gets no ground position"
	}
	return ""
}
