package job

var EncodeVersion1Record = encodeVersion1Record

// ListVersion1Keys returns the keys of the record and the tombstone of id in format 1, and the tombstone's present key.
func ListVersion1Keys(id ID) (recordKey, tombstoneKey, migratedTombstoneKey string) {
	return id.getKey(version1Prefix), id.getKey(version1TombstonePrefix), id.getKey(tombstonePrefix)
}
