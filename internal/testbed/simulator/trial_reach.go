package simulator

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
)

const (
	reachInterval = 50 * time.Millisecond
	// A drone counts as in reach of a restarted handheld if it is so from linkSetupTime after the restart until recoveryTime.
	linkSetupTime, recoveryTime = 400 * time.Millisecond, 1200 * time.Millisecond
)

// reachSample lists the drones that one handheld could have asked at one time.
type reachSample struct {
	time   history.Micros
	drones []mesh.NodeID
}

// trackReach samples the paths from each handheld for the rest of the trial, so that the checker can tell whether a
// rolled-back handheld could have found a tombstone.
func (t *trial) trackReach() {
	samples := map[mesh.NodeID][]reachSample{}
	t.isDamaged = map[mesh.NodeID]bool{}
	var addSamples func()
	addSamples = func() {
		t.isDamaged[t.dataLossDrone] = true
		for _, current := range t.handhelds {
			samples[current.id] = append(samples[current.id], reachSample{history.ToMicros(t.Now()), t.listReachableDrones(current)})
		}
		t.After(reachInterval, addSamples)
	}
	addSamples()
	t.wasInReach = func(handheld, drone mesh.NodeID, restartedAt history.Micros) bool {
		return !t.isDamaged[drone] && !slices.ContainsFunc(samples[handheld], func(sample reachSample) bool {
			age := (sample.time - restartedAt).Duration()
			return age >= linkSetupTime && age <= recoveryTime && !slices.Contains(sample.drones, drone)
		})
	}
}

// listReachableDrones returns the drones with a working disk to which links lead from start that work both ways.
func (t *trial) listReachableDrones(start *node) (drones []mesh.NodeID) {
	if t.Now() < max(t.network.packetDisorder.endsAt, t.network.datagramDisorder.endsAt, t.network.offlineUntil[start.id]) {
		return nil
	}
	for visited := []*node{start}; len(visited) > 0; visited = visited[1:] {
		for _, next := range t.drones {
			if !slices.Contains(drones, next.id) && t.canSend(visited[0], next) && t.canSend(next, visited[0]) {
				drones, visited = append(drones, next.id), append(visited, next)
			}
		}
	}
	return slices.DeleteFunc(drones, func(id mesh.NodeID) bool { return t.GetDisk(id).IsFailing })
}

// canSend reports whether source runs, and has a link to receiver that loses less than half of its packets.
func (t *trial) canSend(source, receiver *node) bool {
	if !source.machine.process.IsRunning() || t.Now() < t.network.cutUntil[[2]mesh.NodeID{source.id, receiver.id}] {
		return false
	}
	var network mesh.Network
	if source.drone != nil {
		network = source.drone.Router
	} else {
		network = source.handheld.Router
	}
	link, isLinked := network.GetLink(receiver.id)
	return isLinked && !link.IsSuspect && link.Loss < 0.5
}
