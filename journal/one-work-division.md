# One division of the work between two drones

**Problem.** Four mechanisms decided who executes what: the holder's split into halves, its theft of a late half, the standby's claim with two roles of its own,
and the standby's work ahead of a takeover. The slowest raw frames showed what they lacked. Their two halves began 100 ms apart, for example at 107 and 204 ms,
so one drone was done while the other had not started.

## Design

A division is the standby's number of strips, in eighths of the width, and a flag that one drone executes both parts. A theft, a claim and the work ahead of a
takeover all set that flag. Each renewal lists when the holder would finish for every number of strips. The standby adds its own predictions and chooses, at
every renewal until the holder's part is done. It chooses because it reserves its time in the same step, so several holders cannot count on one gap.

I first meant to delete the hand-over by letting the standby execute all eight strips for its holder. That would run a whole job under another drone's token, which the
independent check forbids, and would send every such result over one more hop. I kept the hand-over.

## Each change

Simulator, `variants/third.yaml` (50 drones) with 50 messages/s, seeds 31 to 38 pooled: 12,000 to 13,000 jobs a cell, over 15 s (8 s at 200 jobs/s). 100 and 200 jobs/s correspond to 300 and 600
on the full fleet. Cells give mean, p50 and p99 in ms. Equivalent variants differ by under 1 ms in the mean and by about 10 ms at p99.

| Variant | 100/s | 100/s, raw frames | 200/s |
|---|---|---|---|
| 7d10bdd | 268, 253, 429 | 204, 188, 341 | 351, 333, 627 |
| The standby chooses, but only halves | 269, 253, 431 | 203, 188, 335 | 352, 333, 622 |
| Eighths | 262, 246, 424 | 194, 182, 319 | 344, 323, 618 |
| Eighths, without a charge for work on an arriving input | 264, 248, 433 | | |
| Eighths, changed for a gain of 10 ms + 5% instead of 25 ms + 20% | 263, 246, 435 | 195, 183, 312 | 348, 329, 626 |
| Eighths, without hand-overs | 262, 245, 419 | 194, 182, 319 | 343, 324, 619 |
| **Eighths, and a split costs 20% of the shorter queue** | | **194, 182, 317** | **342, 322, 623** |
| The same with 50% | | 194, 182, 329 | 350, 331, 636 |

**Wrong guess.** I expected eighths to be free under heavy load. At 235 jobs/s (four seeds, 14 s), where the processors are 94% busy, they gave 489, 469, 918 against
469, 449, 873 before. Some split now always helps its own job, so half of the jobs paid for a halo instead of a third. The charge of 20% gave 470, 449, 892.
It does not replace the limit of 85% utilization: with a charge of 50%, the mean was 474 with the limit and 482 without.

## Mechanisms that were switched off

| Mechanism | With | Without | Verdict |
|---|---|---|---|
| Hand-overs of jobs that cannot be split, 200 jobs/s: p99 | 656 | 815 | Kept |
| Hand-overs at 235 jobs/s: p99 | 913 | 1,065 | Kept |
| Work ahead of a takeover, with a holder killed every 0.5 s: median of the affected jobs, by seed | 441 to 497 | 551 to 571 | Kept |

The roles `claiming` and `handingOver`, the claim's timer, the round-trip limit of a hand-over, the early renewal of the next two jobs and the replay
of reports after a recovery are gone. A lease is now replaced by each answer instead of only extended, which also removed the special end of a takeover's lease.

| Other loads, eighths without the charge | 7d10bdd | Now |
|---|---|---|
| The radios of `single-radio.yaml` | 456, 431, 933 | 454, 430, 956 |
| The radios of `rough-radio.yaml`, with both spells of delay within 15 s | 466, 392, 1,435 | 459, 384, 1,426 |
| The disks of `flash.yaml` | 282, 259, 592 | 276, 254, 582 |
| A holder killed every 0.5 s | 293, 261, 716 | 287, 254, 717 |

A division that is final once the holder opens its execution would be simpler. It gave 462, 443, 853 against 469, 455, 867 at 235 jobs/s, but a p99 of 1,507 against 1,403 on rough radios, so it stays open.

**A wrong deletion.** I also deleted renewal intervals above 1 s, because no reference scenario and no test missed them. The backlog of [an earlier entry](progress-and-backlog.md) did:
3,862 jobs on four drones with a deadline of an hour and without `allow_late`. Their renewals exhausted the control budget, and the takeovers and requests for leases added to the load.

| | Jobs that finished | Takeovers | Leases from requesters |
|---|---|---|---|
| 7d10bdd | All | 0 | 0 |
| Intervals of at most 1 s | 95% within the drain | 575 | 3,644 |
| 5 s again | I stopped the run after three times the usual processor time | | |
| And times in milliseconds, and a live holder keeps a background job for half of its predicted time | All | 0 | 0 |

The last two changes were not measured apart. A job of a 256-job backlog now costs 1,157 bytes of renewals; it was 1,058 at 7d10bdd and 1,582 with intervals of 1 s. A test bounds that figure.

## Real processes

25 drones and 416 handhelds at the reference density, with 50 jobs/s and 200 messages/s for 40 s on one 8-core machine. Main just before the change and 11152f4 ran alternately on seeds 41 to 43. Cells give p50 / p99 in ms, of about 2,000 jobs each.

| | Before | After |
|---|---|---|
| Images sent whole | 258 / 456; 263 / 505; 264 / 472 | 252 / 468; 258 / 500; 258 / 468 |
| Raw frames | 189 / 342; 197 / 370; 200 / 352 | 185 / 314; 191 / 372; 190 / 334 |

## What the slowest jobs wait for now

| Load | Cause |
|---|---|
| 100 jobs/s | 46% of the slowest 2% follow another image on their handheld's radio, and end at 385 to 420 ms; two uploads alone take 354. Most others wait for a second copy. A third transfer on a 60 Mbit/s mesh radio ends about 100 ms later than planned, and two neighbors sometimes choose each other within one round trip |
| Raw frames | Both drones have 100 to 200 ms of earlier work |
| Single radios | The second copy, which is synced 200 to 600 ms after the first. The scan ends before it |
| Stalling disks | Of 87 jobs in the slowest 2% of 7d10bdd, 26 wait for the handheld's commit, 44 for the second synced copy and 17 for their upload |

## Tried without gain

| Idea | 100/s | 100/s, raw frames |
|---|---|---|
| None of these | 262, 246, 424 | 194, 182, 319 |
| Each mesh link costs 8 ms more in one direction, so that neighbors do not choose each other | 263, 247, 421 | 196, 183, 322 |
| The plan expects an uneven split | 263, 246, 432 | 194, 182, 317 |
| The plan charges 15% of the neighbor's mesh backlog | 263, 246, 427 | 195, 182, 316 |
| The handheld ranks drones by advertised work and mesh backlog | 269, 251, 450 | 196, 183, 320 |
| A drone with a poor plan declines a start without bids (29% and 36% of the jobs), and the handheld asks for bids | 272, 256, 464 | 202, 192, 329 |

On stalling disks, the handheld can upload the job again when a drone's sync is late. Doing so after 100 or 40 ms instead of 250 gave a p99 of 578 and 559 against 582, for 2.5 and 3.1 times
the repeated uploads. On a disk that all drones share, every job would be uploaded twice, so the limit stays.

## A second round without gain

Traces of the slowest jobs showed two patterns. A second copy waits on the mesh while the handheld's radio is idle. And a standby changes the division because its own input
is late, which discards work although no result can precede its copy. I expected a gain from each remedy, and none exceeds the noise, so none was kept.

Simulator, `variants/third.yaml` with 10 messages/s for 15 s. Cells give p50 / p99 in ms, without and with the change.

| Change | Load, seeds | Without | With |
|---|---|---|---|
| A backfill: after its upload, the handheld sends the input to the second drone from the last chunk backward | Single radios, 61 and 62 | 426 / 899 | 421 / 882 |
| A backfill only if both access radios are idle | The same | 426 / 899 | 420 / 893 |
| The same | Single radios, 63 to 66 | 433 / 936 | 430 / 969 |
| The same | Peak, 61 to 64 | 244 / 435 | 244 / 449 |
| A backfill, and the plan prefers a second drone that the handheld hears | Single radios, 61 and 62 | 426 / 899 | 421 / 941 |
| A new division counts no gain before both copies are complete | Peak, 61 to 64 | 244 / 435 | 245 / 438 |
| The same | Raw frames, 61 and 62 | 179 / 316 | 180 / 314 |
| And it needs a larger gain while the input arrives, and a standby finishes a stolen part | Peak, 61 to 64 | 244 / 435 | 244 / 440 |
| The plan adds its own latest jobs to a neighbor's advertised work, and charges for its utilization | Raw frames, 63 to 68 | 182 / 326 | 183 / 322 |
| The same | Peak, 61 to 64 | 244 / 435 | 244 / 448 |

A sixth of the jobs on single radios had a backfill. I did not find out why it shortens no tail; the slow second copies at peak were on few drones, whose partners the handhelds may not hear.

**Real processes again.** One run on eight machines had a p99 of 503 ms with eighths against 470 at 7d10bdd. So 7d10bdd and 67b4750 ran alternately on `variants/third.yaml` with 400 messages/s for 25 s,
on a busy host, seeds 71 to 73. They gave 258 / 426, 261 / 430 and 260 / 449 against 253 / 458, 254 / 436 and 250 / 438. Pooled over 7,518 jobs each, that is 260 / 435 against 252 / 442: the median gains, and the p99 does not.
