package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

// frameSourcePattern matches video.Frame.FormatSource. Reports with one source are one sighting, so a camera's name must not pass.
var frameSourcePattern = regexp.MustCompile(`^[0-9a-f]{64}/-?\d+/[0-9a-f]{16,}$`)

func (s *Server) submitJob(e *exchange) error {
	request := service.JobRequest{
		Request: job.Request{
			Kind:           strings.ToLower(e.parseString("kind")),
			Deadline:       e.parseDuration("deadline", 0, job.MaxDeadline),
			AllowLate:      e.parseBool("allow_late", false),
			Urgent:         e.parseBool("urgent", false),
			IdempotencyKey: e.parseIdempotencyKey(),
		},
		Labels: service.Labels{
			Name: e.parseString("name"), Batch: e.parseString("batch"), Source: e.parseString("source"),
			RetryOf: e.parseString("retry_of"), ShouldReport: e.parseBool("report", true),
		},
	}
	request.ScanOn = client.ScanTarget(e.parseString("scan_on"))
	if !slices.Contains([]client.ScanTarget{"", client.ScanOnSwarm, client.ScanOnHandheld, client.ScanOnAny}, request.ScanOn) {
		e.rejectParameter("scan_on", string(request.ScanOn), "swarm, handheld or any")
	}
	if request.Source != "" && !frameSourcePattern.MatchString(request.Source) {
		e.rejectParameter("source", request.Source, "a video's SHA-256, a frame's offset in milliseconds and a digest of its pixels, separated by slashes")
	}
	awaitJob, wait := e.parseJobWait()
	if err := e.checkParameters(); err != nil {
		return err
	}
	submitted, err := s.receiveJob(e, request)
	if err != nil {
		return err
	}
	if wait > 0 && !submitted.State.IsFinal() || submitted.MayHaveBeenRefused() || submitted.State == job.Succeeded { // a repeated job may have a report
		submitted, err = awaitJob(e.request.Context(), submitted.ID.String(), wait)
		if err != nil {
			return err
		}
	}
	e.setLocation("jobs", submitted.ID.String())
	if !submitted.State.IsFinal() {
		return e.writeJob(http.StatusAccepted, submitted)
	}
	return e.writeJob(http.StatusOK, submitted)
}

func isForm(request *http.Request) bool {
	return strings.HasPrefix(strings.ToLower(request.Header.Get("Content-Type")), "multipart/")
}

// receiveJob reads the input within the server's memory budget and submits it.
func (s *Server) receiveJob(e *exchange, request service.JobRequest) (_ service.Job, err error) {
	if isForm(e.request) {
		return service.Job{}, fmt.Errorf("%w: the body must be the input itself, not a form; with curl, use --data-binary @FILE", errMediaType)
	}
	release, err := s.reserveBody(e, job.MaxInputBytes)
	if err != nil {
		return service.Job{}, err
	}
	defer release()
	const videoHint = "post a video to /v1/handhelds/{handheld}/videos"
	request.Input, err = e.readBody(job.MaxInputBytes)
	if errors.Is(err, errTooLarge) {
		err = fmt.Errorf("%w; %s", err, videoHint)
	}
	if err != nil {
		return service.Job{}, err
	}
	request.ReceivedAt = httpserver.GetArrivalTime(e.request)
	if len(request.Input) == 0 && request.RetryOf == "" {
		return service.Job{}, fmt.Errorf("%w: the input is empty", errBadRequest)
	}
	if request.Kind == "" && request.RetryOf != "" && len(request.Input) > 0 { // the file is prepared for its kind
		retried, err := e.user.AwaitJob(e.request.Context(), request.RetryOf, 0)
		if err != nil {
			return service.Job{}, err
		}
		request.Kind = retried.Kind
	}
	request.Kind = cmp.Or(request.Kind, executor.DefaultKind)
	if slices.Contains(executor.GetBuiltInKinds(), request.Kind) && strings.HasPrefix(http.DetectContentType(request.Input), "video/") {
		return service.Job{}, fmt.Errorf("%w: a job of the kind %s takes an image; %s, or name its file to swarmnet submit", errBadRequest, request.Kind, videoHint)
	}
	request.ShouldReport = request.ShouldReport && request.Kind != executor.KindHotspot
	return e.user.SubmitJob(e.request.Context(), request)
}

// parseJobWait returns the function that waits for what the parameter until names.
func (e *exchange) parseJobWait() (awaitJob func(context.Context, string, time.Duration) (service.Job, error), wait time.Duration) {
	switch until := e.parseString("until"); until {
	case "", "outcome":
		awaitJob = e.user.AwaitJob
	case "report":
		awaitJob = e.user.AwaitReport
	default:
		e.rejectParameter("until", until, "outcome or report")
	}
	return awaitJob, e.parseDuration("wait", 0, maxWait)
}

func getJob(e *exchange) error {
	awaitJob, wait := e.parseJobWait()
	if err := e.checkParameters(); err != nil {
		return err
	}
	current, err := awaitJob(e.request.Context(), e.request.PathValue("id"), wait)
	if err != nil {
		return err
	}
	return e.writeJob(http.StatusOK, current)
}

func listJobs(e *exchange) error {
	limit := e.parseLimit()
	query := client.JobQuery{
		Before: e.parseString("before"), Batch: e.parseString("batch"), OmitsSuperseded: !e.parseBool("superseded", true),
		Source: e.parseString("source"), IdempotencyKey: e.parseString("idempotency_key"),
		States:   parseNames(e, "state", client.JobPending, client.JobAccepted, client.JobSucceeded, client.JobFailed, client.JobRefused, client.JobUnknown),
		Findings: parseNames(e, "finding", client.FindingPeople, client.FindingNobody, client.FindingHotSpots, client.FindingNoHotSpots, client.FindingNotScanned),
	}
	listsWithdrawn, listsOthers := e.parseBool("withdrawn", true), !e.parseBool("withdrawn", false)
	if err := e.checkParameters(); err != nil {
		return err
	}
	var listed []service.Job
	var nextBefore string
	err := e.user.VisitJobs(e.request.Context(), query, func(current service.Job) bool {
		if current.IsReportWithdrawn && !listsWithdrawn || !current.IsReportWithdrawn && !listsOthers {
			return true
		}
		if len(listed) == limit {
			nextBefore = listed[limit-1].ID.String()
			return false
		}
		listed = append(listed, current)
		return true
	})
	if err == nil {
		err = e.user.Reports.AddReportStatuses(e.request.Context(), listed)
	}
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.JobList{Jobs: convertAll(listed, convertJob), NextBefore: nextBefore})
}

// parseNames returns the values of a comma-separated parameter.
func parseNames[T ~string](e *exchange, name string, allowed ...T) (values []T) {
	for _, value := range strings.FieldsFunc(e.parseString(name), func(r rune) bool { return r == ',' }) {
		values = append(values, T(value))
		if !slices.Contains(allowed, T(value)) {
			e.rejectParameter(name, value, fmt.Sprintf("values of %v", allowed))
		}
	}
	return values
}

func summarizeJobs(e *exchange) error {
	query := client.JobQuery{Batch: e.parseString("batch"), OmitsSuperseded: true}
	if err := e.checkParameters(); err != nil {
		return err
	}
	summary := client.JobSummary{States: map[client.JobState]int{}, Findings: map[client.Finding]int{}}
	err := e.user.VisitJobs(e.request.Context(), query, func(current service.Job) bool {
		summary.Total++
		summary.States[client.JobState(current.State)]++
		if finding := current.GetFinding(); finding != "" {
			summary.Findings[finding]++
			if finding == client.FindingPeople && current.IsReportWithdrawn {
				summary.WithdrawnCount++
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, summary)
}

func withdrawReport(e *exchange) error {
	withdrawn, err := e.user.WithdrawReport(e.request.Context(), e.request.PathValue("id"))
	if err != nil {
		return err
	}
	return e.writeJob(http.StatusOK, withdrawn)
}

func (s *Server) withdrawBatch(e *exchange) error {
	batch, withdraw := e.parseString("batch"), e.user.WithdrawBatch
	if !e.parseBool("shared", true) {
		withdraw = e.user.WithdrawUnsharedJobs
	}
	if batch == "" {
		e.rejectParameter("batch", batch, "the label of the jobs")
	}
	if err := e.checkParameters(); err != nil {
		return err
	}
	videoCount, videoErr := s.videos[e.user.Handheld].SuppressReports(e.user, batch)
	withdrawnCount, err := withdraw(e.request.Context(), batch)
	if errors.Is(err, service.ErrNotFound) && videoCount > 0 { // they wait for a decoder, and have no job yet
		err = nil
	}
	err = cmp.Or(err, videoErr)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.BatchWithdrawal{WithdrawnCount: withdrawnCount})
}

func getPreview(e *exchange) error {
	frame := e.parseInteger("frame", 0, 0, math.MaxUint16)
	if err := e.checkParameters(); err != nil {
		return err
	}
	preview, err := e.user.GetPreview(e.request.Context(), e.request.PathValue("id"), int(frame))
	if err != nil {
		return err
	}
	httpserver.WriteBody(e.writer, http.StatusOK, "image/jpeg", preview)
	return nil
}

func (e *exchange) writeJob(status int, current service.Job) error {
	e.setRetryAfter(current.RetryAfter)
	return e.writeJSON(status, convertJob(current))
}

func convertJob(source service.Job) client.Job {
	timing := source.Timing
	converted := client.Job{
		ID: source.ID.String(), State: client.JobState(source.State), Kind: source.Kind, Name: source.Name,
		SizeBytes: source.SizeBytes, DeadlineMS: source.Deadline.Milliseconds(), AllowLate: source.AllowLate, Urgent: source.Urgent,
		SubmittedAt: source.SubmittedAt.UTC(), Late: source.Late, IsLocal: source.IsLocal(), Drones: convertDronePair(source.Drones), CopyCount: source.GetCopyCount(),
		Attempts: source.Attempts, FencedResults: source.FencedResults, ReportMessageID: source.ReportMessageID,
		Batch: source.Batch, Source: source.Source, SubmittedBy: source.Phone, InputSHA256: hex.EncodeToString(source.InputSHA256), RetryOf: source.RetryOf, RetriedAs: source.RetriedAs,
		Finding: source.GetFinding(), Report: source.Report, IsReportWithdrawn: source.HasWithdrawal(), IsRecovering: source.IsRecovering, IsOverdue: source.IsOverdue,
		Reason: string(source.Reason), Detail: source.Detail, RetryAfterMS: source.RetryAfter.Milliseconds(),
		Timing: client.Timing{
			PlacedMS: timing.Placed.Milliseconds(), UploadedMS: timing.Uploaded.Milliseconds(), AcceptedMS: timing.Accepted.Milliseconds(),
			ResultReceivedMS: timing.ResultReceived.Milliseconds(), CommittedMS: timing.Committed.Milliseconds(),
			QueuedMS: timing.Queued.Milliseconds(), ExecutedMS: timing.Executed.Milliseconds(),
		},
	}
	if placement := source.Placement; placement.Holder != 0 && !source.IsLocal() {
		converted.Placement = &client.Placement{
			Ingress: placement.Ingress.String(), Holder: placement.Holder.String(), Standby: placement.Standby.String(),
			PredictedFinishMS: placement.PredictedFinish.Milliseconds(), PathSurvival: placement.PathSurvival,
		}
	}
	if isJSON(source.Output) {
		converted.Result = json.RawMessage(source.Output)
	} else {
		converted.Output = source.Output
	}
	converted.Explanation = explainJob(converted)
	if source.Correction != nil {
		converted.Correction = convertCorrection(source.Correction)
		converted.Explanation = explainCorrection(converted.Correction) + " " + converted.Explanation
	} else if converted.Finding == client.FindingNotScanned {
		result, _ := source.GetScan()
		converted.Explanation = "The detector cannot clear this image: " + result.GetSummary() + ". " + converted.Explanation
	}
	return converted
}
