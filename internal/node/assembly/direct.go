package assembly

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/net/direct"
	"github.com/vuhara/swarmnet/internal/net/link"
)

// newDirectNetwork returns nil on a drone and on its camera, which have no links between handhelds.
func newDirectNetwork(config link.Config, access *link.Layer) *direct.Network {
	if self := config.Environment.Self.ID; self.IsDrone() || self.IsCamera() {
		return nil
	}
	return direct.New(config, access)
}

// allLinks implements bulletin.Neighborhood, so that revocations and keys also spread between handhelds.
type allLinks struct {
	access *link.Layer
	direct *direct.Network // may be nil
}

func (l allLinks) GetNeighbors() []*link.Neighbor {
	if l.direct == nil {
		return l.access.GetNeighbors()
	}
	return slices.Concat(l.access.GetNeighbors(), l.direct.GetNeighbors())
}
