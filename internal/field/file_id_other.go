//go:build !linux

package field

import (
	"os"
	"time"
)

// getBirthTime reports no time, because a copy can keep the birth time on macOS. APFS reuses no inode numbers.
func getBirthTime(*os.File) (birthTime time.Time, isKnown bool) { return time.Time{}, false }

// getFileHandle reports no handle, because the inode number suffices on APFS.
func getFileHandle(*os.File) []byte { return nil }
