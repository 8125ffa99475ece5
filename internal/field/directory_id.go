package field

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// directoryMarkerName is an empty file that is never changed. No copy can keep its change time.
const directoryMarkerName = "directory.marker"

// loadDirectoryID returns a value that differs between dataDirectory and any file-by-file copy of it. If the marker
// cannot be created or read, the value is new at each start, because a restart may safely count as a restore.
func loadDirectoryID(dataDirectory string) string {
	marker, err := os.OpenFile(filepath.Join(dataDirectory, directoryMarkerName), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return rand.Text()
	}
	defer func() { _ = marker.Close() }()
	var info unix.Stat_t
	if err := unix.Fstat(int(marker.Fd()), &info); err != nil {
		return rand.Text()
	}
	return fmt.Sprintf("%d %d", info.Ino, info.Ctim.Nano())
}
