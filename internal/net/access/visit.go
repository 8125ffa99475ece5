package access

import (
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The two drones of a pair are often too far apart to overhear each other's handhelds. A drone without a near one on its
// channel therefore visits the channel of a drone that it meets, the host. Both then serve about the same ground, so
// that channel reaches hardly farther than before.
const (
	// A visit begins within joinDistanceM of the host, and ends once no drone on the channel is within leaveDistanceM.
	joinDistanceM, leaveDistanceM = 550, 850
	// At most maxGroupSize drones within groupDistanceM share a channel.
	groupDistanceM, maxGroupSize = 1500, 3
	// A visit trades access airtime for the mesh's. It needs a mesh that is minMeshBusyShare busy, and two cells that are at most
	// maxJoinBusyShare busy and have at most maxClientCount handhelds together. It ends above leaveBusyShare.
	minMeshBusyShare, maxJoinBusyShare, leaveBusyShare, maxClientCount = 0.25, 0.35, 0.5, 40
)

// measureGroup returns the distance at planHorizon from member to the nearest other known drone on its channel, and the
// number of drones within groupDistanceM, member included.
func (s *Server) measureGroup(member *Cell, now time.Duration) (nearestM float64, size int) {
	nearestM, size = math.Inf(1), 1
	for index := range s.cells {
		if cell := &s.cells[index]; cell != member && cell.Channel == member.Channel && cell.Motion.Valid {
			distanceM := getSeparation(&member.Motion, &cell.Motion, now+planHorizon)
			if nearestM = min(nearestM, distanceM); distanceM < groupDistanceM {
				size++
			}
		}
	}
	return nearestM, size
}

// selectHost returns the present channel, that of a new host, or the home channel.
func (s *Server) selectHost(now time.Duration) *radio.ChannelInfo {
	own := Cell{Status: Status{Channel: uint8(s.channel.Number)}, Motion: *s.neighborhood.GetMotion()}
	if s.busyFraction > leaveBusyShare {
		return s.plan.home
	}
	if nearestM, _ := s.measureGroup(&own, now); nearestM < leaveDistanceM {
		return s.channel
	}
	if s.busyFraction > maxJoinBusyShare || s.neighborhood.GetMeshBusyShare() < minMeshBusyShare {
		return s.plan.home
	}
	best, bestM := s.plan.home, float64(joinDistanceM)
	for index := range s.cells {
		host := &s.cells[index]
		channel, distanceM := s.radio.findChannel(host.Channel), getSeparation(&own.Motion, &host.Motion, now+planHorizon)
		if channel == nil || channel.HasRadarDetection || distanceM >= bestM ||
			host.BusyPercent > 100*maxJoinBusyShare || int(host.ClientCount)+s.neighborhood.CountClients() > maxClientCount {
			continue
		}
		// Of two drones that are both alone, the one with the higher ID moves.
		if nearestM, size := s.measureGroup(host, now); size < maxGroupSize && (nearestM < leaveDistanceM || host.Drone < s.environment.Self.ID) {
			best, bestM = channel, distanceM
		}
	}
	return best
}
