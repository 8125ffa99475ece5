package safejson

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryCharacterSurvivesAndNoControlIsLiteral(t *testing.T) {
	for character := range rune(0x2100) {
		text := `\` + string(character) + "é"
		encoded, err := Marshal(map[string]string{text: text})
		require.NoError(t, err)
		require.NotRegexp(t, `[\p{Cc}\x{202a}-\x{202e}\x{2066}-\x{2069}]`, string(encoded))
		var decoded map[string]string
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, map[string]string{text: text}, decoded)
	}
	encoded, err := Marshal(json.RawMessage("\"\x9b\u009b\""))
	require.NoError(t, err)
	require.Equal(t, "\"\ufffd\\u009b\"", string(encoded))
}
