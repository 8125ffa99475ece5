package yamlfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorNamesAnInvisibleOrPastedCause(t *testing.T) {
	for text, expected := range map[string]string{
		"# a\u00a0comment\nname:\u00a0a\ncount: 1": "line 2 has a no-break space",
		"name:\n\ta: 1":          "line 2 is indented with a tab",
		"```yaml\ncount: 1\n```": "line 1 is a Markdown fence",
		`count: "25"`:            "expected an integer without quotation marks",
	} {
		var target struct {
			Name  string `yaml:"name"`
			Count int    `yaml:"count"`
		}
		decoder := Decoder{Locations: Locations{}, File: "file.yaml"}
		require.ErrorContains(t, decoder.DecodeDocument([]byte(text), &target), expected)
	}
}
