# A fast start on a slow disk

**Problem.** After a power cut on disks that were capped at 70 MiB/s and 4,000 operations a second, handhelds answered after 4 to 5 s, and 38 jobs
violated P4. Nobody had profiled it. Counting the operations of `store.Open` explained it: each of the 26 processes on that disk read 13 to 18 MB, which
is over 5 s at the cap.

| Work at a start | Why it was there | Now |
|---|---|---|
| Reading every segment whole, spares included | Only a frame says which segments are retired | The headers of all, then whole segments from the newest back to the oldest that a frame names as needed |
| Verifying the newest 8 data files, 16 MB | To show damage at once | The background check begins with the newest. A read finds damage by itself, and the manifest and indexes still name a missing file |
| A sync of every segment | A killed process leaves writes in the page cache | Only the head. Each commit begins after the previous sync, so no other segment has an unsynced frame |
| A sync of both manifests, then a rewrite of both, with three more syncs | The same | None if both have one generation, because one of them was synced before the other was written. The sync moves to the first change |
| A sync of the seal | | None. The periodic seal has none either, and the frame before it is synced first |

`TestStartAfterAPowerCutReadsOnlyTheNeededSegmentsAndSyncsTwice` cuts the power after every 4 MB of inbox entries.

| | Bytes read | Writes | Syncs |
|---|---|---|---|
| Before | 15.9 MB, rising to 28.4 | 3 | 13 |
| After | 4.4 MB, constant | 1 | 2 |

On copies of the data directories of `small-host.yaml` after 44 s, a drone's start reads 4.3 or 6.3 MB of its 13, and that of 50 handhelds 8.4 of 18.

## Not built

| Option | Why not |
|---|---|
| Stop reading the head at its first gap | A damaged directory of a large frame looks like the end, and the later frames would be lost silently |
| Read the directories, and then only the live values | A drone's segment has about 90 frames, so this trades 2 MB for 90 operations, which is no faster at that cap |
| Less garbage in the log | One segment less saves 2 MB at a start. With the 0.3 to 2.5 MB of a drone's marks it would add a tenth or more to all bytes written, by calculation |
