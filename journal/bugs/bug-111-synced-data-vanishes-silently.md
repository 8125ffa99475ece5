# Bug 111: synced data vanished with no fault

**Found by** the storage tester, a model. The cases at the end of the log were a documented limit.

| Trigger | Cause | Fix |
|---|---|---|
| One flipped bit in the first commit of a log file, after idle time | The idle seal and that commit have the same number, so recovery missed no frame. A revoked token worked again | A seal before a segment that may start with its number does not count |
| A file of a running node is removed | The check read the open descriptor | The check, and `Close`, compare the directory with the open files, and the records are written again. This covers the archive too |
| The last commit is damaged, or the newest log file removed, while the node is stopped | Nothing else on the disk knew of that commit | The file `0.watermark` gets the commit's number after its sync |

The suggested `max(missingCount, next.index)` misses a damaged commit that is alone in its file, as a large value is.

For the end of the log I considered a list of the files in each frame, which cannot name a file that is created later, and a marker whose name changes, which
makes `cp` fail on a running node. The watermark has no sync of its own, since a second sync would double each commit's time.

`TestNoDamageToOneFileChangesARecordWithoutAFault` found a gap in my first version at its third seed: a power cut reverted the watermark, and no later commit
raised it. Recovery now does. The test passes 1,500 seeds. The others are `TestDamagedFirstCommitAfterASealIsRecovered`, `TestLossOfTheNewestCommitIsReportedOnce`
and `TestFilesThatAreRemovedFromARunningStoreAreWrittenAgain`.

## What remains

- A power cut before the watermark reaches the disk, together with damage to the very last commit, leaves the same bytes as a power cut during that commit. Only a second sync could tell them apart.
  A trial with that sync doubled the syncs of each commit, which `TestConcurrentWritesShareOneSync` rejects. In a loop of 500 plain writes on ext4, it raised the median from 0.19 to 0.39 ms.
  Every job and mayday would wait for it, to gain a fault but no record, so it was removed. Reporting every torn commit instead raises a false fault after ordinary power cuts. See `store.TestKnownIssueDamageToTheLastCommitAfterAPowerCutRaisesNoFault`.
- If both manifests were damaged, deleted archived records returned, because those were the only two copies of the deletions. [Tombstones](../archive-tombstones.md) fixed that later.

**Cost.** One unsynced write of 12 bytes for each commit, and two directory listings a second. The time is not measured. A copy of a running node whose watermark is newer than its log raises the fault, rightly.
