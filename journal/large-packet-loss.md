# Radios that lose large packets, and slow drones

**Problem.** In `gray.yaml`, one drone in ten loses 90% of its large packets while its beacons pass, and others scan or sync slowly. Links and routes looked healthy, so uploads and second copies timed out.

## Options

| Option | Why not, or why |
|---|---|
| Mark the link as bad after a failed transfer, and avoid it | Each handheld and neighbor pays with one failed job before it learns, a tenth of the capacity is lost, and a handheld that hears only that drone has nothing. I did not build it |
| **Send large packets in pieces on that link** | The sender already knows the fate of each segment, so it learns within one upload. The drone stays useful, and no layer above changes |

The evidence is the loss of whole packets against that of split ones, so general loss and a full queue, which hit both, do not keep a link splitting.

| `simulate gray.yaml --duration 15s --seed 7101` | Jobs on time | p99, ms |
|---|---|---|
| Before | 94.67% | Infinite |
| Pieces | 99.54% | 1,339 |
| **Pieces with parity, and slow drones ranked last** | 99.82% | 614 |

## Wrong guesses

- I expected pieces alone to be enough. Three pieces triple the loss of a weak link, which the rate control took for a full queue. With three faulty drones among ten, 96.9 to 99.1% of the jobs were on time without a parity piece, and 99.0 to 100% with one.
- By the time a link splits, the losses have lowered its rate. It now starts that estimate again once four further whole packets are lost while pieces arrive.
- A drone whose scans had become slow kept winning jobs, because its estimate follows the last 15 s. It already reported how much its executions overrun. From a factor of 3 on, that now counts when drones are ranked and a scan is divided, but not in admission, so a slow drone still serves where there is no other.
  In the test, the jobs over 0.5 s fell from 5 of 30 to none.

## What it does not fix

A drone whose only neighbor has a slow disk refuses some jobs as `overloaded`, because admission weights that disk's 0.8 s. On real processes, ten drones of which one loses large packets and one has a slow disk had 99.1, 98.7 and 100% of their jobs on time
(seeds 7411 to 7413), and the second run broke P5. In the simulator, the slow disk alone gives that seed 99.0%, and the radio alone 100%. I inferred the cause from that, and did not trace the refusals.

A link that loses 70% of all its packets in one direction still falls to its minimum rate. Pieces do not help there, and the link stops splitting.

As documented at 59d20f02, `swarmnet simulate scenarios/gray.yaml` had 99.94, 99.80 and 99.96% of its jobs on time, with a p99 of 518 to 553 ms (seeds 7111 to 7113).
