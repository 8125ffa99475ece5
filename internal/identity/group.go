package identity

import (
	"bytes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"iter"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The group key is shared by all handhelds. That of epoch 0 is in their key files. Each revoked handheld
// starts an epoch, whose secret the authority wraps for every remaining one in key bulletins. A secret is
// the hash of the next, so the latest opens all earlier messages and none of the later ones, and only its
// bulletins are kept. See journal/key-rotation.md.
const (
	groupSecretBytes = 16
	// HandheldsPerKeyBulletin keeps a key bulletin within one packet.
	HandheldsPerKeyBulletin = 64
	// digestEntryID is no device's ID. Its entry in a key table is the digest of the secret. The tables of earlier
	// releases lack it.
	digestEntryID mesh.NodeID = 0
)

type groupSecret [groupSecretBytes]byte

func (s groupSecret) getPrevious() groupSecret {
	digest := sha256.Sum256(append([]byte("swarmnet group chain 1"), s[:]...))
	return groupSecret(digest[:])
}

func (s groupSecret) computeDigest() []byte {
	digest := expandKey(s[:], "swarmnet group digest 1")
	return digest[:groupSecretBytes]
}

// applyKeystream encrypts or decrypts s under the X25519 secret of one handheld and one epoch's key.
func (s groupSecret) applyKeystream(sharedSecret []byte) (wrapped groupSecret) {
	pad := expandKey(sharedSecret, "swarmnet group wrap 1")
	subtle.XORBytes(wrapped[:], s[:], pad[:])
	return wrapped
}

// KeyBulletin is a signed bulletin with the group secret for some handhelds from First to Last.
type KeyBulletin struct {
	Signed      []byte
	First, Last mesh.NodeID
	handhelds   []mesh.NodeID
}

// keyTable is the body of a key bulletin.
type keyTable struct {
	epoch     int
	publicKey []byte // of the epoch
	handhelds []mesh.NodeID
	secrets   []groupSecret // wrapped
	digest    []byte        // of the secret, or nil
}

// keyIssuer wraps the group secret of one epoch.
type keyIssuer struct {
	authority *Authority
	epoch     int
	secret    groupSecret
	key       *ecdh.PrivateKey
}

func (a *Authority) newKeyIssuer(epoch int) keyIssuer {
	root := expandKey(a.signingKey.Seed(), "swarmnet group root 1")
	secret := groupSecret(root[:])
	for range MaxBulletinCount - epoch {
		secret = secret.getPrevious()
	}
	return keyIssuer{a, epoch, secret, newPrivateKey(expandKey(a.signingKey.Seed(), string(wire.Buffer("swarmnet group epoch 1").Size(epoch))))}
}

// signTable returns the key bulletin with body and the secret's digest. The same body gives the same bytes.
func (i keyIssuer) signTable(body wire.Buffer) []byte {
	return appendSignature(i.authority.signingKey, append(body.Node(digestEntryID), i.secret.computeDigest()...))
}

// encodeTable returns the body of the key bulletin for handhelds, without the digest.
func (i keyIssuer) encodeTable(handhelds []Certificate) (wire.Buffer, error) {
	body := append(wire.Buffer{bulletinGroupKey}.Size(i.epoch), i.key.PublicKey().Bytes()...)
	for _, member := range handhelds {
		sharedSecret, err := ComputeSharedSecret(i.key, member.PublicKey[:])
		if err != nil {
			return nil, fmt.Errorf("wrap the group key for %s: %w", member.ID, err)
		}
		wrapped := i.secret.applyKeystream(sharedSecret)
		body = append(body.Node(member.ID), wrapped[:]...)
	}
	return body, nil
}

// RotateGroupKey returns the key bulletins for the handhelds among members. epoch is the number of revoked
// handhelds, at least 1.
func (a *Authority) RotateGroupKey(epoch int, members []Certificate) (bulletins [][]byte, err error) {
	issuer := a.newKeyIssuer(epoch)
	handhelds := slices.DeleteFunc(slices.Clone(members), func(member Certificate) bool { return !member.ID.IsHandheld() })
	for chunk := range slices.Chunk(handhelds, HandheldsPerKeyBulletin) {
		body, err := issuer.encodeTable(chunk)
		if err != nil {
			return nil, err
		}
		bulletins = append(bulletins, issuer.signTable(body))
	}
	return bulletins, nil
}

// readKeyTable decodes a verified body after its first byte.
func readKeyTable(reader *wire.Reader) keyTable {
	table := keyTable{epoch: reader.Count(MaxBulletinCount), publicKey: reader.Raw(keyBytes)}
	for reader.More() {
		id, wrapped := reader.Node(), reader.Raw(groupSecretBytes)
		if id == digestEntryID {
			table.digest = wrapped
		} else if reader.Err() == nil {
			table.handhelds, table.secrets = append(table.handhelds, id), append(table.secrets, groupSecret(wrapped))
		}
	}
	if len(table.handhelds) == 0 {
		reader.Fail()
	}
	return table
}

// applyKeyBulletin keeps signed unless its epoch is superseded, and drops the bulletins that it supersedes.
func (m *Membership) applyKeyBulletin(signed []byte) (isNew bool, err error) {
	if m.appliedKeys[string(signed)] || GetKeyEpoch(signed) < m.keyEpoch {
		return false, nil
	}
	body, err := verifySignature(m.roster.authority, bytes.Clone(signed))
	if err != nil {
		return false, err
	}
	reader := wire.NewReader(body[1:])
	table := readKeyTable(reader)
	if reader.Err() != nil {
		return false, reader.Err()
	}
	if table.epoch > m.keyEpoch {
		m.keyEpoch, m.keyBulletins, m.appliedKeys = table.epoch, nil, nil
	}
	if m.appliedKeys == nil {
		m.appliedKeys = map[string]bool{}
	}
	m.appliedKeys[string(signed)] = true
	m.keyBulletins = append(m.keyBulletins, KeyBulletin{bytes.Clone(signed), slices.Min(table.handhelds), slices.Max(table.handhelds), table.handhelds})
	if m.observeKeyTable != nil {
		m.observeKeyTable(&table)
	}
	return true, nil
}

// GetKeyBulletins returns the latest epoch, and its key bulletins in the order of application. They must
// not be modified.
func (m *Membership) GetKeyBulletins() (epoch int, bulletins []KeyBulletin) {
	return m.keyEpoch, m.keyBulletins
}

// ListAllBulletins returns the bulletins followed by the key bulletins, in a new slice.
func (m *Membership) ListAllBulletins() [][]byte {
	bulletins := slices.Clone(m.bulletins)
	for _, keys := range m.keyBulletins {
		bulletins = append(bulletins, keys.Signed)
	}
	return bulletins
}

// IsGroupKeyOutdated reports whether this device is a member handheld, and others have a later group key than it has.
func (k *Keyring) IsGroupKeyOutdated() bool {
	return k.groupEpoch < k.keyEpoch && k.self.ID.IsHandheld() && !k.self.ID.IsCamera() && !k.IsRevoked(k.self.ID)
}

// secretCandidates are a handheld's unwrapped entries of one epoch. An entry is wrong if a diverged copy of the
// mission directory wrapped it for another device with the same ID.
type secretCandidates struct {
	epoch   int
	secrets []groupSecret
	digest  []byte // nil until a table of epoch has one
}

// adoptGroupSecret unwraps this handheld's entry of table, if it has one, and selects the epoch's latest entry that
// does not contradict the digest.
func (k *Keyring) adoptGroupSecret(table *keyTable) {
	candidates := &k.groupCandidates
	if candidates.epoch != table.epoch {
		*candidates = secretCandidates{epoch: table.epoch}
	}
	if table.digest != nil {
		candidates.digest = table.digest
	}
	if index := slices.Index(table.handhelds, k.self.ID); index >= 0 {
		if sharedSecret, err := ComputeSharedSecret(k.key, table.publicKey); err == nil { // the authority signs only valid keys
			candidates.secrets = append(candidates.secrets, table.secrets[index].applyKeystream(sharedSecret))
		}
	}
	candidates.secrets = slices.DeleteFunc(candidates.secrets, func(secret groupSecret) bool {
		return candidates.digest != nil && !bytes.Equal(secret.computeDigest(), candidates.digest)
	})
	if count := len(candidates.secrets); count > 0 {
		k.groupEpoch, k.groupSecret = table.epoch, candidates.secrets[count-1]
	} else if k.groupEpoch == table.epoch {
		k.groupEpoch = 0
	}
}

// IterateGroupCiphers yields the ciphers for data from sender to all handhelds, from this handheld's latest
// epoch down to 0. A drone has none. Every handheld can derive them, so only a signature proves the sender.
// The nonce rule of GetSealer applies.
func (k *Keyring) IterateGroupCiphers(sender mesh.NodeID) iter.Seq[cipher.AEAD] {
	return func(yield func(cipher.AEAD) bool) {
		info, secret := string(wire.Buffer("swarmnet group sender 1").Node(sender)), k.groupSecret
		for range k.groupEpoch {
			if !yield(NewCipher(expandKey(secret[:], info))) {
				return
			}
			secret = secret.getPrevious()
		}
		if k.self.ID.GetDevice().IsHandheld() {
			yield(NewCipher(expandKey(k.groupKey[:], info)))
		}
	}
}
