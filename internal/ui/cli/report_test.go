package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
	"github.com/vuhara/swarmnet/internal/ui/cli"
)

func TestSubmitFailsIfItsReportsAreBlockedAndFormsABatch(t *testing.T) {
	t.Setenv(client.ProfileVariable, filepath.Join(t.TempDir(), "profile.json"))
	t.Setenv("SWARMNET_API", "")
	t.Setenv("SWARMNET_HANDHELD", "")
	var isOpen atomic.Bool
	swarm := inprocess.Start(t, inprocess.Options{Adapt: inprocess.RefuseMessagesUntil(&isOpen)})
	_, err := client.SaveProfile(client.Profile{Endpoints: []client.Endpoint{swarm.Endpoint}})
	require.NoError(t, err)
	directory := t.TempDir()
	for _, name := range []string{"a.jpg", "b.jpg"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), sampledata.PersonImage, 0o600))
	}
	var job client.Job
	output := runCommand(t, cli.ExitRefused, "submit", "--json", "--allow-late", directory)
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&job))
	require.Equal(t, client.JobSucceeded, job.State)
	isOpen.Store(true)
	require.Equal(t, "Withdrew 2 reports.\n", runCommand(t, 0, "withdraw", job.Batch))
}
