# Bug 629: flags were wrong after a lost disk

**Found by** an independent test of client histories. After `swarmnet restore`, a distant holder that was cut off delivered 20 team messages again, without a flag, although two drones in reach had the receipts.

**Cause.** A distant or repaired copy got the age zero when its drone began to deliver it. The recipient took that lower bound for the age, and neither asked for marks nor set a flag.

**Fix.** An offer has the age of its copy. After a known loss, a stale offer without an exact age also starts the check of its stream, so the drones' marks decide.

**Options.** Flagging every such offer would move more first deliveries into `repeats`. Carrying the true age with a copy needs a field in custody's frozen records.

**Cost.** At most one more mark query for each stream, in the first run after a lost disk.

**Tests.** `message.TestRepairedCopyThatALostDiskHadIsFlagged` and `TestOfferHasTheAgeOfItsCopy`. Both failed without the fix.

## Open

There was no time for these.

- A first delivery can be `maybe_repeat`, because a new disk does not know when the lost one stopped receiving (`TestKnownIssueFirstDeliveryAfterALostDiskIsOnlyARepeat`).
- The repeats without a flag that docs/messages.md lists, among them a copy that was repaired after the loss for a stream that has already resumed.
- `TestKnownIssueRepeatOfAnEarlierMaydayFollowsThatOfALaterOne`, and the seeds 1103110 and 1106663 of `simulations.txt`.
