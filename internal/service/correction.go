package service

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/compute/thermal"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Correction is what the drones have found out against a job's committed result, or the result that they had for a job
// that ended as job.Unknown. The outcome stays in the ledger.
type Correction struct {
	State job.CorrectionState `json:"state"`
	Drone mesh.NodeID         `json:"drone"` // that made it
	// Output, unless nil, is the result to go by. That of an undecided dispute is kept only if it has more
	// detections, because a miss costs more than a false alarm.
	Output []byte `json:"output,omitempty"`
}

// GetBestOutput returns the output of the job's correction, or else the committed one.
func (j Job) GetBestOutput() []byte {
	if j.Correction != nil && j.Correction.Output != nil {
		return j.Correction.Output
	}
	return j.Output
}

// IsInDoubt reports whether a doubt or a dispute has left the job's image unscanned.
func (j Job) IsInDoubt() bool {
	return j.Correction != nil && j.Correction.State != job.Corrected && j.GetFinding() == client.FindingNotScanned
}

// getReportedOutput returns the output that the job's latest survivor report summarizes, or would.
func (j Job) getReportedOutput() []byte {
	if j.ReportRevision > 0 {
		return j.RevisedOutput
	}
	return j.Output
}

// getReportKey returns the idempotency key of the job's latest survivor report.
func (j Job) getReportKey() string {
	if j.ReportRevision > 0 {
		return fmt.Sprintf("%s%s/%d", reportKeyPrefix, j.ID, j.ReportRevision)
	}
	return reportKeyPrefix + j.ID.String()
}

// contradictsLocalScan reports whether a drone's result shows that local, which the handheld has computed, may have missed somebody.
// The drones of a job that the handheld took back compare bytes, and those differ between builds. Their doubts concern
// only their own work, and have no result.
func contradictsLocalScan(remote, local executor.Result) bool {
	const minIoU = 0.5
	if len(remote.Detections) == 0 {
		return local.Verdict == executor.VerdictNobodyFound && remote.Verdict != "" && remote.Verdict != local.Verdict
	}
	return len(remote.Detections) > len(local.Detections) || slices.ContainsFunc(remote.Detections, func(found thermal.Detection) bool {
		return !slices.ContainsFunc(local.Detections, func(known thermal.Detection) bool { return known.Frame == found.Frame && known.GetIoU(found) >= minIoU })
	})
}

// handleCorrection stores received in the job's note, reports the people in it, and takes back the job's searched ground.
// It calls confirm once all of that survives a crash. Otherwise the drone sends the correction again.
func (r *Reporter) handleCorrection(final job.Status, received job.Correction, confirm func()) {
	parseResult, jobs := r.service.config.Imaging.ParseResult, r.handheld.Jobs
	committed, _ := parseResult(final.Kind, final.Output) // an output that is no scan has no detections
	var corrected executor.Result
	if received.Output != nil {
		corrected, _ = parseResult(final.Kind, received.Output)
	}
	if final.IsLocal() && final.State == job.Succeeded && !contradictsLocalScan(corrected, committed) {
		confirm()
		return
	}
	var isPostponed, isRevised bool
	var updatedNote *Note
	jobs.updateNote(final.ID, func(note *Note) {
		updatedNote = note
		correction := &Correction{State: received.State, Drone: received.Drone}
		bestOutput := final.Output
		if earlier := note.Correction; earlier != nil {
			if earlier.State == job.Corrected {
				return
			}
			correction.State, correction.Output = max(earlier.State, received.State), earlier.Output
			if earlier.Output != nil {
				bestOutput = earlier.Output
			}
		}
		best, _ := parseResult(final.Kind, bestOutput)
		isAdopted := received.State == job.Corrected || len(corrected.Detections) > len(best.Detections) || bestOutput == nil && received.Output != nil
		if isAdopted {
			correction.Output = received.Output
		} else if note.Correction != nil && note.Correction.State >= received.State {
			return
		}
		needsReport := isAdopted && corrected.Verdict == executor.VerdictPeopleFound && newJob(final, encodeRecord(note)).ShouldReport &&
			!note.IsReportWithdrawn && !bytes.Equal(note.RevisedOutput, correction.Output)
		// A note follows one report at a time, so the next waits until a command post has the earlier one.
		isPostponed = needsReport && jobs.dueKeys[final.IdempotencyKey] && !isRevised
		if isPostponed {
			if note.Correction == nil && correction.State == job.Corrected { // a lower state, so that it is not taken for stored
				note.Correction = &Correction{State: job.Disputed, Drone: correction.Drone}
			}
			return
		}
		note.Correction, isRevised = correction, needsReport
		if needsReport {
			note.ReportRevision, note.RevisedOutput = note.ReportRevision+1, correction.Output
			note.ReportMessageID, note.ReportCopyID, note.IsReported, note.IsReportMissed = "", "", false, false
			jobs.setDueFlag(final.IdempotencyKey, true) // the note's sync covers it
		}
	}, func() {
		jobs.waiters.notifyWaiters(final.ID.String())
		if isRevised {
			r.reportOutcome(final)
		}
		finish := func(err error) {
			if !isPostponed && (err == nil || errors.Is(err, message.ErrKeyConflict)) {
				confirm()
			}
		}
		// A rollback may have erased the committed result whose ground a command post has.
		hasGround := len(committed.Footprints) > 0 || final.State != job.Succeeded && received.State != job.Recovered
		jobs.storeFrameFinding(newJob(final, encodeRecord(updatedNote)), func(err error) {
			if hasGround {
				r.handheld.withdrawGround(final.ID, func(sendErr error) { finish(cmp.Or(err, sendErr)) })
			} else {
				finish(err)
			}
		})
	})
}
