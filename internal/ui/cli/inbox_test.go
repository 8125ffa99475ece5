package cli_test

import (
	"bytes"
	"image/jpeg"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/sampledata"
)

func TestInboxSavesTheFullPictureOfALargePhoto(t *testing.T) {
	startSwarm(t)
	directory := t.TempDir()
	path := filepath.Join(directory, "large.jpg")
	require.NoError(t, os.WriteFile(path, slices.Concat(sampledata.PersonImage, make([]byte, 100<<10)), 0o600))
	runCommand(t, 0, "send", "--until=delivered", "--photo", path, "h2", "the bridge")
	runCommand(t, 0, "inbox", "--as=h2", "--save-photos", directory)
	savedPaths, err := filepath.Glob(filepath.Join(directory, "m-*.jpeg"))
	require.NoError(t, err)
	require.Len(t, savedPaths, 1)
	saved, err := os.ReadFile(savedPaths[0])
	require.NoError(t, err)
	config, err := jpeg.DecodeConfig(bytes.NewReader(saved))
	require.NoError(t, err)
	require.Equal(t, 640, config.Width)
}
