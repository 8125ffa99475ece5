# Bug 303: a disk with free space counted as full, and the log kept dead files

**Found by** the storage tester and the tester of the leads, both models. The last row was a documented limit.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| One refused job of 12 MiB made 123 of 129 small messages fail | The failure to create its large file marked the whole disk as full, at each of its retries | Only the write that needs the file is refused | `TestRepeatedLargeWriteThatNoSegmentCanTakeBlocksNoOtherWrite` |
| The archive took nothing with 28 MiB free | It moved all 32 MiB or none | It moves the oldest records that fit, so the log frees files for the next move | `TestArchiveTakesABacklogThatIsLargerThanTheFreeSpace` |
| An idle log kept 122 MiB | Compaction ran only within commits, and spares were limited by count | After 0.5 s without a write, the log compacts to its bound and keeps 16 MiB of spares | `TestIdleLogRemovesItsDeadFiles` |
| On a full disk, a value above 2 MiB kept all later files | Files retire in order, and the value could not move | Frames name such a value as pinned, and its file leaves the order | `TestFullDiskGetsTheSpaceBehindALargeValueBack`, `TestDamageToALargeValueThatAFullDiskCannotMoveIsRepairedOrNamed` |

Moving a large value in pieces was rejected, because its old file is freed only after the last piece. Retiring files out of order without pins would revive the
values whose deletions they hold.

**Cost.** Pins are a part of format 4. After an idle time, a large input may wait for the creation of its file again. That time is not measured.
