package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestPythonExampleScansSendsAndReads(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	runner := newSwarmnetRunner(t, "")
	up, _ := runner.startUntilOutput("Press Ctrl-C", "up", "scenario.yaml")
	defer func() {
		assert.NoError(t, up.Process.Signal(syscall.SIGINT))
		assert.NoError(t, up.Wait())
	}()
	content, err := os.ReadFile(runner.getPath("profile.json"))
	require.NoError(t, err)
	var profile client.Profile
	require.NoError(t, json.Unmarshal(content, &profile))
	endpoint := profile.Endpoints[0]

	runExample := func(expectedExitCode int, arguments ...string) string {
		command := exec.CommandContext(t.Context(), "python3", append([]string{"../../examples/api_client.py"}, arguments...)...)
		command.Env = append(os.Environ(), "SWARMNET_API="+endpoint.URL, "SWARMNET_TOKEN="+endpoint.Token, "no_proxy=*")
		output, err := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%v: %s", err, output)
		return string(output)
	}

	const imageDirectory = "../../internal/testbed/sampledata/synthetic/"
	assert.Contains(t, runExample(0, "scan", imageDirectory+"person-24px.jpg"), "person at x")
	assert.Contains(t, runExample(0, "scan", imageDirectory+"nobody-from-40m.jpg"), "no person detected")
	assert.Contains(t, runExample(1, "scan", imageDirectory+"nobody.jpg"), "ground resolution: unknown")
	assert.Contains(t, runExample(1, "send", "no-such-callsign", "Hello"), "HTTP status 4")

	assert.Contains(t, runExample(0, "send", "h1", "Meet at the school"), "is delivered")
	assert.Contains(t, runExample(0, "--as", "h1", "read"), "Meet at the school")
	assert.NotContains(t, runExample(0, "--as", "h1", "read"), "Meet at the school", "the first read must acknowledge the message")
}
