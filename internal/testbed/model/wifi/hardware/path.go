package hardware

import (
	"math"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

const (
	// FlightHeightM is the height of every drone above every handheld.
	FlightHeightM = 120
	// The path-loss exponents between drones, and between a drone and a handheld.
	AirExponent, AirToGroundExponent = 2, 2.2
	// Between handhelds, the exponent is 2 up to groundBreakpointM and 4 beyond.
	groundBreakpointM = 10

	// ShadowingSigmaDB and ShadowingCorrelationS describe the slow fading of each pair of nodes.
	ShadowingSigmaDB, ShadowingCorrelationS = 2, 13
	// FrameFadingSigmaDB is the further fading of each frame at each receiver.
	FrameFadingSigmaDB = 2
)

// GetAntennaGainDB returns the gain of the antennas of the node id.
func GetAntennaGainDB(id mesh.NodeID) float64 {
	if id.IsDrone() {
		return 6
	}
	return 3
}

// ToRatio converts decibels to a ratio of powers.
func ToRatio(decibels float64) float64 { return math.Exp(decibels * (math.Ln10 / 10)) }

// ToDecibels converts a ratio of powers to decibels.
func ToDecibels(ratio float64) float64 { return 10 * math.Log10(ratio) }

// GetSquaredDistance returns the square of the distance between two nodes, from that of their positions on the map.
func GetSquaredDistance(a, b mesh.NodeID, squaredMapDistance float64) float64 {
	if a.IsDrone() != b.IsDrone() {
		return squaredMapDistance + FlightHeightM*FlightHeightM
	}
	return squaredMapDistance
}

// GetPathGain returns the power at squaredDistance relative to that at 1 m, without antennas and fading.
func GetPathGain(a, b mesh.NodeID, squaredDistance float64) float64 {
	switch squaredDistance = max(squaredDistance, 1); {
	case a.IsDrone() != b.IsDrone():
		return math.Exp(-AirToGroundExponent / 2 * math.Log(squaredDistance))
	case a.IsDrone() || squaredDistance <= groundBreakpointM*groundBreakpointM:
		return 1 / squaredDistance
	}
	return groundBreakpointM * groundBreakpointM / (squaredDistance * squaredDistance)
}

// GetSquaredGroundRange returns a squared distance beyond which GetPathGain between two handhelds is below gain.
func GetSquaredGroundRange(gain float64) float64 { return groundBreakpointM / math.Sqrt(gain) }

// GetRangeM returns the distance on the map at which a 20 MHz signal of the weaker of two nodes, at least one of
// them a drone, has MinSINRDB above the noise after extraLossDB.
func (c *Channel) GetRangeM(a, b mesh.NodeID, extraLossDB float64) float64 {
	budgetDB := min(c.GetMaxPowerDBm(a), c.GetMaxPowerDBm(b)) + GetAntennaGainDB(a) + GetAntennaGainDB(b) -
		c.Band.LossAt1MDB - extraLossDB - c.Band.NoiseDBm - MinSINRDB
	if a.IsDrone() && b.IsDrone() {
		return ToRatio(budgetDB / AirExponent)
	}
	return math.Sqrt(max(1, ToRatio(2*budgetDB/AirToGroundExponent)-FlightHeightM*FlightHeightM))
}
