package tak

import (
	"context"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// pendingSend yields the result of a message on its way to the handheld's disk.
type pendingSend <-chan service.SendResult

// postMessage does not wait for the disk, so that a burst of markers does not delay an emergency by
// one sync for each. chatID is TAK's ID of a direct chat message, which gets a delivery receipt. It is empty otherwise.
// ctx must outlast the connection, because the next one may get that receipt.
func (s *session) postMessage(ctx context.Context, request message.Request, chatID string) {
	keyed := pendingMark{ChatID: chatID, MessageKey: request.IdempotencyKey}
	if chatID != "" {
		keyed.DeviceID = s.getDeviceID()
		s.marks.addMarkIfLoaded(s.handheld, keyed) // the message's sync makes it durable
	}
	var pending pendingSend = s.handheld.Outbox.PostMessage(request)
	if chatID != "" {
		posted, forwarded := pending, make(chan service.SendResult, 1)
		pending = forwarded
		go func() {
			select {
			case result := <-posted:
				if result.Err == nil {
					s.marks.addMark(ctx, s.handheld, pendingMark{DeviceID: keyed.DeviceID, ChatID: chatID, MessageID: result.Status.ID.String()})
				}
				s.marks.removeMarks(s.handheld, []pendingMark{keyed})
				forwarded <- result
			case <-ctx.Done():
			}
		}()
	}
	select {
	case s.sends <- pending:
	case <-s.outputDone:
	}
}

// confirmSends tells the device about each message that the handheld refused.
func (s *session) confirmSends(ctx context.Context) error {
	for {
		var pending pendingSend
		var result service.SendResult
		select {
		case pending = <-s.sends:
		case <-ctx.Done():
			return nil
		}
		select {
		case result = <-pending:
		case <-ctx.Done():
			return nil
		}
		if result.Err != nil {
			s.hasSendFailed.Store(true)
			if err := s.reportFailure(result.Err); err != nil {
				return err
			}
		}
	}
}
