package capacity

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

var ordinaryLoad = Load{JobsPerS: 20, MessagesPerS: 300, UploadBytes: 100_000, WorkS: 0.2}

// newGrid returns 5 by 5 stations, each with 16 rescuers around it.
func newGrid(profile string, spacingM, groundLossDB float64) *Network {
	layout := Layout{Profile: hardware.GetProfile(profile), GroundLossDB: groundLossDB}
	getCenter := func(index, side int) geo.Point {
		return geo.Point{X: float64(index%side) + 0.5, Y: float64(index/side) + 0.5}.Scale(5 * spacingM / float64(side))
	}
	for index := range 25 {
		layout.Stations = append(layout.Stations, getCenter(index, 5))
	}
	for index := range 400 {
		layout.Users = append(layout.Users, User{getCenter(index, 20), 1, 1, 1})
	}
	return NewNetwork(layout)
}

func TestCapacityFallsWithEachScarcerResource(t *testing.T) {
	base := newGrid("two_radio", 1000, 0).EstimateLoad(ordinaryLoad)
	slow := ordinaryLoad
	slow.WorkS = 1
	for limit, estimate := range map[Resource]Estimate{
		Processors:    newGrid("two_radio", 1000, 0).EstimateLoad(slow),
		AccessAirtime: newGrid("two_radio", 1000, 10).EstimateLoad(ordinaryLoad),
		MeshAirtime:   newGrid("two_radio", 2200, 0).EstimateLoad(ordinaryLoad),
	} {
		assert.Equal(t, limit, estimate.Limit)
		assert.Less(t, estimate.Headroom, 0.7*base.Headroom, limit)
	}
	assert.Less(t, newGrid("europe", 1000, 0).EstimateLoad(ordinaryLoad).Headroom, 0.7*base.Headroom)
	assert.Less(t, newGrid("three_radio", 1000, 0).EstimateLoad(ordinaryLoad).MeanUsages[MeshAirtime], 0.7*base.MeanUsages[MeshAirtime])
}

func TestCapacityDoesNotDependOnTheScaleOfTheLoad(t *testing.T) {
	network, doubled := newGrid("two_radio", 1000, 0), ordinaryLoad
	doubled.JobsPerS, doubled.MessagesPerS = 2*doubled.JobsPerS, 2*doubled.MessagesPerS
	assert.InEpsilon(t, network.EstimateLoad(ordinaryLoad).Headroom, 2*network.EstimateLoad(doubled).Headroom, 1e-9)
}

func TestSwarmThatReachesNobodyCarriesNothing(t *testing.T) {
	network := newGrid("two_radio", 50_000, 0)
	assert.Equal(t, 24, network.CountCutOffDrones())
	assert.Zero(t, network.EstimateLoad(ordinaryLoad).Headroom)
	assert.Zero(t, newGrid("two_radio", 1000, 0).CountCutOffDrones())
}
