# Check of the fixes for flags, gaps and backlogs

An independent test of the fixes for [lost disks](bugs/bug-629-flags-after-a-lost-disk.md), [early messages](bugs/bug-628-early-without-a-loss.md) and [unbounded turns](bugs/bug-626-bounded-turns.md).
Nodes were unmodified processes in private network namespaces. The host had a load of 70 to 190 on 32 cores, and each figure is from one run.

## What broke

None of these is a regression.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore, a message to all hands and all later ones of its sender, urgent ones too, waited 30 s and were `early`. Under load that hit 3 of 4 runs, with up to 1,652 messages | Its predecessor was a direct message that the lost disk had. The log knows no marks, and the recipient ignored those in the answers to its inquiry | `skipLostPredecessors`. After a known loss the inquiry starts at 2 s. The urgent text took 3 s, and three runs under load had no `early` entry | `TestMessageToAllHandsSkipsADirectPredecessor…` |
| With 20,000 open texts to all hands, 500 revocations delayed a mayday by 5.4 and 8.8 s | Each notice goes to the post itself, which those texts do not address, so `findLogPredecessor` passed all of them for each | The search remembers such a handheld too, at 4 bytes or less for each message that starts one | `TestSearchForALogPredecessor…` |
| After a restore, the recipient's own repeat of a blocked mayday came again without `maybe_repeat` | `appendLocalRepeat` set no label | It does | `TestLocalRepeatOfAMaydayAfterALostDisk…` |
| `swarmnet inbox` printed a mayday after its cancellation without a label | It ignored `superseded` | It shows it | `TestSupersededRepeatOfAMayday…` |
| A repeat had no `superseded` after a cancellation from its sender's next disk | Two disks' sequence numbers have no order. That cancellation did not end the incident either | None; the documents now state the limit | |

**Wrong guess.** For the revocations I first allowed only one new page of polls for each answered page. The mayday still took 6.8 s, so I dropped that change.

## Another rescuer's mayday behind ten times the backlog

One rescuer sends a mayday every second. Its delay runs from the `POST` until the post's `incidents` has it. Without a backlog it is at most 0.06 s. The target is 1 s.

| Backlog | Factor | Maydays | Median | Maximum |
|---|---|---|---|---|
| 600 maydays in one incident, at a returning post that then closes it | 10 | 28 | 0.04 s | 0.15 s |
| Maydays in 700 runs of a handheld, and one cancellation, which ends them | 10 | 19 | 0.05 s | 0.32 s |
| 20,000 open texts to all hands, whose sender enters the post's partition; its own mayday takes 0.2 s | 10 | 29 | 0.05 s | 0.18 s |
| 86,015 messages that wait for a post with a full disk; the senders did not accept the rest of 180,000 | 4.8 | 29 | 0.05 s | 0.11 s |
| 800 texts of a post on an overloaded drone of the Wi-Fi model, and eight maydays at once; its urgent order takes 0.6 s | 10 | 8 | 0.09 s | 0.13 s |
| 20,000 texts to all hands and 500 revocations, after the fix above | 10 | 56 | 0.05 s | 0.43 s |
| 1,268 cancelled maydays of one person, at a returning post | 2.3 | 41 | 0.03 s | **2.0 s** |
| 2,544 of them | 4.6 | 43 | 0.24 s | **10.4 s** |

**Cancelled maydays miss the target.** Their sender needed 15 minutes for 2,544, so 5,500 were not reached. At 1,268 the inbox had each slow mayday within 0.6 s, and the rest passed in the mission log.

## Real images and a late post

`swarmnet submit --allow-late` took a directory of 58 thermal images from the validation set in 8 s, on three drones. One enrolled post then started for the first time, and another was enrolled and started.
About 1.5 s after the second start, both had the 29 likely findings of the post that had been on, and a `likely_cursor`, for which the console sounds. A second directory of 15 images raised that cursor on both, with 38 findings. No browser ran.

## What held

- Six runs of ten restores, under up to 75 messages/s to one handheld, its team and all hands: no loss, no wrong order and no duplicate on one disk. Two had clocks that were 2 minutes wrong, and three had a drone and a sender of the sixth release.
  No repeat lacked both a flag and the label; the build before the fixes had 140 such repeats in one run.
- `superseded` with a real cancellation behind a partition. TAK and the CLI show the label `maybe_repeat`.
- A catch-up with 800 entries after a clock step, with a restart or with two persons, took 4 to 6 s. 2,500 urgent entries behind an ordinary one took 27 s, and ordinary ones 14 s.
- A present team mate got 200 texts behind a refused one in 2 s.
- In the simulator, 25 drones on overloaded Wi-Fi lost a third of the fleet and half of the senders. Handhelds flooded 76 inquiries. Before and after the fixes, the mesh's airtime for messages was 0.163 and 0.164, and their p99 111 and 107 s.

## Changed tests

| Test | Verdict |
|---|---|
| `…FlaggedWhileItsMarksAreOutOfReach`, `…AbsentSenderMayHaveDelivered…` | As strict: they compare the flag and both labels exactly. The old expectation took first deliveries out of the list |
| `…NoLostDiskCanHaveHad…` | Justified, because a receipt that is lost with the disk gives the same state. It still forbids a flag, and the label without a loss |
| The trial `maybe_repeat` | Stricter: it has no sleep, and forbids the label on a later message |
| `RepeatOfAnEarlierMayday…` | The old one was an expected failure. The new one checks both orders and a restart, but accepts a label in place of the order |
| The checker's replay fixture | Stricter: the old one, in reverse order, is now a violation |
| A labelled first delivery may precede what a lost disk listed | Weaker, with need: the new disk cannot know that. The order on each disk still holds for it |
| The exemption of skewed clocks | Needed for seed 2100734, but too wide. A skew after the delivery no longer counts. It still ignores the direction, which the history lacks |

## Open leads

- `simulate --seed 5131` breaks the order, also before the changes above. An image that was put back by hand lists its `early` entry after a lost disk had listed later messages.
- A sender does not tell an inquiring recipient that a predecessor was delivered. If no drone has that mark, the 30 s remain.
- Not tried: the pages in a browser, and inquiries among 75 drones or more, where the deferral exceeds 30 s.
