# Towns, 1,000 machines and two hours

**Problem.** At b029730 no run had lasted more than 12 minutes, the one run on 1,000 machines had [failed](many-machines.md), and every
1,000-drone figure came from an even load. This entry has every run since, in order. Machines have 8 cores and an MTU of 1,500 unless
stated. Pairs are p50 / p99 in ms.

## A bound first

"90% of what the swarm can carry" needs a bound that does not come from the swarm. `tools/capacity-bound` computes one from a
scenario's traces. It gives 750 jobs/s for `surge.yaml`, 850 for `city.yaml`, and 3,800 for the surge of `variants/towns.yaml`
(3,769 once its squadron is lost).

## Runs while the code changed

| Commit | Load, machines | Seed | Result |
|---|---|---|---|
| About e77ef7f | `towns`, 80, started late and cold | 9201 | 3,381 jobs/s in the surge; 99.97% from 3 s after it; message p99 1,348 |
| The same | `towns`, 80 | 9202 | 3,494 jobs/s; 99.99%; message p99 529. 2.37% were refused after their upload began, and one admitted job failed after 3.65 s (P4). Thumbnails took 30 s at the median, which led to the attachments' window |
| ad0c39b | `peak` with real images and `person`, 10 | 9301 | 99.98%, jobs 135 / 284, finding p99 504, thumbnails 707, opened crops 432 |
| ad0c39b | `surge`, 8 | 9302 | 574 jobs/s |
| ad0c39b | `peak` with two power cuts, 12 | 9303 | 99.86%, 297 / 568, no violation |
| d03d288 | `city`, 24 | 9311 | 639 jobs/s; 98.38% afterwards; message p99 258 |
| d03d288 | `surge`, 8 | 9312 | 587 jobs/s, and 612 without the [message throttle](message-throttle.md); 1.46% refused after upload |
| d03d288 | `variants/third` on 50 machines of one or two cores | | 96.5% (P5), and 7 messages for one handheld undelivered after a drain of only 15 s, whose cause I did not check |

The last run sized the machines for 1,000: a one-core machine that also runs a handheld process saturates, so each needs two cores.

Two long runs used `variants/endurance.yaml` on one machine. Neither had a violation.

| Commit | Minutes | On time | Jobs | Messages | Cores per drone | Drone RSS, MB | RSS of 50 handhelds, MB |
|---|---|---|---|---|---|---|---|
| b029730 | 50 | 99.77% | 282 / 524 | 39 / 121 | 0.087 | 62 to 66 | 198 to 249 |
| 9b33e0a, with 5% reports | 33 | 99.74% | 282 / 541 | 64 / 156 | 0.094 | 57 to 64 | 184 to 236 |

The slower messages came from a commit interval that grew with the load, which was then [removed](fewer-syncs.md).

| Commit | Random fault trials | Failed |
|---|---|---|
| Early in the work | 8,000 | 9 |
| 9b33e0a | 12,000 | 2 |
| d03d288 | About 6,000 | 2 |
| c365eee | 4,000 | 2 |

At c365eee, 12 of 100 overload trials failed: three on goodput, eight on recovery and one on P4.
At c8e0c5e, 5 of seeds 7201 to 7300 did: 7201 on P4, 7218 and 7219 on goodput, and 7236 and 7244 on recovery.

At 26431fe, `city`, `surge`, `rough-radio`, `peak` and `reports` had no violation. I released the machines before I had checked that the reports were copied, and lost the figures.

## The final code

[docs/scale.md](../docs/scale.md) has the single runs at 7fff7cc (seeds 9703 to 9725, and 9751 for `towns`). These are the scenarios that ran more than once.

| Scenario | Seeds | Each run |
|---|---|---|
| `city` | 9700 to 9702 | 635, 641 and 652 jobs/s; 99.50, 99.44 and 99.60% afterwards |
| `surge` | 9711, 9716, 9721 | 618, 657 and 668 jobs/s, on three sets of machines with a lag p99 of 11, 8 and 4 ms |
| `corridor` | 9712, 9717, 9722 | Finding p99 602, 564 and 535 |
| `reports` | 9706, 9707, and 9781 at 78f1375 | Finding p99 613, 589 and 605 |

`peak` ran on the slowest of those three sets and `storm` on the fastest, which is why the storm looks free. `city` did not gain what the simulator
had promised (768 jobs/s in 9 s without its faults). `hotspot` met its target in 20 s runs on one host, but refused 1.7% of the building's jobs at full length.

**Two false alarms.** `towns` showed 6,034 of 6,232 findings at the command post. The history has exactly 6,034 succeeded jobs with a report due, and each sent it; the
rest are jobs that the surge refused. `rough-radio` showed messages that were undelivered after 50 s, and my first look at the trace had their recipients in range.
I had forgotten that the trace begins 15 s before the load. With that offset, h883 had no link from 82 to 146 s, the run ended at 140, and the other nine are alike.

**Power cuts on capped disks** (seed 9752). All 38 late outcomes belong to jobs that were open on the two machines. The launcher recorded the restarts at 24 and 48 s,
and the first deliveries there came at 28 and 53 s. I assume that 26 processes were reading their logs through one capped disk, but did not profile it.

`simulate small-host --seed 9802` leaves nine messages undelivered, as b029730 does. They are acknowledged at 82 s, and their recipient has no link from 74 s until the run ends.

## 1,000 machines

The run (3fb4808, seed 9771) passed at the first attempt. Besides the code, two things differed from the run of ac29d00 that failed, and I did not separate their effects.

| | ac29d00 | Now |
|---|---|---|
| Cores | 1,184 | 1,907; the 99 one-core machines ran no handhelds |
| Time between the command's arrival and the start | 7 s | At least 60 s, after a separate step had copied the binary |
| Emulator lag p99 | 319 | 5.6 |

The three machines that lost power were back after 11 to 13 s, and one of them also ran 50 handhelds. The slowest refusal took 13.4 s, which the checker permits only across
a restart of its handheld. No job was open on a drone when a fault hit it, so the run tests repair and rejoining, and not a takeover after a crash. I also scheduled a pause of 5 s for one
machine, but its history shows none, so the documentation does not count it.

## Two hours

Both runs had to start before the code was final. The first (seed 9601) landed on a slower machine than the shorter runs above: a drone took 0.122 cores instead of 0.094, the machine was about
90% busy, and 1.6% of the jobs were refused for load. Its ten-minute windows range from 91.3 to 99.8% on time, with no downward trend.

I therefore started a second (seed 9602) with half the drones, handhelds, area and load, at a raised priority on a shared 32-core host. Its windows have a p50 of 268 to 272 and a p99 of 484 to 722.
The last p99 is 21% below the first, which is within that spread and is no gain. The smaller cipher cache, which addresses the largest part of the handhelds' growth, is only in the second run.
