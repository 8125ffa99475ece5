# Bug 629: flags were wrong after a lost disk

**Found by** an independent test of client histories. After `swarmnet restore`, a distant holder that was cut off delivered 20 team messages again, without a flag, although two drones in reach had the receipts.

**Cause.** A distant or repaired copy got the age zero when its drone began to deliver it. The recipient took that lower bound for the age, and neither asked for marks nor set a flag.

**Fix.** An offer has the age of its copy. After a known loss, a stale offer without an exact age also starts the check of its stream, so the drones' marks decide.

**Options.** Flagging every such offer would move more first deliveries into `repeats`. Carrying the true age with a copy needs a field in custody's frozen records.

**Cost.** At most one more mark query for each stream, in the first run after a lost disk.

**Tests.** `message.TestRepairedCopyThatALostDiskHadIsFlagged` and `TestOfferHasTheAgeOfItsCopy`. Both failed without the fix.

## A first delivery was only in `repeats`, and some repeats had no flag

**No rule tells the two apart.** A message waits on its drones, and its sender is out of reach. In one history the recipient was switched off. In the other, the sender walked to the recipient and delivered it, or the
receipt was lost with the disk. The drones and the new disk have the same state in both, so a rule errs in one of them.

| Rule for such a message | Its error |
|---|---|
| Beside the list, as `maybe_repeat`, as before for a holder that was out of touch | A program that reads only `deliveries` loses a message, such as every waiting one to all hands |
| In the list without a label, as before for a holder in touch | Every program acts twice |
| **In the list, with the label `"maybe_repeat": true`** | A program that ignores the label and the `gap` acts twice. One that follows the documents is right in both histories |

A first attempt at the third rule was undone, because two tests expected the first. They and the known issue's test asked for opposite answers to one state, so one side had to change, and a loss is worse than a labelled duplicate.

**Fix** (`message/inbox_loss.go`). A message that is in order leaves the list only for a drone's receipt of the lost disk. After a known loss, every message has the label unless its age proves that it is younger than the disk.
The knowledge of the loss is stored, so it outlasts a restart. The trials `maybe_repeat` and `stale_carrier` lost their sleeps of 15 s.

**Wrong guess.** I took an exact age for proof. It omits the time on the links, and the new oracle found repeats without a label in 4 random trials, after a restore within milliseconds of a delivery. In the first minute of a run, `sent_at` now decides too.
The stricter check of order found the same mistake in the list (seed 2100348): a datagram that was 3 s late made a repeat from the sender's earlier run seem younger than its next message. Within a minute, the runs' counters now decide.
The messages of a sender's image that was put back by hand, and whose counter no drone raises, can therefore be `late` for that minute.

**The order across two disks** (seeds 1103110 and 1106663 on 843f9177). The lost disk had listed a later message, and every drone with its receipt was wiped. The new disk has the same state if the lost one had nothing, so `late` would again take
first deliveries out of the list. The earlier message now has the label. Both seeds already passed by chance, so `TestMessageThatOnlyALostDiskHasPassedIsLabelled` has the case.

**The limit.** A blank disk that no drone in reach can tell from a first one labels only what a holder out of touch offers. Labelling the rest would mark the backlog of every first start.
An image that was put back by hand, with no witness of a later run, looks like a crash and labels nothing. The random trials report that as a wrong order when the lost disk had passed a message: once in about 1,000 seeds, and in seed 36 at 07099870.
Labelling every waiting message after each crash would cover it, but the label would then mean little. `TestKnownIssueRepeatAfterAnImageOfTheSameRunHasNoLabel` has the case.

## The repeat of an earlier mayday followed that of a later one

When the recipient learns of the earlier mayday, the later one is already in its inbox. The repeat now has `superseded` (`message/inbox_maydays.go`).

| Other remedy | What it breaks |
|---|---|
| Omit the earlier repeat | That mayday waits for 30 s or is lost with its sender, although the later one may be a cancellation that excepts it. A mayday's arrival wins over its order |
| Repeat the later one again | A mayday has one repeat |
| Flag the earlier one `late` | Programs take that flag for a disk fault, and the rescuer page would list the repeat |

A repeat's own sequence number does not give the order, because a sender can make it after a later mayday. The number in `repeat_of` does, within one lineage of the sender.

## Cost

More first deliveries have the label after a lost disk. A received mayday writes one more small record, and its body is parsed once more. An inbox entry with a flag or label has one more byte. No packet has changed.

## Tests

`inbox_loss_test.go` in `message`, with a seeded generator, and `TestRepeatOfAnEarlierMaydayAfterThatOfALaterOneIsSuperseded`. The random trials require the label on every repeat after a restore, unless a clock of its two ends was wrong.
Seed 2100734 needs that exception: its sender's clock was ahead, and a datagram from before the restore arrived after it.

| Changed test | Change |
|---|---|
| `TestMessageThatArrivesAgainIsFlaggedWhile…`, `TestMessageThatItsAbsentSender…`, the trial `maybe_repeat` | They require the label in the list instead of the flag beside it |
| `TestMessageThatNoLostDiskCanHaveHadIsNotFlagged` | After a lost disk it expects the label, and still no flag. `TestRepeatWhoseReceiptWasLostWithTheDiskIsLabelled` is the other history with that state |
| The checkers of order | Stricter: each disk's list is in order, also in its repeats, so the permitted replay of the checker's own test is now in order. Weaker: a labelled first delivery may precede what a lost disk has listed |
| The checkers of flags | A lost disk is no cause by itself: `maybe_repeat` needs an earlier entry or the cause of `late`, that needs an overtaking entry, and `early` a predecessor that the present disk lacks. `was_early` excuses one duplicate, after an `early` entry. The field trials do not see other persons' entries, so they check only that the message was sent before the loss |
