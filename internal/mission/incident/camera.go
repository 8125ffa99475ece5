package incident

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vuhara/swarmnet/client"
	"github.com/vuhara/swarmnet/internal/base/mesh"
	"github.com/vuhara/swarmnet/internal/base/realtime"
	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// A drone's camera is not among all hands, and no roster says which drones have one. So a command post repeats
// its catch-up request to each camera that it hears from, and an idle camera with open findings announces itself.
const (
	contentTypeAnnouncement = client.ContentTypeInternalPrefix + "camera"
	announcementInterval    = time.Minute
)

// recordCamera is called with the sender of each message.
func (t *transaction) recordCamera(sender mesh.NodeID) {
	if _, isKnown := t.log.isCameraAsked[sender]; sender.IsCamera() && t.self.IsCommandPost && !isKnown {
		t.log.isCameraAsked[sender] = false
	}
}

// askCameras relies on the idempotency key to ask no camera again after a restart.
func (l *Log) askCameras(ctx context.Context) error {
	for id, isAsked := range l.isCameraAsked {
		if isAsked || l.summary.CatchUpSequence == 0 {
			continue
		}
		request := newCatchUpRequest(l.summary.getRepeatedRequestBody(), []mesh.NodeID{id})
		request.IdempotencyKey = fmt.Sprint("incident/catch-up/", id, "/", l.summary.CatchUpSequence)
		_, err := l.handheld.SendMessage(ctx, request)
		if err != nil && !errors.Is(err, message.ErrRecipientRevoked) {
			return fmt.Errorf("ask %s for its open findings: %w", id, err)
		}
		l.isCameraAsked[id] = true
	}
	return nil
}

// announceCamera runs until ctx ends. It sends nothing while the camera sends other messages, or has no coverage.
func (l *Log) announceCamera(ctx context.Context) {
	var previous message.Status
	for ok := true; ok; ok = realtime.Sleep(ctx, announcementInterval) {
		_ = l.applyPending(ctx) // after a restart, the latest findings are only in the outbox; Progress.Faults names a failure
		newest, _, err := l.handheld.ListAllMessages(ctx, "", 1)
		isIdle := err == nil && getLast(newest).State != message.Queued && (previous.ID.Sequence == 0 || previous.ID == getLast(newest).ID)
		previous = getLast(newest)
		if isIdle && len(l.filterEntries((&Query{Status: StatusOpen}).matchesEntry)) > 0 {
			posts := l.handheld.GetRoster().GetAudience(l.handheld.GetContact().ID)[1:]
			// A failure is repeated after the next interval.
			previous, _ = l.handheld.SendMessage(ctx, message.Request{Content: message.Content{ContentType: contentTypeAnnouncement, Body: []byte("open")}, Recipients: posts})
		}
	}
}
