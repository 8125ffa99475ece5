package flight

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// A plan that jumps back for ever is flown until one of these limits.
const (
	maxPlanDurationS = 4 * 3600
	maxPlanStepCount = 200_000
)

// Item is a MAVLink mission item. A jump's first parameter is an index into Plan.Items.
type Item struct {
	Command             common.MAV_CMD
	Parameters          [2]float64
	HasPosition         bool
	Latitude, Longitude float64
}

// Plan is a mission. The index of an item is its sequence number on the autopilot.
type Plan struct {
	Items []Item
	// Home has no position if the file states none.
	Home Item
}

// IsGlobalFrame reports whether X and Y of a mission item in frame are latitude and longitude.
func IsGlobalFrame(frame common.MAV_FRAME) bool {
	return slices.Contains([]common.MAV_FRAME{
		common.MAV_FRAME_GLOBAL, common.MAV_FRAME_GLOBAL_RELATIVE_ALT, common.MAV_FRAME_GLOBAL_TERRAIN_ALT,
		common.MAV_FRAME_GLOBAL_INT, common.MAV_FRAME_GLOBAL_RELATIVE_ALT_INT, common.MAV_FRAME_GLOBAL_TERRAIN_ALT_INT,
	}, frame)
}

// destinationCommands are the commands that move the vehicle to their coordinate.
var destinationCommands = []common.MAV_CMD{
	common.MAV_CMD_NAV_WAYPOINT, common.MAV_CMD_NAV_SPLINE_WAYPOINT, common.MAV_CMD_NAV_LOITER_UNLIM, common.MAV_CMD_NAV_LOITER_TURNS,
	common.MAV_CMD_NAV_LOITER_TIME, common.MAV_CMD_NAV_LOITER_TO_ALT, common.MAV_CMD_NAV_TAKEOFF, common.MAV_CMD_NAV_VTOL_TAKEOFF,
	common.MAV_CMD_NAV_LAND, common.MAV_CMD_NAV_VTOL_LAND, common.MAV_CMD_NAV_PAYLOAD_PLACE, common.MAV_CMD_NAV_ARC_WAYPOINT,
}

// newItem takes the first six of a mission item's seven parameters.
func newItem(command common.MAV_CMD, frame common.MAV_FRAME, parameters []float64) (item Item, err error) {
	item = Item{Command: command, Parameters: [2]float64(parameters), Latitude: parameters[4], Longitude: parameters[5]}
	if !slices.Contains(destinationCommands, command) {
		return item, nil
	}
	item.HasPosition, err = checkCoordinate(item.Latitude, item.Longitude)
	if !IsGlobalFrame(frame) && (item.HasPosition || err != nil) {
		return item, fmt.Errorf("unsupported coordinate frame %d: expected latitude and longitude", frame)
	}
	return item, err
}

// simulateFlight returns the flight from the home position along straight legs at speedMPS. It follows jumps and
// holds at timed waypoints, and it ends at a return to launch, a final landing or an unlimited loiter.
func (p *Plan) simulateFlight(speedMPS float64) (Recording, error) {
	if !(speedMPS > 0) {
		return Recording{}, fmt.Errorf("a flight plan needs a positive speed, got %g m/s", speedMPS)
	}
	var samples []Sample
	timeS := 0.0
	moveTo := func(item Item) {
		if !item.HasPosition {
			return
		}
		if len(samples) > 0 {
			last := samples[len(samples)-1].Position
			timeS += geo.Origin{Latitude: last.Y, Longitude: last.X}.Project(item.Latitude, item.Longitude).Length() / speedMPS
		}
		samples = append(samples, Sample{timeS, geo.Point{X: item.Longitude, Y: item.Latitude}})
	}
	moveTo(p.Home)
	jumpCounts := make([]float64, len(p.Items))
	for index, step := 0, 0; index < len(p.Items) && step < maxPlanStepCount && timeS < maxPlanDurationS; index, step = index+1, step+1 {
		item := p.Items[index]
		moveTo(item)
		switch item.Command {
		case common.MAV_CMD_NAV_WAYPOINT, common.MAV_CMD_NAV_SPLINE_WAYPOINT, common.MAV_CMD_NAV_LOITER_TIME:
			if holdS := item.Parameters[0]; holdS > 0 && len(samples) > 0 {
				timeS += holdS
				samples = append(samples, Sample{timeS, samples[len(samples)-1].Position})
			}
		case common.MAV_CMD_DO_JUMP, common.MAV_CMD_DO_JUMP_TAG:
			if repeatCount := item.Parameters[1]; repeatCount < 0 || jumpCounts[index] < repeatCount {
				jumpCounts[index]++
				index = p.findJumpTarget(item) - 1
			}
		case common.MAV_CMD_NAV_RETURN_TO_LAUNCH:
			moveTo(p.Home)
			index = len(p.Items)
		case common.MAV_CMD_NAV_LOITER_UNLIM:
			index = len(p.Items)
		case common.MAV_CMD_NAV_LAND, common.MAV_CMD_NAV_VTOL_LAND:
			if !slices.ContainsFunc(p.Items[index:], isTakeoff) {
				index = len(p.Items)
			}
		}
	}
	return Recording{[][]Sample{samples}, true}, nil
}

// findJumpTarget returns the index of the item at which jump continues, or -1 if there is none.
func (p *Plan) findJumpTarget(jump Item) int {
	if jump.Command == common.MAV_CMD_DO_JUMP_TAG {
		return slices.IndexFunc(p.Items, func(item Item) bool {
			return item.Command == common.MAV_CMD_JUMP_TAG && item.Parameters[0] == jump.Parameters[0]
		})
	}
	if jump.Parameters[0] < 0 || jump.Parameters[0] >= float64(len(p.Items)) {
		return -1
	}
	return int(jump.Parameters[0])
}

func isTakeoff(item Item) bool {
	return item.Command == common.MAV_CMD_NAV_TAKEOFF || item.Command == common.MAV_CMD_NAV_VTOL_TAKEOFF
}

func (p *Plan) validate() error {
	const maxItemCount = 1<<16 - 1 // MAVLink's limit
	if len(p.Items) > maxItemCount {
		return fmt.Errorf("flight plan has %d items, the limit is %d", len(p.Items), maxItemCount)
	}
	for index, item := range p.Items {
		if isJump := item.Command == common.MAV_CMD_DO_JUMP || item.Command == common.MAV_CMD_DO_JUMP_TAG; isJump && p.findJumpTarget(item) < 0 {
			return fmt.Errorf("item %d jumps to an item that does not exist", index)
		}
	}
	if !slices.ContainsFunc(p.Items, func(item Item) bool { return item.HasPosition }) {
		return errors.New("flight plan has no waypoints")
	}
	return nil
}
