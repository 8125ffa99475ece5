package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/testbed/loopback"
)

// exportedMission runs unedited exports on the loopback subnet 127.0.77.0/24.
type exportedMission struct {
	recordedMission
	processes map[string]*exec.Cmd
}

func startExportedMission(t *testing.T) *exportedMission {
	m := &exportedMission{recordedMission{swarmnetRunner: newSwarmnetRunner(t, "")}, map[string]*exec.Cmd{}}
	port := loopback.ReservePort(t)
	writeFile := func(name, text string) {
		text = strings.ReplaceAll(text, "PORT", fmt.Sprint(port))
		require.NoError(t, os.WriteFile(m.getPath(name), []byte(text), 0o600))
	}
	writeFile("devices.csv", "callsign,team,role\nBase,,command-post\nAna,north\nBen,south")
	m.runSuccessfully("init", "--origin=-6.16,35.75", "--drones=2", "--devices=devices.csv")
	const common = "mission_directory: .\nposition: {latitude: -6.16, longitude: 35.75}\nradio:\n  listen: $ADDRESS(lo):PORT\n"
	writeFile("mission/templates/subnets.yaml", "subnets: [{interface: lo, prefix: 127.0.77.0/24}]")
	writeFile("mission/templates/handheld.yaml", common+"  access_peers: [127.0.77.1:PORT, 127.0.77.2:PORT]\napi: {address: '127.0.0.1:0'}")
	writeFile("mission/templates/drone.yaml", common+"  mesh_peers: [127.0.77.1:PORT, 127.0.77.2:PORT]\n"+
		"  access_peers: [127.0.77.250:PORT, 127.0.77.251:PORT, 127.0.77.252:PORT, 127.0.77.253:PORT, 127.0.77.254:PORT]")
	for directory := range strings.FieldsSeq(m.runSuccessfully("export", "--out=.")) {
		m.startDevice(directory)
	}
	return m
}

func (m *exportedMission) newDeviceCommand(directory string, arguments ...string) *exec.Cmd {
	command := m.newCommand(arguments...)
	command.Env = append(command.Env, client.ProfileVariable+"="+m.getPath(directory, "profile.json"))
	return command
}

func (m *exportedMission) startDevice(directory string) {
	role := map[byte]string{'d': "drone", 'h': "handheld"}[directory[0]]
	command := m.newDeviceCommand(directory, role, "--config", m.getPath(directory, role+".yaml"))
	require.NoError(m, command.Start())
	m.Cleanup(func() { _ = command.Wait() })
	m.processes[directory] = command
	if role == "handheld" {
		m.waitForOutput(directory, "team", "status")
	}
}

func (m *exportedMission) runOnDevice(directory string, arguments ...string) string {
	output, err := m.newDeviceCommand(directory, arguments...).CombinedOutput()
	require.NoError(m, err, "%s", output)
	return string(output)
}

func (m *exportedMission) waitForOutput(directory, pattern string, arguments ...string) string {
	return m.waitForMatch("("+pattern+")", func() ([]byte, error) { return m.newDeviceCommand(directory, arguments...).CombinedOutput() })
}

func (m *exportedMission) waitForResponse(directory, pattern, path string) {
	endpoint := readRecord[client.Profile](&m.recordedMission, directory+"/profile.json").Endpoints[0]
	m.waitForMatch("("+pattern+")", func() ([]byte, error) { return fetchBody(endpoint.URL+path, endpoint.Token) })
}

func TestRescuerChangesTeamAndHandheldInARunningMission(t *testing.T) {
	m := startExportedMission(t)
	m.runSuccessfully("move", "Ana", "--team=south")
	require.Contains(t, m.runOnDevice("h0", "publish"), "(1 new)")
	m.waitForOutput("h1", "team south", "status")
	m.runOnDevice("h1", "send", "--timeout=1m", "--until=delivered", "team", "I have joined")
	require.Contains(t, m.runOnDevice("h2", "inbox"), "I have joined")

	require.NoError(t, m.processes["h1"].Process.Kill())
	m.runOnDevice("h0", "send", "--timeout=1m", "Ana", "first order")
	m.runOnDevice("h0", "send", "--timeout=1m", "Ana,Ben", "second order")
	m.runOnDevice("h2", "send", "--timeout=1m", "--mayday", "trapped")
	require.Contains(t, m.runSuccessfully("replace", "Ana"), `"Ana" is now h3`)
	m.runOnDevice("h0", "publish")
	m.waitForOutput("h0", `Ana \(h1\) was revoked`, "inbox")
	m.runSuccessfully("export", "--out=.", "Ana")
	m.startDevice("h3")
	m.waitForOutput("h3", "team south", "status")
	m.waitForOutput("h3", "trapped", "inbox")
	for range 2 {
		require.Equal(t, 2, strings.Count(m.runOnDevice("h0", "resend"), "to Ana"))
	}
	m.runOnDevice("h0", "send", "--timeout=1m", "--until=delivered", "Ana", "third order")
	inbox := m.runOnDevice("h3", "inbox")
	require.Regexp(t, "(?s)first order.*second order.*third order", inbox)
	require.Equal(t, 3, strings.Count(inbox, "order"))

	m.runSuccessfully("init", "--origin=1,1", "--drones=1", "--mission=other")
	m.runSuccessfully("revoke", "d0", "--mission=other")
	output, err := m.newDeviceCommand("h0", "publish", "--mission=other").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "invalid signature")
}

// startMissionWithCopiedExport runs the export of h1 a second time, in the directory h1-copy.
func startMissionWithCopiedExport(t *testing.T) *exportedMission {
	m := startExportedMission(t)
	m.runSuccessfully("export", "--out=second", "Ana")
	require.NoError(t, os.Rename(m.getPath("second/h1"), m.getPath("h1-copy")))
	config, err := os.ReadFile(m.getPath("h1-copy/handheld.yaml"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(m.getPath("h1-copy/handheld.yaml"), []byte(strings.Replace(string(config), ".253:", ".250:", 1)), 0o600))
	m.startDevice("h1-copy")
	return m
}

func TestExportOnTwoDevicesConfirmsNoOrderUntilOneIsSwitchedOff(t *testing.T) {
	const orderCount = 10
	m := startMissionWithCopiedExport(t)
	m.waitForResponse("h1", "duplicate_key", "/healthz")
	m.waitForResponse("h1-copy", "duplicate_key", "/healthz")
	for range orderCount {
		m.runOnDevice("h0", "send", "--timeout=1m", "--until=stored", "Ana", "an order")
	}
	m.waitForResponse("h0", "two devices run the key of h1", "/v1/handhelds/default/messages")
	endpoint := readRecord[client.Profile](&m.recordedMission, "h0/profile.json").Endpoints[0]
	statuses, err := fetchBody(endpoint.URL+"/v1/handhelds/default/messages", endpoint.Token)
	require.NoError(t, err)
	require.Equal(t, orderCount, strings.Count(string(statuses), `"state":"stored"`))

	require.NoError(t, m.processes["h1-copy"].Process.Kill())
	m.runOnDevice("h0", "send", "--timeout=2m", "--until=delivered", "Ana", "the last")
	require.Equal(t, orderCount, strings.Count(m.runOnDevice("h1", "inbox"), "an order"))
}

func TestExportOnTwoDevicesIsNamedOnBothAndAtTheCommandPost(t *testing.T) {
	m := startMissionWithCopiedExport(t)
	m.waitForResponse("h1", "duplicate_key", "/healthz")
	m.waitForResponse("h1-copy", "duplicate_key", "/healthz")
	m.waitForResponse("h0", `Handheld Ana: [^"]*two devices run the key of h1`, "/v1/console/map")
}

func TestUnreadListOfMembersBlocksNoRevocation(t *testing.T) {
	runner := newSwarmnetRunner(t, "")
	runner.runSuccessfully("init", "--origin=1,1", "--drones=1", "--handhelds=4000")
	listing := runner.newCommand("members")
	output, err := listing.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, listing.Start())
	t.Cleanup(func() { _ = listing.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	timeout := time.AfterFunc(time.Minute, func() { _ = output.Close() })
	runner.runSuccessfully("revoke", "d0")
	require.True(t, timeout.Stop(), "revoke waited for the reader of the listing")
	require.NoError(t, output.Close())
}
