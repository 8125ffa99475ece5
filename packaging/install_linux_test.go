package packaging_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/field"
)

func TestInstallationKeepsRelativePathsHidesPasswordsAndRemovesTheOldAddress(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"export/addresses.ip":            "address replace 172.20.0.2/16 broadcast + dev wlan0\n",
		"card/etc/swarmnet/addresses.ip": "address replace 172.20.0.1/16 broadcast + dev wlan0\naddress replace 172.20.0.2/16 broadcast + dev mesh0\n",
		"export/maps/valley.mbtiles":     "tiles",
		"export/signing.key":             "key",
		"export/drone.yaml": "mission_directory: .\nradio: {mesh_interfaces: [wlan0]}\ncamera: rtsp://admin:secret@127.0.0.1/thermal\n" +
			"autopilot: {endpoint: 'udpin:127.0.0.1:14550', signing_key_file: signing.key}",
		"card/etc/passwd":              fmt.Sprintf("swarmnet:x:%d:%d::/:/usr/sbin/nologin\n", os.Getuid(), os.Getgid()),
		"card/etc/swarmnet/drone.yaml": "camera: rtsp://admin:earlier@127.0.0.1/thermal",
		"bin/systemctl":                "#!/bin/sh\n",
	} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o755))
	}
	for range 2 {
		command := exec.Command("sh", "swarmnet-install", filepath.Join(directory, "export"))
		command.Env = append(os.Environ(), "DESTDIR="+filepath.Join(directory, "card"), "PATH="+filepath.Join(directory, "bin")+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}

	configPath := filepath.Join(directory, "card/etc/swarmnet/drone.yaml")
	config, err := field.LoadDroneConfig(configPath)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(config.MissionDirectory, "signing.key"))
	mapPaths, err := filepath.Glob(config.MissionDirectory + "*/maps/*")
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(config.MissionDirectory, "maps/valley.mbtiles")}, mapPaths, "no backup keeps a map")
	key, err := os.ReadFile(config.Autopilot.SigningKeyFile)
	require.NoError(t, err)
	require.Equal(t, "key", string(key))
	commands, err := os.ReadFile(filepath.Join(directory, "card/etc/swarmnet/addresses.ip"))
	require.NoError(t, err)
	require.Equal(t, "address delete 172.20.0.1/16 dev wlan0\naddress delete 172.20.0.2/16 dev mesh0\naddress replace 172.20.0.2/16 broadcast + dev wlan0\n", string(commands))
	for _, suffix := range []string{"", ".~1~", ".~2~"} {
		info, err := os.Stat(configPath + suffix)
		require.NoError(t, err)
		require.EqualValues(t, 0o640, info.Mode().Perm(), "drone.yaml%s", suffix)
	}
}
