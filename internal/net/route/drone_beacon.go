package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// A drone's beacon has a header: one parameter of the access channel, its status, and the number of drones
// that it reaches. The rest is, for
//
//	handhelds: the quality of its best mesh link, and its best mesh links
//	drones:    one parameter of the mesh channel, its directory's size, the handhelds that it serves,
//	           changed routes, a segment of its routes, and directory records
const (
	// maxDroneEdges bounds the mesh links in a beacon to handhelds.
	maxDroneEdges = 16
	// handheldListInterval is the pause between two passes over the handhelds that a drone serves.
	handheldListInterval = 400 * time.Millisecond
	// maxSegmentEdges bounds the handheld links in one beacon, and maxHandheldEdges those of one neighbor.
	maxSegmentEdges, maxHandheldEdges = 128, 4096
	// meshBeaconsPerSecond and beaconBudgetFraction size a beacon from the link's control budget, the
	// rest of which is left to packet headers and leases.
	meshBeaconsPerSecond, beaconBudgetFraction = 10, 0.5
	// minBeaconBytes lets routing work on a radio whose control budget is smaller.
	minBeaconBytes = 300

	// maxCoverageDistance is the distance up to which a drone is assumed to receive another's broadcasts.
	maxCoverageDistance = 3 * hopDistance / 2
	coverageInterval    = 500 * time.Millisecond
)

func (d *droneRole) appendBeacon(buffer wire.Buffer, radioInterface link.Interface, now time.Duration) wire.Buffer {
	budget := int(d.neighbors.layer.GetControlBytesPerSecond(radioInterface) * beaconBudgetFraction / meshBeaconsPerSecond)
	limit := len(buffer) + min(max(budget, minBeaconBytes), link.MaxBeaconBytes) - maxPrefixBytes
	buffer = appendEstimate(buffer, d.neighbors.accessPredictor.TakeEstimate()).Bytes(d.status).Size(d.routes.reachableCount)
	if radioInterface != link.InterfaceMesh {
		return d.appendDroneEdges(buffer, now)
	}
	for _, n := range d.neighbors.drones {
		d.routes.measureLink(n, now)
	}
	// Each section may take a share of what the earlier ones have left.
	buffer = appendEstimate(buffer, d.neighbors.meshPredictor.TakeEstimate()).Size(d.directory.count)
	buffer = d.appendHandheldSegment(buffer, (limit-len(buffer))/3, now)
	buffer = d.routes.appendChanges(buffer, (len(buffer)+limit)/2)
	segmentBytes := (limit - len(buffer)) / 2
	if len(d.directory.queues[priorityHigh]) > maxPositionBacklog {
		segmentBytes /= 2
	}
	buffer = d.routes.appendSegment(buffer, len(buffer)+segmentBytes)
	if len(d.neighbors.drones) == 0 {
		return buffer
	}
	writer, refreshCount := recordWriter{buffer: buffer, limit: limit}, refreshRecordCount
	d.directory.writeChanges(&writer, d.getNeighborSet(), now)
	if slices.ContainsFunc(d.neighbors.drones, func(n *neighbor) bool { return n.hasBeacon && isBehind(n.drone.recordCount, d.directory.count) }) {
		refreshCount = math.MaxInt
	}
	d.directory.writeRefresh(&writer, refreshCount, now)
	return writer.buffer
}

func (d *droneRole) readBeacon(reader *wire.Reader, n *neighbor, now time.Duration) {
	if n.drone == nil {
		d.neighbors.accessPredictor.AddEstimate(readEstimate(reader))
		n.home, n.isPreferred = readPreferences(reader, d.routes.self)
		if reader.Err() == nil {
			d.locateHandheld(n, now)
		}
		return
	}
	d.neighbors.readDroneHeader(reader, n)
	d.neighbors.meshPredictor.AddEstimate(readEstimate(reader))
	n.drone.recordCount = reader.Size()
	readHandheldSegment(reader, n.drone)
	d.routes.readChanges(reader, n)
	d.routes.readSegment(reader, n)
	d.directory.readRecords(reader, d.getCoverage(n, now), now)
}

// getCoverage returns sender and the neighbors that probably receive its beacons.
func (d *droneRole) getCoverage(sender *neighbor, now time.Duration) neighborSet {
	advert := sender.drone
	if advert.coverage == 0 || now-advert.coverageTime >= coverageInterval {
		advert.coverage, advert.coverageTime = 0, now
		for _, n := range d.neighbors.drones {
			if m := advert.getMetric(n.id); m.isValid && m.distance <= maxCoverageDistance {
				advert.coverage |= n.drone.bit
			}
		}
	}
	return advert.coverage
}

func (d *droneRole) appendDroneEdges(buffer wire.Buffer, now time.Duration) wire.Buffer {
	edges, best := make([]edge, 0, 4*maxDroneEdges), stalledQuality
	for _, n := range d.neighbors.drones {
		q := d.neighbors.getQuality(n, now)
		edges = append(edges, edge{n.id, q})
		if q.getCost() < best.getCost() {
			best = q
		}
	}
	if len(edges) > maxDroneEdges {
		slices.SortStableFunc(edges, func(a, b edge) int { return cmp.Compare(a.quality, b.quality) })
		edges = edges[:maxDroneEdges]
		slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.id, b.id) })
	}
	return appendEdges(buffer.Byte(byte(best)), edges, 0)
}

// appendHandheldSegment appends, in about maxBytes, the links to all served handhelds in the next range of IDs.
func (d *droneRole) appendHandheldSegment(buffer wire.Buffer, maxBytes int, now time.Duration) wire.Buffer {
	if now < d.nextHandheldList {
		return buffer.Node(0)
	}
	const maxEdgeBytes = 4
	var storage [maxSegmentEdges]edge
	edges, maxCount := storage[:0], max(min(maxBytes/maxEdgeBytes, maxSegmentEdges), 1)
	previous := max(d.handheldCursor, mesh.MaxDroneID)
	for _, up := range d.neighbors.getHandhelds(previous) {
		if n := up.Context.(*neighbor); n.isServed() && n.id <= maxDirectoryID {
			if len(edges) == maxCount {
				d.handheldCursor = n.id - 1
				return appendEdges(buffer.Node(previous).Node(d.handheldCursor), edges, previous)
			}
			edges = append(edges, edge{n.id, d.neighbors.getQuality(n, now)})
		}
	}
	d.handheldCursor, d.nextHandheldList = 0, now+handheldListInterval
	return appendEdges(buffer.Node(previous).Node(maxDirectoryID), edges, previous)
}

func readHandheldSegment(reader *wire.Reader, advert *droneAdvert) {
	previous := reader.Node()
	if previous == 0 {
		return
	}
	last := reader.Node()
	if previous < mesh.MaxDroneID || last < previous {
		reader.Fail()
	}
	var storage [maxSegmentEdges]edge
	edges := readEdges(reader, storage[:0], previous, last, maxSegmentEdges)
	start, _ := findEdgeIndex(advert.handheldEdges, previous+1)
	end, _ := findEdgeIndex(advert.handheldEdges, last+1)
	if reader.Err() == nil && len(advert.handheldEdges)-(end-start)+len(edges) <= maxHandheldEdges {
		advert.handheldEdges = slices.Replace(advert.handheldEdges, start, end, edges...)
		advert.hasHandhelds = advert.hasHandhelds || last == maxDirectoryID
	}
}
