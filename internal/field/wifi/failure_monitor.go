package wifi

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/net/radio"
)

// peerWatchDuration is for how long after a unicast the counter of its destination is polled. It covers the wait in the radio's queue.
const peerWatchDuration = 2 * time.Second

// watchedPeer is the destination of a recent unicast.
type watchedPeer struct {
	interfaceName string
	address       netip.AddrPort
}

// FailureMonitor implements radio.Settings.ReportsFailures. It queries only the peers in use, because a mesh radio has about
// a hundred. Its methods are safe for concurrent use.
type FailureMonitor struct {
	// readFailedCount returns NL80211_STA_INFO_TX_FAILED of a peer, or 0 if the driver has no such station or counter.
	readFailedCount func(watchedPeer) int
	closeReader     func() error
	changes         chan struct{}
	failedCounts    map[watchedPeer]int // the readings other than 0; only Run uses it

	mutex     sync.Mutex
	sendTimes map[watchedPeer]time.Time
}

func newFailureMonitor(readFailedCount func(watchedPeer) int, closeReader func() error) *FailureMonitor {
	return &FailureMonitor{
		readFailedCount: readFailedCount, closeReader: closeReader, changes: make(chan struct{}, 1),
		failedCounts: map[watchedPeer]int{}, sendTimes: map[watchedPeer]time.Time{},
	}
}

// RecordUnicast takes the destination of a packet that leaves by device. It does not block.
func (m *FailureMonitor) RecordUnicast(device *Device, destination netip.AddrPort) {
	if !device.client.getSettings()[device.role].ReportsFailures {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.sendTimes) == 0 {
		signalChange(m.changes)
	}
	m.sendTimes[watchedPeer{device.Interface, destination}] = time.Now()
}

// Run calls reportFailure with each peer to which the radio has dropped a packet, until ctx ends.
func (m *FailureMonitor) Run(ctx context.Context, reportFailure func(netip.AddrPort)) error {
	for {
		var nextPoll <-chan time.Time
		if m.pollPeers(time.Now(), reportFailure) {
			nextPoll = time.After(radio.FailurePollInterval)
		}
		select {
		case <-ctx.Done():
			return m.closeReader()
		case <-nextPoll:
		case <-m.changes:
		}
	}
}

// pollPeers reads the counter of each watched peer, and reports whether there is one.
func (m *FailureMonitor) pollPeers(now time.Time, reportFailure func(netip.AddrPort)) (hasPeers bool) {
	m.mutex.Lock()
	maps.DeleteFunc(m.sendTimes, func(_ watchedPeer, sendTime time.Time) bool { return now.Sub(sendTime) > peerWatchDuration })
	peers := slices.Collect(maps.Keys(m.sendTimes))
	m.mutex.Unlock()
	for _, peer := range peers {
		switch count := m.readFailedCount(peer); count {
		case 0:
			delete(m.failedCounts, peer)
		case m.failedCounts[peer]:
		default: // a smaller count is that of a new peering, which has had a failure too
			m.failedCounts[peer] = count
			reportFailure(peer.address)
		}
	}
	return len(peers) > 0
}
