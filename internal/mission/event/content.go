package event

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"mime"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// The content types of the messages that only carry events. No inbox lists them.
const (
	ContentTypePosition = client.ContentTypeInternalPrefix + "position" // a Position
	ContentTypeUpdate   = client.ContentTypeInternalPrefix + "update"   // a client.Response with no news for its assignee
	ContentTypeTask     = client.ContentTypeInternalPrefix + "task"     // a fold.TaskChange
	// ContentTypeCancellation ends a mayday of a handheld that the sender has replaced.
	ContentTypeCancellation = client.ContentTypeInternalPrefix + "cancel"
	// ContentTypeRestoredMarker is a client.Marker that a command post has taken from a task.
	ContentTypeRestoredMarker = client.ContentTypeInternalPrefix + "marker"
)

// maxKeyRunes bounds Event.Key, and maxKeyBytes with it the keys in a store.
const maxKeyRunes, maxKeyBytes = 200, 200 * utf8.UTFMax

// Statuses lists the values of Decision.Status.
var Statuses = []client.ResponseStatus{client.ResponseNew, client.ResponseAcknowledged, client.ResponseAssigned, client.ResponseClosed}

// Position is the body of a KindPosition.
type Position struct {
	Position *client.Position `json:"position"`
	FixedAt  time.Time        `json:"fixed_at"`
}

// ParseIDs omits the invalid ones of texts.
func ParseIDs(texts ...string) (ids []message.ID) {
	for _, text := range texts {
		if id, err := message.ParseID(text); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// FormatIDs is the inverse of ParseIDs.
func FormatIDs(ids []message.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}

// MayBeEvent is a quick test that reports false for ordinary chat.
func MayBeEvent(content message.Content) bool {
	return content.Urgent || strings.Contains(strings.ToLower(content.ContentType), "swarmnet")
}

// Describe returns the fields of the event that follow from content, and its body, which is nil if it has none.
// It returns false for chat, for an invalid body, and for any other content that is no part of the log.
func Describe(content message.Content) (e Event, body []byte, isEvent bool) {
	if !MayBeEvent(content) {
		return e, nil, false
	}
	e, body = Event{Phone: content.SenderPhone, Channel: content.Channel}, append([]byte{}, content.Body...)
	switch mediaType, _, _ := mime.ParseMediaType(cmp.Or(content.ContentType, client.ContentTypeChat)); {
	case mediaType == client.ContentTypeMayday:
		isEvent = decodeInto(body, e.describeMayday)
	case mediaType == client.ContentTypeSurvivor:
		isEvent = decodeInto(body, e.describeReport)
	case mediaType == client.ContentTypeMarker, mediaType == ContentTypeRestoredMarker:
		isEvent = decodeInto(body, e.describeMarker)
	case mediaType == ContentTypeMove:
		isEvent = decodeInto(body, e.describeMarker)
		e.Kind, e.Traits = KindMove, Status|Register
	case mediaType == client.ContentTypeResponse, mediaType == ContentTypeUpdate:
		isEvent = decodeInto(body, e.describeResponse) && len(e.Names) > 0 && slices.Contains(Statuses, e.Status)
	case mediaType == client.ContentTypeCoverage:
		e.Kind, e.Traits, isEvent = KindGround, Bulk, true
	case mediaType == ContentTypeCancellation:
		e.Kind, e.Traits, isEvent = KindCancellation, Status, true
	case mediaType == ContentTypeTask:
		e.Kind, isEvent = KindTask, true
	case mediaType == ContentTypePosition:
		e.Kind, e.Traits, isEvent = KindPosition, Register, true
	case content.Urgent && (strings.HasPrefix(mediaType, "text/") && utf8.Valid(body) || strings.HasPrefix(mediaType, "image/")):
		e.Kind, e.ContentType, isEvent = KindMessage, content.ContentType, true
	}
	if e.Has(Status) && e.Kind != KindAction {
		body = nil
	}
	if e.Kind == KindAction && !content.Urgent {
		e.Traits |= Bulk
	}
	return e, body, isEvent
}

func decodeInto[T any](body []byte, describe func(T)) (isValid bool) {
	var decoded T
	isValid = json.Unmarshal(body, &decoded) == nil
	describe(decoded)
	return isValid
}

func (e *Event) describeMayday(mayday client.Mayday) {
	if e.Kind = KindMayday; mayday.Cancel {
		e.Kind, e.Traits, e.Except = KindCancellation, Status, ParseIDs(mayday.Except...)
	}
}

func (e *Event) describeReport(report client.SurvivorReport) {
	e.Key, e.Phone = fmt.Sprintf("%.*s", maxKeyRunes, report.JobID), fmt.Sprintf("%.*s", maxKeyRunes, cmp.Or(e.Phone, report.SubmittedBy))
	if report.IsWithdrawn {
		e.Kind, e.Traits = KindWithdrawal, Status|Bulk
	} else {
		e.Kind, e.Traits, e.Names = KindSighting, Bulk, ParseIDs(report.RepeatOf)
	}
}

func (e *Event) describeMarker(marker client.Marker) {
	e.Kind, e.Traits, e.Key = KindMarker, Register, fmt.Sprintf("%.*s", maxKeyRunes, marker.UID)
	if marker.Deleted {
		e.Traits |= End
	}
	if marker.Version > 0 && marker.Version < maxClock {
		e.Clock = uint64(marker.Version)
	}
}

// IsSameMarker reports whether two bodies of markers differ at most in their versions, their stale times and what Move.HasSameGeometry ignores.
func IsSameMarker(first, second []byte) bool {
	var encoded [2][]byte
	var geometries [2]Move
	for index, body := range [][]byte{first, second} {
		var marker client.Marker
		if json.Unmarshal(body, &marker) != nil {
			return false
		}
		geometries[index] = Move{Position: marker.Position, Outline: marker.Outline}
		marker.Version, marker.StaleAt, marker.Position, marker.Outline = 0, time.Time{}, nil, nil
		encoded[index], _ = json.Marshal(marker) // every number was decoded from JSON
	}
	return bytes.Equal(encoded[0], encoded[1]) && geometries[0].HasSameGeometry(geometries[1])
}

func (e *Event) describeResponse(response client.Response) {
	e.Kind, e.Traits, e.Clock, e.Names = KindAction, Status, uint64(response.Sequence), ParseIDs(response.MessageIDs...)
	e.Decision = Decision{Status: response.Status, Verdict: response.Verdict, Assignee: response.Assignee, AssigneeAddress: response.AssigneeAddress}
	e.TeamChangeCount = min(max(0, response.TeamChangeCount), math.MaxInt32)
	if response.IsUpdate {
		e.Kind = KindUpdate
		e.ActionID, _ = message.ParseID(response.ActionID) // an update without one extends no assignment
	}
	if response.EndState != "" {
		e.Traits |= End
	}
}

func formatRepeatField(body []byte, original message.ID) []byte {
	separator := ","
	if len(bytes.TrimSpace(body[1:])) == 0 {
		separator = ""
	}
	return fmt.Appendf(nil, `%s"repeat_of":%q`, separator, original)
}

// MarkAsRepeat adds the field repeat_of to the JSON object body, in a way that RestoreBody reverses.
func MarkAsRepeat(body []byte, original message.ID) []byte {
	end := bytes.LastIndexByte(body, '}')
	if end < 1 || bytes.Contains(body, fmt.Appendf(nil, `"repeat_of":%q`, original)) {
		return body
	}
	return slices.Concat(body[:end], formatRepeatField(bytes.TrimSpace(body[:end]), original), body[end:])
}

// RestoreBody returns the body of e, given that of its message or of a copy. It returns nil if that is neither.
func (e *Event) RestoreBody(messageBody []byte) []byte {
	if e.MatchesBody(messageBody) {
		return append([]byte{}, messageBody...)
	}
	field := fmt.Appendf(nil, `"repeat_of":%q`, e.ID)
	if start := bytes.LastIndex(messageBody, field); start > 0 {
		if body := slices.Concat(bytes.TrimSuffix(messageBody[:start], []byte(",")), messageBody[start+len(field):]); e.MatchesBody(body) {
			return body
		}
	}
	return nil
}
