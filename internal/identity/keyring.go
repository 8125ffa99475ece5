package identity

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

var (
	// ErrUnknownDevice reports an ID with no certificate.
	ErrUnknownDevice = errors.New("not enrolled in the mission")
	// ErrRevoked reports an ID whose certificate has been revoked.
	ErrRevoked = errors.New("certificate is revoked")
)

// Purpose separates the keys that different protocols derive for one pair of devices.
type Purpose uint8

// The purposes of pairwise keys.
const (
	PurposeLink Purpose = iota
	PurposeRoute
	PurposeMessage
	purposeCount
)

// Each cache evicts its oldest entry when it is full, which changes no result.
const (
	// maxCachedSecrets bounds the shared secrets. A miss costs one X25519 operation.
	maxCachedSecrets = 8192
	// maxCachedCiphers bounds the ciphers, which take about 1 KB each. A miss costs one key derivation.
	maxCachedCiphers = 128
)

// Keyring is one device's private key and its view of the membership. It is not safe for concurrent use.
type Keyring struct {
	Membership
	self            Certificate
	key             *ecdh.PrivateKey
	groupKey        [keyBytes]byte // of epoch 0
	groupEpoch      int
	groupSecret     groupSecret // of groupEpoch
	groupCandidates secretCandidates
	sealingEpoch    int                // see GetSealingEpoch
	usedEpoch       int                // see GetUsedEpoch
	signingKey      ed25519.PrivateKey // derived at first use
	secrets         ordered.Map[mesh.NodeID, []byte]
	ciphers         ordered.Map[keyScope, cipher.AEAD]
}

// keyScope identifies one of the keys that derive from a shared secret.
type keyScope struct {
	sender, recipient mesh.NodeID
	purpose           Purpose
}

// NewKeyring returns the keyring of credential. For a device that is not in roster, bulletins must
// include its enrollment.
func NewKeyring(roster *Roster, credential Credential, bulletins ...[]byte) (*Keyring, error) {
	keyring, err := newKeyring(roster, credential)
	if err != nil {
		return nil, err
	}
	for _, bulletin := range bulletins {
		if _, err := keyring.ApplyBulletin(bulletin); err != nil {
			return nil, err
		}
	}
	if err := keyring.verifySelf(); err != nil {
		return nil, err
	}
	return keyring, nil
}

// newKeyring returns a keyring without bulletins. It is usable after verifySelf.
func newKeyring(roster *Roster, credential Credential) (*Keyring, error) {
	if !roster.authority.Equal(credential.authority) {
		return nil, fmt.Errorf("the key of %s belongs to another mission than roster %s", credential.ID, roster.GetFingerprint())
	}
	keyring := &Keyring{Membership: Membership{roster: roster}, key: credential.key, groupKey: credential.groupKey}
	keyring.self.ID, keyring.observeKeyTable = credential.ID, keyring.adoptGroupSecret
	return keyring, nil
}

// verifySelf finds the device's certificate, and checks that it belongs to the device's key.
func (k *Keyring) verifySelf() error {
	self, found := k.findCertificate(k.self.ID)
	if !found {
		return fmt.Errorf("device %s: %w", k.self.ID, ErrUnknownDevice)
	}
	if self.PublicKey != [keyBytes]byte(k.key.PublicKey().Bytes()) {
		return fmt.Errorf("the key of %s does not match its certificate", k.self.ID)
	}
	k.self = self
	return nil
}

// GetSelf returns the device's own certificate.
func (k *Keyring) GetSelf() Certificate { return k.applyTeamChange(k.self) }

// GetSealer returns the cipher for data from this device to peer. The key lasts for the
// whole mission, so the caller's nonces must not repeat across restarts.
func (k *Keyring) GetSealer(peer mesh.NodeID, purpose Purpose) (cipher.AEAD, error) {
	if k.IsRevoked(peer) {
		return nil, ErrRevoked
	}
	return k.getCipher(peer, keyScope{k.self.ID, peer, purpose})
}

// GetOpener returns the cipher that matches peer's GetSealer for this device.
//
// PurposeMessage also works for a revoked peer. The swarm takes no new message from it, but those that
// were acknowledged before, perhaps its owner's last, must still be delivered.
func (k *Keyring) GetOpener(peer mesh.NodeID, purpose Purpose) (cipher.AEAD, error) {
	if k.IsRevoked(peer) && purpose != PurposeMessage {
		return nil, ErrRevoked
	}
	return k.getCipher(peer, keyScope{peer, k.self.ID, purpose})
}

// DeriveSharedKey returns a key that only this device and peer can derive, equal at both.
func (k *Keyring) DeriveSharedKey(peer mesh.NodeID, purpose Purpose) ([keyBytes]byte, error) {
	if k.IsRevoked(peer) {
		return [keyBytes]byte{}, ErrRevoked
	}
	return k.deriveKey(peer, keyScope{purpose: purpose})
}

func (k *Keyring) getCipher(peer mesh.NodeID, scope keyScope) (cipher.AEAD, error) {
	if cached := k.ciphers.Get(scope); cached != nil {
		return cached, nil
	}
	key, err := k.deriveKey(peer, scope)
	if err != nil {
		return nil, err
	}
	newCipher := NewPortableCipher
	if scope.purpose == PurposeMessage { // stored messages must still open
		newCipher = NewCipher
	}
	aead := newCipher(key)
	k.ciphers.Set(scope, aead)
	k.ciphers.Trim(maxCachedCiphers, nil)
	return aead, nil
}

func (k *Keyring) deriveKey(peer mesh.NodeID, scope keyScope) ([keyBytes]byte, error) {
	secret, err := k.getSecret(peer)
	if err != nil {
		return [keyBytes]byte{}, err
	}
	info := wire.Buffer("swarmnet pair 1").Node(scope.sender).Node(scope.recipient).Byte(byte(scope.purpose))
	return expandKey(secret, string(info)), nil
}

func (k *Keyring) getSecret(peer mesh.NodeID) ([]byte, error) {
	if cached := k.secrets.Get(peer); cached != nil {
		return cached, nil
	}
	certificate, found := k.findCertificate(peer)
	if !found {
		return nil, ErrUnknownDevice
	}
	secret, err := ComputeSharedSecret(k.key, certificate.PublicKey[:])
	if err != nil {
		return nil, fmt.Errorf("key agreement with %s: %w", peer, err)
	}
	k.secrets.Set(peer, secret)
	k.secrets.Trim(maxCachedSecrets, nil)
	return secret, nil
}

func expandKey(secret []byte, info string) [keyBytes]byte {
	key, err := hkdf.Key(sha256.New, secret, nil, info, keyBytes)
	if err != nil {
		panic(err) // keyBytes is a valid HKDF output length
	}
	return [keyBytes]byte(key)
}

// ComputeSharedSecret performs X25519 with an encoded public key.
func ComputeSharedSecret(key *ecdh.PrivateKey, publicKey []byte) ([]byte, error) {
	remote, err := ecdh.X25519().NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	return key.ECDH(remote)
}
