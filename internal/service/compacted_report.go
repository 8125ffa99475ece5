package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/protocol/message"
	"github.com/vuhara/swarmnet/internal/store"
)

// hasLoggedBody reports whether the mission log has the exact body of delivery. A command post's log deletes no event,
// so its inbox may then drop that body. It runs on the loop.
func (i *Inbox) hasLoggedBody(delivery message.Delivery) bool {
	body, err := i.handheld.Log.replica.ReadBody(delivery.ID)
	return err == nil && bytes.Equal(body, delivery.Body)
}

// restoreBody gives a compacted delivery its body from the mission log. It returns store.ErrCorrupt if the log has lost that.
func (i *Inbox) restoreBody(ctx context.Context, delivery *message.Delivery) (err error) {
	if !delivery.IsCompacted || len(delivery.Body) > 0 {
		return nil
	}
	id := delivery.ID
	delivery.Body, err = readOnLoop(ctx, i.handheld, func() ([]byte, error) { return i.handheld.Log.replica.ReadBody(id) })
	if errors.Is(err, store.ErrNotFound) {
		return fmt.Errorf("%w: the mission log lacks the body of %s", store.ErrCorrupt, id)
	}
	return err
}
