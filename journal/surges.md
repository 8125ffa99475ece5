# Surges on the wide channels

**Problem.** `wifi-faults.yaml` refused 1,399 of 17,979 jobs (commit a851817e, seed 12001), and its messages took 11 s at the median. Its history, divided by time and group, shows what each fault costs:

| Cause | Refused jobs | How it is counted |
|---|---|---|
| The crowd, without any event | About 900 | 44 of its jobs and 6 others in each 5 s before the storm, for 90 s |
| The storm, which lasts 5 s, with the crash above the crowd that follows | About 500 | The remainder. The others' refusals rose from 6 to 107 in 5 s, and were still 71 after 25 s |
| The other crashes; the radar | Not visible | The intervals from 8 s and from 68 s are no worse than their neighbors. The radar begins while the storm's effect ends |

The storm's cost is a congestion collapse. Detours, probes and link lists double the attempts on the mesh channel. Half of them then fail, and rate control falls to 20 MHz, where a frame is four times as loud and up to 13 times as long.
A link tries a faster rate in only one frame of 17, so the damage outlasts the storm by half a minute, although flow control has long cut the messages.

**Decision.** A drone widens its contention windows while its mesh channel is busier than is usual for it. The excess then waits in the queues, where it harms no rate.

## Measurements

The scenario is `wifi-faults.yaml` for 30 s with a drain of 4 s, the storm at 9 s and the crash at 19 s, seed 12001. A scratch build summed the airtime of the mesh channel's unicasts by width.

| Seconds | Without: 20 MHz; 80 MHz; KB/s | With the first version |
|---|---|---|
| 6 to 9 | 0.03; 0.71; 5,003 | 0.04; 0.73; 4,776 |
| 12 to 15 | 1.09; 1.00; 2,865 | 0.20; 1.14; 4,241 |
| 18 to 21 | 0.90; 0.57; 1,986 | 0.16; 0.76; 3,726 |
| 27 to 30 | 0.30; 0.63; 3,245 | 0.07; 0.93; 5,383 |
| Jobs on time; messages delivered | 91.7%; 51% | 94.9%; 79% |

## The signal

These are the 10th, 50th and 90th percentiles of the drones, from `routing-study`:

| Signal | 10,500 datagrams/s | 13,500, near the limit | 1 s into a storm | 3 s into it |
|---|---|---|---|---|
| Busy share, % | 36, 48, 57 | 39, 54, 68 | 45, 62, 74 | 58, 74, 81 |
| Lost beacons of drones above −84 dBm, % | 15, 24, 35 | 23, 35, 45 | 19, 27, 36 | 26, 36, 46 |
| Acknowledgements that reveal a loss, % | 0, 0, 2 | 0, 0, 5 | 0, 0, 8 | 0, 4, 18 |

Only the busy share reacts at once. No fixed level of it serves: it would act on the middle first, which is starved anyway, and never on the edges, whose senders do not sense each other.

| Version, seeds 12001; 12002 | A storm at 10,000 datagrams and 330 copies a second: late by over 5 s, % | Third channel, Mbit/s | No storm, 12,500 and 400: p99, s |
|---|---|---|---|
| No damping | 3.0; 0.15 | 63; 65 | 3.1; 3.1 |
| Each radio by its own share, from 4 points above a mean that starts at 45% | 0.06; 0.2 | 76; 74 | |
| **Both by the mesh's share, from 6 points above a mean that starts at 65%** | 0.12; 0.07 | 74; 74 | 3.0; 2.5 |
| The same from 9 points | 0.93; 0.09 | 72; 72 | |

The storm of the last two rows began after 14 s instead of 10, so that the mean had settled. The first version took the start of every load for a surge, but only in the middle, which raised the messages' p99 of the first 5 s from 3.3 to 5.7 s.
Windows that are always twice as wide prevent the collapse too, but double the wait in the radios at an ordinary load (139 against 67 ms).

Without a storm, `wifi.yaml` at 250 jobs a second (seed 12001, 30 s) had 99.88% of its jobs on time and 98.6% of its messages delivered with the damping, and 99.57% and 98.2% without. The messages' p99 of the first 15 s was worse with it:
4.3, 8.2 and 15.7 s for each 5 s, against 3.3, 3.8 and 8.6 s. Both then reached 18 s. That is one run each, beyond the capacity. On `two_radio`, at 5,500 datagrams and 110 copies a second, the damping changed nothing.

**Wrong guess:** that the backlog after a storm would drain faster if its drones took a narrower window, or moved their links to the third radio. Neither changed the p99 of 13 s, in this study without flow control.

## What stands in the way

These runs are `wifi-faults.yaml` for 50 s with a drain of 5 s, on the unused seed 12011. The later commit also has new rules for admission, second copies and flow control. **The targets of 97% and 1 s are missed.**

| | a851817e | With failure reports and this damping |
|---|---|---|
| Jobs on time; urgent p99 | 89.0%; 5.8 s | 94.1%; 1.7 s |
| Messages delivered by the end | 64% | 77% |
| Refused jobs outside the crowd: in the 10 s from the storm's start; in the next 15 s | 361; 155 | 112; 25 |
| Refused jobs of the crowd: before the storm; from its start | 130; 428 | 130; 309 |

The crowd has three quarters of the remaining refusals, and loses 15% of its jobs before the storm. The others now recover within 10 s. Packets still waited up to 19 s in one mesh radio, which cannot give them back, so far messages stay late.

**Limits.** Linux [sets no windows](../docs/radios.md) on a mesh point, so field mode gets only [their substitute](linux-limits.md), with which no storm was measured. A storm in the first 10 s of a load is damped less at the edges.
