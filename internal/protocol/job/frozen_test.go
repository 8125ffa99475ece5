package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/testbed/frozen"
)

// The load travels in beacons, which have no code for its format.
func TestFrozenLoad(t *testing.T) {
	advertised := load{
		coreCount: 3, uploadCount: 2, uploadPressure: 1.5, stretch: 2, shedShare: 0.25, utilization: 0.5, freeBytes: 1 << 20, kindsDigest: 0x0102030405060708,
		mesh: radioLoad{utilization: 0.75}, access: radioLoad{utilization: 0.125}, throttle: maxThrottle / 2.0,
	}
	for index, duration := range advertised.getDurations() {
		*duration = time.Duration(index+1) * 10 * time.Millisecond
	}
	decoded, isValid := decodeLoad(frozen.CheckBytes(t, "load", advertised.encode()))
	require.True(t, isValid, frozen.Advice)
	require.Equal(t, []any{3, 1 << 20, advertised.kindsDigest}, []any{decoded.coreCount, decoded.freeBytes, decoded.kindsDigest}, frozen.Advice)
}
