package identity

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// Enroll adds a device under an unused ID of its role. It returns the ID and the path of the bulletin. It refuses the
// callsign of a revoked handheld, because its next holder gets that handheld's private incidents; see Replace.
func (r *Registry) Enroll(role Role, callsign, team string) (mesh.NodeID, string, error) {
	if _, isMember := r.FindCallsign(callsign); !isMember {
		for _, revoked := range slices.Backward(r.ListRevoked()) {
			if revoked.Role != RoleDrone && FoldDeviceName(revoked.Callsign) == FoldDeviceName(callsign) {
				return 0, "", fmt.Errorf("callsign %q belongs to the revoked %s: choose another for a new person, or run \"swarmnet replace %[2]s\" for the same one, "+
					"who then gets its private messages", callsign, revoked.ID)
			}
		}
	}
	return r.enrollDevice(role, callsign, team)
}

func (r *Registry) enrollDevice(role Role, callsign, team string) (mesh.NodeID, string, error) {
	if other, found := r.FindCallsign(callsign); found {
		return 0, "", fmt.Errorf("callsign %q already belongs to %s", callsign, other.ID)
	}
	device := Device{Role: role, Callsign: normalizeDeviceName(callsign), Team: team}
	authority, authorityErr := r.loadAuthority()
	id, err := r.findRequiredID(device)
	if err := cmp.Or(authorityErr, err, r.checkChangeCount(1)); err != nil {
		return 0, "", err
	}
	if device.ID = cmp.Or(id, r.findNextID(role)); device.ID.Index() >= MaxDeviceCount {
		return 0, "", fmt.Errorf("the next ID would be %s, expected an index below %d: a callsign has taken the highest ID, so this mission can enroll no further handheld", device.ID, MaxDeviceCount)
	}
	credential, bulletin, err := authority.Enroll(device, rand.Reader)
	if err != nil {
		return 0, "", err
	}
	// Exclusive creation of the key file reserves the ID against a concurrent enrollment.
	keyPath := getCredentialPath(r.directory, device.ID)
	if err := cmp.Or(saveCredential(r.directory, credential), SyncPath(keyPath), SyncPath(filepath.Dir(keyPath))); err != nil {
		return 0, "", err
	}
	path, err := r.publishBulletin(authority, bulletin, func(member mesh.NodeID) bool { return member == device.ID })
	return device.ID, path, err
}

// Replace revokes id, unless it is revoked already, and enrolls a device with its role, callsign and team.
func (r *Registry) Replace(id mesh.NodeID) (Device, error) {
	lost, found := r.findCertificate(id)
	if !found {
		return Device{}, fmt.Errorf("device %s: %w", id, ErrUnknownDevice)
	}
	err := r.checkChangeCount(1)
	if err == nil && !r.revoked[id] {
		_, err = r.Revoke(id)
	}
	if err != nil {
		return Device{}, err
	}
	replacement := lost.Device
	replacement.ID, _, err = r.enrollDevice(lost.Role, lost.Callsign, lost.Team)
	return replacement, err
}

// EnrollAll adds the devices, which have no IDs, and passes each with its ID to report. It checks the whole
// list first. It skips the callsigns of members and of revoked devices, so a list can be enrolled again
// after it has grown.
func (r *Registry) EnrollAll(devices []Device, report func(device Device, isNew bool) error) error {
	knownDevices, newDevices, err := r.splitDeviceList(devices)
	if err := cmp.Or(err, r.checkChangeCount(len(newDevices))); err != nil {
		return err
	}
	for index, device := range slices.Concat(knownDevices, newDevices) {
		isNew := index >= len(knownDevices)
		if isNew {
			device.ID, _, err = r.enrollDevice(device.Role, device.Callsign, device.Team)
		}
		if err == nil {
			err = report(device, isNew)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// splitDeviceList checks devices. Of the new ones, those that require an ID come first, in ascending order.
func (r *Registry) splitDeviceList(devices []Device) (knownDevices, newDevices []Device, err error) {
	byCallsign, isListed := map[string]Device{}, map[string]bool{}
	for _, certificate := range slices.AppendSeq(r.ListRevoked(), r.All()) {
		byCallsign[FoldDeviceName(certificate.Callsign)] = certificate.Device
	}
	for _, device := range devices {
		callsign := FoldCallsign(device.Callsign)
		known, isKnown := byCallsign[FoldDeviceName(device.Callsign)]
		switch {
		case isListed[callsign]:
			err = fmt.Errorf("callsign %q is listed twice", device.Callsign)
		case !isKnown:
			device.ID, err = r.findRequiredID(device)
			newDevices = append(newDevices, device)
		case r.revoked[known.ID] || known.Role == device.Role && FoldCallsign(known.Team) == FoldCallsign(device.Team):
			knownDevices = append(knownDevices, known)
		default:
			err = fmt.Errorf("callsign %q already belongs to %s, with the role %s and the team %q: correct the list, or change the team with swarmnet move",
				device.Callsign, known.ID, known.Role, known.Team)
		}
		if err != nil {
			return nil, nil, err
		}
		isListed[callsign] = true
	}
	slices.SortStableFunc(newDevices, func(a, b Device) int { return cmp.Compare(cmp.Or(a.ID, math.MaxUint32), cmp.Or(b.ID, math.MaxUint32)) })
	return knownDevices, newDevices, nil
}

// findRequiredID returns the ID that the callsign of a new device requires, or zero if any will do. A
// replacement keeps a callsign that spells the ID of the revoked device.
func (r *Registry) findRequiredID(device Device) (mesh.NodeID, error) {
	id, err := device.getNamedID()
	isReplaced := func(revoked Certificate) bool {
		return FoldDeviceName(revoked.Callsign) == FoldDeviceName(device.Callsign)
	}
	if id == 0 || r.revoked[id] && slices.ContainsFunc(r.ListRevoked(), isReplaced) {
		return 0, err
	}
	if nextID := r.findNextID(device.Role); id < nextID || r.isUsed(id) {
		return 0, fmt.Errorf("callsign %q has the form of a device ID that is not available (the next is %s): add a space or a hyphen before the number", device.Callsign, nextID)
	}
	return id, nil
}

// findNextID returns the lowest unused ID of a drone, or the ID after the highest of a handheld: a sender
// recognizes the handhelds that lack its active mayday by their higher IDs.
func (r *Registry) findNextID(role Role) mesh.NodeID {
	id := mesh.DroneID(0)
	if role != RoleDrone {
		id = mesh.HandheldID(0)
		for _, certificate := range slices.AppendSeq(r.ListRevoked(), r.All()) {
			id = max(id, certificate.ID)
		}
	}
	for r.isUsed(id) {
		id++
	}
	return id
}

func (r *Registry) isUsed(id mesh.NodeID) bool {
	if _, found := r.findCertificate(id); found || r.revoked[id] {
		return true
	}
	_, err := os.Stat(getCredentialPath(r.directory, id))
	return err == nil
}
