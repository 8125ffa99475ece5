package client

import "time"

// VideoState says whether the handheld still works on a video.
type VideoState string

// The video states.
const (
	VideoScanning VideoState = "scanning"
	VideoFinished VideoState = "finished"
)

// Video is a snapshot of an uploaded video, of which the handheld submits each selected frame as a job.
type Video struct {
	ID          string     `json:"id"`
	State       VideoState `json:"state"`
	Kind        string     `json:"kind"`
	Name        string     `json:"name"`
	Batch       string     `json:"batch"`                  // the label of the frames' jobs
	SubmittedBy string     `json:"submitted_by,omitempty"` // the callsign of the phone that uploaded it
	SubmittedAt time.Time  `json:"submitted_at"`
	Urgent      bool       `json:"urgent"`

	DurationS float64 `json:"duration_s"` // 0 while it is unknown
	ProgressS float64 `json:"progress_s"` // the offset of the latest frame that has an outcome

	// The remaining fields are set once the video is finished.
	Finding Finding `json:"finding,omitempty"`
	Summary string  `json:"summary,omitempty"` // the finding in English
	// Result has one detection for each person. It is nil if no frame could be read.
	Result *Scan      `json:"result,omitempty"`
	Gaps   []VideoGap `json:"gaps,omitempty"`
	Error  string     `json:"error,omitempty"` // why a part, or all, of the video was not scanned
}

// VideoGap is a part of a video that was not scanned, in seconds from its start.
type VideoGap struct {
	StartS float64 `json:"start_s"`
	EndS   float64 `json:"end_s"`
	Reason string  `json:"reason"`
}

// Track describes the sightings of one person in a video. Its times are seconds from the video's start.
type Track struct {
	FirstS        float64 `json:"first_s"`
	LastS         float64 `json:"last_s"`
	SightingCount int     `json:"sighting_count"`
	// BestS, Camera and JobID are those of the most confident sighting.
	BestS  float64   `json:"best_s"`
	Camera *Position `json:"camera,omitempty"`
	JobID  string    `json:"job_id,omitempty"`
}

// VideoList is the body of a video listing.
type VideoList struct {
	Videos []Video `json:"videos"`
}
