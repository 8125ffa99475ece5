package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/knownissue"
)

func TestKnownIssueRestoredDirectoryReusesTheIDOfASpare(t *testing.T) {
	knownissue.Expect(t, "a restored directory issues the next ID again, and an ID with two certificates is revoked")
	lost, restored := createRegistryWithBackup(t)
	spare, _, err := lost.Enroll(RoleHandheld, "Spare", "")
	require.NoError(t, err)
	medic, _, err := restored.Enroll(RoleHandheld, "Medic", "")
	require.NoError(t, err)
	credential, err := loadCredential(restored.directory, medic)
	require.NoError(t, err)
	keyring, err := NewKeyring(restored.roster, credential, restored.ListAllBulletins()...)
	require.NoError(t, err)
	for _, bulletin := range lost.ListAllBulletins() {
		_, err = keyring.ApplyBulletin(bulletin)
		require.NoError(t, err)
	}
	require.False(t, keyring.IsRevoked(medic), "the enrollment of the spare %s has revoked %s", spare, medic)
}
