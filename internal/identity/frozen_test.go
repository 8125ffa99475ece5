package identity_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/identity"
	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenBulletinsAndKeys(t *testing.T) {
	authority, keyring := frozen.GenerateMission(t).Authority, frozen.NewKeyring(t, frozen.Handheld.ID)
	enrolled := identity.Device{ID: mesh.HandheldID(3), Role: identity.RoleCommandPost, Callsign: "Base", Team: "staff"}
	_, enrollment, err := authority.Enroll(enrolled, frozen.ConstantSource(0x55))
	require.NoError(t, err)
	groupKeys, err := authority.RotateGroupKey(1, []identity.Certificate{keyring.GetSelf()})
	require.NoError(t, err)
	for _, bulletin := range []struct {
		name   string
		signed []byte
	}{
		{"enrollment", enrollment}, {"revocation", authority.Revoke(mesh.HandheldID(2))}, {"group key", groupKeys[0]},
		{"team change", authority.ChangeTeam(frozen.Handheld.ID, 1, "north")}, {"version", authority.SetVersion(1, 200)},
	} {
		_, err := keyring.ApplyBulletin(frozen.CheckBytes(t, bulletin.name, bulletin.signed))
		require.NoError(t, err, frozen.Advice)
	}
	certificate, _ := keyring.GetCertificate(enrolled.ID)
	require.Equal(t, []any{enrolled, true, "north", 200},
		[]any{certificate.Device, keyring.IsRevoked(mesh.HandheldID(2)), keyring.GetSelf().Team, keyring.GetMissionVersion()}, frozen.Advice)

	var ciphertexts []byte
	for aead := range keyring.IterateGroupCiphers(frozen.Handheld.ID) {
		ciphertexts = aead.Seal(ciphertexts, make([]byte, aead.NonceSize()), nil, nil)
	}
	frozen.CheckBytes(t, "tags of the group keys", ciphertexts)
}
