package attachment

import (
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
)

const (
	// maxAnnouncedCount descriptors fit one packet.
	maxAnnouncedCount = 60
	// announcementDelay lets the attachments of one report share an announcement.
	announcementDelay = 20 * time.Millisecond
	// Every refreshInterval the refreshCount most needed attachments are announced again. If the recipient had
	// forgotten one, after a restart or a partition, all others follow. The interval doubles while the recipient
	// knows them all and takes none, so that many holders with a backlog do not load its link.
	refreshInterval, maxRefreshInterval, refreshCount = 3 * time.Second, 30 * time.Second, 8
	// An unanswered announcement or submission is repeated after a time between these limits.
	minRetryInterval, maxRetryInterval = time.Second, 10 * time.Second
)

// descriptor is what a recipient needs to know to schedule its request.
type descriptor struct {
	id        ID
	sizeBytes int
	priority  Priority
}

// obligation is an attachment that this node may have to deliver.
type obligation struct {
	descriptor
	recipients                 []mesh.NodeID // those whose receipt has not arrived
	substitutes                []mesh.NodeID // nil after a receipt
	isAnnounced, isSubstituted bool
}

// announcer tells recipients which attachments this node holds for them. One announcement for each
// recipient is in flight, so an absent one costs a packet every maxRetryInterval and delays no other.
type announcer struct {
	*port
	backlogs map[mesh.NodeID]*recipientBacklog
}

type recipientBacklog struct {
	undelivered, unannounced priorityQueue[descriptor]
	inFlight                 []ID
	batchNumber              uint64
	timeoutCount             int
	idleRefreshCount         int
	timer                    timer.Timer
}

func newAnnouncer(p *port) *announcer {
	a := &announcer{port: p, backlogs: map[mesh.NodeID]*recipientBacklog{}}
	p.handlers[kindAcknowledgement] = a.handleAcknowledgement
	return a
}

// setAnnounced starts or ends the announcements of o.
func (a *announcer) setAnnounced(o *obligation, isAnnounced bool) {
	if o.isAnnounced == isAnnounced {
		return
	}
	o.isAnnounced = isAnnounced
	for _, recipient := range o.recipients {
		if isAnnounced {
			a.addToBacklog(recipient, o.descriptor)
		} else {
			a.removeFromBacklog(recipient, o.id)
		}
	}
}

// recordReceipt ends the obligation toward origin, or toward all substitutes if it is one.
func (a *announcer) recordReceipt(o *obligation, origin mesh.NodeID) {
	if slices.Contains(o.recipients, origin) {
		o.substitutes = nil
		a.removeRecipients(o, func(recipient mesh.NodeID) bool { return o.isSubstituted || recipient == origin })
	}
}

// removeRevoked ends the obligation toward the revoked recipients. If none is left, it begins that toward the substitutes.
func (a *announcer) removeRevoked(o *obligation, isRevoked func(mesh.NodeID) bool) {
	a.removeRecipients(o, isRevoked)
	if wasAnnounced := o.isAnnounced; len(o.recipients) == 0 {
		o.recipients, o.substitutes = slices.DeleteFunc(o.substitutes, isRevoked), nil
		o.isAnnounced, o.isSubstituted = false, true
		a.setAnnounced(o, wasAnnounced)
	}
}

// getAddressing returns what a drone needs to take o over. Substitutes without recipients are already in effect.
func (o *obligation) getAddressing() Addressing {
	if o.isSubstituted {
		return Addressing{Priority: o.priority, Substitutes: o.recipients}
	}
	return Addressing{o.priority, o.recipients, o.substitutes}
}

// removeRecipients ends the obligation toward the recipients that match.
func (a *announcer) removeRecipients(o *obligation, matches func(mesh.NodeID) bool) {
	o.recipients = slices.DeleteFunc(o.recipients, func(recipient mesh.NodeID) bool {
		isMatch := matches(recipient)
		if isMatch {
			a.removeFromBacklog(recipient, o.id)
		}
		return isMatch
	})
}

func (a *announcer) addToBacklog(recipient mesh.NodeID, added descriptor) {
	backlog := a.backlogs[recipient]
	if backlog == nil {
		backlog = &recipientBacklog{batchNumber: uint64(a.Random.Uint32())}
		backlog.timer.Fire = func() { a.sendAnnouncement(recipient, backlog) }
		a.backlogs[recipient] = backlog
	}
	backlog.undelivered[added.priority].Set(added.id, added)
	backlog.unannounced[added.priority].Set(added.id, added)
	if len(backlog.inFlight) == 0 {
		a.timers.ScheduleWithin(&backlog.timer, announcementDelay)
	}
}

func (a *announcer) removeFromBacklog(recipient mesh.NodeID, id ID) {
	backlog := a.backlogs[recipient]
	if backlog == nil {
		return
	}
	backlog.idleRefreshCount = 0
	backlog.undelivered.removeEntry(id)
	backlog.unannounced.removeEntry(id)
	if backlog.undelivered.getLength() == 0 {
		a.timers.Cancel(&backlog.timer)
		delete(a.backlogs, recipient)
	}
}

func (a *announcer) sendAnnouncement(recipient mesh.NodeID, backlog *recipientBacklog) {
	if len(backlog.inFlight) > 0 {
		backlog.timeoutCount++
	}
	queue, limit := &backlog.unannounced, maxAnnouncedCount
	if queue.getLength() == 0 {
		queue, limit = &backlog.undelivered, refreshCount
	}
	backlog.batchNumber++
	backlog.inFlight = backlog.inFlight[:0]
	record := wire.Buffer{byte(kindAnnouncement)}.Uint(backlog.batchNumber).Size(min(limit, queue.getLength()))
	for id, announced := range queue.iterateEntries() {
		if len(backlog.inFlight) == limit {
			break
		}
		backlog.inFlight = append(backlog.inFlight, id)
		record = append(record, id[:]...).Size(announced.sizeBytes).Byte(byte(announced.priority))
	}
	a.Counters["attachment_announcements"]++
	a.queueRecord(recipient, record, 0)
	a.timers.ScheduleAfter(&backlog.timer, a.ComputeBackoff(minRetryInterval+a.getPathDelay(), backlog.timeoutCount, maxRetryInterval))
}

func (a *announcer) handleAcknowledgement(recipient mesh.NodeID, _ ID, reader *wire.Reader) {
	batchNumber, hadUnknownEntry := reader.Uint(), reader.Bool()
	backlog := a.backlogs[recipient]
	if reader.Err() != nil || backlog == nil || batchNumber != backlog.batchNumber || len(backlog.inFlight) == 0 {
		return
	}
	unannouncedCount := backlog.unannounced.getLength()
	for _, id := range backlog.inFlight {
		backlog.unannounced.removeEntry(id)
	}
	wasRefresh := unannouncedCount == backlog.unannounced.getLength()
	if wasRefresh && !hadUnknownEntry {
		backlog.idleRefreshCount++
	} else if wasRefresh {
		for id, forgotten := range backlog.undelivered.iterateEntries() {
			backlog.unannounced[forgotten.priority].Set(id, forgotten)
		}
	}
	backlog.inFlight, backlog.timeoutCount = backlog.inFlight[:0], 0
	if backlog.unannounced.getLength() > 0 {
		a.timers.ScheduleAfter(&backlog.timer, 0)
	} else {
		a.timers.ScheduleAfter(&backlog.timer, a.ComputeBackoff(refreshInterval+a.getPathDelay(), backlog.idleRefreshCount, maxRefreshInterval))
	}
}
