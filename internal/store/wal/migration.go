package wal

import (
	"strings"

	"github.com/vuhara/swarmnet/internal/store/entry"
)

// Segments of versions 1 and 2 are read until compaction has recycled them. Their frames have only the
// offset and oldestSequence of frameHeader, no record count, no keys of the previous frame, and no archivedFlag.
//
// Version 2 stored an archived record under version2Prefix, after one byte that is 0 for a deletion. Once the
// archive had the record, it deleted that key.
const version2Prefix = "\x00"

// convertVersion2 gives an item of an earlier format the meaning that it has in the present one.
func convertVersion2(item *Item) {
	key, isArchived := strings.CutPrefix(item.Key, version2Prefix)
	item.Key, item.IsArchived = key, isArchived && item.Kind != entry.Deletion
	switch {
	case !item.IsArchived || len(item.Value) == 0:
	case item.Value[0] == 0:
		item.Kind, item.Value = entry.Deletion, nil
	default:
		item.Value = item.Value[1:]
	}
}
