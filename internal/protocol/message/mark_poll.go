package message

import (
	"maps"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
)

const (
	// markPollInterval is short enough to find a mark between the loss of its first drone and that of its second.
	markPollInterval = 1500 * time.Millisecond
	// A drone floods a search once per minSearchInterval, or per searchTimePerDrone for each drone that it reaches if that is longer.
	minSearchInterval, searchTimePerDrone = 3 * time.Second, 500 * time.Millisecond
)

// markPoll fetches the marks on which the copies for silent recipients depend. Such a recipient may get a predecessor
// from other drones, and then lose its disk. A mark that has been fetched is repaired and handed over with its copy.
//
// The poll asks the drone that last had the predecessor. If there is none, it asks the neighbors, since one sender's
// custodians are close to each other, and now and then every drone.
type markPoll struct {
	*dispatcher
	marks    *markTable
	topology Topology
	holders  map[mark]mesh.NodeID // of the predecessors in the latest round; 0 until one has answered
	offset   int                  // of the next round among the predecessors, if they exceed one datagram
	searchAt time.Duration
	timer    timer.Timer
}

func newMarkPoll(d *dispatcher, marks *markTable, topology Topology) *markPoll {
	p := &markPoll{dispatcher: d, marks: marks, topology: topology, holders: map[mark]mesh.NodeID{}, searchAt: d.Clock.Now()}
	p.timer.Fire = p.sendRound
	return p
}

// scheduleRound is called for each new copy.
func (p *markPoll) scheduleRound() {
	if !p.timer.IsScheduled() {
		p.timers.ScheduleAfter(&p.timer, markPollInterval)
	}
}

// listMissing returns the predecessors that the first copy of each stream awaits from other drones. It keeps the marks of the others from being forgotten.
func (p *markPoll) listMissing() (missing []mark) {
	for _, target := range p.destinations.All() {
		for remaining := target.tasks; len(remaining) > 0 && target.isSilent(); remaining = remaining[len(target.listStream(remaining[0].id.Sender)):] {
			switch predecessor := remaining[0].payload.getEnvelope().getSlot(target.id).predecessor; {
			case predecessor == ID{} || p.findTask(target.id, predecessor) != nil:
			case p.marks.isDelivered(predecessor, target.id):
				p.marks.renewMark(mark{predecessor, target.id})
			default:
				missing = append(missing, mark{predecessor, target.id})
			}
		}
	}
	return missing
}

func (p *markPoll) sendRound() {
	if p.destinations.Len() > 0 {
		p.scheduleRound()
	}
	missing := p.listMissing()
	if p.offset >= len(missing) {
		p.offset = 0
	}
	previous, queries := p.holders, map[mesh.NodeID][]summary{}
	p.holders = map[mark]mesh.NodeID{}
	for index, current := range missing {
		p.holders[current] = previous[current]
		if p.offset <= index && index < p.offset+maxSummaryCount {
			queries[previous[current]] = append(queries[previous[current]], summary{recipient: current.recipient, id: current.ID})
			p.holders[current] = 0
		}
	}
	p.offset += maxSummaryCount
	for _, drone := range slices.Sorted(maps.Keys(queries)) {
		if drone == 0 {
			p.searchHolders(queries[drone])
		} else {
			p.sendSummaries(drone, kindMarkQuery, queries[drone])
		}
	}
}

func (p *markPoll) searchHolders(queries []summary) {
	if now := p.Clock.Now(); now >= p.searchAt {
		droneCount, _ := p.topology.GetDirectorySize()
		p.searchAt = now + max(minSearchInterval, time.Duration(droneCount)*searchTimePerDrone)
		p.floodMarkQuery(queries)
		return
	}
	for _, link := range slices.Clone(p.network.GetDroneLinks()) {
		p.sendSummaries(link.Peer.ID, kindMarkQuery, queries)
	}
}

// recordHolder takes a reply with verdictHeld.
func (p *markPoll) recordHolder(drone mesh.NodeID, reply summary) {
	if _, isMissing := p.holders[mark{reply.id, reply.recipient}]; isMissing && drone.IsDrone() {
		p.holders[mark{reply.id, reply.recipient}] = drone
	}
}
