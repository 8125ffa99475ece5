# 673: A drone took a fifth more processor time, and repeats ignored other programs

**Found by** an independent test of overload, which ran 843f9177 beside f8f3d34d. `peak.yaml` broke P5 in three of five runs on noisy hosts.

## Where the time went

The *fifth* is `peak.yaml` with 30 drones and 550 handhelds. Both commits ran at the same time on a busy host. These are `perf` samples of all drone
processes and their scan processes, in thousands, at 57fb3bbc. That commit has the first three changes of the next table.

| Part | f8f3d34d | 57fb3bbc | Cause |
|---|---|---|---|
| The scan process | 4.1 | 9.5 | Repeats, and 0.7 for the known image |
| Calls to it, the scheduler and the monitor thread | 4.6 | 6.1 | Each repeat and known image is a further transfer and several thread wake-ups |
| Receiving, with all upper layers | 19.1 | 22.7 | No single function. Each message and custody record passes more checks, on a cold cache |
| The job worker's tick | 3.2 | 4.5 | It polled the repeats, and locked the runner for each open execution |
| Sync completions | 0.8 | 1.3 | The audit log's digest of each input, which only the testbed computes |
| Sending, with the emulator | 8.5 | 8.8 | |
| Everything else | 39.2 | 43.0 | Spread evenly, also over unchanged code such as `memmove` |
| **Sum** | 79.5 | 96.0 | |

So the checks of scans are two fifths of the difference. The half that the finder could not attribute has no single cause: no function of the drone's own code has over 1%, and the
samples lie on the first access to each object. A tick starts with cold caches, and each new layer adds a few lines to every tick and message. That fits the difference
being larger on a crowded host than on an idle one, but this virtual machine has no hardware counters to prove it.

**A wrong guess:** more datagrams. In 40 s of the fifth, a851817e forwarded 5% more and retransmitted 5% more, with equal ticks and 3% more syncs.

## Changes

Each figure is the share of a profile that the change addressed. A removed cache miss partly moves to the next reader of the same data, so the gains are smaller.

| Change | Before | Afterwards |
|---|---|---|
| `ListLinkedDrones` gives IDs without describing links, and `GetHeldDelay` describes none without a shared channel | 4.8% of a handheld, 0.8% of a drone | 1.1% of a handheld is left |
| Outboxes are served only when one is due, and `ordered.Map.Len` reads no second cache line | 1.0% of a drone | |
| The pixel checksum and `ReadSamples` use the samples' memory in place | 21% of the scan process | 6% |
| The scan process serves on an unlocked thread, and takes an input in one write. The runner skips an `Advance` without new bytes | 0.091 core per drone | 0.086, in one simultaneous pair of `small-host.yaml` |
| The scan process inherits a timer slack of 2 ms, which calms its monitor thread. Ticks skip the stall check and two empty lists. The testbed writes simple audit records without reflection | 0.128, 0.118 and 0.126 core | 0.126, 0.115 and 0.123, in three simultaneous pairs without repeats |
| A roster lists its revoked handhelds once | 3 ms for each handheld of `large.yaml` after each change of the roster | |

The finder's patches 6 and 7 polled less often instead, which delayed the same work by up to 250 ms. Of these changes, only the stall check is later, by up to 10 ms.

My first timer slack used `AllThreadsSyscall`, which fails in a build with cgo. A profile showed that it had changed nothing.

**Not done.** A tick that has only beacons could skip the upper layers, for an estimated 5% of a handheld. Roaming depends on such ticks. A drone could
likewise skip its idle layers for about 2%, if each kept its own wake time.

## Repeats

**The invariant:** idle repeats take only processor time that no other program needs, except for a fixed rate. `repeatBudget` enforces it.

A host is busy if other programs take over half of what the drone leaves of the processors that its scans may use, by `/proc/stat` twice a second,
or if the event loop lags by over 6 ms. The lag also covers a container's quota and the simulator. The limit was three quarters at first, and is so in the runs of this
section and at 9448f2a8. With it, 44 machines near saturation still did 46% of their repeats; see "1,000 drones".

| Option | Verdict |
|---|---|
| The lag alone (the finder's patch 8) | Not enough: the scheduler prefers a thread that sleeps, and the finder's 24 busy loops on one core never caused a lasting lag of 40 ms |
| A second scan process under `SCHED_IDLE` | Not built. It would not yield to another control group, its memory would need known images of its own, and a starved piece would hold its core of the schedule |
| Pressure stall information | Not built. It covers all processors, whatever the affinity, and a kernel may lack it |
| No repeat at all on a busy host | It would undo [634](bug-634-nobody-without-a-search.md) for a drone with few jobs, which drops no repeat and so never reaches the required one in twenty |
| **Idle time or lag, and one repeat in 2.5 s regardless** | Chosen. The required repeats, those of an excluded drone's results, and third scans are unchanged |

Real processes beside a busy loop, on a host with a load of 65, one run each. The rate was still one repeat in 5 s:

| Run | a851817e | 909493af |
|---|---|---|
| Three drones and 82 jobs of the kind `person` on one core: repeats | 158 | 29 |
| Its cores per drone, which are 0.110 without repeats | 0.183 | 0.129 |
| `bad-memory.yaml` on four cores: repeats | 726 | 144 |
| Its exclusions of the two drones that are faulty from 5 s on | 5.5 and 5.7 s | 5.5 and 6.8 s |

Those exclusions say little, because the pixel checksum finds a blank scan. So one drone of ten got `flipped_activations` in 30% of its scans from 5 s on, with real images at 10 jobs a second
and without the known image. The host's load was about 100. Each cell has the exclusion, the wrong results, and those of them that a later report corrected.

| Seed | a851817e, with about 970 repeats | One in 5 s, about 160 | One in 2.5 s with samples (**chosen**), about 270 |
|---|---|---|---|
| 12021 | 18.6 s; 1, 0 | **None in 60 s**; 10, 0 | 6.7 s; 2, 1 |
| 12022 | 9.2 s; 1, 1 | 13.0 s; 1, 0 | 11.6 s; 0 |
| 12023 | | | 9.9 s; 5, 4 |

My first rate gave every repeat to a waiting empty result, so a result with detections was hardly ever checked. That probably explains the miss. Such a result now competes for every second repeat.

**The cost:** a busy host checks about a quarter of the results at that load, so a single wrong result is more likely to stand there.

## Result

`peak.yaml` for 30 s at 9448f2a8, alternating with f8f3d34d on an otherwise idle host of 32 cores. The hypervisor withheld 380 processor seconds from f8f3d34d's run of seed 12101, which finished 69% of its jobs on time.

| Seed | Job p99, ms | Message p99, ms | Cores per drone | The same without repeats |
|---|---|---|---|---|
| 12101 | none, 455 | none, 117 | 0.092, 0.084 | 0.072 |
| 12102 | 455, 462 | 119, 122 | 0.074, 0.091 | 0.081 |
| 12103 | 450, 451 | 116, 118 | 0.072, 0.083 | 0.074 |

The same at bc279110, which also has the other speed work of this release. Its drones did 15 to 21% of their repeats. The hypervisor withheld 25 processor seconds from its two runs of seed 12303, and at most 6 from any others.

| Seed | Job p99, ms | Message p99, ms | Cores per drone | The same without repeats | Cores for handhelds |
|---|---|---|---|---|---|
| 12301 | 457, 447 | 119, 119 | 0.068, 0.078 | 0.073 | 7.1, 8.2 |
| 12302 | 437, 435 | 117, 117 | 0.070, 0.075 | 0.079 | 6.9, 7.6 |
| 12303 | 456, 466 | 121, 123 | 0.073, 0.082 | 0.088 | 7.1, 8.3 |

The targets for latency hold in both series: a median job p99 within 5%, and no message p99 of twice its neighbor's. **The target of 10% for processor time outside idle repeats is not shown.**
The median is 2% above the two undisturbed runs of f8f3d34d in the first series, and 12% above in the second. Two runs there took more without repeats than with them, so the noise is at least 5%.

On a host with a load of 50 to 70, three simultaneous runs of `small-host.yaml` without repeats still took **11% more** for a drone than f8f3d34d, and 16% more for the handhelds. a851817e took 18% and 23% more in one such run.

## 1,000 drones

On 36 saturated machines, 843f9177 had left 26,000 messages of `large.yaml` undelivered, and f8f3d34d none. The simulator ran both with `host.machines=36`, 15 s of load,
a link storm at 5 s and a crash at 8 s. Every run delivered all of its 495,000 messages. Each cell has f8f3d34d first, and then 909493af.

| `host.cores`, seed | Jobs on time | Message p99, s | Urgent p99, ms | Control bytes a second for each drone |
|---|---|---|---|---|
| 3.4, 12202 | 91.4, 92.0% | 12.0, 12.6 | 664, 555 | 20,725, 28,836 |
| 3.0, 12201 | 80.7, 81.6% | 19.2, 16.1 | 952, 706 | 19,184, 28,206 |
| 2.7, 12203 | 67.9, 69.3% | 26.7, 16.5 | 941, 869 | 18,237, 25,614 |

So the present protocol is no worse under saturation. The cause was probably [672](bug-672-short-lag.md) together with the repeats, but 843f9177 was not simulated, and the model charges
packets and syncs, not instructions.

On real processes, 44 machines of 8 cores ran 65 s of `large.yaml` once with each commit, on seed 19001. Both delivered all 2,145,002 messages. **The tail is still longer:**

| Commit | Message p99, ms | Job p99, ms | Refused as overloaded | Cores per drone | Cores for handhelds | Control bytes a second |
|---|---|---|---|---|---|---|
| f8f3d34d | 294 | 558 | 4 | 0.084 | 49 | 14,338 |
| dd88a583 | 347 | 717 | 230 | 0.100 | 57 | 16,996 |

The slowest machines were near saturation, with a lag p99 of over 40 ms. That run preceded the lower limit for a busy host, and was not repeated with it.

A profile of 6 s of `large.yaml` against `peak.yaml` shows what grows with the swarm. Besides the roster, that is the longer paths, the routes in beacons (about 0.002 core for each drone)
and the review of all directory records (0.001 core). Those were left.

## Tests

`job/repeat_budget_test.go`, whose two tests of yielding fail without the budget, and whose test of shares fails without the sample, `sandbox/host_load_test.go`, `sandbox/host_load_linux_test.go`, `TestOnlyTheChildGetsTheTimerSlack`, `TestAppendAuditWritesTheSameLineAsAppend` and `TestRevokedHandheldsAreListedInOrderWithoutCameras`.

## Open

- A drone takes about 10% more processor time than at f8f3d34d, without repeats, and the handhelds about 15%. The profile is flat; see "Not done".
- A neighbor's scans for an excluded drone ignore a busy host.
- A drone has about 20 MB more resident memory than at f8f3d34d, of which 8 MB are for repeats. The largest of `large.yaml` had 101 MB.
- Without `/proc/stat`, as on macOS, only the lag shows a busy host.
- A drone of `large.yaml` sends 19% more control bytes than at f8f3d34d, and counts ten times as many registrations. In the first 15 s it is about 40% more bytes.
