# 100,000 random fault trials

At commit 89a2c5b, seeds 1,000,000 to 1,099,999 gave 3.9 million succeeded jobs and 19.2 million acknowledged messages. Seven trials failed.
None lost an acknowledged item, and none gave a second outcome to a requester whose disk was intact.

## Two outcomes (P2)

In all four, the requester's disk was rolled back between the outcomes, which is [beyond the conditions](../docs/guarantees.md#beyond-the-conditions).

| Seed | Outcomes | Cause | State |
|---|---|---|---|
| 1009215 | Two results with different bytes | Both drones had a tombstone. Their older reports arrived after the rollback and before any answer to a query, and two reports ended the recovery | Fixed in 92a93c3: only reports that name the querying incarnation end it early (`job.TestDelayedReportsOfBothDronesDoNotEndTheRecovery`) |
| 1006569 | `deadline_exceeded`, then a result | The requester was offline, so no drone had a tombstone. The checker takes one drone's release at a hand-over for a receipt | Documented behavior; still reported |
| 1050029 | `deadline_exceeded`, then a result | Again no drone had a tombstone. The checker requires an audit record after the first outcome, and the drones only waited with their result | Documented behavior; still reported |
| 1081013 | A result, then `executor_crashed` | A power loss of all drones took both unsynced tombstones. The job ran again, and further power losses raised its crash count to the limit. The checker permits only a timeout or a result after a result | Documented behavior; still reported |

No checker rule was changed. The audit log does not say whether a release stored a tombstone, so the checker infers it. A record for a synced tombstone would make the rule exact.

## Copies that stayed in custody

Seeds 1003871 and 1048643 have one cause. A sender seals a message again once its predecessor is delivered, so its first push can name a predecessor while the drones' copy names none.
The push was delayed until the recipient had lost its disk. The recipient buffered it, waited for the predecessor, and never requested the drones' copy of a message that it already had.

Both messages were unacknowledged and addressed to their own sender, but `message.TestDelayedPushWithAnObsoletePredecessorDoesNotBlockTheStoredCopy` shows the same for a stored message to another handheld.
Since 65232ea, the recipient discards a blocked body when a drone announces a copy that is not blocked.

**Wrong guess.** This first looked like the documented loss of the sender, the recipient's disk and all marks. Printing each copy's predecessor showed that no mark was needed.

## A late repair

In seed 1035518, four acknowledged items had one copy 6.4 s after the loss of a drone; the limit is 5 s. Packets of the dead drone, which the trial delays by up to 15 s, kept its link up.
They twice reset the survivor's count of missed pings, the second time 4 s after the loss.

A fix would accept only a recent pong as proof of life on a link whose timeout exceeds 2 s. Congested links and starved processors have such timeouts too,
and a false verdict there starts the repair of every shared copy. [proof-of-life.md](proof-of-life.md) has the fix that was made later.

## After the fixes

With both fixes, 9,999 of the seeds 2,000,000 to 2,009,999 pass. Seed 2004993 is another rollback without a tombstone: both drones' disks were full when the receipt arrived, and the job gave a second result.

A first form of 92a93c3 added a byte to every report. That changed the course of the trials: 1050029 and 1035518 passed by chance, and overload trial 17 failed with 257 of 261 jobs on time.
The field is now sent only to a restarted requester.

## An exact rule for tombstones

Drones now write the audit record `tombstoned` when a tombstone is synced, and the checker no longer takes a release for a receipt. The tombstone counts from
the release that wrote it until the drone restarts with an empty or stale disk. The course of the four trials did not change before their second outcome.

| Seed | Finding | Change |
|---|---|---|
| 2004993 | A fault of the system. A full disk refused the tombstone, although the deletion of the copy freed far more | Tombstones use the store's completion reserve, and the job keeps its first result (`job.TestDroneWithAFullDiskKeepsTheTombstoneOfItsJob`) |
| 1006569, 1050029 | No receipt ever reached a drone | The checker now sees that |
| 1081013 | The power loss came before the tombstones' sync | The checker accepts `executor_crashed` there if it counts four crashed executions |

Only a tombstone that is synced before the outcome is shown would close the last three. That costs every job a round trip and a sync, and a handheld without coverage
could not fail a job at its deadline. A sync right after the receipt would only shorten the window, for two more syncs a job. Neither was built.

The exact rule then failed 3 of 12,000 new seeds (3115149, 3115521 and 3120366), which the old one had excused because their drones had restarted. They were a fault of the
system. One drone lost its unsynced tombstone, got its copy back, and repaired it to the drone that still had a tombstone. That drone sent the tombstone once, to a requester that
was down, and then served the job like any other. It now releases such a copy with the tombstone's receipt, which gives the partner the tombstone too
(`job.TestTombstoneReleasesACopyThatARepairBringsBack`).

Seed 3405943 later gave a second result with a partner that had a tombstone. The seed does not reproduce it on any of the 34 commits around that time, so the cause is inferred from the code.
The release came one tick after the copy was taken, so a short input could be synced and confirmed first, and a failed read of the tombstone counted as none. Custody now asks
for the tombstone before it takes an offer, and refuses the offer if the read fails (`job.TestDroneThatCannotReadItsTombstoneStoresNoCopyOfTheJob`).

## A hand-over notice for a previous incarnation

Seed 4152226 at 9455956 left acknowledged messages without a copy on any live drone, after the loss of only one drone. It was one of about 65,000 fresh seeds.

After a power loss, both drones of a pair repaired to the same third drone. The first told the second to drop its copy, but that notice was delayed. The second's higher pairing won, so the first
dropped its own. The second then restarted, returned to its recorded pairing, received the old notice and dropped its copy too. The third drone was the one that was lost.

| Option | Verdict |
|---|---|
| Sync each pairing before it is offered | A further sync for every repair |
| Let no recovered copy be dropped before it is confirmed again | A superseded copy would first have to be repaired to another drone |
| The notice names the incarnation that it releases | Chosen. It adds 8 bytes, and a restarted drone asks again (`custody.TestLateHandOverForThePreviousIncarnationKeepsTheCopy`) |

## A drone that was never asked

At c12c002, 2 of the 160,000 seeds from 4,511,000 failed. In 4661213, a rolled-back requester ran a job again although a drone in range had its tombstone.
The requester's other open jobs had used up its retry budget after three rounds. The later rounds sent nothing but still counted, and that drone came into range in the fourth.

| Option | Verdict |
|---|---|
| Count only the rounds that sent their queries | A thousand open jobs would need 25 minutes at the budget's floor rate |
| The first query to a drone needs no token | It fixes the seed (`job.TestStaleLedgerAsksALateDroneWithoutARetryBudget`). A review then lost that one query, and 60 of 100 open jobs changed their outcome |
| **Every fifth round needs none either** | Chosen. A restart costs at most two more rounds for each job (`job.TestStaleLedgerWithManyOpenJobsAdoptsTheirOutcomesAfterALostQuery`) |

## Successors that starve a repair

At d5e4089, 5 of the 100,000 seeds from 6,000,000 failed. In 6013746, 6064598 and 6086312, acknowledged messages had one copy for more than 5 s. Each time a restarted drone had a sequence of 40 or more
copies to repair. It restores them in the order of their IDs as text, so "10" precedes "5". A partner parks a copy whose predecessor it lacks, and does not answer. The successors' repeated offers and queries thus
used up the repair budget, and their predecessor never got a token. Urgent successors starved all ordinary copies too.

Any change alters the course of a trial, so each rule was switched on only after the stall had begun. The times are from the test harness, for one sequence with decimal IDs whose first second of datagrams is lost.

| Rule | Seeds fixed | 200 copies | Remark |
|---|---|---|---|
| None | | 13.9 s | |
| A copy waits while its predecessor is overdue | 2 of 3 | 1.1 s | |
| The same, and a recovered copy that has had one answer follows its predecessor like any other | 3 of 3 | 1.1 s | Committed in 1449d75 and removed. A review showed that an outage of 100 ms then made the repair serial, 12.7 s for 200 copies, and that an orphan could be replicated |
| The first rule, and a copy that is overdue by 1 s may spend the urgent reserve | 2 of 3 | | |
| **The first rule, and no successor may spend the urgent reserve** | 3 of 3 | 1.1 s | 1.6 s after that outage |
| The same, and a copy moves to the end of the scan order after each action | 3 of 3 | 2.9 s | |

With IDs in reverse and no loss, the chosen rules take 8.4 s for 400 copies, where the old code took 16.5 s. Real IDs have only a few such inversions (`custody.TestRecoveredSuccessorsLeaveTheRepairBudgetToTheirPredecessor`).

## Copies that stay in custody

In seed 4530800 at c12c002, ten copies of unacknowledged messages stayed in custody. The sender and the recipient had lost their disks, and the log of the only drone with the stream's mark had been truncated.
Seed 5015075 left two copies after similar faults. Neither lost an acknowledged message. Seeds 6068256 and 6084568 at d5e4089 left 16 and 4 copies with no message open, and were not traced.

Seed 4510610 at 756f1f3 lost nothing, but four copies of delivered messages stayed in custody. A drone's crash revived them without their predecessor, after the sender, the recipient and the other
drone had lost their disks or were down. That fits the [documented loss of all marks](../docs/guarantees.md#beyond-the-conditions), but I did not trace the marks.

## 200,000 seeds at 1449d75

Six of the seeds from 7,000,000 fail, and no repair was late. None of the six is fixed.

| Seed | Finding |
|---|---|
| 7082930, 7161408, 7191709 | A rolled-back requester got a second result. Each time one drone that had a tombstone took the job again, after bit flips or a truncation had been injected. I did not trace why the other drone's tombstone, where there was one, went unheard |
| 7060654, 7103307 | Copies of delivered, unacknowledged messages stay in custody. Their sender and their recipient had lost their disks |
| 7113166 | An acknowledged message stays in custody undelivered. Its recipient lost the two messages before it with its disk, its sender's disk was wiped, and so were both drones that had held those two |

The last is the documented loss of all marks. Delivering a blocked copy after a timeout would end it, but would break the order when a predecessor is only behind a partition.

## 100,000 seeds at 973bcdf

Five of the seeds from 8,000,000 fail. Seed 8092765 gave a rolled-back requester a second result. Seeds 8038787 and 8096089 left copies in custody after handhelds had lost their disks.

Seeds 8004425 and 8041657 are late repairs of another kind, which is open. A drone had offered a whole sequence to a new partner, and the offers were lost. Only the first copy of a sequence
times out, and each further one starts its 150 ms when its predecessor is confirmed. The repair thus moves at six copies a second, with a full budget. That rule is older than the changes above.

The likely fix is to offer all successors again whenever their predecessor is offered again. It needs the time of each copy's latest offer, because `pairedAt` also advances while a body streams. It is not built.
