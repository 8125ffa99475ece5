# Measuring against the previous release on one host

Each version ran seeds 9801 to 9803, which were not used for tuning, in alternation with the release b029730. The host was a fresh 32-core
AMD EPYC (family 25) virtual machine that ran nothing else, but its physical host had other tenants. Every run drained for at most 10 s, so P3 here
means that an acknowledged message had not arrived by then. Apart from warm-ups of 4 to 5 s (seed 9800), no run was discarded.

Times are in ms and cover all offered work, so a percentile is ∞ if too much was refused or undelivered. Lag is the emulator's p99; over 20 ms
means that the host was saturated.

## 150 drones, at 43e3ee8

```sh
swarmnet bench SCENARIO --out DIR --seed SEED --duration DURATION --drain 10s
```

"Real images" is `peak` with `--compute native --set jobs.kind=person --set jobs.images=DIR` and the first 256 thermal validation images.
It predates the detector weights of 9f34431. The virtual CPUs waited for the physical host for 19, 8 and 2 s in total during each seed's four runs of b029730,
and for **67, 17 and 13 s** during those of 43e3ee8, so the new code had the worse conditions.

| Scenario | Commit | Seed | On time, % | Job p50 / p99 | Message p50 / p99 | Urgent p99 | Cores per drone; handhelds | Lag | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `reports`, 40 s | b029730 | 9801 | 86.00 | 824 / ∞ | 355 / ∞ | 865 | 0.105; 14.3 | 55 | P3 (3,807), P5 |
| | | 9802 | 87.08 | 783 / ∞ | 366 / ∞ | 829 | 0.111; 13.5 | 43 | P3 (4,252), P5 |
| | | 9803 | 90.87 | 672 / ∞ | 291 / ∞ | 750 | 0.109; 13.4 | 38 | P3 (5,709), P5 |
| | 43e3ee8 | 9801 | 98.91 | 313 / ∞ | 64 / 203 | 142 | 0.096; 11.8 | 12 | P5 |
| | | 9802 | 99.98 | 272 / 484 | 50 / 149 | 120 | 0.085; 10.5 | 4 | |
| | | 9803 | 100 | 270 / 472 | 49 / 153 | 94 | 0.082; 10.3 | 4 | |
| `capacity`, 25 s | b029730 | 9801 | 99.77 | 413 / 1,007 | 56 / 356 | 369 | 0.110; 8.9 | 7 | |
| | | 9802 | 98.65 | 480 / ∞ | 61 / 356 | 405 | 0.121; 9.8 | 13 | |
| | | 9803 | 99.99 | 388 / 727 | 52 / 229 | 233 | 0.106; 8.5 | 4 | |
| | 43e3ee8 | 9801 | 97.36 | 433 / ∞ | 64 / 252 | 169 | 0.119; 10.5 | 15 | |
| | | 9802 | 95.53 | 444 / ∞ | 67 / 211 | 156 | 0.124; 10.7 | 18 | |
| | | 9803 | 99.98 | 357 / 678 | 51 / 141 | 82 | 0.104; 9.3 | 4 | |
| `raw`, 25 s | b029730 | 9801 | 99.99 | 207 / 389 | 43 / 135 | 103 | 0.075; 7.0 | 3 | |
| | | 9802 | 100 | 213 / 390 | 45 / 149 | 134 | 0.078; 7.3 | 3 | |
| | | 9803 | 100 | 206 / 368 | 42 / 119 | 82 | 0.073; 6.8 | 3 | |
| | 43e3ee8 | 9801 | 99.99 | 194 / 347 | 42 / 134 | 93 | 0.073; 7.2 | 3 | |
| | | 9802 | 100 | 212 / 371 | 46 / 143 | 98 | 0.097; 9.2 | 5 | |
| | | 9803 | 100 | 192 / 342 | 41 / 113 | 78 | 0.065; 6.6 | 3 | |
| Real images, 20 s | b029730 | 9801 | 52.39 | 2,553 / ∞ | 169 / 5,211 | 665 | 0.137; 11.1 | 139 | P3 (105), P4, P5 |
| | | 9802 | 52.64 | 2,552 / ∞ | 211 / 3,729 | 1,405 | 0.138; 11.0 | 139 | P3 (18), P4, P5 |
| | | 9803 | 53.52 | 2,377 / ∞ | 163 / 5,481 | 4,877 | 0.137; 11.1 | 152 | P3 (272), P4, P5 |
| | 43e3ee8 | 9801 | 43.92 | ∞ / ∞ | 104 / 558 | 465 | 0.143; 10.2 | 76 | P4, P5 |
| | | 9802 | 31.60 | ∞ / ∞ | 132 / 5,831 | 456 | 0.138; 10.7 | 80 | P4, P5 |
| | | 9803 | 55.33 | 2,046 / ∞ | 88 / 491 | 412 | 0.147; 9.7 | 64 | P4, P5 |

- **`reports` improved.** At 43e3ee8, findings took 460, 383 and 387 ms at p50. Their p99 was 604 and 602 ms on the last two seeds, and that of thumbnails 1,537 and
  1,328 ms. On seed 9801, 130 jobs were refused and 130 findings were missing, so both are ∞.
- **`capacity` regressed on two seeds.** The new code refused 395, 669 and 3 jobs, against 35, 202 and 1. The handhelds themselves refused 203 and 395 of the first two counts
  (`too_many_jobs`), which b029730 never did here. P5 does not apply at this rate.
- **Real images saturate the host in both versions, and two seeds regressed.** Of the admitted jobs, 101 of 2,689, 151 of 2,040 and 21 of 3,329 failed, against 43 of 3,156,
  83 of 3,239 and 46 of 3,269. There were 698 to 926 refusals after an upload began, against 53 to 95. The slowest refusal took 2,044 ms, against 2,089 ms.
- A drone's memory reached 79 MB, against 77 MB.

## Small fleets and the peers, at 3fb4808

```sh
taskset -c 0-9 bench/compare.sh swarmnet SEED 50 --drain 10s
taskset -c 10-25 bench/compare.sh tcp SEED 50
taskset -c 28 swarmnet bench small-host --out DIR --seed SEED --drain 10s
taskset -c 30 swarmnet bench small-host --out DIR --seed SEED --drain 10s --job-rate 60 --message-rate 999
```

The commands started together, and each load lasted 40 s. `tcp` ran only at 3fb4808, so **only the new code shared the machine with its 60 s of setup**. `swarmnet` then ran
again during the load of `tcp`. The virtual CPUs waited 0.1 s per seed for b029730, and 2, **51** and 2 s for 3fb4808.

| Scenario | Commit | Seed | On time, % | Job p50 / p99 | Message p50 / p99 | Urgent p99 | Cores per drone | Lag | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `peers` | b029730 | 9801 | 99.80 | 277 / 493 | 34 / 123 | 51 | 0.075 | 2 | P3 (1) |
| | | 9802 | 99.40 | 277 / 522 | 34 / 4,102 | 49 | 0.072 | 2 | P3 (12) |
| | | 9803 | 100 | 270 / 494 | 33 / 101 | 37 | 0.069 | 2 | P3 (1) |
| | 3fb4808 | 9801 | 99.80 | 261 / 448 | 34 / 115 | 41 | 0.062 | 2 | P3 (1) |
| | | 9802 | 99.40 | 260 / 482 | 34 / 4,171 | 49 | 0.070 | 2 | P3 (12) |
| | | 9803 | 100 | 257 / 436 | 33 / 95 | 34 | 0.061 | 2 | P3 (1) |
| `peers`, during the load of `tcp` | 3fb4808 | 9801 | 99.80 | 261 / 445 | 34 / 114 | 44 | 0.061 | 2 | P3 (1) |
| | | 9802 | 99.45 | 261 / 468 | 34 / 4,070 | 36 | 0.071 | 2 | P3 (12) |
| | | 9803 | 100 | 256 / 439 | 33 / 95 | 36 | 0.064 | 2 | P3 (1) |
| `peers` on `tcp` | 3fb4808 | 9801 | 99.95 | 483 / 1,166 | 53 / 2,429 | | | 3 | Not checked; 10 messages undelivered |
| | | 9802 | 99.40 | 479 / 2,090 | 68 / 6,182 | | | 3 | Not checked; 64 undelivered |
| | | 9803 | 100 | 478 / 1,114 | 59 / 1,896 | | | 3 | Not checked; 2 undelivered |
| `small-host`, one core | b029730 | 9801 | 98.05 | 362 / ∞ | 42 / 6,823 | 112 | 0.055 | 25 | P5 |
| | | 9802 | 94.00 | 328 / ∞ | 40 / ∞ | 94 | 0.054 | 17 | P3 (149) |
| | | 9803 | 100 | 291 / 518 | 33 / 125 | 81 | 0.049 | 7 | |
| | 3fb4808 | 9801 | 97.81 | 296 / ∞ | 39 / 6,926 | 138 | 0.051 | 18 | P5 |
| | | 9802 | 85.27 | 448 / ∞ | 71 / ∞ | 154 | 0.057 | 36 | P3 (149), P5 |
| | | 9803 | 96.84 | 306 / ∞ | 47 / 5,873 | 76 | 0.051 | 25 | P5 |
| The same, three times the load | b029730 | 9801 | 21.43 | ∞ / ∞ | 176 / 7,027 | 8,641 | 0.057 | 74 | P4 (2 of 519 failed) |
| | | 9802 | 25.40 | ∞ / ∞ | 165 / ∞ | ∞ | 0.058 | 56 | P3 (415) |
| | | 9803 | 31.07 | ∞ / ∞ | 143 / 802 | 359 | 0.058 | 51 | |
| | 3fb4808 | 9801 | 44.94 | ∞ / ∞ | ∞ / ∞ | 8,385 | 0.059 | 68 | P3 (14) |
| | | 9802 | 31.98 | ∞ / ∞ | ∞ / ∞ | ∞ | 0.058 | 86 | P3 (449) |
| | | 9803 | 45.39 | ∞ / ∞ | ∞ / ∞ | 369 | 0.060 | 70 | P3 (3) |

- **`small-host` on one core was worse on every seed** and broke P5 each time. The unequal conditions prevent attributing all of that to the code.
- **At three times the load, more jobs are on time, but over half of the messages had not arrived by the end of the drain.** One more run of seed 9803, on a busier machine
  with a 60 s drain, shows that they wait for their acknowledgement, as the [message throttle](message-throttle.md) intends. It delivered 39,728 of 39,730, with a p50 of 36 s and a p99 of 74 s
  (25.68% of jobs on time, lag 98 ms, two P3 violations).
- Seeds 9801 and 9802 leave gaps in both fleets' coverage. On 9802, `no_coverage` accounts for 6% of the jobs of `small-host` and 0.6% of those of `peers`.
- With its default drain, `swarmnet simulate` has no violation on the three seeds of `peers`, which suggests that their P3 entries result from the short drain. On `small-host` seed 9802 it
  still leaves nine messages from h96 to h97 undelivered, which were acknowledged at 82 s. Their cause was not examined.

## One core, side by side

The two versions above had unequal conditions. `small-host` therefore ran again at 78f1375, with both versions at the same time on separate cores of a slower host, and a 20 s drain.

| Seeds 9811 to 9813 | On time, % | Admitted jobs that failed | Message p99, ms | Urgent p99, ms |
|---|---|---|---|---|
| b029730 | 65, 61, 51 | 1, 0, 2 | 631, 651, 714 | At most 454 |
| 78f1375 | 68, 55, 69 | None | ∞, 37,555, 29,263 | At most 368 |

Jobs did not regress here, but the [message throttle](message-throttle.md) is a poor trade at this load. It delays ordinary messages by half a minute, and the five
points that jobs gain on average are within the spread of the seeds. This was found after the last protocol change, and is open.
