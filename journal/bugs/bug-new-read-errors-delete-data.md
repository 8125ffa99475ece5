# Read errors on a full disk deleted records and the mayday reserve

**Found by** the tester of the store and upgrades, a model, on a FUSE disk. Both faults came with the fixes of bugs 112 and 113.

## Intact pages counted as bad sectors

A handheld started on a full disk on which 70% of the reads failed, and 5 of 200 `delivered` messages were gone for good. The probe of a full disk passed if one
read of any other file succeeded, which among nine files nearly always happens.

I expected the probe with free space to be sound, but the new test broke it too, at one of 3,000 seeds: five successful reads are weak evidence against ten failed ones.
The last two probes now need 32 successful reads in a row, and a full disk tries at most three files. With a random failure rate p, a page is then given up with a
probability of at most 3^5 p^10 (1-p)^67, which is below 1e-10 for every p (calculated). The first three probes stay short, so a read that a retry can save is still saved.

`TestRandomReadErrorsAreNotTakenForBadSectors` and `TestRandomReadErrorsDuringAStartDeleteNothing` show it.

## The background check removed the reserve

After 4 s of read errors on a full disk, the log had one file left, and maydays were refused. The check took every error for damage, also a lack of file descriptors.
Only a wrong checksum or a missing file now proves damage. After another error a file is replaced only if the disk passes the probe and has space for a new one.
Ignoring such errors was rejected, because a file that stays unreadable would prevent the next start.

`TestFailedBackgroundCheckRemovesNoSegmentThatCannotBeReplaced` shows both triggers.

**Cost.** Each read that meets a bad sector makes 62 more reads of one page. The time is not measured. A node whose disk has both a bad sector and random read errors may need several starts.
