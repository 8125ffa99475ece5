package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/compute/video"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// applyCorrections gives each image whose row a correction has outdated a new row. It has an image whose result is in doubt
// scanned again, and a video with such a frame, or with a detection that its row lacks.
func (w *watcher) applyCorrections(ctx context.Context) error {
	content, err := os.ReadFile(w.journal.path)
	entries, _ := parseJournal(string(content))
	latestEntries := map[string]journalEntry{} // by digest
	for _, entry := range entries {
		if entry.Row != nil && entry.Digest != "" {
			latestEntries[entry.Digest] = entry
		}
	}
	if len(entries) == 0 {
		return err
	}
	visitErr := visitJobs(ctx, w.Handheld, client.JobQuery{OmitsSuperseded: true}, func(listed client.Job) {
		if listed.Correction == nil {
			return
		}
		if videoDigest, _, isFrame := strings.Cut(listed.Source, "/"); isFrame {
			row := latestEntries[videoDigest].Row
			if listed.IsInDoubt() || listed.Correction.Result != nil && row != nil && lacksDetections(*row, listed) {
				w.doubtedDigests.Store(videoDigest, true)
			}
			return
		}
		entry := latestEntries[listed.InputSHA256]
		if listed.IsInDoubt() {
			w.doubtedDigests.Store(listed.InputSHA256, true)
		}
		if entry.jobID == listed.ID {
			err = errors.Join(err, w.updateRow(ctx, entry))
		}
	})
	return errors.Join(err, visitErr)
}

// lacksDetections reports whether frame has a detection, and row, which is that of its video, has none at that time.
func lacksDetections(row batch.Row, frame client.Job) bool {
	if frame.Finding != client.FindingPeople && frame.Finding != client.FindingHotSpots {
		return false
	}
	_, offset := video.ParseFrameName(frame.Name)
	return row.Result == nil || !slices.ContainsFunc(row.Result.Detections, func(detection thermal.Detection) bool {
		toleranceS := video.NameResolution.Seconds()
		return detection.Track != nil && detection.Track.FirstS-toleranceS <= offset.Seconds() && offset.Seconds() <= detection.Track.LastS+toleranceS
	})
}

// updateRow writes the present result of the job of entry if that differs from its row, unless a new scan will.
func (w *watcher) updateRow(ctx context.Context, entry journalEntry) error {
	current, err := w.Handheld.GetJob(ctx, entry.jobID)
	if _, statErr := os.Stat(entry.Row.File); err != nil || current.IsInDoubt() && statErr == nil {
		return err
	}
	result := batch.Result{File: entry.Row.File, Job: &current}
	recorded, _ := json.Marshal(entry.Row) // rows always encode
	entry.Row = new(result.GetRow())
	if corrected, _ := json.Marshal(entry.Row); bytes.Equal(recorded, corrected) {
		return nil
	}
	if err := w.output.WriteResult(result); err != nil {
		return err
	}
	return w.journal.appendEntry(entry)
}
