package wifi

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
)

// ipv4Encapsulation is the LLC and SNAP header of an IPv4 packet.
var ipv4Encapsulation = []byte{0xaa, 0xaa, 0x03, 0, 0, 0, 0x08, 0x00}

// decodeOverheardFrame returns a copy of the UDP datagram in an 802.11s unicast between two nodes other than self, or
// nil for any other frame. A radiotap header precedes the frame. The link layer authenticates the content.
func decodeOverheardFrame(frame []byte, self net.HardwareAddr) *Datagram {
	const (
		qosData, fourAddresses         = 0x88, 0x03
		fragmentOrProtected            = 0x04 | 0x40
		qosOffset, meshOffset          = 30, 32
		hasAMSDU                       = 0x80
		meshBytes, addressBytes        = 6, 6
		ipBytes, udpBytes, udpProtocol = 20, 8, 17
	)
	if len(frame) < 4 {
		return nil
	}
	frame = frame[min(int(binary.LittleEndian.Uint16(frame[2:])), len(frame)):]
	if len(frame) <= meshOffset || frame[0] != qosData || frame[1]&(fourAddresses|fragmentOrProtected) != fourAddresses || frame[qosOffset]&hasAMSDU != 0 ||
		bytes.Equal(frame[4:10], self) || bytes.Equal(frame[10:16], self) {
		return nil
	}
	extraAddressCount := int(frame[meshOffset] & 0x03)
	packet, isIPv4 := bytes.CutPrefix(frame[min(meshOffset+meshBytes+addressBytes*extraAddressCount, len(frame)):], ipv4Encapsulation)
	// A node's packets have no IP options, and are never fragments.
	if !isIPv4 || len(packet) < ipBytes+udpBytes || packet[0] != 0x45 || packet[9] != udpProtocol || binary.BigEndian.Uint16(packet[6:])&0x3fff != 0 {
		return nil
	}
	udp := packet[ipBytes:]
	length := int(binary.BigEndian.Uint16(udp[4:]))
	if length <= udpBytes || length > len(udp) {
		return nil
	}
	return &Datagram{
		Source:      netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[12:])), binary.BigEndian.Uint16(udp)),
		Destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[16:])), binary.BigEndian.Uint16(udp[2:])),
		Data:        bytes.Clone(udp[udpBytes:length]),
	}
}
