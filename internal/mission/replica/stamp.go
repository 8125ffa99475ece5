package replica

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// stampedFields lists, by content type, the JSON fields that no client may set. The handheld sets some of them,
// and earlier releases set the others.
var stampedFields = map[string][]string{
	client.ContentTypeMayday:   {"after", "sender_start", "last_report_id", "repeat_of", "team_only", "for_posts"},
	client.ContentTypeSurvivor: {"repeat_of", "team_only", "for_posts"},
	client.ContentTypeMarker:   {"version", "team_only", "for_posts"},
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // a valid position has finite coordinates, so encoding cannot fail
	return encoded
}

// decodeFields returns the fields of a JSON object without those in removed, whose names match in any letter case
// as they do for encoding/json. It returns nil for another body.
func decodeFields(body []byte, removed []string) (fields map[string]json.RawMessage, hasRemoved bool) {
	if len(removed) == 0 || json.Unmarshal(body, &fields) != nil {
		return nil, false
	}
	count := len(fields)
	maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool {
		return slices.ContainsFunc(removed, func(other string) bool { return strings.EqualFold(name, other) })
	})
	return fields, len(fields) < count
}

// setFields returns the JSON object body without the fields in removed, and with added, which are among them. It encodes
// no value again, because escapes could multiply its size. Another body is returned as it is.
func setFields(body []byte, removed []string, added map[string]any) []byte {
	fields, hasRemoved := decodeFields(body, removed)
	if fields == nil || !hasRemoved && len(added) == 0 {
		return body
	}
	var members [][]byte
	if trimmed := bytes.TrimSpace(body); !hasRemoved && len(fields) > 0 {
		members, fields = append(members, trimmed[1:len(trimmed)-1]), nil
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		members = append(members, fmt.Appendf(nil, "%s:%s", encodeJSON(name), fields[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(added)) {
		members = append(members, fmt.Appendf(nil, "%q:%s", name, encodeJSON(added[name])))
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(members, []byte(",")))
}

// SetField returns the JSON object body with the field name set to value.
func SetField(body []byte, name string, value any) []byte {
	return setFields(body, []string{name}, map[string]any{name: value})
}

// IsSameBody reports whether the body of retry differs from that of first at most in the fields that Prepare adds with options.
func IsSameBody(first, retry message.Content, options Options) bool {
	removed := stampedFields[first.ContentType]
	if options.KnownMaydayIDs != nil {
		removed = append(slices.Clip(removed), "except")
	}
	firstFields, _ := decodeFields(first.Body, removed)
	retryFields, _ := decodeFields(retry.Body, removed)
	return firstFields != nil && retryFields != nil && maps.EqualFunc(firstFields, retryFields, func(a, b json.RawMessage) bool { return bytes.Equal(a, b) })
}
