// Package wire encodes and decodes the fields of datagrams and stored records.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/vuhara/swarmnet/internal/base/geo"
	"github.com/vuhara/swarmnet/internal/base/mesh"
)

// ErrMalformed reports a truncated or out-of-range field.
var ErrMalformed = errors.New("malformed encoding")

// Buffer is an encoding under construction. Each method appends one field, like the append built-in.
type Buffer []byte

// Byte appends one byte.
func (b Buffer) Byte(value byte) Buffer { return append(b, value) }

// Bool appends one byte, 0 or 1.
func (b Buffer) Bool(value bool) Buffer {
	if value {
		return append(b, 1)
	}
	return append(b, 0)
}

// Uint appends an unsigned varint.
func (b Buffer) Uint(value uint64) Buffer { return binary.AppendUvarint(b, value) }

// Int appends a signed varint.
func (b Buffer) Int(value int64) Buffer { return binary.AppendVarint(b, value) }

// Size appends a non-negative int as an unsigned varint.
func (b Buffer) Size(value int) Buffer { return b.Uint(uint64(value)) }

// Fixed64 appends eight little-endian bytes.
func (b Buffer) Fixed64(value uint64) Buffer { return binary.LittleEndian.AppendUint64(b, value) }

// Duration appends a signed count of microseconds.
func (b Buffer) Duration(value time.Duration) Buffer { return b.Int(value.Microseconds()) }

// Bytes appends a length and the bytes.
func (b Buffer) Bytes(value []byte) Buffer { return append(b.Size(len(value)), value...) }

// Text appends a length and the string's bytes.
func (b Buffer) Text(value string) Buffer { return append(b.Size(len(value)), value...) }

// Node appends a node ID.
func (b Buffer) Node(id mesh.NodeID) Buffer { return b.Uint(uint64(id)) }

// Peer appends a node ID and an incarnation.
func (b Buffer) Peer(peer mesh.Peer) Buffer { return b.Node(peer.ID).Fixed64(uint64(peer.Incarnation)) }

// Run appends a counter and a nonce.
func (b Buffer) Run(run mesh.Run) Buffer { return b.Uint(run.Counter).Fixed64(run.Nonce) }

// Point appends both coordinates as signed multiples of unit. Each must be within ±2^31 units.
func (b Buffer) Point(point geo.Point, unit float64) Buffer {
	return b.Int(int64(int32(math.Round(point.X / unit)))).Int(int64(int32(math.Round(point.Y / unit))))
}

// Reader decodes the fields that Buffer encodes. After the first error every field is zero, so a
// caller reads all fields and checks Err once. Returned slices alias the input.
type Reader struct {
	data []byte
	err  error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// Err returns ErrMalformed if any field was invalid.
func (r *Reader) Err() error { return r.err }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.err = nil, ErrMalformed }

// More reports whether unread bytes remain.
func (r *Reader) More() bool { return len(r.data) > 0 }

// GetRemainingBytes returns the number of unread bytes.
func (r *Reader) GetRemainingBytes() int { return len(r.data) }

// Raw reads length bytes that have no length prefix.
func (r *Reader) Raw(length int) []byte {
	if length > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}

// Rest reads all remaining bytes.
func (r *Reader) Rest() []byte { return r.Raw(len(r.data)) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	value := r.Raw(1)
	if len(value) == 1 {
		return value[0]
	}
	return 0
}

// Bool reads one byte as a boolean.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint reads an unsigned varint.
func (r *Reader) Uint() uint64 {
	value, length := binary.Uvarint(r.data)
	r.skipVarint(length)
	return value
}

// Int reads a signed varint.
func (r *Reader) Int() int64 {
	value, length := binary.Varint(r.data)
	r.skipVarint(length)
	return value
}

func (r *Reader) skipVarint(length int) {
	if length <= 0 {
		r.Fail()
		return
	}
	r.data = r.data[length:]
}

// Size reads an unsigned varint of at most math.MaxInt32.
func (r *Reader) Size() int { return r.Count(math.MaxInt32) }

// Count reads an unsigned varint of at most limit.
func (r *Reader) Count(limit int) int {
	value := r.Uint()
	if value > uint64(limit) {
		r.Fail()
		return 0
	}
	return int(value)
}

// Fixed64 reads eight little-endian bytes.
func (r *Reader) Fixed64() uint64 {
	value := r.Raw(8)
	if len(value) == 8 {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// Duration reads a count of microseconds.
func (r *Reader) Duration() time.Duration { return time.Duration(r.Int()) * time.Microsecond }

// Bytes reads a length and that many bytes.
func (r *Reader) Bytes() []byte { return r.Raw(r.Size()) }

// Text reads a length and that many bytes as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Node reads a node ID.
func (r *Reader) Node() mesh.NodeID { return mesh.NodeID(r.Size()) }

// Peer reads a node ID and an incarnation.
func (r *Reader) Peer() mesh.Peer {
	return mesh.Peer{ID: r.Node(), Incarnation: mesh.Incarnation(r.Fixed64())}
}

// Run reads a counter and a nonce.
func (r *Reader) Run() mesh.Run { return mesh.Run{Counter: r.Uint(), Nonce: r.Fixed64()} }

// Point reads two coordinates that are multiples of unit.
func (r *Reader) Point(unit float64) geo.Point {
	x, y := r.Int(), r.Int()
	if min(x, y) < math.MinInt32 || max(x, y) > math.MaxInt32 || r.err != nil {
		r.Fail()
		return geo.Point{}
	}
	return geo.Point{X: float64(x), Y: float64(y)}.Scale(unit)
}
