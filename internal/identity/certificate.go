// Package identity holds a mission's authority, certificates and keys.
//
// The authority signs one roster of all initial devices, and one bulletin for each later enrollment,
// revocation or team change. Nothing expires, so validity does not depend on any clock. Every symmetric key is
// derived from the X25519 keys of one pair of devices, except for one group key that only handhelds hold.
package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"fmt"
	"math"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	keyBytes = 32
	// MaxNameBytes is the longest callsign or team name.
	MaxNameBytes = 64
	// MaxDeviceCount is the largest number of devices in a roster.
	MaxDeviceCount = 200_000
)

// Role is the function that the authority certified for a device.
type Role uint8

// The roles. A command post is a handheld with additional rights.
const (
	RoleDrone Role = iota + 1
	RoleHandheld
	RoleCommandPost
)

// String returns the name that ParseRole accepts.
func (r Role) String() string {
	switch r {
	case RoleDrone:
		return "drone"
	case RoleHandheld:
		return "handheld"
	case RoleCommandPost:
		return "command-post"
	}
	return fmt.Sprintf("role(%d)", uint8(r))
}

// ParseRole is the inverse of String. It ignores letter case and the word separator.
func ParseRole(text string) (Role, error) {
	for role := RoleDrone; role <= RoleCommandPost; role++ {
		if foldName(text) == foldName(role.String()) {
			return role, nil
		}
	}
	return 0, fmt.Errorf("invalid role %q: expected drone, handheld or command-post", text)
}

// foldName removes the letter case, the character width and the word separators of a keyword.
func foldName(text string) string {
	return strings.Map(func(character rune) rune {
		if character == '-' || character == '_' || unicode.IsSpace(character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKC.String(normalizeDeviceName(text)))
}

// MarshalText implements encoding.TextMarshaler.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRole(string(text))
	return err
}

// Device describes a member of a mission. At enrollment, a zero Role or Callsign is derived from ID.
type Device struct {
	ID       mesh.NodeID
	Role     Role
	Callsign string // unique within the mission, ignoring letter case
	Team     string
}

// Certificate binds a device to its public keys. The roster or a bulletin carries its signature.
type Certificate struct {
	Device
	PublicKey       [keyBytes]byte // X25519
	VerificationKey [keyBytes]byte // Ed25519
}

// ListDevices returns droneCount drones followed by handheldCount handhelds, with default callsigns.
func ListDevices(droneCount, handheldCount int) []Device {
	devices := make([]Device, 0, droneCount+handheldCount)
	for index := range droneCount {
		devices = append(devices, Device{ID: mesh.DroneID(index), Role: RoleDrone})
	}
	for index := range handheldCount {
		devices = append(devices, Device{ID: mesh.HandheldID(index), Role: RoleHandheld})
	}
	return devices
}

// normalizeFields fills in the defaults and validates the result.
func (d Device) normalizeFields() (Device, error) {
	if d.ID == 0 || d.ID > math.MaxInt32 {
		return d, fmt.Errorf("device %q has the invalid ID %d", d.Callsign, uint32(d.ID))
	}
	if d.Role == 0 {
		d.Role = RoleHandheld
		if d.ID.IsDrone() {
			d.Role = RoleDrone
		}
	}
	if d.Role > RoleCommandPost || (d.Role == RoleDrone) != d.ID.IsDrone() {
		return d, fmt.Errorf("device %s cannot have the role %s", d.ID, d.Role)
	}
	if err := d.validateNames(); err != nil {
		return d, fmt.Errorf("device %s: %w", d.ID, err)
	}
	d.Callsign, d.Team = normalizeDeviceName(d.Callsign), normalizeDeviceName(d.Team)
	if d.Callsign == "" {
		d.Callsign = d.ID.String()
	}
	return d, nil
}

func newCertificate(device Device, key *ecdh.PrivateKey) Certificate {
	verificationKey := deriveSigningKey(key).Public().(ed25519.PublicKey)
	return Certificate{device, [keyBytes]byte(key.PublicKey().Bytes()), [keyBytes]byte(verificationKey)}
}

func appendCertificate(buffer wire.Buffer, c Certificate) wire.Buffer {
	buffer = buffer.Node(c.ID).Byte(byte(c.Role)).Text(c.Callsign).Text(c.Team)
	return append(append(buffer, c.PublicKey[:]...), c.VerificationKey[:]...)
}

func readCertificate(reader *wire.Reader) Certificate {
	c := Certificate{Device: Device{ID: reader.Node(), Role: Role(reader.Byte()), Callsign: reader.Text(), Team: normalizeDeviceName(reader.Text())}}
	copy(c.PublicKey[:], reader.Raw(keyBytes))
	copy(c.VerificationKey[:], reader.Raw(keyBytes))
	return c
}
