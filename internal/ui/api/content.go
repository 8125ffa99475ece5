package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"mime"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

var sizePattern = regexp.MustCompile(`^[1-9][0-9]{0,5}x[1-9][0-9]{0,5}$`)

// parseContent converts the payload of a request into the body of addressed.
func parseContent(content client.Content, addressed message.Content) (message.Content, error) {
	parsed := addressed
	parsed.Urgent = content.Urgent
	if string(content.Data) == "null" {
		content.Data = nil
	}
	fieldCount := 0
	for _, field := range []struct {
		body        []byte
		defaultType string
	}{{[]byte(content.Text), client.ContentTypeChat}, {content.Data, "application/json"}, {content.Bytes, "application/octet-stream"}} {
		if len(field.body) > 0 {
			parsed.Body, parsed.ContentType = field.body, cmp.Or(content.ContentType, field.defaultType)
			fieldCount++
		}
	}
	if fieldCount != 1 {
		return parsed, fmt.Errorf("%w: expected exactly one of text, data and bytes to be non-empty, got %d", errBadRequest, fieldCount)
	}
	if !isWithinJSONLimits(content.Data) {
		return parsed, fmt.Errorf("%w: data is nested deeper than %d levels, or has a number of over %d digits; send it as bytes", errBadRequest, maxJSONDepth, maxJSONDigitCount)
	}
	mediaType, _, err := mime.ParseMediaType(parsed.ContentType)
	if err != nil {
		return parsed, fmt.Errorf("%w: content_type %q: %w", errBadRequest, parsed.ContentType, err)
	}
	if strings.HasPrefix(mediaType, client.ContentTypeInternalPrefix) {
		return parsed, fmt.Errorf("%w: content_type %q is reserved for the handhelds' own messages", errBadRequest, mediaType)
	}
	if err := validateBody(mediaType, parsed.Body); err != nil {
		return parsed, fmt.Errorf("%w: %s: %w", errBadRequest, mediaType, err)
	}
	if content.Attachment != "" { // a received photo is forwarded
		if _, err := attachment.ParseReference(content.Attachment); err != nil || mediaType != photoType {
			return parsed, fmt.Errorf("%w: attachment must be the reference of a received photo, with content_type %s", errBadRequest, photoType)
		}
		parsed.ContentType = service.PhotoContentTypePrefix + content.Attachment
	}
	if content.OriginalSize != "" && (!isPhoto(mediaType) || !sizePattern.MatchString(content.OriginalSize)) {
		return parsed, fmt.Errorf("%w: original_size is %q, expected a picture's size in pixels, such as 4960x3508", errBadRequest, content.OriginalSize)
	}
	parsed.ContentType += service.FormatOriginalSize(content.OriginalSize)
	switch mediaType {
	case client.ContentTypeChat:
		parsed.ContentType = "" // the default costs no airtime
	case client.ContentTypeMayday:
		parsed.ContentType, parsed.Urgent = mediaType, true
	case client.ContentTypeMarker, client.ContentTypeSurvivor, client.ContentTypeResponse:
		parsed.ContentType = mediaType
	}
	return parsed, nil
}

// validateBody refuses a body of a built-in type that its recipients could not show.
func validateBody(mediaType string, body []byte) error {
	if mediaType == client.ContentTypeChat && !utf8.Valid(body) {
		return errors.New("body is not UTF-8")
	}
	payload := client.Content{ContentType: mediaType, Data: []byte("{}")}.Decode() // the zero value of a built-in type
	if payload == nil {
		return nil
	}
	if err := httpserver.DecodeJSON(body, payload); err != nil {
		return err
	}
	if marker, ok := payload.(*client.Marker); ok && (marker.UID == "" || marker.Position == nil && !marker.Deleted) {
		return errors.New("a marker needs a uid, and a position unless it is deleted")
	}
	if marker, ok := payload.(*client.Marker); ok && marker.Outline != nil {
		if err := marker.Outline.Validate(); err != nil {
			return err
		}
	}
	var located struct{ Position json.RawMessage }
	if err := json.Unmarshal(body, &located); err != nil || located.Position == nil || string(located.Position) == "null" {
		return err
	}
	return validatePosition(located.Position)
}

// validatePosition checks the JSON of a position. A missing coordinate would otherwise be read as 0.
func validatePosition(encoded []byte) error {
	var position struct {
		Latitude, Longitude *float64
		UncertaintyM        float64 `json:"uncertainty_m"`
	}
	if err := json.Unmarshal(encoded, &position); err != nil {
		return err
	}
	if position.Latitude == nil || position.Longitude == nil {
		return errors.New("position needs both latitude and longitude")
	}
	if position.UncertaintyM < 0 {
		return fmt.Errorf("uncertainty_m is %v, expected at least 0", position.UncertaintyM)
	}
	return client.Position{Latitude: *position.Latitude, Longitude: *position.Longitude}.Validate()
}

func isPhoto(contentType string) bool {
	return strings.HasPrefix(strings.ToLower(contentType), "image/")
}

// isFile reports whether content is neither a text, a picture nor of a built-in type.
func isFile(content message.Content) bool {
	contentType := getContentType(content)
	return !strings.HasPrefix(strings.ToLower(contentType), "text/") && !isPhoto(contentType) && !client.IsBuiltInType(contentType)
}

func getContentType(content message.Content) string {
	return cmp.Or(content.ContentType, client.ContentTypeChat)
}

// convertContent presents a body as text or JSON where its type and bytes allow, and as base64 otherwise.
func convertContent(content message.Content) client.Content {
	converted := client.Content{ContentType: getContentType(content), Urgent: content.Urgent}
	converted.Attachment = service.GetPhotoAttachment(content)
	if size := service.GetOriginalSize(content); isPhoto(content.ContentType) && sizePattern.MatchString(size) {
		converted.OriginalSize, converted.ContentType = size, strings.TrimSuffix(content.ContentType, service.FormatOriginalSize(size))
	}
	if converted.Attachment != "" {
		converted.ContentType = photoType
	}
	mediaType, _, _ := mime.ParseMediaType(converted.ContentType) // an invalid type is neither text nor JSON
	switch {
	case strings.HasPrefix(mediaType, "text/") && utf8.Valid(content.Body):
		converted.Text = string(content.Body)
	case (mediaType == "application/json" || strings.HasSuffix(mediaType, "+json")) && isJSON(content.Body):
		converted.Data = content.Body
	default:
		converted.Bytes = content.Body
	}
	return converted
}
