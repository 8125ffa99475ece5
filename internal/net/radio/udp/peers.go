package udp

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A listed peer is silent once it has not been heard for silenceTimeout.
	silenceTimeout = 3 * time.Second
	// probeInterval is the least time between two probes of one silent peer. A probe is the first broadcasts of one tick, because
	// a call is useless without the certificate before it.
	probeInterval = 250 * time.Millisecond
	// maxProbePacketCount allows for a beacon, and a call with its certificate and solicitation.
	maxProbePacketCount = 4
	// probeBufferBytes bounds what the kernel charges to the send buffer for one probe.
	probeBufferBytes = maxProbePacketCount * 2560
)

// peer is a node that gets each broadcast as a packet of its own.
type peer struct {
	address              netip.AddrPort
	heardTime, probeTime time.Time
	probeTick            uint64 // the Radio.tick of probeTime
	probeCount           int    // the packets of that probe
}

// SetPeers lists the nodes that receive the broadcasts of a network without them.
func (r *Radio) SetPeers(meshPeers, accessPeers []netip.AddrPort) {
	r.peers = map[netip.AddrPort]*peer{}
	listPeers := func(addresses []netip.AddrPort) (peers []*peer) {
		for _, address := range addresses {
			if r.peers[address] == nil {
				r.peers[address] = &peer{address: address}
			}
			peers = append(peers, r.peers[address])
		}
		return peers
	}
	r.meshPeers, r.accessPeers = listPeers(meshPeers), listPeers(accessPeers)
}

// sendToPeers sends data to each peer that was heard, and to the silent ones in turn. A packet for an absent
// peer occupies the send buffer until ARP gives up, so silent peers may fill only half of it.
func (r *Radio) sendToPeers(peers []*peer, data []byte) {
	now := time.Now()
	slices.SortStableFunc(peers, func(a, b *peer) int { return a.probeTime.Compare(b.probeTime) })
	for _, current := range peers {
		if isProbed := current.probeTick == r.tick && current.probeCount > 0; now.Sub(current.heardTime) >= silenceTimeout {
			switch {
			case isProbed && current.probeCount < maxProbePacketCount:
				current.probeCount++
			case isProbed || now.Sub(current.probeTime) < probeInterval || !r.reserveProbe():
				continue
			default:
				current.probeTime, current.probeTick, current.probeCount = now, r.tick, 1
			}
		}
		r.socket.Queue(current.address, data, len(data))
	}
}

func (r *Radio) reserveProbe() bool {
	if r.probeBudgetBytes == nil {
		bufferBytes, _ := unix.GetsockoptInt(r.socket.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF) // Flush reports a bad descriptor
		r.probeBudgetBytes = new(bufferBytes/2 - r.socket.getUnsentBytes())
	}
	*r.probeBudgetBytes -= probeBufferBytes
	return *r.probeBudgetBytes >= 0
}
