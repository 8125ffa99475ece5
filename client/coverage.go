package client

import "time"

// ContentTypeCoverage is the content type of a Coverage. Only a handheld itself can send it.
const ContentTypeCoverage = ContentTypeInternalPrefix + "coverage+json"

// Coverage tells the command posts which ground was searched for people.
type Coverage struct {
	Scans []CoveredScan `json:"scans"`
	// WithdrawnJobIDs names jobs of the sender whose scans no longer count, whether those arrive earlier or later.
	WithdrawnJobIDs []string `json:"withdrawn_job_ids,omitempty"`
}

// GroundQuality says how well a scan could see a person on some ground. It is empty in the records of earlier releases.
type GroundQuality string

// The ground qualities. Only GroundGood and GroundWeak count as searched.
const (
	GroundGood         GroundQuality = "good"
	GroundWeak         GroundQuality = "weak"         // near the detector's limit, or possibly outside the view
	GroundInconclusive GroundQuality = "inconclusive" // in view, but the scan could not find a person there
)

// CoveredScan is one Footprint of a scanned frame, with or without people. Where several overlap, the best Quality holds.
type CoveredScan struct {
	JobID          string        `json:"job_id"`
	ImageName      string        `json:"image_name,omitempty"`
	CapturedAt     time.Time     `json:"captured_at,omitzero"`
	Footprint      []Position    `json:"footprint"` // the corners of a polygon on the ground
	Quality        GroundQuality `json:"quality,omitempty"`
	DetectionCount int           `json:"detection_count,omitempty"`
}
