package job

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/base/wire"
	"github.com/vuhara/swarmnet/internal/store"
)

// A job has one record, which is resident while it is open and archived for the mission afterwards.
const (
	recordPrefix = "job-outcome/" // the record, by position
	// backupPrefix holds a second copy of each finished record, because memory no longer has one.
	backupPrefix = "job-" + store.BackupMarker
	inputPrefix  = "job-input/" // by ID, only for open jobs that allow a late result
	keyPrefix    = "job-key/"   // a finished record's key, by idempotency key
	// aliasPrefix gives the record's key by ID, for a migrated job whose sequence is not its position.
	aliasPrefix = "job-id/"
)

func (id ID) getKey(prefix string) string { return string(id.appendTo(wire.Buffer(prefix))) }

// getOrderedKey returns a key whose order under prefix is that of number.
func getOrderedKey(prefix string, number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), number))
}

// parseOrderedKey is the inverse of getOrderedKey.
func parseOrderedKey(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[len(key)-8:])) }

// getOperations returns the writes that store the record.
func (job *record) getOperations(useReserve bool) []store.Operation {
	key, value := getOrderedKey(recordPrefix, job.position), job.encode()
	if !job.State.IsFinal() {
		return []store.Operation{{Key: key, Value: value, UseReserve: useReserve}}
	}
	operations := []store.Operation{
		{Key: key, Value: value, Archive: true, UseReserve: true, SyncNow: job.State == Succeeded},
		{Key: getOrderedKey(backupPrefix, job.position), Value: value, Archive: true},
	}
	if job.IdempotencyKey != "" {
		operations = append(operations, store.Operation{Key: keyPrefix + job.IdempotencyKey, Value: []byte(key), Archive: true})
	}
	if job.ID.Sequence != job.position {
		operations = append(operations, store.Operation{Key: job.ID.getKey(aliasPrefix), Value: []byte(key), Archive: true})
	}
	return operations
}

// readFinished returns the finished record at position. Like all reads of the ledger, it returns
// store.ErrNotFound only if there is none.
func (l *ledger) readFinished(position uint64) (*record, error) {
	value, err := l.store.Get(getOrderedKey(recordPrefix, position))
	if err != nil {
		backup, backupErr := l.store.Get(getOrderedKey(backupPrefix, position))
		if !errors.Is(backupErr, store.ErrNotFound) {
			value, err = backup, backupErr
		}
	}
	if err != nil {
		return nil, err
	}
	return decodeRecord(value)
}

// readIndexed returns the finished record whose key is the value of indexKey, if isMatch holds for it. A
// rolled-back ledger gives a position to another job.
func (l *ledger) readIndexed(indexKey string, isMatch func(*record) bool) (*record, error) {
	key, err := l.store.Get(indexKey)
	if err != nil {
		return nil, err
	}
	job, err := l.readFinished(parseOrderedKey(string(key)))
	if err == nil && !isMatch(job) {
		return nil, store.ErrNotFound
	}
	return job, err
}

// findByID returns the job id as clients see it.
func (l *ledger) findByID(id ID) (*record, error) {
	if job := l.open.Get(id); job != nil {
		return job.getPublishedRecord(), nil
	}
	job, err := l.readFinished(id.Sequence)
	if err == nil && job.ID == id {
		return job, nil
	}
	job, aliasErr := l.readIndexed(id.getKey(aliasPrefix), func(job *record) bool { return job.ID == id })
	if err != nil && errors.Is(aliasErr, store.ErrNotFound) {
		return nil, err
	}
	return job, aliasErr
}

// findByKey is findByID for an idempotency key.
func (l *ledger) findByKey(key string) (*record, error) {
	if job := l.openByKey[key]; job != nil {
		return job.getPublishedRecord(), nil
	}
	return l.readIndexed(keyPrefix+key, func(job *record) bool { return job.IdempotencyKey == key })
}

func (job *openJob) getPublishedRecord() *record {
	return &record{Status: job.getVisibleStatus(), position: job.position, digest: job.digest}
}

func getStatus(job *record, err error) (Status, error) {
	if err != nil {
		return Status{}, fmt.Errorf("read the job ledger: %w", err)
	}
	return job.Status, nil
}

// Find returns the job with the text form of an ID. Only store.ErrNotFound means that there is none.
func (l *ledger) Find(id string) (Status, error) {
	parsed, isValid := ParseID(id)
	if !isValid {
		return getStatus(nil, store.ErrNotFound)
	}
	return getStatus(l.findByID(parsed))
}

// FindByKey is Find for an idempotency key.
func (l *ledger) FindByKey(key string) (Status, error) { return getStatus(l.findByKey(key)) }

// ReadKeys returns the idempotency keys of at least the present jobs. The iterator reads the disk and may run on
// any goroutine. An error ends it.
func (l *ledger) ReadKeys() iter.Seq2[string, error] {
	openKeys, indexed := slices.Collect(maps.Keys(l.openByKey)), l.store.Read(store.KeyRange{Prefix: keyPrefix})
	return func(yield func(string, error) bool) {
		for _, key := range openKeys {
			if !yield(key, nil) {
				return
			}
		}
		for stored, err := range indexed {
			if errors.Is(err, store.ErrCorrupt) {
				err = nil // only the value is lost
			}
			if !yield(strings.TrimPrefix(stored.Key, keyPrefix), err) || err != nil {
				return
			}
		}
	}
}

// loadLastPosition reads the highest position in use, unless it is known. A guess could overwrite an outcome.
func (l *ledger) loadLastPosition() error {
	if l.isPositionLoaded {
		return nil
	}
	for _, prefix := range []string{recordPrefix, backupPrefix} {
		position, err := readFirstNumber(l.store, store.KeyRange{Prefix: prefix, IsDescending: true})
		if err != nil {
			return fmt.Errorf("read the job ledger: %w", err)
		}
		l.lastPosition = max(l.lastPosition, position)
	}
	l.isPositionLoaded = true
	return nil
}

// readFirstNumber returns the number of the first ordered key of keys, or 0. A lost record counts.
func readFirstNumber(source store.Store, keys store.KeyRange) (uint64, error) {
	keys.IsOnLoop = true
	for stored, err := range source.Read(keys) {
		if err != nil && !errors.Is(err, store.ErrCorrupt) {
			return 0, err
		}
		return parseOrderedKey(stored.Key), nil
	}
	return 0, nil
}

// Read returns the jobs that were submitted before the job beforeID, or all if that is empty, newest
// first. The iterator reads the disk and may run on any goroutine. It yields store.ErrCorrupt for a lost
// job and continues; any other error ends it.
func (l *ledger) Read(beforeID string) (iter.Seq2[Status, error], error) {
	if err := l.loadLastPosition(); err != nil {
		return nil, err
	}
	lastPosition := l.lastPosition // later jobs may have outcomes that are not yet synced when the iterator runs
	if beforeID != "" {
		id, _ := ParseID(beforeID)
		before, err := l.findByID(id)
		if err != nil {
			return nil, fmt.Errorf("read the job ledger: %w", err)
		}
		lastPosition = before.position - 1
	}
	published := map[uint64]Status{} // the stored record of an open job may be ahead of the disk
	for _, job := range l.open.All() {
		published[job.position] = job.getVisibleStatus()
	}
	readRange := func(prefix string) iter.Seq2[store.Record, error] {
		return l.store.Read(store.KeyRange{Prefix: prefix, Start: getOrderedKey(prefix, lastPosition), IsDescending: true})
	}
	records := replaceLostRecords(readRange(recordPrefix), readRange(backupPrefix))
	return func(yield func(Status, error) bool) {
		for stored, err := range records {
			var job *record
			if err == nil {
				job, err = decodeRecord(stored.Value)
			}
			if err == nil && published[job.position].ID == job.ID {
				job.Status = published[job.position]
			}
			if !yield(getStatus(job, err)) {
				return
			}
		}
	}, nil
}

// replaceLostRecords yields records, with the backup in place of each lost one. Both are descending.
func replaceLostRecords(records, backups iter.Seq2[store.Record, error]) iter.Seq2[store.Record, error] {
	return func(yield func(store.Record, error) bool) {
		readBackup, stop := iter.Pull2(backups)
		defer stop()
		backup, backupErr, hasBackup := store.Record{}, error(nil), true
		for stored, err := range records {
			if errors.Is(err, store.ErrCorrupt) {
				backupKey := getOrderedKey(backupPrefix, parseOrderedKey(stored.Key))
				for hasBackup && !errors.Is(backupErr, store.ErrUnreadable) && (backup.Key == "" || backup.Key > backupKey) {
					backup, backupErr, hasBackup = readBackup()
				}
				if backup.Key == backupKey || errors.Is(backupErr, store.ErrUnreadable) {
					stored, err = backup, backupErr
				}
			}
			if !yield(stored, err) || errors.Is(err, store.ErrUnreadable) {
				return
			}
		}
	}
}
