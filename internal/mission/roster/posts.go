package roster

import (
	"cmp"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// ListCommandPosts returns the command posts that are not revoked. The caller must not modify the result.
func (r *Roster) ListCommandPosts() []mesh.NodeID { return r.commandPosts }

// ListReachedPosts returns the command posts, revoked or not, that have confirmed sent.
func (r *Roster) ListReachedPosts(sent message.Status) []mesh.NodeID {
	return slices.DeleteFunc(slices.Clone(sent.Recipients), func(id mesh.NodeID) bool {
		return !r.byID[id].IsCommandPost || slices.Contains(sent.Undelivered, id) || slices.Contains(sent.Revoked, id)
	})
}

func (r *Roster) HasRevokedPost() bool {
	return slices.ContainsFunc(r.revoked, func(id mesh.NodeID) bool { return r.byID[id].IsCommandPost })
}

func (r *Roster) HasHadPost() bool { return len(r.commandPosts) > 0 || r.HasRevokedPost() }

// IsMissedByPosts reports whether sent has reached no command post and never will, in a mission that has had one.
// The outbox may learn of a revocation before the roster does.
func (r *Roster) IsMissedByPosts(sent message.Status) bool {
	isEnrolledPost := func(id mesh.NodeID) bool {
		return slices.Contains(r.commandPosts, id) && !slices.Contains(sent.Revoked, id) && !slices.Contains(sent.Abandoned, id)
	}
	return !slices.ContainsFunc(sent.Recipients, isEnrolledPost) && len(r.ListReachedPosts(sent)) == 0 && r.HasHadPost()
}

// IsEnrolled reports whether a message can be addressed to id: it is a known handheld or camera, and is not revoked.
func (r *Roster) IsEnrolled(id mesh.NodeID) bool {
	contact := cmp.Or(r.byID[id], r.cameras[id])
	return contact.ID != 0 && !contact.IsRevoked
}
