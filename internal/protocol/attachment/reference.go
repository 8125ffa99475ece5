package attachment

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

const idBytes, keyBytes = 16, 16

// ID is the truncated SHA-256 of an attachment's ciphertext, so every node can verify what it receives.
type ID [idBytes]byte

func computeID(ciphertext []byte) ID {
	digest := sha256.Sum256(ciphertext)
	return ID(digest[:idBytes])
}

// String returns the ID of the attachment's custody item.
func (id ID) String() string { return "a-" + base64.RawURLEncoding.EncodeToString(id[:]) }

// Reference lets its bearer fetch and decrypt an attachment. It travels only in messages.
type Reference struct {
	Sender mesh.NodeID
	ID     ID
	key    [keyBytes]byte
}

// String returns the URL-safe text form.
func (r Reference) String() string {
	return r.Sender.String() + "-" + base64.RawURLEncoding.EncodeToString(slices.Concat(r.ID[:], r.key[:]))
}

// ParseReference is the inverse of Reference.String.
func ParseReference(text string) (Reference, error) {
	senderText, encoded, _ := strings.Cut(text, "-")
	sender, senderErr := mesh.ParseNodeID(senderText)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if senderErr != nil || err != nil || len(decoded) != idBytes+keyBytes {
		return Reference{}, fmt.Errorf("invalid attachment reference %.80q: expected a handheld ID, a hyphen and 43 characters", text)
	}
	return Reference{sender, ID(decoded[:idBytes]), [keyBytes]byte(decoded[idBytes:])}, nil
}

// newCipher returns a constant nonce, because the key is a function of the only plaintext that it encrypts.
func (r Reference) newCipher() (aead cipher.AEAD, nonce []byte) {
	aead = identity.NewCipher(sha256.Sum256(r.key[:]))
	return aead, make([]byte, aead.NonceSize())
}

// OpenParts decrypts the ciphertext of r.
func (r Reference) OpenParts(ciphertext []byte) (parts [][]byte, err error) {
	aead, nonce := r.newCipher()
	plaintext, err := aead.Open(nil, nonce, ciphertext, nil)
	if err != nil {
		return nil, fmt.Errorf("the reference's key does not decrypt attachment %s: %w", r.ID, err)
	}
	reader := wire.NewReader(plaintext)
	for reader.More() && len(parts) < MaxPartCount {
		parts = append(parts, reader.Bytes())
	}
	return parts, reader.Err()
}

// Sealed is an encrypted attachment.
type Sealed struct {
	Reference
	Addressing
	Ciphertext []byte
}

// Sealer encrypts the attachments of one handheld. It is safe for concurrent use.
type Sealer struct {
	sender mesh.NodeID
	secret [sha256.Size]byte
}

// SealParts encrypts parts. The same arguments give the same reference, so that a request which is repeated with
// its idempotency key, the scope, yields the same message. Only the first MaxRecipientCount recipients other than
// the sender are kept; the rest must fetch the attachment.
func (s Sealer) SealParts(scope string, addressing Addressing, parts ...[]byte) (Sealed, error) {
	var plaintext wire.Buffer
	contentBytes := 0
	for _, part := range parts {
		plaintext, contentBytes = plaintext.Bytes(part), contentBytes+len(part)
	}
	if contentBytes > MaxContentBytes || len(parts) > MaxPartCount {
		return Sealed{}, fmt.Errorf("the attachment has %d bytes in %d parts, expected at most %d in %d", contentBytes, len(parts), MaxContentBytes, MaxPartCount)
	}
	addressing.Recipients, addressing.Substitutes = s.selectOthers(addressing.Recipients), s.selectOthers(addressing.Substitutes)
	mac := hmac.New(sha256.New, s.secret[:])
	mac.Write(wire.Buffer{}.Text(scope).Bytes(Addressing{Priority: addressing.Priority, Recipients: addressing.Recipients}.encode()))
	mac.Write(plaintext)
	sealed := Sealed{Reference: Reference{Sender: s.sender, key: [keyBytes]byte(mac.Sum(nil))}, Addressing: addressing}
	aead, nonce := sealed.newCipher()
	sealed.Ciphertext = aead.Seal(nil, nonce, plaintext, nil)
	sealed.ID = computeID(sealed.Ciphertext)
	return sealed, nil
}

// selectOthers returns the first MaxRecipientCount of handhelds that are not the sender.
func (s Sealer) selectOthers(handhelds []mesh.NodeID) []mesh.NodeID {
	others := slices.DeleteFunc(slices.Clone(handhelds), func(id mesh.NodeID) bool { return id == s.sender })
	return others[:min(len(others), MaxRecipientCount)]
}
