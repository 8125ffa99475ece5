// Package frozen compares the formats that may never change with their recordings in a package's testdata/frozen.txt.
// See docs/versions.md.
package frozen

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/identity"
)

const (
	recordingPath = "testdata/frozen.txt"
	// RecordVariable, if it is set, makes a test add the recordings that are missing. It never replaces one.
	RecordVariable = "SWARMNET_RECORD_FROZEN"
	// Advice follows each failure.
	Advice = "this format is frozen: devices of earlier releases could no longer exchange maydays with this one (docs/versions.md)"
)

// The nodes of the recordings.
var (
	Drone    = mesh.Peer{ID: mesh.DroneID(1), Incarnation: 0x1112131415161718}
	Handheld = mesh.Peer{ID: mesh.HandheldID(0), Incarnation: 0x2122232425262728}
)

// GenerateMission returns the mission of the recordings, which has three drones and three handhelds.
func GenerateMission(t *testing.T) *identity.Mission {
	mission, err := identity.GenerateMission(48, identity.ListDevices(3, 3))
	require.NoError(t, err)
	return mission
}

// NewKeyring returns the keyring of id in that mission.
func NewKeyring(t *testing.T, id mesh.NodeID) *identity.Keyring {
	keyring, err := GenerateMission(t).NewKeyring(id)
	require.NoError(t, err)
	return keyring
}

// ConstantSource is an io.Reader and a rand.Source that repeats one byte, so that a recording does not depend on the order of draws.
type ConstantSource byte

func (s ConstantSource) Read(buffer []byte) (int, error) {
	for index := range buffer {
		buffer[index] = byte(s)
	}
	return len(buffer), nil
}

// Uint64 implements rand.Source.
func (s ConstantSource) Uint64() uint64 { return uint64(s) * 0x0101010101010101 }

// LoadBytes returns the recording name. record produces it if it is missing and RecordVariable is set.
func LoadBytes(t *testing.T, name string, record func() []byte) []byte {
	t.Helper()
	text, err := os.ReadFile(recordingPath)
	if !errors.Is(err, fs.ErrNotExist) {
		require.NoError(t, err)
	}
	for line := range strings.Lines(string(text)) {
		if digits, isFound := strings.CutPrefix(line, name+": "); isFound {
			recorded, err := hex.DecodeString(strings.TrimSpace(digits))
			require.NoError(t, err, name)
			return recorded
		}
	}
	require.NotEmpty(t, os.Getenv(RecordVariable), "%s lacks %q, which %s=1 adds", recordingPath, name, RecordVariable)
	recorded := record()
	require.NoError(t, os.MkdirAll(filepath.Dir(recordingPath), 0o755))
	require.NoError(t, os.WriteFile(recordingPath, fmt.Appendf(text, "%s: %x\n", name, recorded), 0o644))
	return recorded
}

// CheckBytes requires that encoded equals the recording name, and returns that.
func CheckBytes(t *testing.T, name string, encoded []byte) []byte {
	t.Helper()
	recorded := LoadBytes(t, name, func() []byte { return encoded })
	assert.Equal(t, hex.EncodeToString(recorded), hex.EncodeToString(encoded), "%s: %s", name, Advice)
	return recorded
}

// CheckCodec requires that encode turns value into the recording name, and that decode turns the recording into value.
func CheckCodec[T any](t *testing.T, name string, value T, encode func(T) wire.Buffer, decode func(*wire.Reader) T) {
	t.Helper()
	reader := wire.NewReader(CheckBytes(t, name, encode(value)))
	assert.Equal(t, value, decode(reader), "%s: %s", name, Advice)
	assert.True(t, reader.Err() == nil && !reader.More(), "%s is not read to its end: %s", name, Advice)
}
