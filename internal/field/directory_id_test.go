package field

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectoryIDOutlastsARestartButNotACopy(t *testing.T) {
	original, restored := t.TempDir(), t.TempDir()
	directoryID := loadDirectoryID(original)
	require.NoError(t, os.CopyFS(restored, os.DirFS(original)))
	require.Equal(t, directoryID, loadDirectoryID(original))
	require.NotEqual(t, directoryID, loadDirectoryID(restored))
}
