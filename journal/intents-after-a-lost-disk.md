# A cancellation and a mayday that follow a lost disk

## The problem

A cancellation names the maydays that it ends, and a blank disk knows none. The author completed it when a peer returned an earlier mayday, and repeated a new mayday's position if the earlier one had a higher clock.
Both rules lived in memory, so a restart before the repair left the mayday open, or sent rescuers to the old position.

## No design is right in every history

Let M be a mayday and C a cancellation, sent from the disks A and B, each without knowledge of the other. B has had no coverage.

1. M is sent from A. A is lost. C is sent from the blank B. B restarts.
2. C is sent from B. B is taken out. M is sent from the blank A. B is put back, without `swarmnet restore`.

Every disk and every packet is the same in both, apart from the times of day, and a wrong clock makes those equal too. M must end in the first history and stay open in the second.
So a rule can only choose which histories it gets wrong. An open mayday that its sender sees and cancels again costs time. A live one that ends can cost a life.

## Options

| Option | Verdict |
|---|---|
| Mark the cancellation as "for all earlier maydays", and let the fold compare clocks | Rejected on paper. C, a lost disk and M with a slow clock would end a live mayday, after one disk fault. The fold cannot see which disk is the present one |
| Store every intent for good | Rejected on paper. Any image from after any cancellation would end the maydays since, which is [the earlier objection](mission-log-check.md) |
| **Store an intent only on a disk that has not caught up since it was blank or restored** | Chosen for a mayday's position. [Withdrawn](#the-stored-cancellation-ended-a-live-mayday) for a cancellation |

A stored intent is dropped by `swarmnet restore`, and at the first start after a complete comparison with a command post. A stored cancellation also needs the higher Lamport clock, which it lacks if the mayday knew it or is later by the time of day.
Ending a live mayday now takes all of these: a cancellation from a disk that has never caught up, a mayday from another disk that has not heard of it, a clock that is behind on that disk, and the first disk put back without `swarmnet restore`.
`TestStoredCancellationSparesALaterMayday` removes one of them at a time.

The mayday stays open if the clock was behind at the cancellation and the handheld restarts before the repair. That history equals the second one with right clocks. It also stays open if no post had it at the first comparison and the handheld has restarted since.

A position has no safe side, so the stored mayday wins, as the likelier history, unless the returning event names it. The test of the clock moved from the handheld's latest event to that person's: an unrelated event with a corrected clock had suppressed the repeat.

## Cost

One record for each mayday or cancellation until the first comparison, in the write of its message. No packet type and no duration constant. `replica/author.go` lost 45 lines to `replica/intent.go`, which has 190.
800 random histories pass (`-histories 800`); their images are put back without a mark, and their clocks step by hours.

## The stored cancellation ended a live mayday

The four conditions above looked too unlikely to matter. That was a wrong guess: a later run of the default 24 histories met all of them (seed 23), and a post ended a mayday that had an assignee.
The blank disk cancelled at operation 24, was copied at 67 and put back at 158. The mayday came at 127, with a clock that was five hours behind.

The oracle keeps its rule, and a cancellation's intent is no longer stored. The first history is again a known issue: its mayday stays open until the sender cancels again. `TestStoredCancellationSparesALaterMayday` now also has the case with all four conditions.

## The unknown order is shown

No rule can end that mayday safely, but the fold can see that the order is open: a cancellation of the same person ends no mayday, is from another run, and has the higher clock.
A mayday that knew the cancellation would have the higher one. The incident then gets a warning, which the console and the sender's own banner show beside **I am safe**. The mayday stays open, so the warning ends nothing.

| Option | Verdict |
|---|---|
| Warn about every cancellation that does not name the mayday | Rejected on paper. After a lost disk and a slow clock, each earlier cancellation would cast doubt on a live mayday |
| Warn only on the sender's handheld, from a stored intent | Rejected on paper. The post would not know, and a second lost disk would erase it |
| **Derive the warning in the fold** | Chosen. It needs no stored state, and all handhelds agree |

A cancellation from a clock that is behind gives no warning: that history equals an ordinary mayday after a cancellation.
