package mesh

// LargeSwarmCount is the number of drones beyond which a shared mesh carries less for each drone. A far datagram takes more hops, and
// most drones of a smaller swarm are near its edge, where they share the channel with fewer others. See journal/large-wifi-swarm.md.
const LargeSwarmCount = 160

// GetSwarmFactor returns how many times as much of a drone's share of a shared mesh a far message takes among droneCount drones
// as in a small swarm.
func GetSwarmFactor(droneCount int) float64 { return max(float64(droneCount)/LargeSwarmCount, 1) }

// GetSwarmLoad returns Link.SwarmLoad for the busy share of a shared mesh channel among droneCount drones.
func GetSwarmLoad(busyShare float64, droneCount int) float64 {
	// The busy share of a load of 1 falls from maxBusyShare to largeBusyShare at fullFactor. The load rises by 1 in sharePerLoad.
	const largeBusyShare, fullFactor, sharePerLoad = 0.55, 2.5, 0.1
	if droneCount <= LargeSwarmCount {
		return 0
	}
	fullShare := maxBusyShare - (maxBusyShare-largeBusyShare)*min((GetSwarmFactor(droneCount)-1)/(fullFactor-1), 1)
	return max(1+(busyShare-fullShare)/sharePerLoad, 0)
}
