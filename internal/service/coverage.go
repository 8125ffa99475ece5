package service

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// Footprints are collected for coverageDelay. Each open message in the outbox adds coverageDelayPerMessage,
	// so that a long partition fills the outbox with few of them.
	coverageDelay, coverageDelayPerMessage = 2 * time.Second, 20 * time.Millisecond
	maxCoverageBytes                       = message.MaxBodyBytes / 2
	// groundWithdrawalKeyPrefix and a job's ID form the idempotency key of the withdrawal of its footprints.
	groundWithdrawalKeyPrefix = "ground-withdrawal/"
	// groundFlagPrefix is followed by the ID of a job with footprints that the outbox lacks. The value is empty.
	groundFlagPrefix = "service/ground/"
)

// coverageSender tells the command posts which ground the handheld's scans have searched.
//
// Invariant: from a job's outcome until the outbox has its footprints, the disk has its due flag or its flag of groundFlagPrefix.
type coverageSender struct {
	handheld *Handheld
	// pending holds, for each job with the flag, the footprints that the outbox lacks.
	pending               ordered.Map[job.ID, []client.CoveredScan]
	sizeBytes             int // of pending
	isTimerSet, isSending bool
}

// observeCoverage must precede the observer that clears a job's flag in dueKeys, and recoverJobs.
func (h *Handheld) observeCoverage() {
	h.coverage = &coverageSender{handheld: h}
	h.member.Jobs.Observe(func(status job.Status) {
		if status.State == job.Succeeded && h.Jobs.dueKeys[status.IdempotencyKey] { // only a scan whose findings are reported
			h.coverage.addJob(status)
		}
	})
	for _, jobID := range store.ListFlags(h.member.Store, groundFlagPrefix) {
		h.coverage.recoverFlag(jobID)
	}
}

func (s *coverageSender) recoverFlag(jobID string) {
	var status job.Status
	var err error
	s.handheld.member.Store.Prefetch(func() { status, err = s.handheld.member.Jobs.Find(jobID) }, func() {
		if errors.Is(err, store.ErrUnreadable) {
			s.handheld.service.config.Loop.After(rewriteInterval, func() { s.recoverFlag(jobID) })
		} else if s.addJob(status); !s.pending.Has(status.ID) {
			s.writeFlag(jobID, false)
		}
	})
}

// recoverDueJob takes a final job whose due flag a start has found, and then calls then. A job with a note got its flag before that.
func (s *coverageSender) recoverDueJob(status job.Status, then func()) {
	var note []byte
	disk := s.handheld.member.Store
	disk.Prefetch(func() { note, _ = s.handheld.Jobs.readNote(status.ID, disk.Get) }, func() { // a footprint that is sent twice adds no ground
		if note == nil {
			s.addJob(status)
		}
		then()
	})
}

func (s *coverageSender) writeFlag(jobID string, isPending bool) {
	s.handheld.member.Store.Write(nil, store.Operation{Key: groundFlagPrefix + jobID, Delete: !isPending, UseReserve: true})
}

func (s *coverageSender) addJob(status job.Status) {
	if status.State != job.Succeeded || s.pending.Has(status.ID) || !bytes.Contains(status.Output, []byte(`"footprints"`)) {
		return
	}
	result, err := s.handheld.service.config.Imaging.ParseResult(status.Kind, status.Output)
	if err != nil || len(result.Footprints) == 0 {
		return
	}
	scans, name := make([]client.CoveredScan, len(result.Footprints)), newJob(status, nil).Name
	for index, footprint := range result.Footprints {
		scans[index] = convertFootprint(client.CoveredScan{JobID: status.ID.String(), ImageName: name, CapturedAt: result.CapturedAt}, result, footprint)
		s.sizeBytes += len(encodeRecord(scans[index]))
	}
	s.pending.Set(status.ID, scans)
	s.writeFlag(status.ID.String(), true)
	s.scheduleSend()
}

// convertFootprint completes scan, with corners that are rounded to 0.1 m.
func convertFootprint(scan client.CoveredScan, result executor.Result, footprint executor.Footprint) client.CoveredScan {
	scan.Quality = client.GroundQuality(footprint.Quality)
	for _, corner := range footprint.Outline {
		scan.Footprint = append(scan.Footprint, client.Position{Latitude: math.Round(corner.Latitude*1e6) / 1e6, Longitude: math.Round(corner.Longitude*1e6) / 1e6})
	}
	for _, detection := range result.Detections {
		if detection.Frame == footprint.Frame {
			scan.DetectionCount++
		}
	}
	return scan
}

// scheduleSend sends a full message at once, and any other after a delay.
func (s *coverageSender) scheduleSend() {
	h := s.handheld
	if s.sizeBytes >= maxCoverageBytes {
		s.sendScans()
	} else if s.pending.Len() > 0 && !s.isTimerSet {
		s.isTimerSet = true
		h.service.config.Loop.After(coverageDelay+time.Duration(h.member.Messages.GetOpenCount())*coverageDelayPerMessage, func() {
			s.isTimerSet = false
			s.sendScans()
		})
	}
}

// sendScans sends the oldest pending footprints in one message, and repeats that while the outbox refuses it.
func (s *coverageSender) sendScans() {
	if s.isSending || s.pending.Len() == 0 {
		return
	}
	h, sizeBytes := s.handheld, 0
	var scans []client.CoveredScan
	for _, ofJob := range s.pending.All() {
		for ; len(ofJob) > 0 && sizeBytes < maxCoverageBytes; ofJob = ofJob[1:] {
			scans, sizeBytes = append(scans, ofJob[0]), sizeBytes+len(encodeRecord(ofJob[0]))
		}
		if sizeBytes >= maxCoverageBytes {
			break
		}
	}
	s.isSending = true
	h.sendCoverage(client.Coverage{Scans: scans}, "", func(result SendResult) {
		if isTransientRefusal(result.Err) {
			h.service.config.Loop.After(coverageDelay, func() {
				s.isSending = false
				s.sendScans()
			})
			return
		}
		if result.Err != nil {
			h.service.config.Logger.Warn("footprints were not sent", "footprint_count", len(scans), "error", result.Err)
		}
		s.isSending, s.sizeBytes = false, s.sizeBytes-sizeBytes
		s.removeScans(len(scans))
		s.scheduleSend()
	})
}

// removeScans removes the oldest count pending footprints, and the flag of each job that has none left.
func (s *coverageSender) removeScans(count int) {
	for id, scans := range s.pending.All() {
		if count < len(scans) {
			s.pending.Set(id, scans[count:])
			return
		}
		count -= len(scans)
		s.pending.Delete(id)
		s.writeFlag(id.String(), false)
	}
}

func (h *Handheld) sendCoverage(coverage client.Coverage, idempotencyKey string, done func(SendResult)) {
	posts := slices.Clone(h.GetRoster().ListCommandPosts())
	if len(posts) == 0 { // the outbox keeps it for the catch-up of the next command post
		posts = append(posts, h.member.ID)
	}
	content := message.Content{ContentType: client.ContentTypeCoverage, Body: encodeRecord(coverage)}
	h.Outbox.sendInOrder(message.Request{Content: content, Recipients: posts, IdempotencyKey: idempotencyKey}, done)
}

// withdrawGround tells the command posts that the footprints of the result of job id do not count as searched. It calls
// done once that is on the handheld's disk.
func (h *Handheld) withdrawGround(id job.ID, done func(error)) {
	coverage := client.Coverage{Scans: []client.CoveredScan{}, WithdrawnJobIDs: []string{id.String()}}
	h.sendCoverage(coverage, groundWithdrawalKeyPrefix+id.String(), func(sent SendResult) { done(sent.Err) })
}
