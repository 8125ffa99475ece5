package route

import "github.com/vuhara/swarmnet/internal/base/mesh"

// CancelDatagrams implements mesh.Network.
func (r *Router) CancelDatagrams(id mesh.NodeID, protocol mesh.Protocol, class mesh.Class, matches func(payload []byte) bool) {
	direct := r.getNeighbor(id)
	if direct == nil {
		return
	}
	direct.link.CancelDatagrams(class, func(data []byte) bool {
		if len(data) == 0 || data[0] >= kindRelayed {
			return false
		}
		decodedProtocol, payload, isReadable := r.formats.DecodeDatagram(mesh.Protocol(data[0]), data[1:])
		return isReadable && decodedProtocol == protocol && matches(payload)
	})
}
