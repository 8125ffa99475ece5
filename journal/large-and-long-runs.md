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
