package inprocess

import (
	"iter"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/service"
)

// The texts that FlagByText treats specially, besides the names of the flags.
const (
	WasEarlyText     = "was_early"
	ListedRepeatText = "listed_repeat"
	DelayedText      = "delayed"
)

// FlagByText is an Options.Adapt under which a delivery whose text names a flag has that flag, without the disk faults that
// would cause it. One with WasEarlyText has WasEarly, one with ListedRepeatText has MayBeRepeat, and one with
// DelayedText was sent an hour before it arrived.
func FlagByText(member *service.Member) {
	member.Messages = flaggingEndpoint{member.Messages.(*message.Endpoint)}
}

type flaggingEndpoint struct{ *message.Endpoint }

func (e flaggingEndpoint) SelectInbox(start uint64, isDescending bool) iter.Seq2[message.Delivery, error] {
	entries := e.Endpoint.SelectInbox(start, isDescending)
	return func(yield func(message.Delivery, error) bool) {
		for delivery, err := range entries {
			switch flag := message.Flag(delivery.Body); flag {
			case message.FlagLate, message.FlagEarly, message.FlagMaybeRepeat:
				delivery.Flag = flag
			case WasEarlyText:
				delivery.WasEarly = true
			case ListedRepeatText:
				delivery.MayBeRepeat = true
			case DelayedText:
				delivery.SentAt = delivery.ReceivedAt.Add(-time.Hour)
			}
			if !yield(delivery, err) {
				return
			}
		}
	}
}
