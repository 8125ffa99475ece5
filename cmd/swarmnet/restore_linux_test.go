package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredMissionDirectoryCatchesUpWhenItPublishes(t *testing.T) {
	m := startExportedMission(t)
	require.NoError(t, exec.Command("cp", "-a", m.getPath("mission"), m.getPath("backup")).Run())
	m.runSuccessfully("replace", "Ben")
	output, err := m.newCommand("revoke", "h2").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "its replacement is h3, which stays a member")
	m.runOnDevice("h0", "publish")
	require.NoError(t, os.RemoveAll(m.getPath("mission")))
	require.NoError(t, os.Rename(m.getPath("backup"), m.getPath("mission")))

	m.runSuccessfully("revoke", "Ben")
	output, err = m.newDeviceCommand("h0", "publish").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "Ben (h3) is a member")
	m.runSuccessfully("enroll", "handheld", "Medic")
	m.runOnDevice("h0", "publish")
	require.Contains(t, m.runSuccessfully("export", "--out=."), "h4")
	m.startDevice("h4")
	m.runOnDevice("h0", "send", "--timeout=1m", "all", "evacuate")
	m.waitForOutput("h4", "evacuate", "inbox")
}
