package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// The values of SurvivorReport.PositionSource.
const (
	PositionSourceGround   = "ground"   // the most confident person's own position
	PositionSourceImage    = "image"    // the camera's position, from the image's metadata
	PositionSourceHandheld = "handheld" // the handheld's position when the image was submitted
	PositionSourcePhone    = "phone"    // the phone's position when the image was submitted
)

// SurvivorReport announces a committed scan that found people, or withdraws that announcement.
type SurvivorReport struct {
	JobID string `json:"job_id"`
	// IsWithdrawn cancels the earlier report of JobID.
	IsWithdrawn bool      `json:"withdrawn,omitempty"`
	Kind        string    `json:"kind"`
	ImageName   string    `json:"image_name,omitempty"`
	SubmittedBy string    `json:"submitted_by,omitempty"` // the callsign of the phone that submitted the image
	Batch       string    `json:"batch,omitempty"`        // the job's batch label, which is specific to its sender
	CapturedAt  time.Time `json:"captured_at,omitzero"`   // when the image was taken, if it says so
	// CameraTime replaces CapturedAt if the image does not name its time zone; see Scan.
	CameraTime string `json:"camera_time,omitempty"`
	// ImageDigest is the same for reports of the same file.
	ImageDigest    string    `json:"image_digest,omitempty"`
	DetectionCount int       `json:"detection_count"`
	Confidence     float64   `json:"confidence"`            // of the most confident detection, 0 to 1
	Probability    float64   `json:"probability,omitempty"` // the highest of People; see GetProbability
	Position       *Position `json:"position,omitempty"`    // nil if no source has one
	PositionSource string    `json:"position_source,omitempty"`
	Warnings       []string  `json:"warnings,omitempty"`
	// ThumbnailAttachment names a JPEG around the most confident detection; see Handheld.GetAttachment.
	ThumbnailAttachment string `json:"thumbnail_attachment,omitempty"`
	// CropsAttachment has CropCount parts. Part i is the JPEG of People[i].
	CropsAttachment string `json:"crops_attachment,omitempty"`
	CropCount       int    `json:"crop_count,omitempty"`
	// Thumbnail and Person.Crop are set in a report of an earlier version, and by InboxQuery.InlinesAttachments.
	Thumbnail []byte `json:"thumbnail,omitempty"`
	// People is most confident first. It is shorter than DetectionCount only for a crowd that exceeds a message.
	People []Person `json:"people,omitempty"`
	// RepeatOf is the message ID of the original, if this is a resent copy. Only the sending handheld sets it.
	RepeatOf   string `json:"repeat_of,omitempty"`
	IsTeamOnly bool   `json:"team_only,omitempty"` // only in messages of earlier releases; a client's value is discarded
	IsForPosts bool   `json:"for_posts,omitempty"` // only in messages of earlier releases; a client's value is discarded
}

// GetProbability returns Probability, or Confidence for a report that has none.
func (r SurvivorReport) GetProbability() float64 { return cmp.Or(r.Probability, r.Confidence) }

// DescribePosition says whose position the report gives, such as "that of the camera".
func (r SurvivorReport) DescribePosition() string {
	switch {
	case r.Position == nil:
		return "unknown"
	case r.PositionSource == PositionSourceGround:
		return "that of the person"
	case r.PositionSource == PositionSourceImage:
		return "that of the camera"
	case r.PositionSource == PositionSourcePhone:
		return "that of the sender's phone"
	}
	return "that of the sender's handheld"
}

// Person is the most confident detection of one person in a SurvivorReport.
type Person struct {
	Confidence float64 `json:"confidence"`
	// Probability is the calibrated chance that the detection is a person, or 0 if its job kind gives none.
	Probability float64   `json:"probability,omitempty"`
	Frame       int       `json:"frame,omitempty"`    // index within a file of several frames
	Position    *Position `json:"position,omitempty"` // on the ground; nil if the image has no camera pose
	Camera      *Position `json:"camera,omitempty"`   // replaces a nil Position where the report's position may be that of another frame or person
	Crop        []byte    `json:"crop,omitempty"`     // JPEG
}

// GetProbability returns Probability, or Confidence for a detection that has none.
func (p Person) GetProbability() float64 { return cmp.Or(p.Probability, p.Confidence) }

// ReportState is a survivor report's position in preparing → queued → stored → delivered.
type ReportState string

// The report states.
const (
	ReportPreparing ReportState = "preparing" // the handheld is cutting out its pictures
	ReportBlocked   ReportState = "blocked"   // the handheld cannot send it now
	ReportQueued    ReportState = "queued"    // the summary or a picture is only on the handheld's disk
	ReportStored    ReportState = "stored"    // the summary and the pictures survive the loss of the handheld and of one drone
	ReportDelivered ReportState = "delivered" // stored, and every command post has the summary
	ReportWithdrawn ReportState = "withdrawn"
)

// ReportStatus says where the survivor report of a job is.
type ReportStatus struct {
	State       ReportState `json:"state"`
	Explanation string      `json:"explanation"` // the state in English
	// CommandPostHasSummary may be true before the pictures are stored.
	CommandPostHasSummary bool `json:"command_post_has_summary"`
}

// AwaitReport returns a job once it is final and its report, if it has one, is neither preparing nor queued, or
// after timeout, of at most 30 s.
func (h *Handheld) AwaitReport(ctx context.Context, jobID string, timeout time.Duration) (Job, error) {
	query := url.Values{"wait": {min(timeout, longPollDuration).String()}, "until": {"report"}}
	return requestJSON[Job](ctx, h.client, call{path: h.path + "/jobs/" + url.PathEscape(jobID), query: query})
}

// BatchWithdrawal is the result of WithdrawBatch.
type BatchWithdrawal struct {
	WithdrawnCount int `json:"withdrawn_count"` // the jobs whose report is withdrawn, by this request or before
}

// WithdrawBatch is WithdrawReport for every job of batch. Its unfinished jobs will send no report.
func (h *Handheld) WithdrawBatch(ctx context.Context, batch string) (BatchWithdrawal, error) {
	return requestJSON[BatchWithdrawal](ctx, h.client, call{method: http.MethodPost, path: h.path + "/jobs/withdraw", query: url.Values{"batch": {batch}}})
}

// GetAttachment returns one part of the attachment that a report or a photo names. The handheld fetches
// one that it lacks ahead of all others.
func (h *Handheld) GetAttachment(ctx context.Context, reference string, part int) ([]byte, error) {
	return h.client.requestBytes(ctx, call{path: h.path + "/attachments/" + url.PathEscape(reference), query: url.Values{"part": {strconv.Itoa(part)}}})
}

// WithdrawReport tells everybody who got the survivor report of a job that it was a false alarm.
// Repeating it has no further effect.
func (h *Handheld) WithdrawReport(ctx context.Context, jobID string) (Job, error) {
	return requestJSON[Job](ctx, h.client, call{method: http.MethodPost, path: h.path + "/jobs/" + url.PathEscape(jobID) + "/withdraw"})
}
