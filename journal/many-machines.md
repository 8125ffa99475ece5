# Running on many machines

## Problem

One host cannot show that a write survives a power loss, that a partition is survivable, or that the cost per drone is flat: 1,000 drones need about 210 cores
for their processes alone. [docs/scale.md](../docs/scale.md) has the current figures. This is every run, in order, first of the release ac29d00 and then of [its successor](#after-streaming-and-the-overload-work), on virtual machines whose traffic passes through CPU-bound tunnels.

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

Runs 20 to 22 (commit 38f553b) are [below](#the-published-figures-of-ac29d00): 700 jobs/s, 20,000 messages/s and `large` on 250 machines. All three have a longer tail than the earlier runs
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

## The published figures of ac29d00

The machines are AMD EPYC virtual machines with 4 GiB per core and an MTU of 1,500. Their traffic passes through tunnels that use the machines' own
cores, at about as much CPU as the swarm's processes. Processors differ by up to a factor of 2, and the hypervisor took up to 51% of some machines' time.
"Busy" is the CPU use of a whole machine during the load, tunnels and stolen time included. "Cores per drone" is that of the drone's process and its emulator.
Times are in ms. Each figure is from one run, at commit 38f553b unless another is named.

### 1,000 drones

`large.yaml`: 1,000 drones, 16,700 handhelds, 2,000 jobs/s and 33,000 messages/s for 120 s, with a link storm and six crashes.

| | Target | 250 machines, 1,000 cores | 1,000 machines, 1,184 cores; commit 78a11b7 |
|---|---|---|---|
| Layout | | 4 drones and 1 or 2 handheld processes on 4 cores | 830 × one drone on 1 core; 165 × one drone and 2 handheld processes on 2 cores; 5 larger |
| Seed, drain | | 94, 60 s | 4, 25 s |
| Violations | none | **3 of P4**; see below | **18,024 of P4**; see below |
| Jobs within 3 s | 99% | 99.39% of 240,936 | 75.31% of 238,678 |
| Job p50, p99 | p99 1,000 | 444, 925 | 646, infinite |
| Message p50, p99 | p99 1,000 | 49, 411 (all 3,958,615 delivered) | 106, 26,378 (99.84% delivered) |
| `max_control_fraction` | 3% | 2.57% | 2.30% |
| Emulator lag p99 | 20 | 9.2 | 319 |
| Cores per drone; all handhelds | | 0.157; 65 | 0.215; 59 |
| Busy: median, maximum | | 48%, 88% | 74% (1 core) and 86% (2 cores); 87 machines above 95% |
| Clock offset; error after correction | | 29; 5.5 | 114; 5.7 |

The three late refusals on 250 machines took 2.00 to 2.13 s. They and 1,403 of all 1,477 refusals came from four machines that were 74 to 85% busy and lost
12 to 51% of their time to the hypervisor.

Cost per drone hardly grows with the swarm:

| Per drone | 150 drones (`peak`, one host, seed 101) | 1,000 drones (250 machines) | Ratio (target 1.5) |
|---|---|---|---|
| Control bytes per second | 16,327 (seed 81) | 16,885 | 1.03 |
| Mean resident memory | 43.3 MB | 49.4 MB | 1.14 |
| Largest resident memory of any drone | 58.4 MB | 76.4 MB | 1.31 |

Cores per drone compare only between runs on this network, where 150 drones on 176 machines took 0.138 (commit 35c5896), and 1,000 drones 1.14 times that.

The 1,000-machine run is no measurement of the swarm's latency: its emulator lag is 16 times the limit. Jobs succeeded for 91% of the handhelds on machines below
80% busy, and for 32% on machines above 95%. Most processes were not ready when the load began, because the command reached the machines only 7 s before the
start time. On this network, above 256 machines, the first packet to a peer that has been silent for half a minute can also be seconds late. Two launchers did not finish,
so `check` tested safety and time limits only. It found no early acknowledgement, wrong or second result, duplicate or reordering. It did not test eventual delivery or P5,
and P5 would have failed.

### One machine per drone

`peak.yaml` on 176 machines: 150 of one core for the drones, and 26 of two cores for the handhelds.

| Run | Violations | Within 3 s | Job p50, p99 | Message p50, p99 | Lag p99 | Cores per drone | Drone machines busy: median, maximum |
|---|---|---|---|---|---|---|---|
| `--compute busy`, 120 s, seed 1, commit 1beee1c | none | 99.89% | 451, 983 | 56, 271 | 25.1 | 0.339 | 63%, 94% |
| Person detector on 256 real images, 60 s, seed 3, commit cb8e12a | none | 99.95% | 285, 904 | 50, 195 | 14.3 | 0.316 | 61%, 90% |
| Machine faults, paced, 120 s, seed 2, commit 35c5896 | none | 99.86% | 440, 915 | 54, 12,535 | 14.3 | 0.138 | 41%, 80% |

The p99 with busy compute is about 330 ms above that of [one host](final-measurements.md), and its lag is over the limit of 20. On each drone's machine the job,
the event loop and the tunnel share one core. The slowest 1% spent 515 ms in the upload and 333 ms between drones and on the way back, against 192 and 11 at the median.

The real images are JPEG files that upload in 33 ms, and the detector took a median of 199 ms on the shared core. Every result equalled that of a local scan.

The faults were applied to the machines, not by the launcher:

| Time | Fault |
|---|---|
| 35 s, 44 s | Power loss that drops unsynced writes, on two drone machines, each back within 7 s |
| 51 s | The same on a machine with 100 handhelds, back after 5 s |
| 61 s | A drone machine paused for 5 s |
| 71 to 86 s | The network partitioned between two halves of the drones; handhelds reached both. Messages across it waited, which sets their p99 |
| 92 s | A drone machine destroyed. Its replacement joined with an empty disk at 131 s, during the drain |

All acknowledged messages were delivered, and the four affected jobs succeeded. The destroyed machine's audit log is lost with it, so its earlier copies could not be verified.

### Above the peak load

These loads take 42 to 45 cores here, more than one 32-core host has. They ran on 48 machines of four cores, for 120 s with the full drain: `capacity.yaml` with
`--job-rate 700`, and `peak.yaml` with `--message-rate 20000`.

| Load | Seed | Violations | Within 3 s | Job p50, p99 | Message p50, p99 | Lag p99 | Cores per drone; all handhelds | Busy: median, maximum |
|---|---|---|---|---|---|---|---|---|
| 700 jobs/s | 91 | **18 of P3, 2 of P4** | 99.25% | 686, 1,505 | 55, 296 | 8.1 | 0.198; 12.6 | 51%, 93% |
| 20,000 messages/s | 92 | none | 99.86% | 449, 945 | 58, 308 | 13.8 | 0.197; 15.3 | 52%, 86% |

The P3 violations are messages for two handhelds that, by the trace, had no drone in range from 112.5 and 152.75 s until the drain ended at 180 s.
The two late refusals took 2.01 and 2.07 s, in one process whose machine lost 10% of its time to the hypervisor; that cause is not proven.

## After streaming and the overload work

Every run, on machines of 8 cores unless stated. Drains were shortened to 20 to 40 s to save machine time. "Overload" is the phase with the highest job rate, and "after" begins 3 s
after it. Times are in ms.

| Commit | Scenario, machines | Seed | On time | Overload: jobs/s, message p99 | After | Refused after upload | Slowest refusal | Failed | Lag p99 |
|---|---|---|---|---|---|---|---|---|---|
| 1e377f1 | `surge`, 8 | 7101 | 96.99% | 638, 308 | 100% | 0.63% | 1,707 | 3 | 12.0 |
| 1e377f1 | `surge`, 8 | 7102 | 95.41% | 609, 419 | 100% | 1.09% | 1,722 | 7 | 13.3 |
| 1e377f1 | `surge`, 24 | 7101 | 98.43% | 682, 257 | 100% | 0.30% | 1,622 | 0 | 4.6 |
| 1e377f1 | `surge`, 24 | 7102 | 98.69% | 708, 258 | 100% | 0.33% | 1,628 | 0 | 3.6 |
| Shortly before 61bf353 | `city`, 24 | 7120 | 87.43% | 647, 612 | 99.11% | 1.39% | 1,701 | 7 | 16.9 |
| 9764c05 | `surge`, 8 | 7201 | 93.84% | 563, 919 | 99.98% | 1.21% | 1,741 | 10 | 18.9 |
| 9764c05 | `surge`, 8 | 7202 | 90.70% | 476, 925 | 100% | 1.53% | 1,831 | 13 | 28.7 |
| 9764c05 | `surge`, 8 | 7203 | 93.21% | 554, 626 | 100% | 1.01% | 1,774 | 10 | 18.4 |
| 9764c05 | `surge`, 24 | 7201 | 98.82% | 712, 275 | 99.98% | 0.20% | 1,629 | 0 | 5.8 |
| 9764c05 | `surge`, 24 | 7202 | 98.49% | 706, 270 | 100% | 0.27% | 1,623 | 0 | 5.8 |
| 9764c05 | `surge`, 24 | 7203 | 98.39% | 710, 267 | 100% | 0.20% | 1,628 | 0 | 5.3 |
| 9764c05 | `city`, 24 | 7251 | 85.92% | 640, 728 | 99.66% | 1.69% | 1,701 | 12 | 22.0 |
| 9764c05 | `city`, 24 | 7252 | 86.79% | 649, 517 | 99.28% | 1.35% | 1,701 | 5 | 20.0 |
| 9764c05 | `city`, 24 | 7253 | 87.15% | 651, 717 | 98.95% | 1.45% | 1,707 | 5 | 22.5 |

The first four were flagged for P5, because the checker applied it by the run's mean rate and so counted the surge. It now judges each phase by its own rate, and their
evidence passes. The others had no violation. At ac29d00, 8 machines fell to 105 jobs/s and did not recover.

| Load, all at 9764c05 | Machines | Seed | On time | Job p50, p99 | Message p99 | Lag p99 | Cores per drone; all handhelds |
|---|---|---|---|---|---|---|---|
| `capacity`, 700 jobs/s | 24 | 7211 | 99.77% | 603, 1,146 | 206 | 18.9 | 0.185; 14.5 |
| `capacity`, 730 jobs/s | 24 | 7212 | 99.91% | 924, 1,847 | 174 | 6.0 | 0.177; 13.5 |
| `capacity`, 730 jobs/s | 24 | 7213 | 99.50% | 1,204, 1,964 | 192 | 17.9 | 0.185; 14.1 |
| `peak` with machine faults | 24 | 7221 | 99.93% | 287, 519 | 10,355 | 5.1 | 0.130; 10.6 |
| `large`, 75 s | 96 | 7241 | 99.98% | 305, 585 | 295 | 15.4 | 0.131; 68.3 |

None had a violation. In the fault run, the handhelds that lost power were down for longer than the deadline. Nine of their jobs ended as `unknown`, three of them after
acceptance, and one job has no outcome, which the checker excuses only if it was unacknowledged at a crash.

A trial of the faults (seed 7111, 30 s, 12 machines that each ran drones and handhelds) had **51 violations of P4 and one of P5**, with 91.86% on time. All 50 listed late refusals
were on handhelds of the machine that was paused for 4 s: the launcher records such a pause for drones only. The partition also cut handhelds off from half of the
drones, and the checker does not know of it. The final run therefore kept the handhelds on machines that were neither paused nor partitioned, as the runs of ac29d00 did.

### Was the drop on 8 machines a regression?

The surge fell from 609–638 to 476–563 jobs/s between the two commits, but also between two sets of machines. Six sets of 8 then ran both the early commit and a later one,
three in each order (seeds 7260 to 7265, 42 s, a drain of 6 s). The figures are on-time jobs/s and the message p99 in the surge.

| Commit | Set 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| 1e377f1 | 565, 359 | 615, 450 | 544, 708 | 538, 2,032 | 565, 425 | 633, 311 | 577 |
| 1a55bd5 | 570, 322 | 597, 403 | 600, 441 | 489, 1,815 | 579, 396 | 590, 1,143 | 571 |

No regression shows; the first set of machines was a good one. Set 2 had **three P3 violations** with both commits, all for one handheld that by the trace had no drone in range from 39.5 to 54 s.
The drain ended at 48 s.

### The person detector on real images

`bench/peers.yaml` for 40 s, with 25 one-core machines for the drones and 3 of four cores for the handhelds. `bench` had no native mode, so `--compute native` was added, and ac29d00
was rebuilt with only that flag value accepted. Requests enter through the API's service layer, not through a socket. No run had a violation.

| Seed | Commit | On time | Job p50, p99 | Median placement, upload, execution | Message p99 | Cores per drone; all handhelds |
|---|---|---|---|---|---|---|
| 7231 | ac29d00 | 99.66% | 250, 697 | 20, 31, 165 | 125 | 0.320; 1.6 |
| 7231 | 9764c05 | 99.71% | 114, 261 | 33, 32, 27 | 298 | 0.180; 3.3 |
| 7232 | ac29d00 | 99.66% | 265, 738 | 20, 32, 175 | 143 | 0.325; 1.7 |
| 7232 | 9764c05 | 99.66% | 116, 295 | 33, 32, 29 | 326 | 0.182; 3.3 |
| 7233 | ac29d00 | 100% | 245, 587 | 18, 30, 164 | 105 | 0.315; 1.6 |
| 7233 | 9764c05 | 100% | 106, 221 | 30, 31, 23 | 243 | 0.168; 3.2 |

A 10 s trial on 6 machines of 8 cores (seed 7110) gave 170, 248 against 83, 143.

The gain is 2.2 to 2.3 times at the median, and it is not evidence for streaming: these JPEG files upload in 30 ms, and the neural network was replaced too. The two were not separated.
Placement is 12 ms longer, and the handhelds use twice the CPU. The new load also sends a survivor report for about four jobs in five. With seed 7232
their deliveries had a p99 of 348 ms, and the other messages 160.

The runs of the next release are in [towns, 1,000 machines and two hours](large-and-long-runs.md).
