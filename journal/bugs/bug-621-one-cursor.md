# Bug 621: repaired and delivered events took their cursors from two counters

**Found by** an independent test of the mission log, and a test of the pages in a browser.

**How it showed.** After a repair of N events, the next N deliveries sounded no alarm. A closure with the `latest_message_id` that the
page showed covered a later sighting of 95%. A team got no "Stop" when its mayday was reassigned, because `alerts?after=` omitted it.

**Cause.** A repaired or own event got `lastCursor + 1`, while a delivered one kept the inbox's cursor, which could be lower.

**Fix.**

- `transaction.issueCursor` is the only source of an event's cursor. The inbox's cursor has its own field, because it decides whether a mayday was for a phone that is now revoked.
- `refold.assignCursors` puts every changed incident above all cursors that the log has shown. The first change alone would not do: urgent events are
  folded before bulk ones, and an event can change an incident that it is no part of, for example by taking one of its sightings.
- A start adds 2^20 to the highest stored cursor, because a client may have seen cursors that a crash lost.

**Options and wrong guesses.** Letting the log advance the inbox's counter fails for deliveries that already wait for their sync. A first version listed the fields
that count as a change, and the new oracle found one that it lacked in 11 of the histories. The list now names the fields that do not count.

**Cost.** One to three bytes for each stored event. Records of format 5 are read as before. An incident that is derived again after disk damage can sound its alarm once more.

**Tests.** `cursor_test.go` in `ui/console`: three tests failed before the fix, and the one for a crash fails without the gap. `checkCursors` runs in the random histories.
Their comparison with the fold now requires a cursor of at least the fold's instead of an equal one. `TestStoredPagesGiveTheAnswersOfALogInMemory` derives the expected `likely_cursor` from the restarted log's own list.

"Tells an assignee to stop after a catch-up" in `test/interop/claims.test.js` fails on the sixth release. Its first version passed there, because its quick scans
became too few events, and the assignment carried the small report. The fault needs more repaired events than later deliveries, and a finding that comes by repair.

**A later failure.** The fix of [bug 641](bug-641-private-text.md) made a name depend on the readers of a part, which `hasSameContent` ignored at first.
Without the line that compares them, seeds 7, 16 and 19 failed in 3 of 45 runs, and with it in none of 45. `TestChangedReadersOfOneEditRaiseTheCursor` fails without it.
A seed fixes the random numbers of the operations, but not the order of goroutines. That order decides which datagram is lost, and later operations depend on what arrived.
One of about 470 further histories, with seed 4, timed out while it waited for the inbox's acknowledgement. The test's inbox kept its deleted range on an erased or restored disk,
so a restart skipped new entries. `TestInboxOfAReplacedDiskIsAcknowledgedAfterARestart` gave the same timeout until the fixture was corrected.

**Open.** A listing selects its incidents and then reads them, so by the code, a fold between both steps can show a higher cursor than that of an incident that it omits. No test has shown that.
A browser's first visit takes the inbox's cursor as "now". After a large repair it can therefore announce the end of a mayday that ended shortly before the visit.
