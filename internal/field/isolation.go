package field

import (
	"path/filepath"

	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/identity"
)

// hideKeys keeps job commands and ffmpeg from the keys in missionDirectory, and in the backups that swarmnet-install has made of it.
// keyPaths names further key files, which may be in missionDirectory.
func hideKeys(missionDirectory string, keyPaths ...string) error {
	paths := append(identity.ListSecretPaths(missionDirectory), keyPaths...)
	backups, _ := filepath.Glob(filepath.Clean(missionDirectory) + ".~*~") // the installed path is a valid pattern
	for _, backup := range backups {
		paths = append(paths, identity.ListSecretPaths(backup)...)
		for _, keyPath := range keyPaths {
			if name, err := filepath.Rel(missionDirectory, keyPath); err == nil && filepath.IsLocal(name) {
				paths = append(paths, filepath.Join(backup, name))
			}
		}
	}
	return sandbox.HidePaths(paths)
}
