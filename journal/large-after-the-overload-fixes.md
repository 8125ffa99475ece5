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

## A second pair, on noisy machines

44 other machines, of which the hypervisor withheld up to 38%, ran seed 19002 in the same way, f8f3d34d first. Both commits broke P5.

| | Jobs on time | Messages delivered, of 2,143,844 | Message p50, p99, p99.9 | Urgent p99 | Cores per drone; all handhelds | Lag p99 |
|---|---|---|---|---|---|---|
| f8f3d34d | 94.9% | All | 76, 1,347, 3,770 ms | 892 ms | 0.102; 59 | 94 ms |
| ab73f3cf | 94.8% | **All but 65** | 80, 826, 9,194 ms | 552 ms | 0.109; 65 | 58 ms |

The long tail of 843f9177 is gone, but **one handheld did not get 65 acknowledged messages, and the cause is unknown.** The report lists 50 of them. All are for h16343, and were acknowledged from 2 to 57 s.
By the trace, it had at least three drones in range throughout, and the run ended at 105 s. The machines were released before anybody had read its log or the drones' audit records, so it is not known whether it got any message, or whether the copies still existed.

The suspects are its record in the directory, the handheld's own state after a stalled start, and the change that serves the directory's outboxes only when they are due (57fb3bbc). A reading of that change found no fault.
843f9177 also left messages undelivered on noisy machines, so the bug may be older. The next run should keep each host's output until its report has been read.

The cause was [a lost registration](bugs/bug-directory-lost-registration.md), found later with this lead.

**A lead that repeats.** `swarmnet simulate scenarios/large.yaml --seed 19002 --duration 8s --job-rate 50 --set drain_s=6` takes 15 processor minutes at ab73f3cf. One message to h7339, which has seven drones in range and gets other messages,
is stored at 5.6 s and still undelivered at 14 s. It gets a third copy after 1 s, so its holder presumably takes the recipient for unreachable, which points at the directory. With `drain_s=30`, no such message remains. Earlier commits were not run.
