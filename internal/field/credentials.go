package field

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store/files"
	"github.com/vuhara/swarmnet/internal/ui/tak"
)

// credentialMissionFile holds the fingerprint of the mission whose clients have the data directory's credentials.
const credentialMissionFile = "credentials.mission"

// credentialDeviceFile holds the store name of the handheld whose clients have them.
const credentialDeviceFile = "credentials.device"

const httpsAuthorityFile = "https-authority.pem"

// storeDirectoryPattern matches the name of a device's or a camera's store, and captures its mission's fingerprint.
var storeDirectoryPattern = regexp.MustCompile(`^([0-9a-f]+)-(?:h[0-9]+|d[0-9]+(?:cam)?)$`)

var markerPattern = regexp.MustCompile(`^[0-9a-f]{16}\n$`)

// resetForeignCredentials deletes the owner's default token and the TAK credentials in dataDirectory if they were issued in
// another mission than that of fingerprint. It must run before the mission's store is created.
func resetForeignCredentials(dataDirectory, fingerprint string, logger *slog.Logger) error {
	if err := host.CreateDirectory(dataDirectory); err != nil {
		return err
	}
	entries, err := os.ReadDir(dataDirectory)
	if err != nil {
		return err
	}
	markerPath := filepath.Join(dataDirectory, credentialMissionFile)
	marker, err := os.ReadFile(markerPath)
	missions := strings.Fields(string(marker))
	if slices.Contains(missions, fingerprint) {
		return nil
	}
	if err != nil || !markerPattern.Match(marker) { // the marker is damaged or an earlier release wrote none, but the stores name the missions
		missions = listStoredMissions(entries)
	}
	if len(missions) > 0 && !slices.Contains(missions, fingerprint) {
		if err := deleteCredentials(dataDirectory, "mission", logger); err != nil {
			return err
		}
		return secretfile.Write(markerPath, []byte(fingerprint+"\n"))
	}
	// A full disk must not prevent the start. The stores give the same answer next time.
	if err := secretfile.Write(markerPath, []byte(fingerprint+"\n")); err != nil {
		logger.Warn("cannot record the mission of the credentials", "error", err.Error())
	}
	return nil
}

// resetDeviceCredentials deletes the credentials in dataDirectory if they were issued for another device of the mission.
// It must run before the device's store is created.
func (p *process) resetDeviceCredentials(dataDirectory string) error {
	id, markerPath := p.keyring.GetSelf().ID, filepath.Join(dataDirectory, credentialDeviceFile)
	marker, _ := os.ReadFile(markerPath) // without it, the stores decide
	fingerprint, device, _ := strings.Cut(strings.TrimSpace(string(marker)), "-")
	owner, err := mesh.ParseNodeID(device)
	hasOtherOwner := id.IsHandheld() && err == nil && fingerprint == p.keyring.GetRoster().GetFingerprint() && owner != id
	if hasOtherOwner || p.hasForeignCredentials(dataDirectory) {
		if err := deleteCredentials(dataDirectory, "device", p.logger, httpsAuthorityFile); err != nil {
			return err
		}
	}
	if content := p.getStoreName(id) + "\n"; id.IsHandheld() && string(marker) != content {
		if err := secretfile.Write(markerPath, []byte(content)); err != nil && hasOtherOwner {
			return err
		} else if err != nil { // a full disk must not prevent the start
			p.logger.Warn("cannot record the device of the credentials", "error", err.Error())
		}
	}
	return nil
}

// deleteCredentials deletes the owner's default token, the TAK credentials and the files furtherNames, which belong to another owner.
func deleteCredentials(dataDirectory, owner string, logger *slog.Logger, furtherNames ...string) error {
	entries, err := os.ReadDir(dataDirectory)
	for _, entry := range entries {
		if entry.Name() != defaultTokenFile && !tak.IsCredentialFile(entry.Name()) && !slices.Contains(furtherNames, entry.Name()) {
			continue
		}
		if err := os.Remove(filepath.Join(dataDirectory, entry.Name())); err != nil {
			return fmt.Errorf("delete a credential of another %s: %w", owner, err)
		}
		logger.Info("deleted a credential of another "+owner, "file", entry.Name())
	}
	if err != nil {
		return err
	}
	return identity.SyncPath(dataDirectory)
}

func listStoredMissions(entries []fs.DirEntry) (fingerprints []string) {
	for _, entry := range entries {
		if match := storeDirectoryPattern.FindStringSubmatch(entry.Name()); match != nil {
			fingerprints = append(fingerprints, match[1])
		}
	}
	return fingerprints
}

// renameDamagedCredentials renames each generated credential in dataDirectory that can no longer be used, so that the
// start creates a new one. It returns the text of the fault "credentials", which is empty if none is damaged.
func renameDamagedCredentials(dataDirectory string) (fault string, err error) {
	names, err := fs.Glob(os.DirFS(dataDirectory), "*-authority.pem")
	if err != nil {
		return "", err
	}
	var damagedNames []string
	for _, name := range append(names, defaultTokenFile) {
		path := filepath.Join(dataDirectory, name)
		content, err := os.ReadFile(path)
		isDamaged := err == nil && !isCredentialIntact(name, content) || errors.Is(err, syscall.EIO) && hasBadSector(dataDirectory, name)
		if !isDamaged {
			continue
		}
		if err := os.Rename(path, path+".damaged"); err != nil {
			return "", err
		}
		damagedNames = append(damagedNames, name)
	}
	if len(damagedNames) == 0 {
		return "", nil
	}
	return fmt.Sprintf("the damaged %s in %s had to be created again: give the clients the new credentials; a restart ends this fault", strings.Join(damagedNames, " and "), dataDirectory), nil
}

// hasBadSector applies the store's test, which a disk that fails for a while does not pass.
func hasBadSector(directory, name string) bool {
	system, err := host.OpenDirectory(directory)
	if err != nil {
		return false
	}
	_, badPageOffsets, err := files.ReadAllUncached(files.WithSalvage(system, new(atomic.Uint64)), name)
	return errors.Join(err, system.Close()) == nil && len(badPageOffsets) > 0
}

// isCredentialIntact accepts any printable token, since the API names what is wrong with one that an operator typed.
func isCredentialIntact(name string, content []byte) bool {
	if name == defaultTokenFile {
		return len(content) > 0 && !slices.ContainsFunc(bytes.TrimSpace(content), func(character byte) bool { return character < ' ' || character > '~' })
	}
	_, err := tls.X509KeyPair(content, content)
	return err == nil
}
