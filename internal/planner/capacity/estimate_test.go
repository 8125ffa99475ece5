package capacity

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/net/radio"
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
	assert.False(t, network.HasReliableMesh())
	assert.Zero(t, network.EstimateLoad(ordinaryLoad).Headroom)
}

func TestMeshIsReliableIfItSurvivesTheLossOfAnyDrone(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(500) {
		random, network := rand.New(rand.NewPCG(seed, 0)), Network{Layout: Layout{Profile: hardware.GetProfile("two_radio")}}
		rangeM := network.Profile[network.Profile.FindRole(radio.RoleMesh)].GetRangeM(drone, drone, meshLinkMarginDB)
		for range 3 + random.IntN(10) {
			network.Stations = append(network.Stations, geo.Point{X: 2.5 * random.Float64(), Y: random.Float64()}.Scale(rangeM))
		}
		expected := true
		for lost := range network.Stations {
			others := slices.Delete(slices.Clone(network.Stations), lost, lost+1)
			reached := []geo.Point{others[0]}
			for index := 0; index < len(reached); index++ {
				for _, other := range others {
					if other.Distance(reached[index]) <= rangeM && !slices.Contains(reached, other) {
						reached = append(reached, other)
					}
				}
			}
			expected = expected && len(reached) == len(others)
		}
		require.Equal(t, expected, network.HasReliableMesh(), seed)
		outcomeCounts[expected]++
	}
	assert.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 50)
}
