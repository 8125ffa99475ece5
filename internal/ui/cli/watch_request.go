package cli

import (
	"context"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/video"
)

// frameRequest identifies the job of a frame before its ID is known. The input includes the frame's telemetry.
type frameRequest struct {
	Batch       string `json:"batch"`
	InputSHA256 string `json:"input_sha256"`
}

// sidecarRequest is a request for a frame that has its telemetry from sidecar.
type sidecarRequest struct {
	frameRequest
	sidecar video.SidecarIdentity
}

// recordFrameRequest journals request before it is sent, unless a job of the video with digest is known to have its telemetry file.
// A request without a response may or may not have created a job, and only a job makes that file exclude a replacement.
func (w *watcher) recordFrameRequest(digest string, request sidecarRequest) {
	w.mutex.Lock()
	isKnown := request.sidecar.RecordingID == "" || request.sidecar == w.sidecars[digest] || slices.Contains(w.unconfirmedRequests[digest], request)
	w.mutex.Unlock()
	if !isKnown {
		w.warnOnce(w.appendToJournal(journalEntry{StartedDigest: digest, Sidecar: request.sidecar, Request: request.frameRequest}))
	}
}

// confirmFrameRequests records the start of a scan for each unconfirmed request of the video with digest that has a job.
// listBatchReports needs the job of the first frame, which can be any of them.
func (w *watcher) confirmFrameRequests(ctx context.Context, digest string) (err error) {
	w.mutex.Lock()
	requests := slices.Clone(w.unconfirmedRequests[digest])
	w.mutex.Unlock()
	jobIDsByBatch := map[string]map[string]string{}
	for _, request := range requests {
		if jobIDsByBatch[request.Batch] == nil {
			if jobIDsByBatch[request.Batch], err = w.listJobIDsByInput(ctx, request.Batch); err != nil {
				return err
			}
		}
		if jobID := jobIDsByBatch[request.Batch][request.InputSHA256]; jobID != "" {
			w.recordVideoStart(digest, jobID, request.sidecar)
		}
	}
	return nil
}

// listJobIDsByInput maps the SHA-256 of each input in batch to the ID of a job.
func (w *watcher) listJobIDsByInput(ctx context.Context, batch string) (map[string]string, error) {
	jobIDs := map[string]string{}
	err := w.visitBatchJobs(ctx, batch, func(listed client.Job) { jobIDs[listed.InputSHA256] = listed.ID })
	return jobIDs, err
}

// visitBatchJobs passes each job of batch to visit, newest first.
func (w *watcher) visitBatchJobs(ctx context.Context, batch string, visit func(client.Job)) error {
	for query := (client.JobQuery{Batch: batch}); ; {
		page, err := w.handheld.QueryJobs(ctx, query)
		if err != nil {
			return err
		}
		for _, listed := range page.Jobs {
			visit(listed)
		}
		if query.Before = page.NextBefore; query.Before == "" {
			return nil
		}
	}
}
