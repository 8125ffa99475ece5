// Package mesh defines the types and interfaces that all protocol layers share.
//
// Protocol packages are single-threaded state machines. They perform no I/O, start no goroutine,
// read time and randomness only from their Environment, and never let the iteration order of a Go
// map affect their behavior, so that a simulation is repeatable from its seed.
package mesh

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// NodeID identifies a device within a mission. Zero is no device.
type NodeID uint32

// MaxDroneID is the highest drone ID. All higher IDs belong to handhelds.
const MaxDroneID NodeID = 1<<14 - 1

// cameraBaseID plus the ID of a drone is that of its camera, a handheld that runs in the drone's process.
const cameraBaseID NodeID = 3 << 29

const cameraSuffix = "cam"

// GetCamera returns the ID of the camera of the drone id.
func (id NodeID) GetCamera() NodeID { return cameraBaseID + id }

// IsCamera reports whether id belongs to a drone's camera. IsHandheld holds for it too.
func (id NodeID) IsCamera() bool { return id > cameraBaseID && id <= MaxDroneID.GetCamera() }

// GetDevice returns the drone of a camera, and otherwise id itself.
func (id NodeID) GetDevice() NodeID {
	if id.IsCamera() {
		return id - cameraBaseID
	}
	return id
}

// DroneID returns the ID of the drone with the zero-based index.
func DroneID(index int) NodeID { return NodeID(index + 1) }

// HandheldID returns the ID of the handheld with the zero-based index.
func HandheldID(index int) NodeID { return MaxDroneID + 1 + NodeID(index) }

// IsDrone reports whether id belongs to a drone.
func (id NodeID) IsDrone() bool { return id != 0 && id <= MaxDroneID }

// IsHandheld reports whether id belongs to a handheld.
func (id NodeID) IsHandheld() bool { return id > MaxDroneID }

// Index is the inverse of DroneID and HandheldID.
func (id NodeID) Index() int {
	if id.IsHandheld() {
		return int(id - MaxDroneID - 1)
	}
	return int(id) - 1
}

// String returns "d" or "h" followed by the index, a form such as "d7cam" for a camera, or "" for the zero ID.
func (id NodeID) String() string { return string(id.appendText(make([]byte, 0, 16))) }

func (id NodeID) appendText(text []byte) []byte {
	switch {
	case id.IsDrone():
		return strconv.AppendInt(append(text, 'd'), int64(id.Index()), 10)
	case id.IsCamera():
		return append(strconv.AppendInt(append(text, 'd'), int64(id.GetDevice().Index()), 10), cameraSuffix...)
	case id.IsHandheld():
		return strconv.AppendInt(append(text, 'h'), int64(id.Index()), 10)
	}
	return text
}

// ParseNodeID is the inverse of String for a non-zero ID. It ignores letter case.
func ParseNodeID(text string) (NodeID, error) {
	device, isCamera := strings.CutSuffix(strings.ToLower(text), cameraSuffix)
	if len(device) > 1 {
		index, err := strconv.ParseUint(device[1:], 10, 30)
		switch prefix := device[:1]; {
		case err != nil:
		case prefix == "d" && index < uint64(MaxDroneID) && isCamera:
			return DroneID(int(index)).GetCamera(), nil
		case prefix == "h" && !isCamera:
			return HandheldID(int(index)), nil
		case prefix == "d" && index < uint64(MaxDroneID):
			return DroneID(int(index)), nil
		}
	}
	return 0, fmt.Errorf("invalid node ID %q: expected d or h followed by an index, such as d7 or h120", text)
}

// MarshalText implements encoding.TextMarshaler.
func (id NodeID) MarshalText() ([]byte, error) { return id.appendText(make([]byte, 0, 8)), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text is the zero ID.
func (id *NodeID) UnmarshalText(text []byte) (err error) {
	*id = 0
	if len(text) > 0 {
		*id, err = ParseNodeID(string(text))
	}
	return err
}

// Incarnation is a non-zero random number that a node draws at each start. Incarnations are unordered.
type Incarnation uint64

// Peer is one incarnation of a node.
type Peer struct {
	ID          NodeID
	Incarnation Incarnation
}

// FormatItemID returns the text form of the ID of a job or a message, such as "j-h12-9f86d081884c7d65-3".
func FormatItemID(prefix string, origin Peer, sequence uint64) string {
	var incarnation [8]byte
	binary.BigEndian.PutUint64(incarnation[:], uint64(origin.Incarnation))
	text := append(append(make([]byte, 0, 64), prefix...), '-')
	text = hex.AppendEncode(append(origin.ID.appendText(text), '-'), incarnation[:])
	return string(strconv.AppendUint(append(text, '-'), sequence, 10))
}

// ParseItemID is the inverse of FormatItemID. It returns zero values for an invalid text.
func ParseItemID(prefix, text string) (origin Peer, sequence uint64, isValid bool) {
	fields := strings.Split(text, "-")
	if len(fields) != 4 || fields[0] != prefix {
		return Peer{}, 0, false
	}
	id, idErr := ParseNodeID(fields[1])
	incarnation, incarnationErr := strconv.ParseUint(fields[2], 16, 64)
	sequence, sequenceErr := strconv.ParseUint(fields[3], 10, 64)
	if idErr != nil || incarnationErr != nil || sequenceErr != nil {
		return Peer{}, 0, false
	}
	return Peer{id, Incarnation(incarnation)}, sequence, true
}
