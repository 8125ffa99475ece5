package attachment

import (
	"time"

	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/ordered"
	"github.com/vuhara/swarmnet/internal/base/timer"
	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/protocol/custody"
	"github.com/vuhara/swarmnet/internal/store"
)

// A message shows three copies only if its attachments have three too, so a drone tells the sender of each third copy.
// The notice is a kindReceipt from a drone, which earlier releases ignore. See journal/bugs/bug-627-copies-of-pictures.md.
const (
	// thirdCopyPrefix and an ID exist once three drones have had that attachment of this handheld. The record is evicted with the content.
	thirdCopyPrefix = "attachment/third-copy/"
	// maxNoticeInterval bounds the backoff of the notices to a sender that does not answer.
	maxNoticeInterval = time.Minute
)

func getThirdCopyKey(id ID) string { return thirdCopyPrefix + string(id[:]) }

// thirdCopyNotices holds the unanswered notices to one sender. An absent one costs a packet every maxNoticeInterval.
type thirdCopyNotices struct {
	ids       ordered.Map[ID, struct{}]
	sentCount int // of the packets since the latest answer
	timer     timer.Timer
}

// HandleThirdCopy implements custody.ThirdCopyOwner.
func (c *Custodian) HandleThirdCopy(copied *custody.Copy) {
	held, sender := c.held.Get(copied.ID), copied.Origin
	if held == nil {
		return
	}
	notices := c.notices[sender]
	if notices == nil {
		notices = &thirdCopyNotices{}
		notices.timer.Fire = func() { c.sendNotices(sender, notices) }
		c.notices[sender] = notices
		c.timers.ScheduleAfter(&notices.timer, 0)
	}
	notices.ids.Set(held.id, struct{}{})
}

func (c *Custodian) sendNotices(sender mesh.NodeID, notices *thirdCopyNotices) {
	count := 0
	for id := range notices.ids.All() {
		c.queueRecord(sender, beginRecord(kindReceipt, id), sharingDelay)
		if count++; count == maxAnnouncedCount {
			break
		}
	}
	c.timers.ScheduleAfter(&notices.timer, c.ComputeBackoff(refreshInterval+c.getPathDelay(), notices.sentCount, maxNoticeInterval))
	notices.sentCount++
}

func (c *Custodian) handleNoticeAnswer(sender mesh.NodeID, id ID, _ *wire.Reader) {
	c.removeNotice(sender, id)
	c.resumeNotices(sender)
}

// resumeNotices ends the backoff toward sender.
func (c *Custodian) resumeNotices(sender mesh.NodeID) {
	if notices := c.notices[sender]; notices != nil {
		notices.sentCount = 0
		c.timers.ScheduleWithin(&notices.timer, sharingDelay)
	}
}

func (c *Custodian) removeNotice(sender mesh.NodeID, id ID) {
	if notices := c.notices[sender]; notices != nil {
		if notices.ids.Delete(id); notices.ids.Len() == 0 {
			c.timers.Cancel(&notices.timer)
			delete(c.notices, sender)
		}
	}
}

// handleThirdCopy answers drone once the notice is synced, so that no restart takes back what a client has seen.
func (u *uploader) handleThirdCopy(drone mesh.NodeID, id ID) {
	if u.unsyncedNotices[id] {
		return
	}
	u.archive.store.Prefetch(func() { u.hasThirdCopy(id) }, func() {
		answer := func() { u.queueRecord(drone, beginRecord(kindNoticeAnswer, id), sharingDelay) }
		if u.hasThirdCopy(id) {
			answer()
			return
		}
		u.unsyncedNotices[id] = true
		u.archive.store.Write(func(err error) {
			if delete(u.unsyncedNotices, id); err == nil {
				answer()
			}
		}, store.Operation{Key: getThirdCopyKey(id), Value: []byte{1}, Archive: true})
	})
}

func (u *uploader) hasThirdCopy(id ID) bool {
	_, err := u.archive.store.Get(getThirdCopyKey(id))
	return err == nil && !u.unsyncedNotices[id]
}

// HasThirdCopy reports whether three drones have had an attachment of Send at once. It reads as store.Store.Get does.
func (e *Endpoint) HasThirdCopy(id ID) bool { return e.uploader.hasThirdCopy(id) }
