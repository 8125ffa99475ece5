package peer

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/channel"
	"github.com/vuhara/swarmnet/internal/testbed/model/trace"
)

// udpHeaderBytes is what IPv4 and UDP take of a packet.
const udpHeaderBytes = 28

// The ways in which a udpNode makes the second copy. The last two assume free repairs, so they are upper bounds.
const (
	CopyMesh      = "mesh"
	CopyBroadcast = "broadcast"
	CopyOverheard = "overheard" // unicast to the weaker drone, which the stronger one is assumed to overhear
)

// udpNode measures what the radios carry with no protocol. Each handheld sends its share of the bytes of the
// first job phase, evenly, to its strongest drone, which relays them to its own. That drone counts them.
type udpNode struct {
	*process
	id        mesh.NodeID
	radio     radio.Radio
	sentBytes float64
}

// findNextHop returns the other drone that the node hears best, by the trace. A single upload for both copies
// ends when the second best drone has it, so that one is its next hop.
func (n *udpNode) findNextHop(id mesh.NodeID, step trace.Step) mesh.NodeID {
	drones := slices.DeleteFunc(slices.Concat(n.listProcesses()[:n.trace.DroneCount]...), func(other mesh.NodeID) bool { return other == id })
	slices.SortFunc(drones, func(a, b mesh.NodeID) int {
		return cmp.Compare(n.trace.GetMargin(id, b, step), n.trace.GetMargin(id, a, step))
	})
	if n.UDPCopy != CopyMesh && len(drones) > 1 {
		return drones[1]
	}
	return drones[0]
}

func (n *udpNode) runTick(loadTime time.Duration) {
	duration, jobs := n.scenario.DurationS.Duration(), &n.scenario.Jobs
	step := n.trace.GetStep(n.toTraceTime(loadTime))
	nextHop := radio.Address(n.findNextHop(n.id, step))
	if n.UDPCopy == CopyBroadcast {
		nextHop = radio.BroadcastAccess
	}
	n.radio.Poll(func(received radio.Packet) {
		switch source := mesh.NodeID(received.Source); {
		case source.IsHandheld() && n.UDPCopy == CopyMesh:
			n.radio.Send(nextHop, received.Data, radio.Marking{})
		case loadTime < duration && (source.IsDrone() || n.findNextHop(source, step) == n.id):
			n.recorder.updateRecord(func(record *processRecord) { record.Counters["udp_bytes"] += len(received.Data) - udpHeaderBytes })
		}
	})
	dueBytes := jobs.Phases[0].PerS * jobs.SizeKB[0].Value * 1000 / float64(n.trace.HandheldCount) * min(loadTime, duration).Seconds()
	for ; n.id.IsHandheld() && n.sentBytes < dueBytes; n.sentBytes += radio.MTU - udpHeaderBytes {
		n.radio.Send(nextHop, make([]byte, radio.MTU), radio.Marking{})
	}
}

func (p *process) startUDP() error {
	node := &udpNode{process: p, id: p.nodes[0], radio: p.getRadio(p.nodes[0])}
	p.loop.BeforeTick(func() { node.runTick(p.getLoadTime()) })
	return nil
}

// simulateUDP runs every udpNode on the scenario's own radio model, in virtual time.
func (p *process) simulateUDP() processRecord {
	var loadTime time.Duration
	medium := channel.NewMedium(channel.NewModel(p.scenario, p.trace), func() time.Duration { return p.toTraceTime(loadTime) })
	var nodes []*udpNode
	for _, id := range slices.Concat(p.listProcesses()...) {
		nodes = append(nodes, &udpNode{process: p, id: id, radio: medium.Attach(id)})
	}
	for ; loadTime < p.scenario.DurationS.Duration(); loadTime += mesh.TickInterval {
		for _, node := range nodes {
			node.runTick(loadTime)
		}
	}
	return p.recorder.record
}
