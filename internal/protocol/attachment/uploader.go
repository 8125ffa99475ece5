package attachment

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

const (
	// queuedPrefix and an ID hold the size and the addressing of an attachment that is not yet stored.
	queuedPrefix = "attachment/queued/"
	// maxQueuedCount and maxQueuedBytes bound those attachments. A further one is refused.
	maxQueuedCount, maxQueuedBytes = 1 << 16, 512 << 20
	// maxCachedBytes bounds those of them that stay in memory for their first submission.
	maxCachedBytes = 1 << 20
	// uploadWindowBytes bounds the submissions in flight.
	uploadWindowBytes = 64 << 10
	// uploadHorizon is how long the link to a custodian should last.
	uploadHorizon = time.Second
)

// upload is an attachment of this handheld that is not yet stored. It waits in uploader.waiting, is in flight to
// custodian, or backs off on its timer.
type upload struct {
	obligation
	ciphertext               []byte // nil once it is only on disk
	custodian, lastCustodian mesh.NodeID
	failureCount             int
	detail                   string
	isLost                   bool
	isFinishing              bool // it is stored, but the disk does not say so yet
	timer                    timer.Timer
}

// uploader puts a handheld's attachments into custody. It announces by itself those that no drone has taken.
type uploader struct {
	*announcer
	archive   *archive
	isRevoked func(mesh.NodeID) bool
	onStored  func(ID)
	// listDirectPeers is EndpointConfig.ListDirectPeers.
	listDirectPeers func() []mesh.NodeID

	uploads                                 ordered.Map[ID, *upload]
	waiting                                 priorityQueue[*upload]
	queuedBytes, cachedBytes, inFlightBytes int
	unsyncedNotices                         map[ID]bool // see handleThirdCopy
	lostCount                               int
	submitTimer                             timer.Timer
}

func newUploader(disk *archive, isRevoked func(mesh.NodeID) bool, onStored func(ID)) *uploader {
	u := &uploader{announcer: newAnnouncer(disk.port), archive: disk, isRevoked: isRevoked, onStored: onStored, unsyncedNotices: map[ID]bool{}}
	u.submitTimer.Fire, u.listDirectPeers = u.submitWaiting, func() []mesh.NodeID { return nil }
	u.handlers[kindStored], u.handlers[kindRefusal], u.handlers[kindReceipt] = u.handleStored, u.handleRefusal, u.handleReceipt
	disk.isPinned = u.uploads.Has
	for record, readErr := range disk.store.Read(store.KeyRange{Prefix: queuedPrefix, IsResidentOnly: true}) {
		reader := wire.NewReader(append([]byte(record.Key[len(queuedPrefix):]), record.Value...))
		id, sizeBytes := readID(reader), reader.Size()
		addressing, err := decodeAddressing(reader.Rest())
		recovered := u.createUpload(id, sizeBytes, addressing)
		if readErr != nil || err != nil {
			u.waiting.removeEntry(id)
			u.setLost(recovered, true)
		}
	}
	return u
}

func getQueuedKey(id ID) string { return queuedPrefix + string(id[:]) }

func (u *uploader) addAttachment(sealed Sealed) error {
	sizeBytes := len(sealed.Ciphertext)
	switch freeBytes := u.archive.store.GetFreeBytes(); {
	case u.uploads.Len() >= maxQueuedCount || u.queuedBytes+sizeBytes > maxQueuedBytes:
		return fmt.Errorf("%w: %d of them have %d bytes", ErrQueueFull, u.uploads.Len(), u.queuedBytes)
	case freeBytes == 0:
		return fmt.Errorf("%w: the handheld's disk takes no picture now", store.ErrFull)
	case int64(u.queuedBytes+sizeBytes) > freeBytes:
		return fmt.Errorf("%w: they have %d bytes, and the handheld's store has %d free", ErrQueueFull, u.queuedBytes, freeBytes)
	}
	if earlier := u.uploads.Get(sealed.ID); earlier != nil { // a crash may have lost its content
		u.removeUpload(earlier)
	}
	added := u.createUpload(sealed.ID, sizeBytes, sealed.Addressing)
	if u.cachedBytes+sizeBytes <= maxCachedBytes {
		added.ciphertext, u.cachedBytes = sealed.Ciphertext, u.cachedBytes+sizeBytes
	}
	// The writes are separate, so that content which the disk refuses never passes for stored after a restart.
	queued := append(wire.Buffer{}.Size(sizeBytes), sealed.encode()...)
	u.writeWhileQueued(added, store.Operation{Key: getQueuedKey(sealed.ID), Value: queued, UseReserve: true})
	u.writeWhileQueued(added, store.Operation{Key: getContentKey(sealed.ID), Value: sealed.Ciphertext, Archive: true})
	return nil
}

// writeWhileQueued repeats a write that the disk refuses, until current is stored.
func (u *uploader) writeWhileQueued(current *upload, operation store.Operation) {
	if u.uploads.Get(current.id) != current || current.isFinishing {
		return
	}
	u.archive.store.Write(func(err error) {
		if err != nil {
			u.timers.Add(u.Clock.Now()+minRetryInterval, func() { u.writeWhileQueued(current, operation) })
		} else if current.isLost && u.uploads.Get(current.id) == current {
			u.setLost(current, false)
			u.queueUpload(current)
		}
	}, operation)
}

func (u *uploader) createUpload(id ID, sizeBytes int, addressing Addressing) *upload {
	created := &upload{obligation: obligation{
		descriptor: descriptor{id, sizeBytes, addressing.Priority}, recipients: slices.Clone(addressing.Recipients), substitutes: slices.Clone(addressing.Substitutes),
	}}
	created.timer.Fire = func() { u.handleTimer(created) }
	u.uploads.Set(id, created)
	u.queuedBytes += sizeBytes
	u.queueUpload(created)
	return created
}

func (u *uploader) queueUpload(current *upload) {
	u.waiting[current.priority].Set(current.id, current)
	u.timers.ScheduleWithin(&u.submitTimer, 0)
}

func (u *uploader) submitWaiting() {
	for id, next := range u.waiting.iterateEntries() {
		if u.inFlightBytes >= uploadWindowBytes {
			return
		}
		u.removeRevoked(&next.obligation, u.isRevoked)
		if len(next.recipients) == 0 {
			u.finishUpload(next)
			continue
		}
		next.custodian = u.chooseCustodian(next.lastCustodian)
		if next.custodian == 0 {
			u.announceToDirectPeers()
			u.timers.ScheduleAfter(&u.submitTimer, sharingDelay)
			return
		}
		u.waiting.removeEntry(id)
		u.inFlightBytes += next.sizeBytes
		u.timers.ScheduleAfter(&next.timer, u.ComputeBackoff(minRetryInterval+u.getPathDelay()+8*u.getAirtime(u.inFlightBytes), next.failureCount, maxRetryInterval))
		if next.ciphertext != nil {
			u.sendSubmission(next, next.ciphertext, nil)
		} else {
			u.archive.loadContent(id, func(ciphertext []byte, err error) { u.sendSubmission(next, ciphertext, err) })
		}
	}
}

// announceToDirectPeers announces the waiting uploads of which a recipient is in reach without a drone.
func (u *uploader) announceToDirectPeers() {
	if peers := u.listDirectPeers(); len(peers) > 0 {
		isPeer := func(id mesh.NodeID) bool { return slices.Contains(peers, id) }
		for _, waiting := range u.waiting.iterateEntries() {
			if !waiting.isAnnounced && slices.ContainsFunc(waiting.recipients, isPeer) {
				u.setAnnounced(&waiting.obligation, true)
			}
		}
	}
}

// chooseCustodian returns the drone with the best link, other than avoided if there is a choice, or 0.
func (u *uploader) chooseCustodian(avoided mesh.NodeID) mesh.NodeID {
	best, bestScore := mesh.NodeID(0), math.Inf(-1)
	for _, link := range u.network.GetDroneLinks() {
		score := u.network.PredictSurvival(link.Peer.ID, uploadHorizon) * (1 - link.Loss)
		if avoided != 0 {
			score *= u.Random.Float64() // so that retries reach every drone
		}
		if link.Peer.ID == avoided || link.IsSuspect {
			score--
		}
		if score > bestScore {
			best, bestScore = link.Peer.ID, score
		}
	}
	return best
}

func (u *uploader) sendSubmission(current *upload, ciphertext []byte, readErr error) {
	switch {
	case current.custodian == 0: // it ended during the read
	case errors.Is(readErr, store.ErrUnreadable):
		u.failSubmission(current, readErr.Error())
	case readErr != nil:
		u.endSubmission(current)
		u.setAnnounced(&current.obligation, false)
		u.setLost(current, true)
	default:
		u.Counters["attachment_submissions"]++
		header := current.getAddressing().encode()
		u.sendDatagram(current.custodian, transferClass, beginRecord(kindSubmission, current.id).Bytes(header).Bytes(ciphertext))
		u.WakeBy(0)
	}
}

func (u *uploader) setLost(current *upload, isLost bool) {
	if current.isLost {
		u.lostCount--
	}
	current.isLost, current.detail = isLost, ""
	if isLost {
		u.lostCount++
		current.detail = "the handheld's disk has lost the picture"
	}
}

func (u *uploader) endSubmission(current *upload) {
	u.timers.Cancel(&current.timer)
	u.cachedBytes, current.ciphertext = u.cachedBytes-len(current.ciphertext), nil
	if current.custodian != 0 {
		current.lastCustodian, current.custodian = current.custodian, 0
		u.inFlightBytes -= current.sizeBytes
		u.timers.ScheduleWithin(&u.submitTimer, 0)
	}
}

func (u *uploader) failSubmission(current *upload, cause string) {
	current.detail = current.custodian.String() + ": " + cause
	u.endSubmission(current)
	u.setAnnounced(&current.obligation, true)
	// The delay grows with the backlog, so that a handheld repeats about one refused submission a second.
	limit := max(maxRetryInterval, time.Duration(u.uploads.Len())*minRetryInterval)
	u.timers.ScheduleAfter(&current.timer, u.ComputeBackoff(sharingDelay, 2*current.failureCount, limit))
	current.failureCount++
}

func (u *uploader) handleTimer(current *upload) {
	if current.custodian == 0 {
		u.queueUpload(current)
		return
	}
	u.Counters["attachment_submission_timeouts"]++
	u.failSubmission(current, "no answer")
}

func (u *uploader) handleRefusal(drone mesh.NodeID, id ID, reader *wire.Reader) {
	cause, refused := reader.Text(), u.uploads.Get(id)
	if reader.Err() == nil && refused != nil && refused.custodian == drone {
		u.Counters["attachment_refusals"]++
		u.failSubmission(refused, cause)
	}
}

func (u *uploader) handleStored(origin mesh.NodeID, id ID, _ *wire.Reader) {
	if stored := u.uploads.Get(id); stored != nil && origin.IsDrone() {
		u.finishUpload(stored)
	}
}

func (u *uploader) handleReceipt(origin mesh.NodeID, id ID, _ *wire.Reader) {
	if origin.IsDrone() {
		u.handleThirdCopy(origin, id)
		return
	}
	delivered := u.uploads.Get(id)
	if delivered == nil {
		return
	}
	u.recordReceipt(&delivered.obligation, origin)
	if len(delivered.recipients) == 0 {
		u.finishUpload(delivered)
	}
}

func (u *uploader) stopUpload(stopped *upload) {
	u.endSubmission(stopped)
	u.setAnnounced(&stopped.obligation, false)
	u.setLost(stopped, false)
	u.waiting.removeEntry(stopped.id)
}

func (u *uploader) removeUpload(removed *upload) {
	u.stopUpload(removed)
	u.uploads.Delete(removed.id)
	u.queuedBytes -= removed.sizeBytes
}

func (u *uploader) finishUpload(stored *upload) {
	if !stored.isFinishing {
		stored.isFinishing = true
		u.stopUpload(stored)
		u.deleteQueuedRecord(stored)
	}
}

// deleteQueuedRecord keeps stored queued until the deletion is synced, so that no restart takes back what a client has seen.
func (u *uploader) deleteQueuedRecord(stored *upload) {
	if u.uploads.Get(stored.id) != stored {
		return
	}
	u.archive.retainContent(stored.descriptor, store.Operation{Key: getQueuedKey(stored.id), Delete: true, UseReserve: true}, func(err error) {
		if err != nil {
			u.timers.Add(u.Clock.Now()+minRetryInterval, func() { u.deleteQueuedRecord(stored) })
		} else if u.uploads.Get(stored.id) == stored {
			u.removeUpload(stored)
			u.onStored(stored.id)
		}
	})
}
