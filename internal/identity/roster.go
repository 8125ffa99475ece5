package identity

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// rosterMagic starts a roster and carries its format version. It also separates the signature
// domain of rosters from that of bulletins.
const rosterMagic = "swarmnet roster 1\n"

// ErrSignature reports data that the mission authority did not sign.
var ErrSignature = errors.New("invalid signature of the mission authority")

// Roster is the signed list of a mission's initial devices. It is immutable and safe for concurrent use.
type Roster struct {
	// Origin is the coordinate of the local frame that all devices share. Set it before Mission.Save.
	Origin geo.Origin

	authority    ed25519.PublicKey
	certificates []Certificate
}

// Get returns the certificate of id. It disregards bulletins; see Keyring.GetCertificate.
func (r *Roster) Get(id mesh.NodeID) (Certificate, bool) {
	index, found := slices.BinarySearchFunc(r.certificates, id, func(c Certificate, id mesh.NodeID) int { return cmp.Compare(c.ID, id) })
	if !found {
		return Certificate{}, false
	}
	return r.certificates[index], true
}

// GetFingerprint returns a short public name of the mission authority.
func (r *Roster) GetFingerprint() string { return fmt.Sprintf("%x", r.authority[:8]) }

// NewRosterCipher returns a cipher whose key everybody can derive who has had the roster, including revoked devices. It hides data
// from outsiders, and proves no origin. The key depends on a public key that is never transmitted.
func (m *Membership) NewRosterCipher() cipher.AEAD {
	secret := bytes.Clone(m.roster.authority)
	if certificates := m.roster.certificates; len(certificates) > 0 {
		secret = append(secret, certificates[0].VerificationKey[:]...)
	}
	return NewCipher(expandKey(secret, "swarmnet roster key 1"))
}

func (r *Roster) encode(signingKey ed25519.PrivateKey) []byte {
	buffer := append(wire.Buffer(rosterMagic), r.authority...)
	buffer = buffer.Fixed64(math.Float64bits(r.Origin.Latitude)).Fixed64(math.Float64bits(r.Origin.Longitude))
	for _, certificate := range r.certificates {
		buffer = appendCertificate(buffer, certificate)
	}
	return appendSignature(signingKey, buffer)
}

// decodeRoster checks data against the authority key that it contains. LoadKeyring then compares
// that key with the one in the device's key file, which is the trust anchor.
func decodeRoster(data []byte) (*Roster, error) {
	const headerBytes = len(rosterMagic) + ed25519.PublicKeySize
	if len(data) < headerBytes+ed25519.SignatureSize || !bytes.HasPrefix(data, []byte(rosterMagic)) {
		return nil, errors.New("not a roster of format version 1")
	}
	roster := &Roster{authority: bytes.Clone(data[len(rosterMagic):headerBytes])}
	body, err := verifySignature(roster.authority, data)
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(body[headerBytes:])
	roster.Origin = geo.Origin{Latitude: math.Float64frombits(reader.Fixed64()), Longitude: math.Float64frombits(reader.Fixed64())}
	roster.certificates = make([]Certificate, 0, len(body)/(2*keyBytes+6))
	for reader.More() {
		roster.certificates = append(roster.certificates, readCertificate(reader))
	}
	return roster, reader.Err()
}

func appendSignature(signingKey ed25519.PrivateKey, body []byte) []byte {
	return append(body, ed25519.Sign(signingKey, body)...)
}

// verifySignature returns signed without its trailing signature.
func verifySignature(authority ed25519.PublicKey, signed []byte) ([]byte, error) {
	length := len(signed) - ed25519.SignatureSize
	if length < 0 || !ed25519.Verify(authority, signed[:length], signed[length:]) {
		return nil, ErrSignature
	}
	return signed[:length], nil
}
