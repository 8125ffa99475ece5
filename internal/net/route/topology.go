package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// On a shared channel a drone hears about a hundred others, and each link in use costs frames. It therefore keeps sessions
// with the strongest few, and exchanges routes and relayed datagrams only on the selected links: those that either end wants.
// A drone wants a link unless its other neighbors replace it. See docs/routing.md and journal/mesh-topology.md.
const (
	// A drone starts sessions with the nearbyCount strongest drones, which remain nearby up to the rank maxNearbyCount.
	// It keeps a session up to the rank maxSessionCount, since that costs no frame and its positions keep the ranking stable.
	nearbyCount, maxNearbyCount, maxSessionCount = 7, 10, 24
	// A link to a nearby drone is replaced by replacementCount neighbors that are closer to both ends, so that one break leaves a detour.
	replacementCount = 2
	// maxWantedCount bounds the links that a drone wants for detours. It does not bound those that connectivity needs.
	maxWantedCount = 6
	// costHysteresis is the factor by which a replacement must be cheaper to end a link, and may be dearer to prevent one.
	costHysteresis = 1.3
	// A link to any drone is wanted if the route costs more than maxStretch times the link, plus stretchAllowance.
	maxStretch, stretchAllowance = 2, 4 * hopDistance

	// In free space at referenceMetres, with two 6 dBi antennas, a signal is referenceLossDB below the sender's power.
	referenceLossDB, referenceMetres = 95.5, 1000
	// A link costs two hops at twoHopMarginDB above that level. In a sparse swarm the level for two hops is lower: sparseMarginDB
	// above the signal of the drone at the index sparseRank of the ranking.
	twoHopMarginDB, sparseMarginDB, sparseRank = 0.5, 4, 2
	// At a low power the level for two hops is minTwoHopDBm instead, because weaker links lose too many frames to hidden senders.
	minTwoHopDBm = -76
	// From kneeDB below the level for two hops, the cost grows only by hopsPerWeakDB, so that a path still avoids a drone that it has passed.
	kneeDB, hopsPerWeakDB = 5.5, 2
	// Up to maxShadowingDB of the difference between a signal and that of free space is assumed to pass, and positionWeight of it is disregarded.
	maxShadowingDB, positionWeight = 4, 0.8
	// rangeLifetime is how long a distance counts after the link has ended.
	rangeLifetime = 10 * time.Second
	// defaultMeshPowerDBm is assumed for a radio that the node does not configure.
	defaultMeshPowerDBm = 27
	// minSignalDBm leaves 5 dB above what the slowest rate needs.
	minSignalDBm = -86
	// signalWeight is the weight of one beacon in the mean signal level.
	signalWeight = 0.1

	// listeningTime is how long a new drone collects beacons before it selects. Every drone sends one in that time.
	listeningTime = 1100 * time.Millisecond
	// hearingTimeout is the silence after which a drone is no candidate for a new link.
	hearingTimeout = 5 * time.Second
	// A wanted link that is not up after connectTimeout is not wanted for connectPause, so that it does not displace others.
	connectTimeout, connectPause = 4 * time.Second, 6 * time.Second
	// minLinkLifetime is the least time for which a link is wanted, so that the routes show its effect first.
	minLinkLifetime = 3 * time.Second
	// A link that connectivity needs is requested after bridgeDelay and bridgeDelayPerHop for each hop of its cost. The shortest
	// link across a gap thus comes first, and its routes make the others unnecessary.
	bridgeDelay, bridgeDelayPerHop = 500 * time.Millisecond, 100 * time.Millisecond
	// bootLinkCount is the number of links that a drone without any requests at once.
	bootLinkCount = 3
)

// MeshRadio is the mesh radio of a drone that configures it itself.
type MeshRadio interface {
	GetPowerDBm() float64
	// Adapt changes the radio's settings to suit surroundings.
	Adapt(surroundings MeshSurroundings)
}

// MeshSurroundings describes the other drones on a mesh radio's channel.
type MeshSurroundings struct {
	// HeardCount is the number of drones whose beacons arrive, all of which contend for the channel.
	HeardCount int
	// BusyShare is the part of the recent time in which the busiest channel between drones was in use.
	BusyShare float64
	// SurgeShare is link.Layer.GetSurgeShare.
	SurgeShare float64
	// The longest distance and the weakest signal of the drones that the radio may have to address.
	MaxRangeMetres, MinSignalDBm float64
	// MaxSignalDBm is the signal of the nearest drone, which gets most second copies.
	MaxSignalDBm float64
	// CopyPriority is mesh.Environment.CopyPriority.
	CopyPriority int
}

// heardDrone is what the mesh beacons of one drone show.
type heardDrone struct {
	id        mesh.NodeID
	address   radio.Address
	signalDBm float64 // mean
	// expectedDBm is signalDBm, moved toward what the distance gives. That part lasts, and both ends agree on it.
	expectedDBm float64
	rangeTime   time.Duration // when the positions last gave rangeMetres
	rangeMetres float64       // by the positions, or else a bound from the signal
	sampleCount int
	heardTime   time.Duration

	rank               int // among the candidates
	isNearby, isWanted bool
	// wantedTime is when isWanted was last set, and upTime when the wanted link was last seen up.
	wantedTime, upTime time.Duration
	neededTime         time.Duration // since when connectivity has needed the link, or mesh.Never
	retryTime          time.Duration // before which a link is not wanted again
}

// topology selects a drone's mesh links on a shared channel.
type topology struct {
	neighbors    *neighborTable
	routes       *routeTable
	graph        *linkGraph
	radio        MeshRadio // may be nil
	referenceDBm float64
	twoHopDBm    float64       // the signal of a link that costs two hops
	startTime    time.Duration // of the first beacon
	hasReviewed  bool
	heardCount   int // MeshSurroundings.HeardCount as of the latest review
	copyPriority int // MeshSurroundings.CopyPriority

	heard   []*heardDrone // by drone ID
	ranking []*heardDrone // strongest first, as of the latest review
}

func newTopology(neighbors *neighborTable, routes *routeTable, graph *linkGraph, meshRadio MeshRadio) topology {
	powerDBm := float64(defaultMeshPowerDBm)
	if meshRadio != nil {
		powerDBm = meshRadio.GetPowerDBm()
	}
	return topology{neighbors: neighbors, routes: routes, graph: graph, radio: meshRadio, referenceDBm: powerDBm - referenceLossDB, twoHopDBm: powerDBm - referenceLossDB + twoHopMarginDB}
}

func (t *topology) getHeard(id mesh.NodeID) *heardDrone {
	if int(id) < len(t.heard) {
		return t.heard[id]
	}
	return nil
}

// recordBeacon reports whether the beacon may start or sustain a link.
func (t *topology) recordBeacon(id mesh.NodeID, address radio.Address, signalDBm float64) bool {
	h, now := t.getHeard(id), t.neighbors.environment.Clock.Now()
	if len(t.ranking) == 0 {
		t.startTime = now
	}
	if h == nil {
		h, t.heard = &heardDrone{id: id, retryTime: now, neededTime: mesh.Never, rangeTime: now - 2*rangeLifetime, expectedDBm: signalDBm}, growSlice(t.heard, int(id)+1)
		t.heard[id], t.ranking = h, append(t.ranking, h)
	}
	h.sampleCount++
	h.signalDBm += (signalDBm - h.signalDBm) * max(signalWeight, 1/float64(h.sampleCount))
	h.address, h.heardTime = address, now
	if n := t.neighbors.getNeighbor(id); n != nil && (n.isSelected || h.rank < maxSessionCount) {
		return true
	}
	return h.isNearby || h.isWanted || t.routes.getHeld(id) != nil
}

// getDistance returns the distance of a link to h. Its cost grows with the fourth power of its length, because the frames of a
// long link are both slower and lost to more of the other senders.
func (t *topology) getDistance(h *heardDrone) int {
	const decibelsPerDecade = 5
	weaknessDB := t.twoHopDBm - h.expectedDBm
	return toDistance(1 + math.Pow(10, min(weaknessDB, kneeDB)/decibelsPerDecade) + hopsPerWeakDB*max(weaknessDB-kneeDB, 0))
}

// updateTwoHopLevel lowers twoHopDBm slowly while the nearest drones are far.
func (t *topology) updateTwoHopLevel(isFirst bool) {
	const maxStepDB = 0.1
	level := max(t.referenceDBm+twoHopMarginDB, minTwoHopDBm)
	level = min(level, max(t.ranking[min(sparseRank, len(t.ranking)-1)].expectedDBm, minSignalDBm)+sparseMarginDB)
	if !isFirst {
		level = min(max(level, t.twoHopDBm-maxStepDB), t.twoHopDBm+maxStepDB)
	}
	t.twoHopDBm = level
}

// estimateLink sets h.expectedDBm and h.rangeMetres.
func (t *topology) estimateLink(h *heardDrone, now time.Duration) {
	h.expectedDBm = h.signalDBm
	n, own := t.neighbors.getNeighbor(h.id), t.neighbors.locator.getMotion(now)
	if n != nil && n.motion.Valid && own.Valid {
		h.rangeMetres, h.rangeTime = max(n.motion.Position.Sub(own.Position).Length(), 1), now
	} else if now-h.rangeTime > rangeLifetime {
		h.rangeMetres = referenceMetres * math.Pow(10, (t.referenceDBm-h.signalDBm+maxShadowingDB)/20)
		return
	}
	freeSpaceDBm := t.referenceDBm - 20*math.Log10(h.rangeMetres/referenceMetres)
	h.expectedDBm += positionWeight * min(max(freeSpaceDBm-h.signalDBm, -maxShadowingDB), maxShadowingDB)
}

// updateLinkDistance sets the distance of the link to n to what its signal gives, unless the difference is too small for a flood.
func (t *topology) updateLinkDistance(n *neighbor, now time.Duration) {
	h := t.getHeard(n.id)
	if h == nil {
		n.linkDistance = hopDistance * int(min(math.Round(t.neighbors.getLinkCost(n, now)), maxLinkDistance/hopDistance))
		return
	}
	const minRatio = 1.6
	distance := t.getDistance(h)
	if !n.hasSignalDistance || float64(max(distance, n.linkDistance)) > minRatio*float64(min(distance, n.linkDistance)) {
		n.linkDistance, n.hasSignalDistance = distance, true
	}
}

// isWanted reports whether this drone wants the link to n. It always wants one that has no signal levels, such as a cable.
func (t *topology) isWanted(n *neighbor) bool {
	h := t.getHeard(n.id)
	return h == nil || h.isWanted
}

// countReplacements returns the number of other neighbors whose link and whose route to the drone id are both shorter than limit.
func (t *topology) countReplacements(id mesh.NodeID, limit float64) (count int) {
	for n := range t.routes.listAdvertisers {
		if m := n.getMetric(id); n.id != id && m.isValid && float64(max(n.linkDistance, int(m.distance))) < limit {
			count++
		}
	}
	return count
}

// hasDetour reports whether the route to the drone id through another neighbor is at most limit long.
func (t *topology) hasDetour(id mesh.NodeID, limit int) bool {
	for n := range t.routes.listAdvertisers {
		if m := n.getMetric(id); n.id != id && m.isValid && n.linkDistance+int(m.distance) <= limit {
			return true
		}
	}
	return false
}

// reviewLinks updates which drones are nearby and wanted. hasAllRoutes tells whether the route table has stopped growing.
func (t *topology) reviewLinks(now time.Duration, hasAllRoutes bool) {
	if len(t.ranking) == 0 || now-t.startTime < listeningTime {
		return
	}
	for _, h := range t.ranking {
		t.estimateLink(h, now)
	}
	slices.SortStableFunc(t.ranking, func(a, b *heardDrone) int { return cmp.Compare(b.expectedDBm, a.expectedDBm) })
	t.updateTwoHopLevel(!t.hasReviewed)
	t.hasReviewed = true
	defer t.adaptRadio(now)
	isCandidate := func(h *heardDrone) bool { return now-h.heardTime < hearingTimeout && h.signalDBm >= minSignalDBm }
	rank, wantedCount, isWaiting := 0, 0, false
	for _, h := range t.ranking {
		h.isNearby = isCandidate(h) && (rank < nearbyCount || h.isNearby && rank < maxNearbyCount)
		if h.rank = rank; isCandidate(h) {
			rank++
		}
		if h.isWanted {
			t.reviewWantedLink(h, wantedCount, now)
		}
		if h.isWanted {
			n := t.neighbors.getNeighbor(h.id)
			wantedCount++
			isWaiting = isWaiting || (n == nil || n.metrics == nil || now < n.syncEndTime) && now-h.wantedTime < settlingTime
		}
	}
	// A new link's routes may replace the next candidate, so links are added one at a time.
	remainingCount := 1
	if wantedCount == 0 {
		remainingCount = bootLinkCount
	}
	strongerCount := 0
	for _, h := range t.ranking {
		if h.isWanted || !isCandidate(h) || !hasAllRoutes || !t.isShortcut(h) {
			h.neededTime = mesh.Never
		} else {
			h.neededTime = min(h.neededTime, now)
		}
		if !isWaiting && remainingCount > 0 && !h.isWanted && isCandidate(h) && now >= h.retryTime && t.isNeeded(h, strongerCount, now) {
			h.isWanted, h.wantedTime, h.upTime = true, now, now
			t.neighbors.environment.Counters["route_links_requested"]++
			if n := t.neighbors.getNeighbor(h.id); n == nil || !n.isSelected {
				remainingCount--
				t.neighbors.layer.ConnectDrone(h.id, h.address)
			}
		}
		if h.isWanted {
			strongerCount++
		}
	}
}

// setCopyPriority adapts the radios at once, because a copy lasts less than the interval between two reviews.
func (t *topology) setCopyPriority(priority int, now time.Duration) {
	if priority != t.copyPriority && t.hasReviewed {
		t.copyPriority = priority
		t.adaptRadio(now)
	}
}

func (t *topology) adaptRadio(now time.Duration) {
	surroundings := MeshSurroundings{MaxSignalDBm: t.ranking[0].signalDBm, BusyShare: t.neighbors.layer.GetMeshBusyShare(), CopyPriority: t.copyPriority}
	surroundings.SurgeShare = t.neighbors.layer.GetSurgeShare()
	for _, h := range t.ranking {
		if now-h.heardTime < rangeLifetime {
			surroundings.HeardCount++
		}
		if n := t.neighbors.getNeighbor(h.id); h.isNearby || h.isWanted || n != nil && n.isSelected {
			surroundings.MaxRangeMetres, surroundings.MinSignalDBm = max(surroundings.MaxRangeMetres, h.rangeMetres), min(surroundings.MinSignalDBm, h.expectedDBm)
		}
	}
	if t.heardCount = surroundings.HeardCount; t.radio != nil {
		t.radio.Adapt(surroundings)
	}
}

// isNeeded reports whether a link to h must be added, beside strongerCount wanted links to stronger drones.
func (t *topology) isNeeded(h *heardDrone, strongerCount int, now time.Duration) bool {
	hasSession := t.neighbors.getNeighbor(h.id) != nil
	if h.isNearby && (hasSession && strongerCount < maxWantedCount || strongerCount < bootLinkCount) && t.countReplacements(h.id, float64(t.getDistance(h))*costHysteresis) < replacementCount {
		return true
	}
	if h.isNearby && len(t.routes.held) > 0 && len(t.neighbors.drones) < replacementCount && t.graph.findUsable(h.id) != nil {
		return true // blockages have left no detour
	}
	return h.neededTime != mesh.Never && now-h.neededTime >= bridgeDelay+bridgeDelayPerHop*time.Duration(t.getDistance(h))/hopDistance
}

// isShortcut reports whether h has no route, or one that is much longer than a link to it.
func (t *topology) isShortcut(h *heardDrone) bool {
	return !t.routes.isReachable(h.id) || int(t.routes.routes[h.id].distance) > maxStretch*t.getDistance(h)+stretchAllowance
}

// reviewWantedLink clears h.isWanted if the link does not work or has been replaced.
func (t *topology) reviewWantedLink(h *heardDrone, strongerCount int, now time.Duration) {
	n := t.neighbors.getNeighbor(h.id)
	if n == nil {
		if now-h.upTime >= connectTimeout && t.routes.getHeld(h.id) == nil {
			h.isWanted, h.retryTime = false, now+connectPause
		}
		return
	}
	h.upTime = now
	if now-h.wantedTime < minLinkLifetime {
		return
	}
	distance := t.getDistance(h)
	count := t.countReplacements(h.id, float64(distance)/costHysteresis)
	isReplaced := count >= replacementCount
	if !h.isNearby || strongerCount > maxWantedCount {
		isReplaced = count > 0 || t.hasDetour(h.id, distance*(maxStretch+1)/2+stretchAllowance/2)
	}
	h.isWanted = !isReplaced || t.graph.isInSpanningTree(h.id)
}
