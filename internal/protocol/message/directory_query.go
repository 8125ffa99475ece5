package message

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Only drones know which handhelds are reachable. A sender with more silent recipients than probes asks one of them,
// at most once per directoryQueryInterval, so that a recipient that returns does not compete with the absent ones.
const directoryQueryInterval = 2 * time.Second

// directoryQuery is a sender's knowledge of its silent recipients.
type directoryQuery struct {
	reachable  []mesh.NodeID // by the latest reply, ascending
	nextAt     time.Duration
	queryCount int
}

func (q *directoryQuery) isReachable(id mesh.NodeID) bool { return containsID(q.reachable, id) }

// queryDirectory asks the drones in range in turn, because they may belong to different partitions.
func (s *sender) queryDirectory() {
	now, links := s.Clock.Now(), s.network.GetDroneLinks()
	if now < s.directory.nextAt || len(links) == 0 {
		return
	}
	s.directory.nextAt = now + max(directoryQueryInterval, s.dispatcher.getRetrySpacing())
	s.directory.queryCount++
	drone := links[(s.Self.ID.Index()+s.directory.queryCount)%len(links)].Peer.ID
	var silent []mesh.NodeID
	for id, target := range s.dispatcher.destinations.All() {
		if target.isSilent() {
			silent = append(silent, id)
		}
	}
	slices.Sort(silent)
	s.Counters["message_directory_queries"]++
	s.sendDatagram(drone, false, appendRanges(s.beginDatagram(kindDirectoryQuery), silent))
}

func (c *Custodian) handleDirectoryQuery(origin mesh.NodeID, reader *wire.Reader) {
	reachable := slices.DeleteFunc(readRanges(reader), func(id mesh.NodeID) bool { return !c.dispatcher.isReachable(id) })
	c.sendDatagram(origin, false, appendRanges(c.beginDatagram(kindDirectoryReply), reachable))
}

func (s *sender) handleDirectoryReply(origin mesh.NodeID, reachable []mesh.NodeID) {
	if !origin.IsDrone() {
		return
	}
	for _, id := range reachable {
		if !s.directory.isReachable(id) {
			s.dispatcher.handleReachable(id)
		}
	}
	s.directory.reachable = reachable
}
