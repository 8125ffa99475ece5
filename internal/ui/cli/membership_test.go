package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/live/inprocess"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestWithdrawalReachesTheTeamThatGotTheReport(t *testing.T) {
	swarm, _ := startSwarm(t)
	image := filepath.Join(t.TempDir(), "scene.jpg")
	require.NoError(t, os.WriteFile(image, sampledata.PersonImage, 0o600))
	var job client.Job
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, 0, "submit", "--json", "--allow-late", image)), &job))
	swarm.ChangeTeam(inprocess.Alpha1, "Bravo")
	require.Eventually(t, func() bool { return strings.Contains(runCommand(t, 0, "status"), "team Bravo") }, inprocess.Timeout, 50*time.Millisecond)
	runCommand(t, 0, "status", "--withdraw", job.ID)
	runCommand(t, 0, "send", "--until=delivered", "h1", "barrier")
	require.Contains(t, runCommand(t, 0, "inbox", "--as=h1"), "Survivor report WITHDRAWN: scene.jpg")
}
