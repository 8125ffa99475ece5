package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// JobState is a job's position in pending → refused, or pending → accepted → succeeded | failed.
type JobState string

// The job states.
const (
	JobPending   JobState = "pending"   // recorded on the handheld only
	JobAccepted  JobState = "accepted"  // the input is stored on two drones
	JobSucceeded JobState = "succeeded" // the result is committed
	JobFailed    JobState = "failed"    // there will be no result
	JobRefused   JobState = "refused"   // the swarm did not accept the job
	JobUnknown   JobState = "unknown"   // the handheld's disk lost the input or the outcome, and no drone in reach has it
)

// IsFinal reports whether the state is a committed outcome, which never changes.
func (s JobState) IsFinal() bool {
	return s == JobSucceeded || s == JobFailed || s == JobRefused || s == JobUnknown
}

// ScanTarget selects the computer that scans an image.
type ScanTarget string

// The scan targets.
const (
	ScanOnSwarm    ScanTarget = "swarm"    // the default
	ScanOnHandheld ScanTarget = "handheld" // the job is recorded only once it has its outcome
	ScanOnAny      ScanTarget = "any"      // whichever first has room
)

// JobRequest describes a job. Zero values select the handheld's defaults.
type JobRequest struct {
	Input []byte
	Kind  string
	Name  string // a label, such as the file name, for listings and the survivor report
	Batch string // a label that groups jobs in listings and summaries
	// Source identifies the content in place of the digest of Input. Reports with one Source are one sighting.
	Source string
	// RetryOf names a job that ended without a result, or for which Job.IsInDoubt holds. The new job inherits its kind, name and batch, and
	// without Input also its input, if the handheld still has that. A job is retried at most once.
	RetryOf   string
	Deadline  time.Duration
	AllowLate bool // wait out overload and lost coverage instead of being refused
	Urgent    bool
	ScanOn    ScanTarget
	// NoReport suppresses the survivor report that a scan with detections sends to the team and the command post.
	NoReport       bool
	IdempotencyKey string // generated if empty
}

// Job is a snapshot of a job in the handheld's ledger.
type Job struct {
	ID          string    `json:"id"`
	State       JobState  `json:"state"`
	Explanation string    `json:"explanation"` // the state, and the placement or refusal, in English
	Kind        string    `json:"kind"`
	Name        string    `json:"name,omitempty"`
	Batch       string    `json:"batch,omitempty"`
	Source      string    `json:"source,omitempty"`
	SubmittedBy string    `json:"submitted_by,omitempty"` // the callsign of the phone that submitted it
	InputSHA256 string    `json:"input_sha256,omitempty"`
	RetryOf     string    `json:"retry_of,omitempty"`
	RetriedAs   string    `json:"retried_as,omitempty"` // the job that supersedes this one
	SizeBytes   int       `json:"size_bytes"`
	DeadlineMS  int64     `json:"deadline_ms"`
	AllowLate   bool      `json:"allow_late"`
	Urgent      bool      `json:"urgent"`
	SubmittedAt time.Time `json:"submitted_at"`
	Late        bool      `json:"late"`            // the deadline passed before the outcome
	IsLocal     bool      `json:"local,omitempty"` // the handheld has scanned the image itself
	// IsRecovering is set after a restart while the handheld asks the drones whether the job has an outcome already.
	IsRecovering bool `json:"recovering,omitempty"`
	// IsOverdue is set if the deadline has passed, and the outcome waits for the drones or for the disk of the handheld.
	IsOverdue bool `json:"overdue,omitempty"`

	Drones []string `json:"drones,omitempty"` // the two drones that stored the input
	// CopyCount is the most drones that have held the job at once: 0, 2 once it is accepted, or 3 once it has waited.
	CopyCount     int        `json:"copies"`
	Placement     *Placement `json:"placement,omitempty"`
	Attempts      int        `json:"attempts"`
	FencedResults int        `json:"fenced_results"`
	Timing        Timing     `json:"timing"`

	// A succeeded job has Result if its output is JSON, and Output otherwise.
	Result  json.RawMessage `json:"result,omitempty"`
	Output  []byte          `json:"output,omitempty"`
	Finding Finding         `json:"finding,omitempty"` // set if the result is a scan
	// Correction is nil unless the drones have since found the result wrong or doubtful, or still had one for an unknown job.
	// Finding and GetScan then follow it.
	Correction        *Correction `json:"correction,omitempty"`
	IsReportWithdrawn bool        `json:"report_withdrawn,omitempty"`
	// ReportMessageID names the message that carries the job's survivor report, once it is in the outbox.
	ReportMessageID string `json:"report_message_id,omitempty"`
	// Report is nil unless the job's outcome warrants a survivor report.
	Report *ReportStatus `json:"report,omitempty"`

	Reason       string `json:"reason,omitempty"` // machine-readable cause of a refusal or a failure
	Detail       string `json:"detail,omitempty"`
	RetryAfterMS int64  `json:"retry_after_ms,omitempty"`
}

// Placement says where a job was sent and what was predicted for it.
type Placement struct {
	Ingress           string  `json:"ingress"`
	Holder            string  `json:"holder"`
	Standby           string  `json:"standby"`
	PredictedFinishMS int64   `json:"predicted_finish_ms"`
	PathSurvival      float64 `json:"path_survival"`
}

// Timing holds milliseconds from submission to each stage that was reached, and the holder's own
// measurements of its queue wait and execution time.
type Timing struct {
	PlacedMS         int64 `json:"placed_ms,omitempty"`
	UploadedMS       int64 `json:"uploaded_ms,omitempty"`
	AcceptedMS       int64 `json:"accepted_ms,omitempty"`
	ResultReceivedMS int64 `json:"result_received_ms,omitempty"`
	CommittedMS      int64 `json:"committed_ms,omitempty"`
	QueuedMS         int64 `json:"queued_ms,omitempty"`
	ExecutedMS       int64 `json:"executed_ms,omitempty"`
}

// Scan is the result of the built-in job kinds "person" and "hotspot".
type Scan struct {
	// Verdict is the detector's conclusion, such as "people_found" or "not_thermal". Job.Finding groups its values.
	Verdict    string      `json:"verdict,omitempty"`
	FrameCount int         `json:"frame_count,omitempty"` // 0 for a file with one frame
	Width      int         `json:"width"`
	Height     int         `json:"height"`
	Detections []Detection `json:"detections"`         // most confident first
	Position   *Position   `json:"position,omitempty"` // the camera's
	Warnings   []string    `json:"warnings,omitempty"` // must be shown to the user
	// CapturedAt is set if the file names its time zone, and otherwise CameraTime, such as "2022-02-24T17:13:30".
	CapturedAt time.Time `json:"captured_at,omitzero"`
	CameraTime string    `json:"camera_time,omitempty"`
	// ResolutionM is the meters per pixel at the farthest ground in view, or 0 if that is unknown or the horizon is in view.
	ResolutionM float64     `json:"resolution_m,omitempty"`
	Footprints  []Footprint `json:"footprints,omitempty"`
}

// Footprint is ground that one frame shows with at least Quality. The first one of a frame is its whole view.
type Footprint struct {
	Frame   int           `json:"frame,omitempty"`
	Quality GroundQuality `json:"quality,omitempty"`
	Outline []Position    `json:"outline"`
}

// Detection is a box in pixels from the image's top left corner.
type Detection struct {
	XMin        float64   `json:"x_min"`
	YMin        float64   `json:"y_min"`
	XMax        float64   `json:"x_max"`
	YMax        float64   `json:"y_max"`
	Confidence  float64   `json:"confidence"`
	Probability float64   `json:"probability,omitempty"` // see Person.Probability
	Frame       int       `json:"frame,omitempty"`
	Position    *Position `json:"position,omitempty"` // on the ground; nil if the image has no camera pose
	Camera      *Position `json:"camera,omitempty"`   // of its frame; set only in a file of several frames, and only without Position
	IsRepeat    bool      `json:"repeat,omitempty"`   // a more confident detection in another frame shows the same person
	Track       *Track    `json:"track,omitempty"`    // set only in the result of a Video
}

// GetScan returns the job's scan. It returns false for a job that has not succeeded, whose result is no
// scan, or whose image the detector cannot search (FindingNotScanned; the scan then holds the verdict and
// the warnings). None of these must be confused with a scan that has no detections.
func (j Job) GetScan() (Scan, bool) {
	var scan Scan
	if j.Finding == "" && j.Kind != "" && j.Kind != "person" && j.Kind != "hotspot" { // it has not searched for people
		return scan, false
	}
	err := json.Unmarshal(j.GetBestResult(), &scan)
	return scan, err == nil && scan.Detections != nil && j.Finding != FindingNotScanned
}

// JobList is the body of a job listing.
type JobList struct {
	Jobs       []Job  `json:"jobs"`
	NextBefore string `json:"next_before,omitempty"` // the Before of the next page; empty on the last page
}

// SubmitJob returns as soon as the job is recorded on the handheld's disk.
func (h *Handheld) SubmitJob(ctx context.Context, request JobRequest) (Job, error) {
	query := url.Values{
		"kind":       {request.Kind},
		"name":       {request.Name},
		"batch":      {request.Batch},
		"retry_of":   {request.RetryOf},
		"allow_late": {strconv.FormatBool(request.AllowLate)},
		"urgent":     {strconv.FormatBool(request.Urgent)},
		"report":     {strconv.FormatBool(!request.NoReport)},
	}
	if request.Source != "" {
		query.Set("source", request.Source)
	}
	mayScan := request.ScanOn != "" && request.ScanOn != ScanOnSwarm
	if mayScan {
		query.Set("scan_on", string(request.ScanOn))
	}
	if request.Deadline != 0 {
		query.Set("deadline", request.Deadline.String())
	}
	return requestJSON[Job](ctx, h.client, call{
		method: http.MethodPost, path: h.path + "/jobs", query: query,
		body: request.Input, idempotencyKey: request.IdempotencyKey, mayScan: mayScan,
	})
}

// GetJob returns the job's current state.
func (h *Handheld) GetJob(ctx context.Context, id string) (Job, error) {
	return requestJSON[Job](ctx, h.client, call{path: h.path + "/jobs/" + url.PathEscape(id)})
}

// AwaitJob blocks until the job is final. A refused or failed job is an outcome, not an error.
func (h *Handheld) AwaitJob(ctx context.Context, id string) (Job, error) {
	query := url.Values{"wait": {longPollDuration.String()}}
	for {
		job, err := requestJSON[Job](ctx, h.client, call{path: h.path + "/jobs/" + url.PathEscape(id), query: query})
		if err != nil || job.State.IsFinal() {
			return job, err
		}
	}
}

// RunJob is SubmitJob followed by AwaitJob. If only the wait fails, the returned job has its ID.
func (h *Handheld) RunJob(ctx context.Context, request JobRequest) (Job, error) {
	submitted, err := h.SubmitJob(ctx, request)
	if err != nil || submitted.State.IsFinal() {
		return submitted, err
	}
	final, err := h.AwaitJob(ctx, submitted.ID)
	if err != nil {
		return submitted, err
	}
	return final, nil
}

// GetPreview returns a JPEG of one frame of the job's image.
func (h *Handheld) GetPreview(ctx context.Context, id string, frame int) ([]byte, error) {
	return h.client.requestBytes(ctx, call{path: h.path + "/jobs/" + url.PathEscape(id) + "/preview", query: url.Values{"frame": {strconv.Itoa(frame)}}})
}

// ListJobs returns up to limit jobs, newest first.
func (h *Handheld) ListJobs(ctx context.Context, limit int) ([]Job, error) {
	list, err := requestJSON[JobList](ctx, h.client, call{path: h.path + "/jobs", query: url.Values{"limit": {strconv.Itoa(limit)}}})
	return list.Jobs, err
}
