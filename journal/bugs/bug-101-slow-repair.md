# Repair was far slower than the link

**Found by** the messages tester and the record tester, both models. The third cause was known from two simulator seeds.

**How it showed.** Two drones that were destroyed 7 or 8 s apart lost `stored` messages: 66 of 150 messages of 8,000 bytes, over 9,000 of 32,000 short
ones, and 80 of 120 whose first repair offers were lost.

| Cause | Fix |
|---|---|
| A copy whose link had 64 KiB queued was postponed by up to 1 s, so each second moved one queue | Such a copy stays due, and goes in the next scan. A neighbor with a nearly equal score takes copies while the best one's queue is full |
| A scan sent 64 offers, and the repair budget allowed 128 in each round trip and sync | A scan sends up to 512. First attempts for acknowledged items share a token for each 16 KiB. Retries after a timeout or a refusal still cost a token each |
| Only the first copy of a sequence timed out, and each successor started its own 150 ms afterwards | One rule replaces four: a copy is offered behind its first provisional predecessor, and again whenever that is. Recovered copies are sorted so that predecessors come first, which two of the old rules had worked around |

Reading the code for the same mistakes found two more:

- A sequence whose offers arrived but whose states were lost was confirmed at six copies a second. An answer that reveals such a loss now lets all successors ask.
- A secondary that never heard of the primary's sync repaired its copy as a new item, subject to the quotas, although the primary may have acknowledged it.

**Rejected.** Letting every successor time out by itself is simpler, but the unanswered queries of one long sequence would spend the budget of the others.
Making successors wait for any drone that has lately refused something would have made repairs serial next to a drone that keeps refusing another user.

**Cost.** No packet changes. After one event, such as a partner's loss, about 20 times as many small offers can be in flight. Throughput under load is not measured.

**Tests.** `custody.TestRepairProceedsAtTheRateOfTheLink`, `TestSequenceIsOfferedAgainWithItsFirstCopy`, `TestSequenceWhoseStatesWereLostIsConfirmedAtOnce`
and `TestSecondaryThatMissedTheConfirmationRepairsBeyondTheQuota` all fail without the fix.

**Later.** The jobs fixer, a model, saw 150 futile repairs a second of one copy that every neighbor refused. Such a copy now backs off, from 150 ms to 1 s
(`custody.TestCopyThatEveryNeighborRefusesBacksOff`).

That was not enough. The second core tester, a model, saw 200 copies offered to a neighbor with a failing disk without end, which took 7.8 Mbit/s even with the backoff. A drone that refuses a repair now gets only
trial offers of that size until it confirms one (`custody.TestNeighborThatRefusesRepairsGetsOnlyTrialOffers`). The repair then resumes up to 2.5 s after that drone has recovered.

The same tester saw a repair take 5.8 s when the first neighbor chosen had a stalled disk. That first choice now has about 1 s to sync, where it had 3 s. Later choices keep 3 s, so that slow disks still
finish a repair (`custody.TestRepairPassesANeighborWithAStalledDiskInTime`). Two stalled neighbors in a row needed [a further fix](bug-new-stalled-neighbors.md).
