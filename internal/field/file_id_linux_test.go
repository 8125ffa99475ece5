package field

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFileOnFUSEHasNoPersistentHandle(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	if getPersistentHandle(directory, &unix.Statfs_t{Type: unix.EXT4_SUPER_MAGIC}) == nil {
		t.Skip("the temporary directory's file system has no file handles")
	}
	require.Nil(t, getPersistentHandle(directory, &unix.Statfs_t{Type: unix.FUSE_SUPER_MAGIC}))
}
