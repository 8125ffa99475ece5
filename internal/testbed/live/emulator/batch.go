package emulator

import (
	"net/netip"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio/udp"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi"
)

// batch holds the datagrams of one tick for one process. All but the last are padded to full size,
// as segmentation offload requires.
type batch struct {
	address netip.AddrPort
	data    []byte
}

// batcher collects a process's outgoing data by destination process.
type batcher struct {
	locate    func(mesh.NodeID) netip.AddrPort
	byNode    map[mesh.NodeID]*batch
	byAddress map[netip.AddrPort]*batch
	pending   []*batch
}

func newBatcher(locate func(mesh.NodeID) netip.AddrPort) batcher {
	return batcher{locate: locate, byNode: map[mesh.NodeID]*batch{}, byAddress: map[netip.AddrPort]*batch{}}
}

func (b *batcher) getBatch(id mesh.NodeID) *batch {
	result := b.byNode[id]
	if result == nil {
		address := b.locate(id)
		result = b.byAddress[address]
		if result == nil {
			result = &batch{address: address}
		}
		b.byNode[id], b.byAddress[address] = result, result
	}
	return result
}

// reserveBytes makes the next length bytes that the caller appends to target part of one datagram.
func (b *batcher) reserveBytes(target *batch, length int) {
	if len(target.data) == 0 {
		b.pending = append(b.pending, target)
	}
	if freeBytes := udp.MaxDatagramBytes - len(target.data)%udp.MaxDatagramBytes; freeBytes < length {
		target.data = append(target.data, make([]byte, freeBytes)...)
	}
}

func (b *batcher) appendRecord(target *batch, record *wifi.Record) {
	b.reserveBytes(target, record.GetEncodedLength())
	target.data = record.AppendTo(target.data)
}

func (b *batcher) flushBatches(socket *udp.Socket) error {
	for _, current := range b.pending {
		socket.Queue(current.address, current.data, udp.MaxDatagramBytes)
		current.data = current.data[:0]
	}
	b.pending = b.pending[:0]
	return socket.Flush()
}
