package client

import "encoding/json"

// CorrectionState says how much is known against a job's result.
type CorrectionState string

// The states of a Correction.
const (
	CorrectionDoubted   CorrectionState = "doubted"   // one of the drones that computed the result has since proved faulty
	CorrectionRecovered CorrectionState = "recovered" // the job ended as JobUnknown, and a drone still had an unverified result
	CorrectionDisputed  CorrectionState = "disputed"  // another drone computed another result, and no third scan has decided
	CorrectionCorrected CorrectionState = "corrected" // two drones agree on another result
)

// Correction is a later notice about the result of a job. Job.Result never changes.
type Correction struct {
	State CorrectionState `json:"state"`
	Drone string          `json:"drone"` // that sent the notice; the faulty one if the result is doubted
	// Result is the one to go by, if there is any: a corrected one, or a disputed one with more detections.
	Result json.RawMessage `json:"result,omitempty"`
}

// IsInDoubt reports whether the job has succeeded, but a doubt or a dispute has left its image unscanned. JobRequest.RetryOf accepts it.
func (j Job) IsInDoubt() bool {
	return j.State == JobSucceeded && j.Correction != nil && j.Correction.State != CorrectionCorrected && j.Finding == FindingNotScanned
}

// GetBestResult returns the result of the job's correction, or else the committed one.
func (j Job) GetBestResult() json.RawMessage {
	if j.Correction != nil && j.Correction.Result != nil {
		return j.Correction.Result
	}
	return j.Result
}
