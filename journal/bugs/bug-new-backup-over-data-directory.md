# A backup that was copied over the data directory lost its messages

**Found by** the third operator's tools tester, a model.

**How it showed.** After `cp -a backup/. data/`, the post had none of the backup's 11 inbox entries, one of them a mayday. It raised the fault `disk`. No document said how to restore.

**Cause.** A log file that was created after the backup stayed in the directory, became the newest one, and retired the backup's files.

**Fix.** A clean stop writes its last commit number to the watermark file. A directory with that mark, later commits and an archive older than those commits cannot come from one history, so
the node refuses to start and names the remedy. The manual now has the restore steps.

Ignoring the newer files would give the backup's state, but would delete data on a guess. The refusal changes nothing, and deleting the watermark file overrides it.
A backup of a running node, or one from f086509, has no mark and looks like a slow copy, so it still starts with the fault `disk`.

**Drones.** The tester of the fix, a model, showed that a drone was not refused, because it archives nothing. Its directory had the same signs as one that was damaged in a power cut soon after a clean
restart, and refusing that would ground a drone whose partners can give it its copies back. A start now clears the mark with a sync before its first commit, so the two differ.
A log that has the mark, later commits and a loss is refused. An intact log is never refused by this rule.

In 1,500 random histories with a backup copied over them, 613 started with a loss before this change, and none after it: 914 were refused, and the others had exactly the backup's records.
A real drone with three newer log files was refused too.

**An unsynced clearing.** The next tester, a model, made that sync fail, or killed the node before it. After more commits, a power cut and a flipped bit, every start was refused.
A failed sync is now repeated after each commit. The cleared record is invalid until its sync has succeeded, so a start after a kill repeats it too, and a start after an ordinary crash needs no further sync.
`store.TestDamageAfterAnUnsyncedStartIsNotRefusedAsABackup` fails without the fix.

**A start during the backup.** The same tester began a copy of a stopped node, and started the node before the copy ended. That backup had the mark, later commits and a gap, so it was refused even in an empty directory.
An attempted fix recorded the highest log file number at a stop, and took later commits in a file up to that number for a start during the backup.
Its tester, a model, showed that the numbers have gaps, which a restart reuses: a mixed directory was accepted, and lost 10 of the backup's 13 messages.
The attempt was undone, because the false refusal changes nothing and names its remedy. `store.TestBackupOverAStoreThatReusedAFileNumberIsRefused` fails with it.
The refusal stays open as `store.TestKnownIssueCopyDuringWhichTheStoreStartsIsRefused`. Recording the exact set of files was not tried.

**Still open.** A backup without the mark has a watermark that lags and a gap in its log, as a damaged store has after a power cut. Only refusing every damaged store would catch it. See `store.TestKnownIssueSnapshotOverAStoreIsAccepted`.

**Tests.** `store.TestBackupThatIsCopiedOverANewerStoreIsRefused` and `TestBackupOverAStoreWithoutNewArchivedRecordsIsRefused` fail without the fixes. `TestDamageAroundACleanRestartIsNotRefusedAsABackup` fails if the mark is not cleared.

**Cost.** One unsynced write of 12 bytes at a stop, and one more sync at the next start.
