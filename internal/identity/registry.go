package identity

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
)

// maxChangeCount bounds the enrollments and team changes, which leaves half of the bulletins for revocations.
const maxChangeCount = MaxBulletinCount / 2

// ErrReplaced reports a revoked device whose callsign a member has. The replacement's ID follows its text.
var ErrReplaced = fmt.Errorf("%w; its replacement", ErrRevoked)

// Registry is an operator's mission directory: the membership and the keys to change it.
type Registry struct {
	Membership
	directory string
	exported  sharedFiles
}

// OpenRegistry reads the roster and the bulletins of a mission directory. A command uses UseRegistry instead.
func OpenRegistry(directory string) (*Registry, error) {
	roster, err := LoadRoster(directory)
	if err != nil {
		return nil, err
	}
	bulletins, err := LoadBulletins(directory)
	if err != nil {
		return nil, err
	}
	registry := &Registry{Membership: Membership{roster: roster}, directory: directory}
	for _, bulletin := range bulletins {
		if _, err := registry.ApplyBulletin(bulletin); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(directory, bulletinDirectory), err)
		}
	}
	return registry, nil
}

// GetDirectory returns the path of the mission directory.
func (r *Registry) GetDirectory() string { return r.directory }

// ResolveName returns the ID of the device, revoked or not, that name identifies by ID or by callsign. It refuses a
// name that is the ID of one device and the callsign of another, as it is after a device without a callsign is replaced.
func (r *Registry) ResolveName(name string) (mesh.NodeID, error) {
	member, isCallsign := r.FindCallsign(name)
	if id, err := mesh.ParseNodeID(name); err == nil && !id.IsCamera() {
		if _, found := r.findCertificate(id); found && isCallsign && member.ID != id {
			return 0, fmt.Errorf("device %s: %w is %s, which has the callsign %q: name the replacement as %[3]s", id, ErrReplaced, member.ID, member.Callsign)
		} else if found {
			return id, nil
		}
	}
	if isCallsign {
		return member.ID, nil
	}
	for _, certificate := range slices.Backward(r.ListRevoked()) {
		if FoldCallsign(certificate.Callsign) == FoldCallsign(name) {
			return certificate.ID, nil
		}
	}
	return 0, fmt.Errorf("device %q: %w", name, ErrUnknownDevice)
}

// checkChangeCount returns an error unless the mission allows count more enrollments or team changes.
func (r *Registry) checkChangeCount(count int) error {
	if remainingCount := maxChangeCount - (len(r.bulletins) - len(r.revoked)); count > remainingCount {
		return fmt.Errorf("the mission has %d of its %d later enrollments and team changes left, and this needs %d", remainingCount, maxChangeCount, count)
	}
	return nil
}

// GetMember returns the device id, or an error that says why it is not a member.
func (r *Registry) GetMember(id mesh.NodeID) (Device, error) {
	certificate, found := r.findCertificate(id)
	if !found {
		return Device{}, fmt.Errorf("device %s: %w", id, ErrUnknownDevice)
	}
	if !r.revoked[id] {
		return certificate.Device, nil
	}
	if replacement, found := r.FindCallsign(certificate.Callsign); found {
		return Device{}, fmt.Errorf("device %s: %w is %s", id, ErrReplaced, replacement.ID)
	}
	return Device{}, fmt.Errorf("device %s: %w", id, ErrRevoked)
}

// ChangeTeam moves the member id into team, or out of its team if that is empty.
func (r *Registry) ChangeTeam(id mesh.NodeID, team string) error {
	team = normalizeDeviceName(team)
	member, err := r.GetMember(id)
	if err != nil || member.Team == team {
		return err
	}
	authority, err := r.loadAuthority()
	if err := cmp.Or(err, Device{Team: team}.validateNames(), r.checkChangeCount(1)); err != nil {
		return err
	}
	_, err = r.publishBulletin(authority, authority.ChangeTeam(id, r.teamChanges[id].revision+1, team), func(mesh.NodeID) bool { return false })
	return err
}

// SetVersion signs and saves a bulletin that gives the mission version, unless it has that version.
func (r *Registry) SetVersion(version int) error {
	if version == r.GetMissionVersion() {
		return nil
	}
	authority, err := r.loadAuthority()
	if err := cmp.Or(err, r.checkChangeCount(1)); err != nil {
		return err
	}
	_, err = r.publishBulletin(authority, authority.SetVersion(r.version.revision+1, version), func(mesh.NodeID) bool { return false })
	return err
}

// Revoke excludes id from the mission and returns the path of the bulletin. For a handheld, that file also
// has the next group key of the others.
func (r *Registry) Revoke(id mesh.NodeID) (string, error) {
	authority, err := r.loadAuthority()
	if err != nil {
		return "", err
	}
	return r.publishBulletin(authority, authority.Revoke(id), func(mesh.NodeID) bool { return id.IsHandheld() })
}

// Export writes the mission directory of device id: its key and the public files. An earlier export of the
// same device gains the new bulletins; any other is left unchanged and is an error. Exports may run
// concurrently. The caller uses SyncDirectory.
func (r *Registry) Export(outputDirectory string, id mesh.NodeID) error {
	if _, err := r.GetMember(id); err != nil {
		return err
	}
	if !r.HasKey(id) {
		return fmt.Errorf("%s lacks the key of %s, which another copy of it has enrolled: use that device's earlier export, or run swarmnet replace %[2]s", r.directory, id)
	}
	credential, err := loadCredential(r.directory, id)
	if err != nil {
		return err
	}
	if exported, err := loadCredential(outputDirectory, id); err != nil || !exported.key.Equal(credential.key) {
		if err := r.exportIdentity(outputDirectory, credential); err != nil {
			return err
		}
	}
	// The device gets the whole key table, because it seals messages under a key that their recipients may still lack.
	bulletins := r.ListAllBulletins()
	if len(bulletins) == 0 {
		return nil
	}
	return writeBulletinFile(filepath.Join(outputDirectory, bulletinDirectory, exportedBulletinFile), bulletins, &r.exported)
}

// exportIdentity writes the roster and then the key, each atomically, so that an interrupted export can be repeated.
func (r *Registry) exportIdentity(outputDirectory string, credential Credential) error {
	roster, err := os.ReadFile(filepath.Join(r.directory, rosterFile))
	if err != nil {
		return err
	}
	if err := cmp.Or(os.MkdirAll(filepath.Join(outputDirectory, deviceDirectory), 0o700), os.MkdirAll(filepath.Join(outputDirectory, bulletinDirectory), 0o700)); err != nil {
		return err
	}
	ids, err := ListKeys(outputDirectory)
	if err != nil {
		return err
	}
	if len(ids) > 0 {
		return fmt.Errorf("%s: %w, and is not the key of %s in this mission: delete %s, or select another directory",
			getCredentialPath(outputDirectory, ids[0]), os.ErrExist, credential.ID, outputDirectory)
	}
	if err := r.exported.writeFile(filepath.Join(outputDirectory, rosterFile), roster); err != nil {
		return err
	}
	return secretfile.Write(getCredentialPath(outputDirectory, credential.ID), encodeCredential(credential))
}

// publishBulletin applies and saves bulletin, with the present group key for the members that needsKey selects.
func (r *Registry) publishBulletin(authority *Authority, bulletin []byte, needsKey func(mesh.NodeID) bool) (string, error) {
	if len(r.bulletins) >= MaxBulletinCount {
		return "", fmt.Errorf("the mission has reached its limit of %d bulletins", MaxBulletinCount)
	}
	if _, err := r.ApplyBulletin(bulletin); err != nil {
		return "", fmt.Errorf("%s does not match the roster: %w", authorityFile, err)
	}
	keys, err := r.issueGroupKey(authority, needsKey)
	if err != nil {
		return "", err
	}
	return r.saveDurably(append([][]byte{bulletin}, keys...))
}

// saveDurably writes bulletins to one file and returns its path.
func (r *Registry) saveDurably(bulletins [][]byte) (string, error) {
	path, err := saveBulletins(r.directory, bulletins...)
	if err != nil {
		return "", err
	}
	// An enrollment that a power loss undid would let the next one certify the same ID, which revokes it.
	return path, cmp.Or(SyncPath(filepath.Dir(path)), SyncPath(r.directory))
}

func (r *Registry) countRevokedHandhelds() (count int) {
	for id := range r.revoked {
		if id.IsHandheld() {
			count++
		}
	}
	return count
}

func (r *Registry) issueGroupKey(authority *Authority, needsKey func(mesh.NodeID) bool) ([][]byte, error) {
	epoch := r.countRevokedHandhelds()
	if epoch == 0 {
		return nil, nil
	}
	members := slices.DeleteFunc(slices.Collect(r.All()), func(member Certificate) bool { return !needsKey(member.ID) })
	bulletins, err := authority.RotateGroupKey(epoch, members)
	for _, bulletin := range bulletins {
		_, applyErr := r.ApplyBulletin(bulletin)
		err = errors.Join(err, applyErr)
	}
	return bulletins, err
}

func (r *Registry) loadAuthority() (*Authority, error) {
	seed, err := readSecretFile(filepath.Join(r.directory, authorityFile), authorityBlockType, ed25519.SeedSize)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w; a device's exported directory has no authority key, so use the operator's mission directory", err)
	}
	if err != nil {
		return nil, fmt.Errorf("load the mission authority: %w", err)
	}
	return &Authority{ed25519.NewKeyFromSeed(seed)}, nil
}
