# Every scenario at commit ada28941

These runs check the code after the redesigns of custody, the mission log and the radios. The figures on Wi-Fi are in [the manual](../docs/wifi.md#what-the-protocol-carries), and those of many machines in [their own entry](wifi-on-many-machines.md).
Later commits fix single faults, and were not timed.

## `peak.yaml` on real processes

`swarmnet bench peak --duration 30s --drain 10s` ran alternately on a 32-core AMD EPYC that ran nothing else, but whose host had other tenants. *Withheld* is the processor time for which the machine waited for that host.

| Seed | Commit | Jobs on time | Job p50 / p99, ms | Message p99, ms | Cores per drone | Lag p99, ms | Withheld, s |
|---|---|---|---|---|---|---|---|
| 11001 | f8f3d34d | 99.99% | 256 / 457 | 117 | 0.074 | 2.8 | 3 |
| | ada28941 | 99.79% | 273 / 663 | 283 | 0.101 | 6.9 | 15 |
| 11002 | f8f3d34d | 99.96% | 278 / 496 | 142 | 0.089 | 5.6 | 116 |
| | ada28941 | 99.97% | 265 / 465 | 123 | 0.102 | 4.2 | 10 |
| 11003 | f8f3d34d | 99.91% | 252 / 452 | 120 | 0.076 | 2.7 | 3 |
| | ada28941 | 99.91% | 271 / 518 | 132 | 0.104 | 4.9 | 14 |
| 10101 | f8f3d34d | 99.83% | 279 / 566 | 147 | 0.086 | 6.5 | 47 |
| | 59d20f02 | 76.9% | 726 / none | None | 0.103 | 92 | 213 |
| 10102 | f8f3d34d | 99.99% | 258 / 473 | 129 | 0.080 | 4.1 | 116 |
| | 59d20f02 | 96.7% | 385 / none | None | 0.107 | 35 | 117 |
| 10103 | f8f3d34d | 95.0% | 389 / none | 3,664 | 0.093 | 52 | 198 |
| | 59d20f02 | 99.88% | 272 / 567 | 372 | 0.102 | 7.0 | 9 |

With seed 11002, both commits left 13 messages undelivered after the short drain.

A further series compared the first release, on a quiet host. Its values are for the seeds 11001 to 11003.

| Commit | Job p50, ms | Job p99, ms | Message p99, ms | Cores per drone |
|---|---|---|---|---|
| ac29d00 | 424, 422, 422 | 638, 624, 640 | 161, 152, 158 | 0.098, 0.093, 0.095 |
| ada28941 | 288, 265, 260 | 547, 474, 491 | 140, 123, 123 | 0.107, 0.103, 0.099 |

**A drone takes a fifth to a third more processor time than at f8f3d34d, against a target of 5%.** The host is then so full that any withheld time shows in the tail. Profiles of 17 drones at the same density have 27% more time in all.
The calls to the scan process doubled, as they must when each drone repeats the other's scan. Sending took twice as long too, although the simulator counts about as many packets; I did not find out why. Disk and garbage collection were equal.

## Simulated scenarios

Seed 11001 unless stated. No run had a violation. Bold figures miss a target of their scenario.

| Scenario | Length | Jobs on time | Job p99, ms | Message p99, ms | Remark |
|---|---|---|---|---|---|
| `peak` | 60 s | 100% | 433 | 118 | Acknowledged p99 208 ms |
| `storm`, `crash` | 40 s | 100% | 467, 447 | 129, 121 | |
| `split-custody`, `hotspot` | 40 s | 99.97% | 640, 849 | 133, 123 | |
| `raw`, `flash`, `capacity` | 30 s | 100% | 318, **557**, 694 | 114, 208, 136 | |
| `rough-radio`, `single-radio` | 30 s | 99.92%, 99.89% | 815, 1,124 | 145, 186 | |
| `mixed-faults` | 30 s | 100% | 446 | 39,722 | |
| `hotspot-overload` | 30 s | 86.0% | | 142 | |
| `surge`, `city`, `dense` | Whole | 98.7%, 91.5%, 86.1% | | 162, 778, 244 | 701, 714 and **173** jobs/s in the overload |
| `small-host` | Whole | 100% | 413 | 95 | |
| `four-cores` | Whole | 99.99% | **847** | 124 | |
| `gray` | Whole | 99.98% | 530 | 143 | |
| `hot-post` | Whole | 100% | 343 | 5,138 | **6,763** with seed 10203 at 576999c5 |
| `relaunch`, `basement` | Whole | 99.92%, 100% | 599, 487 | 63,609, 18,634 | Those include the time without drones. Maydays from the basement take 32 ms |
| `reports`, `corridor` | Whole | 100% | 460, 392 | 150, 208 | Findings at the post in 591 and 555 ms |
| `bad-memory` | Whole | 99.92% | 473 | 111 | The two drones stop at 5.4 and 5.7 s, and no result is wrong |
| `mass-mayday`, worst of seeds 11001 to 11003 | Whole | 99.92% | 520 | 163 | The post in 132 ms, all hands in 529 ms. Other urgent messages take up to 17 s |
| `downburst`, worse of 11001 and 11002 | Whole | 99.65% | 483 | 19,415 | Nothing lost, also with seeds 10201 to 10203 at 576999c5, and at a sixth of the size on real processes |

`large.yaml` was not run.

## Wi-Fi against earlier commits

`wifi-small.yaml` ran alternately on real processes for 30 s with the seeds 11001 to 11003. The [baseline](wifi-baseline.md), 31f5f2af, finished 0.1 to 0.6% of the jobs on time, and delivered a quarter of the messages. ada28941 finished all of both.

These simulations have the same three seeds, and 60 s:

| Load | 59d20f02: message p99, s | Urgent p99, worst | ada28941: message p99, s | Urgent p99, worst |
|---|---|---|---|---|
| `wifi`, 200 jobs/s | 2.9, 2.6, 5.9 | 675 ms | 2.9, 2.7, 2.8 | 422 ms |
| `wifi-two-radio`, 80 | 2.2, 2.2, 2.2 | 675 ms | 2.2, 2.2, 2.2 | 394 ms |
| `wifi-two-radio`, 100 | 2.6, 2.5, 2.6 | 472 ms | **27**, 2.5, 2.6 | 438 ms |
| `wifi-europe`, 15 | 2.0, 2.2, 10 | 823 ms | 1.5, 1.6, 1.5 | 402 ms |

**Two radios may have become worse.** The earlier commit carries 100 jobs/s on all three seeds. The seed on which the later one fails passes at 110, so a local congestion that starts by chance now lasts; the [deferral](congestion-deferral.md) is the suspect, and that is unverified.
`wifi-faults` with seed 11001 went from 83.6 to 85.4% of the jobs, and from 93 to 108 s for messages. Europe at 20 and 25 jobs/s has 99.1 and 97.6% on time, and urgent messages take 1.6 and 2.5 s on the worst seed.

## Random trials

`swarmnet simulate --seed 1100000 --seeds 10000` failed on four seeds.

| Seed | Cause | State |
|---|---|---|
| 1104257 | A sender and its recipient had both lost a disk. Early messages of the sender's new disk joined the list, while one of its old disk still waited for a predecessor, and followed without a flag | Fixed: an author's earlier entries join first |
| 1103110, 1106663 | The recipient had passed a message, and then lost its disk. The new disk has no evidence of that | A known issue |
| 1103289 | A job became `unknown` after 60 s, which is also the trial's limit, so the copies of its report remained at the check | No loss |

With that fix, 4,999 of the 5,000 seeds from 1200000 pass at bb38fbcd. Seed 1200807 is the known issue again.

The independent trial `full_inbox` failed once on an overloaded host: a restart made a handheld forget the repeat of a mayday, so it added a second. The manual had called that a limit. The keys of repeats are now stored.

## Size

The aim was that each redesign leaves fewer states than it found. **It was missed:** shared channels have second mechanisms for links, routes, uploads and flow control.

| `net`, `protocol` and `store`, without tests | f8f3d34d | 615f5da9 |
|---|---|---|
| Lines | 35,564 | 56,066 |
| Lines that assign a constant duration, by one regular expression | 257 | 431 |
| Constants named `type…`, `kind…` or `packet…`, as a measure of packet types | 79 | 132 |

The manual grew from 45,000 to 69,000 words. Among the 60 largest pairs of similar code outside tests, nearly all are import lists and the shapes of structs.
