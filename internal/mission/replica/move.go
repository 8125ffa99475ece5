package replica

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// maxSentMoveBytes is the size of the largest event.Move that goes to other handhelds in a message. Repairs carry a larger one.
const maxSentMoveBytes = message.MaxAllHandsBodyBytes / 2

// needsMove reports whether an event.KindMove must follow the change e, which has no addresses. shownBody is the marker before it.
// A change that keeps the position has none, because an edit with addresses may have given that position to only some readers.
func needsMove(e *event.Event, body, shownBody []byte) bool {
	if slices.Contains(e.Scopes, event.All) {
		return len(body) > message.MaxAllHandsBodyBytes
	}
	geometry := (&event.Record{Body: body}).GetMove()
	return !e.Has(event.End) && geometry.Position != nil && !geometry.HasSameGeometry((&event.Record{Body: shownBody}).GetMove())
}

// sendMove takes each new event. Its message goes to the known readers that the message of an own edit omits, and to the command
// posts, so that it outlasts this handheld. Repairs bring it to the others.
func (r *Replica) sendMove(step *input, t *transaction) {
	edit := step.record
	if !step.isOwn || edit.Kind != event.KindMarker || edit.NoticeDigest == "" {
		return
	}
	move, scopes := edit.GetMove(), []event.Scope{event.Posts} // of the recipients. The posts have every edit without addresses.
	if move.IsEditOversized = slices.Contains(edit.Scopes, event.All); move.IsEditOversized {
		if scopes = slices.Clone(edit.Scopes); len(encodeJSON(move)) > maxSentMoveBytes {
			move.Position, move.Outline = nil, nil
		}
	}
	edits, _ := r.listMarkerEdits(t, edit.GetTopic())
	for _, earlier := range edits {
		if earlier.Clock < edit.Clock {
			scopes = append(scopes, slices.DeleteFunc(slices.Clone(earlier.Scopes), func(scope event.Scope) bool { return slices.Contains(edit.Scopes, scope) })...)
		}
	}
	content := message.Content{ContentType: event.ContentTypeMove, Body: encodeJSON(client.Marker{UID: edit.Key})}
	request := message.Request{Content: content, Recipients: []mesh.NodeID{r.self}}
	options := Options{Clock: edit.Clock, Scopes: event.NormalizeScopes(slices.Concat(scopes, edit.Scopes)), NoticeDigest: string(encodeJSON(move))}
	if len(options.NoticeDigest) <= maxSentMoveBytes {
		r.addRecipients(&request, event.NormalizeScopes(scopes))
	}
	r.config.Send(request, options)
}

// fetchOversizedEdit takes each new event, and starts the comparison that brings the edit of an event.KindMove.
func (r *Replica) fetchOversizedEdit(step *input) {
	move := step.record
	if move.Kind != event.KindMove || step.isOwn || step.peer != 0 || !move.GetMove().IsEditOversized {
		return
	}
	peer := move.GetAuthor()
	if posts := r.config.GetRoster().ListCommandPosts(); len(posts) > 0 {
		peer = posts[r.self.Index()%len(posts)]
	}
	const writeTimeout = 2 * time.Second // lets peer receive and write the edit
	r.schedule(peer, writeTimeout+r.drawStartDelay())
}
