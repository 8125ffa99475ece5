package video

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuhara/swarmnet/internal/compute/executor"
)

// Coverage says which parts of a video were scanned.
type Coverage struct {
	DurationS float64 `json:"duration_s"`
	Gaps      []Gap   `json:"gaps"`
}

// Report is the result of a whole video. Its FrameCount and frame indexes refer to the selected frames, each of
// its detections has a Track, and its warnings repeat the gaps.
type Report struct {
	executor.Result
	Coverage
}

// AddWholeGap records that any part of the video may be missing for reason. The report then clears nothing.
func (r *Report) AddWholeGap(reason string) {
	gap := Gap{EndS: r.DurationS, Reason: reason}
	r.Warnings = executor.OmitUnknownResolution(r.Warnings)
	r.Gaps, r.Warnings = AddGap(r.Gaps, gap), append(r.Warnings, gap.String())
	if len(r.Detections) == 0 {
		r.Verdict = executor.VerdictInconclusive
	}
}

// FrameScanner scans one frame. The text of its error becomes the reason of a gap.
type FrameScanner func(context.Context, Frame) (executor.Result, error)

type scannedFrame struct {
	Frame
	result executor.Result
	err    error
}

// Scan runs scanFrame on the selected frames of source, parallelCount at a time. It returns an error if any part
// could not be read or scanned. The report is nil only if there was no frame.
func Scan(ctx context.Context, source string, parallelCount int, scanFrame FrameScanner) (*Report, error) {
	report, _, err := ScanSightings(ctx, source, parallelCount, scanFrame, nil, Sidecar{})
	return report, err
}

// ScanSightings is Scan, and also returns each person's sightings. It selects each frame
// whose RoundOffset is in requiredOffsets.
func ScanSightings(ctx context.Context, source string, parallelCount int, scanFrame FrameScanner, requiredOffsets map[time.Duration]bool, sidecar Sidecar) (*Report, [][]Sighting, error) {
	var (
		workers  errgroup.Group
		readGaps []Gap
		duration time.Duration
		readErr  error
	)
	workers.SetLimit(parallelCount)
	ordered := make(chan chan scannedFrame, 4*parallelCount)
	reader := Reader{Source: source, requiredOffsets: requiredOffsets, Sidecar: sidecar, OnGap: func(gap Gap) { readGaps = append(readGaps, gap) }, OnFrame: func(frame Frame) {
		pending := make(chan scannedFrame, 1)
		ordered <- pending
		workers.Go(func() error {
			result, err := scanFrame(ctx, frame)
			if err != nil && ctx.Err() != nil {
				err = errors.New(reasonInterrupted)
			}
			pending <- scannedFrame{frame, result, err}
			return nil
		})
	}}
	go func() {
		defer close(ordered)
		duration, readErr = reader.ReadFrames(ctx)
	}()
	m := merger{hasVerdict: map[executor.Verdict]bool{}}
	for pending := range ordered {
		m.addFrame(<-pending)
	}
	if m.report.FrameCount == 0 {
		return nil, nil, cmp.Or(readErr, errors.New("the video has no frame"))
	}
	if reader.clip.sidecarErr != nil {
		m.report.Warnings = append(m.report.Warnings, reader.clip.sidecarErr.Error())
	}
	err := cmp.Or(readErr, m.firstErr)
	if err == nil && len(readGaps) > 0 {
		err = fmt.Errorf("a part of the video was not scanned: %s", readGaps[0].Reason)
	}
	return m.finishReport(duration, readGaps), m.tracker.listSightings(), err
}

// merger builds a report from the results of the frames, in their order.
type merger struct {
	report          Report
	tracker         tracker
	hasVerdict      map[executor.Verdict]bool
	unlocatedCount  int
	lacksResolution bool
	bestConfidence  float64
	firstErr        error
	// gapReason is empty unless the latest frame, at gapStart, was not scanned.
	gapReason string
	gapStart  time.Duration
}

func (m *merger) closeGap(end time.Duration) {
	if m.gapReason != "" {
		m.report.Gaps, m.gapReason = append(m.report.Gaps, newGap(m.gapStart, end, m.gapReason)), ""
	}
}

func (m *merger) addFrame(frame scannedFrame) {
	report, result, index := &m.report, frame.result, m.report.FrameCount
	report.FrameCount++
	m.closeGap(frame.Offset)
	m.tracker.shiftView(frame.shift)
	if frame.err != nil {
		m.firstErr = cmp.Or(m.firstErr, fmt.Errorf("a part of the video was not scanned: %w", frame.err))
		m.gapStart, m.gapReason = frame.Offset, frame.err.Error()
		return
	}
	m.hasVerdict[result.GetVerdictIgnoringResolution()], report.Width, report.Height = true, result.Width, result.Height
	if result.Position == nil {
		m.unlocatedCount++
	}
	if result.Verdict == executor.VerdictBlank || result.Verdict == executor.VerdictNotThermal {
		m.gapStart, m.gapReason = frame.Offset, result.GetSummary()
		return
	}
	report.Position, report.CaptureTime = cmp.Or(report.Position, result.Position), cmp.Or(report.CaptureTime, result.CaptureTime)
	if len(result.Detections) > 0 && result.Detections[0].Confidence > m.bestConfidence {
		m.bestConfidence, report.Position, report.CaptureTime = result.Detections[0].Confidence, result.Position, result.CaptureTime
	}
	report.ResolutionM, m.lacksResolution = max(report.ResolutionM, result.ResolutionM), m.lacksResolution || result.ResolutionM == 0
	m.tracker.addDetections(result, index, ConvertToSeconds(frame.Offset))
	for _, footprint := range result.Footprints {
		footprint.Frame = index
		report.Footprints = append(report.Footprints, footprint)
	}
	for _, warning := range result.Warnings {
		if warning != executor.UnknownResolutionText { // it qualifies a verdict, and finishReport decides the video's
			report.AddWarning(warning)
		}
	}
}

func (m *merger) finishReport(duration time.Duration, readGaps []Gap) *Report {
	m.closeGap(duration)
	report := &m.report
	report.DurationS, report.Detections = ConvertToSeconds(duration), m.tracker.listDetections()
	report.Gaps = mergeGaps(append(report.Gaps, readGaps...), report.DurationS)
	for _, gap := range report.Gaps {
		report.Warnings = append(report.Warnings, gap.String())
	}
	if m.unlocatedCount > 0 {
		report.Warnings = append(report.Warnings, fmt.Sprintf("no ground position: %d of %d frames have no position from a subtitle track or an .SRT file", m.unlocatedCount, report.FrameCount))
	}
	if m.lacksResolution {
		report.ResolutionM = 0
	}
	report.Verdict = m.getVerdict(m.firstErr != nil || len(readGaps) > 0)
	report.RequireKnownResolution()
	return report
}

// getVerdict never clears a video on a part of it.
func (m *merger) getVerdict(hasFailure bool) executor.Verdict {
	for verdict := range m.hasVerdict {
		if verdict == executor.VerdictPeopleFound || verdict == executor.VerdictHotSpotsFound || len(m.hasVerdict) == 1 && !hasFailure {
			return verdict
		}
	}
	return executor.VerdictInconclusive
}
