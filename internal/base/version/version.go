// Package version identifies the running program.
package version

import (
	"runtime/debug"
	"sync"
)

// Get returns the module version, which the Go toolchain derives from the repository's tag or commit.
func Get() string { return readVersion() }

var readVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "unknown"
})
