# A drone scans on every spare core

**Problem.** A drone ran one scan at a time, so a four-core computer, or a server on a mast or a truck, was no faster than a one-core drone.

**Decision.** Each spare core has its own sandbox process, and admission keeps one schedule for each core (`job/cores.go`). A scan is divided into the vertical strips that two drones already
used, so the result cannot depend on the division, and tests compare it for several counts of strips. A job gets twice the number of cores divided by the number of busy jobs.

| Option | Result |
|---|---|
| Threads in one scan process | Not built. One bad image would end the other scans of that process, and the known image could not check each process by itself |
| One job on each core only from a utilization of 85% | Job p99 516 ms, but only 2.5 times one core's throughput at saturation, since the strips' halos were still paid |
| Cores per job from the queue's length (chosen) | Job p99 540 ms, and over 2.7 times the throughput |

`swarmnet simulate scenarios/four-cores.yaml --duration 15s`, whose target is a job p99 of 650 ms:

| Seed | Code | p50, ms | p99, ms | On time |
|---|---|---|---|---|
| 4701 | One core used | 609 | 1,613 | 99.89% |
| 4701 | Every spare core | 250 | 540 | 100% |
| 4702 | Every spare core | | 556 | 99.96% |

Four unused seeds on later code, 4711 to 4714, gave a p99 of 748, 510, 537 and 665 ms, so two missed the target. The upload was the longest step of most of their slowest jobs.

`executor.BenchmarkRunner` with a validation image, in milliseconds per scan. These are the ranges of three runs on a loaded host.

| Kernel | One core | Three jobs on three cores | One job on three cores |
|---|---|---|---|
| VNNI | 31 to 36 | 12.9 to 13.7 | 21.6 to 23.1 |
| AVX2 | 93 to 98 | 31 to 34 | 44 to 48 |

**Limits.** Each strip repeats the decoding, so three cores shorten one scan only 1.5 to 2.1 times. A server takes the jobs of the handhelds that it or a neighbor hears, and no more distant ones.

## The NEON kernel

Without SDOT, each step of the kernel waited for the previous one, which an in-order core cannot hide. It now adds two groups in 16 bits and keeps eight products in flight.
By `llvm-mca` 14, the first network takes 0.93 s instead of 3.02 on a Cortex-A53 at 1.4 GHz, and 0.36 s instead of 0.41 on a Cortex-A72. **These are estimates:** the kernel has run only under QEMU, where its results equal those of the portable one.
