package capacity

import (
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/net/radio"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

// Resource is something that a swarm can run out of.
type Resource int

// The resources.
const (
	Processors Resource = iota
	AccessAirtime
	MeshAirtime
	resourceCount
)

// Estimate is the outcome for one load.
type Estimate struct {
	// Headroom is the factor on the load up to which 99% of the jobs and messages arrive within 3 s. Limit is what runs out first.
	Headroom float64
	Limit    Resource
	// MeanUsages holds the use of each resource as a share of what it sustains, averaged over the drones by their load.
	MeanUsages [resourceCount]float64
	// Usages holds each drone's use of its scarcest resource.
	Usages []float64
	// Servers holds the index of each user's drone, or -1 if it has none.
	Servers []int
}

// cell is a drone with the traffic of its users.
type cell struct {
	neighbors                            []int
	rescuerCount, jobsPerS, messagesPerS float64
	// meshAirtime is the share of the time in which that traffic occupies the channels between drones.
	meshAirtime float64
	demands     [resourceCount]float64
}

// estimator sums the demand on each resource at each drone.
type estimator struct {
	*Network
	load  Load
	cells []cell
	// third is nil without a third radio.
	mesh, third *hardware.Channel
}

// EstimateLoad returns how near to its limits load takes the swarm, which must have two drones.
func (n *Network) EstimateLoad(load Load) Estimate {
	e := &estimator{Network: n, load: load, cells: make([]cell, len(n.Stations)), mesh: &n.Profile[n.Profile.FindRole(radio.RoleMesh)]}
	if index := n.Profile.FindRole(radio.RoleThird); index >= 0 {
		e.third = &n.Profile[index]
	}
	for index := range e.cells {
		e.cells[index].neighbors = findNearest(n.Stations, n.Stations[index], neighborCount+1)[1:]
	}
	var jobWeight, messageWeight float64
	for _, user := range n.Users {
		jobWeight, messageWeight = jobWeight+user.JobWeight, messageWeight+user.MessageWeight
	}
	servers := n.assignUsers()
	for index, user := range n.Users {
		if servers[index] >= 0 {
			e.addUser(user, servers[index], load.JobsPerS*divideOrZero(user.JobWeight, jobWeight), load.MessagesPerS*divideOrZero(user.MessageWeight, messageWeight))
		}
	}
	for index := range e.cells {
		e.addCell(index)
	}
	estimate := e.summarizeDemands()
	estimate.Servers = servers
	return estimate
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

// addUser adds the airtime of the user's uploads and messages at every drone that senses it.
func (e *estimator) addUser(user User, server int, jobsPerS, messagesPerS float64) {
	c, channel := &e.cells[server], e.Channels[server]
	c.rescuerCount, c.jobsPerS, c.messagesPerS = c.rescuerCount+user.Count, c.jobsPerS+jobsPerS, c.messagesPerS+messagesPerS
	copyS, isOnAccess := e.getCopyTime(user, server)
	c.meshAirtime += jobsPerS * copyS
	airtime := messagesPerS*accessMessageS + (jobsPerS*e.load.UploadBytes+messagesPerS*accessMessageBytes)/getBytesPerS(channel, e.getUplinkSNR(user, server)/accessMargin)
	if isOnAccess {
		airtime += jobsPerS * copyS
	}
	c.demands[AccessAirtime] += airtime
	for index := range e.cells {
		if index != server && e.Channels[index] == channel {
			// A loss on the ground weakens the wanted signal as much as the interference, and the drones' own frames not at all.
			snr := e.getUplinkSNR(user, index) * hardware.ToRatio(e.GroundLossDB)
			e.cells[index].demands[AccessAirtime] += airtime * otherCellWeight * snr / (snr + sensedSNR)
		}
	}
}

func (n *Network) getUplinkSNR(user User, index int) float64 {
	return n.getSNR(n.Channels[index], handheld, drone, n.Stations[index].Distance(user.Position))
}

// getCopyTime returns the airtime in seconds of the part of an upload that the best standby does not overhear, and whether the access channel shares it.
func (e *estimator) getCopyTime(user User, server int) (leastS float64, isOnAccess bool) {
	leastS = math.Inf(1)
	for _, standby := range e.cells[server].neighbors {
		distanceM, channel := e.Stations[server].Distance(e.Stations[standby]), e.Channels[server]
		missedBytes, bytesPerS, hasAccessPath := e.load.UploadBytes, e.getMeshBytesPerS(distanceM), false
		if e.Channels[standby] == channel {
			ratio := overhearingMargin * e.getUplinkSNR(user, standby) / min(e.getUplinkSNR(user, server), fullRateSNR)
			missedBytes /= 1 + ratio*ratio
			if hasAccessPath = len(e.mesh.Numbers) == 1 && e.third == nil && distanceM < accessPathM; hasAccessPath {
				bytesPerS += accessPathFactor * getBytesPerS(channel, e.getSNR(channel, drone, drone, distanceM)/meshMargin)
			}
		}
		if missedBytes/bytesPerS < leastS {
			leastS, isOnAccess = missedBytes/bytesPerS, hasAccessPath
		}
	}
	return leastS, isOnAccess
}

func (e *estimator) getMeshBytesPerS(distanceM float64) float64 {
	getRate := func(channel *hardware.Channel) float64 {
		bytesPerS := getBytesPerS(channel, e.getSNR(channel, drone, drone, distanceM)/meshMargin)
		if len(channel.Numbers) == 1 {
			return narrowMeshFactor * bytesPerS
		}
		return bytesPerS
	}
	switch {
	case e.third == nil:
		return getRate(e.mesh)
	case len(e.mesh.Numbers) == 1:
		return getRate(e.mesh) + getRate(e.third)
	}
	return thirdRadioGain * (getRate(e.mesh) + getRate(e.third))
}

// addCell adds the scans of the cell at index, and the airtime of its copies and of its messages' hops at every drone that senses it.
func (e *estimator) addCell(index int) {
	c, station := &e.cells[index], e.Stations[index]
	// The nearest drone may be the other of a pair, so the second nearest gives the length of a hop.
	scanShare, hopM := c.jobsPerS*e.load.WorkS, station.Distance(e.Stations[c.neighbors[min(1, len(c.neighbors)-1)]])
	c.demands[Processors] += scanShare * (1 - standbyShare)
	for _, neighbor := range c.neighbors {
		e.cells[neighbor].demands[Processors] += scanShare * standbyShare / float64(len(c.neighbors))
	}
	var distanceSum, rescuerCount float64
	for other := range e.cells {
		distanceSum, rescuerCount = distanceSum+e.cells[other].rescuerCount*station.Distance(e.Stations[other]), rescuerCount+e.cells[other].rescuerCount
	}
	pathM := nearbyShare*nearbyDistanceM + anywhereShare*divideOrZero(distanceSum, rescuerCount) + commandPostShare*station.Distance(e.CommandPost)
	c.meshAirtime += c.messagesPerS * pathM / max(hopM, nearbyDistanceM) * meshMessageBytes / e.getMeshBytesPerS(hopM)
	for other := range e.cells {
		distance := station.Distance(e.Stations[other]) / meshSensingM
		e.cells[other].demands[MeshAirtime] += c.meshAirtime / (1 + distance*distance)
	}
}

// summarizeDemands compares the mean demands with the limits. For airtime, a plain mean predicts better than the worst drone, because
// handhelds and drones leave a busy channel.
func (e *estimator) summarizeDemands() (estimate Estimate) {
	limits := [resourceCount]float64{processorLimit / (1 + e.load.WorkS/processorHalvingS), accessLimit, meshLimit / (1 + float64(len(e.cells))/meshHalvingCount)}
	exponents := [resourceCount]float64{processorExponent, 1, 1}
	getWeight := func(c cell) float64 {
		return divideOrZero(c.jobsPerS, e.load.JobsPerS) + divideOrZero(c.messagesPerS, e.load.MessagesPerS)
	}
	totalWeight := 0.0
	for _, c := range e.cells {
		totalWeight += getWeight(c)
	}
	for _, c := range e.cells {
		for resource, limit := range limits {
			c.demands[resource] /= limit
			estimate.MeanUsages[resource] += math.Pow(c.demands[resource], exponents[resource]) * divideOrZero(getWeight(c), totalWeight)
		}
		estimate.Usages = append(estimate.Usages, slices.Max(c.demands[:]))
	}
	for resource, exponent := range exponents {
		estimate.MeanUsages[resource] = math.Pow(estimate.MeanUsages[resource], 1/exponent)
	}
	highest := slices.Max(estimate.MeanUsages[:])
	estimate.Headroom, estimate.Limit = divideOrZero(1, highest), Resource(slices.Index(estimate.MeanUsages[:], highest))
	return estimate
}
