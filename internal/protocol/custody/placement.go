package custody

import "github.com/vuhara/swarmnet/internal/base/mesh"

// IsDraining reports whether Drain has been called.
func (m *Manager) IsDraining() bool { return m.isDraining }

// ReplacePartner makes partnerID the partner of the item id, as a repair does. The previous partner keeps
// its copy until the new pair is confirmed.
func (m *Manager) ReplacePartner(id string, partnerID mesh.NodeID) {
	if c := m.copies.Get(id); c != nil {
		m.pairWith(c, partnerID)
	}
}
