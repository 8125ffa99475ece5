package job

import (
	"errors"
	"fmt"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of earlier formats, each followed by the job ID.
const (
	version1Prefix          = "job/" // open and finished jobs alike
	version1TombstonePrefix = "tombstone/"
	version2OpenPrefix      = "job-open/"
)

// MigrateRecords moves the job records and tombstones of earlier formats to their present keys. It precedes
// NewRequester and NewWorker, and after an error the node must not start.
func MigrateRecords(disk store.Store) error {
	migration := &store.Migration{Store: disk}
	decodeVersion1 := func(value []byte) (*record, error) { return readRecord(wire.NewReader(value), recordVersion1) }
	return errors.Join(
		migrateLedger(migration, version2OpenPrefix, decodeRecord),
		migrateLedger(migration, version1Prefix, decodeVersion1),
		migrateTombstones(migration),
		migration.Finish())
}

// migrateLedger leaves a lost record on disk.
func migrateLedger(migration *store.Migration, prefix string, decode func([]byte) (*record, error)) error {
	for stored, err := range migration.Store.Read(store.KeyRange{Prefix: prefix, IsResidentOnly: true}) {
		var job *record
		if err == nil {
			job, err = decode(stored.Value)
		}
		if err != nil {
			continue
		}
		operations := []store.Operation{{Key: stored.Key, Delete: true}}
		// An earlier release may have gone on with the job under its present key, after a refused migration.
		switch _, err := migration.Store.Get(getOrderedKey(recordPrefix, job.position)); {
		case errors.Is(err, store.ErrUnreadable):
			return fmt.Errorf("convert the job ledger: %w", err)
		case errors.Is(err, store.ErrNotFound) || err != nil && job.State.IsFinal():
			operations = append(operations, job.getOperations(true)...)
		}
		migration.AddStep(operations...)
	}
	return nil
}

func migrateTombstones(migration *store.Migration) error {
	target := tombstones{store: migration.Store}
	for stored, err := range migration.Store.Read(store.KeyRange{Prefix: version1TombstonePrefix, IsResidentOnly: true}) {
		if !target.loadBounds() {
			return fmt.Errorf("convert the tombstones: %w", store.ErrUnreadable)
		}
		operations := []store.Operation{{Key: stored.Key, Delete: true}}
		if err == nil {
			operations = append(operations, target.allocateTombstone(tombstonePrefix+stored.Key[len(version1TombstonePrefix):], stored.Value)...)
		}
		migration.AddStep(operations...)
	}
	return nil
}
