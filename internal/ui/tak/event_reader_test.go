package tak

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachEventOfAStreamHasItsOwnDeclaration(t *testing.T) {
	documents := [][2]string{
		{`<?xml version="1.0" encoding="ISO-8859-1"?>`, "Jos\xe9"},
		{"", "José"},
		{`<?xml version='1.1' encoding='UTF8' standalone='yes'?>`, "José"},
		{"\ufeff<?xml\nversion = \"1.0\" encoding = \"windows-1252\" ?>\n<!-- comment -->", "Jos\xe9"},
		{`<?xml version="1.0" encoding="utf-16"?>`, "José"},
		{`<?xml version="1.0" encoding="US-ASCII"?><?xml-stylesheet href="a"?>`, "Jos&#233;"},
		{`<?xml version="1.0" encoding="latin1"?><auth/>`, "José"},
		{`<?xml version='1.0' encoding='latin-1'?>`, "Jos\xe9"}, // Python writes the name that its caller gave
		{`<?xml version='1.0' encoding='cp65001'?>`, "José"},
		{`<?xml version="1.0" encoding="GBK"?>`, "Jos\xa8\xa6"},
	}
	var stream strings.Builder
	for _, document := range documents {
		stream.WriteString(document[0] + `<event uid="` + document[1] + `"></event>`)
	}
	reader := newEventReader(strings.NewReader(stream.String() + "\n"))
	for _, document := range documents {
		parsed, err := reader.readEvent()
		require.NoError(t, err, document[0])
		require.Equal(t, "José", parsed.UID, document[0])
	}
	_, err := reader.readEvent()
	require.Equal(t, io.EOF, err)
	_, err = newEventReader(strings.NewReader("<?xml version='1.0' encoding='morse'?><event uid='Jos\xe9'/>")).readEvent()
	require.ErrorContains(t, err, "invalid UTF-8")
}
