package field

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/testbed/sampledata/samplevideo"
)

func skipWithoutNamespaces(t *testing.T) {
	arguments := []string{"--map-root-user", "--mount", "true"}
	if os.Geteuid() == 0 {
		arguments = arguments[1:]
	}
	if err := exec.CommandContext(t.Context(), "unshare", arguments...).Run(); err != nil {
		t.Skipf("this system allows no mount namespaces: %v", err)
	}
}

func TestDecoderCannotReadTheDeviceKeyOrItsBackup(t *testing.T) {
	skipWithoutNamespaces(t)
	directory := t.TempDir()
	clipPath := writeFile(t, filepath.Join(directory, "a.mp4"), string(samplevideo.RunFFmpeg(t, "-i", "empty.jpg", "a.mp4")))
	for _, name := range []string{"mission", "mission.~1~"} {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, name, "devices"), 0o700))
		writeFile(t, filepath.Join(directory, name, "devices", "d1.key"), "secret")
		writeFile(t, filepath.Join(directory, name, "mavlink.key"), "secret")
	}
	require.NoError(t, hideKeys(filepath.Join(directory, "mission"), filepath.Join(directory, "mission", "mavlink.key")))
	samplevideo.FailNextDecoder(t, fmt.Sprintf("cat %s/*/devices/d1.key %[1]s/*/mavlink.key >%[1]s/copy", directory))
	reader := video.Reader{Source: clipPath, OnFrame: func(video.Frame) {}, OnGap: func(video.Gap) {}}
	_, err := reader.ReadFrames(t.Context())
	require.NoError(t, err)
	copied, err := os.ReadFile(filepath.Join(directory, "copy"))
	require.NoError(t, err)
	require.Empty(t, copied)
}

func TestCommandCannotReadTheInstallersCopiesOfALinkedKey(t *testing.T) {
	skipWithoutNamespaces(t)
	for _, keyName := range []string{"signing.key", "keys/signing.key"} {
		directory := t.TempDir()
		linkName, _, _ := strings.Cut(keyName, "/")
		secretNames := []string{
			"mission/" + keyName, "mission.~1~/" + keyName, "mission.~2~/renamed.key", "mission.new/devices/d1.key",
			strings.Replace(keyName, linkName, linkName+".~1~", 1), // the link has replaced an earlier file or directory
		}
		for _, name := range secretNames {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o700))
			writeFile(t, filepath.Join(directory, name), name+"\n")
		}
		writeFile(t, filepath.Join(directory, "mission", "model"), "public\n")
		require.NoError(t, os.Symlink("mission/"+linkName, filepath.Join(directory, linkName)))
		require.NoError(t, hideKeys(filepath.Join(directory, "mission"), filepath.Join(directory, keyName)))
		command := exec.CommandContext(t.Context(), "cat", append(secretNames, keyName, "mission/model")...)
		command.Dir = directory
		sandbox.IsolateCommand(command)
		output, _ := command.Output() // cat fails for a file in a hidden directory
		require.Equal(t, "public\n", string(output), keyName)
	}
}

func TestJobCommandCannotReadTheDeviceKey(t *testing.T) {
	skipWithoutNamespaces(t)
	s := newCameraSwarm(t)
	for index := 1; index <= 2; index++ {
		script := fmt.Sprintf("cat %s/mission/*/d%d.key >/dev/null && echo read || echo denied", s.directory, index)
		text := fmt.Sprintf("id: d%d\nradio: {listen: %s, mesh_peers: [%s], access_peers: [%s]}\njob_kinds: [{kind: probe, command: [sh, -c, %q]}]",
			index, s.addresses[index], s.addresses[3-index], s.addresses[3], script)
		config, err := LoadDroneConfig(writeFile(t, filepath.Join(s.directory, "drone.yaml"), text))
		require.NoError(t, err)
		s.startProcess(config.Config, true, func(p *process) error { return assembleDrone(context.Background(), p, config, nil) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	final, err := s.startCommandPost().RunJob(ctx, client.JobRequest{Kind: "probe", Input: []byte("input"), AllowLate: true})
	require.NoError(t, err)
	require.Equal(t, "denied\n", string(final.Output))
}

func TestDroneThatCannotHideItsKeyRunsNoJobCommandUnlessAllowed(t *testing.T) {
	for setting, expectedState := range map[string]client.JobState{"": client.JobRefused, "allow_unisolated_commands: true": client.JobSucceeded} {
		t.Run(string(expectedState), func(t *testing.T) {
			s := newCameraSwarm(t)
			for index := 1; index <= 2; index++ {
				text := fmt.Sprintf("id: d%d\nradio: {listen: %s, mesh_peers: [%s], access_peers: [%s]}\njob_kinds: [{kind: probe, command: [cat]}]\n%s",
					index, s.addresses[index], s.addresses[3-index], s.addresses[3], setting)
				config, err := LoadDroneConfig(writeFile(t, filepath.Join(s.directory, "drone.yaml"), text))
				require.NoError(t, err)
				s.startProcess(config.Config, true, func(p *process) error {
					p.isolationErr = errors.ErrUnsupported
					err := assembleDrone(context.Background(), p, config, nil)
					assert.Equal(t, setting == "", strings.Contains(p.environment.Faults["job_kinds"], "allow_unisolated_commands"))
					return err
				})
			}
			post := s.startCommandPost()
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				final, err := post.RunJob(t.Context(), client.JobRequest{Kind: "probe", Input: []byte("input")})
				require.NoError(c, err)
				require.Equal(c, expectedState, final.State)
				require.Contains(c, []string{"", "unknown_kind"}, final.Reason)
			}, testTimeout, 100*time.Millisecond)
		})
	}
}

func TestJobCommandCannotReadTheDataDirectoryOrAToken(t *testing.T) {
	skipWithoutNamespaces(t)
	s := newCameraSwarm(t)
	post := s.startCommandPost()
	profilePath, err := client.GetProfilePath()
	require.NoError(t, err)
	require.FileExists(t, profilePath)
	for index := 1; index <= 2; index++ {
		dataDirectory := t.TempDir()
		secret := writeFile(t, filepath.Join(dataDirectory, "notes"), "private")
		script := fmt.Sprintf("umount %s; cat %s /proc/$PPID/root%[2]s %s; echo end", dataDirectory, secret, profilePath)
		text := fmt.Sprintf("id: d%d\ndata_directory: %s\nradio: {listen: %s, mesh_peers: [%s], access_peers: [%s]}\njob_kinds: [{kind: probe, command: [sh, -c, %q]}]",
			index, dataDirectory, s.addresses[index], s.addresses[3-index], s.addresses[3], script)
		config, err := LoadDroneConfig(writeFile(t, filepath.Join(s.directory, "drone.yaml"), text))
		require.NoError(t, err)
		s.startProcess(config.Config, true, func(p *process) error { return assembleDrone(context.Background(), p, config, nil) })
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	final, err := post.RunJob(ctx, client.JobRequest{Kind: "probe", Input: []byte("input"), AllowLate: true})
	require.NoError(t, err)
	require.Equal(t, "end\n", string(final.Output))
}

func TestNodeThatCannotHideItsSecretsRunsNoFFmpegUnlessAllowed(t *testing.T) {
	if err := video.CheckPrograms(); err != nil {
		t.Skip(err)
	}
	defer sandbox.RefuseCommands(nil)
	for _, isAllowed := range []bool{true, false} {
		p := &process{logger: slog.New(slog.DiscardHandler), allowsUnisolatedCommands: isAllowed}
		p.recordIsolation(errors.ErrUnsupported)
		require.Equal(t, !isAllowed, errors.Is(video.CheckPrograms(), sandbox.ErrUnisolated))
	}
}
