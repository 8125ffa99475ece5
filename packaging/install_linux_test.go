package packaging_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/field"
)

// createInstallationFiles returns a directory with files, the users of a card, and a systemctl that does nothing.
func createInstallationFiles(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	files["card/etc/passwd"] = fmt.Sprintf("swarmnet:x:%d:%d::/:/usr/sbin/nologin\n", os.Getuid(), os.Getgid())
	files["bin/systemctl"] = "#!/bin/sh\n"
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o755))
	}
	return directory
}

func runInstaller(directory string) ([]byte, error) {
	command := exec.Command("sh", "swarmnet-install", filepath.Join(directory, "export"))
	command.Env = append(os.Environ(), "DESTDIR="+filepath.Join(directory, "card"), "PATH="+filepath.Join(directory, "bin")+":"+os.Getenv("PATH"))
	return command.CombinedOutput()
}

func TestInstallationLetsTheServiceWriteToItsDataDirectory(t *testing.T) {
	for config, expected := range map[string]string{
		"data_directory: /mnt/ssd # fast\n":                   "/mnt/ssd",
		"data_directory: /mnt/my disk/\r\n":                   "/mnt/my disk",
		`{"data_directory": "/mnt/a,b", "store_mb": 9000}`:    "/mnt/a,b",
		"{data_directory: '/srv/node', store_mb: 9000}":       "/srv/node",
		"# data_directory: /mnt/old\ndata_directory: state\n": "/etc/swarmnet/state",
		"data_directory :\t/mnt/ssd\t\n":                      "/mnt/ssd",
		"data_directory: /mnt/c,d\n":                          "/mnt/c,d",
		"data_directory: /home/pi/data":                       "/home/pi/data",
		"store_mb: 9000":                                      "/etc/swarmnet/data",
	} {
		directory := createInstallationFiles(t, map[string]string{"export/addresses.ip": "", "export/drone.yaml": config, "card/etc/swarmnet/addresses.ip": ""})
		output, err := runInstaller(directory)
		require.NoError(t, err, "%s", output)
		dropInPath := filepath.Join(directory, "card/etc/systemd/system/swarmnet@.service.d/data-directory.conf")
		dropIn, err := os.ReadFile(dropInPath)
		require.NoError(t, err)
		require.Contains(t, string(dropIn), fmt.Sprintf("ReadWritePaths=%q\n", expected), config)
		require.Equal(t, strings.HasPrefix(expected, "/home/"), strings.Contains(string(dropIn), fmt.Sprintf("ProtectHome=tmpfs\nBindPaths=%q\n", expected)), config)
		require.DirExists(t, filepath.Join(directory, "card", expected))

		require.NoError(t, os.WriteFile(filepath.Join(directory, "export/drone.yaml"), []byte("data_directory: /var/lib/swarmnet"), 0o600))
		output, err = runInstaller(directory)
		require.NoError(t, err, "%s", output)
		require.NoFileExists(t, dropInPath)
	}
}

func TestInstallationRefusesADataDirectoryThatItCannotPrepare(t *testing.T) {
	for config, expected := range map[string]string{
		"data_directory: /etc/swarmnet":    "cannot use the data_directory /etc/swarmnet",
		"data_directory:\n  /mnt/ssd\n":    "on the line of the key",
		"data_directory: >-\n  /mnt/ssd\n": "on the line of the key",
	} {
		directory := createInstallationFiles(t, map[string]string{"export/addresses.ip": "", "export/drone.yaml": config})
		output, err := runInstaller(directory)
		require.Error(t, err)
		require.Contains(t, string(output), expected)
		require.NoDirExists(t, filepath.Join(directory, "card/etc/swarmnet"))
	}
}

func TestInstallationKeepsRelativePathsHidesPasswordsAndRemovesTheOldAddress(t *testing.T) {
	directory := createInstallationFiles(t, map[string]string{
		"export/addresses.ip":            "address replace 172.20.0.2/16 broadcast + dev wlan0\n",
		"card/etc/swarmnet/addresses.ip": "address replace 172.20.0.1/16 broadcast + dev wlan0\naddress replace 172.20.0.2/16 broadcast + dev mesh0\n",
		"export/maps/valley.mbtiles":     "tiles",
		"export/signing.key":             "key",
		"export/drone.yaml": "mission_directory: .\nradio: {mesh_interfaces: [wlan0]}\ncamera: rtsp://admin:secret@127.0.0.1/thermal\n" +
			"autopilot: {endpoint: 'udpin:127.0.0.1:14550', signing_key_file: signing.key}",
		"card/etc/swarmnet/drone.yaml": "camera: rtsp://admin:earlier@127.0.0.1/thermal",
	})
	for range 2 {
		output, err := runInstaller(directory)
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
