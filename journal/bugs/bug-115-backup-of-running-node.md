# Bug 115: a backup of a running node lacked older messages

**Found by** the operator tester, a model. A copy that took 40 s had none of the 50 messages from before it.

**Cause.** The manifest was copied last. Its checkpoint made recovery discard the log's intact records, whose data file was not in the copy. While reading the code I found the
opposite order too, which raised no fault at all: an older manifest, with a log that has retired the segments of a later move.

**Fix.** Each frame names the generation of the archive that it relies on, which is why the format is now 4. If the archive is older, or a data file is short, recovery also reads the
retired segments back to the first gap, and gives the archive what it lacks. It reports a loss unless those segments reach the checkpoint. Keeping the
records in the log instead would lose them at the second start, because earlier frames have retired their segments.

My first version also restored a record that had been reported as lost long before, which the damage test noticed. A record that says "lost" now stays.

## What remains

If the node recycles a log file during the copy, its records may be in no file of the copy: they move to a file that the copying program has not listed or has already read. No
recovery can find them, and the store cannot know that it is being copied. A backup command would solve it, but is a feature. `TestSlowCopyOfABusyStoreLacksNoEarlierRecordWithoutAFault`
makes 500 copies under loads of up to many log files. 147 lacked an earlier record, and each of them raised the fault at its start.

**Cost.** Format 4, which f086509 refuses. A few bytes for each commit. An ordinary start reads no more than before.

**Tests.** That one, `TestSlowCopyHasEveryEarlierRecordUnlessTheLogWasRecycled` and `TestCopyWhoseManifestsAreOlderThanItsLogHasEveryRecord`.
`TestKnownIssueSlowCopyOfABusyStoreLacksEarlierRecords` shows what remains.
