package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"io"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// The first byte of a bulletin is its kind and format version.
const (
	bulletinEnrollment byte = iota + 1
	bulletinRevocation
	bulletinGroupKey
	bulletinTeamChange
	bulletinVersion
	// A later release may add kinds up to maxBulletinKind. The first byte of a signed roster is higher.
	maxBulletinKind = 0x3f
)

// MaxBulletinBytes is the upper bound of the length of any signed bulletin but a key bulletin.
const MaxBulletinBytes = 320

// MaxBulletinCount is the number of enrollments, revocations and team changes that a mission may have.
const MaxBulletinCount = 8000

// Authority signs bulletins. Its key never has to be on a drone or a handheld.
type Authority struct{ signingKey ed25519.PrivateKey }

// Credential is the secret of one device, with the authority key that the device trusts.
type Credential struct {
	ID        mesh.NodeID
	authority ed25519.PublicKey
	key       *ecdh.PrivateKey
	groupKey  [keyBytes]byte // zero on a drone
}

func (a *Authority) newCredential(id mesh.NodeID, key *ecdh.PrivateKey) Credential {
	credential := Credential{ID: id, authority: a.getPublicKey(), key: key}
	if id.IsHandheld() {
		credential.groupKey = expandKey(a.signingKey.Seed(), "swarmnet group 1")
	}
	return credential
}

func (a *Authority) getPublicKey() ed25519.PublicKey {
	return a.signingKey.Public().(ed25519.PublicKey)
}

// Enroll creates a key for a device that is not in the roster, and the bulletin that certifies it.
// The caller ensures that the device's ID has never been used in the mission.
func (a *Authority) Enroll(device Device, entropy io.Reader) (Credential, []byte, error) {
	device, err := device.normalizeFields()
	if err != nil {
		return Credential{}, nil, err
	}
	var scalar [keyBytes]byte
	if _, err := io.ReadFull(entropy, scalar[:]); err != nil {
		return Credential{}, nil, fmt.Errorf("generate the key of %s: %w", device.ID, err)
	}
	key := newPrivateKey(scalar)
	body := appendCertificate(wire.Buffer{bulletinEnrollment}, newCertificate(device, key))
	return a.newCredential(device.ID, key), appendSignature(a.signingKey, body), nil
}

// Revoke returns the bulletin that excludes id from the mission permanently.
func (a *Authority) Revoke(id mesh.NodeID) []byte {
	return appendSignature(a.signingKey, wire.Buffer{bulletinRevocation}.Node(id))
}

// ChangeTeam returns the bulletin that puts id into team. Of a device's changes, the highest revision holds.
func (a *Authority) ChangeTeam(id mesh.NodeID, revision int, team string) []byte {
	return appendSignature(a.signingKey, wire.Buffer{bulletinTeamChange}.Node(id).Size(revision).Text(team))
}

// SetVersion returns the bulletin that gives the mission version. Of all such bulletins, the highest revision holds.
func (a *Authority) SetVersion(revision, version int) []byte {
	return appendSignature(a.signingKey, wire.Buffer{bulletinVersion}.Size(revision).Size(version))
}

// IsUnknownBulletin reports whether the verified bulletin signed is of a later release, so that it has no effect in this one.
func IsUnknownBulletin(signed []byte) bool { return signed[0] > bulletinVersion }

// IsRevocation reports whether the verified bulletin signed revokes a device.
func IsRevocation(signed []byte) bool { return signed[0] == bulletinRevocation }
