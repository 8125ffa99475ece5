package replica

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Invariant: whoever has a marker gets its later edits and its deletion, unless their sender has chosen other addressees.
// An edit without addresses goes to the scopes of all edits that its author has, apart from those to which it could disclose
// another edit's text. A deletion without addresses is also a status event, so its header reaches all other readers.
// They get the position of any other such edit from an event.KindMove.

// markerClockStep is the least distance between the clocks of a change and of the edit that it follows. A repetition adds
// only 1, so it beats no change that its author has not heard of, even one from a clock that is behind.
const markerClockStep = 1000

// listMarkerEdits returns the highest edit of each audience and the pending ones, in ascending order, and the latest move or nil.
func (r *Replica) listMarkerEdits(t *transaction, topic string) (edits []*event.Record, move *event.Record) {
	for _, stored := range t.listLinked(topic) {
		edits = append(edits, stored.Record)
	}
	for _, pending := range r.author.pending.All() {
		if pending.GetTopic() == topic {
			edits = append(edits, pending)
		}
	}
	slices.SortFunc(edits, func(a, b *event.Record) int { return event.Compare(&a.Event, &b.Event) })
	return event.SplitMoves(edits)
}

// prepareMarker takes an edit whose Clock exceeds those of its topic.
func (r *Replica) prepareMarker(t *transaction, e *event.Event, request *message.Request, options Options) {
	edits, move := r.listMarkerEdits(t, e.GetTopic())
	isChange := false
	if len(edits) > 0 && options.Clock == 0 {
		if latest := edits[len(edits)-1]; !e.Has(event.End) && event.IsSameMarker(event.GetMovedBody(latest, move), request.Body) {
			e.Clock = latest.Clock + 1
		} else {
			e.Clock, isChange = max(e.Clock, max(latest.Clock, cmp.Or(move, latest).Clock)+markerClockStep), true
		}
	}
	addField(request, "version", e.Clock)
	if event.IsUnaddressed(*request) {
		if e.Has(event.End) {
			e.Traits |= event.Status
		}
		ownScopes := slices.Clone(e.Scopes)
		e.Scopes = event.NormalizeScopes(append(e.Scopes, listInheritedScopes(edits, request.Body)...))
		r.addRecipients(request, slices.DeleteFunc(slices.Clone(e.Scopes), func(scope event.Scope) bool { return slices.Contains(ownScopes, scope) }))
		if isChange && needsMove(e, request.Body, event.GetMovedBody(edits[len(edits)-1], move)) {
			e.NoticeDigest = string(event.KindMove)
		}
	}
}

// listMarkerTexts returns the name and the remarks of a marker's body. The remarks repeat the lines of a CASEVAC request.
func listMarkerTexts(body []byte) []string {
	var marker client.Marker
	_ = json.Unmarshal(body, &marker) // the header of a deletion has no body
	return []string{marker.Name, marker.Remarks}
}

// listInheritedScopes returns the scopes of edits that may read body. TAK sends the whole marker, so a text of body may be
// a rewording of that of any of edits. A scope must therefore have got every text of body, or else every text of edits.
func listInheritedScopes(edits []*event.Record, body []byte) (scopes []event.Scope) {
	texts := make([][]string, len(edits))
	for index, edit := range edits {
		texts[index], scopes = listMarkerTexts(edit.Body), append(scopes, edit.Scopes...)
	}
	bodyTexts, editTexts := listMarkerTexts(body), slices.Concat(texts...)
	return slices.DeleteFunc(scopes, func(scope event.Scope) bool {
		receivedTexts := map[string]bool{"": true}
		for index, edit := range edits {
			if slices.Contains(edit.Scopes, scope) || slices.Contains(edit.Scopes, event.All) {
				for _, text := range texts[index] {
					receivedTexts[text] = true
				}
			}
		}
		isMissing := func(text string) bool { return !receivedTexts[text] }
		return slices.ContainsFunc(bodyTexts, isMissing) && slices.ContainsFunc(editTexts, isMissing)
	})
}

// addRecipients makes request reach the members of scopes. A repair serves those for whom the message has no space.
func (r *Replica) addRecipients(request *message.Request, scopes []event.Scope) {
	if slices.Contains(scopes, event.All) {
		if len(request.Body) <= message.MaxAllHandsBodyBytes {
			request.Channel, request.IncludesSender, request.Recipients, request.Groups = message.AllHands, true, nil, nil
		}
		return
	}
	contacts := r.config.GetRoster()
	request.Recipients = slices.Clone(request.Recipients)
	groupCount := len(request.Recipients) // of the recipients on which every person reads it
	for _, scope := range scopes {        // those of persons are last
		for _, id := range event.ListMembers(contacts, scope) {
			switch {
			case !contacts.IsEnrolled(id) || id.IsCamera() || slices.Contains(request.Recipients[:groupCount], id):
			case scope.Kind != event.ScopePerson:
				request.Recipients, groupCount = append(request.Recipients, id), groupCount+1
			case len(request.RecipientPhones) < message.MaxRecipientPhones:
				request.Recipients, request.RecipientPhones = append(request.Recipients, id), append(request.RecipientPhones, message.Phone{Handheld: id, Callsign: scope.Name})
			}
		}
	}
	request.Recipients = slices.Compact(slices.Sorted(slices.Values(request.Recipients)))
}
