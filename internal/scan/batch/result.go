package batch

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// Result.Err wraps one of these if its cause lies in the file or its job.
var (
	ErrInput   = errors.New("invalid input")
	ErrRefused = errors.New("refused")
	ErrFailed  = errors.New("failed")
)

// IsUnreachable reports whether err shows that the handheld takes no request, so that no further file is worth a try.
func IsUnreachable(err error) bool {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		isRevoked := problem.Code == "handheld_revoked" || problem.Code == "recipient_revoked"
		return !isRevoked && slices.Contains([]int{http.StatusUnauthorized, http.StatusForbidden, http.StatusServiceUnavailable}, problem.Status)
	}
	return errors.Is(err, client.ErrUnreachable)
}

// IsInvalid reports whether err wraps ErrInput, or is the API's rejection of a request.
func IsInvalid(err error) bool {
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		return slices.Contains([]int{
			http.StatusBadRequest, http.StatusNotFound, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusConflict, http.StatusUnsupportedMediaType,
		}, problem.Status)
	}
	return errors.Is(err, ErrInput)
}

// Result is the outcome for one file on the swarm, and a line of the JSON output.
type Result struct {
	File string `json:"file"`
	*client.Job
	// Video replaces Job for a clip or a stream. It comes with an Error if a part was not scanned.
	Video *video.Report `json:"video,omitempty"`
	Error string        `json:"error,omitempty"`

	Err error `json:"-"`
	// IsUnusable reports that an image has failed because of its content, so that no further attempt can succeed.
	IsUnusable bool `json:"-"`
	// FrameJob is the latest job of a video whose survivor report is not safe, or else that has one, or else any of its jobs with a result.
	FrameJob *client.Job `json:"-"`
	// BatchLabel is that of the request. A job that an earlier request has started shows the label of that one.
	BatchLabel string `json:"-"`
}

// NewFailure returns the result of a file that has no job.
func NewFailure(path string, err error) Result {
	result := Result{File: path}
	result.setError(err)
	return result
}

func (r *Result) setError(err error) {
	if err != nil {
		r.Err, r.Error = err, err.Error()
	}
}

// GetRow returns the result as a row of a table.
func (r Result) GetRow() Row {
	row := Row{File: r.File, Error: r.Error}
	if r.Video != nil {
		row.Result = &r.Video.Result
	}
	if r.Job == nil {
		return row
	}
	row.JobID, row.JobState = r.ID, string(r.State)
	switch scan, err := executor.ParseResult(r.Kind, r.GetBestResult()); {
	case err == nil && r.Correction != nil && r.Finding == client.FindingNotScanned:
		if r.Correction.State != client.CorrectionCorrected {
			scan.Warnings = executor.OmitUnknownResolution(scan.Warnings)
		}
		scan.Verdict, scan.Warnings = executor.VerdictInconclusive, append(scan.Warnings, r.Explanation)
		row.Result = &scan
	case err == nil:
		row.Result = &scan
	case r.State != client.JobSucceeded:
		row.Error = cmp.Or(row.Error, r.Explanation)
	}
	if r.State == client.JobSucceeded && !slices.Contains(executor.GetBuiltInKinds(), r.Kind) {
		row.Output = append(append([]byte{}, r.Result...), r.Output...)
	}
	return row
}

// parseScan returns the result of a frame's job, or of its correction. A result that is in doubt is an error, so it clears no video.
func (r Result) parseScan() (executor.Result, error) {
	switch {
	case r.Err != nil:
		return executor.Result{}, r.Err
	case r.State == client.JobRefused:
		return executor.Result{}, fmt.Errorf("job %w: %s", ErrRefused, r.Explanation)
	case r.State != client.JobSucceeded || r.IsInDoubt():
		return executor.Result{}, fmt.Errorf("job %w: %s", ErrFailed, r.Explanation)
	}
	return executor.ParseResult(r.Kind, r.GetBestResult())
}
