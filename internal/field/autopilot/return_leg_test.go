package autopilot

import (
	"testing"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field/flight"
)

func TestHandOverStartsWithTheReturnLeg(t *testing.T) {
	makeItem := func(command common.MAV_CMD, x, y float64) flight.Item {
		item := flight.Item{Command: command, HasPosition: true}
		item.Latitude, item.Longitude = testOrigin.Unproject(geo.Point{X: x, Y: y})
		return item
	}
	const waypoint = common.MAV_CMD_NAV_WAYPOINT
	takeoff, returnItem := makeItem(common.MAV_CMD_NAV_TAKEOFF, 0, 0), flight.Item{Command: common.MAV_CMD_NAV_RETURN_TO_LAUNCH}
	for name, test := range map[string]struct {
		items      []flight.Item
		firstIndex int
	}{
		"station": {[]flight.Item{
			takeoff, makeItem(waypoint, 800, 0), makeItem(waypoint, 1600, 0), makeItem(common.MAV_CMD_NAV_LOITER_TIME, 1600, 0),
			makeItem(waypoint, 1600, 0), makeItem(waypoint, 800, 0), makeItem(waypoint, 0, 0), returnItem,
		}, 4},
		"round trip": {[]flight.Item{takeoff, makeItem(waypoint, 800, 0), makeItem(waypoint, 800, 800), makeItem(waypoint, 0, 0), returnItem}, 3},
		"survey that ends at home": {[]flight.Item{
			takeoff, makeItem(waypoint, 20, 25), makeItem(waypoint, 800, 25), makeItem(waypoint, 800, 5), makeItem(waypoint, 400, 5), makeItem(waypoint, 20, 5), returnItem,
		}, 6},
		"survey with a return leg": {[]flight.Item{
			takeoff, makeItem(waypoint, 800, 400), makeItem(waypoint, 200, 400), makeItem(waypoint, 200, 450), makeItem(waypoint, 800, 450), makeItem(waypoint, 10, 0), returnItem,
		}, 5},
		"ends away from home": {[]flight.Item{takeoff, makeItem(waypoint, 800, 0), makeItem(waypoint, 400, 0), returnItem}, 3},
	} {
		f := newFixture(testOrigin)
		f.SetFiledPlan(&flight.Plan{Items: test.items})
		for index := range test.items {
			f.receiveMessages(makeCopterHeartbeat(3), &common.MessageMissionCurrent{Seq: uint16(index)})
			require.Equal(t, index >= test.firstIndex, f.GetHandOverReason() != "", "%s, item %d", name, index)
		}
	}
}
