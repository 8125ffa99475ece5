package link

import (
	"encoding/binary"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/radio"
)

// The values of Tuning.Upload.
const (
	UploadBroadcast = "broadcast"
	UploadOverheard = "overheard" // needs a radio that delivers other nodes' unicast frames
)

// uploadNonceBit separates the nonces of upload packets from those of beacons.
const uploadCounterBytes, uploadHeaderBytes, uploadNonceBit = 4, dataHeaderBytes + 4, 1 << 31

// sendUploadPacket seals a data packet so that every neighbor can open it, and returns its airtime bytes.
func (n *Neighbor) sendUploadPacket(packet []byte) int {
	l, address := n.local, n.address
	l.uploadCounter++
	packet = slices.Insert(packet, dataHeaderBytes, binary.LittleEndian.AppendUint32(nil, l.uploadCounter)...)
	packet[0] = packetUpload
	packet = n.radio.beacon.sealer.Seal(packet[:uploadHeaderBytes], l.makeNonce(l.uploadCounter|uploadNonceBit), packet[uploadHeaderBytes:], packet[:uploadHeaderBytes])
	if l.tuning.Upload == UploadBroadcast {
		address = radio.BroadcastAccess
	}
	l.radio.Send(address, packet, 0)
	return getAirBytes(packet)
}

// receiveUploadPacket applies a packet for this node. Of another node's, it delivers the chunk and acknowledges nothing.
func (l *localNode) receiveUploadPacket(packet *radio.Packet) bool {
	data, index := packet.Data, slices.IndexFunc(l.table.up, func(n *Neighbor) bool { return n.address == packet.Source })
	if index < 0 || len(data) < uploadHeaderBytes+tagBytes {
		return false
	}
	n, nonce := l.table.up[index], l.makeNonce(binary.LittleEndian.Uint32(data[dataHeaderBytes:])|uploadNonceBit)
	plaintext, err := n.session.beacon.opener.Open(data[uploadHeaderBytes:uploadHeaderBytes], nonce, data[uploadHeaderBytes:], data[:uploadHeaderBytes])
	var content body
	if err != nil || !content.decode(plaintext) || len(content.frames) <= frameHeaderBytes {
		return false
	}
	if number := binary.LittleEndian.Uint32(data[4:]); binary.LittleEndian.Uint32(data)>>8 == n.session.localIndex {
		return n.session.replay.isFresh(number) && n.session.applyPacket(packet, number, &content)
	}
	header, datagram := binary.LittleEndian.Uint16(content.frames), content.frames[frameHeaderBytes:]
	if header&frameFragment == 0 && int(header&frameLengthMask) == len(datagram) && mesh.Protocol(datagram[0]) == mesh.ProtocolTransfer {
		l.countEvent("link_overheard_packets")
		l.handler.HandleDatagram(n, mesh.ClassBulk, datagram)
	}
	return true
}
