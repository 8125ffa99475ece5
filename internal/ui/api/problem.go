package api

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"time"

	"github.com/vuhara/swarmnet/internal/compute/photo"
	"github.com/vuhara/swarmnet/internal/compute/sandbox"
	"github.com/vuhara/swarmnet/internal/mission/incident"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/mission/tiles"
	"github.com/vuhara/swarmnet/internal/protocol/attachment"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/ui/httpserver"
)

var (
	errBadRequest   = errors.New("invalid request")
	errTooLarge     = errors.New("request body is too large")
	errMediaType    = errors.New("unsupported Content-Type")
	errForbidden    = errors.New("forbidden")
	errTokenRevoked = errors.New("the phone's token was revoked")
	errBusy         = errors.New("too many uploads are in progress")
)

// problemKinds maps each error to its response. Any other error means that the process is stopping.
var problemKinds = []struct {
	err        error
	status     int
	code       string
	retryAfter time.Duration
}{
	{os.ErrDeadlineExceeded, http.StatusRequestTimeout, "request_timeout", time.Second}, // of the body, whose error also wraps a later entry
	{errBadRequest, http.StatusBadRequest, "invalid_request", 0},
	{incident.ErrInvalidQuery, http.StatusBadRequest, "invalid_request", 0},
	{incident.ErrNotLoaded, http.StatusServiceUnavailable, "unavailable", time.Second},
	{job.ErrInvalidRequest, http.StatusBadRequest, "invalid_request", 0},
	{message.ErrInvalidRequest, http.StatusBadRequest, "invalid_request", 0},
	{service.ErrInvalidPairing, http.StatusBadRequest, "invalid_request", 0},
	{service.ErrInvalidBulletin, http.StatusBadRequest, "invalid_request", 0},
	{incident.ErrChanged, http.StatusConflict, "incident_changed", 0},
	{service.ErrConflict, http.StatusConflict, "conflict", 0},
	{service.ErrLocalScanUnavailable, http.StatusConflict, "local_scan_unavailable", 0},
	{service.ErrInputGone, http.StatusGone, "input_gone", 0},
	{service.ErrInputMismatch, http.StatusUnprocessableEntity, "input_mismatch", 0},
	{service.ErrOverloaded, http.StatusTooManyRequests, "overloaded", time.Second},
	{message.ErrRevoked, http.StatusForbidden, "handheld_revoked", 0},
	{errForbidden, http.StatusForbidden, "forbidden", 0},
	{message.ErrRecipientRevoked, http.StatusGone, "recipient_revoked", 0},
	{photo.ErrUnreadable, http.StatusUnsupportedMediaType, "unsupported_media_type", 0},
	{photo.ErrConverterUnavailable, http.StatusServiceUnavailable, "unavailable", time.Second},
	{service.ErrNotFound, http.StatusNotFound, "not_found", 0},
	{tiles.ErrUnknownMap, http.StatusNotFound, "not_found", 0},
	{tiles.ErrUnreadable, http.StatusInternalServerError, "map_unreadable", 0},
	{errTooLarge, http.StatusRequestEntityTooLarge, "too_large", 0},
	{errMediaType, http.StatusUnsupportedMediaType, "unsupported_media_type", 0},
	{roster.ErrUnknownRecipient, http.StatusUnprocessableEntity, "unknown_recipient", 0},
	{service.ErrJobSendsNoReport, http.StatusUnprocessableEntity, "job_sends_no_report", 0},
	{job.ErrKeyConflict, http.StatusUnprocessableEntity, "idempotency_key_conflict", 0},
	{message.ErrKeyConflict, http.StatusUnprocessableEntity, "idempotency_key_conflict", 0},
	{errBusy, http.StatusTooManyRequests, "too_many_uploads", time.Second},
	{job.ErrTooManyJobs, http.StatusTooManyRequests, "too_many_jobs", time.Second},
	{message.ErrOutboxFull, http.StatusTooManyRequests, "outbox_full", 5 * time.Second},
	{attachment.ErrQueueFull, http.StatusTooManyRequests, "outbox_full", 5 * time.Second},
	{service.ErrMaydaysUnknown, http.StatusServiceUnavailable, "maydays_unknown", time.Second},
	{service.ErrAttachmentUnavailable, http.StatusServiceUnavailable, "attachment_unavailable", time.Second},
	{exec.ErrNotFound, http.StatusNotImplemented, "ffmpeg_missing", 0},
	{sandbox.ErrUnisolated, http.StatusNotImplemented, "ffmpeg_unisolated", 0},
	{store.ErrUnreadable, http.StatusServiceUnavailable, "store_unreadable", time.Second},
	{store.ErrFull, http.StatusInsufficientStorage, "store_full", 30 * time.Second},
}

func (e *exchange) writeError(err error) {
	if isTokenRevoked(e.request) {
		e.writer.Header().Set("Connection", "close") // its read deadline may have expired
		writeUnauthorized(e.writer)
		return
	}
	for _, kind := range problemKinds {
		if errors.Is(err, kind.err) {
			e.setRetryAfter(kind.retryAfter)
			httpserver.WriteProblem(e.writer, kind.status, kind.code, err.Error())
			return
		}
	}
	httpserver.WriteProblem(e.writer, http.StatusServiceUnavailable, "unavailable", "the handheld is stopping: "+err.Error())
}
