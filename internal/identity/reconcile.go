package identity

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// UseRegistry opens a mission directory and calls use while no other caller does. A change is computed from all
// earlier ones, so two commands that overlapped would each miss the other's.
func UseRegistry(directory string, use func(*Registry) error) (err error) {
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("open the mission directory (swarmnet init creates one): %w", err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	registry, err := OpenRegistry(directory)
	if err != nil {
		return err
	}
	return use(registry)
}

// HasAuthority reports whether the directory is an operator's, and not a device's export.
func (r *Registry) HasAuthority() bool {
	_, err := os.Stat(filepath.Join(r.directory, authorityFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// HasKey reports whether the directory has the key of id. A restored backup lacks those of later enrollments.
func (r *Registry) HasKey(id mesh.NodeID) bool {
	_, err := os.Stat(getCredentialPath(r.directory, id))
	return !errors.Is(err, fs.ErrNotExist)
}

// ImportBulletins saves those of a running swarm's bulletins that the directory lacks, as a restored backup does.
// It returns one description for each device that they change. If the directory and the swarm have different devices
// under one ID, it saves none of them and returns an error, because the union of both would revoke that ID.
func (r *Registry) ImportBulletins(bulletins [][]byte) (changes []string, err error) {
	swarm := Membership{roster: r.roster}
	for _, signed := range bulletins {
		if _, err := swarm.ApplyBulletin(signed); err != nil {
			return nil, fmt.Errorf("the handheld has a bulletin that does not belong to mission %s: %w", r.roster.GetFingerprint(), err)
		}
	}
	if conflicting, err := r.checkEnrollments(&swarm); err != nil {
		return nil, errors.Join(err, r.reissueGroupKey(&swarm, conflicting))
	}
	previous, previousVersion := map[mesh.NodeID]Device{}, r.GetMissionVersion()
	for member := range r.All() {
		previous[member.ID] = member.Device
	}
	var imported [][]byte
	for _, signed := range bulletins {
		isNew, err := r.ApplyBulletin(signed)
		if err != nil {
			return nil, err
		}
		if isNew {
			imported = append(imported, signed)
		}
	}
	if len(imported) > 0 {
		_, err = r.saveDurably(imported)
	}
	if epoch := r.countRevokedHandhelds(); err == nil && epoch < swarm.keyEpoch {
		err = fmt.Errorf("the handheld has the group key after %d revoked handhelds, but it and %s have only %d revocations: publish again once it has been in contact with the swarm",
			swarm.keyEpoch, r.directory, epoch)
	}
	changes = r.describeChanges(previous)
	if version := r.GetMissionVersion(); version != previousVersion {
		changes = append(changes, fmt.Sprintf("the mission has version %d, and not %d", version, previousVersion))
	}
	return changes, err
}

// checkEnrollments refuses the directory's enrollments whose ID or callsign swarm has given to another device.
// It returns the bulletins whose files the error names for deletion.
func (r *Registry) checkEnrollments(swarm *Membership) (conflicting [][]byte, err error) {
	byCallsign := map[string]Certificate{}
	for member := range swarm.All() {
		if !r.revoked[member.ID] {
			byCallsign[FoldCallsign(member.Callsign)] = member
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.enrollments)) {
		own := r.enrollments[id].certificate
		if swarm.applied[string(r.GetEnrollment(id))] {
			continue
		}
		other, isTaken := swarm.findCertificate(id)
		if !isTaken && !r.revoked[id] {
			other, isTaken = byCallsign[FoldCallsign(own.Callsign)]
		}
		if isTaken {
			var paths []string
			for _, signed := range r.listUnpublished(id, swarm) {
				conflicting, paths = append(conflicting, signed), append(paths, getBulletinPath(r.directory, signed))
			}
			err = errors.Join(err, fmt.Errorf("%s enrolls %q as %s, but another copy of it has enrolled %q as %s: install no export that was made since; delete %s and %s, publish, and enroll the device again",
				r.directory, own.Callsign, id, other.Callsign, other.ID, strings.Join(paths, ", "), getCredentialPath(r.directory, id)))
		}
	}
	return conflicting, err
}

// listUnpublished returns the enrollment, team changes and revocation of id that swarm lacks.
func (r *Registry) listUnpublished(id mesh.NodeID, swarm *Membership) [][]byte {
	return slices.DeleteFunc(slices.Clone(r.bulletins), func(signed []byte) bool {
		return signed[0] >= bulletinVersion || wire.NewReader(signed[1:]).Node() != id || swarm.applied[string(signed)]
	})
}

// reissueGroupKey replaces the directory's key tables with those for the members that it and swarm have without the
// conflicting bulletins. The operator may delete those and copy the other files to a device without a further command.
func (r *Registry) reissueGroupKey(swarm *Membership, conflicting [][]byte) error {
	resolved := &Registry{Membership: Membership{roster: r.roster}, directory: r.directory}
	for _, signed := range slices.Concat(r.ListAllBulletins(), swarm.bulletins) {
		if slices.ContainsFunc(conflicting, func(other []byte) bool { return bytes.Equal(signed, other) }) {
			continue
		}
		if _, err := resolved.ApplyBulletin(signed); err != nil {
			return err
		}
	}
	return resolved.CompleteGroupKey()
}

func (r *Registry) describeChanges(previous map[mesh.NodeID]Device) (changes []string) {
	for _, revoked := range r.ListRevoked() {
		if _, wasMember := previous[revoked.ID]; wasMember {
			changes = append(changes, fmt.Sprintf("%s (%s) is revoked", revoked.Callsign, revoked.ID))
		}
	}
	for member := range r.All() {
		if earlier, wasMember := previous[member.ID]; !wasMember {
			changes = append(changes, fmt.Sprintf("%s (%s) is a member", member.Callsign, member.ID))
		} else if earlier.Team != member.Team {
			changes = append(changes, fmt.Sprintf("%s (%s) is in the team %q, and not in %q", member.Callsign, member.ID, member.Team, earlier.Team))
		}
	}
	return changes
}

// CompleteGroupKey ensures that every handheld of the mission, and no revoked one, has an entry in the latest key
// table. Changes from several copies of the directory, or from a release without key rotation, leave that incomplete.
// It does nothing in a device's export.
func (r *Registry) CompleteGroupKey() error {
	epoch := r.countRevokedHandhelds()
	if max(epoch, r.keyEpoch) == 0 || !r.HasAuthority() {
		return nil
	}
	authority, err := r.loadAuthority()
	if err != nil {
		return err
	}
	// A table of the directory is outdated once an unpublished enrollment or revocation has been deleted. A handheld
	// whose entry was wrapped for another device with its ID needs a new one.
	issuer, hasEntry, tableCount := authority.newKeyIssuer(epoch), map[mesh.NodeID]bool{}, len(r.keyBulletins)
	r.keyEpoch, r.keyBulletins = epoch, slices.DeleteFunc(r.keyBulletins, func(keys KeyBulletin) bool { return !r.isKeyTableCurrent(keys, issuer) })
	hasOutdatedTable := len(r.keyBulletins) < tableCount
	for _, keys := range r.keyBulletins {
		for _, id := range keys.handhelds {
			hasEntry[id] = true
		}
	}
	bulletins, err := r.issueGroupKey(authority, func(id mesh.NodeID) bool { return !hasEntry[id] })
	if err == nil && len(bulletins) > 0 {
		_, err = r.saveDurably(bulletins)
	}
	if err == nil && hasOutdatedTable {
		err = r.deleteOutdatedKeyTables()
	}
	return err
}

// deleteOutdatedKeyTables leaves no key bulletin but r.keyBulletins in the directory's files, which an operator may copy to a device.
func (r *Registry) deleteOutdatedKeyTables() error {
	isOutdated := func(signed []byte) bool {
		return bytes.HasPrefix(signed, []byte{bulletinGroupKey}) && !slices.ContainsFunc(r.keyBulletins, func(keys KeyBulletin) bool { return bytes.Equal(keys.Signed, signed) })
	}
	paths, err := listBulletinPaths(r.directory)
	for _, path := range paths {
		bulletins, fileErr := readBulletinFile(path)
		switch kept := slices.DeleteFunc(slices.Clone(bulletins), isOutdated); {
		case fileErr != nil, len(kept) == len(bulletins):
		case len(kept) == 0:
			fileErr = os.Remove(path)
		default:
			fileErr = writeBulletinFile(path, kept, &sharedFiles{})
		}
		err = errors.Join(err, fileErr)
	}
	return errors.Join(err, SyncPath(filepath.Join(r.directory, bulletinDirectory)))
}

// isKeyTableCurrent reports whether keys has the entries that issuer would give the present members.
func (r *Registry) isKeyTableCurrent(keys KeyBulletin, issuer keyIssuer) bool {
	var handhelds []Certificate
	for _, id := range keys.handhelds {
		if certificate, isMember := r.GetCertificate(id); isMember {
			handhelds = append(handhelds, certificate)
		}
	}
	expected, err := issuer.encodeTable(handhelds)
	return err == nil && len(handhelds) == len(keys.handhelds) && bytes.HasPrefix(keys.Signed, expected)
}
