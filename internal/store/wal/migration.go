package wal

import (
	"slices"
	"strings"

	"github.com/vuhara/swarmnet/internal/store/entry"
)

// numberedVersion is the first version whose frames have numbers. They have no archiveGeneration, pins or newPageFlag,
// and the checksum of their directory starts from 0. Segments of earlier versions are read until compaction has
// recycled them.
const numberedVersion = 3

// Versions 4 and 5 have the layout of version 6, whose number only makes earlier releases refuse records that they would misread.

// The frames of versions 1 and 2 have only the offset and oldestSequence of frameHeader, no record count, no keys
// of the previous frame, and no archivedFlag.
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

// GetUnconvertedBytes returns the size of the records in a log of version 1 or 2, garbage included. It is 0 once
// the conversion has begun.
func (r *Recovery) GetUnconvertedBytes() (sizeBytes int64) {
	if r.hasArchiveFormat {
		return 0
	}
	for _, frames := range r.frames {
		for _, decoded := range frames {
			for _, item := range decoded.items {
				sizeBytes += item.GetSizeBytes()
			}
		}
	}
	return sizeBytes
}

// RecordFormatVersion adds a spare segment unless one has the present format, which earlier releases refuse. It blocks.
func (l *Log) RecordFormatVersion() error {
	if slices.ContainsFunc(l.spares, func(spare *segment) bool { return spare.version == FormatVersion }) {
		return nil
	}
	job := l.planGrowth(0)
	err := job.Run()
	job.Complete(err)
	return err
}
