//go:build !linux

package field

import (
	"os"
	"time"
)

// getBirthTime reports no time, because a copy can keep the birth time on macOS. APFS reuses no inode numbers.
func getBirthTime(*os.File) (birthTime time.Time, isKnown bool) { return time.Time{}, false }
