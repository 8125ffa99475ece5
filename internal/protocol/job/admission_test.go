package job

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/internal/base/mesh"
)

func TestRuleAdmitsServiceTimeButNotTheSameWait(t *testing.T) {
	const delay = 2500 * time.Millisecond
	s := specification{remaining: 3 * time.Second}
	require.Negative(t, s.getPlacementExcess(delays{service: delay}))
	for _, waiting := range []delays{{radio: delay}, {disk: delay}, {execution: delay}, {lag: delay}} {
		require.Positive(t, s.getPlacementExcess(waiting), waiting)
	}
}

func TestOnlySustainedLagWithUploadsRefusesAJob(t *testing.T) {
	isRefused := func(lag time.Duration, tickCount int, uploadPressure float64) bool {
		s := newTestSwarm(t, 2)
		s.handheld.Environment.Processor = &mesh.ProcessorLoad{}
		for range tickCount {
			s.handheld.Environment.Processor.RecordTick(lag, lag)
		}
		standard := specification{sizeBytes: standardInputBytes, remaining: 3 * time.Second}
		drone := candidate{accessLink: accessLink{bytesPerSecond: 2e6}, load: load{uploadPressure: uploadPressure}}
		return standard.getPlacementExcess(s.requester.predictDelays(&standard, &drone, 0, 1)) > 0
	}
	require.True(t, isRefused(100*time.Millisecond, 20, 4))
	require.False(t, isRefused(100*time.Millisecond, 20, 0), "no refusal could reduce this lag")
	require.False(t, isRefused(time.Second, 3, 100), "a few stalls are no overload")
}
