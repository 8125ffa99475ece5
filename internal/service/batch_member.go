package service

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/vuhara/swarmnet/internal/store"
)

// A job is in the batch of every request that has returned it, so that the withdrawal of a batch covers each image of
// its command. The job's annotation has the first label, and an empty record under memberPrefix each further one.
const memberPrefix = "service/batch/"

func getMemberPrefix(batch string) string {
	return fmt.Sprintf("%s%.16x/", memberPrefix, sha256.Sum256([]byte(batch)))
}

// isInBatch reports whether the disk has synced that current is in batch, or batch is empty. It reads the store.
func (t *JobTable) isInBatch(current Job, batch string) bool {
	if batch == "" || batch == current.Batch {
		return true
	}
	_, err := t.member.Store.GetSynced(getMemberPrefix(batch) + current.ID.String())
	return err == nil
}

// addToBatch calls done once isInBatch holds, or with the error of a refused write. It must be called on the loop.
func (t *JobTable) addToBatch(repeated Job, batch string, done func(error)) {
	var isMember bool
	t.member.Store.Prefetch(func() { isMember = t.isInBatch(repeated, batch) }, func() {
		if isMember {
			done(nil)
			return
		}
		t.member.Store.Write(done, store.Operation{Key: getMemberPrefix(batch) + repeated.ID.String(), Value: []byte{}, Archive: true, UseReserve: true})
	})
}

// listAddedJobs returns the set of the IDs that addToBatch has added to batch.
func (t *JobTable) listAddedJobs(ctx context.Context, batch string) (map[string]bool, error) {
	if batch == "" {
		return nil, nil
	}
	isAdded, prefix := map[string]bool{}, getMemberPrefix(batch)
	return isAdded, t.handheld.Records.visitRange(ctx, store.KeyRange{Prefix: prefix, IsSyncedOnly: true}, func(record Record) error {
		if errors.Is(record.Err, store.ErrUnreadable) {
			return record.Err
		}
		isAdded[strings.TrimPrefix(record.Key, prefix)] = true
		return nil
	})
}
