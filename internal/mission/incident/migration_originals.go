package incident

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// restoreChannels takes from the outbox or the inbox what format 3 did not record: the channel of an urgent text, and
// which texts of a mayday went to all hands.
func (t *transaction) restoreChannels(record *Incident) {
	switch {
	case record.Kind == KindMessage && record.Channel == "":
		original, _ := t.findOriginal(record, record.ID)
		record.Channel = original.Channel
	case record.Kind == KindMayday && record.IsAllHands && len(record.Maydays) > 1:
		t.restoreMaydayTexts(record)
	case record.Kind == KindMayday && record.IsAllHands && len(record.Maydays) == 1: // the first format takes every mayday for one to all hands
		if original, isFound := t.findOriginal(record, record.Maydays[0].ID); isFound && original.Channel != message.AllHands {
			record.IsAllHands, record.Maydays[0].IsAllHands = false, false
		}
	}
}

// restoreMaydayTexts gives the texts of deleted messages to the first of them. They count as private. If no remaining message
// went to all hands, the last deleted one stands for that which did.
func (t *transaction) restoreMaydayTexts(record *Incident) {
	var deleted []*MaydayMessage
	remainingText, hasAllHands := "\n"+record.Text+"\n", false
	for index := range record.Maydays {
		mayday := &record.Maydays[index]
		var body client.Mayday
		if original, isFound := t.findOriginal(record, mayday.ID); isFound && json.Unmarshal(original.Body, &body) == nil {
			mayday.IsAllHands = original.Channel == message.AllHands
			if mayday.Position == nil {
				mayday.Position, mayday.PositionSource = getValidPosition(body.Position), body.PositionSource
			}
			remainingText, hasAllHands = strings.Replace(remainingText, "\n"+strings.Trim(body.Text, "\n")+"\n", "\n", 1), hasAllHands || mayday.IsAllHands
		} else {
			deleted = append(deleted, mayday)
		}
		mayday.Text = body.Text
	}
	for _, mayday := range deleted {
		mayday.IsAllHands, mayday.Text, remainingText = false, strings.Trim(remainingText, "\n"), ""
	}
	if last := getLast(deleted); last != nil && !hasAllHands {
		last.IsAllHands, last.Position, last.PositionSource = true, record.Position, record.PositionSource
	}
}

// findOriginal returns a mayday or an urgent text of record, or false if it is deleted.
func (t *transaction) findOriginal(record *Incident, messageID string) (message.Content, bool) {
	if record.SenderID == t.self.ID {
		if sent, isFound := t.findSentMessage(messageID); isFound {
			return sent.Content, true
		}
		return message.Content{}, false
	}
	if t.originals == nil {
		t.readOriginals()
	}
	original, isFound := t.originals[messageID]
	return original, isFound
}

func (t *transaction) readOriginals() {
	t.originals, t.earlyEdits = map[string]message.Content{}, map[string][]message.Delivery{}
	for cursor, hasMore := uint64(0), true; hasMore && t.err == nil; {
		page, err := t.log.handheld.ReadAllDeliveries(t.ctx, cursor, inboxPageLength, 0)
		if err != nil {
			t.err = fmt.Errorf("read the inbox: %w", err)
		}
		for _, delivery := range page.Deliveries {
			var marker client.Marker
			if delivery.ContentType == client.ContentTypeMarker && delivery.Cursor <= t.log.summary.Cursor && delivery.SentAt.After(delivery.ReceivedAt) && json.Unmarshal(delivery.Body, &marker) == nil {
				id := getMarkerID(marker.UID)
				t.earlyEdits[id] = append(t.earlyEdits[id], message.Delivery{SentAt: delivery.SentAt, ReceivedAt: delivery.ReceivedAt})
			}
			if delivery.ContentType == client.ContentTypeMayday {
				t.originals[delivery.ID.String()] = message.Content{Channel: delivery.Channel, Body: slices.Clone(delivery.Body)}
			} else if delivery.Urgent {
				t.originals[delivery.ID.String()] = message.Content{Channel: delivery.Channel}
			}
		}
		cursor, hasMore = page.NextCursor, page.HasMore
	}
}

// restoreMarkerVersion raises the derived version of record above that of each edit with a fast clock that had
// arrived before the latest edit was sent. The author of such an edit derives its version from that clock.
func (t *transaction) restoreMarkerVersion(record *Incident) {
	if t.originals == nil {
		t.readOriginals()
	}
	derived := record.Marker.Version
	for _, edit := range t.earlyEdits[record.ID] {
		if sentMS, receivedMS := edit.SentAt.UnixMilli(), edit.ReceivedAt.UnixMilli(); receivedMS < derived && derived < sentMS {
			record.Marker.Version = max(record.Marker.Version, sentMS+derived-receivedMS)
		}
	}
}

// restoreMarkerAudience marks an own marker as private if its latest edit went to one person of a post.
func (t *transaction) restoreMarkerAudience(record *Incident) {
	if record.SenderID != t.self.ID || record.Kind != KindMarker || record.Readers == nil || record.IsPrivate {
		return
	}
	if t.markerAudiences == nil {
		t.readMarkerAudiences()
	}
	record.IsPrivate, record.Addressees = t.markerAudiences[record.ID].IsPrivate, t.markerAudiences[record.ID].Addressees
}

func (t *transaction) readMarkerAudiences() {
	t.markerAudiences = map[string]Audience{}
	for beforeID, hasMore := "", true; hasMore && t.err == nil; {
		page, hasEarlier, err := t.log.handheld.ListAllMessages(t.ctx, beforeID, outboxPageLength)
		if err != nil {
			t.err = fmt.Errorf("read the outbox: %w", err)
		}
		for _, sent := range page { // newest first
			var marker client.Marker
			if sent.State == message.Rejected || sent.ContentType != client.ContentTypeMarker || json.Unmarshal(sent.Body, &marker) != nil {
				continue
			}
			if _, hasLater := t.markerAudiences[getMarkerID(marker.UID)]; !hasLater {
				t.markerAudiences[getMarkerID(marker.UID)] = t.getSentAudience(sent)
			}
		}
		beforeID, hasMore = getLast(page).ID.String(), hasEarlier
	}
}

// thirdMaydayPrefix precedes a phone's callsign. In format 3, the value named that person's latest mayday, and the
// newest handheld for which it had been repeated.
const thirdMaydayPrefix = "service/mayday/"

// restoreRepeatState records who has had a copy of an own mayday. Without the old record, they get another.
func (t *transaction) restoreRepeatState(record *Incident) {
	if record.SenderID != t.self.ID || record.Kind != KindMayday || !record.IsOpen() {
		return
	}
	var latest struct {
		ID       string      `json:"id"`
		NewestID mesh.NodeID `json:"newest_id"`
	}
	l, part := t.log, t.getRepeatedPart(record)
	stored, err := l.handheld.ReadRecords(t.ctx, []string{thirdMaydayPrefix + record.GetContact(t.roster).Phone})
	if err != nil || part == nil || json.Unmarshal(getLast(stored).Value, &latest) != nil || latest.ID != getLast(part.MessageIDs) {
		return
	}
	first, isFound := t.findOwnMayday(part, part.MessageIDs[0])
	state := repeatState{IncidentID: record.ID, MessageID: part.MessageIDs[0], Audience: first.Audience}
	state.AddedIDs = slices.DeleteFunc(t.listUnserved(part, state), func(id mesh.NodeID) bool { return id > latest.NewestID })
	if isFound && len(state.AddedIDs) > 0 {
		t.saveRepeatState(state)
	}
}
