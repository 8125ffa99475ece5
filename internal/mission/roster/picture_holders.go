package roster

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// fallbackHolderCount exceeds 1, so that a picture can be fetched while a holder is out of coverage.
const fallbackHolderCount = 4

// ListPictureRecipients returns the handhelds that get the pictures of sender's reports without asking: the other
// command posts or, if there is none, its team.
func (r *Roster) ListPictureRecipients(sender mesh.NodeID) []mesh.NodeID {
	if slices.ContainsFunc(r.commandPosts, func(id mesh.NodeID) bool { return id != sender }) {
		return r.commandPosts
	}
	return r.GetAudience(sender)
}

// ListPictureHolders returns the handhelds that keep a picture which sender gives to all hands.
func (r *Roster) ListPictureHolders(sender mesh.NodeID) []mesh.NodeID {
	if holders := r.ListPictureRecipients(sender); slices.ContainsFunc(holders, func(id mesh.NodeID) bool { return id != sender }) {
		return holders
	}
	return r.ListFallbackHolders(sender)
}

// ListFallbackHolders returns the holders of a sender with neither another command post nor a team mate.
func (r *Roster) ListFallbackHolders(sender mesh.NodeID) (holders []mesh.NodeID) {
	for _, contact := range r.Contacts {
		if contact.ID != sender {
			holders = append(holders, contact.ID)
		}
	}
	slices.Sort(holders)
	return holders[:min(len(holders), fallbackHolderCount)]
}

// ListSubstituteHolders returns the team mates that get a picture of sender whose command posts are all revoked before they have it.
func (r *Roster) ListSubstituteHolders(sender mesh.NodeID) []mesh.NodeID {
	teamMates := slices.DeleteFunc(r.GetAudience(sender), func(id mesh.NodeID) bool { return id == sender || slices.Contains(r.commandPosts, id) })
	return teamMates[:min(len(teamMates), fallbackHolderCount)]
}
