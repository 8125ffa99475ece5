package identity

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
)

// The entries of a mission directory. A device needs the roster, the bulletins and its own key file.
const (
	rosterFile        = "roster.bin"
	authorityFile     = "authority.key"
	deviceDirectory   = "devices"
	bulletinDirectory = "bulletins"
	// exportedBulletinFile holds all bulletins of an export.
	exportedBulletinFile = "exported.pem"

	authorityBlockType = "SWARMNET AUTHORITY KEY 1"
	deviceBlockType    = "SWARMNET DEVICE KEY 1"
	bulletinBlockType  = "SWARMNET BULLETIN 1"

	secretMode = secretfile.Mode
	publicMode = 0o644
)

// Save writes a mission directory. It never overwrites a file of an existing mission.
func (m *Mission) Save(directory string) error {
	if err := createBlockFile(filepath.Join(directory, authorityFile), authorityBlockType, m.Authority.signingKey.Seed(), secretMode); err != nil {
		return err
	}
	for id, key := range m.keys {
		if err := saveCredential(directory, m.Authority.newCredential(id, key)); err != nil {
			return err
		}
	}
	// The roster is last, so that an interrupted Save leaves no loadable mission.
	return saveRoster(directory, m.Roster.encode(m.Authority.signingKey))
}

// saveRoster also creates the empty directory into which an operator copies bulletins.
func saveRoster(directory string, signed []byte) error {
	if err := createFile(filepath.Join(directory, rosterFile), signed, publicMode); err != nil {
		return err
	}
	return os.MkdirAll(filepath.Join(directory, bulletinDirectory), 0o700)
}

// LoadRoster reads and verifies the roster of a mission directory.
func LoadRoster(directory string) (*Roster, error) {
	path := filepath.Join(directory, rosterFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the mission roster (swarmnet init creates one): %w", err)
	}
	roster, err := decodeRoster(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return roster, nil
}

// LoadKeyring reads the key of device id and the bulletins of a mission directory. It skips damaged and foreign
// bulletins, which neighbors supply again and which the caller's polling of LoadBulletins reports.
func LoadKeyring(directory string, roster *Roster, id mesh.NodeID) (*Keyring, error) {
	credential, err := loadCredential(directory, id)
	if err != nil {
		return nil, err
	}
	bulletins, readErr := LoadBulletins(directory)
	keyring, err := newKeyring(roster, credential)
	if err == nil {
		for _, bulletin := range bulletins {
			_, applyErr := keyring.ApplyBulletin(bulletin)
			readErr = cmp.Or(readErr, applyErr)
		}
		err = keyring.verifySelf()
	}
	if err != nil {
		return nil, fmt.Errorf("mission directory %s: %w", directory, errors.Join(err, readErr))
	}
	return keyring, nil
}

// ListKeys returns the devices whose keys a mission directory holds.
func ListKeys(directory string) ([]mesh.NodeID, error) {
	entries, err := os.ReadDir(filepath.Join(directory, deviceDirectory))
	var ids []mesh.NodeID
	for _, entry := range entries {
		name, isKey := strings.CutSuffix(entry.Name(), ".key")
		if id, err := mesh.ParseNodeID(name); isKey && err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// LoadBulletins reads the bulletins of a mission directory without verifying them. After an error it
// still returns those that it could read.
func LoadBulletins(directory string) ([][]byte, error) {
	paths, err := listBulletinPaths(directory)
	var bulletins [][]byte
	for _, path := range paths {
		inFile, readErr := readBulletinFile(path)
		bulletins, err = append(bulletins, inFile...), errors.Join(err, readErr)
	}
	return bulletins, err
}

func listBulletinPaths(missionDirectory string) (paths []string, err error) {
	directory := filepath.Join(missionDirectory, bulletinDirectory)
	names, err := fs.Glob(os.DirFS(directory), "[^.]*.pem")
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths, err
}

// readBulletinFile returns the intact bulletins of one file, and an error if it has a damaged block or none.
// A handheld's revocation is followed by key bulletins.
func readBulletinFile(path string) (bulletins [][]byte, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == bulletinBlockType {
			bulletins = append(bulletins, block.Bytes)
		}
	}
	// pem.Decode skips a damaged block without an error.
	blockCount := max(1, bytes.Count(content, []byte("-----BEGIN")), bytes.Count(content, []byte("-----END")))
	if len(bulletins) < blockCount {
		err = fmt.Errorf("%s: found %d intact PEM blocks of type %q, expected %d", path, len(bulletins), bulletinBlockType, blockCount)
	}
	return bulletins, err
}

// getBulletinPath returns the path of the file whose first bulletin is signed.
func getBulletinPath(directory string, signed []byte) string {
	digest := sha256.Sum256(signed)
	return filepath.Join(directory, bulletinDirectory, fmt.Sprintf("%x.pem", digest[:8]))
}

// saveBulletins writes bulletins to one file and returns its path.
func saveBulletins(directory string, bulletins ...[]byte) (string, error) {
	path := getBulletinPath(directory, bulletins[0])
	return path, writeBulletinFile(path, bulletins, &sharedFiles{})
}

// writeBulletinFile is atomic, because one partial file stops every command on an operator's directory.
func writeBulletinFile(path string, bulletins [][]byte, files *sharedFiles) error {
	var content []byte
	for _, bulletin := range bulletins {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: bulletinBlockType, Bytes: bulletin})...)
	}
	if saved, err := os.ReadFile(path); err == nil && bytes.Equal(saved, content) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return files.writeFile(path, content)
}

// ListSecretPaths returns the entries of a mission directory that may hold private keys.
func ListSecretPaths(directory string) []string {
	return []string{filepath.Join(directory, deviceDirectory), filepath.Join(directory, authorityFile)}
}

func getCredentialPath(directory string, id mesh.NodeID) string {
	return filepath.Join(directory, deviceDirectory, id.String()+".key")
}

func encodeCredential(c Credential) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: deviceBlockType, Bytes: slices.Concat(c.key.Bytes(), c.authority, c.groupKey[:])})
}

func saveCredential(directory string, c Credential) error {
	return createFile(getCredentialPath(directory, c.ID), encodeCredential(c), secretMode)
}

func loadCredential(directory string, id mesh.NodeID) (Credential, error) {
	data, err := readSecretFile(getCredentialPath(directory, id), deviceBlockType, 3*keyBytes)
	if err != nil {
		return Credential{}, err
	}
	return Credential{id, data[keyBytes : 2*keyBytes], newPrivateKey([keyBytes]byte(data)), [keyBytes]byte(data[2*keyBytes:])}, nil
}

// readSecretFile reads the PEM block of a key of length bytes that only its owner may access.
func readSecretFile(path, blockType string, length int) ([]byte, error) {
	content, err := secretfile.Read(path)
	if err != nil {
		return nil, err
	}
	data, err := decodeBlock(path, content, blockType)
	if err == nil && len(data) != length {
		return nil, fmt.Errorf("%s holds %d bytes of key data, expected %d", path, len(data), length)
	}
	return data, err
}

func decodeBlock(path string, content []byte, blockType string) ([]byte, error) {
	block, _ := pem.Decode(content)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s: expected a PEM block of type %q", path, blockType)
	}
	return block.Bytes, nil
}

func createBlockFile(path, blockType string, data []byte, mode fs.FileMode) error {
	return createFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), mode)
}

// SyncDirectory makes directory and everything below it durable. Save leaves that to its caller, because
// a testbed writes thousands of keys that it does not need after a power loss.
func SyncDirectory(directory string) error {
	err := fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() && !entry.Type().IsRegular() {
			return err
		}
		return SyncPath(filepath.Join(directory, name))
	})
	return cmp.Or(err, SyncPath(filepath.Join(directory, "..")))
}

// SyncPath makes the file at path, or the entries of that directory, durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// createFile creates path and its parent directories. It fails if path exists.
func createFile(path string, data []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path)) // a partial file would fail every retry
	}
	return nil
}
