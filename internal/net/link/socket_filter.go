package link

import (
	"math/bits"

	"golang.org/x/net/bpf"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// NewHandheldFilter returns a socket filter that drops the beacons which a handheld's layer ignores: those between drones,
// and those of other handhelds. Each would wake it. A packet starts at offset in the filter's input.
func NewHandheldFilter(offset uint32) []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadAbsolute{Off: offset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: packetMeshBeacon, SkipTrue: 4},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: packetAccessBeacon, SkipTrue: 2},
		bpf.LoadAbsolute{Off: offset + 1, Size: 4}, // the sender, in the other byte order
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: bits.ReverseBytes32(^uint32(mesh.MaxDroneID)), SkipTrue: 1},
		bpf.RetConstant{Val: 1 << 16},
		bpf.RetConstant{Val: 0},
	}
}
