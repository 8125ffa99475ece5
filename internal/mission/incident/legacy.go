package incident

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/event"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// stateReplaced is that of a mayday of format 1 which a later one of its sender has followed.
const stateReplaced = "replaced"

// legacyIncident is an incident as formats 1 to 4 stored it.
type legacyIncident struct {
	fold.Incident
	Maydays            []legacyMayday    `json:"maydays"` // the cancellations, for a reference
	Addressees         []legacyAddressee `json:"addressees"`
	IsDeletionPrivate  bool              `json:"deletion_private"`
	DeletionAddressees []legacyAddressee `json:"deletion_addressees"`
	IsDeletionDirected bool              `json:"deletion_directed"`
	DeletedBy          mesh.NodeID       `json:"deleted_by"`
	Edits              []*legacyIncident `json:"edits"`
}

type legacyMayday struct {
	fold.MaydayMessage
	Except []string `json:"except"`
}

// legacyAddressee is a person of a command post who has sent a private message, or was named by it.
type legacyAddressee struct {
	Handheld mesh.NodeID `json:"handheld"`
	Phone    string      `json:"phone"`
}

// upgradeFirstFormat completes a record whose ID is that of its only message.
func (i *legacyIncident) upgradeFirstFormat() {
	i.Address, i.Revision = i.SenderID.String(), i.Cursor
	if i.Kind != fold.KindMarker {
		i.MessageIDs = []string{i.ID}
	}
	if i.Kind != fold.KindSurvivor {
		return
	}
	seen := fold.Sighting{
		Sender: i.Sender, JobID: i.JobID, DetectionCount: i.DetectionCount, Confidence: i.Confidence, SentAt: i.SentAt,
		Position: i.Position, PositionSource: i.PositionSource, Warnings: i.Warnings, People: []fold.Person{{Confidence: i.Confidence}},
	}
	if i.HasThumbnail {
		seen.People[0].Picture = i.ID
	}
	i.Sightings = []fold.Sighting{seen}
}

// upgradeThirdFormat derives what a record of formats 1 to 3 lacks, from its messages as far as the inbox or the outbox has them.
func (m *importer) upgradeThirdFormat(record *legacyIncident) {
	if record.Kind == fold.KindMayday && record.Maydays == nil && len(record.MessageIDs) > 0 {
		m.restoreMaydays(record)
	}
	if record.Kind == fold.KindMessage && record.Channel == "" {
		record.Channel = m.originals[record.ID].Channel
	}
	if record.Kind == fold.KindMarker && record.GetMarker().Version == 0 {
		m.restoreMarkerVersion(record)
	}
	// A message to one person of a command post was not marked as private, and one for a mission without a post was.
	switch scopes, isSent := m.sentScopes[record.ID]; {
	case record.SenderID != m.self.ID:
		record.IsPrivate = record.IsPrivate || record.Readers != nil
	case isSent && record.Kind != fold.KindMayday:
		record.IsPrivate = !event.IncludesPosts(scopes)
	case record.Readers == nil && record.Kind != fold.KindMessage:
		record.IsPrivate = false
	}
}

// restoreMaydays gives the texts of deleted messages to the first of them. They count as private. If no remaining message
// went to all hands although the incident did, the last deleted one stands for that which did.
func (m *importer) restoreMaydays(record *legacyIncident) {
	var deleted []*legacyMayday
	remainingText, hasAllHands := "\n"+record.Text+"\n", false
	record.Maydays = make([]legacyMayday, len(record.MessageIDs))
	for index, id := range record.MessageIDs {
		mayday := &record.Maydays[index]
		mayday.ID, mayday.After, mayday.SentAt, mayday.ReceivedAt = id, record.MessageIDs[max(0, index-1):index], record.SentAt, record.ReceivedAt
		var body client.Mayday
		if original, isFound := m.originals[id]; isFound && json.Unmarshal(original.Body, &body) == nil {
			mayday.IsAllHands, mayday.Text, mayday.Position, mayday.PositionSource = original.Channel == message.AllHands, body.Text, body.Position, body.PositionSource
			remainingText, hasAllHands = strings.Replace(remainingText, "\n"+strings.Trim(body.Text, "\n")+"\n", "\n", 1), hasAllHands || mayday.IsAllHands
		} else {
			deleted = append(deleted, mayday)
		}
	}
	if len(deleted) > 0 {
		first, last := deleted[0], getLast(deleted)
		first.Text = strings.Trim(remainingText, "\n")
		if earlier, isCut := strings.CutSuffix(first.Text, "\n"+record.LatestText); isCut && first != last && !record.IsAllHands {
			first.Text, last.Text = earlier, record.LatestText
		}
		if record.IsAllHands && !hasAllHands {
			last.IsAllHands, last.Position, last.PositionSource = true, record.Position, record.PositionSource
		}
	}
	last := &record.Maydays[len(record.Maydays)-1]
	last.Position, last.PositionSource, last.SenderStart = record.Position, record.PositionSource, record.SenderStart
	last.ReceivedAt, last.RepeatedAt = cmp.Or(record.PositionAt, record.ReceivedAt), record.RepeatedAt
}

// keepLatestText gives the stored latest text to the last private mayday, unless a mayday after that one has a text.
// That text may have been private, so no mayday for all hands can take it.
func (i *legacyIncident) keepLatestText() {
	for index, mayday := range slices.Backward(i.Maydays) {
		if !mayday.IsAllHands && mayday.Text != i.LatestText {
			i.Maydays[index].LatestText = i.LatestText
		}
		if !mayday.IsAllHands || mayday.Text != "" {
			return
		}
	}
}

// restoreMarkerVersion derives a version from the times of record, above that of each edit with a fast clock that had
// arrived before the latest edit was sent. The author of such an edit derives its version from that clock.
func (m *importer) restoreMarkerVersion(record *legacyIncident) {
	marker := record.GetMarker()
	derived := max(record.SentAt.UnixMilli(), record.EndedAt.UnixMilli(), 2)
	marker.Version, record.Marker = derived, marker
	for _, edit := range m.earlyEdits[record.ID] {
		if sentMS, receivedMS := edit[0].UnixMilli(), edit[1].UnixMilli(); receivedMS < derived && derived < sentMS {
			marker.Version = max(marker.Version, sentMS+derived-receivedMS)
		}
	}
}

// editTimes holds when an edit of a marker was sent, and when it arrived.
type editTimes [2]time.Time
