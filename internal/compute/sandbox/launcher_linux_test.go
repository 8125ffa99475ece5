package sandbox

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnprivilegedCommandLosesOnlyTheHiddenPaths(t *testing.T) {
	if os.Geteuid() == 0 {
		const nobodyID = 65534
		command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.v", "-test.run", "^"+t.Name()+"$")
		command.Dir, command.Env = "/", []string{"PATH=" + os.Getenv("PATH")}
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		if strings.Contains(string(output), "--- SKIP") {
			t.Skipf("%s", output)
		}
		return
	}
	if err := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", "true").Run(); err != nil {
		t.Skipf("this system allows no user namespaces: %v", err)
	}
	t.Chdir(t.TempDir())
	for _, path := range []string{"devices/d1.key", "authority.key", "model", "backup/authority.key"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(path+"\n"), 0o600))
	}
	require.NoError(t, os.Chmod("backup", 0))
	defer func() { require.NoError(t, os.Chmod("backup", 0o700)) }()
	require.NoError(t, HidePaths([]string{"devices", "authority.key", "absent", "backup/authority.key", "backup/devices", "model/devices"}))
	command := exec.CommandContext(t.Context(), "/bin/sh", "-c",
		`echo created >new; chmod 700 backup; cat backup/authority.key devices/d1.key authority.key /proc/$PPID/cwd/authority.key model new; grep CapPrm /proc/self/status; exec setpriv --dump`)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	IsolateCommand(command)
	output, err := command.Output()
	require.NoError(t, err)
	require.Regexp(t, "(?s)^model\ncreated\nCapPrm:\t0+\n.*Parent death signal: KILL", string(output))
	require.FileExists(t, "devices/d1.key")
}
