package console

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuhara/swarmnet/client"
)

func TestImagesOfOnePassRaiseNoProbabilityOnASecondHandheld(t *testing.T) {
	type scan struct{ sender, imageIndex int }
	for _, scans := range [][]scan{{{1, 0}, {1, 1}, {2, 0}, {2, 1}}, {{2, 1}, {1, 0}, {1, 1}}, {{1, 0}, {2, 1}, {1, 1}}} {
		p := newCommandPost(t, false)
		for _, scanned := range scans {
			report := newFinding(fmt.Sprint(scanned), "", 0, 0.7)
			report.ImageDigest, report.CapturedAt = fmt.Sprint(scanned.imageIndex), testTime.Add(time.Duration(scanned.imageIndex)*2*time.Second)
			p.receiveMessage(scanned.sender, client.ContentTypeSurvivor, report)
		}
		require.InDelta(t, 0.7, p.listIncidents("")[0].Probability, 0.001, scans)
	}
}
