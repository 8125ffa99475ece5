package field

import (
	"path/filepath"

	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/identity"
)

// hideKeys keeps job commands and ffmpeg from the keys in missionDirectory, and in the backups that swarmnet-install has made of it.
func hideKeys(missionDirectory string) error {
	paths := identity.ListSecretPaths(missionDirectory)
	backups, _ := filepath.Glob(filepath.Clean(missionDirectory) + ".~*~") // the installed path is a valid pattern
	for _, backup := range backups {
		paths = append(paths, identity.ListSecretPaths(backup)...)
	}
	return sandbox.HidePaths(paths)
}
