package service

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Handheld is the goroutine-safe handle of one handheld.
type Handheld struct {
	service *Service
	member  Member

	// dueKeys holds the idempotency keys of the jobs that have the flag of duePrefix.
	dueKeys                                 map[string]bool
	posted                                  []postedMessage          // see sendInOrder
	maydays                                 map[string]*activeMayday // by User.Phone
	hasLog                                  bool                     // see RegisterLog
	generatedKeyCount                       uint64
	undecided                               sync.Map // of undecidedJob, by job ID
	jobWaiters, outboxWaiters, inboxWaiters waiterSet
	reports                                 reportState
	attachmentWaiters                       waiterSet
	deviceReport                            PositionReport            // see SetDeviceReport
	devicePositions                         map[string]devicePosition // by User.Phone
	phones, revokedPhones                   atomic.Pointer[phoneTable]
}

// Status is a snapshot of a handheld.
type Status struct {
	Contact
	Position         *client.Position // nil without a fix
	Drones           []mesh.NodeID    // the drones that it has a link to
	OpenJobCount     int
	OpenMessageCount int // sent and not yet delivered
	InboxCursor      uint64
	InboxReadCursor  uint64 // the user has acknowledged every entry up to it
	IsRecovering     bool
	Faults           map[string]string
}

func newHandheld(service *Service, member Member) *Handheld {
	h := &Handheld{
		service: service, member: member, jobWaiters: waiterSet{}, outboxWaiters: waiterSet{}, inboxWaiters: waiterSet{},
		devicePositions: map[string]devicePosition{}, dueKeys: map[string]bool{},
	}
	h.recoverPhones()
	h.recoverMaydays()
	h.recoverCorrespondents()
	member.Messages.ObserveAbandoned(h.notifyAbandoned)
	observer := service.config.Observer
	h.observeCoverage()
	member.Jobs.Observe(func(status job.Status) {
		if observer.OnJob != nil {
			observer.OnJob(member.ID, status)
		}
		h.handleJob(status)
	})
	member.Messages.Observe(func(status message.Status) {
		if observer.OnSent != nil {
			observer.OnSent(member.ID, status)
		}
		h.recordMessageLatency(status)
		if len(h.outboxWaiters) > 0 {
			h.outboxWaiters.notifyWaiters(status.ID.String())
		}
	})
	member.Messages.ObserveInbox(func(delivery message.Delivery) {
		if observer.OnDelivery != nil {
			observer.OnDelivery(member.ID, delivery)
		}
		if len(h.service.config.Keyring.GetBulletins()) != h.service.bulletinCount { // the roster must have a new sender before its message is read
			h.service.refreshRoster()
		}
		h.endClosedMaydays(delivery)
		h.recordCorrespondent(delivery)
		h.inboxWaiters.notifyWaiters("")
	})
	h.observeAttachments()
	h.observeReports()
	h.recoverJobs()
	if member.Presence != nil {
		h.startPositionReports()
	}
	return h
}

// GetContact returns the handheld's ID, callsign and team. It may be called on the loop.
func (h *Handheld) GetContact() Contact { return h.GetRoster().GetContact(h.member.ID) }

// GetRoster returns the mission's callsigns and teams. It may be called on the loop.
func (h *Handheld) GetRoster() *Roster { return h.service.GetRoster() }

// GetStatus returns the user's position, and the handheld's coverage and backlog.
func (u User) GetStatus(ctx context.Context) (Status, error) {
	return callOnLoop(ctx, u.service, func() (Status, error) { return u.getStatus(), nil })
}

func (u User) getStatus() Status {
	h := u.Handheld
	status := Status{
		Contact:          u.GetContact(),
		Faults:           maps.Clone(h.member.Environment.Faults),
		OpenJobCount:     h.member.Jobs.GetOpenCount(),
		OpenMessageCount: h.member.Messages.GetOpenCount(),
	}
	status.Position, _ = h.getPosition(u.Phone)
	_, status.InboxCursor = h.member.Messages.GetInboxRange()
	status.InboxReadCursor = h.member.Messages.GetReadCursor(u.Phone)
	for open := range h.member.Jobs.GetOpenJobs() {
		status.IsRecovering = status.IsRecovering || open.IsRecovering
	}
	for _, link := range h.member.Links.GetDroneLinks() {
		status.Drones = append(status.Drones, link.Peer.ID)
	}
	return status
}

func (h *Handheld) getNow() time.Duration { return h.member.Environment.Clock.Now() }

// runUntilDone calls start on the loop, and returns the error that start later passes to done.
func (h *Handheld) runUntilDone(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	if err := h.service.config.Loop.Call(ctx, func() { start(func(err error) { result <- err }) }); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// StartMessage sends a message. It must be called on the loop. It returns at once, and
// Observer.OnSent follows the message.
func (h *Handheld) StartMessage(request message.Request) (message.Status, error) {
	status, err := h.member.Messages.Send(request)
	if status.State == message.Pending {
		h.trackMayday(status)
	}
	return status, err
}

// GetOpenCount returns the number of unfinished jobs, unsent reports, undelivered messages and open attachments. It must
// be called on the loop.
func (h *Handheld) GetOpenCount() int {
	return max(h.member.Jobs.GetOpenCount(), len(h.dueKeys)) + h.member.Messages.GetOpenCount() + h.member.Attachments.GetOpenCount()
}
