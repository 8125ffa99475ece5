# Host CPU: a flat profile, and what one machine can carry

**Problem.** At peak, 208 processes use about 21 of 32 cores. At 700 jobs/s one 32-core host had an emulator lag p99 of
54 ms and 87% of jobs on time, where the simulator had 99.9% at 730. At 20,000 messages/s the lag was 516 ms and 6% of
jobs were on time. A late tick leaves the radio idle, so uploads slow down and miss their admission estimate.

**Profile** (`perf record -a` on `capacity.yaml`; shares of the swarm's own samples, some overlapping):

| Part | Share |
|---|---|
| System calls in all | 38% |
| Receiving packets, with all upper layers | 24% |
| `sendmmsg`, mostly loopback delivery | 11% |
| The hot-spot detector and TIFF decoding | 8% |
| Choosing the next hop | 7% |
| Store writes and syncs | 6% |

No single function has more than 7%. I had expected cryptography or the detector to dominate; AES-GCM is about 3%.

| Option | Result | Decision |
|---|---|---|
| Profile-guided optimization, 600 jobs/s, three alternating runs each | 0.113 to 0.118 cores per drone, against 0.117, 0.119 and 0.150 | Kept |
| A 4 ms tick | Not built. It would halve the wake-ups and add about 1 ms to every hop | Rejected |
| Garbage collection at 120% instead of 200% | Aims at the 100 MB limit; not measured alone | Kept |
| More machines for the heavier loads | Both loads pass; see [scale.md](../docs/scale.md) | Used for those figures |

The run with 0.150 was the first on a freshly started virtual machine. It collapsed (lag 410 ms, 51% on time, late
refusals), and the five after it passed. The 20,000 messages/s run was a first run too. We suspect the hypervisor's
first touch of each memory page, and did not confirm it. Benchmarks on a fresh machine now start with an untimed run.

## A second look

`perf` on `small-host.yaml` (real processes, 30 s) again shows no part that a local change could remove.

| Share of a process's samples, % | Drone | 50 handhelds |
|---|---|---|
| The nodes' ticks, with all protocols | 30 to 40 | 36 |
| The emulator, with its system calls | 17 to 21 | 14 |
| Sleeping between ticks | 12 to 18 | 7 |
| The runtime's monitor thread and scheduler | 8 to 13 | 7 |
| Writing and syncing the log | 5 | 7 |
| Allocation and collection | 4 | 5 |

The log's values are now in memory, so the old objection to direct I/O is gone, and I measured it again. A commit of 8 KB took 299 and 375 µs of processor time
with `fdatasync`, and 220 and 385 µs with `O_DIRECT` and `O_DSYNC`; one of 128 KB took 279 and 405 against 268 and 305. That is at most 1% of a process, so it was not built.
The only gain came from [fewer syncs](fewer-syncs.md#the-lazy-timer).

To refresh `cmd/swarmnet/default.pgo`, build with `-trimpath`, run `swarmnet bench` with `--cpu-profile` on some drones
and handhelds, and merge the files with `go tool pprof -proto`.
