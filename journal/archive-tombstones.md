# Tombstones: the data files alone determine the archive

**Problem.** Only the two manifests recorded that an archived record was dead. After damage to both, recovery took every intact record of the data files as live,
so deleted records and replaced values returned. Indexes could be rebuilt from the data files, but the manifest could not.

## Options

Only the last was built. The others were rejected by reading, without measurements.

| Option | Verdict |
|---|---|
| Erase the record in place | Rewrites a block with synced neighbors, which a power cut can tear. A running backup still reads the record |
| A third manifest | The same kind of file, written at the same moment. It only moves the count |
| Keep the deletion in the log until its data file is rewritten | Memory grows with the dead records, up to half of the archive |
| Tombstones by key in the newest data file, as in a log-structured merge tree | Compaction must carry each one for as long as an older file has the key, and reads must skip them |
| Append a file's dead extents to that same file | Chosen. A tombstone ends with the records that it lists, is in no index, and leaves the manifest's format alone |

**Invariant.** A tombstone lists only what a synced write has replaced, or a saved manifest has moved. It is therefore true even if its change is never committed.
My first plan also marked a compaction's source before the commit. After a crash there, the copies would have been removed as unlisted, and the tombstone would have covered live records.

## Other ways for a record to return

| Way | Fix |
|---|---|
| A running backup keeps a file that the manifest no longer lists | That file gets a tombstone for all of it |
| A power cut reverts the removal of a data file | The directory is synced after the removal |
| An interrupted move leaves records beyond a file's committed end, and their keys are then deleted | The next change overwrites them with zeros |
| A tombstone is damaged, a full disk refused it, or the file is of format 3 or 4 | The background check compares each file with the manifest, and the next move writes the tombstone |

## Results

Without the change, the five tests of `tombstone_test.go` fail, the random histories in 13 of 150 seeds. So does `TestLossOfEveryFileIsNamed`, which now requires exactly the live records.
With it, 3,000 seeds pass: `go test ./internal/store -run DataFilesAlone -seeds 3000`.

**Cost.** For each data file in which a move deletes or replaces a record: one sync, and usually one 4 KiB block until the file is compacted. No request waits for a move. The time is not measured.
The change adds one record kind and about 140 lines, and no duration constant.

**What remains.** A deletion must work on a full disk, so its tombstone can be late. A record returns if both manifests are lost in that time, or together with its tombstones. The fault is raised in either case.
