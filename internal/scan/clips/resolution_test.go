package clips

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestStoredVideoOfAnUnknownResolutionIsNotCleared(t *testing.T) {
	for resolutionM, expected := range map[float64][]any{0: {client.FindingNotScanned, "inconclusive"}, 0.1: {client.FindingNobody, "nobody_found"}} {
		stored := client.Video{Finding: client.FindingNobody, Result: &client.Scan{Verdict: "nobody_found", ResolutionM: resolutionM}}
		shown := (&Library{}).applyCorrections(record{Video: stored})
		require.Equal(t, expected, []any{shown.Finding, shown.Result.Verdict})
	}
}
