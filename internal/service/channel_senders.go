package service

import (
	"context"
	"time"

	"github.com/vuhara/swarmnet/internal/protocol/message"
)

// channelSenderWindow is how far ListChannelSenders looks back.
const channelSenderWindow = 12 * time.Hour

// ListChannelSenders returns each person's latest delivery that matches and has a cursor below before, newest first and
// without bodies. It ends channelSenderWindow before the newest match, or before the newest entry while nothing has matched.
func (u User) ListChannelSenders(ctx context.Context, before uint64, matches func(message.Delivery) bool) (latest []message.Delivery, err error) {
	var newestAt time.Time
	isListed := map[message.Phone]bool{}
	err = u.visitBefore(ctx, before, func(delivery message.Delivery) bool {
		isMatch, author := matches(delivery), getAuthor(delivery)
		if newestAt.IsZero() || isMatch && len(latest) == 0 {
			newestAt = delivery.ReceivedAt
		}
		if newestAt.Sub(delivery.ReceivedAt) >= channelSenderWindow {
			return false
		}
		if isMatch && !isListed[author] {
			delivery.Body = nil
			isListed[author], latest = true, append(latest, delivery)
		}
		return true
	})
	return latest, err
}
