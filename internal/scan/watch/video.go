package watch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/secretfile"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// submitVideo scans a video once with each usable sidecar file, and without one only if it has not been scanned at all.
func (w *watcher) submitVideo(ctx context.Context, path string, state fileState, entry journalEntry) error {
	clip := batch.Video{Source: path, Digest: entry.Digest, Sidecar: video.Sidecar{IsChosen: w.TrustsSidecar}}
	clip.Key, clip.EarlierKey = w.formatKeys(entry.Digest)
	subtitles, err := clip.Sidecar.ReadUsable(ctx, path)
	switch {
	case errors.Is(err, video.ErrForeignSidecar):
		w.OnNotice(fmt.Sprintf("%s: %v", path, err))
	case isTransientError(err): // the scan reports any other error
		return err
	}
	// A frame's key covers its telemetry, so an unfinished scan must continue with the file that it began with.
	copyPath := strings.TrimSuffix(w.journal.path, ".txt") + "-" + entry.Digest + ".srt"
	if subtitles == nil {
		subtitles, _ = os.ReadFile(copyPath) // most videos have none
	}
	if len(subtitles) > 0 {
		entry.SidecarDigest = new(batch.ComputeDigest(subtitles))
	}
	defer func() {
		if w.journal.isFinished(entry) {
			_ = os.Remove(copyPath)
		}
	}()
	if isFinished, err := w.skipFinished(path, state, entry); isFinished {
		return err
	}
	if len(subtitles) > 0 {
		if err := secretfile.Write(copyPath, subtitles); err != nil {
			w.OnNotice(fmt.Sprintf("%s: its .SRT file is not saved, so a repeated scan without that file has no positions: %v", path, err))
		} else {
			clip.Sidecar.Path = copyPath
		}
	}
	if clip.EarlierReports, err = w.listFrameReports(ctx, entry.Digest); isTransientError(err) { // another error costs only a second report
		return err
	}
	result := w.SubmitVideo(ctx, clip)
	if current := w.readState(path); current.version != "" && (current.inode != state.inode || current.changeTime != state.changeTime) {
		return errNotReady // the frames may not be those of the digest
	}
	return w.recordResult(ctx, result, state, entry)
}

// listFrameReports returns the reports of all earlier scans of the video with digest.
func (w *watcher) listFrameReports(ctx context.Context, digest string) (reports []batch.FrameReport, _ error) {
	frames, err := w.listJobs(ctx, client.JobQuery{Source: digest})
	if err != nil {
		return nil, err
	}
	unlabelled, err := w.listUnlabelledFrames(ctx, digest)
	for _, frame := range append(frames, unlabelled...) {
		if _, offset := video.ParseFrameName(frame.Name); frame.Report != nil || frame.IsReportWithdrawn {
			reports = append(reports, batch.FrameReport{Offset: offset, IsWithdrawn: frame.IsReportWithdrawn})
		}
	}
	return reports, err
}

// listUnlabelledFrames returns the jobs without a Source that an earlier release has started for the video with digest.
// They share a batch and a name with the job in the journal. It returns none if two first frames show that another video may too.
func (w *watcher) listUnlabelledFrames(ctx context.Context, digest string) ([]client.Job, error) {
	jobID := w.journal.getFirstJobID(digest)
	if jobID == "" {
		return nil, nil
	}
	known, err := w.Handheld.GetJob(ctx, jobID)
	if err != nil || known.Source != "" {
		return nil, err
	}
	videoName, _ := video.ParseFrameName(known.Name)
	frames, err := w.listJobs(ctx, client.JobQuery{Batch: known.Batch, OmitsSuperseded: true})
	firstFrameCount := 0
	frames = slices.DeleteFunc(frames, func(frame client.Job) bool {
		name, offset := video.ParseFrameName(frame.Name)
		isOwn := frame.Source == "" && name == videoName
		if isOwn && offset == 0 {
			firstFrameCount++
		}
		return !isOwn
	})
	if firstFrameCount > 1 {
		return nil, err
	}
	return frames, err
}

func (w *watcher) listJobs(ctx context.Context, query client.JobQuery) (jobs []client.Job, _ error) {
	err := visitJobs(ctx, w.Handheld, query, func(listed client.Job) { jobs = append(jobs, listed) })
	return jobs, err
}

func visitJobs(ctx context.Context, handheld *client.Handheld, query client.JobQuery, visit func(client.Job)) error {
	for query.Limit = client.MaxPageLimit; ; {
		page, err := handheld.QueryJobs(ctx, query)
		for _, listed := range page.Jobs {
			visit(listed)
		}
		if query.Before = page.NextBefore; err != nil || query.Before == "" {
			return err
		}
	}
}
