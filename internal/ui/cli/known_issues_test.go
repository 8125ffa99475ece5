package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestKnownIssueJSONOutputHasControlCharacters(t *testing.T) {
	knownissue.Expect(t, "encoding/json escapes only the C0 control characters")
	startSwarm(t)
	runCommand(t, 0, "send", "--until=delivered", inprocess.Alpha2, "text\u009b2J")
	output := runCommand(t, 0, "inbox", "--as=h1", "--json")
	require.Contains(t, output, "2J")
	require.NotContains(t, output, "\u009b")
}
