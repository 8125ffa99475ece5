package field

import (
	"fmt"
	"path/filepath"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/external"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/ui/api"
)

// hideKeys keeps job commands and ffmpeg from the keys in missionDirectory, from the key files at keyPaths, and from the copies that
// swarmnet-install has made of them. A copy of missionDirectory is hidden as a whole, because its keys may have other names.
func hideKeys(missionDirectory string, keyPaths ...string) error {
	missionDirectory = filepath.Clean(missionDirectory)
	paths := append(identity.ListSecretPaths(missionDirectory), listBackups(missionDirectory)...)
	paths = append(paths, missionDirectory+".new") // remains after an interrupted installation
	for _, keyPath := range keyPaths {
		paths = append(paths, keyPath)
		// The installer backs up a file or directory that it replaces with a link into missionDirectory.
		for path, suffix := filepath.Clean(keyPath), ""; path != filepath.Dir(path); path = filepath.Dir(path) {
			for _, backup := range listBackups(path) {
				paths = append(paths, filepath.Join(backup, suffix))
			}
			suffix = filepath.Join(filepath.Base(path), suffix)
		}
	}
	return sandbox.HidePaths(paths)
}

// hideData keeps job commands and ffmpeg from dataDirectory, and from the client profile, which has the owner's token.
func hideData(dataDirectory string) error {
	paths := []string{dataDirectory}
	if profilePath, err := client.GetProfilePath(); err == nil { // otherwise no profile is saved
		paths = append(paths, profilePath)
	}
	return sandbox.HidePaths(paths)
}

// loadToken returns the owner's token from path, which may be outside the data directory, and hides that file too.
func (p *process) loadToken(path string) (string, error) {
	p.recordIsolation(sandbox.HidePaths([]string{path}))
	return api.LoadOrCreateToken(path)
}

// recordIsolation takes the result of hiding secrets. After an error, ffmpeg and job commands run only if the configuration allows it.
func (p *process) recordIsolation(err error) {
	if err == nil || p.isolationErr != nil {
		return
	}
	if p.isolationErr = err; p.allowsUnisolatedCommands {
		p.logger.Warn("ffmpeg and job commands can read this device's key and data", "error", err.Error())
		return
	}
	p.logger.Warn("no video and no external job kind can be run, because other programs could read this device's key and data", "error", err.Error())
	sandbox.RefuseCommands(err)
}

// listBackups returns the numbered backups that mv and ln have made of path.
func listBackups(path string) []string {
	backups, _ := filepath.Glob(path + ".~*~") // an installed path is a valid pattern
	return backups
}

// selectJobKinds returns the external kinds that the drone may run. It relays and scans without the others.
func (p *process) selectJobKinds(config DroneConfig) []external.Config {
	if p.isolationErr == nil || config.AllowUnisolatedCommands || len(config.JobKinds) == 0 {
		return config.JobKinds
	}
	p.setFault("job_kinds", fmt.Errorf("no external job kind is offered, because its command could read this device's key (%w); "+
		"allow user namespaces, or set allow_unisolated_commands", p.isolationErr))
	return nil
}
