package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/clips"
	"github.com/vuhara/swarmnet/internal/service"
)

// docs/video.md and openapi.yaml state these limits.
const (
	maxVideoBytes = 16 << 30
	// maxListedCount bounds the detections, warnings and gaps of each video in a listing.
	maxListedCount = 12
)

func (s *Server) openVideoLibraries(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	s.videos = map[*service.Handheld]*clips.Library{}
	for _, handheld := range s.config.Service.GetHandhelds() {
		id := handheld.GetContact().ID
		s.videos[handheld] = clips.Open(ctx, handheld, s.config.VideoPathPrefix+id.String(), s.config.Logger.With("handheld", id))
	}
	return func() {
		cancel()
		for _, library := range s.videos {
			library.AwaitScans()
		}
	}
}

func (s *Server) submitVideo(e *exchange) error {
	request := clips.Request{
		Kind: cmp.Or(strings.ToLower(e.parseString("kind")), executor.DefaultKind), Name: e.parseString("name"), Batch: e.parseString("batch"),
		IdempotencyKey: e.parseIdempotencyKey(), IsUrgent: e.parseBool("urgent", false),
	}
	request.ShouldReport = e.parseBool("report", true) && request.Kind != executor.KindHotspot
	if !slices.Contains(executor.GetBuiltInKinds(), request.Kind) {
		e.rejectParameter("kind", request.Kind, fmt.Sprintf("one of %v", executor.GetBuiltInKinds()))
	}
	wait := e.parseDuration("wait", 0, maxWait)
	err := cmp.Or(e.checkParameters(), service.Labels{Name: request.Name, Batch: request.Batch}.ValidateLengths(), video.CheckPrograms())
	if err != nil {
		return err
	}
	id, err := s.receiveVideo(e, request)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return fmt.Errorf("%w: the limits are %d GiB in all and %d MiB of telemetry", errTooLarge, maxVideoBytes>>30, video.MaxSidecarBytes>>20)
	}
	if err != nil {
		return err
	}
	e.setLocation("videos", id)
	return s.writeVideo(e, id, wait, http.StatusAccepted)
}

// receiveVideo takes the body as the video, unless it is a form.
func (s *Server) receiveVideo(e *exchange, request clips.Request) (id string, err error) {
	if e.request.ContentLength > maxVideoBytes {
		return "", &http.MaxBytesError{Limit: maxVideoBytes}
	}
	upload, err := s.videos[e.user.Handheld].NewUpload(e.request.ContentLength)
	if err != nil {
		return "", err
	}
	defer upload.Close()
	controller := http.NewResponseController(e.writer)
	limited := *e.request // the server inspects the original's body
	limited.Body = idleTimeoutBody{http.MaxBytesReader(e.writer, e.request.Body, maxVideoBytes), controller}
	if isForm(e.request) {
		var fileName string
		fileName, err = readVideoForm(&limited, upload)
		request.Name = cmp.Or(request.Name, service.ShortenName(fileName))
	} else {
		err = upload.WriteClip(limited.Body)
	}
	if err == nil {
		err = controller.SetReadDeadline(time.Time{})
	}
	if err != nil {
		return "", err
	}
	return upload.Submit(e.user, request)
}

func readVideoForm(request *http.Request, upload *clips.Upload) (fileName string, err error) {
	form, err := request.MultipartReader()
	if err != nil {
		return "", fmt.Errorf("%w: form: %w", errBadRequest, err)
	}
	for err == nil {
		part, partErr := form.NextPart()
		switch {
		case errors.Is(partErr, io.EOF) && errors.Unwrap(partErr) == nil: // a truncated form gives a wrapped EOF
			return fileName, nil
		case partErr != nil:
			err = fmt.Errorf("%w: form: %w", errBadRequest, partErr)
		case part.FormName() == "video":
			fileName, err = part.FileName(), upload.WriteClip(part)
		case part.FormName() == "telemetry":
			err = upload.WriteTelemetry(http.MaxBytesReader(nil, part, video.MaxSidecarBytes))
		default:
			err = fmt.Errorf("%w: the form has the field %q, expected video or telemetry", errBadRequest, part.FormName())
		}
	}
	return "", err
}

// idleTimeoutBody applies bodyTimeout to each read, because the upload of a video may take an hour.
type idleTimeoutBody struct {
	io.ReadCloser
	controller *http.ResponseController
}

func (b idleTimeoutBody) Read(buffer []byte) (int, error) {
	err := b.controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	if err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(buffer)
}

func (s *Server) writeVideo(e *exchange, id string, wait time.Duration, unfinishedStatus int) error {
	current, err := s.videos[e.user.Handheld].AwaitVideo(e.request.Context(), e.user, id, wait)
	if err != nil {
		return err
	}
	if current.State != client.VideoFinished {
		return e.writeJSON(unfinishedStatus, current)
	}
	return e.writeJSON(http.StatusOK, current)
}

func (s *Server) getVideo(e *exchange) error {
	wait := e.parseDuration("wait", 0, maxWait)
	if err := e.checkParameters(); err != nil {
		return err
	}
	return s.writeVideo(e, e.request.PathValue("id"), wait, http.StatusOK)
}

func (s *Server) listVideos(e *exchange) error {
	if err := s.videos[e.user.Handheld].CheckListed(); err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, client.VideoList{Videos: convertAll(s.videos[e.user.Handheld].ListVideos(e.user), abridgeVideo)})
}

func abridgeVideo(listed client.Video) client.Video {
	if listed.Result != nil {
		result := *listed.Result
		result.Detections, result.Warnings, result.Footprints = truncateList(result.Detections), truncateList(result.Warnings), nil
		listed.Result, listed.Gaps = &result, truncateList(listed.Gaps)
	}
	return listed
}

func truncateList[T any](items []T) []T { return items[:min(len(items), maxListedCount)] }

func (s *Server) stopVideo(e *exchange) error {
	id := e.request.PathValue("id")
	err := s.videos[e.user.Handheld].StopVideo(e.user, id)
	if err != nil {
		return err
	}
	return s.writeVideo(e, id, maxWait, http.StatusOK)
}

func (s *Server) deleteVideo(e *exchange) error {
	err := s.videos[e.user.Handheld].DeleteVideo(e.user, e.request.PathValue("id"))
	if err == nil {
		e.writer.WriteHeader(http.StatusNoContent)
	}
	return err
}
