package roster

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
)

// ListRevoked returns the revoked handhelds, ascending. The caller must not modify the result.
func (r *Roster) ListRevoked() []mesh.NodeID { return r.revoked }

// ListFormerMembers returns the handhelds that are or ever were in team. Some may be revoked, or occur twice.
func (r *Roster) ListFormerMembers(team string) []mesh.NodeID {
	team = identity.FoldCallsign(team)
	return slices.Concat(r.teams[team], r.movedByTeam[team])
}

// CountTeamChanges returns the number of moves between teams. A roster with fewer than another is outdated.
func (r *Roster) CountTeamChanges() (count int) {
	for _, teams := range r.teamHistory {
		count += len(teams) - 1
	}
	return count
}

// ListTeams returns the teams that id is or was in. The present one is last, and may be empty.
func (r *Roster) ListTeams(id mesh.NodeID) []string {
	return append(slices.Clip(r.teamHistory[id]), r.GetContact(id).Team)
}
