package link

import "github.com/vuhara/swarmnet/internal/net/radio"

// MaxBroadcastBytes is the largest data that Broadcast accepts.
const MaxBroadcastBytes = radio.MTU - 1

var broadcastAddresses = [interfaceCount]radio.Address{InterfaceMesh: radio.BroadcastMesh, InterfaceAccess: radio.BroadcastAccess}

// BroadcastHandler receives the data of Broadcast from any drone in range, with or without a link. The data is
// unauthenticated and valid only during the call. It reports whether the data was valid.
type BroadcastHandler func(kind Interface, data []byte, signalDBm float64) (isValid bool)

// SetBroadcastHandler registers handler, which is called from Receive.
func (l *Layer) SetBroadcastHandler(handler BroadcastHandler) { l.broadcastHandler = handler }

// Broadcast transmits data once, ahead of all queues, without encryption or acknowledgement. It panics if data exceeds MaxBroadcastBytes.
func (l *Layer) Broadcast(kind Interface, data []byte) {
	if len(data) > MaxBroadcastBytes {
		panic("link: data exceeds MaxBroadcastBytes")
	}
	l.packet = append(append(l.packet[:0], packetMeshBroadcast+byte(kind)), data...)
	l.radio.Send(broadcastAddresses[kind], l.packet, radio.Marking{Category: radio.CategoryVoice, Kind: radio.KindUrgent})
}

// BroadcastBulletin transmits a signed bulletin of up to MaxBroadcastBytes once, without encryption or
// acknowledgement. Every device that receives it applies it to its keyring.
func (l *Layer) BroadcastBulletin(kind Interface, signed []byte) {
	category := radio.CategoryBestEffort
	if kind == InterfaceMesh {
		category = radio.CategoryVideo // behind the batches it would be late by a second, in which other drones would repeat it
	}
	l.packet = append(append(l.packet[:0], packetBulletin), signed...)
	l.radio.Send(broadcastAddresses[kind], l.packet, radio.Marking{Category: category, Kind: radio.KindControl})
}

// SetBulletinObserver registers observe, which Receive calls after it has applied a bulletin that arrived outside any link.
func (l *Layer) SetBulletinObserver(observe func(signed []byte, isNew bool)) {
	l.handshaker.bulletinObserver = observe
}

// GetBroadcastBusyShare returns the busy share of the channel that carries a drone's broadcasts on InterfaceMesh.
func (l *Layer) GetBroadcastBusyShare() float64 { return l.GetBusyShare(InterfaceMesh) }

// GetBusyShare returns the part of the recent time in which a drone's radio of kind has sensed a carrier.
func (l *Layer) GetBusyShare(kind Interface) float64 { return l.interfaces[kind].contention.busyShare }

// HasNarrowMesh reports whether a drone's mesh channel is shared and 20 MHz wide.
func (l *Layer) HasNarrowMesh() bool { return l.interfaces[InterfaceMesh].isNarrowMesh() }

func (l *localNode) receiveBroadcast(packet *radio.Packet) bool {
	return l.broadcastHandler != nil && l.broadcastHandler(Interface(packet.Data[0]-packetMeshBroadcast), packet.Data[1:], packet.SignalDBm)
}
