package incident

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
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
	}
}

// restoreMaydayTexts gives the texts of deleted messages to the first of them. They count as private, unless only
// a deleted message can be the one that went to all hands.
func (t *transaction) restoreMaydayTexts(record *Incident) {
	var deleted []*MaydayMessage
	remainingText, hasAllHands := "\n"+record.Text+"\n", false
	for index := range record.Maydays {
		mayday := &record.Maydays[index]
		var body client.Mayday
		if original, isFound := t.findOriginal(record, mayday.ID); isFound && json.Unmarshal(original.Body, &body) == nil {
			mayday.IsAllHands = original.Channel == message.AllHands
			remainingText, hasAllHands = strings.Replace(remainingText, "\n"+body.Text+"\n", "\n", 1), hasAllHands || mayday.IsAllHands
		} else {
			deleted = append(deleted, mayday)
		}
		mayday.Text = body.Text
	}
	for _, mayday := range deleted {
		mayday.IsAllHands, mayday.Text, remainingText = !hasAllHands, strings.Trim(remainingText, "\n"), ""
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
	t.originals = map[string]message.Content{}
	for cursor, hasMore := uint64(0), true; hasMore && t.err == nil; {
		page, err := t.log.handheld.ReadAllDeliveries(t.ctx, cursor, inboxPageLength, 0)
		if err != nil {
			t.err = fmt.Errorf("read the inbox: %w", err)
		}
		for _, delivery := range page.Deliveries {
			if delivery.ContentType == client.ContentTypeMayday {
				t.originals[delivery.ID.String()] = message.Content{Channel: delivery.Channel, Body: slices.Clone(delivery.Body)}
			} else if delivery.Urgent {
				t.originals[delivery.ID.String()] = message.Content{Channel: delivery.Channel}
			}
		}
		cursor, hasMore = page.NextCursor, page.HasMore
	}
}
