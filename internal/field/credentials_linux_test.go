package field

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCredentialIsKeptAfterAReadErrorThatIsNoBadSector(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, defaultTokenFile)
	require.NoError(t, os.Symlink("/proc/self/mem", path)) // the address 0 is not mapped
	fault, err := renameDamagedCredentials(directory)
	require.NoError(t, err)
	require.Empty(t, fault)
	_, err = os.ReadFile(path)
	require.ErrorIs(t, err, syscall.EIO)
}
