package cli

import (
	"cmp"
	"fmt"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/mission/fold"
	"github.com/vuhara/swarmnet/internal/scan/batch"
)

// batchSummary counts the results of one command.
type batchSummary struct {
	fileCount, succeededCount, positiveCount, unscannedCount, skippedCount, openCount, refusedCount, failedCount int
	localCount                                                                                                   int // of the succeeded images
	firstErr                                                                                                     error
	unsafeReportIDs                                                                                              []string // of the jobs whose survivor reports were still on the handheld
	reportedBatch                                                                                                string   // the label of the request of the latest job that has a survivor report
}

func (s *batchSummary) addJob(result batch.Result) {
	s.fileCount++
	if reported := cmp.Or(result.FrameJob, result.Job); reported != nil && reported.Report != nil {
		s.reportedBatch = result.BatchLabel
		if !batch.IsReportSafe(reported) {
			s.unsafeReportIDs = append(s.unsafeReportIDs, reported.ID)
		}
	}
	switch {
	case result.Err != nil:
		if s.firstErr == nil {
			s.firstErr = fmt.Errorf("%s: %w", escapeText(result.File), result.Err)
		}
	case result.Video != nil:
		s.succeededCount++
		if len(result.Video.Detections) > 0 {
			s.positiveCount++
		} else if result.Video.Verdict != executor.VerdictNobodyFound && result.Video.Verdict != executor.VerdictNoHotSpots {
			s.unscannedCount++
		}
	case result.State == client.JobSucceeded:
		s.succeededCount++
		if result.IsLocal {
			s.localCount++
		}
		switch result.Finding {
		case client.FindingPeople, client.FindingHotSpots:
			s.positiveCount++
		case client.FindingNotScanned:
			s.unscannedCount++
		}
	case result.State == client.JobRefused:
		s.refusedCount++
	case result.State == client.JobFailed, result.State == client.JobUnknown:
		s.failedCount++
	default:
		s.openCount++
	}
}

func (s *batchSummary) String() string {
	text := fmt.Sprintf("%s: %d succeeded (%d with detections), %d refused, %d failed",
		fold.FormatCount(s.fileCount, "file"), s.succeededCount, s.positiveCount, s.refusedCount, s.failedCount)
	if s.localCount > 0 {
		text += fmt.Sprintf(", %d scanned locally", s.localCount)
	}
	if s.unscannedCount > 0 {
		text += fmt.Sprintf(", %d NOT SEARCHED because the detector cannot work on all or a part of them", s.unscannedCount)
	}
	if s.openCount > 0 {
		text += fmt.Sprintf(", %d in progress", s.openCount)
	}
	if remainder := s.fileCount - s.succeededCount - s.refusedCount - s.failedCount - s.openCount; remainder > 0 {
		text += fmt.Sprintf(", %d without an outcome", remainder)
	}
	if s.skippedCount > 0 {
		text += fmt.Sprintf("; %d more skipped", s.skippedCount)
	}
	return text
}

func (s *batchSummary) getError() error {
	switch {
	case s.firstErr != nil:
		return s.firstErr
	case s.failedCount > 0:
		return fmt.Errorf("%s %w", fold.FormatCount(s.failedCount, "job"), errFailed)
	case s.refusedCount > 0:
		return fmt.Errorf("%s %w", fold.FormatCount(s.refusedCount, "job"), errRefused)
	}
	return nil
}
