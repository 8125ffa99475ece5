package cli_test

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

// childTestVariable holds the name of the test that this process runs for its parent.
const childTestVariable = "SWARMNET_CHILD_TEST"

// delegateToChildProcess runs the top-level test t in a child process, in parallel with other such tests, and returns
// true. In the child it returns false. The commands read environment variables, so two tests cannot share a process.
func delegateToChildProcess(t *testing.T) (isParent bool) {
	t.Helper()
	if os.Getenv(childTestVariable) == t.Name() {
		return false
	}
	samplevideo.RunInParallel(t)
	executablePath, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executablePath, "-test.v", "-test.run=^"+t.Name()+"$",
		"-test.gocoverdir="+flag.Lookup("test.gocoverdir").Value.String())
	if deadline, hasDeadline := t.Deadline(); hasDeadline { // a child that hangs prints its stacks before the parent's timeout
		command.Args = append(command.Args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	command.Env = append(os.Environ(), childTestVariable+"="+t.Name())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	if strings.Contains(string(output), "--- SKIP: "+t.Name()+" ") {
		t.Skipf("%s", output)
	}
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" ")
	return true
}
