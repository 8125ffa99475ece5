# A message showed as stored while its predecessor showed as queued

**Found by** the fixer of the project's checks, a model, with `test/independent/record`.

**How it showed.** Two of ten recordings (seeds 71308 and 71310, of 71301 to 71310) broke the rule `P3-acknowledged-prefix`. A client saw a message as `stored` or `delivered`,
and afterwards an earlier one to the same recipient as `queued` and undelivered. No message was lost or out of order.

**Cause.** Since [a status shows only synced progress](bug-202-states-go-back.md), the order of the writes is visible. A recipient can have a message before the drones acknowledge it.
The sender then waited a second or more for that acknowledgement, and did not write the receipt meanwhile. The next message relied on the receipt, and wrote its own state at once.

**Fix.** Before it writes a message's progress, the outbox writes the unsaved progress of the earlier `queued` messages. The store syncs in order.
If a full store refuses only the earlier write, that status still lags until the retry.

**Test.** `message.TestStoredMessageHasNoPredecessorThatShowsAsQueuedAndUndelivered` fails without the fix. With it, the seeds 71311 to 71318 pass. On three cores, the two failing seeds
broke the rule again without the fix, and not with it.

**Cost.** One more small write for a message that a later one overtakes in this way. Its time was not measured.

**Another violation.** Seed 71304 broke `api-preview`: a handheld was killed 1.5 s after a job whose preview it lacked afterwards. The rule ignores that a saturated
processor postpones previews. On two cores, 170 of 541 previews were missing, and none in a build without the postponement. The rule is unchanged.
