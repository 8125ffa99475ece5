package service

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/compute/executor"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

const (
	// Footprints are collected for coverageDelay. Each open message in the outbox adds coverageDelayPerMessage,
	// so that a long partition fills the outbox with few of them.
	coverageDelay, coverageDelayPerMessage = 2 * time.Second, 20 * time.Millisecond
	maxCoverageBytes                       = message.MaxBodyBytes / 2
	// groundWithdrawalKeyPrefix and a job's ID form the idempotency key of the withdrawal of its footprints.
	groundWithdrawalKeyPrefix = "ground-withdrawal/"
)

// coverageSender tells the command posts which ground the handheld's scans have searched. It keeps nothing on
// disk: a footprint that a crash or a full outbox loses shows as unsearched ground, which is the safe error.
type coverageSender struct {
	handheld  *Handheld
	scans     []client.CoveredScan
	sizeBytes int
}

// observeCoverage must precede the observer that clears a job's flag in dueKeys.
func (h *Handheld) observeCoverage() { h.member.Jobs.Observe((&coverageSender{handheld: h}).addJob) }

// addJob takes only a scan whose findings are reported.
func (s *coverageSender) addJob(status job.Status) {
	h := s.handheld
	if status.State != job.Succeeded || !h.Jobs.dueKeys[status.IdempotencyKey] || !bytes.Contains(status.Output, []byte(`"footprints"`)) {
		return
	}
	result, err := h.service.config.Imaging.ParseResult(status.Kind, status.Output)
	if err != nil {
		return
	}
	var final Job
	h.member.Store.Prefetch(func() { final, _ = h.Jobs.describeJob(status) }, func() { // a failed read costs only the image's name
		for _, footprint := range result.Footprints {
			s.addScan(convertFootprint(client.CoveredScan{JobID: status.ID.String(), ImageName: final.Name, CapturedAt: result.CapturedAt}, result, footprint))
		}
	})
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

func (s *coverageSender) addScan(scan client.CoveredScan) {
	h := s.handheld
	if len(s.scans) == 0 {
		h.service.config.Loop.After(coverageDelay+time.Duration(h.member.Messages.GetOpenCount())*coverageDelayPerMessage, s.sendScans)
	}
	s.scans, s.sizeBytes = append(s.scans, scan), s.sizeBytes+len(encodeRecord(scan))
	if s.sizeBytes >= maxCoverageBytes {
		s.sendScans()
	}
}

func (s *coverageSender) sendScans() {
	h, scans := s.handheld, s.scans
	s.scans, s.sizeBytes = nil, 0
	if len(scans) == 0 {
		return
	}
	h.sendCoverage(client.Coverage{Scans: scans}, "", func(result SendResult) {
		if result.Err != nil {
			h.service.config.Logger.Warn("footprints were not sent", "footprint_count", len(scans), "error", result.Err)
		}
	})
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
