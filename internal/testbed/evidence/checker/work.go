package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/audit"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/compute/workmodel"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/history"
	"github.com/vuhara/swarmnet/internal/testbed/model/synthetic"
	"github.com/vuhara/swarmnet/internal/testbed/model/wifi/hardware"
)

const (
	// roundingTolerance covers the microseconds in which pieces are recorded.
	roundingTolerance = 3 * time.Microsecond
	// A radio's budget allows a short burst, and the coded size of an image is an estimate.
	uploadBurst, minUploadShare = 5 * time.Millisecond, 0.9
)

// processor identifies one incarnation of a drone, and thereby one clock.
type processor struct {
	drone   mesh.NodeID
	clockID int64
}

type occupancy struct {
	start, end time.Duration
	jobID      string
}

// checkWork requires that paced compute is honest: every result was paid for in full, no row was
// worked on before it arrived, and no drone did more pieces at once than it has cores. A repeat pays for no result.
func (c *checker) checkWork() {
	occupancies := map[processor][]occupancy{}
	var processors []processor // in a repeatable order
	for _, record := range c.index.Jobs {
		if record.Submitted == nil {
			continue
		}
		var paidParts []job.Part
		for _, entry := range record.Audit {
			if entry.Kind != audit.Stopped && entry.Kind != audit.Repeated || entry.Work == nil {
				continue
			}
			key, clock := processor{entry.Drone, entry.Work.ClockID}, time.Duration(entry.Work.ClockUS)*time.Microsecond
			if _, isKnown := occupancies[key]; !isKnown {
				occupancies[key], processors = nil, append(processors, key)
			}
			for _, subpart := range append([]*audit.Work{entry.Work}, entry.Work.OtherSubparts...) {
				if c.checkPieces(record, entry, subpart) && entry.Completed {
					paidParts = append(paidParts, getPart(subpart))
				}
				for _, piece := range subpart.Pieces {
					occupancies[key] = append(occupancies[key], occupancy{clock + piece.StartedAt, clock + piece.EndedAt, record.ID})
				}
			}
		}
		outcome, paidShare := record.GetOutcome(), measureCoverage(paidParts)
		if outcome != nil && outcome.Status == job.Succeeded && paidShare < 0.999 && !c.isEvidenceLost(record) {
			c.addViolation(Evidence, "%s succeeded, but the audit logs show complete work for only %.0f%% of it", record.ID, 100*paidShare)
		}
	}
	for _, key := range processors {
		pieces := occupancies[key]
		slices.SortFunc(pieces, func(a, b occupancy) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
		var running []occupancy
		for _, next := range pieces {
			running = slices.DeleteFunc(running, func(previous occupancy) bool { return next.start >= previous.end-roundingTolerance })
			if coreCount := c.Paced.GetPace(key.drone).CoreCount; len(running) >= coreCount {
				c.addViolation(Evidence, "%s worked on %s and %s at once, and so on %d pieces with %d cores", key.drone, running[0].jobID, next.jobID, len(running)+1, coreCount)
			}
			running = append(running, next)
		}
	}
}

func getPart(work *audit.Work) job.Part {
	return job.Part{Index: work.PartIndex, Count: work.PartCount, Shift: work.PartShift, SubpartIndex: work.SubpartIndex, SubpartCount: work.SubpartCount}
}

// measureCoverage returns the share of an image's width that lies in any of parts.
func measureCoverage(parts []job.Part) (share float64) {
	slices.SortFunc(parts, func(a, b job.Part) int {
		aLeft, _ := a.GetBounds()
		bLeft, _ := b.GetBounds()
		return cmp.Compare(aLeft, bLeft)
	})
	coveredUntil := 0.0
	for _, part := range parts {
		left, right := part.GetBounds()
		share, coveredUntil = share+max(0, right-max(left, coveredUntil)), max(coveredUntil, right)
	}
	return share
}

// isEvidenceLost reports whether any drone's audit log of the time of the job was destroyed.
func (c *checker) isEvidenceLost(record *history.Job) bool {
	for index := 0; c.IsAuditLost != nil && index < c.Paced.GetDroneCount(); index++ {
		if c.IsAuditLost(mesh.DroneID(index), record.Submitted.Time) {
			return true
		}
	}
	return false
}

// checkPieces compares one subpart of the execution of entry with the work model, and reports whether it consumed every row.
func (c *checker) checkPieces(record *history.Job, entry history.AuditRecord, recorded *audit.Work) (isComplete bool) {
	work := job.Work{Bytes: record.Submitted.SizeBytes, Columns: recorded.Columns, Rows: recorded.Rows}
	duration := c.Paced.GetPace(entry.Drone).GetDuration(record.ID, work, getPart(recorded))
	// The handheld's history, not the drone, bounds when a row can have arrived.
	submittedAt, uploadTime := (record.Submitted.Time - entry.Time - c.ClockTolerance).Duration(), c.getMinUploadTime(work.Bytes)
	consumedRows, rowCount := 0, workmodel.GetRowCount(work)
	for index, piece := range recorded.Pieces {
		required := time.Duration(float64(duration) * (workmodel.GetDoneShare(work, piece.EndRow) - workmodel.GetDoneShare(work, consumedRows)))
		earliest := submittedAt + uploadTime*time.Duration(piece.EndRow)/time.Duration(rowCount) - uploadBurst
		switch {
		case piece.EndRow <= consumedRows || piece.EndRow > rowCount || piece.EndedAt > 0:
			c.addViolation(Evidence, "%s recorded a piece of %s out of order: %+v", entry.Drone, record.ID, piece)
		case index > 0 && piece.StartedAt < recorded.Pieces[index-1].EndedAt-roundingTolerance: // only a split, with its halo, uses two cores
			c.addViolation(Evidence, "%s worked on two pieces of one part of %s at once", entry.Drone, record.ID)
		case piece.StartedAt < max(piece.ArrivedAt, earliest):
			c.addViolation(Evidence, "%s worked on %d rows of %s %v before they had arrived", entry.Drone, piece.EndRow, record.ID, max(piece.ArrivedAt, earliest)-piece.StartedAt)
		case piece.EndedAt-piece.StartedAt < required-roundingTolerance:
			c.addViolation(Evidence, "%s spent %v on rows %d to %d of %s; they take %v", entry.Drone, piece.EndedAt-piece.StartedAt, consumedRows, piece.EndRow, record.ID, required)
		}
		consumedRows = piece.EndRow
	}
	return consumedRows == rowCount
}

// getMinUploadTime returns zero for real images, whose rows are not spread evenly over their bytes.
func (c *checker) getMinUploadTime(sizeBytes int) time.Duration {
	jobs, mbit := &c.Paced.Jobs, c.Paced.Radio.Handheld.DeviceMbit
	if len(jobs.Images) > 0 {
		return 0
	}
	if c.Paced.HasWiFi() {
		mbit = hardware.Rates[hardware.MCSCount-1].Mbit
	}
	if jobs.Compress {
		sizeBytes = min(sizeBytes, synthetic.EstimateCodedBytes(sizeBytes, jobs.NoiseCounts))
	}
	for _, event := range c.Paced.Events {
		if event.RateMbit != nil {
			mbit = max(mbit, *event.RateMbit)
		}
	}
	return time.Duration(minUploadShare * float64(sizeBytes) * 8 / mbit * float64(time.Microsecond))
}
