package identity

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

// Membership is a roster with the bulletins applied to it. The result does not depend on the order
// of the bulletins. It is not safe for concurrent use.
type Membership struct {
	roster      *Roster
	bulletins   [][]byte
	applied     map[string]bool
	enrollments map[mesh.NodeID]enrollment
	revoked     map[mesh.NodeID]bool
	revocations map[mesh.NodeID][]byte
	teamChanges map[mesh.NodeID]teamChange // the latest
	teamHistory []Device                   // the ID and the team of each change
	version     versionChange              // the latest

	keyEpoch        int
	keyBulletins    []KeyBulletin
	appliedKeys     map[string]bool // the key bulletins of keyEpoch
	observeKeyTable func(*keyTable) // may be nil
	observers       []func()        // see ObserveBulletins
}

type enrollment struct {
	certificate Certificate
	bulletin    []byte
}

type teamChange struct {
	revision int // from 1
	team     string
}

type versionChange struct {
	revision int // from 1
	version  int
}

// ApplyBulletin verifies and applies a signed bulletin, and reports whether it was new. One of a kind that a later
// release has added is only kept, so that it reaches the nodes that understand it and delays no other.
func (m *Membership) ApplyBulletin(signed []byte) (isNew bool, err error) {
	if m.applied[string(signed)] {
		return false, nil
	}
	if len(signed) > 0 && signed[0] == bulletinGroupKey {
		return m.applyKeyBulletin(signed)
	}
	body, err := verifySignature(m.roster.authority, signed)
	if err != nil {
		return false, err
	}
	reader := wire.NewReader(body)
	var certificate Certificate
	var change teamChange
	var version versionChange
	kind := reader.Byte()
	switch kind {
	case bulletinEnrollment:
		certificate = readCertificate(reader)
	case bulletinRevocation:
		certificate.ID = reader.Node()
	case bulletinTeamChange:
		certificate.ID, change = reader.Node(), teamChange{reader.Size(), normalizeDeviceName(reader.Text())}
	case bulletinVersion:
		if version = (versionChange{reader.Size(), reader.Size()}); version.version < mesh.FirstVersion {
			reader.Fail()
		}
	default:
		if kind == 0 || kind > maxBulletinKind || len(signed) > MaxBulletinBytes {
			return false, fmt.Errorf("unknown bulletin kind %d", kind)
		}
	}
	if reader.Err() != nil {
		return false, reader.Err()
	}
	if m.applied == nil {
		m.applied, m.enrollments, m.revoked = map[string]bool{}, map[mesh.NodeID]enrollment{}, map[mesh.NodeID]bool{}
		m.revocations, m.teamChanges = map[mesh.NodeID][]byte{}, map[mesh.NodeID]teamChange{}
	}
	signed = bytes.Clone(signed)
	m.applied[string(signed)], m.bulletins = true, append(m.bulletins, signed)
	_, isTaken := m.findCertificate(certificate.ID)
	switch {
	case IsUnknownBulletin(signed):
	case kind == bulletinVersion:
		// Of two bulletins with one revision, the lower version excludes fewer devices.
		if cmp.Or(cmp.Compare(version.revision, m.version.revision), cmp.Compare(m.version.version, version.version)) > 0 {
			m.version = version
		}
	case kind == bulletinTeamChange:
		// Diverged copies of the authority may sign one revision twice. All nodes then select the same team.
		latest := m.teamChanges[certificate.ID]
		m.teamHistory = append(m.teamHistory, Device{ID: certificate.ID, Team: change.team})
		if cmp.Or(cmp.Compare(change.revision, latest.revision), cmp.Compare(change.team, latest.team)) > 0 {
			m.teamChanges[certificate.ID] = change
		}
	case kind == bulletinRevocation || isTaken:
		// Two certificates for one ID come from diverged copies of the authority. Neither is trusted.
		m.revoked[certificate.ID], m.revocations[certificate.ID] = true, signed
	default:
		m.enrollments[certificate.ID] = enrollment{certificate, signed}
	}
	for _, observe := range m.observers {
		observe()
	}
	return true, nil
}

// ObserveBulletins adds a function that is called after each new bulletin but a key bulletin.
func (m *Membership) ObserveBulletins(observe func()) { m.observers = append(m.observers, observe) }

// FindReplacement returns the enrollment of the member that has the callsign of the device which signed revokes, or nil.
// signed must have been applied.
func (m *Membership) FindReplacement(signed []byte) []byte {
	if !IsRevocation(signed) {
		return nil
	}
	revoked, _ := m.findCertificate(wire.NewReader(signed[1:]).Node())
	var replacement enrollment
	for id, enrolled := range m.enrollments {
		if enrolled.certificate.Callsign == revoked.Callsign && !m.revoked[id] && id > replacement.certificate.ID {
			replacement = enrolled
		}
	}
	return replacement.bulletin
}

// GetMissionVersion returns the version that selects the formats which are not frozen.
func (m *Membership) GetMissionVersion() int { return max(m.version.version, mesh.FirstVersion) }

// ListTeamHistory returns, for each device that has changed teams, every team that it was ever in.
func (m *Membership) ListTeamHistory() map[mesh.NodeID][]string {
	history := map[mesh.NodeID][]string{}
	for _, change := range m.teamHistory {
		if history[change.ID] == nil {
			certificate, isFound := m.roster.Get(change.ID)
			if !isFound {
				certificate = m.enrollments[change.ID].certificate
			}
			history[change.ID] = []string{certificate.Team}
		}
		history[change.ID] = append(history[change.ID], change.Team)
	}
	return history
}

// applyTeamChange returns certificate with its device's present team.
func (m *Membership) applyTeamChange(certificate Certificate) Certificate {
	if change, isChanged := m.teamChanges[certificate.ID]; isChanged {
		certificate.Team = change.team
	}
	return certificate
}

// GetBulletins returns all but the key bulletins in the order of application. They must not be modified.
func (m *Membership) GetBulletins() [][]byte { return m.bulletins }

// GetEnrollment returns the bulletin that certifies id, or nil if there is none.
func (m *Membership) GetEnrollment(id mesh.NodeID) []byte { return m.enrollments[id].bulletin }

// GetRevocation returns the bulletin that excluded id, or nil if there is none.
func (m *Membership) GetRevocation(id mesh.NodeID) []byte { return m.revocations[id] }

// GetRevocationCount returns the number of revoked devices. It never decreases.
func (m *Membership) GetRevocationCount() int { return len(m.revoked) }

// IsRevoked reports whether id has been revoked.
func (m *Membership) IsRevoked(id mesh.NodeID) bool { return m.revoked[id.GetDevice()] }

// GetRoster returns the mission's initial devices.
func (m *Membership) GetRoster() *Roster { return m.roster }

// findCertificate returns the certificate of id, revoked or not.
func (m *Membership) findCertificate(id mesh.NodeID) (Certificate, bool) {
	if id.IsCamera() {
		return m.findCameraCertificate(id)
	}
	if certificate, found := m.roster.Get(id); found {
		return m.applyTeamChange(certificate), true
	}
	enrolled, found := m.enrollments[id]
	return m.applyTeamChange(enrolled.certificate), found
}

// GetCertificate returns the certificate of id unless id is unknown or revoked.
func (m *Membership) GetCertificate(id mesh.NodeID) (Certificate, bool) {
	if m.IsRevoked(id) {
		return Certificate{}, false
	}
	return m.findCertificate(id)
}

// IsMember reports whether id has a certificate that is not revoked.
func (m *Membership) IsMember(id mesh.NodeID) bool {
	_, found := m.GetCertificate(id)
	return found
}

// All iterates over the members: those of the roster, then the later ones, each in ascending ID order.
func (m *Membership) All() iter.Seq[Certificate] {
	return func(yield func(Certificate) bool) {
		for _, certificate := range m.roster.certificates {
			if !m.revoked[certificate.ID] && !yield(m.applyTeamChange(certificate)) {
				return
			}
		}
		for _, id := range slices.Sorted(maps.Keys(m.enrollments)) {
			if !m.revoked[id] && !yield(m.applyTeamChange(m.enrollments[id].certificate)) {
				return
			}
		}
	}
}

// FindCallsign returns the member with callsign, ignoring letter case and spacing. It takes linear time.
func (m *Membership) FindCallsign(callsign string) (Certificate, bool) {
	callsign = FoldDeviceName(callsign)
	for certificate := range m.All() {
		if FoldDeviceName(certificate.Callsign) == callsign {
			return certificate, true
		}
	}
	return Certificate{}, false
}
