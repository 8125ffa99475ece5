# What the redesigns cost, and what they left open

Holder sets, exact receipts, restore, the mission log, the all-hands log and the checks of scans replaced their predecessors together. Each has its own file. This one measures their sum.

## Peak load on real processes

`swarmnet bench peak --duration 20s`, alternating f8f3d34d and d0cf8309 on a 32-core AMD EPYC that ran nothing else, but whose host had other tenants. d0cf8309 lacks the checks of scans, which
add 10% to a drone's processor time by their [own measurement](untrusted-processors.md).

| Seed | Commit | Job p50 / p99 (ms) | On time | Message p99 (ms) | Processor (s) | Emulator lag p99 (ms) |
|---|---|---|---|---|---|---|
| 61000 | f8f3d34d | refused | 11.9% | 29,395 | 787 | 303 |
| 61000 | d0cf8309 | refused | 22.0% | 25,970 | 819 | 221 |
| 61001 | f8f3d34d | 265 / 506 | 99.97% | 134 | 594 | 5 |
| 61001 | d0cf8309 | 263 / 474 | 99.97% | 123 | 650 | 4 |
| 61002 | f8f3d34d | 441 / refused | 97.8% | 1,589 | 700 | 38 |
| 61002 | d0cf8309 | 621 / refused | 92.7% | 6,804 | 745 | 62 |

Only seed 61001 had a lag below 20 ms, so only it says anything about latency, which is no worse. Processor time rose by 4, 9 and 6%, against a target of 5%.
The added work has not been profiled. The scenario needs about 20 of the 32 cores, so this rise makes a slow host fail sooner.

## 500 maydays on one host

`swarmnet bench mass-mayday` at d0cf8309 collapsed in all three runs on that host: 9 to 20% of the jobs were on time, and the p99 at the post was 32 to 54 s. The emulator lagged by 2 to 8 s. In two runs every mayday arrived;
in the slowest, 713,306 deliveries were missing at the end of the drain.

The runs took 1,870 to 2,480 processor seconds, against 650 without maydays. That is at least 1 ms for each of 1.25 million deliveries, where a signature takes 0.1 ms. The guess that signatures were the limit was therefore wrong, or incomplete.
A handheld with its own processor would spend 5% of a core, and the simulator, which gives each one that, meets the targets. Not yet known: where the rest goes, and whether it grows with the number of open maydays.
A profile of one handheld process comes first. Only then is a run on several hosts worth its cost. That profile is in [a later entry](mass-mayday-on-real-processes.md).

## Size

The aim was that each redesign leaves fewer states than it found. By these counts the core grew instead. It gained set reconciliation, the all-hands log, backups and the checks of scans, and custody and the messages each grew too.

| `net`, `protocol` and `store`, without tests | f8f3d34d | 72444787 |
|---|---|---|
| Lines | 35,564 | 41,948 |
| Lines that define a duration | 262 | 281 |

## Random runs that failed and are not explained

A change of the code shifts a seed's random numbers, so these seeds reproduce only near the named commit. The seven failed seeds of `simulate --seeds` [are explained](failed-trials.md).

| Generator | Seeds | What is known |
|---|---|---|
| `console.TestRandomHistoriesConverge` | 4 of 4,600, then 1 of 720, then 3 of 1,080 | Seven have [a fix](mission-log-check.md#a-second-round-of-histories). For 3850, 20819 and 50054 the cause is inferred from the symptom, because a seed does not repeat its history. The log of the one in 720 was lost. With the fixes, 1,640 new histories passed |
| The same, after the marker's `move` | 3 of 1,650 new ones, and the default seed 4 once | Two have [fixes](bugs/bug-645-rescuers-and-posts-disagree.md), and one is [the limit of `same_person`](bugs/bug-642-names-as-identities.md#same_person-cannot-be-right-in-every-history). In seed 4 a stored withdrawn finding differed from the fold. Its log was lost, and over 100 repeats passed. It may be the unlinked extensions of 645 |

## A test that passes by the luck of its seed

Three tests failed when an unrelated write shifted their random numbers. Measured over other seeds, two had been failing on 38% and 57% of them all along.
A test of a probabilistic bound needs several seeds, or it only records that one run was lucky.
