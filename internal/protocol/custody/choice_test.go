package custody

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// slowLinkNetwork scales the rate of the first link by rateFactor, and gives the others otherLoss.
type slowLinkNetwork struct {
	mesh.Network
	rateFactor, otherLoss float64
}

func (n slowLinkNetwork) GetDroneLinks() []mesh.Link {
	links := n.Network.GetDroneLinks()
	links[0].BytesPerSecond *= n.rateFactor
	for index := 1; index < len(links); index++ {
		links[index].Loss = n.otherLoss
	}
	return links
}

func TestSecondCopyAvoidsANarrowLink(t *testing.T) {
	for _, entry := range []struct {
		rateFactor, otherLoss float64
		expectedIndex         int
	}{{0.5, 0.01, 1}, {0.05, 0.01, 2}, {0.05, 0.3, 1}} {
		s := newTestSwarm(t, 3, Tuning{})
		drone := s.drones[0]
		drone.config.Network = slowLinkNetwork{drone.config.Network, entry.rateFactor, entry.otherLoss}
		assert.Equal(t, mesh.DroneID(entry.expectedIndex), drone.choosePartner(&Item{}), "%+v", entry)
	}
}
