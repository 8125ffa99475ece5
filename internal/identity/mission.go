package identity

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Mission is a newly created authority with its roster and the private keys of all initial devices.
type Mission struct {
	Roster    *Roster
	Authority *Authority
	keys      map[mesh.NodeID]*ecdh.PrivateKey
}

// NewMission creates a mission with random keys.
func NewMission(devices []Device) (*Mission, error) {
	return deriveMission([]byte(rand.Text()+rand.Text()), devices)
}

// GenerateMission creates a mission whose keys follow from seed. It is for tests and simulations only.
func GenerateMission(seed uint64, devices []Device) (*Mission, error) {
	return deriveMission(binary.LittleEndian.AppendUint64(nil, seed), devices)
}

// deriveMission derives all keys from secret, which is not retained.
func deriveMission(secret []byte, devices []Device) (*Mission, error) {
	certificates, err := listCertificates(devices)
	if err != nil {
		return nil, err
	}
	deriveKey := func(id mesh.NodeID) []byte {
		digest := sha256.Sum256(binary.LittleEndian.AppendUint32(slices.Clip(secret), uint32(id)))
		return digest[:]
	}
	keys := make([]*ecdh.PrivateKey, len(certificates))
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(keys); index += workerCount {
				keys[index] = newPrivateKey([keyBytes]byte(deriveKey(certificates[index].ID)))
				certificates[index] = newCertificate(certificates[index].Device, keys[index])
			}
		})
	}
	workers.Wait()
	authority := &Authority{signingKey: ed25519.NewKeyFromSeed(deriveKey(0))}
	mission := &Mission{
		Roster:    &Roster{authority: authority.getPublicKey(), certificates: certificates},
		Authority: authority,
		keys:      make(map[mesh.NodeID]*ecdh.PrivateKey, len(keys)),
	}
	for index, key := range keys {
		mission.keys[certificates[index].ID] = key
	}
	return mission, nil
}

// listCertificates validates devices and returns their certificates, without keys, in ascending ID order.
func listCertificates(devices []Device) ([]Certificate, error) {
	if len(devices) > MaxDeviceCount {
		return nil, fmt.Errorf("%d devices exceed the limit of %d", len(devices), MaxDeviceCount)
	}
	certificates := make([]Certificate, len(devices))
	ids := make(map[mesh.NodeID]bool, len(devices))
	callsigns := make(map[string]mesh.NodeID, len(devices))
	for index, device := range devices {
		device, err := device.normalizeFields()
		if err != nil {
			return nil, err
		}
		if named, err := mesh.ParseNodeID(FoldCallsign(device.Callsign)); err == nil && named != device.ID {
			return nil, fmt.Errorf("device %s: callsign %q is the ID of another device", device.ID, device.Callsign)
		}
		if ids[device.ID] {
			return nil, fmt.Errorf("device %s is listed twice", device.ID)
		}
		callsign := FoldCallsign(device.Callsign)
		if other := callsigns[callsign]; other != 0 {
			return nil, fmt.Errorf("devices %s and %s have the same callsign %q", other, device.ID, device.Callsign)
		}
		ids[device.ID], callsigns[callsign], certificates[index].Device = true, device.ID, device
	}
	slices.SortFunc(certificates, func(a, b Certificate) int { return cmp.Compare(a.ID, b.ID) })
	return certificates, nil
}

// NewKeyring returns a new keyring of the initial device id.
func (m *Mission) NewKeyring(id mesh.NodeID) (*Keyring, error) {
	if m.keys[id] == nil {
		return nil, fmt.Errorf("device %s: %w", id, ErrUnknownDevice)
	}
	return NewKeyring(m.Roster, m.Authority.newCredential(id, m.keys[id]))
}

func newPrivateKey(scalar [keyBytes]byte) *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		panic(err) // every 32-byte string is an X25519 private key
	}
	return key
}
