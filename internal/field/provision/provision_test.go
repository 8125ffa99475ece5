package provision

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/field"
	"github.com/vuhara/swarmnet/internal/identity"
)

// exportMission exports two drones, a handheld and a command post from a mission that has only templates.
func exportMission(t *testing.T, templates map[string]string) error {
	t.Chdir(t.TempDir())
	devices := identity.ListDevices(2, 2)
	devices[3].Role = identity.RoleCommandPost
	mission, err := identity.GenerateMission(1, devices)
	require.NoError(t, err)
	require.NoError(t, mission.Save("mission"))
	for name, text := range templates {
		require.NoError(t, os.MkdirAll("mission/templates", 0o700))
		require.NoError(t, os.WriteFile(filepath.Join("mission/templates", name), []byte(text), 0o600))
	}
	registry, err := identity.OpenRegistry("mission")
	require.NoError(t, err)
	return ExportDevices(registry, devices, "export")
}

func TestExportHasTheConfigurationAndTheAddressesOfItsDevice(t *testing.T) {
	require.NoError(t, exportMission(t, map[string]string{
		"drone.yaml":        "mission_directory: .\nradio: {mesh_interfaces: [wlan1], access_interfaces: [wlan0]}\nmonitor: $ADDRESS(wlan1):9464\nautopilot: {system_id: 1$INDEX}",
		"command-post.yaml": "mission_directory: .\ndata_directory: /data/$ID\nradio: {access_interfaces: [eth0]}",
	}))
	for id, expected := range map[string]string{
		"d1": "address replace 172.20.0.2/16 broadcast + dev wlan0\naddress replace 172.21.0.2/16 broadcast + dev wlan1\n",
		"h0": "address replace 172.20.255.254/16 broadcast + dev wlan0\n",
		"h1": "",
	} {
		commands, err := os.ReadFile(filepath.Join("export", id, addressFile))
		require.NoError(t, err)
		require.Equal(t, expected, string(commands))
	}
	drone, err := field.LoadDroneConfig("export/d1/drone.yaml")
	require.NoError(t, err)
	require.Equal(t, []any{"export/d1", "172.21.0.2:9464", 11}, []any{drone.MissionDirectory, drone.Monitor, drone.Autopilot.SystemID})
	for id, expected := range map[string]string{"h0": "/var/lib/swarmnet", "h1": "/data/h1"} {
		handheld, err := field.LoadHandheldConfig(filepath.Join("export", id, "handheld.yaml"))
		require.NoError(t, err)
		require.Equal(t, expected, handheld.DataDirectory)
	}
}

func TestInvalidTemplateIsNamedBeforeItReachesADevice(t *testing.T) {
	for expected, templates := range map[string]map[string]string{
		"template mission/templates/drone.yaml: ":  {"drone.yaml": "mission_directory: .\nradios: {}"},
		`expected "mission_directory: ."`:          {"handheld.yaml": "radio: {access_interfaces: [wlan0]}"},
		"has 2 addresses, but the mission needs 4": {"subnets.yaml": "subnets: [{interface: wlan0, prefix: 10.0.0.0/30}]"},
		"an IPv4 prefix":                           {"subnets.yaml": "subnets: [{interface: wlan0, prefix: 'fd00::/64'}]"},
		"a name such as wlan0":                     {"subnets.yaml": "subnets: [{interface: 'Wi-Fi 2', prefix: 10.0.0.0/8}]"},
	} {
		require.ErrorContains(t, exportMission(t, templates), expected)
	}
}

func TestTemplateWithWhichADeviceWouldNotStartIsRefused(t *testing.T) {
	const common = "mission_directory: .\nradio: {access_interfaces: [wlan0]"
	for _, test := range []struct{ role, line, expected string }{
		{"handheld", `api: {address: "127.0.0.1"}`, "api.address"},
		{"handheld", `tak: {address: ":80890"}`, "tak.address"},
		{"handheld", `tak: {address: ":8470"}`, "expected different ports"},
		{"handheld", "tuning: {message: {max_outbox_bytes: -1}}", "max_outbox_bytes"},
		{"handheld", "tuning: {link: {equal_share_percent: 101}}", "equal_share_percent"},
		{"drone", `monitor: "9464"`, "monitor"},
		{"drone", "job_kinds: [{kind: Count People, command: [cat]}]", "kind must match"},
		{"drone", "job_kinds: [{kind: person, command: [cat]}]", "already defined"},
	} {
		text := common + map[string]string{"drone": ", mesh_interfaces: [wlan0]"}[test.role] + "}\n" + test.line
		require.ErrorContains(t, exportMission(t, map[string]string{test.role + ".yaml": text}), test.expected)
	}
	text := common + ", mesh_interfaces: [wlan0]}\njob_kinds: [{kind: count, command: [/opt/only-on-the-drone]}]"
	require.NoError(t, exportMission(t, map[string]string{"drone.yaml": text}))
}
