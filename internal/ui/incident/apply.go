package incident

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"mime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/ui/service"
)

const markerPrefix, referencePrefix = "marker-", "reference-"

// input is a received or a sent message. A sent one has no cursor.
type input struct {
	message.Delivery
	readers   []string // see Incident.Readers
	isPrivate bool     // see Incident.IsPrivate
}

func (t *transaction) convertSent(sent message.Status) input {
	converted := input{Delivery: message.Delivery{ID: sent.ID, Content: sent.Content, SentAt: sent.SentAt, ReceivedAt: sent.SentAt}}
	if sent.Channel == message.AllHands {
		return converted
	}
	converted.isPrivate = !slices.ContainsFunc(sent.Recipients, func(id mesh.NodeID) bool { return t.roster.GetContact(id).IsCommandPost })
	if sent.ContentType == client.ContentTypeSurvivor { // the handheld sends it for all its people
		return converted
	}
	converted.readers = []string{sent.SenderPhone}
	if slices.Contains(sent.Recipients, t.self.ID) {
		converted.readers = mergeReaders(converted.readers, t.log.handheld.ListAddressees(converted.Delivery))
	}
	return converted
}

func mergeReaders(first, second []string) []string {
	if first == nil || second == nil {
		return nil
	}
	return getUnion(first, second)
}

// An applier changes the log by one message. Its error means that the message is invalid.
type applier func(*transaction, input) error

// getApplier returns nil for a message that is no part of the log.
func getApplier(content message.Content) applier {
	switch mediaType, _, _ := mime.ParseMediaType(cmp.Or(content.ContentType, client.ContentTypeChat)); {
	case mediaType == client.ContentTypeMayday:
		return newJSONApplier((*transaction).applyMayday)
	case mediaType == client.ContentTypeSurvivor:
		return newJSONApplier((*transaction).applySurvivorReport)
	case mediaType == client.ContentTypeMarker:
		return newJSONApplier((*transaction).applyMarker)
	case mediaType == client.ContentTypeResponse:
		return newJSONApplier((*transaction).applyResponse)
	case mediaType == client.ContentTypeCoverage:
		return newJSONApplier((*transaction).applyCoverage)
	case mediaType == contentTypeCatchUp:
		return (*transaction).applyCatchUpRequest
	case mediaType == contentTypeSnapshot:
		return (*transaction).applySnapshot
	case content.Urgent && strings.HasPrefix(mediaType, "text/") && utf8.Valid(content.Body):
		return (*transaction).applyUrgentText
	}
	return nil
}

func newJSONApplier[T any](apply func(*transaction, input, T)) applier {
	return func(t *transaction, cause input) error {
		var body T
		err := json.Unmarshal(cause.Body, &body)
		if err == nil {
			apply(t, cause, body)
		}
		return err
	}
}

// applyMessage skips a message that an incident already has from a snapshot.
func (t *transaction) applyMessage(cause input) {
	t.log.unwrittenCount++
	t.recordCamera(cause.ID.Sender.ID)
	apply := getApplier(cause.Content)
	if apply == nil || t.hasKey(cause.ID.String()) {
		return
	}
	err := apply(t, cause)
	if err != nil {
		t.log.logger.Warn("message is not a valid incident", "message", cause.ID.String(), "error", err)
	}
}

func (t *transaction) getSender(cause input) Sender {
	return newSender(t.roster.GetSender(cause.Delivery))
}

// isFromCommandPost excludes the phones of a command post.
func (t *transaction) isFromCommandPost(cause input) bool {
	return t.roster.GetContact(cause.ID.Sender.ID).IsCommandPost && cause.SenderPhone == ""
}

// getSentTime replaces a time that JSON cannot hold, from a sender whose clock is beyond the year 9999.
func getSentTime(cause input) time.Time {
	_, err := cause.SentAt.UTC().MarshalJSON()
	if err != nil {
		return cause.ReceivedAt.UTC()
	}
	return cause.SentAt.UTC()
}

// getValidPosition omits an invalid position, because the rest of an incident is still worth showing.
func getValidPosition(position *client.Position) *client.Position {
	if position == nil || position.Validate() != nil {
		return nil
	}
	return position
}

func (t *transaction) newIncident(kind string, cause input) *Incident {
	return &Incident{
		ID: cause.ID.String(), Kind: kind, State: StateActive, Status: client.ResponseNew, Sender: t.getSender(cause),
		Readers: cause.readers, IsPrivate: cause.isPrivate, SentAt: getSentTime(cause), ReceivedAt: cause.ReceivedAt.UTC(),
	}
}

// getReference returns the stored or a new KindReference for a key that no incident has.
func (t *transaction) getReference(key string) *Incident {
	return cmp.Or(t.getIncident(referencePrefix+key),
		&Incident{ID: referencePrefix + key, Kind: KindReference, State: StateActive, Sender: newSender(t.self), MessageIDs: []string{key}, IsPrivate: true})
}

// saveWithMessage adds cause to record, with the responses that named it before it arrived.
func (t *transaction) saveWithMessage(record *Incident, cause input) {
	if len(record.MessageIDs) == maxIncidentMessages {
		record.MessageIDs = slices.Delete(record.MessageIDs, 1, 2) // the first identifies the incident to an assignee
	}
	record.MessageIDs = append(record.MessageIDs, cause.ID.String())
	record.IsAllHands = record.IsAllHands || cause.Channel == message.AllHands && record.Kind != KindMessage // its response concerns only the sender's team
	record.Readers, record.IsPrivate = mergeReaders(record.Readers, cause.readers), record.IsPrivate && cause.isPrivate
	reference := t.getIncident(referencePrefix + cause.ID.String())
	if reference != nil {
		record.Briefing, record.Cursor = cmp.Or(reference.Briefing, record.Briefing), max(record.Cursor, reference.Cursor)
		for _, taken := range reference.Actions {
			record.addAction(taken)
		}
		t.log.deleteIncident(reference.ID)
	}
	t.saveIncident(record, cause.Cursor)
}

// endIncident ends the incident with key. If there is none, it keeps the end, so that an older snapshot is ignored.
func (t *transaction) endIncident(key, state string, cause input) {
	record := t.getIncident(key)
	if record == nil && t.self.IsCommandPost {
		record = t.getReference(key)
	}
	if record != nil && record.State == StateActive && !record.isNewerThan(cause) {
		record.State, record.EndedAt = state, cause.ReceivedAt.UTC()
		t.saveIncident(record, cause.Cursor)
	}
}

// isNewerThan reports whether the incident has a change that followed cause, which is then being replayed
// because the log has lost its summary.
func (i *Incident) isNewerThan(cause input) bool {
	if cause.Cursor != 0 {
		return i.Cursor > cause.Cursor
	}
	latest, _ := message.ParseID(i.getLatestMessageID()) // a marker has none
	return latest.Sequence > cause.ID.Sequence
}

// CancelPhoneMayday cancels the open mayday of a phone of this handheld, which need not be paired any more.
func (l *Log) CancelPhoneMayday(ctx context.Context, callsign string) error {
	phone := l.handheld.GetRoster().GetPhone(l.handheld.GetContact().ID, callsign)
	if len(l.filterEntries(func(e *entry) bool { return e.kind == KindMayday && e.isOpen() && e.address == phone.Address() })) == 0 {
		return fmt.Errorf("open mayday of phone %q %w", callsign, service.ErrNotFound)
	}
	_, err := l.handheld.SendMessage(ctx, message.Request{IncludesSender: true, Content: message.Content{
		Channel: message.AllHands, ContentType: client.ContentTypeMayday, Body: []byte(`{"cancel":true}`), Urgent: true, SenderPhone: callsign,
	}})
	return err
}

// applyMayday keeps one incident from a person's first mayday to its cancellation. A repeated mayday
// adds its text and position, and needs a new acknowledgement. After a closure it starts a new incident.
func (t *transaction) applyMayday(cause input, mayday client.Mayday) {
	key := getMaydayKey(t.getSender(cause).Address)
	originalID, err := message.ParseID(mayday.RepeatOf)
	isRepeat := err == nil && originalID.Sender.ID == cause.ID.Sender.ID
	if isRepeat {
		cause.ID = originalID // the responses name the original
	}
	record := t.getIncident(key)
	if t.hasKey(cause.ID.String()) || record != nil && record.supersedesMayday(cause, mayday.Cancel, isRepeat) {
		return
	}
	if mayday.Cancel {
		t.endIncident(key, StateCancelled, cause)
		return
	}
	if record == nil || !record.IsOpen() {
		record = t.newIncident(KindMayday, cause)
	}
	if isRepeat {
		record.RepeatedAt = cause.SentAt.UTC()
	}
	hasOwnPosition := record.Position != nil && record.PositionSource != client.PositionSourcePairedHandheld
	switch position := getValidPosition(mayday.Position); {
	case position != nil && mayday.PositionSource != client.PositionSourcePairedHandheld:
		record.Position, record.PositionSource, record.PositionAt, record.SenderPosition = position, "", cause.ReceivedAt.UTC(), nil
		record.SenderStart = t.getKnownPositions()[record.Address].position
		if mayday.PositionSource == PositionSourceLastKnown {
			record.PositionSource = mayday.PositionSource
		}
	case position != nil && !hasOwnPosition: // without PositionAt, any position of the phone itself replaces it
		record.Position, record.PositionSource = position, mayday.PositionSource
	case hasOwnPosition:
		record.PositionSource = PositionSourceLastKnown
	}
	if !strings.Contains("\n"+record.Text+"\n", "\n"+mayday.Text+"\n") {
		record.Text = truncateMiddle(strings.Trim(record.Text+"\n"+mayday.Text, "\n"), 2*message.MaxBodyBytes)
	}
	record.LatestText = cmp.Or(mayday.Text, record.LatestText)
	t.locateSender(record)
	t.saveWithMessage(record, cause)
}

// supersedesMayday reports whether the incident has a later mayday than cause, since repeats and originals
// travel in separate streams. Across a restart of the sender, sequence numbers may have started anew. A
// cancellation is then judged by its time too, and a mayday always counts.
func (i *Incident) supersedesMayday(cause input, isCancel, isRepeat bool) bool {
	isEarlier := cause.SentAt.Before(i.RepeatedAt) || isRepeat && cause.SentAt.Before(i.SentAt)
	return slices.ContainsFunc(i.MessageIDs, func(text string) bool {
		known, _ := message.ParseID(text)
		return known.Sequence > cause.ID.Sequence && (known.Sender == cause.ID.Sender || isCancel && isEarlier)
	})
}

// truncateMiddle keeps the beginning and the end of a text of more than limit bytes.
func truncateMiddle(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit/2]+"…"+text[len(text)-limit/2:], "")
}

func (t *transaction) applyUrgentText(cause input) error {
	if cause.ID.Sender.ID == t.self.ID && t.isFromCommandPost(cause) {
		return nil
	}
	record := t.newIncident(KindMessage, cause)
	record.Text = string(cause.Body)
	t.locateSender(record)
	t.saveWithMessage(record, cause)
	return nil
}

func getMarkerID(uid string) string { return fmt.Sprintf("%s%.200s", markerPrefix, uid) }

// GetMarker returns the latest state of a KindMarker.
func (i *Incident) GetMarker() *client.Marker {
	marker := *cmp.Or(i.Marker, &client.Marker{UID: strings.TrimPrefix(i.ID, markerPrefix)})
	marker.Name, marker.Remarks, marker.Position, marker.Deleted = i.Name, i.Text, i.Position, i.State != StateActive
	return &marker
}

func (t *transaction) applyMarker(cause input, marker client.Marker) {
	id := getMarkerID(marker.UID)
	existing := t.getIncident(id)
	// The inbox and the outbox have no common order, but their times come from the same clock.
	if existing != nil && (existing.SenderID == t.self.ID) != (cause.ID.Sender.ID == t.self.ID) && existing.ReceivedAt.After(cause.ReceivedAt) {
		return
	}
	if marker.Deleted && existing != nil {
		t.endIncident(id, StateCancelled, cause)
		return
	}
	record := t.newIncident(KindMarker, cause)
	record.ID, record.Name, record.Text, record.Position, record.Marker = id, marker.Name, marker.Remarks, getValidPosition(marker.Position), &marker
	marker.Name, marker.Remarks, marker.Position = "", "", nil
	if marker.Deleted { // a TAK device may have the marker from another source
		record.Name, record.State, record.EndedAt = cmp.Or(record.Name, marker.UID), StateCancelled, record.ReceivedAt
	}
	t.saveIncident(record, cause.Cursor)
}
