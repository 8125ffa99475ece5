# A file that was removed from a full disk was lost

**Found by** the tester of the store and upgrades, a model. A data file of a running handheld was removed by hand while another program took all free space. `/healthz` said only that the disk
was full, and after a clean stop 105 of 300 messages were gone. The tester also noticed that `Close` did not rewrite a pinned log file.

**Cause.** The repair was a compaction, which needs free space, while the open descriptor kept the file's own blocks in use.

**Fix.** The archive reads the file into memory, closes it, and creates it again under its name. If the other program wins that space, the fault says that records are only
in memory, and the write is repeated every second. At a stop, the log then gives up its spare files. It does not do so earlier, because they are the reserve for maydays.
Keeping one spare at a stop failed the test: a data file is slightly larger than a log file. `Close` also rewrites pinned values, and returns an error that names what it could not save.

**What remains.** A kill loses the records that are only in memory, and so does a stop if the other program takes the spares' space too. The disk then has no block for them.
While the node runs, the only space left is the reserve for maydays, so saving the file there could refuse a mayday. See `store.TestKnownIssueKillLosesAFileThatWasRemovedFromAFullDisk`.

**Cost.** After such a stop, a node whose disk is still full has only the rest of its newest log file for maydays.

**Tests.** `TestDataFileThatIsRemovedFromAFullDiskIsWrittenAgain` and `TestCloseRewritesARemovedPinnedSegmentOrFails`.
