package service

import (
	"context"
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/protocol/bulletin"
	"github.com/vuhara/swarmnet/internal/store"
)

// ErrInvalidBulletin is wrapped by the error for a bulletin that the mission's authority did not sign.
var ErrInvalidBulletin = errors.New("invalid bulletin")

// ListBulletins returns all of the authority's bulletins that the handheld has. They must not be modified.
func (h *Handheld) ListBulletins(ctx context.Context) ([][]byte, error) {
	var bulletins [][]byte
	if err := h.service.config.Loop.Call(ctx, func() { bulletins = h.service.config.Keyring.ListAllBulletins() }); err != nil {
		return nil, err
	}
	return bulletins, nil
}

// PublishBulletins applies the authority's bulletins, which the handheld then passes to the drones. It
// returns the number of new ones once all are in its roster and on its disk.
func (h *Handheld) PublishBulletins(ctx context.Context, bulletins [][]byte) (newCount int, err error) {
	config := h.service.config
	var operations []store.Operation
	for index, signed := range bulletins {
		var isNew bool
		var applyErr error
		// One call verifies one signature, so that a long list does not stall the event loop.
		if err := config.Loop.Call(ctx, func() { isNew, applyErr = config.Keyring.ApplyBulletin(signed) }); err != nil {
			return 0, err
		}
		if applyErr != nil {
			return 0, fmt.Errorf("%w at index %d for mission %s: %w", ErrInvalidBulletin, index, config.Keyring.GetRoster().GetFingerprint(), applyErr)
		}
		if isNew {
			newCount++
		}
		operations = append(operations, bulletin.NewStoreOperation(signed))
	}
	if len(operations) == 0 {
		return 0, nil
	}
	written := make(chan error, 1)
	err = config.Loop.Call(ctx, func() {
		h.service.refreshRoster()
		h.member.Store.Write(func(err error) { written <- err }, operations...)
	})
	if err != nil {
		return 0, err
	}
	select {
	case err := <-written:
		return newCount, err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
