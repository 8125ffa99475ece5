# A read error removed the evicted findings

**Found by** the tester of leads, a model. One listing during a second of read errors left a post without its evicted findings until a restart, with no fault.

**Cause.** The post derived the unreadable pages from the records. A failed scan yields its error without a key, and the code examined only the errors of keys that it knew. It then overwrote the intact pages with empty ones.

**Fix.** That error fails the query, and no page is written. An unreadable page is still derived again if the records can be read.

The other readers of the log were read for the same mistake. One gave up silently: the answer to a catch-up omitted the searched ground after a single read error.
A first fix tried for 31 s and then gave up, so that a permanent error would not block later requests. The request now stays on disk until its answer is complete, and the other requests are answered between the attempts.
An attempt sends what it could read before the error, and repeats no message.

**Cost.** While an error lasts, each unanswered request reads the footprints once a minute and keeps the IDs of the sent ones in memory. The footprints behind the unreadable record wait too.

**Tests.** In `console`, `TestReadErrorFailsAQueryAndKeepsTheEvictedFindings`, `TestTransientReadErrorOmitsNoFootprintFromACatchUp` and `TestCatchUpAnswerIsCompletedAfterALongReadError` failed before the change.
The fixture had given a failed scan a key, unlike the store.
