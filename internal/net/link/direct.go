package link

import "github.com/vuhara/swarmnet/internal/net/radio"

// DirectFlag is set in the first byte of each packet between two handhelds. Their links belong to a second Layer on the
// same radio, which has Config.IsDirect, so that nothing mistakes them for links to drones.
const DirectFlag = 0x80

// PacketDirectCall is the first byte of a handheld's broadcast to other handhelds, which drones hear too.
const PacketDirectCall = DirectFlag | packetData | 0x0f

// SetDirectReceiver registers the function that Receive calls for each packet with DirectFlag.
func (l *Layer) SetDirectReceiver(receive func(radio.Packet)) { l.receiveDirect = receive }

// passDirectPacket reports whether packet, which is not empty, is of this version and for the links between handhelds.
func (l *Layer) passDirectPacket(packet radio.Packet) bool {
	if l.receiveDirect == nil {
		return packet.Data[0] == PacketDirectCall
	}
	isDirect := packet.Data[0]>>4 == PacketDirectCall>>4
	if isDirect {
		l.receiveDirect(packet)
	}
	return isDirect
}
