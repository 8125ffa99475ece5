# Does `large.yaml` deliver every message again?

**Question.** On real processes, 843f9177 still lacked 26,000 messages 40 s after the load, where f8f3d34d delivered all. The fix of [short lags](bugs/bug-672-short-lag.md) should end that. One host cannot tell,
because the 1,000 drones and their handhelds need about 200 cores, and the simulator has no stalls of a hypervisor.

**Method.** 44 virtual machines of 8 cores, seed 19001, 65 s of load with the storm and one kill, and a drain of 40 s. Each commit ran once, the new one first. The hypervisor withheld at most 2% of a machine's time,
so these machines were quieter than those on which 843f9177 failed, and that commit was not run again.

| | Jobs on time | Job p50, p99 | Messages delivered, of 2,145,002 | Message p50, p99 | Urgent p99 | Cores per drone, with repeats; all handhelds | Lag p99 |
|---|---|---|---|---|---|---|---|
| f8f3d34d | 99.95% | 281, 558 ms | All | 46, 294 ms | 253 ms | 0.084; 49 | 15 ms |
| dd88a583 | 99.74% | 294, 717 ms | All | 49, 347 ms | 295 ms | 0.100; 57 | 18 ms |

**Answer.** Every message arrives and no promise is broken, but the message p99 is 18% above that of f8f3d34d, and the job p99 28%. The new code takes a fifth more processor time, and the busiest machine was idle for 32% of its run
against 46%, including the start and the drain. The slowest jobs spent their time in the upload. That the processor time causes the gap is likely, but one pair of runs does not show it.
