package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func deriveSigningKey(key *ecdh.PrivateKey) ed25519.PrivateKey {
	seed := expandKey(key.Bytes(), "swarmnet signing 1")
	return ed25519.NewKeyFromSeed(seed[:])
}

// Sign returns this device's Ed25519 signature of message.
func (k *Keyring) Sign(message []byte) []byte {
	if k.signingKey == nil {
		k.signingKey = deriveSigningKey(k.key)
	}
	return ed25519.Sign(k.signingKey, message)
}

// Verify reports whether signer signed message. Like GetOpener for messages, it accepts a revoked signer.
func (m *Membership) Verify(signer mesh.NodeID, message, signature []byte) bool {
	certificate, found := m.findCertificate(signer)
	return found && ed25519.Verify(certificate.VerificationKey[:], message, signature)
}

// DeriveOwnKey returns a key for purpose that only this device knows, and that is the same after a restart.
func (k *Keyring) DeriveOwnKey(purpose string) [keyBytes]byte {
	return expandKey(k.key.Bytes(), "swarmnet own key 1 "+purpose)
}
