package identity

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestMissionVersionDoesNotDependOnTheOrderOfBulletins(t *testing.T) {
	mission, _ := generateKeyrings(t)
	authority := mission.Authority
	bulletins := [][]byte{authority.SetVersion(1, 5), authority.SetVersion(2, 4), authority.SetVersion(2, 3), authority.SetVersion(1, 2)}
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		membership := Membership{roster: mission.Roster}
		require.Equal(t, mesh.FirstVersion, membership.GetMissionVersion())
		for _, index := range random.Perm(len(bulletins)) {
			_, err := membership.ApplyBulletin(bulletins[index])
			require.NoError(t, err)
		}
		require.Equal(t, 3, membership.GetMissionVersion())
		require.Zero(t, membership.GetRevocationCount())
	}
}

func TestVersionOfAnotherAuthorityIsRefused(t *testing.T) {
	_, keyrings := generateKeyrings(t)
	other, err := NewMission(ListDevices(1, 1))
	require.NoError(t, err)
	_, err = keyrings[d(0)].ApplyBulletin(other.Authority.SetVersion(1, 2))
	require.ErrorIs(t, err, ErrSignature)
	require.Equal(t, mesh.FirstVersion, keyrings[d(0)].GetMissionVersion())
}

func TestBulletinOfALaterKindIsKeptAndChangesNothing(t *testing.T) {
	registry := createRegistry(t)
	authority, err := registry.loadAuthority()
	require.NoError(t, err)
	later := appendSignature(authority.signingKey, []byte{maxBulletinKind, byte(d(0))})
	isNew, err := registry.ApplyBulletin(later)
	require.NoError(t, err)
	require.True(t, isNew && IsUnknownBulletin(later) && registry.IsMember(d(0)))

	roster, err := os.ReadFile(filepath.Join(registry.directory, rosterFile))
	require.NoError(t, err)
	require.Greater(t, roster[0], byte(maxBulletinKind))
	for _, invalid := range [][]byte{roster, appendSignature(authority.signingKey, bytes.Repeat([]byte{maxBulletinKind}, MaxBulletinBytes)), authority.SetVersion(1, 0)} {
		_, err = registry.ApplyBulletin(invalid)
		require.Error(t, err)
	}
	require.Equal(t, [][]byte{later}, registry.GetBulletins())
}

func TestRestoredDirectoryLearnsTheVersionAndCanLowerIt(t *testing.T) {
	original, backup := createRegistryWithBackup(t)
	require.NoError(t, original.SetVersion(2))
	changes, err := backup.ImportBulletins(original.ListAllBulletins())
	require.NoError(t, err)
	require.Contains(t, changes, "the mission has version 2, and not 1")

	require.NoError(t, backup.SetVersion(1))
	_, err = original.ImportBulletins(backup.ListAllBulletins())
	require.NoError(t, err)
	reopened, err := OpenRegistry(original.directory)
	require.NoError(t, err)
	require.Equal(t, 1, reopened.GetMissionVersion())
}
