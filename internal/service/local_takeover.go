package service

import (
	"context"
	"errors"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/job"
)

// A job of client.ScanOnAny that allows a late result is never refused, so it could wait for the swarm for ever. The
// handheld scans it itself once the swarm has not accepted it in time, or is out of reach.
const (
	takeoverInterval = time.Second
	// takeoverPause is how long further requests avoid the swarm after a takeover.
	takeoverPause = 5 * time.Second
)

// takeoverState belongs to the loop.
type takeoverState struct {
	// seenAt holds when each open job that the handheld may scan was first seen.
	seenAt map[job.ID]time.Time
	// isActive reports that a review is scheduled, or that a scan is in progress.
	isActive bool
}

// watchOpenJob takes each durable state of a job, and the open jobs of a start.
func (s *Submitter) watchOpenJob(status job.Status) {
	state := &s.takeover
	if status.State.IsFinal() {
		delete(state.seenAt, status.ID)
		return
	}
	if s.service.config.LocalScanners == nil || !status.AllowLate || !state.seenAt[status.ID].IsZero() || !newJob(status, nil).MayScanLocally {
		return
	}
	if state.seenAt == nil {
		state.seenAt = map[job.ID]time.Time{}
	}
	state.seenAt[status.ID] = time.Now()
	if !state.isActive {
		state.isActive = true
		s.service.config.Loop.After(takeoverInterval, s.reviewOpenJobs)
	}
}

// reviewOpenJobs starts the scan of the oldest job that the swarm does not advance.
func (s *Submitter) reviewOpenJobs() {
	hasCoverage := len(s.member.Links.GetDroneLinks()) > 0
	for status, input := range s.member.Jobs.GetOpenJobs() {
		seenAt, isWatched := s.takeover.seenAt[status.ID]
		isStalled := !hasCoverage || status.State == job.Pending && time.Since(seenAt) >= job.RefusalTimeout
		if isWatched && isStalled && !status.IsRecovering && input != nil && s.service.config.LocalScanners.checkKind(status.Kind) == nil {
			s.swarmWindow.closeFor(takeoverPause)
			go s.scanOpenJob(status, input)
			return
		}
	}
	if s.takeover.isActive = len(s.takeover.seenAt) > 0; s.takeover.isActive {
		s.service.config.Loop.After(takeoverInterval, s.reviewOpenJobs)
	}
}

// scanOpenJob runs outside the loop. The first outcome, its own or that of the drones, is committed.
func (s *Submitter) scanOpenJob(status job.Status, input []byte) {
	pool := s.service.config.LocalScanners
	request := JobRequest{Request: job.Request{Kind: status.Kind, Input: input}, ReceivedAt: time.Now()}
	scanner, err := pool.acquireScanner(pool.ctx, status.Urgent, nil)
	if err == nil {
		request, err = User{Handheld: s.handheld}.scanRequest(pool.ctx, request, request, scanner)
	}
	if errors.Is(err, context.Canceled) {
		return
	}
	s.service.config.Loop.Post(func() {
		if err != nil {
			s.service.config.Loop.After(takeoverInterval, s.reviewOpenJobs)
			return
		}
		delete(s.takeover.seenAt, status.ID) // it stays open until its outcome is synced
		s.member.Jobs.CompleteLocally(status.ID, *request.Local)
		s.reviewOpenJobs()
	})
}
