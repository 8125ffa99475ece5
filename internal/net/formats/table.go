// Package formats selects the format of each datagram by the mission's version.
//
// Each format of a protocol has a code of its own, which takes the place of the mesh.Protocol on the wire. A datagram
// therefore names its format without a further byte, relays forward any code, and no node can mistake one format for
// another. A node sends the formats of the mission's version, and reads all that it has. See docs/versions.md.
package formats

import (
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// MaxCode is the highest code. The routing layer uses the higher values of that byte.
const MaxCode mesh.Protocol = 0x7f

// Format is one encoding of the datagrams of a protocol that is not frozen.
type Format struct {
	Protocol mesh.Protocol
	// Version is the lowest version of a mission in which nodes send the format.
	Version int
	// Code equals Protocol in mesh.FirstVersion. No release may give it another meaning.
	Code mesh.Protocol
	// Encode converts a payload of the protocol's package to the format, and Decode converts it back. Both are nil for the
	// format that the package itself writes. They must not modify their argument.
	Encode func(payload []byte) []byte
	Decode func(encoded []byte) (payload []byte, isValid bool)
}

// Table holds the formats of one release. It is immutable.
type Table struct {
	newestVersion int
	byProtocol    [mesh.ProtocolCount][]*Format // by descending Version
	byCode        [MaxCode + 1]*Format
}

// Release is the table of this program. A release that changes a format adds it here, and keeps the earlier one.
var Release = NewTable(mesh.FirstVersion, ListFirstFormats())

// ListFirstFormats returns the formats of mesh.FirstVersion.
func ListFirstFormats() (first []Format) {
	for protocol := range mesh.ProtocolCount {
		if !protocol.IsFrozen() {
			first = append(first, Format{Protocol: protocol, Version: mesh.FirstVersion, Code: protocol})
		}
	}
	return first
}

// NewTable returns the table of a program that supports the versions up to newestVersion. It panics if a format belongs to a
// frozen protocol or to a later version, or if its code is taken.
func NewTable(newestVersion int, formats []Format) *Table {
	t := &Table{newestVersion: newestVersion}
	for _, format := range formats {
		switch {
		case format.Protocol >= mesh.ProtocolCount || format.Protocol.IsFrozen():
			panic(fmt.Sprintf("formats: protocol %d is frozen or unknown", format.Protocol))
		case format.Version < mesh.FirstVersion || format.Version > newestVersion:
			panic(fmt.Sprintf("formats: version %d of code %d is not within %d to %d", format.Version, format.Code, mesh.FirstVersion, newestVersion))
		case format.Code > MaxCode || t.byCode[format.Code] != nil || format.Code < mesh.ProtocolCount && format.Code != format.Protocol:
			panic(fmt.Sprintf("formats: code %d of protocol %d is taken or exceeds %d", format.Code, format.Protocol, MaxCode))
		}
		t.byCode[format.Code], t.byProtocol[format.Protocol] = &format, append(t.byProtocol[format.Protocol], &format)
		slices.SortFunc(t.byProtocol[format.Protocol], func(a, b *Format) int { return b.Version - a.Version })
	}
	return t
}

// GetVersions returns the versions of a node with t in a mission of missionVersion.
func (t *Table) GetVersions(missionVersion int) mesh.Versions {
	return mesh.Versions{Mission: missionVersion, Oldest: mesh.FirstVersion, Newest: t.newestVersion}
}

// EncodeDatagram returns the code and the bytes of payload in the latest format that missionVersion allows.
func (t *Table) EncodeDatagram(missionVersion int, protocol mesh.Protocol, payload []byte) (code mesh.Protocol, encoded []byte) {
	for _, format := range t.byProtocol[protocol] {
		if format.Version > missionVersion {
			continue
		}
		if format.Encode != nil {
			payload = format.Encode(payload)
		}
		return format.Code, payload
	}
	return protocol, payload
}

// DecodeDatagram is the inverse of EncodeDatagram for any version of t, so a node understands those that have
// learned of a change of the mission's version earlier or later. isReadable is false for any other code.
func (t *Table) DecodeDatagram(code mesh.Protocol, encoded []byte) (protocol mesh.Protocol, payload []byte, isReadable bool) {
	if code > MaxCode || t.byCode[code] == nil {
		return code, encoded, code.IsFrozen()
	}
	format := t.byCode[code]
	if format.Decode == nil {
		return format.Protocol, encoded, true
	}
	payload, isReadable = format.Decode(encoded)
	return format.Protocol, payload, isReadable
}
