package event

import (
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// IsForFormerTeam reports whether content gives a private text or photo to an assigned team that the handheld id has left.
// A command post that has missed the move sends it.
func IsForFormerTeam(contacts *roster.Roster, id mesh.NodeID, content message.Content) bool {
	assignee := findAssignee(content)
	return assignee != "" && NewMembership(contacts, nil, id).HasLeft(assignee)
}

// findAssignee returns the address of the assignee to which content gives a private body, or "" for other content.
// An update may quote a private text. A photo for an assignee carries the header of the assignment.
func findAssignee(content message.Content) (address string) {
	if content.ContentType == client.ContentTypeResponse {
		if update, _, _ := Describe(content); update.Kind == KindUpdate {
			return update.AssigneeAddress
		}
	}
	if reader := wire.NewReader(content.Event); reader.More() && strings.HasPrefix(strings.ToLower(content.ContentType), "image/") {
		if assignment := ReadRecord(reader); reader.Err() == nil {
			return assignment.AssigneeAddress
		}
	}
	return ""
}
