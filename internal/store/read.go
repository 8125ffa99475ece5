package store

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"
)

// readResult is the state of one key: a value, ErrNotFound or ErrCorrupt.
type readResult struct {
	value []byte
	err   error
}

// listRecent returns the state of each key of keys that the log holds.
func (l *Log) listRecent(keys KeyRange) map[string]readResult {
	resident, recent := map[string]readResult{}, map[string]readResult{}
	addKey := func(key string, read func() ([]byte, error)) {
		userKey, isStaged := strings.CutPrefix(key, stagingPrefix)
		if !keys.Contains(userKey) || isStaged && keys.IsResidentOnly {
			return
		}
		value, err := read()
		switch {
		case errors.Is(err, ErrNotFound):
		case !isStaged:
			resident[key] = readResult{value, err}
		case err != nil:
			recent[userKey] = readResult{err: err}
		case value[0] == stagedDeletion:
			recent[userKey] = readResult{err: ErrNotFound}
		default:
			recent[userKey] = readResult{value: value[1:]}
		}
	}
	for key, found := range l.index {
		if keys.IsSyncedOnly || l.pendingCounts[key] == 0 {
			addKey(key, found.readValue)
		}
	}
	for key := range l.pending {
		if !keys.IsSyncedOnly {
			addKey(key, func() ([]byte, error) { return l.Get(key) })
		}
	}
	maps.Copy(recent, resident)
	return recent
}

// Read implements Store.
func (l *Log) Read(keys KeyRange) iter.Seq2[Record, error] {
	archive, recent := l.archive, l.listRecent(keys)
	return func(yield func(Record, error) bool) {
		remaining, isOpen := slices.SortedFunc(maps.Keys(recent), keys.compare), true
		yieldRecent := func() {
			result := recent[remaining[0]]
			isOpen = errors.Is(result.err, ErrNotFound) || yield(Record{remaining[0], result.value}, result.err)
			remaining = remaining[1:]
		}
		if !keys.IsResidentOnly {
			archive.Range(keys, func(key string, value []byte) bool {
				for isOpen && len(remaining) > 0 && keys.compare(remaining[0], key) <= 0 {
					yieldRecent()
				}
				_, isReplaced := recent[key]
				isOpen = isOpen && (isReplaced || yield(Record{key, value}, nil))
				return isOpen
			})
		}
		for isOpen && len(remaining) > 0 {
			yieldRecent()
		}
	}
}
