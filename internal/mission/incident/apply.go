package incident

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"mime"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const referencePrefix = "reference-"

// originKeyPrefix begins the idempotency keys of NewOriginKey.
const originKeyPrefix = "\x00origin/"

// NewOriginKey returns a new idempotency key. The log shows origin with the mayday or marker that is sent under it,
// so a gateway recognizes its own messages after a restart.
func NewOriginKey(origin string) string { return originKeyPrefix + rand.Text() + "/" + origin }

// input is a received or a sent message. A sent one has no cursor.
type input struct {
	message.Delivery
	audience Audience
	origin   string // see NewOriginKey
	// originalID is the ID of the message that this handheld has resent as this one. Otherwise it names no message.
	originalID string
	recipients []mesh.NodeID // of a sent message
	// groupIDs is set for a message of a snapshot whose incident was ever closed, and lists that incident's messages.
	// The sender's other messages may have started another incident during the closure, which this one must not join.
	groupIDs []string
	// isFromSnapshot is set for a message whose order of arrival says nothing about its age.
	isFromSnapshot bool
}

func (t *transaction) convertSent(sent message.Status) input {
	converted := input{Delivery: message.Delivery{ID: sent.ID, Content: sent.Content, SentAt: sent.SentAt, ReceivedAt: sent.SentAt}, audience: t.getSentAudience(sent)}
	converted.originalID, converted.recipients = sent.Address, sent.Recipients
	if suffix, isFound := strings.CutPrefix(sent.IdempotencyKey, originKeyPrefix); isFound {
		_, converted.origin, _ = strings.Cut(suffix, "/")
	}
	return converted
}

// getOriginalID returns the ID under which the log and the responses know cause, which may be a copy.
// After a restore, a copy may have a lower sequence number than its original.
func getOriginalID(cause input, repeatOf string) message.ID {
	original, err := message.ParseID(repeatOf)
	if err == nil && original.Sender.ID == cause.ID.Sender.ID && (original.Sender != cause.ID.Sender || original.Sequence < cause.ID.Sequence) {
		return original
	}
	return cause.ID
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
	case mediaType == contentTypeCoverageSnapshot:
		return (*transaction).applyCoverageSnapshot
	case mediaType == contentTypeCatchUp:
		return (*transaction).applyCatchUpRequest
	case mediaType == contentTypePositionRelay:
		return newJSONApplier((*transaction).applyPositionRelay)
	case mediaType == contentTypeRecovery:
		return newJSONApplier((*transaction).applyRecoveryRequest)
	case mediaType == contentTypeAssignments:
		return (*transaction).applyAssignments
	case mediaType == contentTypeSnapshot, mediaType == contentTypeEndedSnapshot:
		return (*transaction).applySnapshot
	case content.Urgent && strings.HasPrefix(mediaType, "text/") && utf8.Valid(content.Body):
		return (*transaction).applyUrgentText
	case content.Urgent && strings.HasPrefix(mediaType, "image/"):
		return (*transaction).applyUrgentPhoto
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

// getValidTime returns instant in a form that JSON can hold, or the zero time if its year is beyond 9999.
// JSON decoding accepts zone offsets that encoding refuses.
func getValidTime(instant time.Time) time.Time {
	for _, candidate := range []time.Time{instant, instant.UTC()} {
		if _, err := candidate.MarshalJSON(); err == nil {
			return candidate
		}
	}
	return time.Time{}
}

func getSentTime(cause input) time.Time {
	return cmp.Or(getValidTime(cause.SentAt.UTC()), cause.ReceivedAt.UTC())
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
		Audience: cause.audience, SentAt: getSentTime(cause), ReceivedAt: cause.ReceivedAt.UTC(),
	}
}

// getReference returns the stored or a new KindReference for a key that no incident has.
func (t *transaction) getReference(key string) *Incident {
	return cmp.Or(t.getIncident(referencePrefix+key),
		&Incident{ID: referencePrefix + key, Kind: KindReference, State: StateActive, Sender: newSender(t.self), MessageIDs: []string{key}, Audience: Audience{IsPrivate: true}})
}

// saveWithMessage stores record, which now has cause, with the responses that named cause before it arrived.
func (t *transaction) saveWithMessage(record *Incident, cause input) {
	record.MessageIDs = getUnion(record.MessageIDs, []string{cause.ID.String()})
	record.IsAllHands = record.IsAllHands || cause.Channel == message.AllHands && record.Kind != KindMessage // its response concerns only the sender's team
	reference := t.getIncident(referencePrefix + cause.ID.String())
	if reference != nil {
		record.Briefing, record.Cursor = cmp.Or(reference.Briefing, record.Briefing), max(record.Cursor, reference.Cursor)
		record.setEndState(reference.MessageIDs, reference.EndStates[cause.ID.String()])
		for _, taken := range reference.Actions {
			record.addAction(taken)
		}
		t.log.deleteIncident(reference.ID)
	}
	t.saveIncident(record, cause.Cursor)
}

// truncateMiddle keeps the beginning and the end of a text of more than limit bytes.
func truncateMiddle(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit/2]+"…"+text[len(text)-limit/2:], "")
}
