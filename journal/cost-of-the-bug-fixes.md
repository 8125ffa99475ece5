# What the fixes of format 6 cost at the peak load

`swarmnet bench scenarios/peak.yaml --duration 30s --seed 27011`, on an otherwise idle host of 32 cores, alternately. The host's wait is the time for which its hypervisor withheld processors in a run.

| Commit | Host's wait, s | Jobs on time | Job p99, ms | Message p99, ms | Urgent p99, ms | Cores per drone | Cores for all handhelds |
|---|---|---|---|---|---|---|---|
| 843f9177 | 44 | 99.08% | 1,454 | 3,251 | 158 | 0.107 | 10.2 |
| 779238e3 | 3 | 99.91% | 462 | 122 | 104 | 0.091 | 8.2 |
| 843f9177 | 9 | 99.91% | 466 | 123 | 89 | 0.093 | 8.5 |
| 779238e3 | 26 | 99.91% | 482 | 128 | 119 | 0.093 | 8.5 |
| 843f9177 | 37 | 99.91% | 490 | 131 | 116 | 0.098 | 9.0 |
| 779238e3 | 46 | 99.91% | 500 | 133 | 134 | 0.099 | 9.1 |

The fixes cost nothing that these runs can show. The one long tail is that of [672](bugs/bug-672-short-lag.md)'s kind, but its run also had the highest lag, 15 ms at p99, so it does not prove that fix.

**Not measured:** the capacities on Wi-Fi, which [the larger calm window](bugs/bug-671-window-stays-small.md) and the search for other partitions may have changed, and the number of syncs.
