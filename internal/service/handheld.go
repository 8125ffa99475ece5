package service

import (
	"context"
	"maps"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/mission/roster"
	"github.com/vuhara/swarmnet/internal/protocol/job"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// Handheld is the goroutine-safe handle of one handheld. Each of its components has one job and owns its state.
type Handheld struct {
	service *Service
	member  Member

	Submitter   *Submitter
	Jobs        *JobTable
	Reports     *Reporter
	Outbox      *Outbox
	Inbox       *Inbox
	Attachments *AttachmentStore
	Phones      *PhoneRegistry
	Guests      *GuestTable
	Positions   *PositionTracker
	Records     *RecordStore
	Log         *MissionLog

	coverage      *coverageSender
	derived       derivedRecords
	phoneReceipts phoneReceiptQueue
}

// component holds the dependencies of each component of a Handheld.
type component struct {
	handheld *Handheld
	service  *Service
	member   *Member
}

// Status is a snapshot of a handheld.
type Status struct {
	roster.Contact
	Position         *client.Position // nil without a fix
	HandheldPosition *client.Position // is Position, unless that is the last report of the user's own browser
	Drones           []mesh.NodeID    // the drones that it has a link to
	Mission          string           // its fingerprint
	ScanCoreCount    int              // for local scans
	// Gateway is set if the link passes RelayCount other handhelds. It is the one that hears the drone.
	Gateway          *roster.Contact
	RelayCount       int
	NearbyCount      int // of the handhelds that it reaches without a drone
	CarriedCount     int // of other handhelds' urgent messages
	OpenJobCount     int
	OpenMessageCount int // sent and not yet delivered
	InboxCursor      uint64
	InboxReadCursor  uint64 // the user has acknowledged every entry up to it
	IsRecovering     bool
	Faults           map[string]string
	Limitations      []string
	Versions         mesh.Versions
	Unreadable       mesh.Counters
}

// GetMissionFingerprint returns Status.Mission. It may be called outside the loop.
func (s *Service) GetMissionFingerprint() string {
	return s.config.Keyring.GetRoster().GetFingerprint()
}

func newHandheld(service *Service, member Member) *Handheld {
	h := &Handheld{service: service, member: member}
	base := component{h, service, &h.member}
	h.Submitter, h.Reports, h.Records = &Submitter{component: base}, &Reporter{component: base}, &RecordStore{base}
	h.Submitter.swarmWindow = swarmWindow{roomFreed: make(chan struct{}, 1), pending: map[job.ID]bool{}}
	h.Jobs = &JobTable{component: base, dueKeys: map[string]bool{}, noteBits: map[uint64]uint64{}, waiters: waiterSet{}}
	h.Outbox, h.Inbox = &Outbox{component: base, waiters: waiterSet{}}, &Inbox{component: base, waiters: waiterSet{}}
	h.Attachments = &AttachmentStore{component: base, waiters: waiterSet{}}
	h.Phones, h.Guests = &PhoneRegistry{component: base}, &GuestTable{component: base}
	h.Positions = &PositionTracker{component: base, devicePositions: map[string]devicePosition{}}
	h.derived, h.phoneReceipts = derivedRecords{component: base, pendingCounts: map[uint64]int{}}, phoneReceiptQueue{component: base}
	h.Phones.recoverPhones()
	h.Inbox.recoverCorrespondents()
	h.Guests.recoverGuests()
	h.Log = &MissionLog{component: base}
	h.Log.startReplica()
	h.Phones.replicatePairings()
	h.Positions.recoverRemotePosition()
	member.Messages.SetNoticeBuilder(h.Outbox.buildNotice)
	member.Messages.SetLossNoticeBuilder(h.Outbox.buildLossNotice)
	member.Messages.SetRepeatBuilder(buildRepeatBody)
	observer := service.config.Observer
	h.observeCoverage()
	member.Jobs.ObserveDelays(func(id job.ID) { h.Jobs.waiters.notifyWaiters(id.String()) })
	member.Jobs.Observe(func(status job.Status) {
		if observer.OnJob != nil {
			observer.OnJob(member.ID, status)
		}
		h.Submitter.swarmWindow.recordJob(status)
		h.Submitter.watchOpenJob(status)
		h.Jobs.handleJob(status)
	})
	member.Messages.Observe(func(status message.Status) {
		if observer.OnSent != nil {
			observer.OnSent(member.ID, status)
		}
		h.Outbox.recordMessageLatency(status)
		if len(h.Outbox.waiters) > 0 {
			h.Outbox.waiters.notifyWaiters(status.ID.String())
		}
	})
	member.Messages.ObserveInbox(func(delivery message.Delivery) {
		if observer.OnDelivery != nil {
			observer.OnDelivery(member.ID, delivery)
		}
		if len(h.service.config.Keyring.GetBulletins()) != h.service.bulletinCount { // the roster must have a new sender before its message is read
			h.service.refreshRoster()
		}
		h.Log.replica.Receive(delivery)
		h.derived.applyDelivery(delivery)
		h.Inbox.waiters.notifyWaiters("")
	})
	h.Attachments.observeAttachments()
	h.Reports.observeReports()
	h.Jobs.recoverJobs()
	h.Reports.recoverWithdrawals()
	h.phoneReceipts.recoverReceipts()
	if member.Presence != nil {
		h.Positions.startPositionReports()
	}
	return h
}

// GetContact returns the handheld's ID, callsign and team. It may be called on the loop.
func (h *Handheld) GetContact() roster.Contact { return h.GetRoster().GetContact(h.member.ID) }

// GetRoster returns the mission's callsigns and teams. It may be called on the loop.
func (h *Handheld) GetRoster() *roster.Roster { return h.service.GetRoster() }

// GetStatus returns the user's position, and the handheld's coverage and backlog.
func (u User) GetStatus(ctx context.Context) (Status, error) {
	return callOnLoop(ctx, u.service, func() (Status, error) { return u.getStatus(), nil })
}

func (u User) getStatus() Status {
	h := u.Handheld
	status := Status{
		Contact:          u.GetContact(),
		Mission:          h.service.GetMissionFingerprint(),
		Faults:           maps.Clone(h.member.Environment.Faults),
		ScanCoreCount:    h.service.config.LocalScanners.getCoreCount(),
		Limitations:      h.member.Environment.Limitations,
		Versions:         h.member.Environment.Versions,
		Unreadable:       maps.Clone(h.member.Environment.Unreadable),
		OpenJobCount:     h.member.Jobs.GetOpenCount(),
		OpenMessageCount: h.member.Messages.GetOpenCount(),
	}
	status.Position, _ = h.Positions.getPosition(u.Phone)
	if u.Phone == "" && h.Positions.isOwnerAtRemoteDevice() { // a mayday takes this position
		status.Position = h.Positions.getReportedPosition("")
	}
	if u.Phone != "" {
		status.HandheldPosition, _ = h.Positions.getPosition("")
	} else if h.member.Navigator.GetFix().Valid || h.Positions.hasDevicePosition() {
		status.HandheldPosition = status.Position
	}
	_, status.InboxCursor = h.member.Messages.GetInboxRange()
	status.InboxReadCursor = h.member.Messages.GetReadCursor(u.Phone)
	for open := range h.member.Jobs.GetOpenJobs() {
		status.IsRecovering = status.IsRecovering || open.IsRecovering
	}
	for _, link := range h.member.Links.GetDroneLinks() {
		status.Drones = append(status.Drones, link.Peer.ID)
	}
	if uplink := h.member.Links.GetUplink(); uplink.HopCount > 1 && len(status.Drones) > 0 {
		status.Gateway, status.RelayCount = new(h.GetRoster().GetContact(uplink.Gateway)), uplink.HopCount-1
	}
	status.NearbyCount, status.CarriedCount = len(h.member.Links.ListDirectPeers()), h.member.Messages.GetCarriedCount()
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

// GetOpenCount returns the number of unfinished jobs, unsent reports, undelivered messages and open attachments. It must
// be called on the loop.
func (h *Handheld) GetOpenCount() int {
	return max(h.member.Jobs.GetOpenCount(), len(h.Jobs.dueKeys)) + h.member.Messages.GetOpenCount() + h.member.Attachments.GetOpenCount()
}
