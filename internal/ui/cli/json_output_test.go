package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
)

func TestJSONOutputHasNoControlCharacters(t *testing.T) {
	startSwarm(t)
	runCommand(t, 0, "send", "--until=delivered", inprocess.Alpha2, "text\u009b2J")
	output := runCommand(t, 0, "inbox", "--as=h1", "--json")
	require.Contains(t, output, "2J")
	require.NotContains(t, output, "\u009b")
}
