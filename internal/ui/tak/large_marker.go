package tak

import (
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	missionevent "github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// maxLargeMarkerRecipients bounds the copies of one message. The mission log's repair, which yields to other traffic, makes the others.
const maxLargeMarkerRecipients = 64

// addressLargeMarker returns a request that gives all hands a marker which exceeds the limit of their channel, and any
// other request as it is. notice is empty unless some handhelds get the marker only from a repair.
func addressLargeMarker(contacts *roster.Roster, request message.Request) (_ message.Request, notice string) {
	if request.Channel != message.AllHands || len(request.Body) <= message.MaxAllHandsBodyBytes {
		return request, ""
	}
	listEnrolled := func(scope missionevent.Scope) []mesh.NodeID {
		return slices.DeleteFunc(missionevent.ListMembers(contacts, scope), func(id mesh.NodeID) bool { return !contacts.IsEnrolled(id) })
	}
	request.Channel, request.Groups, request.Recipients = "", []string{client.AddressAllHands}, listEnrolled(missionevent.All)
	if posts := listEnrolled(missionevent.Posts); len(request.Recipients) > maxLargeMarkerRecipients && len(posts) > 0 {
		request.Recipients = posts
		notice = "is too large to broadcast. The command posts get it now, and the other handhelds within minutes. Send it to those who need it sooner."
	}
	return request, notice
}
