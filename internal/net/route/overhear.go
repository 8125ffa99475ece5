package route

import "github.com/vuhara/swarmnet/internal/base/mesh"

var _ mesh.Monitor = (*Router)(nil)

// SendOverhearable implements mesh.Monitor.
func (r *Router) SendOverhearable(destination mesh.NodeID, protocol mesh.Protocol, payload []byte) bool {
	direct := r.getNeighbor(destination)
	if direct == nil {
		return r.Send(destination, protocol, mesh.ClassBulk, payload)
	}
	r.header = r.header[:0].Byte(byte(protocol))
	return r.layer.SendOverhearable(direct.link, r.header, payload)
}

// HandleOverheard implements mesh.Monitor. Only one protocol can have a handler.
func (r *Router) HandleOverheard(protocol mesh.Protocol, handler func(payload []byte)) {
	r.layer.SetOverheardHandler(func(data []byte) {
		if len(data) > 0 && data[0] == byte(protocol) {
			handler(data[1:])
		}
	})
}

// PredictOverhearing implements mesh.Monitor.
func (r *Router) PredictOverhearing(handheld, listener mesh.NodeID, repairSecondsPerByte float64) mesh.Overhearing {
	client := r.getNeighbor(handheld)
	if client == nil || r.access.server == nil {
		return mesh.Overhearing{}
	}
	return r.access.server.PredictOverhearing(client.link.GetMeanSignal(), &client.motion, listener, repairSecondsPerByte)
}

// GetMeshBusyShare implements access.Neighborhood.
func (a *accessControl) GetMeshBusyShare() float64 { return a.neighbors.layer.GetMeshBusyShare() }

// LimitRates implements mesh.Monitor.
func (r *Router) LimitRates(rateCount uint8) {
	if r.access.roamer != nil {
		r.access.roamer.LimitRates(rateCount)
	}
}
