package tak

import (
	"context"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// pendingSend is a message on its way to the handheld's disk.
type pendingSend struct {
	result <-chan service.SendResult
	// chatID is TAK's ID of a direct chat message, which gets a delivery receipt. It is empty otherwise.
	chatID string
}

// postMessage does not wait for the disk, so that a burst of markers does not delay an emergency by
// one sync for each.
func (s *session) postMessage(request message.Request, chatID string) {
	select {
	case s.sends <- pendingSend{s.handheld.Outbox.PostMessage(request), chatID}:
	case <-s.outputDone:
	}
}

// confirmSends tells the device about each message that the handheld refused, and about each direct
// chat message that was delivered.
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
		case result = <-pending.result:
		case <-ctx.Done():
			return nil
		}
		if result.Err != nil {
			s.hasSendFailed.Store(true)
			if err := s.reportFailure(result.Err); err != nil {
				return err
			}
		} else if pending.chatID != "" {
			s.receiptWaiters.TryGo(func() error { return s.awaitReceipt(ctx, result.Status.ID, pending.chatID) })
		}
	}
}

func (s *session) awaitReceipt(ctx context.Context, id message.ID, chatID string) error {
	status, err := s.handheld.AwaitMessage(ctx, id.String(), message.Delivered, receiptTimeout)
	if err != nil || status.State != message.Delivered {
		return err
	}
	phone := ""
	if len(status.RecipientPhones) == 1 {
		phone = status.RecipientPhones[0].Callsign
	}
	return s.writeEvent(s.newReceipt(s.handheld.GetRoster().GetPhone(status.Recipients[0], phone), chatID))
}
