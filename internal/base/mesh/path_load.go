package mesh

import "time"

const (
	// A link is congested if a datagram waits for maxQueueWait plus holdShare of Link.Hold, beyond that hold.
	maxQueueWait, holdShare = 60 * time.Millisecond, 0.3
	// A shared channel is from maxBusyShare on, and its load is 0 below minBusyShare. A few small datagrams for each link already keep it that busy.
	minBusyShare, maxBusyShare = 0.46, 0.66
	// A mesh of 20 MHz collapses at a smaller share, which omits its reservations and hidden senders. The share counts up to
	// narrowBusyExcess more, as the swarm grows to narrowDroneCount drones. See journal/narrow-mesh.md.
	narrowBusyExcess, narrowDroneCount = 0.5, 48
	// pathLoadScale fits a load of up to 4 into one byte.
	pathLoadScale = 64
)

// GetLoad returns a measure of the congestion that ClassMessage meets on the link. It exceeds 1 if more traffic would only lengthen
// a queue, or would collide and lower the rates of a shared channel. See journal/flow-control.md.
func (l *Link) GetLoad() float64 {
	busyShare := l.BusyShare
	if l.NarrowBusyShare > 0 {
		busyShare *= 1 + narrowBusyExcess*min(float64(l.ReachableDroneCount)/narrowDroneCount, 1)
	}
	return max(l.SwarmLoad, GetWaitLoad(l.QueueDelay-l.Hold, l.Hold), (busyShare-minBusyShare)/(maxBusyShare-minBusyShare))
}

// GetWaitLoad returns the load of a link whose datagrams wait for wait beyond hold.
func GetWaitLoad(wait, hold time.Duration) float64 {
	return float64(wait) / (float64(maxQueueWait) + holdShare*float64(hold))
}

// EncodePathLoad returns the last byte of a payload of ProtocolDelivery. The network raises it to the highest Link.GetLoad
// on the path, so the destination learns of a congestion that neither end's links show.
func EncodePathLoad(load float64) byte { return byte(min(max(load*pathLoadScale, 0), 255)) }

// DecodePathLoad is the inverse of EncodePathLoad.
func DecodePathLoad(encoded byte) float64 { return float64(encoded) / pathLoadScale }
