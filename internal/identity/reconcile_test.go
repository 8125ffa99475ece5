package identity

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// createRegistryWithBackup returns a mission with two key bulletins' worth of handhelds, and a copy of it.
func createRegistryWithBackup(t *testing.T) (original, backup *Registry) {
	mission, err := GenerateMission(1, ListDevices(1, 2*HandheldsPerKeyBulletin))
	require.NoError(t, err)
	openCopy := func() *Registry {
		directory := t.TempDir()
		require.NoError(t, mission.Save(directory))
		registry, err := OpenRegistry(directory)
		require.NoError(t, err)
		return registry
	}
	return openCopy(), openCopy()
}

// canReadGroupMessage reports whether recipient opens a message to all hands of sender, if both have bulletins.
func canReadGroupMessage(t *testing.T, registry *Registry, sender, recipient mesh.NodeID, bulletins [][]byte) bool {
	createKeyring := func(id mesh.NodeID) *Keyring {
		credential, err := loadCredential(registry.directory, id)
		require.NoError(t, err)
		keyring, err := NewKeyring(registry.roster, credential, bulletins...)
		require.NoError(t, err)
		return keyring
	}
	nonce := make([]byte, 12)
	sealed := slices.Collect(createKeyring(sender).IterateGroupCiphers(sender))[0].Seal(nil, nonce, []byte("mayday"), nil)
	return canOpen(createKeyring(recipient), sender, nonce, sealed)
}

func TestExportCarriesTheGroupKeyOfEveryRecipient(t *testing.T) {
	registry, _ := createRegistryWithBackup(t)
	replacement, err := registry.Replace(h(1))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, registry.Export(directory, replacement.ID))
	exported, err := LoadBulletins(directory)
	require.NoError(t, err)
	require.True(t, canReadGroupMessage(t, registry, replacement.ID, h(0), exported))
	require.False(t, canReadGroupMessage(t, registry, replacement.ID, h(1), exported))
}

func TestOverlappingCommandsSeeEachOthersChanges(t *testing.T) {
	registry, _ := createRegistryWithBackup(t)
	const revokedCount = 8
	var commands sync.WaitGroup
	for index := range revokedCount {
		commands.Go(func() {
			assert.NoError(t, UseRegistry(registry.directory, func(registry *Registry) error {
				_, err := registry.Revoke(h(index))
				return err
			}))
		})
	}
	commands.Wait()
	bulletins, err := LoadBulletins(registry.directory)
	require.NoError(t, err)
	for index := range revokedCount + 1 {
		require.Equal(t, index == revokedCount, canReadGroupMessage(t, registry, h(100), h(index), bulletins), "h%d", index)
	}
}

func TestRestoredDirectoryImportsTheSwarmsChangesAndCompletesTheGroupKey(t *testing.T) {
	for _, revokesAnother := range []bool{false, true} {
		lost, restored := createRegistryWithBackup(t)
		_, err := lost.Revoke(h(1))
		require.NoError(t, err)
		require.NoError(t, lost.ChangeTeam(h(2), "south"))
		require.NoError(t, restored.ChangeTeam(h(2), "north"))
		if revokesAnother {
			_, err = restored.Revoke(h(3))
			require.NoError(t, err)
		}
		enrolled, _, err := restored.Enroll(RoleHandheld, "Medic", "")
		require.NoError(t, err)

		changes, err := restored.ImportBulletins(lost.ListAllBulletins())
		require.NoError(t, err)
		require.Equal(t, []string{"h1 (h1) is revoked", `h2 (h2) is in the team "south", and not in "north"`}, changes)
		require.NoError(t, restored.CompleteGroupKey())
		saved, err := LoadBulletins(restored.directory)
		require.NoError(t, err)
		require.True(t, canReadGroupMessage(t, restored, h(0), enrolled, saved))
		require.False(t, canReadGroupMessage(t, restored, h(0), h(1), saved))
		require.Equal(t, !revokesAnother, canReadGroupMessage(t, restored, h(0), h(3), saved))

		changes, err = restored.ImportBulletins(lost.ListAllBulletins())
		require.NoError(t, err)
		require.Empty(t, changes)
		require.NoError(t, restored.CompleteGroupKey())
		savedAgain, err := LoadBulletins(restored.directory)
		require.NoError(t, err)
		require.Equal(t, saved, savedAgain)
	}
}

func TestRestoredDirectoryDoesNotRevokeTheSwarmsDeviceWithTheSameID(t *testing.T) {
	lost, restored := createRegistryWithBackup(t)
	id, _, err := lost.Enroll(RoleHandheld, "Ana", "")
	require.NoError(t, err)
	_, path, err := restored.Enroll(RoleHandheld, "Ben", "")
	require.NoError(t, err)
	_, err = restored.ImportBulletins(lost.ListAllBulletins())
	keyPath := getCredentialPath(restored.directory, id)
	require.ErrorContains(t, err, "delete "+path+" and "+keyPath)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Remove(keyPath))
	require.NoError(t, UseRegistry(restored.directory, func(registry *Registry) error {
		changes, err := registry.ImportBulletins(lost.ListAllBulletins())
		require.Equal(t, []string{"Ana (h128) is a member"}, changes)
		require.ErrorContains(t, registry.Export(t.TempDir(), id), "swarmnet replace h128")
		return err
	}))
}

func TestNameOfAReplacedDeviceAndOfItsReplacementIsRefused(t *testing.T) {
	registry, _ := createRegistryWithBackup(t)
	_, err := registry.Replace(h(1))
	require.NoError(t, err)
	_, err = registry.ResolveName("h1")
	require.ErrorContains(t, err, "its replacement is h128")
}

func TestDeviceStartsWithDamagedAndForeignBulletinFiles(t *testing.T) {
	registry, _ := createRegistryWithBackup(t)
	other, err := GenerateMission(2, nil)
	require.NoError(t, err)
	id, _, err := registry.Enroll(RoleDrone, "", "")
	require.NoError(t, err)
	_, err = registry.Revoke(h(1))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, registry.Export(directory, id))
	require.NoError(t, os.WriteFile(filepath.Join(directory, bulletinDirectory, "empty.pem"), nil, publicMode))
	_, err = saveBulletins(directory, other.Authority.Revoke(h(0)))
	require.NoError(t, err)
	keyring, err := LoadKeyring(directory, registry.roster, id)
	require.NoError(t, err)
	require.Equal(t, []bool{false, true}, []bool{keyring.IsRevoked(h(0)), keyring.IsRevoked(h(1))})

	// The first block is the device's own enrollment.
	path := filepath.Join(directory, bulletinDirectory, exportedBulletinFile)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[60] = '!'
	require.NoError(t, os.WriteFile(path, content, publicMode))
	_, err = LoadKeyring(directory, registry.roster, id)
	require.ErrorContains(t, err, exportedBulletinFile+": found 3 intact PEM blocks")
}

func TestExportThatWasInterruptedBeforeItsKeyCanBeRepeated(t *testing.T) {
	registry, directory := createRegistry(t), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, rosterFile), nil, publicMode))
	require.NoError(t, registry.Export(directory, d(0)))
	_, err := loadKeyring(directory, d(0))
	require.NoError(t, err)
}

func TestRemedyForAConflictingEnrollmentLeavesTheSwarmsDeviceUnchanged(t *testing.T) {
	conflicting, lostDevice := h(2*HandheldsPerKeyBulletin), h(1)
	for _, revoked := range [][]mesh.NodeID{{lostDevice}, {conflicting}, {conflicting, lostDevice}} {
		lost, restored := createRegistryWithBackup(t)
		_, _, err := lost.Enroll(RoleHandheld, "Medic", "north")
		require.NoError(t, err)
		_, _, err = restored.Enroll(RoleHandheld, "Diver", "")
		require.NoError(t, err)
		if len(revoked) > 1 {
			require.NoError(t, restored.ChangeTeam(conflicting, "south"))
		}
		for _, id := range revoked {
			_, err = restored.Revoke(id)
			require.NoError(t, err)
		}
		_, err = restored.ImportBulletins(lost.ListAllBulletins())
		require.Error(t, err)
		for _, path := range regexp.MustCompile(`/\S+\.(pem|key)`).FindAllString(err.Error(), -1) {
			require.NoError(t, os.Remove(path))
		}

		// The operator may copy the remaining files to a device instead of publishing them.
		copied, err := LoadBulletins(restored.directory)
		require.NoError(t, err)
		copied = append(lost.ListAllBulletins(), copied...)
		assert.True(t, canReadGroupMessage(t, lost, h(0), conflicting, copied))
		assert.Equal(t, !slices.Contains(revoked, lostDevice), canReadGroupMessage(t, lost, h(0), lostDevice, copied))

		restored, err = OpenRegistry(restored.directory)
		require.NoError(t, err)
		assert.Equal(t, restored.countRevokedHandhelds(), restored.keyEpoch, "a file has the key that follows the next revocation")
		_, err = restored.ImportBulletins(lost.ListAllBulletins())
		require.NoError(t, err)
		require.NoError(t, restored.CompleteGroupKey())
		medic, err := restored.GetMember(conflicting)
		require.NoError(t, err)
		require.Equal(t, "north", medic.Team)
		require.True(t, canReadGroupMessage(t, lost, h(0), conflicting, restored.ListAllBulletins()))
		require.Equal(t, !slices.Contains(revoked, lostDevice), canReadGroupMessage(t, lost, h(0), lostDevice, restored.ListAllBulletins()))
	}
}

func TestHandheldIgnoresAnEntryThatWasWrappedForAnotherDeviceWithItsID(t *testing.T) {
	lost, restored := createRegistryWithBackup(t)
	medic, _, err := lost.Enroll(RoleHandheld, "Medic", "")
	require.NoError(t, err)
	_, enrollmentPath, err := restored.Enroll(RoleHandheld, "Diver", "")
	require.NoError(t, err)
	_, err = restored.ImportBulletins(lost.ListAllBulletins())
	require.ErrorContains(t, err, enrollmentPath)
	_, err = restored.Revoke(h(1))
	require.NoError(t, err)
	require.NoError(t, os.Remove(enrollmentPath))
	copied, err := LoadBulletins(restored.directory)
	require.NoError(t, err)
	copied = append(lost.ListAllBulletins(), copied...)

	credential, err := loadCredential(lost.directory, medic)
	require.NoError(t, err)
	keyring, err := NewKeyring(lost.roster, credential, copied...)
	require.NoError(t, err)
	assert.True(t, keyring.IsGroupKeyOutdated())
	assert.True(t, canReadGroupMessage(t, lost, medic, h(0), copied))

	restored, err = OpenRegistry(restored.directory)
	require.NoError(t, err)
	_, err = restored.ImportBulletins(copied)
	require.NoError(t, err)
	require.NoError(t, restored.CompleteGroupKey())
	published := restored.ListAllBulletins()
	assert.True(t, canReadGroupMessage(t, lost, h(0), medic, slices.Concat(copied, published)))
	assert.True(t, canReadGroupMessage(t, lost, h(0), medic, slices.Concat(published, copied)))
}
