package tunnel

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// MeshDevice is the name of the device on which a drone's routing daemon runs.
const MeshDevice = "mesh0"

// Drone connects the current network namespace to the radio of one drone.
type Drone struct {
	id                       mesh.NodeID
	radio                    radio.Radio
	now                      func() time.Duration
	meshDevice, accessDevice *device
	neighbors                signalTable
	nextBeacon               time.Duration
	frame                    []byte
}

// GetLinkLocalAddress returns the address at which a neighbor reaches a drone on MeshDevice without routing.
func GetLinkLocalAddress(drone mesh.NodeID) netip.Addr {
	return netip.AddrFrom16([16]byte{0: 0xfe, 1: 0x80, 14: byte(drone >> 8), 15: byte(drone)})
}

// AppendHardwareAddress appends the Ethernet address of a node, which ends with its ID.
func AppendHardwareAddress(buffer []byte, id mesh.NodeID) net.HardwareAddr {
	return binary.BigEndian.AppendUint32(append(buffer, 2, 0), uint32(id))
}

// NewDrone creates and configures the devices of drone id in a swarm of droneCount.
func NewDrone(id mesh.NodeID, droneCount int, r radio.Radio, now func() time.Duration) (d *Drone, err error) {
	d = &Drone{id: id, radio: r, now: now}
	d.meshDevice, err = openDevice(MeshDevice, unix.IFF_TAP)
	if err != nil {
		return nil, err
	}
	d.accessDevice, err = openDevice("access0", unix.IFF_TUN)
	if err != nil {
		return nil, err
	}
	commands := []string{
		"link set lo up",
		fmt.Sprintf("link set mesh0 address %s mtu %d addrgenmode none", AppendHardwareAddress(nil, id), radio.MTU),
		"link set mesh0 up",
		fmt.Sprintf("link set access0 mtu %d up", radio.MTU),
		fmt.Sprintf("address add %s/32 dev mesh0", GetAddress(id)),
		fmt.Sprintf("route add 10.0.0.0/8 dev access0 src %s", GetAddress(id)),
		fmt.Sprintf("route add unreachable %s/%d", GetAddress(0), 32-bits.Len32(uint32(mesh.MaxDroneID))),
		fmt.Sprintf("address add %s/64 dev mesh0 nodad", GetLinkLocalAddress(id)),
	}
	for index := range droneCount {
		if peer := mesh.DroneID(index); peer != id {
			for _, address := range []netip.Addr{GetAddress(peer), GetLinkLocalAddress(peer)} {
				commands = append(commands, fmt.Sprintf("neighbor add %s lladdr %s dev mesh0 nud permanent", address, AppendHardwareAddress(nil, peer)))
			}
		}
	}
	return d, RunIPCommands(commands)
}

// RankNeighbors returns the drones that this drone hears, strongest first. Any goroutine may call it.
func (d *Drone) RankNeighbors() []mesh.NodeID { return d.neighbors.rankDrones(d.now(), 0, 0) }

// Tick moves packets from the radio to the kernel and back. The kernel forwards and acknowledges
// within the write, so a hop costs no more ticks than it does in swarmnet.
func (d *Drone) Tick() {
	now := d.now()
	d.radio.Poll(func(packet radio.Packet) { d.receivePacket(packet, now) })
	d.meshDevice.readPackets(func(frame []byte) {
		destination := radio.Address(binary.BigEndian.Uint32(frame[2:]))
		if isMulticast := frame[0]&1 != 0; isMulticast {
			d.radio.Send(radio.BroadcastMesh, frame[EthernetHeaderBytes:], radio.Marking{ControlBytes: len(frame) - EthernetHeaderBytes})
		} else {
			d.radio.Send(destination, frame[EthernetHeaderBytes:], radio.Marking{})
		}
	})
	d.accessDevice.readPackets(func(packet []byte) {
		if _, destination := getEndpoints(packet); destination.IsHandheld() {
			d.radio.Send(radio.Address(destination), packet, radio.Marking{})
		}
	})
	if now >= d.nextBeacon {
		d.nextBeacon = now + beaconInterval
		var beacon [beaconBytes]byte
		d.radio.Send(radio.BroadcastAccess, beacon[:], radio.Marking{ControlBytes: len(beacon)})
		d.radio.Send(radio.BroadcastMesh, beacon[:], radio.Marking{ControlBytes: len(beacon)})
	}
}

func (d *Drone) receivePacket(packet radio.Packet, now time.Duration) {
	switch source := mesh.NodeID(packet.Source); {
	case packet.Data[0] == beaconMarker:
		d.neighbors.addSample(source, packet.SignalDBm, now)
	case source.IsDrone():
		etherType := uint16(unix.ETH_P_IP)
		if packet.Data[0]>>4 == 6 {
			etherType = unix.ETH_P_IPV6
		}
		d.frame = AppendHardwareAddress(AppendHardwareAddress(d.frame[:0], d.id), source)
		d.frame = append(binary.BigEndian.AppendUint16(d.frame, etherType), packet.Data...)
		d.meshDevice.writePacket(d.frame)
	default:
		d.accessDevice.writePacket(packet.Data)
	}
}
