// Package laterformats stands for a later release in tests: its version 2 changes every format that is not frozen.
// The build tag laterformats puts it into the swarmnet command.
package laterformats

import (
	"slices"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/net/formats"
)

// Version is the newest version of Table.
const Version = mesh.FirstVersion + 1

// firstCode plus a protocol is the code of its format in Version.
const firstCode = 0x40

// Table has the formats of mesh.FirstVersion and of Version.
var Table = newTable()

func newTable() *formats.Table {
	all := formats.ListFirstFormats()
	for _, first := range formats.ListFirstFormats() {
		all = append(all, formats.Format{
			Protocol: first.Protocol, Version: Version, Code: firstCode + first.Protocol, Encode: invertPayload,
			Decode: func(encoded []byte) ([]byte, bool) { return invertPayload(encoded), true },
		})
	}
	return formats.NewTable(Version, all)
}

// invertPayload reverses the order of the bytes and complements them, so that no field keeps its offset or its value.
func invertPayload(payload []byte) []byte {
	inverted := slices.Clone(payload)
	slices.Reverse(inverted)
	for index := range inverted {
		inverted[index] ^= 0xff
	}
	return inverted
}
