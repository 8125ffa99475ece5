package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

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
	// IsWithdrawn is set once the reports of its batch are withdrawn.
	IsWithdrawn bool `json:"withdrawn,omitempty"`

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

// VideoRequest describes the scan of a video file. Zero values select the handheld's defaults.
type VideoRequest struct {
	Path          string
	TelemetryPath string // of the video's .SRT file, if it has one
	// The remaining fields are as in JobRequest. Name defaults to the last element of Path.
	Kind, Name, Batch string
	Urgent, NoReport  bool
	IdempotencyKey    string
}

// SubmitVideo uploads a video, and returns once it is on the handheld's disk.
func (h *Handheld) SubmitVideo(ctx context.Context, request VideoRequest) (Video, error) {
	paths, files := map[string]string{"video": request.Path}, map[string]*io.SectionReader{}
	if request.TelemetryPath != "" {
		paths["telemetry"] = request.TelemetryPath
	}
	for field, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return Video{}, err
		}
		if !info.Mode().IsRegular() {
			return Video{}, fmt.Errorf("%s %q is not a regular file", field, path)
		}
		file, err := os.Open(path)
		if err != nil {
			return Video{}, err
		}
		defer func() { _ = file.Close() }() // it is only read
		files[field] = io.NewSectionReader(file, 0, info.Size())
	}
	query := url.Values{
		"kind":   {request.Kind},
		"name":   {cmp.Or(request.Name, filepath.Base(request.Path))},
		"batch":  {request.Batch},
		"urgent": {strconv.FormatBool(request.Urgent)},
		"report": {strconv.FormatBool(!request.NoReport)},
	}
	return requestJSON[Video](ctx, h.client, call{
		method: http.MethodPost, path: h.path + "/videos", query: query, form: newForm(files), idempotencyKey: request.IdempotencyKey,
	})
}

func (h *Handheld) getVideoPath(id string) string { return h.path + "/videos/" + url.PathEscape(id) }

// GetVideo returns the video's current state.
func (h *Handheld) GetVideo(ctx context.Context, id string) (Video, error) {
	return requestJSON[Video](ctx, h.client, call{path: h.getVideoPath(id)})
}

// AwaitVideo blocks until the video is finished. A video that could not be scanned is an outcome, not an error.
func (h *Handheld) AwaitVideo(ctx context.Context, id string) (Video, error) {
	query := url.Values{"wait": {longPollDuration.String()}}
	for {
		video, err := requestJSON[Video](ctx, h.client, call{path: h.getVideoPath(id), query: query})
		if err != nil || video.State == VideoFinished {
			return video, err
		}
	}
}

// ListVideos returns the caller's videos, newest first, each with only its first detections, warnings and gaps.
func (h *Handheld) ListVideos(ctx context.Context) ([]Video, error) {
	list, err := requestJSON[VideoList](ctx, h.client, call{path: h.path + "/videos"})
	return list.Videos, err
}

// StopVideo finishes a video now. The part that has not been scanned becomes a gap.
func (h *Handheld) StopVideo(ctx context.Context, id string) (Video, error) {
	return requestJSON[Video](ctx, h.client, call{method: http.MethodPost, path: h.getVideoPath(id) + "/stop"})
}

// DeleteVideo deletes the record of a finished video. Its jobs and their reports remain.
func (h *Handheld) DeleteVideo(ctx context.Context, id string) error {
	_, err := h.client.requestBytes(ctx, call{method: http.MethodDelete, path: h.getVideoPath(id)})
	return err
}
