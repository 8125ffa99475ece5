package api

import (
	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
)

var correctionStates = map[job.CorrectionState]client.CorrectionState{
	job.Doubted: client.CorrectionDoubted, job.Recovered: client.CorrectionRecovered,
	job.Disputed: client.CorrectionDisputed, job.Corrected: client.CorrectionCorrected,
}

func convertCorrection(source *service.Correction) *client.Correction {
	converted := &client.Correction{State: correctionStates[source.State], Drone: source.Drone.String()}
	if isJSON(source.Output) {
		converted.Result = source.Output
	}
	return converted
}

func explainCorrection(correction *client.Correction) string {
	switch correction.State {
	case client.CorrectionCorrected:
		return "The first result was wrong, and two drones agree on this one."
	case client.CorrectionRecovered:
		return "Drone " + correction.Drone + " still had a result for this image, which no other drone has verified."
	case client.CorrectionDisputed:
		return "Two drones disagree about this image. Submit it again."
	}
	return "Drone " + correction.Drone + " scanned this image and has since proved faulty. Submit it again."
}
