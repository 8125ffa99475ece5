# Bug 113: one bad sector stopped a node, or cost both records of an outcome

**Found by** the storage tester and the tester of the leads, both models.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A bad sector in one manifest stopped the archive for good | A write of a part of a page must read it first | Manifests, segment headers and data files are written in whole blocks | `TestBadSectorInAnyPageThatIsWrittenStopsNothing` |
| A sector that no write replaces stopped the log or the archive. I found this with the same test | Each retry went to the same offset | A manifest is created anew, and the archive starts a new data file. After three failures on a disk that passes the probe, a commit moves to another segment under the same number, and recovery skips the first attempt | The same, and `TestCommitThatMovedToAnotherSegmentIsReplayedOnce` |
| On a full disk, a bad sector prevented every start | The probe file could not be created, which read as a failing disk | The probe then reads another file with direct I/O. A preallocated probe would be missing in every existing store | `TestBadSectorOnAFullDiskPreventsNoStart` |
| One page held an outcome and its backup | Both are in one commit and one batch | The log and the archive put keys with `store.BackupMarker` on pages of their own | `TestOnePageNeverCostsARecordAndItsBackup` |

The script showed the last fault only in the archive, but the log had it too. A later write for the backup was rejected: a crash could leave an outcome without one, and
both would still meet in the next batch. Taking the class from the key needs no flag in the archive, and holds through compaction.

**Cost.** A commit with an outcome takes one more page, and a move with one a further sync. The time is not measured. Outcomes that an earlier release has archived
stay neighbors until their file is compacted.
