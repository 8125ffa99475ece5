# Running on many machines

## Problem

One host cannot show that a write survives a power loss, that a partition is survivable, or that the cost per drone is flat: 1,000 drones need about 210 cores
for their processes alone. [docs/scale.md](../docs/scale.md) has the current figures. This is every run, in order, on virtual machines whose traffic passes through CPU-bound tunnels.

| # | Commit | Run | Machines (cores) | Result | Job p50, p99 | Message p99 | Lag p99 | Busy, median |
|---|---|---|---|---|---|---|---|---|
| 1 | 8821457 | 24 drones, busy compute, 45 s | 26 (28) | Pass, 99.95% | 475, 809 | 173 | 15.4 | 61% |
| 2 | ad852cc | The same for 150 s with 3 power losses, a pause, a partition, and a machine destroyed and replaced under load | 26 (28) | **5 P4**, 99.57% | 492, 1,168 | 4,062 | 27.6 | 54% |
| 3 | 1beee1c | `peak`, busy compute | 176 (202) | Pass, 99.89% | 451, 983 | 271 | 25.1 | 63% |
| 4 | 35c5896 | `peak` with the same faults | 176 (202) | Pass, 99.86% | 440, 915 | 12,535 | 14.3 | 41% |
| 5 | cb8e12a | `peak`, person detector | 176 (202) | Pass, 99.95% | 285, 904 | 195 | 14.3 | 61% |
| 6 | b4feaed | `large`, started 5 s into the load, 15 s drain | 250 (1,020) | Pass, 99.94% | 436, 706 | 3,038 | 6.4 | 52% |
| 7 | b4feaed | `large`, 15 s drain | 250 (1,020) | **12 P3, 7 P4**, 99.81% | 434, 699 | 322 | 6.0 | 50% |
| 8 | 78a11b7 | `large`, started after the load had begun | 250 (1,004) | Stopped at once | | | | |
| 9 | 78a11b7 | `large`, full drain | 250 (1,004) | Pass, 99.98% | 433, 659 | 310 | 5.8 | 45% |
| 10 | 78a11b7 | `large`, one drone per machine, 25 s drain | 1,000 (1,184) | **18,024 P4**, 75.31% | 646, infinite | 26,378 | 319 | 74% and 86% |

Runs 11 to 19 (commit 3ad3260) were on 48 machines of four cores, for 90 s with a drain of 12 s:

| Load | Seed | Violations | Within 3 s | Job p50, p99 | Message p50, p99 | Lag p99 | Cores per drone; all handhelds | Busy: median, maximum |
|---|---|---|---|---|---|---|---|---|
| 600 jobs/s | 61 | none | 99.91% | 503, 830 | 50, 176 | 3.5 | 0.168; 11.6 | 35%, 87% |
| 600 jobs/s | 62 | none | 99.96% | 514, 843 | 49, 170 | 3.4 | 0.166; 11.5 | 37%, 91% |
| 600 jobs/s | 63 | none | 99.99% | 503, 815 | 50, 167 | 3.3 | 0.168; 11.6 | 37%, 89% |
| 700 jobs/s | 61 | none | 99.90% | 625, 1,016 | 51, 182 | 3.4 | 0.177; 11.8 | 41%, 91% |
| 700 jobs/s | 62 | none | 99.94% | 649, 1,054 | 51, 178 | 3.4 | 0.176; 11.8 | 37%, 91% |
| 700 jobs/s | 63 | none | 99.96% | 632, 1,031 | 52, 179 | 3.8 | 0.186; 12.3 | 43%, 91% |
| 20,000 messages/s | 61 | none | 99.94% | 432, 674 | 54, 171 | 4.9 | 0.181; 14.7 | 41%, 89% |
| 20,000 messages/s | 62 | **1 of P3** | 99.94% | 431, 693 | 53, 165 | 5.2 | 0.176; 14.3 | 39%, 92% |
| 20,000 messages/s | 63 | none | 99.97% | 431, 673 | 53, 161 | 4.7 | 0.181; 14.5 | 42%, 92% |

The P3 violation with seed 62 is one message that was acknowledged in the last 0.2 s of the load. By the trace, its recipient had no drone in range from 89.75 to 108.5 s, and
the shortened drain ended at 102 s. Both drones still held it. The run was not repeated with the full drain.

Runs 20 to 22 (commit 38f553b) are in the documentation: 700 jobs/s, 20,000 messages/s and `large` on 250 machines. All three have a longer tail than the earlier runs
of the same load. Their machines lost more time to the hypervisor (up to 44 and 51%, against 31%) and their lag was 1.6 to 3 times as high. The two commits did not alternate
on these machines, so that does not exclude a regression; on one host they did, and [were equal](final-measurements.md). Run 22 answers the doubt about run 9: late refusals do recur.

## What the failures were

**Late refusals (2 and 7).** In run 2, five handheld processes restarted at once on a saturated 2-core machine. The refusal timer was 1.8 s and the commit followed 247 ms later.
The timer became 1.6 s. Run 7 still had seven refusals of 2.00 to 2.16 s, from three processes. Two of them were on the two machines with the most late ticks of all 250
(43,546 and 38,261, against a median of 2,684), which lost 31% and 13% of their time to the hypervisor. No timer survives a stall of any length, and an earlier one refuses jobs that would have
finished, so it stayed. The slowest refusal of run 9 took 1,619 ms. That run had cheaper compaction, but also other machines, so it does not prove that this cannot recur.

**Undelivered messages (7).** All twelve were for one handheld, and the trace showed it with a link throughout. That looked like a directory bug. But its only two drones in range were
two of the six that the scenario had killed, and the next drone came into range at 138 s. The drain, shortened to 15 s to save machine time, ended at 135 s. A shortened drain now puts a warning in the report.

**Late starts (6, 8 and 10).** Copying the binary to 250 machines takes a minute, and twice the start time was chosen before that was over. In run 10 a margin of 71 s had shrunk to 7 s when the command arrived.
Run 6 shows by accident that 1,000 drones can start cold under full load with no violation; the first seconds set its message p99.

**1,000 machines (10).** The cores were sized from run 9, where a drone with its share of handhelds, tunnel and stolen time took 0.45 cores. That was the wrong guess. With one drone per machine no packet stays local and the
tunnel has less to batch: a one-core machine with only a drone was 74% busy, against 41% in run 4. Machines that saturated stalled their handhelds, links broke, and control bytes doubled (32,620 a second per drone). On-time jobs fell
from 1,811 a second in the first 10 s to about 1,450 and stayed there, so the swarm degraded and did not collapse, but it did not recover either. How much was the cold start, the network's delay of
first packets above 256 machines, or the CPU was not separated; success did follow the CPU of the requester's machine (91% below 80% busy, 86% up to 95%, 32% above). Another attempt should have two cores per drone and one more per
handheld process. Two launchers left no complete record, which reduced the check to safety. The likely cause is that they gave up on processes that had not started by the end of the warm-up; one of several hosts now carries on.

## Bottlenecks

| Found | Evidence | Change |
|---|---|---|
| Compaction copied long-lived records again and again | 21 million relocated records in run 3 (35 per message) and 127 million in run 7 | Fixed in the store: 32 million in run 9 |
| The checker decoded one host's file at a time | 31 s for 600,000 messages on 2 cores | Files of all hosts decode in parallel: 8.5 s for 300,000 on 2 cores, and 86 s and 6.6 GB for 4 million on 8 |
| Clocks differ by up to 120 ms between machines | Packets carry their departure time | Each host corrects its start time; see [benchmark evidence](benchmark-evidence.md) |
| Every host generates the whole trace and all keys | 11 CPU seconds and 208 MB for `large` | None. It is linear and happens before the start |

Nothing quadratic appeared between 150 and 1,000 drones: control bytes per drone were 16.0 KB/s at both, mean memory rose from 54 to 61 MB, and the job p50 was the same.
Real processes were not run beyond 1,000 drones.
