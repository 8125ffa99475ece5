package identity

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestRevokedHandheldOpensOnlyEarlierGroupMessages(t *testing.T) {
	directory, sender := t.TempDir(), mesh.HandheldID(100)
	mission, err := NewMission(ListDevices(1, 2*HandheldsPerKeyBulletin))
	require.NoError(t, err)
	require.NoError(t, mission.Save(directory))
	registry, err := OpenRegistry(directory)
	require.NoError(t, err)
	loadKeyring := func(directory string, id mesh.NodeID) *Keyring {
		keyring, err := LoadKeyring(directory, mission.Roster, id)
		require.NoError(t, err)
		return keyring
	}
	nonce := make([]byte, 12)
	var sealed [][]byte
	sealMessage := func() {
		latest := slices.Collect(loadKeyring(directory, sender).IterateGroupCiphers(sender))[0]
		sealed = append(sealed, latest.Seal(nil, nonce, []byte("order"), nil))
	}
	countOpened := func(keyrings ...*Keyring) (count int) {
		for _, ciphertext := range sealed {
			if slices.ContainsFunc(keyrings, func(keyring *Keyring) bool { return canOpen(keyring, sender, nonce, ciphertext) }) {
				count++
			}
		}
		return count
	}
	var revoked []*Keyring
	for index := range 2 {
		sealMessage()
		captured := loadKeyring(directory, mesh.HandheldID(index))
		_, err := registry.Revoke(mesh.HandheldID(index))
		require.NoError(t, err)
		revoked = append(revoked, captured, loadKeyring(directory, mesh.HandheldID(index)))
	}
	sealMessage()
	require.Equal(t, 1, countOpened(revoked[:2]...))
	require.Equal(t, 2, countOpened(revoked...))
	require.Zero(t, countOpened(loadKeyring(directory, mesh.DroneID(0))))

	enrolled, _, err := registry.Enroll(RoleHandheld, "Late", "")
	require.NoError(t, err)
	for _, id := range []mesh.NodeID{mesh.HandheldID(2), enrolled} {
		exported := filepath.Join(t.TempDir(), id.String())
		require.NoError(t, registry.Export(exported, id))
		require.Equal(t, len(sealed), countOpened(loadKeyring(exported, id)))
	}
	epoch, bulletins := loadKeyring(directory, sender).GetKeyBulletins()
	require.Equal(t, []int{2, 3}, []int{epoch, len(bulletins)})
}

func canOpen(keyring *Keyring, sender mesh.NodeID, nonce, ciphertext []byte) bool {
	for aead := range keyring.IterateGroupCiphers(sender) {
		if _, err := aead.Open(nil, nonce, ciphertext, nil); err == nil {
			return true
		}
	}
	return false
}

func TestKeyTableWithoutADigestIsValidUnlessADigestContradictsIt(t *testing.T) {
	registry, _ := createRegistryWithBackup(t)
	authority, err := registry.loadAuthority()
	require.NoError(t, err)
	issuer := authority.newKeyIssuer(1)
	encodeTable := func(handheld Certificate) []byte {
		body, err := issuer.encodeTable([]Certificate{handheld})
		require.NoError(t, err)
		return body
	}
	sender, _ := registry.GetCertificate(h(0))
	recipient, _ := registry.GetCertificate(h(2))
	conflicting := recipient
	conflicting.PublicKey = sender.PublicKey
	signWithoutDigest := func(handheld Certificate) []byte { return appendSignature(authority.signingKey, encodeTable(handheld)) }
	correct, wrong, withDigest := signWithoutDigest(recipient), signWithoutDigest(conflicting), issuer.signTable(encodeTable(sender))

	require.True(t, registry.isKeyTableCurrent(KeyBulletin{Signed: correct, handhelds: []mesh.NodeID{h(2)}}, issuer))
	require.True(t, canReadGroupMessage(t, registry, h(0), h(2), [][]byte{signWithoutDigest(sender), correct}))
	require.True(t, canReadGroupMessage(t, registry, h(0), h(2), [][]byte{correct, wrong, withDigest}))
	require.True(t, canReadGroupMessage(t, registry, h(2), h(0), [][]byte{wrong, withDigest}))
}
