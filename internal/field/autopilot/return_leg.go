package autopilot

import (
	"math"
	"slices"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// maxReturnDetourM is how much longer than the straight line a return leg may be, and how far from the take-off it may end.
const maxReturnDetourM = 30

var returnCommands = []common.MAV_CMD{common.MAV_CMD_NAV_RETURN_TO_LAUNCH, common.MAV_CMD_NAV_LAND, common.MAV_CMD_NAV_VTOL_LAND}

// isReturning reports whether the current item is a return or a landing, or belongs to the mission's return leg:
// waypoints without a hold that lead straight to the position of the take-off, and then such an item. A survey's last line is none.
func (v *Vehicle) isReturning() bool {
	items, current := v.getItems(), v.mission.current
	end := current
	for end < len(items) && items[end].command == common.MAV_CMD_NAV_WAYPOINT && items[end].hasPosition && items[end].parameters[0] == 0 {
		end++
	}
	if end >= len(items) || !slices.Contains(returnCommands, items[end].command) {
		return false
	}
	if end == current {
		return true
	}
	takeoff := slices.IndexFunc(items, func(item missionItem) bool { return item.command == common.MAV_CMD_NAV_TAKEOFF && item.hasPosition })
	if takeoff < 0 || current <= takeoff || !items[current-1].hasPosition {
		return false
	}
	var lengthM float64
	for index := current; index < end; index++ {
		lengthM += items[index].position.Distance(items[index-1].position)
	}
	last := items[end-1].position
	return last.Distance(items[takeoff].position) <= maxReturnDetourM && lengthM <= last.Distance(items[current-1].position)+maxReturnDetourM &&
		!isSurveyLine(items[takeoff:current], items[end-2].position, last)
}

// isSurveyLine reports whether the leg from start to end runs beside a parallel leg of earlierItems that is at least half as long.
func isSurveyLine(earlierItems []missionItem, start, end geo.Point) bool {
	const minSpacingM, maxSpacingM, maxSlope = 2, 200, 0.01
	lengthM := end.Distance(start)
	if lengthM == 0 {
		return false
	}
	direction := end.Sub(start).Scale(1 / lengthM)
	measureOffset := func(point geo.Point) float64 { return direction.X*(point.Y-start.Y) - direction.Y*(point.X-start.X) }
	var previous *geo.Point
	for _, item := range earlierItems {
		if !item.hasPosition {
			continue
		}
		if previous != nil {
			first, second, legLengthM := measureOffset(*previous), measureOffset(item.position), item.position.Distance(*previous)
			spacingM := min(math.Abs(first), math.Abs(second))
			if 2*legLengthM >= lengthM && math.Abs(first-second) <= maxSlope*legLengthM && first*second > 0 && spacingM >= minSpacingM && spacingM <= maxSpacingM {
				return true
			}
		}
		previous = &item.position
	}
	return false
}
