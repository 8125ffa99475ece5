package service

import (
	"context"
	"errors"

	"github.com/vuhara/swarmnet/internal/store"
)

// FindJobsByKey returns the user's jobs that have one of the idempotency keys in keys. A failed read is an error.
func (u User) FindJobsByKey(ctx context.Context, keys []string) (map[string]Job, error) {
	ids, err := readOnLoop(ctx, u.Handheld, func() (map[string]string, error) {
		ids := map[string]string{}
		for _, key := range keys {
			if status, err := u.member.Jobs.FindByKey(u.ScopeKey(key)); err == nil {
				ids[key] = status.ID.String()
			} else if !errors.Is(err, store.ErrNotFound) {
				return nil, err
			}
		}
		return ids, nil
	})
	jobs := map[string]Job{}
	for key, id := range ids {
		if current, err := u.AwaitJob(ctx, id, 0); err == nil {
			jobs[key] = current
		} else if !errors.Is(err, ErrNotFound) { // its submission was withdrawn
			return nil, err
		}
	}
	return jobs, err
}
