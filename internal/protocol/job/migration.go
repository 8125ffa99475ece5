package job

import (
	"errors"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// The keys of earlier formats, each followed by the job ID.
const (
	version1Prefix          = "job/" // open and finished jobs alike
	version1TombstonePrefix = "tombstone/"
	version2OpenPrefix      = "job-open/"
)

// migrateRecords moves the records of earlier formats to their present keys, and returns them. After a
// crash or a failed write, the next start repeats it.
func (l *ledger) migrateRecords() (migrated []*record) {
	migrateRecord := func(key string, job *record) {
		operations := []store.Operation{{Key: key, Delete: true}}
		// A job whose migration failed may have gone on under its present key.
		if _, err := l.store.Get(getOrderedKey(recordPrefix, job.position)); errors.Is(err, store.ErrNotFound) {
			operations, migrated = append(operations, job.getOperations(true)...), append(migrated, job)
		} else if err != nil {
			l.lastPosition = max(l.lastPosition, job.position)
			l.environment.Logger.Error("job record cannot be migrated and stays on disk", "job", job.ID, "error", err)
			return
		}
		l.store.Write(nil, operations...)
	}
	l.visitResident(version2OpenPrefix, decodeRecord, migrateRecord)
	l.visitResident(version1Prefix, func(value []byte) (*record, error) { return readRecord(wire.NewReader(value), recordVersion1) }, migrateRecord)
	return migrated
}

func (s *tombstones) migrateTombstones() {
	for stored, err := range s.store.Read(store.KeyRange{Prefix: version1TombstonePrefix, IsResidentOnly: true}) {
		operations := []store.Operation{{Key: stored.Key, Delete: true}}
		if err == nil {
			operations = append(operations, s.allocateTombstone(tombstonePrefix+stored.Key[len(version1TombstonePrefix):], stored.Value)...)
		}
		s.store.Write(nil, operations...)
	}
}
