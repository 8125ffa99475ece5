package identity

import "github.com/vuhara/swarmnet/internal/base/mesh"

// findCameraCertificate derives the certificate of a drone's camera, which shares the drone's keys. Every
// symmetric key depends on the IDs of both ends, so none is shared.
func (m *Membership) findCameraCertificate(camera mesh.NodeID) (Certificate, bool) {
	certificate, found := m.findCertificate(camera.GetDevice())
	certificate.Device = Device{ID: camera, Role: RoleHandheld, Callsign: FormatCameraCallsign(certificate.Callsign)}
	return certificate, found
}

// FormatCameraCallsign returns the callsign of a drone's camera.
func FormatCameraCallsign(droneCallsign string) string { return droneCallsign + " camera" }

// NewCameraKeyring returns the keyring of this drone's camera. Like the drone, it has no group key.
func (k *Keyring) NewCameraKeyring() (*Keyring, error) {
	return NewKeyring(k.roster, Credential{ID: k.self.ID.GetCamera(), authority: k.roster.authority, key: k.key}, k.bulletins...)
}
