# A restored handheld got a second outcome although the tombstones were reachable

**Found by** the simulator's fault trials, and shown on real processes by the record tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| 10 of 10 jobs ran again, with other results | The handheld asked only the drones in range and those in its old record | It floods one query for all its open jobs |
| An outage of 950 ms turned successes into `deadline_exceeded` | The recovery ended after 1.2 s, whether or not a drone had answered | An accepted job waits for 10 s while there is coverage and no drone answers for it |

The checker had excused any timeout after a rollback, and any second result from drones without a tombstone. It now excuses neither if a running drone
had synced a tombstone before the restart. Only the simulator, which samples the links, can also excuse a drone that was out of reach.
Seeds 9100000 to 9101499 pass with that rule.

**Cost.** Each restart with open jobs floods a few queries. An overdue job whose drones are both gone fails 10 s after the restart instead of within 2 s, because one outcome
outranks the time limit (`job.TestKnownIssueRestartedHandheldWaitsForUnreachableDrones`).

No fix of that delay is possible. For the first 2 s, a handheld whose drones are destroyed gets the same packets as one whose drones are behind an outage of 8 s. The second must wait, because its
drones have a result or a tombstone. Detecting a restore locally, as by a file's inode, would miss a restored disk image, and would still discard the result after an ordinary crash.

**A remainder, fixed later.** If both drones were lost between the announcement of a large tombstone and its fetch, the job stayed `recovering`. A restart ended that, but with `deadline_exceeded`,
a second outcome, because the announcement was only in memory. The ledger now stores it. After a minute of coverage without an announcement, the job ends as `unknown`, and can be retried.
Drones that return later than that no longer change it. `job.TestJobIsUnknownIfItsAnnouncedTombstonesAreLost` and `TestAnnouncedTombstoneIsFetchedAfterARestartAndAnOutage` fail without the fix.

**A second remainder.** The bug's script failed in one of 51 runs on a busy host. An `allow_late` job that the backup had as `pending` still waited only 1.2 s. Pausing its two drones for 4 s gave all ten jobs a second outcome.
Such a job now waits 5 s, so after every restart the waiting `allow_late` jobs start 4 s later. `job.TestRollbackOfAPendingLateJobWaitsForPausedDrones` fails without the fix.
My first version waited 10 s, and I moved the limit of `TestWaitingJobsArePlacedSoonAfterARestart` to match. The tester who checked that showed that the jobs then missed a drone's pass of 8 s, so the test is unchanged again.
A longer pause still gives a second outcome (`job.TestKnownIssueRestoredJobIsDecidedAgainDuringALongPause`). Every finite wait has such a pause, and an endless one would stop all waiting jobs after any restart.

**A third remainder.** The core tester, a model, read in the code that a restored handheld without coverage decides an overdue job after 1.2 s. On real processes, a job that had
succeeded became `deadline_exceeded`. A radio that takes a few seconds to connect is enough. A longer wait after every restart would break P4 for every crash without coverage.
So the handheld now detects the documented kind of restore after all. The ledger stores the inode and change time of an empty file, which no copy keeps; the inode alone is often reused.
If they differ, a job for which no drone answers waits for 10 s of coverage. The ledger takes the new values only after the recovery, so a further restart waits too. Requests stop waiting for such a job after 1.2 s.
A directory that was only moved to another disk, or whose owner was changed, counts as restored. That costs time, once, and can show a job that a crash left refused as `pending` meanwhile.
`job.TestRestoredJobWaitsForCoverageThroughFurtherRestarts` fails without the fix. A disk image equals the disk after a crash in every byte, so no fix is possible for it that keeps P4
(`job.TestKnownIssueRestoredJobIsDecidedAgainFromADiskImage`). A backup of an earlier release has no stored values, and looks like an upgrade.
The detection does not shorten the 10 s after an ordinary restart, because they also protect disk images and the results behind an outage.

**Three faults of that detection.** The next tester, a model, found them on real processes.

| Fault | Cause | Fix |
|---|---|---|
| One stale drone ended the wait after 1.5 s | The wait applied only while no drone answered. A drone that missed its receipt still has the job, and so may both if the job was placed again | After a restore, only a tombstone or 10 s of coverage decides a job |
| `rsync --delete` over the data directory was not detected | It skipped the marker, which never changed | Each start and stop replaces the marker by a file that records its own birth time |
| After `chmod`, `chown`, `cp -al` or a start without a free inode, a restart waited for coverage without limit | The change time is no identity, and a failure stored a random ID | The birth time replaces it. The first marker is synced before the ledger gets its ID, and without one the ledger gets none |

The tests are `job.TestRestoredJobWaitsForItsTombstoneAlthoughStaleDronesAnswer` and `field.TestDirectoryID…`. A restored job that is still running now gets its result only after those 10 s, so it can be late.
My first version needed a free block for the first marker, which the tester's script with a full disk showed; it is now empty. Each start and stop costs two syncs, and only the first start waits for them. A directory that is moved back equals one after a restart, as a disk image does.
FAT and exFAT store birth times but no inode numbers. Neither was tried, and on a kernel that reports no birth time for them, a reboot may still count as a restore.

The tester of that change, a model, restored onto ext4 with 128-byte inodes, which has no birth times. In 3 of 8 runs the copied marker got its old inode number again, and a succeeded job failed.
The ID now includes the kernel's file handle, which has the inode's generation. `field.TestInodeIDDiffersIfAnInodeNumberIsReused` failed without it. It costs two system calls.
I had assumed that every handle outlasts a remount. The next tester, a model, showed that FUSE numbers them anew, so a reboot on ntfs-3g counted as a restore. FUSE now uses the bare inode number, and can miss a restore that reuses it
(`field.TestFileOnFUSEHasNoPersistentHandle`, which passes the file system's type instead of mounting one).

**Tests.** `job.TestRollbackFindsTheTombstoneOfAJobThatItsDiskNeverPlaced`, `job.TestRollbackWaitsForTombstonesBehindAnOutage` and the new cases of
`checker.TestCheckFindsEachViolation` fail without the changes.

**The wait breaks P4 after a mere copy.** The compatibility tester, a model, copied a current data directory, and an overdue job stayed `pending` without coverage. A handheld cannot tell a current copy from an old one
without asking a drone, and a refusal could be a second outcome. One outcome outranks the time limit, so the wait stays (`job.TestKnownIssueCopiedDirectoryDelaysARefusalUntilCoverage`).
