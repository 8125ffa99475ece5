package link

import (
	"cmp"
	"time"
)

// At one load, a drone at the edge senses its channel 40% busy and one in the middle 65%, so no level shows an overload at both. A rise
// above the drone's own usual share does. See journal/surges.md.
const (
	// usualShareMemory is the time constant of the usual share. It exceeds the time in which flow control and admission react.
	usualShareMemory = 10 * time.Second
	// minUsualShare keeps a rise from a light to an ordinary load from counting as a surge.
	minUsualShare = 0.4
	// A channel below minLoadedShare shows nothing of the drone's share under load. That is then assumed to be defaultUsualShare,
	// as in the middle of a swarm, whose drones would otherwise be the only ones to yield when a load begins.
	minLoadedShare, defaultUsualShare = 0.25, 0.65
)

// updateUsualShare takes the busy share of the time elapsed since the previous call.
func (m *contentionMeter) updateUsualShare(elapsed time.Duration) {
	targetShare := max(m.busyShare, minUsualShare)
	if m.busyShare < minLoadedShare {
		targetShare = defaultUsualShare
	}
	m.usualShare = cmp.Or(m.usualShare, defaultUsualShare)
	m.usualShare += (targetShare - m.usualShare) * float64(elapsed) / float64(elapsed+usualShareMemory)
}

// GetSurgeShare returns by how much the busy share of a drone's mesh channel exceeds its usual one, or 0.
func (l *Layer) GetSurgeShare() float64 {
	m := &l.interfaces[InterfaceMesh].contention
	return max(m.busyShare-m.usualShare, 0)
}
