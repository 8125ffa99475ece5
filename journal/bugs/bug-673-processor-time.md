# 673: A drone took a fifth more processor time, and repeats ignored other programs

**Found by** an independent test of overload, which ran 843f9177 beside f8f3d34d. `peak.yaml` broke P5 in three of five runs on noisy hosts.

## Where the time went

The *fifth* is `peak.yaml` with 30 drones and 550 handhelds. Both commits ran at the same time on a busy host. These are `perf` samples of all drone
processes and their scan processes, in thousands, at 57fb3bbc. That commit has the first three changes of the next table.

| Part | f8f3d34d | 57fb3bbc | Cause |
|---|---|---|---|
| The scan process | 4.1 | 9.5 | Repeats, and 0.7 for the known image |
| Calls to it, the scheduler and the monitor thread | 5.4 | 7.9 | Each repeat and known image is a further transfer and several thread wake-ups |
| Receiving, with all upper layers | 19.1 | 22.7 | No single function. Each message and custody record passes more checks, on a cold cache |
| The job worker's tick | 3.2 | 4.5 | It polled the repeats, and locked the runner for each open execution |
| Sync completions | 0.8 | 1.3 | The audit log's digest of each input, which only the testbed computes |
| Sending, with the emulator | 8.5 | 8.9 | |
| Everything else | 38.4 | 41.2 | Spread evenly, also over unchanged code such as `memmove` |
| **Sum** | 79.5 | 96.0 | |

The half that the finder could not attribute is thus mostly the repeats too: their wake-ups in the drone's own process and, presumably, the cache lines that they evict.
On an idle host, `disable_repeats` alone saves 0.009 to 0.012 core of 0.083 to 0.091.

**A wrong guess:** more datagrams. In 40 s of the fifth, a851817e forwarded 5% more and retransmitted 5% more, with equal ticks and 3% more syncs.

## Changes

Each figure is the share of a profile that the change addressed. A removed cache miss partly moves to the next reader of the same data, so the gains are smaller.

| Change | Before | Afterwards |
|---|---|---|
| `ListLinkedDrones` gives IDs without describing links, and `GetHeldDelay` describes none without a shared channel | 4.8% of a handheld, 0.8% of a drone | 1.1% of a handheld is left |
| Outboxes are served only when one is due, and `ordered.Map.Len` reads no second cache line | 1.0% of a drone | |
| The pixel checksum and `ReadSamples` use the samples' memory in place | 21% of the scan process | 6% |
| The scan process serves on an unlocked thread, has a timer slack of 2 ms, and takes an input in one write. The runner skips an `Advance` without new bytes | 0.091 core per drone | 0.086, in one simultaneous pair of `small-host.yaml` |
| A roster lists its revoked handhelds once | 3 ms for each handheld of `large.yaml` after each change of the roster | |

The finder's patches 6 and 7 polled less often instead, which delayed the same work by up to 250 ms. These changes delay nothing.

**Not done.** A tick that has only beacons could skip the upper layers, for an estimated 5% of a handheld. Roaming depends on such ticks. An encoder
of audit records without reflection would save 1% of a drone, but only in the testbed.

## Repeats

**The invariant:** idle repeats take only processor time that no other program needs, except for a fixed rate. `repeatBudget` enforces it.

A host is busy if other programs take over three quarters of what the drone leaves of the processors that its scans may use, by `/proc/stat` twice a second,
or if the event loop lags by over 6 ms. The lag also covers a container's quota and the simulator.

| Option | Verdict |
|---|---|
| The lag alone (the finder's patch 8) | A busy loop on the same core causes almost no lag, because the scheduler prefers a thread that sleeps |
| A second scan process under `SCHED_IDLE` | Not built. It would not yield to another control group, its memory would need known images of its own, and a starved piece would hold its core of the schedule |
| Pressure stall information | Not built. It covers all processors, whatever the affinity, and a kernel may lack it |
| No repeat at all on a busy host | It would undo [634](bug-634-nobody-without-a-search.md) for a drone with few jobs, which drops no repeat and so never reaches the required one in twenty |
| **Idle time or lag, and one repeat in 5 s regardless** | Chosen. The required repeats, those of an excluded drone's results, and third scans are unchanged |

Real processes beside a busy loop, on a host with a load of 65, one run each:

| Run | a851817e | Now |
|---|---|---|
| Three drones and 82 jobs of the kind `person` on one core: repeats | 158 | 29 |
| Its cores per drone, which are 0.110 without repeats | 0.183 | 0.129 |
| `bad-memory.yaml` on four cores: repeats | 726 | 144 |
| Its exclusions of the two drones that are faulty from 5 s on | 5.5 and 5.7 s | 5.5 and 6.8 s |

**The cost:** a busy host checks about as few results as a saturated drone, so a single wrong result is more likely to stand there.

## Result

RESULT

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

A profile of 6 s of `large.yaml` against `peak.yaml` shows what grows with the swarm. Besides the roster, that is the longer paths, the routes in beacons (about 0.002 core for each drone)
and the review of all directory records (0.001 core). Those were left.

## Tests

`job/repeat_budget_test.go`, whose two tests of yielding fail without the budget, `sandbox/host_load_test.go`, `sandbox/host_load_linux_test.go` and `TestRevokedHandheldsAreListedInOrderWithoutCameras`.

## Open

- A neighbor's scans for an excluded drone ignore a busy host.
- Without `/proc/stat`, as on macOS, only the lag shows a busy host.
- In the first 15 s, a drone of `large.yaml` sends 40 to 47% more control bytes than at f8f3d34d, and five times as many registrations.
