package flight

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/dialects/common"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
)

// The rules are those of ArduPilot's AP_Mission::sanity_check_params and of PX4's FeasibilityChecker with its default parameters.
func TestStationFlightKeepsTheRulesOfItsAutopilot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		home := geo.Origin{Latitude: 140*random.Float64() - 70, Longitude: []float64{-105.5, 35.75, 179.99}[random.IntN(3)]}
		var station geo.Origin
		station.Latitude, station.Longitude = home.Unproject(geo.Point{X: random.NormFloat64(), Y: random.NormFloat64()}.Scale([]float64{0, 500, 6000}[random.IntN(3)]))
		for name, autopilot := range Autopilots {
			content, err := StationFlight{autopilot, home, station, 120, 15, 20 * time.Minute}.EncodePlan()
			require.NoError(t, err)
			var plan struct {
				Mission struct {
					Items []struct {
						Command int
						Params  [7]*float64
					}
				}
			}
			require.NoError(t, json.Unmarshal(content, &plan))
			position := home
			for _, item := range plan.Mission.Items {
				command := common.MAV_CMD(item.Command)
				allowsNaN := command == common.MAV_CMD_NAV_WAYPOINT || command == common.MAV_CMD_NAV_TAKEOFF || name == "px4"
				for index, parameter := range item.Params {
					require.True(t, parameter != nil || index == 3 && allowsNaN, "%s: parameter %d of %v is NaN", name, index+1, command)
				}
				switch command {
				case common.MAV_CMD_DO_CHANGE_SPEED:
				case common.MAV_CMD_NAV_RETURN_TO_LAUNCH:
					require.Equal(t, home, position, "a return to launch flies at the autopilot's own speed")
				default:
					require.Less(t, position.Project(*item.Params[4], *item.Params[5]).Length(), 900.0)
					require.LessOrEqual(t, max(*item.Params[5], -*item.Params[5]), 180.0)
					position = geo.Origin{Latitude: *item.Params[4], Longitude: *item.Params[5]}
				}
			}
		}
	}
}
