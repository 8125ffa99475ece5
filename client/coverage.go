package client

import "time"

// ContentTypeCoverage is the content type of a Coverage. Only a handheld itself can send it.
const ContentTypeCoverage = ContentTypeInternalPrefix + "coverage+json"

// Coverage tells the command posts which ground was searched for people.
type Coverage struct {
	Scans []CoveredScan `json:"scans"`
}

// CoveredScan is one scanned frame, with or without people.
type CoveredScan struct {
	JobID          string     `json:"job_id"`
	ImageName      string     `json:"image_name,omitempty"`
	CapturedAt     time.Time  `json:"captured_at,omitzero"`
	Footprint      []Position `json:"footprint"` // the corners of a polygon on the ground
	DetectionCount int        `json:"detection_count,omitempty"`
}
