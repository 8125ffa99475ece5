package api

import (
	"encoding/json"
	"unicode/utf8"
)

// Invariant: no body makes a page undecodable, and so hides the other entries. Decoders limit the depth, Python's to about 1,000,
// and Python also limits an integer to 4,300 digits.
const (
	maxJSONDepth      = 100
	maxJSONDigitCount = 1000
)

// isJSON reports whether data can be embedded in a response.
func isJSON(data []byte) bool {
	return utf8.Valid(data) && json.Valid(data) && isWithinJSONLimits(data)
}

// isWithinJSONLimits takes valid JSON.
func isWithinJSONLimits(data []byte) bool {
	depth, digitCount, isInString := 0, 0, false
	for index := 0; index < len(data) && depth <= maxJSONDepth && digitCount <= maxJSONDigitCount; index++ {
		previousDigitCount := digitCount
		digitCount = 0
		switch character := data[index]; {
		case character == '"':
			isInString = !isInString
		case character == '\\':
			index++
		case isInString:
		case character == '[' || character == '{':
			depth++
		case character == ']' || character == '}':
			depth--
		case '0' <= character && character <= '9':
			digitCount = previousDigitCount + 1
		}
	}
	return depth <= maxJSONDepth && digitCount <= maxJSONDigitCount
}
