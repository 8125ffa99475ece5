package clips

import (
	"fmt"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
)

// applyCorrections returns the video of stored with the finding that the corrections of its frames' jobs give it. A correction
// never removes a finding, and a frame in doubt keeps the video from being cleared.
func (l *Library) applyCorrections(stored record) client.Video {
	corrected := stored.Video
	if corrected.Result == nil || corrected.Finding == client.FindingPeople || corrected.Finding == client.FindingHotSpots {
		return corrected
	}
	var detectedJobIDs []string
	doubtedCount := 0
	for _, id := range stored.FrameJobIDs {
		switch finding := l.handheld.Jobs.GetCorrectedFinding(id); finding {
		case client.FindingPeople, client.FindingHotSpots:
			corrected.Finding, detectedJobIDs = finding, append(detectedJobIDs, id)
		case client.FindingNotScanned:
			doubtedCount++
		}
	}
	result := *corrected.Result
	switch {
	case len(detectedJobIDs) > 0:
		corrected.Summary = fmt.Sprintf("corrected: %d of its frames have detections, such as that of job %s", len(detectedJobIDs), detectedJobIDs[0])
	case doubtedCount > 0:
		corrected.Finding = client.FindingNotScanned
		corrected.Summary = fmt.Sprintf("not cleared: the scans of %d of its frames are in doubt; upload it again", doubtedCount)
	case corrected.Finding == client.FindingNobody && result.ResolutionM == 0: // an earlier release has stored it
		corrected.Finding, corrected.Summary = client.FindingNotScanned, executor.UnknownResolutionText
	default:
		return corrected
	}
	result.Verdict, result.Warnings = string(executor.VerdictInconclusive), append(executor.OmitUnknownResolution(result.Warnings), corrected.Summary)
	corrected.Result = &result
	return corrected
}
