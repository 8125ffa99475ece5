// Package safejson encodes JSON that a terminal can print.
package safejson

import (
	"encoding/json"
	"fmt"
	"io"
	"unicode"
	"unicode/utf8"
)

// Marshal is json.Marshal that also escapes DEL, the C1 controls and the bidirectional controls. JSON has those only within strings.
// It replaces the invalid UTF-8 of a json.RawMessage, in which a terminal could take a single byte for a C1 control.
func Marshal(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	escaped := make([]byte, 0, len(encoded)+1)
	for _, character := range string(encoded) {
		if character > '~' && unicode.In(character, unicode.Cc, unicode.Bidi_Control) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	return escaped, err
}

// WriteLine writes the result of Marshal and a line feed.
func WriteLine(writer io.Writer, value any) error {
	encoded, err := Marshal(value)
	if err == nil {
		_, err = writer.Write(append(encoded, '\n'))
	}
	return err
}
