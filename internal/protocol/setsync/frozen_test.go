package setsync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

func TestFrozenPackets(t *testing.T) {
	items := []Item{{300, "b"}, {301, "c"}}
	set := NewMemorySet()
	for _, item := range items {
		set.Add(item)
	}
	summary := segment{interval: interval{Item{}, Item{200, "a"}}}
	summary.itemCount = len(items)
	summary.fingerprint, _ = set.ComputeFingerprint()
	segments := []segment{summary, {interval: interval{Item{250, ""}, infinity}, isList: true, items: items}}
	writer := newSegmentWriter("scope")
	for _, part := range segments {
		writer.add(part)
	}
	for name, expected := range map[string]packet{
		"request":  {kind: kindRequest, nonce: 300, scope: "scope", segments: segments},
		"response": {kind: kindResponse, nonce: 300, scope: "scope", horizon: 100, end: Item{400, "z"}, segments: segments},
	} {
		decoded, err := decodePacket(frozen.CheckBytes(t, name, expected.encode(writer.buffer)))
		require.NoError(t, err, frozen.Advice)
		require.Equal(t, expected, decoded, frozen.Advice)
	}
}
