# Bug 629: flags were wrong after a lost disk

**Found by** an independent test of client histories. After `swarmnet restore`, a distant holder that was cut off delivered 20 team messages again, without a flag, although two drones in reach had the receipts.

**Cause.** A distant or repaired copy got the age zero when its drone began to deliver it. The recipient took that lower bound for the age, and neither asked for marks nor set a flag.

**Fix.** An offer has the age of its copy. After a known loss, a stale offer without an exact age also starts the check of its stream, so the drones' marks decide.

**Options.** Flagging every such offer would move more first deliveries into `repeats`. Carrying the true age with a copy needs a field in custody's frozen records.

**Cost.** At most one more mark query for each stream, in the first run after a lost disk.

**Tests.** `message.TestRepairedCopyThatALostDiskHadIsFlagged` and `TestOfferHasTheAgeOfItsCopy`. Both failed without the fix.

## Open

**A first delivery can be `maybe_repeat`** (`TestKnownIssueFirstDeliveryAfterALostDiskIsOnlyARepeat`). No rule can give both that test's answer and a flag on every repeat. Its sender is out of reach, and may have
walked to the lost disk and delivered the message there. The drones and the new disk have the same state in both histories, and `TestMessageThatItsAbsentSenderMayHaveDeliveredIsFlagged` expects the opposite for the same faults.

The other choice was tried: only a drone's mark puts a message into `repeats`, and any other stays in `deliveries` with the label `"maybe_repeat": true`. That test and
`TestMessageThatArrivesAgainIsFlaggedWhileItsMarksAreOutOfReach` then failed, because `deliveries` can get a true repeat after a known loss. It was undone. A program that follows the documents reads both lists, and loses nothing either way.

**`TestKnownIssueRepeatOfAnEarlierMaydayFollowsThatOfALaterOne`.** When the recipient learns of the earlier mayday, the later one is already in its inbox. Each of the three remedies breaks another promise, so none was built:

| Remedy | What it breaks |
|---|---|
| Omit the earlier repeat | That mayday waits for 30 s, although the later one may be a cancellation that excepts it. A mayday's arrival wins over its order |
| Repeat the later one again | A mayday has one repeat |
| Flag the earlier one `late` | That flag needs a lost disk |

**Not attempted:** the repeats without a flag that docs/messages.md lists, and the order across two lost disks. The seeds 1103110 and 1106663 of `simulations.txt` no longer show the latter, although nothing has fixed it.
