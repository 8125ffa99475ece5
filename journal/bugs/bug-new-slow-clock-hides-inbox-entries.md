# After a restore with a slow clock, a saved cursor hid a mayday

**Found by** the third operator's tools tester, a model. f086509 has the bug too.

**How it showed.** A post's clock was ten minutes slow. After a restore, a reader with its saved cursor got one of four new messages, without `gap`. One of the hidden three was a mayday.
On an empty disk the reader got `gap`, but still missed the whole first run.

**Cause.** Order was taken from a wall clock. A run's cursors start at the clock, or at a fixed distance after the newest entry if that is later. Two runs from one backup
therefore issued the same cursors. And an unknown cursor was assumed to follow only entries that its reader had seen.

**Fix.** A run whose clock is behind its inbox starts at a random distance. The entries of a slow run also record when it started by the median of 15 other handhelds' clocks.
The reader of an unknown cursor continues before the runs that really started after that cursor, or that were behind their inbox.

My first version let each message vote on whether the run was slow, and went back before every slow run. The tester of the fix, a model, broke it both ways. One busy sender that was 90 s fast made a reader
get the whole inbox again, and the handheld's own report outvoted its slow clock. `message.TestOwnMessagesAndFastSendersMisplaceNoCursorOfALostDisk` fails on that version.

I rejected a random base for each new disk. It identifies a wiped disk without any clock, but cursors would then decrease after half of all ordinary wipes, which existing programs may not expect.

**What that left open.** If the *lost* run's clock was fast, its cursor lies after every run of the restored disk. The reader continues at the present run, which is wrong if there were two. Going back to the
start would repeat the whole inbox after every restore in which no message has arrived yet.
A slow run that receives only messages from before the lost run is not recognized either, as a second tester showed. My first version caught that, but repeated the whole inbox of any handheld that is always
two minutes slow, which is far more common. An exact answer needs a cursor that names its run and all earlier ones, and today's is one number.

**Test.** `message.TestSlowClockHidesNoEntryFromTheCursorOfALostDisk`. All four cases fail without the fix.

**Cost.** Up to 18 bytes for each entry of a slow run. If a handheld's clock was slow before its backup too, a reader gets those runs again after the restore, with `gap`. So it does if most senders are fast by more than a run lasted, which looks the same; the tester's script, with one sender and a run of seconds, still shows that.
Two such runs with 1,000 entries each still share a cursor with a calculated probability of 1 in 130,000.

## Acknowledgements instead of clocks

**Fix.** A cursor that the disk never issued now skips an entry only if its reader has also acknowledged that entry on this disk. No clock enters that rule. The comparison of clocks stays, but can only move a cursor further back.

My first version had no exception, and failed the independent trial `rollback`, whose reader never acknowledges. A run's cursors are consecutive, so a cursor within 4,096 of a run's last entry now continues there.
That is wrong only if a wrong clock starts a new run within 4 ms before the lost cursor.

| Rejected option | Reason |
|---|---|
| Put a hash of the run and its parent into the cursor | Cursors have 53 bits and must ascend. The layouts that I calculated either hide entries in one of some thousand restores with right clocks, or miss one wrong clock in a few hundred |
| Always return the whole inbox | A reader that acknowledges, as the docs ask, would get up to 1 GiB again |

**Cost.** In every other case, a reader gets the entries again that it had not acknowledged at the backup, also with right clocks, where the answer used to be exact: `TestKnownIssueLostCursorRepeatsUnacknowledgedEntries`.
So does a reader if damage has removed its cursor's run up to that cursor and the next. The tests that expect no repetition across a restart now acknowledge before their backup. I prefer an announced repetition to a hidden mayday.

**Still open.** Two programs of one person share their acknowledgements, so a wrong clock can still hide from one what the other has processed: `TestKnownIssueLostCursorSkipsWhatAnotherProgramAcknowledged`.
A lost cursor is also taken for one of this disk once a full inbox has deleted an entry beyond it.

**Tests.** `TestCursorOfAFastClockHidesNoEntryAfterARestore`, `TestSlowRunWithOnlyADelayedMessageHidesNothingFromALostCursor` and `TestLostCursorHidesNoUnacknowledgedEntryWhateverTheClock` fail without the fix.

## Why the released promise is not met

f086509 promised that such a cursor "neither repeats nor hides an entry". Take a disk with the runs A and B, and an unknown cursor from a lost run. If the backup was made after A, the reader lacks B's entries.
If it was made after B, the reader has them. The disk is the same in both histories, and with a wrong clock in the lost run so is the cursor. Even with right clocks, the disk cannot know that they were right.
So every rule repeats in one history or hides in the other, unless the cursor names its ancestor runs. The released cursor is one ascending number below 2^53, and the table above has the attempt to fit them in.

Both `TestKnownIssueLostCursor…` tests assert the released promise: the reader gets exactly the one entry that it lacks. The first has right clocks and no acknowledgement, which is the case that
`readAfterDiskChange` and `TestOwnMessagesAndFastSendersMisplaceNoCursorOfALostDisk` gave up when they began to acknowledge before their backup.
