package access

import (
	"math"
	"time"
)

// Two near drones on one channel have a path over their access radios, which relieves the mesh. See journal/overhearing.md.
const (
	// A path needs minPathSNRDB at the full power.
	minPathSNRDB = 16
	// maxPathM bounds the coverage class, which lengthens every back-off.
	maxPathM = 1200
	// These apply instead beside a narrow mesh. See journal/narrow-mesh.md.
	minNarrowPathSNRDB, maxNarrowPathM = 9, 2300
	// Beside a third radio, only the copies between these distances take the path. Shorter ones cost that radio little airtime.
	// See journal/long-copies.md.
	minLongPathM, maxLongPathM = 750, 1300
	// droneGainDB is by how much a drone's antenna exceeds a handheld's.
	droneGainDB = 3
)

// predictPathSNR returns the SNR at the full power in free space.
func (s *Server) predictPathSNR(distanceM float64) float64 {
	return getSNRAt1M(s.channel) + droneGainDB - 20*math.Log10(max(distanceM, 1))
}

// HasPathTo reports whether the drone of cell is on this drone's channel, and near enough for a fast link there.
func (s *Server) HasPathTo(cell *Cell) bool {
	if !s.radio.IsMonitoring || int(cell.Channel) != s.channel.Number || !cell.Motion.Valid || !s.neighborhood.GetMotion().Valid {
		return false
	}
	distanceM := s.getDistance(cell, s.environment.Clock.Now())
	if s.radio.HasNarrowMesh {
		return distanceM < maxNarrowPathM && s.predictPathSNR(distanceM) >= minNarrowPathSNRDB
	}
	if s.radio.HasThirdRadio {
		return distanceM >= minLongPathM && distanceM < maxLongPathM && s.predictPathSNR(distanceM) >= minPathSNRDB
	}
	return distanceM < maxPathM && s.predictPathSNR(distanceM) >= minPathSNRDB
}

// measurePaths extends the reach to the drones of HasPathTo, as if they were clients.
func (s *Server) measurePaths(now time.Duration) {
	const marginM = 100
	for index := range s.cells {
		if cell := &s.cells[index]; s.HasPathTo(cell) {
			distanceM := s.getDistance(cell, now) + marginM
			s.clientSNRDB, s.clientDistanceM = min(s.clientSNRDB, s.predictPathSNR(distanceM)), max(s.clientDistanceM, distanceM)
		}
	}
}
