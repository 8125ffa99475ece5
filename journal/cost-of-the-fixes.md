# What the fixes since f086509 cost at peak load

Each commit ran `swarmnet bench` with the peak scenario, alternately, on one 32-core virtual machine whose host had other tenants.
"Wait" is the time for which the machine's processors waited for the host's.

| Load and seed | Commit | Wait, s | Jobs on time | Job p50 / p99, ms | Message p99, ms | Processor time, s | Violations |
|---|---|---|---|---|---|---|---|
| 30 s, 27101 | f086509 | 127 | 99.99% | 294 / 650 | 1,594 | 817 | None |
| | 5f848cf | 42 | 100% | 265 / 489 | 126 | 746 | None |
| | f086509 | 91 | 100% | 267 / 474 | 126 | 730 | None |
| | 5f848cf | 12 | 99.99% | 258 / 456 | 119 | 758 | None |
| | f086509 | 4 | 100% | 255 / 447 | 117 | 669 | None |
| | 5f848cf | 3 | 99.99% | 254 / 446 | 118 | 668 | None |
| 60 s, 27102 | f086509 | 730 | 84.14% | 656 / refused | 4,213 | 1,696 | P5 |
| | cb95b76 | 1,543 | 14.90% | refused | 63,954 | 1,697 | P5, and 51 of P4 |
| | f086509 | 346 | 99.87% | 297 / 671 | 202 | 1,372 | None |
| | cb95b76 | 317 | 99.23% | 305 / 1,085 | 329 | 1,345 | None |
| | f086509 | 43 | 99.93% | 255 / 456 | 118 | 1,196 | None |
| | cb95b76 | 49 | 99.93% | 256 / 450 | 121 | 1,240 | None |
| 45 s, 33201 | f086509 | 12 | 99.84% | 267 / 513 | 123 | 1,212 | None |
| | 294fa46 | 64 | 99.84% | 264 / 496 | 127 | 1,217 | None |
| | f086509 | 69 | 99.82% | 262 / 629 | 206 | 1,107 | None |
| | 294fa46 | 40 | 99.85% | 260 / 484 | 123 | 1,188 | None |
| | f086509 | 28 | 99.83% | 257 / 478 | 121 | 1,159 | None |
| | 294fa46 | 64 | 99.86% | 266 / 513 | 133 | 1,254 | None |
| 45 s, 44201 | f086509 | 116 | 99.50% | 275 / 840 | 284 | 1,089 | None |
| | 47bdce5 | 51 | 99.97% | 260 / 464 | 122 | 996 | None |
| | f086509 | 2 | 99.97% | 251 / 449 | 115 | 816 | None |
| | 47bdce5 | 54 | 99.97% | 258 / 463 | 121 | 983 | None |
| | f086509 | 114 | 99.97% | 259 / 469 | 120 | 935 | None |
| | 47bdce5 | 166 | 99.97% | 269 / 479 | 147 | 1,001 | None |

In the last pair of the first two series, where the host was quietest, latency is equal and the processor time is 0 to 4% higher.
In the third series, the median processor time is 5% higher and control traffic 4% higher. The p99 of urgent messages was 96 to 115 ms instead of 85 to 102 ms.
In the fourth, the median processor time is 7% higher, which is within the range of f086509, and control traffic 3% higher. The p99 of urgent messages was 99 to 115 ms instead of 82 to 198 ms.

The other pairs mostly measure the host. In the worst run, the machine lost over 40% of its processor time, and 79 jobs had no recorded outcome. A later, smaller run traced such jobs to [a fault of the testbed](bugs/bug-new-bench-misses-withdrawn-jobs.md). I did not trace the violations of P4, and
f086509 had no run under such a loss. In the pair with a wait of about 330 s, the new code was worse, so a cost on a starved host is not ruled out.

On another 32-core machine, beside other tests, commit 344705e ran three scenarios for 120 s with seed 27211, without a violation. The shares of jobs on time were 99.93% for peak, 99.93% for crash and 99.23% for mixed-faults.

Commit b595fa3 ran six scenarios on such a machine for 120 s with seed 33301, beside a few small tests. None had a violation.

| Scenario | Jobs on time | Job p50 / p99, ms |
|---|---|---|
| peak | 99.96% | 250 / 447 |
| crash | 99.95% | 250 / 450 |
| split-custody | 99.95% | 255 / 517 |
| storm | 99.96% | 253 / 468 |
| hotspot | 99.92% | 258 / 519 |
| mixed-faults | 99.64% | 254 / 796 |
