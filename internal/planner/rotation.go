package planner

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// The speeds of a multirotor's climb and descent.
	climbMPS, descentMPS = 2.5, 1.5
	// minHoldShare is the part of a flight that must be left at a station. Below it, a station would need over five aircraft.
	minHoldShare = 0.2
)

// rotation is the cycle of the aircraft that take turns at one station.
type rotation struct {
	siteIndex int
	holdTime  time.Duration // zero if the station is out of range
	// aircraftCount is the mean number that hover, fly there or back, or get a new battery.
	aircraftCount float64
}

// planRotation flies from the nearest of sites. An aircraft lands with the charge at which a drone hands over by default.
func (f Fleet) planRotation(sites []geo.Point, station geo.Point) rotation {
	r := rotation{siteIndex: findNearest(sites, station)}
	flightS := 60 * f.FlightMinutes * (1 - field.DefaultLowBatteryPercent/100.0)
	holdS := flightS - 2*station.Distance(sites[r.siteIndex])/f.SpeedMPS - hardware.FlightHeightM/climbMPS - hardware.FlightHeightM/descentMPS
	if holdS >= minHoldShare*flightS {
		r.holdTime, r.aircraftCount = time.Duration(holdS)*time.Second, (flightS+60*f.SwapMinutes)/holdS
	}
	return r
}

// countAircraft returns the number that each of siteCount launch sites needs. Its stations share the spare ones.
func countAircraft(rotations []rotation, siteCount int) []int {
	means, counts := make([]float64, siteCount), make([]int, siteCount)
	for _, r := range rotations {
		means[r.siteIndex] += max(r.aircraftCount, 1)
	}
	for index, mean := range means {
		counts[index] = int(math.Ceil(mean))
	}
	return counts
}
