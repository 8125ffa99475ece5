# Four unexplained results of an independent test of the core

**Found by** an independent test of d6548b79 on real processes and in the simulator, which had no time to trace them. None is a loss.

## A repeat from a repaired copy had no label

**How it showed.** Handhelds got blank disks while the drones were retired in turn. A team message that still waited for an absent member arrived again without `maybe_repeat`: 58 times in the finder's run, and twice in a repetition.
The finder guessed at the documented exception. In the repetition, the neighbors of both messages had the label, and one of their drones had just been replaced.

**Cause.** Without evidence of the loss, the label needs an offer from a holder "whose drones have changed". A drone compared its partner with its own first one, so the drone that had *received* a repair, a hand-over or a third copy
took itself for one of the first pair. It lacks the receipts until its source reports them.

**Fix.** `custody.Copy.IsLaterCopy` makes such an offer stale. **Cost:** a handheld's first start labels a few more of the messages that have waited for it.

**Test.** `message.TestRepeatFromARepairedCopyIsLabelledWithoutEvidenceOfTheLoss` failed without the fix. One further run of the finder's seed on real processes broke no rule.

**Open.** The mark is not stored, so a later copy that is read from disk counts as a first one again. The finder's own record was gone, so its four examples, messages from a handheld to its own persons, were not traced.

## `allow_late` jobs waited for good beside a backlog

**How it showed.** With `capacity_bytes: 1000000`, jobs of 100 KB still waited two minutes after the load, "because no drone in reach can store the input". Messages to absent team members had filled the drones.

**Causes.** Jobs share the first 12/16 of a drone with messages. An urgent message makes its whole stream urgent, and such a stream stops at 11/16 so that a sixteenth is left.

| Cause | State |
|---|---|
| The stream's *third copies* counted as small urgent items, and filled 13/16. No job of any size was taken | **Fixed.** They stop at 11/16 too. `TestBacklogOfAnAbsentRecipientLeavesSpaceForJobs` failed without that |
| Repairs may fill a drone entirely, so the loss of drones takes that sixteenth. It is also only 6 MiB by default, and 62 KB in the finder's run | **Open:** `TestKnownIssueRepairedBacklogLeavesNoSpaceForJobs`. A reserve for jobs would refuse repairs of stored messages, and was not tried |

The finder's seed 9 therefore still fails on real processes. At the default capacity, this takes over 60 MiB of undelivered messages on each drone. `TestJobThatWaitsForFullDronesRunsWhenTheRecipientReturns` shows that nothing is lost.
**Cost:** on a drone that is 11/16 full, a mayday at the end of a long urgent stream gets no third copy there. Its repeat is in another stream.

## `report_withdrawn` lagged behind the report's state

**How it showed.** A job had `command_post_has_summary`, and 50 ms later neither that nor `report_withdrawn`.

**Cause.** The state `withdrawn` follows the withdrawal's message, and the field followed the job's note, which is written after it. If the disk refused the note, they differed until it took it.

**Fix.** The API derives the field from both. `TestWithdrawalIsAnsweredWhileTheDiskRefusesItsNote` failed without that. The finder's Wi-Fi runs were not repeated.

**Open.** The filter `withdrawn=` and `withdrawn_count` read only the note, because a report's state costs disk reads.

## Two shuttles that each fly half of the way deliver nothing

That is the documented rule that a ferry passes nothing to another. The message stays on its three drones, so P3 holds, but it waits although a path over time exists. `TestKnownIssueTwoShuttlesPassNoMessageOn` has the case.
A first version of that test passed, because the first shuttle had the third copy, and a custodian does load the second one. A fix needs ferries that ask for itineraries and bring receipts back over two legs, and was not tried.
